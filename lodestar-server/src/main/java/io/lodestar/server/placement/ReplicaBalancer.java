package io.lodestar.server.placement;

import static java.util.Objects.requireNonNull;

import io.lodestar.core.admin.ClusterMetadata;
import io.lodestar.core.admin.TableMetadata;
import io.lodestar.core.metadata.NodeInfo;
import io.lodestar.server.placement.DiskSpace.Headroom;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;

/** Moves replicas to spread each table and the total over nodes. */
final class ReplicaBalancer {
  /** Nodes may differ by this fraction of their replicas, since every move copies an index. */
  static final double TOLERANCE = 0.05;

  /** How many of the most loaded nodes are searched for a replica that fits a given node. */
  private static final int MAX_SOURCE_COUNT = 16;

  private record Move(
      long groupId, int sourceId, List<Integer> replicas, int newPeerCount, int shardImbalance) {}

  private final MovePlan plan;
  private final ClusterMetadata metadata;

  ReplicaBalancer(MovePlan plan) {
    this.plan = plan;
    metadata = plan.getMetadata();
  }

  void balanceReplicas() {
    for (TableMetadata table : metadata.tables().values()) {
      Map<Integer, List<Long>> groupsByNode = new TreeMap<>();
      for (int bucket = 0; bucket < table.buckets().size(); bucket++) {
        long groupId = table.info().getGroupId(bucket);
        if (plan.isSettled(groupId)) {
          plan.getReplicas(groupId)
              .forEach(
                  nodeId ->
                      groupsByNode.computeIfAbsent(nodeId, _ -> new ArrayList<>()).add(groupId));
        }
      }
      balanceTable(plan.getTableReplicas(table.info().id()), groupsByNode);
    }
  }

  private void balanceTable(LoadCounts load, Map<Integer, List<Long>> groupsByNode) {
    Comparator<Integer> byLoad =
        Comparator.<Integer>comparingInt(load::getNodeCount)
            .thenComparingInt(plan.getAllReplicas()::getNodeCount);
    List<Integer> targetIds =
        plan.getTargetNodes().stream().map(NodeInfo::id).sorted(byLoad).toList();
    List<Integer> sourceIds = groupsByNode.keySet().stream().sorted(byLoad.reversed()).toList();
    double meanCount = targetIds.stream().mapToInt(load::getNodeCount).average().orElseThrow();
    // Each source is a permanent peer of the target. Sources that gave only their surplus over the
    // mean would multiply with the cluster's size, while lower ones would need replicas back.
    double minSourceCount = Math.min(meanCount, Math.ceil(meanCount * (1 - TOLERANCE / 2)));
    for (int targetId : targetIds) {
      // A replica that joins a node above the mean would move again.
      Predicate<Integer> isSource =
          sourceId ->
              load.getNodeCount(sourceId) > minSourceCount
                  && load.getNodeCount(targetId) < meanCount
                  && isImprovement(load, sourceId, targetId, 1, 1);
      if (!plan.hasMoveCapacity(List.of(targetId))) {
        continue;
      }
      List<Move> moves =
          sourceIds.stream()
              .filter(isSource)
              .sorted(
                  Comparator.comparingInt(
                      sourceId -> plan.countNewPeers(targetId, List.of(sourceId))))
              .map(
                  sourceId ->
                      listMoves(
                          load,
                          sourceId,
                          metadata.getNode(targetId),
                          requireNonNull(groupsByNode.get(sourceId))))
              .filter(sourceMoves -> !sourceMoves.isEmpty())
              .limit(MAX_SOURCE_COUNT)
              .flatMap(List::stream)
              .sorted(
                  Comparator.comparingInt(Move::newPeerCount)
                      .thenComparingInt(Move::shardImbalance))
              .toList();
      for (Move move : moves) {
        // Waiting for the existing peers to have capacity is better than adding peers permanently.
        if (move.newPeerCount() > moves.getFirst().newPeerCount()) {
          break;
        }
        if (isSource.test(move.sourceId())
            && isImprovement(load, move.sourceId(), targetId, move.groupId())
            && !plan.getChanges().containsKey(move.groupId())
            && hasCapacity(targetId, move.groupId())
            && plan.hasMoveCapacity(move.replicas())) {
          plan.moveGroup(move.groupId(), move.replicas());
        }
      }
    }
  }

  private boolean isImprovement(LoadCounts load, int sourceId, int targetId, long groupId) {
    BucketWeights weights = plan.getSizeWeights();
    return isImprovement(
        load,
        sourceId,
        targetId,
        weights.getWeightInTable(groupId),
        weights.getWeightInCluster(groupId));
  }

  /**
   * Each such move lowers the table's variance, or keeps it and lowers the total's; so they end.
   */
  private boolean isImprovement(
      LoadCounts load, int sourceId, int targetId, int weightInTable, int weightInCluster) {
    return exceedsTolerance(load, sourceId, targetId, weightInTable)
        || (load.getNodeCount(sourceId) - load.getNodeCount(targetId) >= weightInTable
            && exceedsTolerance(plan.getAllReplicas(), sourceId, targetId, weightInCluster));
  }

  private static boolean exceedsTolerance(LoadCounts load, int sourceId, int targetId, int weight) {
    int sourceCount = load.getNodeCount(sourceId);
    return sourceCount - load.getNodeCount(targetId) > Math.max(weight, sourceCount * TOLERANCE);
  }

  private boolean hasCapacity(int nodeId, long groupId) {
    return plan.getDiskSpace().hasCapacity(nodeId, groupId, Headroom.LARGE);
  }

  private List<Move> listMoves(
      LoadCounts load, int sourceId, NodeInfo target, List<Long> groupIds) {
    List<Move> moves = new ArrayList<>();

    for (long groupId : groupIds) {
      List<Integer> replicas = plan.getReplicas(groupId);
      if (replicas.contains(target.id())
          || !replicas.contains(sourceId)
          || !hasCapacity(target.id(), groupId)
          || !isImprovement(load, sourceId, target.id(), groupId)) {
        continue;
      }
      List<Integer> moved = MovePlan.replaceNode(replicas, sourceId, target.id());
      if (Racks.keepsSpread(metadata, replicas, sourceId, target.id())) {
        int shardImbalance =
            load.getShardCount(target.id(), groupId) - load.getShardCount(sourceId, groupId);
        moves.add(
            new Move(
                groupId,
                sourceId,
                moved,
                plan.countNewPeers(target.id(), moved.subList(0, moved.size() - 1)),
                shardImbalance));
      }
    }
    return moves;
  }
}
