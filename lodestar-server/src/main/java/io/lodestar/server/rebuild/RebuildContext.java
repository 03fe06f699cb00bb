package io.lodestar.server.rebuild;

import io.lodestar.core.admin.BucketPlacement;
import io.lodestar.core.admin.ClusterMetadata;
import io.lodestar.core.metadata.GroupIds;
import io.lodestar.core.metadata.NodeInfo;
import io.lodestar.core.rpc.Empty;
import io.lodestar.core.rpc.RpcClient;
import io.lodestar.core.runtime.EventLoop;
import io.lodestar.server.bucket.IndexTarget;
import io.lodestar.server.concurrent.Futures;
import io.lodestar.server.concurrent.SlotQueue;
import io.lodestar.server.context.NodeContext;
import io.lodestar.storage.index.ShardIndex;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * What the rebuilds of one shard share.
 *
 * @param inserts gives each batch a loop task of its own, so that a lookup waits for at most one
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
    SlotQueue inserts,
    SlotQueue historyLoads,
    SlotQueue hotReplays) {
  private static final long DESCRIBE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);

  /** A load advances by a batch in this time even if the index stays backlogged. */
  private static final long MAX_BACKLOG_WAIT_NANOS = TimeUnit.SECONDS.toNanos(1);

  CompletableFuture<TransferFrames.IndexDescription> describeIndex(NodeInfo peer, LogIdentity log) {
    return rpcClient.call(
        peer.address(),
        GroupIds.getShard(log.groupId(), peer.shardCount()),
        TransferFrames.DESCRIBE_INDEX,
        log,
        DESCRIBE_TIMEOUT_NANOS);
  }

  /** Completes when {@code index.rebuild-rate} allows more rows after {@code byteCount} bytes. */
  CompletableFuture<Empty> throttleReceipt(long byteCount) {
    return transfers.getReceiveThrottle().acquireBytes(loop, byteCount);
  }

  /**
   * Runs {@code insert} in its turn if the target is active, and completes once the index is not
   * full.
   */
  CompletableFuture<Empty> submitInsert(IndexTarget target, Runnable insert) {
    return inserts
        .submitTask(
            loop,
            () -> 0,
            () -> {
              if (target.isActive()) {
                insert.run();
              }
              return CompletableFuture.completedFuture(Empty.INSTANCE);
            })
        .thenCompose(
            _ -> {
              var notFull = new CompletableFuture<Empty>();
              index.whenNotFull(() -> notFull.complete(Empty.INSTANCE));
              return notFull;
            });
  }

  /** Like {@link #submitInsert}, for the rows of a load, which yield to the shard's writes. */
  CompletableFuture<Empty> submitLoad(IndexTarget target, Runnable insert) {
    return submitInsert(target, insert)
        .thenCompose(
            _ -> Futures.pollUntil(loop, MAX_BACKLOG_WAIT_NANOS, () -> !index.isBacklogged()))
        .thenApply(_ -> Empty.INSTANCE);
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
