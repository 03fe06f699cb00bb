package io.lodestar.server.placement;

import io.lodestar.core.admin.BucketPlacement;
import io.lodestar.core.admin.ClusterMetadata;
import io.lodestar.core.admin.NodeState;
import io.lodestar.core.admin.TableMetadata;
import io.lodestar.core.metadata.GroupIds;
import io.lodestar.core.metadata.NodeInfo;
import io.lodestar.core.metadata.TableInfo;
import io.lodestar.server.placement.DiskSpace.Headroom;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Plans one round of repair and, with the remaining move capacity, of shedding and balancing. */
public final class MovePlanner {
  /**
   * A node copies this much in about a quarter of an hour. Shorter queues would cost more peers.
   */
  private static final long COPY_QUEUE_STEP_BYTES = 512L << 30;

  /** A removal copies nothing, so far more of them than of other moves can run at once. */
  private static final int MAX_REMOVALS_PER_NODE = 48;

  private final ClusterMetadata metadata;
  private final PlanningInput input;
  private final MovePlan plan;

  private MovePlanner(ClusterMetadata metadata, PlanningInput input) {
    this.metadata = metadata;
    this.input = input;
    plan = new MovePlan(metadata, input);
  }

  /** Returns the new replica lists by group id. It is empty when nothing is left to improve. */
  public static SortedMap<Long, List<Integer>> planMoves(
      ClusterMetadata metadata, PlanningInput input) {
    var planner = new MovePlanner(metadata, input);
    planner.repairGroups();
    boolean isBalancing = input.balancing() && !planner.plan.getTargetNodes().isEmpty();
    if (isBalancing) {
      new ReplicaShedder(planner.plan).shedReplicas();
    }
    // This completes a repair that had too few racks, so it does not depend on balancing.
    new RackSpreader(planner.plan).spreadGroups();
    if (isBalancing) {
      new ReplicaBalancer(planner.plan).balanceReplicas();
      new LeaderBalancer(planner.plan, BucketWeights.weighByRate(metadata, input.loads()))
          .balanceLeaders();
    }
    return planner.plan.getChanges();
  }

  private void repairGroups() {
    repairGroup(
        GroupIds.CONTROLLER, metadata.controller(), chooseControllerSize(), Integer.MAX_VALUE);
    for (TableMetadata table : metadata.tables().values()) {
      TableInfo info = table.info();
      // Filling a few nodes up to the tolerance makes fewer new peers than filling many to the
      // mean.
      double meanCount =
          (double)
                  IntStream.range(0, info.bucketCount())
                      .map(
                          bucket -> plan.getSizeWeights().getWeightInTable(info.getGroupId(bucket)))
                      .sum()
              * info.replicaCount()
              / Math.max(1, plan.getTargetNodes().size());
      int maxCount = (int) Math.ceil(meanCount * (1 + 0.8 * ReplicaBalancer.TOLERANCE));
      for (int bucket = 0; bucket < info.bucketCount(); bucket++) {
        repairGroup(
            info.getGroupId(bucket), table.buckets().get(bucket), info.replicaCount(), maxCount);
      }
    }
  }

  /** Grows to an even size only on request, because it tolerates no more failures than one less. */
  private int chooseControllerSize() {
    int currentSize = metadata.controller().replicas().size();
    int requestedSize = input.controllerReplicaCount();
    int nodeCount = plan.getTargetNodes().size();
    if (requestedSize <= Math.max(currentSize, nodeCount)) {
      return requestedSize;
    }
    return Math.max(currentSize, nodeCount % 2 == 0 ? nodeCount - 1 : nodeCount);
  }

  /**
   * Replaces the replicas on failed, draining and lost nodes, and restores {@code replicaCount}.
   */
  private void repairGroup(
      long groupId, BucketPlacement placement, int replicaCount, int maxCount) {
    if (placement.phase() == BucketPlacement.Phase.NEW || !plan.hasLeader(groupId)) {
      return;
    }
    if (groupId != GroupIds.CONTROLLER
        && placement.replicas().size() > replicaCount
        && plan.isSettled(groupId)) {
      removeSurplusReplicas(groupId, placement.replicas(), replicaCount);
      return;
    }
    List<Integer> replicas =
        placement.replicas().stream()
            .filter(nodeId -> !needsReplacement(nodeId))
            .sorted(Comparator.comparing(nodeId -> !plan.isHealthy(nodeId)))
            .limit(replicaCount)
            .collect(Collectors.toCollection(ArrayList::new));
    if (replicas.size() == replicaCount && placement.replicas().size() == replicaCount) {
      reinstateReturnedNode(groupId, placement.replicas());
      return;
    }
    // A move in progress already counts against the limit. A missing voter is replaced at once,
    // because that takes only the log; the new node queues the copy of the index.
    boolean throttled =
        groupId != GroupIds.CONTROLLER
            && placement.phase() == BucketPlacement.Phase.STABLE
            && !lacksVoter(placement, replicaCount);
    if (throttled && !plan.hasMoveCapacity(replicas)) {
      return;
    }
    while (replicas.size() < replicaCount) {
      Optional<NodeInfo> node = chooseNode(groupId, placement, replicas, maxCount);
      if (node.isEmpty()) {
        break;
      }
      replicas.add(node.get().id());
    }
    if (throttled && !plan.hasMoveCapacity(replicas)) {
      return;
    }
    boolean dropsFailedNodes = mustDropFailedNodes(placement, replicas, replicaCount);
    // Without a spare node, a replica that may return is better than none.
    placement.replicas().stream()
        .filter(
            nodeId -> needsReplacement(nodeId) && !metadata.isNodeInState(nodeId, NodeState.LOST))
        .filter(nodeId -> !dropsFailedNodes || !input.failedNodes().contains(nodeId))
        .limit(replicaCount - replicas.size())
        .forEach(replicas::add);
    if (!replicas.isEmpty() && !Set.copyOf(replicas).equals(Set.copyOf(placement.replicas()))) {
      plan.moveGroup(groupId, replicas);
    }
  }

