package io.lodestar.server.placement;

import static java.util.Objects.requireNonNull;

import io.lodestar.core.admin.BucketPlacement;
import io.lodestar.core.admin.ClusterMetadata;
import io.lodestar.core.admin.NodeMetadata;
import io.lodestar.core.admin.NodeState;
import io.lodestar.core.metadata.GroupIds;
import io.lodestar.core.metadata.NodeInfo;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** The replica lists that one planning round changes, and the load with those changes applied. */
final class MovePlan {
  private final ClusterMetadata metadata;
  private final PlanningInput input;
  private final List<NodeInfo> targetNodes;
  private final SortedMap<Long, List<Integer>> changes = new TreeMap<>();
  private final DiskSpace diskSpace;
  private final BucketWeights sizeWeights;
  private final LoadCounts allReplicas;
  private final Map<Integer, LoadCounts> replicasByTable = new HashMap<>();
  private final Int2IntOpenHashMap moveCounts = new Int2IntOpenHashMap();
  private final LongOpenHashSet peerPairs = new LongOpenHashSet();

  MovePlan(ClusterMetadata metadata, PlanningInput input) {
    this.metadata = metadata;
    this.input = input;
    diskSpace = new DiskSpace(metadata, input);
    targetNodes =
        metadata.getMembers().stream()
            .map(NodeMetadata::info)
            .filter(node -> isHealthy(node.id()) && diskSpace.hasCapacityForLog(node.id()))
            .toList();
    sizeWeights = BucketWeights.weighBySize(metadata, input.loads());
    allReplicas = new LoadCounts(metadata);
    metadata.forEachBucket(
        (groupId, placement) -> {
          countReplicas(groupId, placement.replicas(), 1);
          if (placement.phase() == BucketPlacement.Phase.MOVING && hasLeader(groupId)) {
            placement.replicas().forEach(nodeId -> moveCounts.addTo(nodeId, 1));
          }
        });
  }

  /** Puts the new node last, so that it is not the preferred leader before it has the data. */
  static List<Integer> replaceNode(List<Integer> replicas, int oldNodeId, int newNodeId) {
    List<Integer> replaced = new ArrayList<>(replicas);
    replaced.remove(Integer.valueOf(oldNodeId));
    replaced.add(newNodeId);
    return replaced;
  }

  DiskSpace getDiskSpace() {
    return diskSpace;
  }

  ClusterMetadata getMetadata() {
    return metadata;
  }

  /** Returns the nodes that may receive replicas. */
  List<NodeInfo> getTargetNodes() {
    return targetNodes;
  }

  SortedMap<Long, List<Integer>> getChanges() {
    return changes;
  }

  BucketWeights getSizeWeights() {
    return sizeWeights;
  }

  LoadCounts getAllReplicas() {
    return allReplicas;
  }

  LoadCounts getTableReplicas(int tableId) {
    return replicasByTable.computeIfAbsent(tableId, _ -> new LoadCounts(metadata));
  }

  List<Integer> getReplicas(long groupId) {
    return changes.getOrDefault(
        groupId, requireNonNull(metadata.findPlacement(groupId)).replicas());
  }

  boolean isHealthy(int nodeId) {
    return input.liveNodes().contains(nodeId) && metadata.isNodeInState(nodeId, NodeState.ACTIVE);
  }

  /** Returns the slow nodes whose own handover does not reach every other node. */
  Set<Integer> findSlowNodesWithFewPeers() {
    List<Integer> targetIds = targetNodes.stream().map(NodeInfo::id).toList();
    return input.slowNodes().stream()
        .filter(nodeId -> countNewPeers(nodeId, targetIds) > 0)
        .collect(Collectors.toSet());
  }

  boolean hasLeader(long groupId) {
    return !input.leaderlessGroups().contains(groupId);
  }

  /** Returns whether a group is healthy and unchanged, so that balancing may change it. */
  boolean isSettled(long groupId) {
    BucketPlacement placement = requireNonNull(metadata.findPlacement(groupId));
    return placement.phase() == BucketPlacement.Phase.STABLE
        && hasLeader(groupId)
        && !changes.containsKey(groupId)
        && placement.replicas().stream().allMatch(this::isHealthy);
  }

  /** Returns whether a group's move waits for the node's index, and could take another node. */
  boolean isReceiving(int nodeId, long groupId) {
    return requireNonNull(metadata.findPlacement(groupId)).phase() == BucketPlacement.Phase.MOVING
        && hasLeader(groupId)
        && !changes.containsKey(groupId)
        && input.lacksIndex(groupId, nodeId);
  }

  /** Returns whether each of {@code nodeIds} can take part in one more move. */
  boolean hasMoveCapacity(List<Integer> nodeIds) {
    return hasMoveCapacity(nodeIds, input.maxMovesPerNode());
  }

  boolean hasMoveCapacity(List<Integer> nodeIds, int maxMovesPerNode) {
    for (int nodeId : nodeIds) {
      if (moveCounts.get(nodeId) >= maxMovesPerNode) {
        return false;
      }
    }
    return true;
  }

  /** Returns how many of {@code nodeIds} share no bucket with {@code nodeId} yet. */
  int countNewPeers(int nodeId, List<Integer> nodeIds) {
    int newPeerCount = 0;
    for (int otherId : nodeIds) {
      newPeerCount += peerPairs.contains(getPairKey(nodeId, otherId)) ? 0 : 1;
    }
    return newPeerCount;
  }

  /** Changes the members of a group. */
  void moveGroup(long groupId, List<Integer> replicas) {
    if (groupId != GroupIds.CONTROLLER) {
      diskSpace.recordMove(groupId, getReplicas(groupId), replicas);
      countReplicas(groupId, getReplicas(groupId), -1);
      countReplicas(groupId, replicas, 1);
      replicas.forEach(nodeId -> moveCounts.addTo(nodeId, 1));
    }
    changes.put(groupId, replicas);
  }

  void setPreferredLeader(long groupId, int nodeId) {
    List<Integer> replicas = new ArrayList<>(getReplicas(groupId));
    Collections.swap(replicas, 0, replicas.indexOf(nodeId));
    changes.put(groupId, replicas);
  }

  private void countReplicas(long groupId, List<Integer> replicas, int amount) {
    allReplicas.addAll(replicas, groupId, amount * sizeWeights.getWeightInCluster(groupId));
    getTableReplicas(GroupIds.getTableId(groupId))
        .addAll(replicas, groupId, amount * sizeWeights.getWeightInTable(groupId));
    for (int first : replicas) {
      for (int second : replicas) {
        peerPairs.add(getPairKey(first, second));
      }
    }
  }

  private static long getPairKey(int firstNodeId, int secondNodeId) {
    return (long) firstNodeId << 32 | secondNodeId;
  }
}
