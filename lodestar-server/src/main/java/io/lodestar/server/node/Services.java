package io.lodestar.server.node;

import io.lodestar.server.controller.Controller;
import io.lodestar.server.shard.Shard;
import io.lodestar.server.stream.StreamService;

/** Connects the services that are built on buckets: streams, tiering, history and rebuilds. */
final class Services {
  private final NodeContext node;
  private final StreamService streams;

  /** Runs on the control loop, before the controller's replica opens. */
  Services(NodeContext node, NodeResources resources, Controller controller) {
    this.node = node;
    streams = new StreamService(node.environment(), node.self().shardCount());
  }

  /** Runs on the shard's loop, before any bucket opens. */
  Shard createShard(StorageOpener.ShardStorage storage) {
    var shard =
        new Shard(
            storage.loop(),
            node.self(),
            storage.shardIndex(),
            storage.log().wal(),
            storage.index(),
            storage.log().host(),
            target -> {
              throw new UnsupportedOperationException("no index recovery is connected");
            },
            (changelog, epoch, callback) -> {
              throw new UnsupportedOperationException("no history service is connected");
            },
            storage.options());
    streams.attachShard(shard);
    return shard;
  }

  /** Runs on the control loop, after the node has handed over leadership. */
  void close() {}

  /** May be called on any thread. */
  StreamService getStreams() {
    return streams;
  }
}
