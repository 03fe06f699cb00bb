package io.lodestar.server.history;

import io.lodestar.core.admin.AdminRpcs;
import io.lodestar.core.admin.ClusterMetadata;
import io.lodestar.core.admin.TableMetadata;
import io.lodestar.core.history.HistoryRpcs.TableReference;
import io.lodestar.core.metadata.GroupIds;
import io.lodestar.core.metadata.NodeInfo;
import io.lodestar.core.rpc.Empty;
import io.lodestar.core.rpc.RpcError;
import io.lodestar.core.rpc.RpcException;
import io.lodestar.core.rpc.RpcMethod;
import io.lodestar.core.security.Permission;
import io.lodestar.server.concurrent.Futures;
import io.lodestar.server.context.NodeContext;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Proves that no drop of a table was acknowledged before a call, which this node's metadata cannot.
 * The controller's leader knows that. So does any bucket's leader that still serves, since a drop
 * ends only once all have stopped. Runs on the control loop.
 */
final class TableConfirmer {
  /** Fails with {@code NOT_FOUND} if the table was dropped. */
  static final RpcMethod<TableReference, Empty> CONFIRM_TABLE =
      RpcMethod.of("history.confirmTable", TableReference.class, Empty.class, Permission.NODE);

  private static final long CALL_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long PROBE_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
  private static final int PROBED_BUCKET_COUNT = 4;

  private final NodeContext node;

  TableConfirmer(NodeContext node) {
    this.node = node;
  }

  /** Asks the controller, and the buckets only if that is late. */
  CompletableFuture<Empty> confirmTable(TableReference table) {
    var result = new CompletableFuture<Empty>();
    CompletableFuture<?> controllerCall =
        node.controller()
            .callLeader(CONFIRM_TABLE, table, CALL_TIMEOUT_NANOS)
            .whenComplete(
                (confirmation, failure) -> {
                  if (failure == null) {
                    result.complete(confirmation);
                  } else if (RpcException.from(failure).getError() == RpcError.NOT_FOUND) {
                    result.completeExceptionally(failure);
                  }
                });
    node.controlLoop()
        .schedule(
            PROBE_DELAY_NANOS,
            () -> {
              if (!result.isDone()) {
                CompletableFuture.allOf(controllerCall, probeBuckets(table, result))
                    .whenComplete((_, _) -> result.completeExceptionally(createRefusal(table)));
              }
            });
    return result;
  }

  /** Completes {@code result} with the first leader's answer. */
  private CompletableFuture<?> probeBuckets(TableReference table, CompletableFuture<Empty> result) {
    ClusterMetadata metadata = node.metadata().get();
    TableMetadata known = metadata.findTable(table.id());
    if (known == null) {
      return CompletableFuture.completedFuture(Empty.INSTANCE);
    }
    List<Integer> buckets = new ArrayList<>(known.listKnownBuckets());
    Collections.shuffle(buckets, node.controlLoop().getRandom());
    List<CompletableFuture<Boolean>> probes = new ArrayList<>();
    for (int bucket : buckets.subList(0, Math.min(buckets.size(), PROBED_BUCKET_COUNT))) {
      var request =
          new AdminRpcs.ProbeBucket(
              table.uuid(), known.info().getGroupId(bucket), /* namedSchemaVersion= */ null);
      for (int nodeId : known.buckets().get(bucket).getHosts()) {
        NodeInfo host = metadata.getNode(nodeId);
        probes.add(
            node.rpcClient()
                .call(
                    host.address(),
                    GroupIds.getShard(request.groupId(), host.shardCount()),
                    AdminRpcs.PROBE_BUCKET,
                    request,
                    CALL_TIMEOUT_NANOS)
                .thenApply(result::complete));
      }
    }
    return Futures.collectSuccessful(probes);
  }

  private RpcException createRefusal(TableReference table) {
    return new RpcException(
        RpcError.UNAVAILABLE,
        "node %d reaches neither the controller nor a bucket's leader, so table %s may have been dropped"
            .formatted(node.self().id(), table.uuid()));
  }
}
