package io.lodestar.server.rebuild;

import io.lodestar.core.admin.BucketPlacement;
import io.lodestar.core.admin.ClusterMetadata;
import io.lodestar.core.metadata.GroupIds;
import io.lodestar.core.metadata.NodeInfo;
import io.lodestar.core.rpc.Empty;
import io.lodestar.core.rpc.RpcClient;
import io.lodestar.core.runtime.EventLoop;
import io.lodestar.server.context.NodeContext;
import io.lodestar.storage.index.ShardIndex;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * What the rebuilds of one shard share.
 *
 * @param insertThrottle limits the rows and changes that pass through the write buffer
 * @param copyThrottle limits the ranges from peers
 * @param historyLoads bounds the work that reads cold history
 * @param hotReplays bounds short replays and repairs, which must not wait behind loads that take
 *     minutes
 */
record RebuildContext(
    NodeContext node,
    EventLoop loop,
    ShardIndex index,
    ColdHistory history,
    RpcClient rpcClient,
    TransferService transfers,
    Throttle insertThrottle,
    Throttle copyThrottle,
    SlotQueue historyLoads,
    SlotQueue hotReplays) {
  private static final long DESCRIBE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);

  CompletableFuture<TransferFrames.IndexSize> describeIndex(NodeInfo peer, LogIdentity log) {
    return rpcClient.call(
        peer.address(),
        GroupIds.getShard(log.groupId(), peer.shardCount()),
        TransferFrames.DESCRIBE_INDEX,
        log,
        DESCRIBE_TIMEOUT_NANOS);
  }

  /** Completes when the rate and the index allow the next step after {@code byteCount} bytes. */
  CompletableFuture<Empty> awaitCapacity(long byteCount) {
    return insertThrottle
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
