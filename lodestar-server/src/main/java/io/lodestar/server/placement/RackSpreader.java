package io.lodestar.server.placement;

import static java.util.Objects.requireNonNull;

import io.lodestar.core.admin.BucketPlacement;
import io.lodestar.core.admin.ClusterMetadata;
import io.lodestar.core.admin.NodeMetadata;
import io.lodestar.core.metadata.GroupIds;
import io.lodestar.core.metadata.NodeInfo;
import io.lodestar.server.placement.DiskSpace.Headroom;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * Spreads the replicas of the controller and of each bucket over the racks. Each move lowers the
 * number of pairs that share a rack, and neither shedding nor balancing raises it; so the moves
 * end.
 */
public final class RackSpreader {
  private final MovePlan plan;
  private final ClusterMetadata metadata;

  RackSpreader(MovePlan plan) {
    this.plan = plan;
    metadata = plan.getMetadata();
  }

  /**
   * Returns the groups whose voters share racks although a move to a better placement is in
   * progress or possible.
   *
   * @param createInput called only if some group may have a better placement
   * @param getVoters returns the committed voters of a group, or an empty list if they are unknown
   */
  public static Set<Long> findUnspreadGroups(
      ClusterMetadata metadata,
      Supplier<PlanningInput> createInput,
      LongFunction<List<Integer>> getVoters) {
    Set<Long> groupIds = new HashSet<>();
    List<Long> candidateIds = listCandidateGroups(metadata);
    if (!candidateIds.isEmpty()) {
      var spreader = new RackSpreader(new MovePlan(metadata, createInput.get()));
      candidateIds.stream()
          .filter(groupId -> spreader.findBetterReplicas(groupId).isPresent())
          .forEach(groupIds::add);
    }
    if (isMovingApart(metadata, metadata.controller(), getVoters.apply(GroupIds.CONTROLLER))) {
      groupIds.add(GroupIds.CONTROLLER);
    }
    metadata.forEachBucket(
        (groupId, placement) -> {
          if (isMovingApart(metadata, placement, getVoters.apply(groupId))) {
            groupIds.add(groupId);
          }
        });
    return groupIds;
  }

  void spreadGroups() {
    for (long groupId : listCandidateGroups(metadata)) {
      if (plan.isSettled(groupId)) {
        findBetterReplicas(groupId)
            .filter(replicas -> groupId == GroupIds.CONTROLLER || plan.hasMoveCapacity(replicas))
            .ifPresent(replicas -> plan.moveGroup(groupId, replicas));
      }
    }
  }

  private static boolean isMovingApart(
      ClusterMetadata metadata, BucketPlacement placement, List<Integer> voters) {
    if (placement.phase() != BucketPlacement.Phase.MOVING
        || !placement.getHosts().containsAll(voters)) {
      return false;
    }
    // The new replica, which is the last, votes before the old one leaves. Counting both would
    // report every move within one rack.
    List<Integer> oldVoters = new ArrayList<>(voters);
    if (voters.size() > placement.replicas().size()) {
      oldVoters.remove(/* element */ placement.replicas().getLast());
    }
    return sumConflicts(metadata, oldVoters) > sumConflicts(metadata, placement.replicas());
  }

  private static int sumConflicts(ClusterMetadata metadata, List<Integer> nodeIds) {
    return nodeIds.stream()
        .mapToInt(nodeId -> Racks.countConflicts(metadata, metadata.getNode(nodeId), nodeIds))
        .sum();
  }

  /** Compares only racks, so that most groups need no search over all nodes. */
  private static List<Long> listCandidateGroups(ClusterMetadata metadata) {
    Set<String> racks =
        metadata.getMembers().stream()
            .map(NodeMetadata::info)
            .map(NodeInfo::rack)
            .collect(Collectors.toSet());
    List<Long> groupIds = new ArrayList<>();
    if (racks.size() > 1) {
      if (hasUnderusedRack(metadata, metadata.controller(), racks)) {
        groupIds.add(GroupIds.CONTROLLER);
      }
      metadata.forEachBucket(
          (groupId, placement) -> {
            if (hasUnderusedRack(metadata, placement, racks)) {
              groupIds.add(groupId);
            }
          });
    }
    return groupIds;
  }

  private static boolean hasUnderusedRack(
      ClusterMetadata metadata, BucketPlacement placement, Set<String> racks) {
    List<String> usedRacks =
        placement.replicas().stream()
            .map(nodeId -> metadata.getNode(nodeId).rack())
            .filter(rack -> !rack.isEmpty())
            .toList();
    int maxCount =
        usedRacks.stream().mapToInt(rack -> Collections.frequency(usedRacks, rack)).max().orElse(0);
    return maxCount > 1
        && racks.stream().anyMatch(rack -> Collections.frequency(usedRacks, rack) + 1 < maxCount);
  }

  private Optional<List<Integer>> findBetterReplicas(long groupId) {
    List<Integer> replicas = requireNonNull(metadata.findPlacement(groupId)).replicas();
    LoadCounts load = plan.getTableReplicas(GroupIds.getTableId(groupId));
    Comparator<NodeInfo> byConflictsAndLoad =
        Comparator.<NodeInfo>comparingInt(node -> Racks.countConflicts(metadata, node, replicas))
            .thenComparingInt(node -> load.getNodeCount(node.id()));
    // Among equal nodes the last one leaves, which keeps the preferred leader.
    NodeInfo source =
        replicas.reversed().stream().map(metadata::getNode).max(byConflictsAndLoad).orElseThrow();
    int sourceConflictCount = Racks.countConflicts(metadata, source, replicas);
    return plan.getTargetNodes().stream()
        .filter(
            node ->
                !replicas.contains(node.id())
                    && Racks.countConflicts(metadata, node, replicas) < sourceConflictCount
                    && plan.getDiskSpace().hasCapacity(node.id(), groupId, Headroom.LARGE))
        .min(byConflictsAndLoad)
        .map(node -> MovePlan.replaceNode(replicas, source.id(), node.id()));
  }
}
