package io.lodestar.server.frontend;

import io.lodestar.core.protocol.FrameType;
import io.lodestar.core.runtime.Connection;
import io.lodestar.core.runtime.ConnectionListener;
import io.lodestar.core.runtime.EventLoop;
import io.lodestar.core.runtime.Network;
import io.lodestar.server.context.NodeContext;
import io.lodestar.server.shard.Shard;
import java.util.List;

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

  /** {@code shards} are all of the node's, in order. The constructor may run on any thread. */
  public NetworkThread(
      NodeContext node, EventLoop loop, int threadIndex, int threadCount, List<Shard> shards) {
    this.node = node;
    this.loop = loop;
    routes =
        shards.stream()
            .map(shard -> new ShardRoute(shard, loop, node.memory(), threadCount * shards.size()))
            .toList();
    lookups =
        new CachedLookups(
            loop, new LeadershipProver(node, loop, Network.FIRST_CLIENT_ENDPOINT + threadIndex));
  }

  public EventLoop getLoop() {
    return loop;
  }

  /** Returns the listener of a connection whose first frame has {@code frameType}. */
  public ConnectionListener accept(Connection connection, int frameType) {
    return frameType == FrameType.PEER_HELLO
        ? new ConfirmationResponder(node, routes.stream().map(ShardRoute::getShard).toList())
        : new ClientConnection(loop, connection, routes, lookups, node.quotas());
  }

  /** Returns the cost of the lookups that have been received and not answered. Thread-safe. */
  public long getRequestBytes() {
    return routes.stream().mapToLong(ShardRoute::getLookupBytes).sum();
  }
}
