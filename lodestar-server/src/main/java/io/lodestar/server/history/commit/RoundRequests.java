package io.lodestar.server.history.commit;

import static java.util.Objects.requireNonNull;

import io.lodestar.core.admin.ClusterMetadata;
import io.lodestar.core.metadata.TableInfo;
import io.lodestar.core.rpc.RpcClient;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;

/** Makes the nodes tier a table without waiting for the tiering interval. */
public final class RoundRequests {
  private static final long CALL_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

  private RoundRequests() {}

  /** Calls the replicas of the buckets that are not accepted up to {@code endOffsets}, once. */
  public static void requestRounds(
      LeaderContext context, TablePublisher publisher, long[] endOffsets) {
    ClusterMetadata metadata = context.getController().getMetadata();
    TableInfo table = publisher.getTable();
    SortedSet<Integer> nodeIds = new TreeSet<>();
    for (int bucket = 0; bucket < endOffsets.length; bucket++) {
      if (publisher.getState().getAcceptedOffset(bucket) < endOffsets[bucket]) {
        nodeIds.addAll(requireNonNull(metadata.findPlacement(table.getGroupId(bucket))).replicas());
      }
    }
    RpcClient rpc = context.getService().getNode().rpcClient();
    var request = new TieringRpcs.StartRound(table.id());
    for (int nodeId : nodeIds) {
      rpc.call(
          metadata.getNode(nodeId).address(), TieringRpcs.START_ROUND, request, CALL_TIMEOUT_NANOS);
    }
  }
}