  /** Keeps the preferred leader, and spares balancing the copies that an uneven removal needs. */
  private void removeSurplusReplicas(long groupId, List<Integer> current, int replicaCount) {
    if (!plan.hasMoveCapacity(current, MAX_REMOVALS_PER_NODE)) {
      return;
    }
    LoadCounts tableReplicas = plan.getTableReplicas(GroupIds.getTableId(groupId));
    List<Integer> replicas = new ArrayList<>(current);
    while (replicas.size() > replicaCount) {
      replicas.remove(
          /* element */ Collections.max(
              replicas.subList(1, replicas.size()),
              Comparator.<Integer>comparingInt(
                      nodeId -> Racks.countConflicts(metadata, metadata.getNode(nodeId), replicas))
                  .thenComparingInt(tableReplicas::getNodeCount)));
    }
    plan.moveGroup(groupId, replicas);
  }

  /**
   * A new replica needs an answer from every member, so it cannot join beside a failed one. The
   * group then shrinks to {@code replicas}, if those tolerate a failure and no live replica is
   * given up.
   */
  private boolean mustDropFailedNodes(
      BucketPlacement placement, List<Integer> replicas, int replicaCount) {
    return (placement.phase() == BucketPlacement.Phase.MOVING
            || !placement.replicas().containsAll(replicas))
        && replicas.size() > Math.max(2, replicaCount / 2)
        && placement.leaving().stream().noneMatch(input.liveNodes()::contains);
  }

  /** A node that returns with its index needs only a replay, while its successor needs a copy. */
  private void reinstateReturnedNode(long groupId, List<Integer> replicas) {
    PlanningInput.IncompleteGroup group = input.incompleteGroups().get(groupId);
    if (group == null) {
      return;
    }
    for (int returnedId : group.returnedNodes()) {
      if (!plan.isHealthy(returnedId)
          || plan.getDiskSpace().isShortNow(returnedId, Headroom.NORMAL)) {
        continue;
      }
      for (int successorId : group.unindexedNodes().reversed()) {
        if (plan.isHealthy(successorId)
            && replicas.contains(successorId)
            && !replicas.contains(returnedId)
            && Racks.keepsSpread(metadata, replicas, successorId, returnedId)) {
          plan.moveGroup(groupId, MovePlan.replaceNode(replicas, successorId, returnedId));
          return;
        }
      }
    }
  }

  private boolean lacksVoter(BucketPlacement placement, int replicaCount) {
    return placement.replicas().stream()
            .filter(
                nodeId -> !input.failedNodes().contains(nodeId) && !metadata.hasNodeLeft(nodeId))
            .count()
        < replicaCount;
  }

  private boolean needsReplacement(int nodeId) {
    return input.failedNodes().contains(nodeId)
        || !metadata.isNodeInState(nodeId, NodeState.ACTIVE);
  }

  private Optional<NodeInfo> chooseNode(
      long groupId, BucketPlacement placement, List<Integer> replicas, int maxCount) {
    LoadCounts tableReplicas = plan.getTableReplicas(GroupIds.getTableId(groupId));
    DiskSpace space = plan.getDiskSpace();
    return plan.getTargetNodes().stream()
        .filter(
            node ->
                !replicas.contains(node.id())
                    && space.hasCapacity(node.id(), groupId, Headroom.MINIMUM))
        .min(
            Comparator.<NodeInfo>comparingInt(
                    node -> Racks.countConflicts(metadata, node, replicas))
                .thenComparing(node -> !placement.leaving().contains(node.id()))
                .thenComparing(node -> !space.hasCapacity(node.id(), groupId, Headroom.NORMAL))
                .thenComparingLong(
                    node -> space.getIncomingBytes(node.id()) / COPY_QUEUE_STEP_BYTES)
                .thenComparing(node -> tableReplicas.getNodeCount(node.id()) >= maxCount)
                .thenComparingInt(node -> plan.countNewPeers(node.id(), replicas))
                .thenComparingInt(node -> tableReplicas.getNodeCount(node.id()))
                .thenComparingInt(node -> plan.getAllReplicas().getNodeCount(node.id())));
  }
}
