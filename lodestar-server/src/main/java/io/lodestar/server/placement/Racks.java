package io.lodestar.server.placement;

import io.lodestar.core.admin.ClusterMetadata;
import io.lodestar.core.metadata.NodeInfo;
import java.util.Collection;
import java.util.List;

/** Compares failure domains. A node without a rack is a domain of its own. */
final class Racks {
  private Racks() {}

  /** Returns how many other nodes of {@code nodeIds} share the rack of {@code node}. */
  static int countConflicts(ClusterMetadata metadata, NodeInfo node, List<Integer> nodeIds) {
    if (node.rack().isEmpty()) {
      return 0;
    }
    int conflictCount = 0;
    for (int nodeId : nodeIds) {
      if (nodeId != node.id() && metadata.getNode(nodeId).rack().equals(node.rack())) {
        conflictCount++;
      }
    }
    return conflictCount;
  }

  /** Returns whether replacing one of {@code nodeIds} puts no more of them into one rack. */
  static boolean keepsSpread(
      ClusterMetadata metadata, List<Integer> nodeIds, int oldNodeId, int newNodeId) {
    return countConflicts(
            metadata,
            metadata.getNode(newNodeId),
            MovePlan.replaceNode(nodeIds, oldNodeId, newNodeId))
        <= countConflicts(metadata, metadata.getNode(oldNodeId), nodeIds);
  }

  /** Returns the number of failure domains that {@code nodes} span. */
  static int countDomains(Collection<NodeInfo> nodes) {
    return (int)
        nodes.stream()
            .map(node -> node.rack().isEmpty() ? node.id() : node.rack())
            .distinct()
            .count();
  }
}
