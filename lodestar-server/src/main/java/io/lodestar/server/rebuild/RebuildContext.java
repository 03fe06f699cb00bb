package io.lodestar.server.rebuild;

import io.lodestar.core.admin.BucketPlacement;
import io.lodestar.core.admin.ClusterMetadata;
import io.lodestar.core.metadata.NodeInfo;
import io.lodestar.core.rpc.Empty;
import io.lodestar.core.runtime.EventLoop;
import io.lodestar.server.node.NodeContext;
import io.lodestar.storage.index.ShardIndex;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** What the rebuilds of one shard share. */
record RebuildContext(
    NodeContext node, EventLoop loop, ShardIndex index, ColdHistory history, Throttle throttle) {
  /** Completes when the rate and the index allow the next step after {@code byteCount} bytes. */
  CompletableFuture<Empty> awaitCapacity(long byteCount) {
    return throttle
        .acquireBytes(byteCount)
        .thenCompose(
            _ -> {
              var notFull = new CompletableFuture<Empty>();
              index.whenNotFull(() -> notFull.complete(Empty.INSTANCE));
              return notFull;
            });
  }

  /** Returns the other replicas. The preferred leader comes last, because it is the busiest. */
  List<NodeInfo> listPeers(long groupId) {
    ClusterMetadata metadata = node.metadata().get();
    BucketPlacement placement = metadata.findPlacement(groupId);
    return placement == null
        ? List.of()
        : placement.getHosts().reversed().stream()
            .filter(nodeId -> nodeId != node.self().id())
            .map(metadata::getNode)
            .toList();
  }
}
