package io.lodestar.server.placement;

import io.lodestar.core.admin.ClusterMetadata;
import io.lodestar.core.metadata.NodeInfo;
import io.lodestar.server.placement.DiskSpace.Headroom;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;

/** Moves replicas off the nodes that are running out of disk space. */
final class ReplicaShedder {
  private final MovePlan plan;
  private final ClusterMetadata metadata;
  private final DiskSpace space;

  ReplicaShedder(MovePlan plan) {
    this.plan = plan;
    metadata = plan.getMetadata();
    space = plan.getDiskSpace();
  }

  void shedReplicas() {
    Map<Integer, List<Long>> groupsByNode = new TreeMap<>();
    metadata.forEachBucket(
        (groupId, placement) -> {
          for (int nodeId : placement.replicas()) {
            if (space.isShort(nodeId, Headroom.NORMAL) && plan.isHealthy(nodeId)) {
              groupsByNode.computeIfAbsent(nodeId, _ -> new ArrayList<>()).add(groupId);
            }
          }
        });
    groupsByNode.forEach(this::shedReplicas);
  }

  private void shedReplicas(int nodeId, List<Long> groupIds) {
    if (space.isShort(nodeId, Headroom.MINIMUM)) {
      // These copies might never finish.
      groupIds.stream()
          .filter(groupId -> plan.isReceiving(nodeId, groupId))
          .forEach(
              groupId ->
                  chooseReplicas(groupId, nodeId, _ -> true)
                      .ifPresent(replicas -> plan.moveGroup(groupId, replicas)));
    }
    groupIds.sort(Comparator.comparingLong(space::getSizeBytes).reversed());
    for (long groupId : groupIds) {
      if (space.isShort(nodeId, Headroom.NORMAL) && plan.isSettled(groupId)) {
        chooseReplicas(groupId, nodeId, plan::hasMoveCapacity)
            .ifPresent(replicas -> plan.moveGroup(groupId, replicas));
      }
    }
  }

  private Optional<List<Integer>> chooseReplicas(
      long groupId, int sourceId, Predicate<List<Integer>> isAllowed) {
    List<Integer> replicas = plan.getReplicas(groupId);
    return plan.getTargetNodes().stream()
        .map(NodeInfo::id)
        .filter(
            nodeId ->
                space.hasCapacity(nodeId, groupId, Headroom.LARGE)
                    && !replicas.contains(nodeId)
                    && Racks.keepsSpread(metadata, replicas, sourceId, nodeId))
        .map(nodeId -> MovePlan.replaceNode(replicas, sourceId, nodeId))
        .filter(isAllowed)
        .min(
            Comparator.<List<Integer>>comparingInt(
                    moved ->
                        plan.countNewPeers(moved.getLast(), moved.subList(0, moved.size() - 1)))
                .thenComparingInt(moved -> plan.getAllReplicas().getNodeCount(moved.getLast())));
  }
}
