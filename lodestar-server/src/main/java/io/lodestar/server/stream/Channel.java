package io.lodestar.server.stream;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The subscribers of the same buckets of a table, which share blocks whatever their projections.
 */
final class Channel {
  /** The rack decides which of the buckets a subscriber reads on this node. */
  record Key(int tableId, BitSet buckets, boolean prefersHistory, String rack) {}

  /** Lags that differ by fewer changes than this count as equal. */
  private static final long LAG_TOLERANCE = 4096;

  private final Key key;
  private final int bucketCount;

  private final Set<Subscriber> subscribers = new LinkedHashSet<>();

  /** The subscribers that need a log read, longest waiting first. */
  private final LinkedHashSet<Subscriber> waitingSubscribers = new LinkedHashSet<>();

  private long publishedChangeCount;
  private BlockCache.@Nullable Entry lastPublished;

  Channel(Key key) {
    this.key = key;
    bucketCount = key.buckets().cardinality();
  }

  static BitSet joinProjections(Collection<Subscriber> subscribers) {
    var columns = new BitSet();
    subscribers.forEach(subscriber -> columns.or(subscriber.getProjection()));
    return columns;
  }

  /** Returns the number of buckets that each subscriber reads, on all nodes. */
  int getBucketCount() {
    return bucketCount;
  }

  Key getKey() {
    return key;
  }

  void recordPublication(SharedBlock block, BlockCache.Entry entry) {
    if (lastPublished != null && !lastPublished.isEvicted()) {
      lastPublished.nextPublished = entry;
    }
    lastPublished = entry;
    block.precedingChangeCount = publishedChangeCount;
    publishedChangeCount += block.changeCount;
  }

  /** Returns the number of changes in the published blocks from {@code block} on. */
  long countChangesFrom(SharedBlock block) {
    return publishedChangeCount - block.precedingChangeCount;
  }

  boolean isEmpty() {
    return subscribers.isEmpty();
  }

  Set<Subscriber> getSubscribers() {
    return subscribers;
  }

  void addSubscriber(Subscriber subscriber) {
    subscribers.add(subscriber);
  }

  void removeSubscriber(Subscriber subscriber) {
    waitingSubscribers.remove(subscriber);
    subscribers.remove(subscriber);
  }

  void addWaitingSubscriber(Subscriber subscriber) {
    waitingSubscribers.add(subscriber);
  }

  boolean hasWaitingSubscriber() {
    return !waitingSubscribers.isEmpty();
  }

  /**
   * Removes and returns the waiting subscribers whose lag is within a factor of two of the longest
   * waiting one's, furthest behind first. When reads are scarce, those ahead thus wait until one
   * sweep of the log serves them all. Separate reads could cost more than the node has.
   */
  List<Subscriber> takeCohort() {
    waitingSubscribers.removeIf(subscriber -> !subscriber.canCatchUp());
    if (waitingSubscribers.isEmpty()) {
      return List.of();
    }
    long firstLag = waitingSubscribers.getFirst().countLag() + LAG_TOLERANCE;
    long maxLag = 0;
    List<Subscriber> cohort = new ArrayList<>();
    for (Iterator<Subscriber> iterator = waitingSubscribers.iterator(); iterator.hasNext(); ) {
      Subscriber subscriber = iterator.next();
      long lag = subscriber.countLag() + LAG_TOLERANCE;
      if (lag <= 2 * firstLag && firstLag <= 2 * lag) {
        cohort.add(lag > maxLag ? 0 : cohort.size(), subscriber);
        maxLag = Math.max(maxLag, lag);
        iterator.remove();
      }
    }
    return cohort;
  }
}
