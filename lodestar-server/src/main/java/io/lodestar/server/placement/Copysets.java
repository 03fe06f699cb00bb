package io.lodestar.server.placement;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import io.lodestar.core.admin.ClusterMetadata;
import io.lodestar.core.metadata.NodeInfo;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The distinct replica sets of one size among some nodes. Each node is in only a few, so its number
 * of peers does not grow with the cluster, and its frames to each peer carry many buckets.
 */
final class Copysets {
  /** With three replicas this gives six peers, over which a failed node's leaders spread. */
  private static final int MIN_SETS_PER_NODE = 3;

  private final ClusterMetadata metadata;
  private final List<NodeInfo> nodes;
  private final int setSize;
  private final Set<Set<Integer>> knownSets = new HashSet<>();
  private final Map<Integer, List<List<Integer>>> setsByNode = new HashMap<>();

  /** Takes the usable sets of the existing tables, and adds sets for nodes that have too few. */
  Copysets(ClusterMetadata metadata, List<NodeInfo> nodes, int setSize) {
    this.metadata = metadata;
    this.nodes = nodes;
    this.setSize = setSize;
    nodes.forEach(node -> setsByNode.put(node.id(), new ArrayList<>()));
    int domainCount = Math.min(setSize, Racks.countDomains(nodes));
    metadata.forEachBucket(
        (groupId, placement) -> {
          List<Integer> replicas = placement.replicas();
          if (replicas.size() == setSize
              && setsByNode.keySet().containsAll(replicas)
              && Racks.countDomains(Lists.transform(replicas, metadata::getNode)) == domainCount) {
            addSet(replicas);
          }
        });
    for (int minSetCount = 1; minSetCount <= MIN_SETS_PER_NODE; minSetCount++) {
      for (NodeInfo node : nodes) {
        if (getSets(node.id()).size() < minSetCount) {
          addSet(createSet(node));
        }
      }
    }
  }

  /** Returns the sets that contain {@code nodeId}: at least one. */
  List<List<Integer>> getSets(int nodeId) {
    return requireNonNull(setsByNode.get(nodeId));
  }

  private void addSet(List<Integer> members) {
    if (knownSets.add(Set.copyOf(members))) {
      members.forEach(nodeId -> getSets(nodeId).add(members));
    }
  }

  private List<Integer> createSet(NodeInfo first) {
    List<Integer> members = new ArrayList<>(List.of(first.id()));
    while (members.size() < setSize) {
      Comparator<NodeInfo> preference =
          Comparator.<NodeInfo>comparingInt(node -> Racks.countConflicts(metadata, node, members))
              .thenComparingInt(node -> getSets(node.id()).size())
              .thenComparingInt(node -> countSharedMembers(node.id(), members));
      members.add(
          nodes.stream()
              .filter(node -> !members.contains(node.id()))
              .min(preference)
              .orElseThrow()
              .id());
    }
    return members;
  }

  private int countSharedMembers(int nodeId, List<Integer> members) {
    int sharedCount = 0;
    for (List<Integer> set : getSets(nodeId)) {
      for (int member : members) {
        sharedCount += set.contains(member) ? 1 : 0;
      }
    }
    return sharedCount;
  }
}
