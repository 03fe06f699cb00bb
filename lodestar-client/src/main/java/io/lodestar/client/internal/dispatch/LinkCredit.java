package io.lodestar.client.internal.dispatch;

import io.lodestar.core.protocol.CreditRequest;
import io.lodestar.core.protocol.RequestKind;
import io.lodestar.core.runtime.Connection;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import it.unimi.dsi.fastutil.longs.LongSets;
import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.Set;

/**
 * A link's credit for one kind of request, and the queues that wait to consume it. See {@link
 * CreditRequest}.
 */
final class LinkCredit {
  private final ShardLink link;
  private final RequestKind kind;
  private final ArrayDeque<BucketQueue> sendableQueues = new ArrayDeque<>();

  /** The queues of full buckets. */
  private final Set<BucketQueue> throttledQueues = new LinkedHashSet<>();

  private LongSet fullBuckets = LongSets.EMPTY_SET;
  private long limitBytes;
  private long consumedBytes;
  private boolean awaitingAnnouncement;

  LinkCredit(ShardLink link, RequestKind kind) {
    this.link = link;
    this.kind = kind;
  }

  void addQueue(BucketQueue queue) {
    sendableQueues.addLast(queue);
  }

  /** Returns whether a flush would send a request, or ask for credit. */
  boolean isFlushNeeded() {
    return !awaitingAnnouncement && !sendableQueues.isEmpty();
  }

  boolean canConsume(int cost) {
    return cost <= limitBytes - consumedBytes;
  }

  void consume(int cost) {
    consumedBytes += cost;
  }

  /** Returns whether the announcement may have unblocked a queue. */
  boolean handleAnnouncement(long newLimitBytes, long[] fullGroupIds) {
    boolean wasBlocked = awaitingAnnouncement || !throttledQueues.isEmpty();
    limitBytes = newLimitBytes;
    awaitingAnnouncement = false;
    fullBuckets = fullGroupIds.length == 0 ? LongSets.EMPTY_SET : new LongOpenHashSet(fullGroupIds);
    if (!throttledQueues.isEmpty()) {
      sendableQueues.addAll(throttledQueues);
      throttledQueues.clear();
    }
    return wasBlocked;
  }

  /** Encodes requests until the frame is full, or none is left that the credit covers. */
  void encodeRequests(RequestFrames frames) {
    while (isFlushNeeded() && frames.hasSpace(kind)) {
      BucketQueue queue = sendableQueues.getFirst();
      int cost = queue.countUnsentCost(link, 1);
      if (cost > 0 && fullBuckets.contains(queue.groupId)) {
        throttledQueues.add(sendableQueues.removeFirst());
      } else if (cost == 0 || canConsume(cost)) {
        sendableQueues.removeFirst().sendRequests(link, this, frames);
      } else {
        return;
      }
    }
  }

  /** Asks for credit if the next request needs it. All encoded requests must have been sent. */
  void requestCreditIfExhausted(Connection connection) {
    if (!isFlushNeeded()) {
      return;
    }
    BucketQueue next = sendableQueues.getFirst();
    int minBytes = next.countUnsentCost(link, 1);
    if (minBytes == 0 || canConsume(minBytes) || fullBuckets.contains(next.groupId)) {
      return;
    }
    int maxBytes = 0;
    for (BucketQueue queue : sendableQueues) {
      if (maxBytes >= CreditRequest.QUANTUM_BYTES) {
        break;
      }
      maxBytes += queue.countUnsentCost(link, CreditRequest.QUANTUM_BYTES - maxBytes);
    }
    awaitingAnnouncement = true;
    connection.send(
        new CreditRequest(kind, consumedBytes, next.groupId, minBytes, maxBytes).encode());
  }

  /** Forgets the queues, and the credit too unless its connection {@code isOpen}. */
  void reset(boolean isOpen) {
    sendableQueues.clear();
    throttledQueues.clear();
    awaitingAnnouncement = false;
    if (!isOpen) {
      fullBuckets = LongSets.EMPTY_SET;
      limitBytes = 0;
      consumedBytes = 0;
    }
  }
}
