package io.lodestar.server.placement;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.lodestar.core.admin.ClusterMetadata;
import io.lodestar.core.admin.NodeMetadata;
import io.lodestar.core.metadata.NodeInfo;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;

/** Chooses the nodes that hold the placement of all buckets, and spreads them over the racks. */
public final class CompleteNodePlanner {
  private final Multiset<String> rackCounts = HashMultiset.create();
  private final List<NodeInfo> promotableNodes = new ArrayList<>();
  private final List<NodeInfo> demotableNodes = new ArrayList<>();
  private final SortedMap<Integer, Boolean> changes = new TreeMap<>();
  private final Comparator<NodeInfo> byRackCount =
      Comparator.<NodeInfo>comparingInt(node -> rackCounts.count(node.rack()))
          .thenComparingInt(NodeInfo::id);
  private int liveCount;

  private CompleteNodePlanner(
      ClusterMetadata metadata, Set<Integer> liveNodes, Set<Integer> failedNodes) {
    for (NodeMetadata member : metadata.getMembers()) {
      NodeInfo node = member.info();
      boolean isLive = liveNodes.contains(node.id());
      if (member.partial() && isLive) {
        promotableNodes.add(node);
      } else if (!member.partial() && !failedNodes.contains(node.id())) {
        rackCounts.add(node.rack());
        liveCount += isLive ? 1 : 0;
        if (isLive && !metadata.controller().isHostedBy(node.id())) {
          demotableNodes.add(node);
        }
      }
    }
  }

  /**
   * Returns the new values of {@link NodeMetadata#partial} by node id. A successor is promoted one
   * round before its predecessor is demoted, so the live complete nodes never become fewer than
   * {@code targetCount}.
   */
  public static SortedMap<Integer, Boolean> planChanges(
      ClusterMetadata metadata, Set<Integer> liveNodes, Set<Integer> failedNodes, int targetCount) {
    var planner = new CompleteNodePlanner(metadata, liveNodes, failedNodes);
    while (planner.liveCount > targetCount && !planner.demotableNodes.isEmpty()) {
      planner.demoteNode();
    }
    while (!planner.promotableNodes.isEmpty()
        && (planner.rackCounts.size() < targetCount
            || (planner.changes.isEmpty()
                && planner.liveCount == targetCount
                && planner.isSpreadUneven()))) {
      planner.promoteNode();
    }
    return planner.changes;
  }

  private boolean isSpreadUneven() {
    return !demotableNodes.isEmpty()
        && rackCounts.count(Collections.min(promotableNodes, byRackCount).rack()) + 1
            < rackCounts.count(Collections.max(demotableNodes, byRackCount).rack());
  }

  private void promoteNode() {
    NodeInfo node = Collections.min(promotableNodes, byRackCount);
    promotableNodes.remove(node);
    rackCounts.add(node.rack());
    changes.put(node.id(), false);
  }

  private void demoteNode() {
    NodeInfo node = Collections.max(demotableNodes, byRackCount);
    demotableNodes.remove(node);
    rackCounts.remove(node.rack());
    liveCount--;
    changes.put(node.id(), true);
  }
}
