package io.lodestar.server.placement;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import io.lodestar.core.admin.ClusterMetadata;
import io.lodestar.core.admin.TableMetadata;
import io.lodestar.core.metadata.GroupIds;
import io.lodestar.core.metadata.NodeInfo;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Moves replicas to spread each bucket over racks, and each table and the total over nodes. */
final class ReplicaBalancer {
  /** Nodes may differ by this fraction of their replicas, since every move copies an index. */
  private static final double TOLERANCE = 0.05;

  /** How many of the most loaded nodes are searched for a replica that fits a given node. */
  private static final int MAX_SOURCE_COUNT = 16;

  private record Move(long groupId, int sourceId, List<Integer> remainingReplicas) {}

  private final MovePlan plan;
  private final ClusterMetadata metadata;

  ReplicaBalancer(MovePlan plan) {
    this.plan = plan;
    metadata = plan.getMetadata();
  }

  void balanceReplicas() {
    int domainCount = Racks.countDomains(plan.getTargetNodes());
    for (TableMetadata table : metadata.tables().values()) {
      Map<Integer, List<Long>> groupsByNode = new TreeMap<>();
      for (int bucket = 0; bucket < table.buckets().size(); bucket++) {
        long groupId = table.info().getGroupId(bucket);
        if (plan.isSettled(groupId)) {
          spreadOverRacks(groupId, domainCount);
          plan.getReplicas(groupId)
              .forEach(
                  nodeId ->
                      groupsByNode.computeIfAbsent(nodeId, _ -> new ArrayList<>()).add(groupId));
        }
      }
      balanceTable(plan.getTableReplicas(table.info().id()), groupsByNode);
    }
  }

  private void spreadOverRacks(long groupId, int domainCount) {
    List<Integer> replicas = plan.getReplicas(groupId);
    if (Racks.countDomains(Lists.transform(replicas, metadata::getNode))
        >= Math.min(domainCount, replicas.size())) {
      return;
    }
    LoadCounts load = plan.getTableReplicas(GroupIds.getTableId(groupId));
    int sourceId =
        replicas.stream()
            .filter(
                nodeId -> Racks.countConflicts(metadata, metadata.getNode(nodeId), replicas) > 0)
            .max(Comparator.comparingInt(load::getNodeCount))
            .orElseThrow();
    plan.getTargetNodes().stream()
        .filter(
            node ->
                !replicas.contains(node.id())
                    && Racks.countConflicts(metadata, node, replicas) == 0)
        .min(Comparator.comparingInt(node -> load.getNodeCount(node.id())))
        .map(node -> replaceNode(replicas, sourceId, node.id()))
        .filter(plan::hasMoveCapacity)
        .ifPresent(newReplicas -> plan.moveGroup(groupId, newReplicas));
  }

  private void balanceTable(LoadCounts load, Map<Integer, List<Long>> groupsByNode) {
    Comparator<Integer> byLoad =
        Comparator.<Integer>comparingInt(load::getNodeCount)
            .thenComparingInt(plan.getAllReplicas()::getNodeCount);
    List<Integer> sourceIds = groupsByNode.keySet().stream().sorted(byLoad.reversed()).toList();
    for (int targetId : plan.getTargetNodes().stream().map(NodeInfo::id).sorted(byLoad).toList()) {
      NodeInfo target = metadata.getNode(targetId);
      while (plan.hasMoveCapacity(List.of(targetId))) {
        Optional<Move> move =
            sourceIds.stream()
                .filter(sourceId -> isImprovement(load, sourceId, targetId))
                .map(
                    sourceId ->
                        listMoves(sourceId, target, requireNonNull(groupsByNode.get(sourceId))))
                .filter(moves -> !moves.isEmpty())
                .limit(MAX_SOURCE_COUNT)
                .flatMap(List::stream)
                .min(compareMoves(load, targetId));
        if (move.isEmpty()) {
          break;
        }
        long groupId = move.get().groupId();
        plan.moveGroup(
            groupId, replaceNode(plan.getReplicas(groupId), move.get().sourceId(), targetId));
      }
    }
  }

  /**
   * Each such move lowers the table's variance, or keeps it and lowers the total's; so they end.
   */
  private boolean isImprovement(LoadCounts load, int sourceId, int targetId) {
    return exceedsTolerance(load, sourceId, targetId)
        || (load.getNodeCount(sourceId) > load.getNodeCount(targetId)
            && exceedsTolerance(plan.getAllReplicas(), sourceId, targetId));
  }

  private static boolean exceedsTolerance(LoadCounts load, int sourceId, int targetId) {
    int sourceCount = load.getNodeCount(sourceId);
    return sourceCount - load.getNodeCount(targetId) > Math.max(1, sourceCount * TOLERANCE);
  }

  private List<Move> listMoves(int sourceId, NodeInfo target, List<Long> groupIds) {
    List<Move> moves = new ArrayList<>();
    for (long groupId : groupIds) {
      List<Integer> replicas = plan.getReplicas(groupId);
      if (plan.getChanges().containsKey(groupId) || replicas.contains(target.id())) {
        continue;
      }
      List<Integer> remaining = replicas.stream().filter(nodeId -> nodeId != sourceId).toList();
      if (plan.hasMoveCapacity(remaining)
          && Racks.countConflicts(metadata, target, remaining)
              <= Racks.countConflicts(metadata, metadata.getNode(sourceId), remaining)) {
        moves.add(new Move(groupId, sourceId, remaining));
      }
    }
    return moves;
  }

  private Comparator<Move> compareMoves(LoadCounts load, int targetId) {
    return Comparator.<Move>comparingInt(
            move -> plan.countNewPeers(targetId, move.remainingReplicas()))
        .thenComparingInt(move -> -load.getNodeCount(move.sourceId()))
        .thenComparingInt(
            move ->
                load.getShardCount(targetId, move.groupId())
                    - load.getShardCount(move.sourceId(), move.groupId()));
  }

  /** Puts the new node last, so that it is not the preferred leader before it has the data. */
  private static List<Integer> replaceNode(List<Integer> replicas, int oldNodeId, int newNodeId) {
    return Stream.concat(
            replicas.stream().filter(nodeId -> nodeId != oldNodeId), Stream.of(newNodeId))
        .toList();
  }
}
