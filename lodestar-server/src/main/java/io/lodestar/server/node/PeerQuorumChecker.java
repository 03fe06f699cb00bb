package io.lodestar.server.node;

import io.lodestar.core.admin.AdminRpcs;
import io.lodestar.core.admin.ClusterMetadata;
import io.lodestar.core.admin.TableMetadata;
import io.lodestar.core.metadata.GroupIds;
import io.lodestar.core.metadata.NodeInfo;
import io.lodestar.core.rpc.Empty;
import io.lodestar.core.rpc.RpcError;
import io.lodestar.core.rpc.RpcException;
import io.lodestar.core.runtime.Network;
import io.lodestar.server.concurrent.Futures;
import io.lodestar.server.context.NodeContext;
import io.lodestar.server.controller.ControllerRpcs;
import io.lodestar.server.controller.NodeRpcs;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Proves that other nodes have every committed entry of a WAL that this node has not opened: each
 * of its groups has a leader that a majority confirms. Runs on the control loop.
 */
final class PeerQuorumChecker {
  private static final long RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** Covers the elections that this node's stop has caused. */
  private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final NodeContext node;
  private final MetadataCache cache;
  private final int endpoint;
  private final long deadlineNanos;

  /** {@code endpoint} is the WAL's shard index, or {@link Network#CONTROL_ENDPOINT}. */
  PeerQuorumChecker(NodeContext node, MetadataCache cache, int endpoint) {
    this.node = node;
    this.cache = cache;
    this.endpoint = endpoint;
    deadlineNanos = node.controlLoop().getNanoTime() + TIMEOUT_NANOS;
  }

  /** The linearizable read of the metadata is that proof for the controller's group. */
  CompletableFuture<List<Empty>> checkGroups() {
    return node.controller()
        .callLeader(
            ControllerRpcs.FETCH_METADATA,
            cache.createRequest(node.self().id()),
            NodeRpcs.TIMEOUT_NANOS)
        .thenCompose(update -> cache.applyDelta(update.delta()))
        .thenCompose(_ -> probeBuckets(cache.getMetadata()))
        .exceptionallyCompose(
            failure ->
                node.controlLoop().getNanoTime() - deadlineNanos >= 0
                    ? CompletableFuture.failedFuture(failure)
                    : Futures.sleep(node.controlLoop(), RETRY_DELAY_NANOS)
                        .thenCompose(_ -> checkGroups()));
  }

  private CompletableFuture<List<Empty>> probeBuckets(ClusterMetadata metadata) {
    List<CompletableFuture<Empty>> probes = new ArrayList<>();
    for (TableMetadata table : metadata.tables().values()) {
      if (table.drop() != null && table.drop().purge()) {
        continue;
      }
      for (int bucket = 0; bucket < table.info().bucketCount(); bucket++) {
        if (GroupIds.getShard(table.info().getGroupId(bucket), node.self().shardCount()) == endpoint
            && table.buckets().get(bucket).isHostedBy(node.self().id())) {
          probes.add(probeBucket(metadata, table, bucket));
        }
      }
    }
    return Futures.collectAll(probes);
  }

  private CompletableFuture<Empty> probeBucket(
      ClusterMetadata metadata, TableMetadata table, int bucket) {
    var request =
        new AdminRpcs.ProbeBucket(table.info().uuid(), table.info().getGroupId(bucket), null);
    List<CompletableFuture<Empty>> calls = new ArrayList<>();
    for (int nodeId : table.buckets().get(bucket).getHosts()) {
      NodeInfo peer = metadata.findNode(nodeId);
      if (peer != null && nodeId != node.self().id()) {
        calls.add(
            node.rpcClient()
                .call(
                    peer.address(),
                    GroupIds.getShard(request.groupId(), peer.shardCount()),
                    NodeRpcs.CONFIRM_LEADER,
                    request,
                    NodeRpcs.TIMEOUT_NANOS));
      }
    }
    return Futures.collectSuccessful(calls)
        .thenApply(
            confirmations -> {
              if (confirmations.isEmpty()) {
                throw new RpcException(
                    RpcError.UNAVAILABLE,
                    "bucket %d of table '%s' has no leader".formatted(bucket, table.info().name()));
              }
              return Empty.INSTANCE;
            });
  }
}
