package io.lodestar.server.placement;

import io.lodestar.core.admin.TableMetadata;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Changes preferred leaders to even out the request rate: of each table per shard, then per node,
 * then in total. A slow node has handed its buckets to its few peers, so it is left out, and those
 * peers pass other buckets on.
 */
final class LeaderBalancer {
  private final MovePlan plan;
  private final BucketWeights weights;
  private final LoadCounts allLeaders;
  private final Set<Integer> slowNodes;

  LeaderBalancer(MovePlan plan, BucketWeights weights) {
    this.weights = weights;
    this.plan = plan;
    slowNodes = plan.findSlowNodesWithFewPeers();
    allLeaders = new LoadCounts(plan.getMetadata());
    plan.getMetadata()
        .forEachBucket(
            (groupId, placement) ->
                allLeaders.add(getLeader(groupId), groupId, weights.getWeightInCluster(groupId)));
  }

  void balanceLeaders() {
    for (TableMetadata table : plan.getMetadata().tables().values()) {
      // Heaviest first: otherwise light buckets fill the node that a heavy one should move to.
      List<Long> groupIds =
          IntStream.range(0, table.buckets().size())
              .mapToObj(table.info()::getGroupId)
              .sorted(Comparator.comparingInt(groupId -> -weights.getWeightInTable(groupId)))
              .toList();
      var tableLeaders = new LoadCounts(plan.getMetadata());
      for (long groupId : groupIds) {
        tableLeaders.add(getLeader(groupId), groupId, weights.getWeightInTable(groupId));
      }
      for (long groupId : groupIds) {
        if (plan.isSettled(groupId)) {
          chooseLeader(groupId, tableLeaders);
        }
      }
    }
  }

  private void chooseLeader(long groupId, LoadCounts tableLeaders) {
    int currentLeader = getLeader(groupId);
    tableLeaders.add(currentLeader, groupId, -weights.getWeightInTable(groupId));
    allLeaders.add(currentLeader, groupId, -weights.getWeightInCluster(groupId));
    // The current leader is first, so it wins a tie.
    int leader =
        Collections.min(
            plan.getReplicas(groupId),
            Comparator.<Integer, Boolean>comparing(slowNodes::contains)
                .thenComparingInt(nodeId -> tableLeaders.getShardCount(nodeId, groupId))
                .thenComparingInt(tableLeaders::getNodeCount)
                .thenComparingInt(allLeaders::getNodeCount));
    tableLeaders.add(leader, groupId, weights.getWeightInTable(groupId));
    allLeaders.add(leader, groupId, weights.getWeightInCluster(groupId));
    if (leader != currentLeader) {
      plan.setPreferredLeader(groupId, leader);
    }
  }

  private int getLeader(long groupId) {
    return plan.getReplicas(groupId).getFirst();
  }
}
