package io.lodestar.server.stream;

import io.lodestar.core.metadata.GroupIds;
import io.lodestar.core.metadata.NodeInfo;
import io.lodestar.core.runtime.Connection;
import io.lodestar.core.runtime.ConnectionListener;
import io.lodestar.core.runtime.EventLoop;
import io.lodestar.core.stream.Compression;
import io.lodestar.core.stream.StreamFrames;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** One stream loop: its subscribers, the feeds of their buckets, and the timing of publications. */
final class StreamEndpoint {
  /**
   * A publication costs a system call and a wake-up per subscriber, and earns this pause for each.
   * A change after a pause is published at once.
   */
  private static final long PAUSE_PER_SUBSCRIBER_NANOS = TimeUnit.MICROSECONDS.toNanos(500);

  private static final long MIN_PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(5);
  private static final long MAX_PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(40);

  /** A shard that ignores a probe for this many heartbeats has probably lost its buckets. */
  private static final int MAX_UNANSWERED_PROBE_COUNT = 5;

  private final EventLoop loop;
  private final Inbox inbox;
  private final CatchUpCache cache;
  private final Publisher publisher;
  private final FrameAssembler frameAssembler = new FrameAssembler();
  private final Map<Channel.Key, Channel> channels = new HashMap<>();
  private final CatchUpScheduler catchUpScheduler;
  private final SubscriberThrottle throttle;
  private final @Nullable ShardTap[] taps;
  private final int[] unansweredProbeCounts;
  private final Set<Subscriber> subscribers = new LinkedHashSet<>();
  private final Long2ObjectLinkedOpenHashMap<BucketFeed> feeds =
      new Long2ObjectLinkedOpenHashMap<>();
  private EventLoop.Timer publicationTimer = () -> {};
  private long lastPublicationNanos;
  private boolean heartbeatScheduled;

  StreamEndpoint(
      EventLoop loop,
      Executor encodingExecutor,
      int shardCount,
      long cacheBytes,
      Compression compression) {
    this.loop = loop;
    inbox =
        new Inbox(() -> loop.execute(this::schedulePublication), () -> loop.execute(this::publish));
    cache = new CatchUpCache(loop, cacheBytes);
    publisher = new Publisher(cache.getPublishedBlocks(), compression);
    catchUpScheduler = new CatchUpScheduler(loop, encodingExecutor, cache, compression);
    throttle = new SubscriberThrottle(loop.getNanoTime());
    taps = new ShardTap[shardCount];
    unansweredProbeCounts = new int[shardCount];
    lastPublicationNanos = loop.getNanoTime();
  }

  EventLoop getLoop() {
    return loop;
  }

  Inbox getInbox() {
    return inbox;
  }

  CatchUpScheduler getCatchUpScheduler() {
    return catchUpScheduler;
  }

  CatchUpCache getCache() {
    return cache;
  }

  FrameAssembler getFrameAssembler() {
    return frameAssembler;
  }

  boolean isSuspended(Subscriber subscriber) {
    return throttle.isSuspended(subscriber);
  }

  void recordReplicationDelay(BucketFeed feed, long commitLatencyNanos) {
    if (feed.getReaders().size() > SubscriberThrottle.MIN_ACTIVE_COUNT) {
      throttle.recordReplicationDelay(loop.getNanoTime(), commitLatencyNanos);
    }
  }

  void addShard(int shardIndex, ShardTap tap) {
    taps[shardIndex] = tap;
  }

  ConnectionListener accept(Connection connection) {
    var subscriber = new Subscriber(this, connection);
    subscribers.add(subscriber);
    throttle.addSubscriber(subscriber);
    scheduleHeartbeat();
    return subscriber;
  }

  Channel openChannel(Channel.Key key) {
    return channels.computeIfAbsent(key, Channel::new);
  }

  /** {@code channel} is null if the connection closed before it subscribed. */
  void removeSubscriber(Subscriber subscriber, @Nullable Channel channel) {
    subscribers.remove(subscriber);
    throttle.removeSubscriber(subscriber);
    if (channel != null) {
      channel.removeSubscriber(subscriber);
      if (channel.isEmpty()) {
        channels.remove(channel.getKey());
      }
    }
  }

  /** Returns the feed of a bucket, or null if its shard is not attached or is stalled. */
  @Nullable BucketFeed openFeed(long groupId) {
    int shardIndex = GroupIds.getShard(groupId, taps.length);
    ShardTap tap = taps[shardIndex];
    if (tap == null || unansweredProbeCounts[shardIndex] >= MAX_UNANSWERED_PROBE_COUNT) {
      return null;
    }
    if (!feeds.containsKey(groupId)) {
      var feed = new BucketFeed(groupId, tap, closedFeed -> feeds.remove(groupId));
      feeds.put(groupId, feed);
      tap.getLoop().execute(() -> tap.startWatch(feed));
    }
    return feeds.get(groupId);
  }

  private void schedulePublication() {
    long pauseNanos =
        Math.clamp(
            subscribers.size() * PAUSE_PER_SUBSCRIBER_NANOS, MIN_PAUSE_NANOS, MAX_PAUSE_NANOS);
    long delayNanos = lastPublicationNanos + pauseNanos - loop.getNanoTime();
    publicationTimer.cancel();
    publicationTimer = loop.schedule(Math.max(0, delayNanos), this::publish);
  }

  /**
   * A shard submits {@link BucketFeed#open} before it adds the feed's first batch, so deferring by
   * one task makes sure that every feed of the updates is open.
   */
  private void publish() {
    lastPublicationNanos = loop.getNanoTime();
    List<Inbox.Update> updates = inbox.takeUpdates();
    loop.execute(() -> publisher.publish(updates));
  }

  private void scheduleHeartbeat() {
    if (!heartbeatScheduled && !(subscribers.isEmpty() && cache.isEmpty())) {
      heartbeatScheduled = true;
      loop.schedule(StreamFrames.HEARTBEAT_INTERVAL_NANOS, this::sendHeartbeats);
    }
  }

  private void sendHeartbeats() {
    heartbeatScheduled = false;
    cache.evictBlocks();
    throttle.resumeIfDue(loop.getNanoTime());
    List.copyOf(subscribers).forEach(Subscriber::sendHeartbeat);
    for (int shardIndex = 0; shardIndex < taps.length; shardIndex++) {
      probeShard(shardIndex);
    }
    scheduleHeartbeat();
  }

  /** Heartbeats come from this loop, so they would otherwise hide a stalled shard from readers. */
  private void probeShard(int shardIndex) {
    ShardTap tap = taps[shardIndex];
    if (tap == null) {
      return;
    }
    int probeCount = ++unansweredProbeCounts[shardIndex];
    if (probeCount == 1) {
      tap.getLoop().execute(() -> loop.execute(() -> unansweredProbeCounts[shardIndex] = 0));
    } else if (probeCount == MAX_UNANSWERED_PROBE_COUNT) {
      feeds.values().stream()
          .filter(feed -> feed.getTap() == tap)
          .toList()
          .forEach(feed -> feed.close(StreamFrames.EventType.NOT_LEADER, NodeInfo.NO_NODE));
    }
  }
}
