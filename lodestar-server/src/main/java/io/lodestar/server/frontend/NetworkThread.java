package io.lodestar.server.frontend;

import io.lodestar.core.protocol.FrameType;
import io.lodestar.core.runtime.Connection;
import io.lodestar.core.runtime.ConnectionListener;
import io.lodestar.core.runtime.EventLoop;
import io.lodestar.server.context.NodeContext;
import io.lodestar.server.shard.Shard;
import java.util.List;
import java.util.stream.IntStream;

/**
 * An event loop that owns connections of clients. It passes their writes to the shards, and answers
 * the lookups that the shards' caches can. It also confirms leaders for the network threads of
 * other nodes. See journal/network-thread.md.
 */
public final class NetworkThread {
  private final NodeContext node;
  private final EventLoop loop;
  private final List<ShardRoute> routes;
  private final CachedLookups lookups;
  private final ResponderRegistry responders;

  private NetworkThread(
      NodeContext node,
      EventLoop loop,
      int threadIndex,
      int threadCount,
      List<Shard> shards,
      ResponderRegistry responders) {
    this.responders = responders;
    this.node = node;
    this.loop = loop;
    routes =
        shards.stream()
            .map(shard -> new ShardRoute(shard, loop, node.memory(), threadCount * shards.size()))
            .toList();
    lookups = new CachedLookups(loop, new LeadershipProver(node, loop, threadIndex));
  }

  /** {@code loops} and {@code shards} are all of the node's, in order. It may run on any thread. */
  public static List<NetworkThread> createThreads(
      NodeContext node, List<EventLoop> loops, List<Shard> shards) {
    var responders = new ResponderRegistry();
    return IntStream.range(0, loops.size())
        .mapToObj(
            index ->
                new NetworkThread(node, loops.get(index), index, loops.size(), shards, responders))
        .toList();
  }

  public EventLoop getLoop() {
    return loop;
  }

  /** Returns the listener of a connection whose first frame has {@code frameType}. */
  public ConnectionListener accept(Connection connection, int frameType) {
    return frameType == FrameType.PEER_HELLO
        ? new ConfirmationResponder(
            node, loop, connection, routes.stream().map(ShardRoute::getShard).toList(), responders)
        : new ClientConnection(loop, connection, routes, lookups, responders, node.quotas());
  }

  /** Returns the cost of the lookups that have been received and not answered. Thread-safe. */
  public long getRequestBytes() {
    return routes.stream().mapToLong(ShardRoute::getLookupBytes).sum();
  }
}
