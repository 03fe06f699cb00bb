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

  /** Bounds the search where no exchange helps, as with a rack of one node. */
  private static final int MAX_EXCHANGE_CANDIDATE_COUNT = 64;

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
    List<List<Integer>> newSets = new ArrayList<>();
    for (int minSetCount = 1; minSetCount <= MIN_SETS_PER_NODE; minSetCount++) {
      for (NodeInfo node : nodes) {
        if (getSets(node.id()).size() < minSetCount) {
          List<Integer> members = createSet(node);
          for (int index = 0; index < setSize; index++) {
            members = exchangeOverlappingMember(members, members.get(index), newSets);
          }
          if (!knownSets.contains(Set.copyOf(members))) {
            newSets.add(members);
            addSet(members);
          }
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

  /**
   * The last sets to be formed have no choice of members. A node that met one peer in two sets
   * would have fewer sources for its repair, so it is exchanged with a member of one of {@code
   * newSets}.
   */
  private List<Integer> exchangeOverlappingMember(
      List<Integer> members, int nodeId, List<List<Integer>> newSets) {
    if (canReplace(members, nodeId, nodeId)) {
      return members;
    }
    for (int index = 0; index < Math.min(newSets.size(), MAX_EXCHANGE_CANDIDATE_COUNT); index++) {
      List<Integer> set = newSets.get(index);
      for (int candidateId : set) {
        if (canReplace(members, nodeId, candidateId) && canReplace(set, candidateId, nodeId)) {
          knownSets.remove(Set.copyOf(set));
          set.forEach(memberId -> getSets(memberId).remove(set));
          newSets.set(index, MovePlan.replaceNode(set, candidateId, nodeId));
          addSet(newSets.get(index));
          return MovePlan.replaceNode(members, nodeId, candidateId);
        }
      }
    }
    return members;
  }

  /**
   * Returns whether {@code newId} keeps the racks' spread, and shares no set with the other
   * members.
   */
  private boolean canReplace(List<Integer> members, int oldId, int newId) {
    List<Integer> others = members.stream().filter(nodeId -> nodeId != oldId).toList();
    return !others.contains(newId)
        && Racks.keepsSpread(metadata, members, oldId, newId)
        && countSharedMembers(newId, others) == 0;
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
