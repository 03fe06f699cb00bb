package io.lodestar.server.stream;

import io.lodestar.core.memory.MemoryAccount;
import io.lodestar.core.metadata.GroupIds;
import io.lodestar.core.metadata.NodeInfo;
import io.lodestar.core.runtime.Connection;
import io.lodestar.core.runtime.ConnectionListener;
import io.lodestar.core.runtime.EventLoop;
import io.lodestar.core.stream.Compression;
import io.lodestar.core.stream.Multiplexer;
import io.lodestar.core.stream.StreamFrames;
import io.lodestar.server.network.BulkConnection;
import io.lodestar.server.network.SendWindows;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/** One stream loop: its subscribers, and the feeds of their buckets. */
final class StreamEndpoint {
  /** A shard that ignores a probe for this many heartbeats has probably lost its buckets. */
  private static final int MAX_UNANSWERED_PROBE_COUNT = 5;

  private final EventLoop loop;
  private final String rack;
  private final CatchUpCache cache;
  private final Publisher publisher;
  private final FrameAssembler frameAssembler;
  private final Map<Channel.Key, Channel> channels = new HashMap<>();
  private final CatchUpScheduler catchUpScheduler;
  private final SendWindows sendWindows;
  private final @Nullable ShardForwarder[] forwarders;
  private final int[] unansweredProbeCounts;
  private final Set<Subscriber> subscribers = new LinkedHashSet<>();
  private final Long2ObjectLinkedOpenHashMap<BucketFeed> feeds =
      new Long2ObjectLinkedOpenHashMap<>();
  private boolean heartbeatScheduled;

  StreamEndpoint(
      EventLoop loop,
      Executor liveExecutor,
      Executor catchUpExecutor,
      Executor backfillExecutor,
      SendWindows sendWindows,
      NodeInfo node,
      IntSupplier nodeCount,
      MemoryAccount cacheMemory,
      Compression compression) {
    this.loop = loop;
    rack = node.rack();
    this.sendWindows = sendWindows;
    cache = new CatchUpCache(loop, cacheMemory);
    publisher =
        new Publisher(
            loop,
            cache,
            new EncoderPool(loop, liveExecutor, compression),
            subscribers::size,
            () -> Math.min(nodeCount.getAsInt(), findMaxBucketCount()));
    frameAssembler = new FrameAssembler(loop);
    catchUpScheduler =
        new CatchUpScheduler(loop, catchUpExecutor, backfillExecutor, cache, compression);
    forwarders = new ShardForwarder[node.shardCount()];
    unansweredProbeCounts = new int[node.shardCount()];
  }

  private int findMaxBucketCount() {
    return channels.values().stream().mapToInt(Channel::getBucketCount).max().orElse(0);
  }

  EventLoop getLoop() {
    return loop;
  }

  Publisher getPublisher() {
    return publisher;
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

  boolean isInRack(String clientRack) {
    return !clientRack.isEmpty() && clientRack.equals(rack);
  }

  void addShard(int shardIndex, ShardForwarder forwarder) {
    forwarders[shardIndex] = forwarder;
  }

  ConnectionListener accept(Connection connection) {
    return new ReaderConnection(connection).multiplexer;
  }

  Channel openChannel(Channel.Key key) {
    return channels.computeIfAbsent(key, Channel::new);
  }

  /** {@code channel} is null if the connection closed before it subscribed. */
  void removeSubscriber(Subscriber subscriber, @Nullable Channel channel) {
    subscribers.remove(subscriber);
    if (channel != null) {
      channel.removeSubscriber(subscriber);
      if (channel.isEmpty()) {
        channels.remove(channel.getKey());
      }
    }
  }

  /** Returns the feed of a bucket, or null if its shard is not attached or is stalled. */
  @Nullable BucketFeed openFeed(long groupId, boolean acceptsFollower) {
    int shardIndex = GroupIds.getShard(groupId, forwarders.length);
    ShardForwarder forwarder = forwarders[shardIndex];
    if (forwarder == null || unansweredProbeCounts[shardIndex] >= MAX_UNANSWERED_PROBE_COUNT) {
      return null;
    }
    if (!feeds.containsKey(groupId)) {
      var feed = new BucketFeed(groupId, forwarder, closedFeed -> feeds.remove(groupId));
      feeds.put(groupId, feed);
      forwarder.getLoop().execute(() -> forwarder.startWatch(feed, acceptsFollower));
    }
    return feeds.get(groupId);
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
    List.copyOf(subscribers).forEach(Subscriber::sendHeartbeat);
    for (int shardIndex = 0; shardIndex < forwarders.length; shardIndex++) {
      probeShard(shardIndex);
    }
    scheduleHeartbeat();
  }

  /** Heartbeats come from this loop, so they would otherwise hide a stalled shard from readers. */
  private void probeShard(int shardIndex) {
    ShardForwarder forwarder = forwarders[shardIndex];
    if (forwarder == null) {
      return;
    }
    int probeCount = ++unansweredProbeCounts[shardIndex];
    if (probeCount == 1) {
      forwarder.getLoop().execute(() -> loop.execute(() -> unansweredProbeCounts[shardIndex] = 0));
    } else if (probeCount == MAX_UNANSWERED_PROBE_COUNT) {
      feeds.values().stream()
          .filter(feed -> feed.getForwarder() == forwarder)
          .toList()
          .forEach(feed -> feed.close(StreamFrames.EventType.NOT_LEADER, NodeInfo.NO_NODE));
    }
  }

  /** The subscriptions of one connection, which share its send queue. */
  private final class ReaderConnection {
    final Connection connection;
    final Multiplexer<Subscriber> multiplexer;
    final BulkConnection bulkConnection;

    ReaderConnection(Connection connection) {
      this.connection = connection;
      multiplexer = new Multiplexer<>(connection, this::addSubscriber);
      bulkConnection =
          new BulkConnection(
              sendWindows.getSender(loop, connection), connection, this::resumeCatchUps);
    }

    private Subscriber addSubscriber(Multiplexer<Subscriber>.Sender sender) {
      var subscriber = new Subscriber(StreamEndpoint.this, connection, sender, bulkConnection);
      subscribers.add(subscriber);
      scheduleHeartbeat();
      return subscriber;
    }

    private void resumeCatchUps() {
      multiplexer.listListeners().forEach(Subscriber::requestCatchUp);
    }
  }
}
