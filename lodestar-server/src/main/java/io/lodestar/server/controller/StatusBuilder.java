package io.lodestar.server.controller;

import static java.util.Objects.requireNonNull;

import io.lodestar.core.admin.BucketHealth;
import io.lodestar.core.admin.BucketPlacement;
import io.lodestar.core.admin.ClusterMetadata;
import io.lodestar.core.admin.ClusterStatus;
import io.lodestar.core.admin.NodeMetadata;
import io.lodestar.core.admin.NodeStatus;
import io.lodestar.core.admin.TableMetadata;
import io.lodestar.core.admin.TableStatus;
import io.lodestar.core.metadata.NodeInfo;
import io.lodestar.core.metadata.TableInfo;
import io.lodestar.server.controller.ControllerRpcs.LeaderReport;
import io.lodestar.server.controller.ControllerRpcs.NodeReport;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Summarizes the metadata and the nodes' reports as a {@link ClusterStatus}. */
public final class StatusBuilder {
  private final ClusterMetadata metadata;
  private final NodeTracker tracker;
  private final Int2IntOpenHashMap replicaCounts = new Int2IntOpenHashMap();
  private final Int2IntOpenHashMap leaderCounts = new Int2IntOpenHashMap();
  private final Set<Integer> awaitedNodes = new TreeSet<>();
  private final Set<Integer> confirmableNodes = new TreeSet<>();

  private StatusBuilder(ClusterMetadata metadata, NodeTracker tracker) {
    this.metadata = metadata;
    this.tracker = tracker;
  }

  public static ClusterStatus buildStatus(
      ClusterMetadata metadata, NodeTracker tracker, int controllerLeaderId) {
    return new StatusBuilder(metadata, tracker).buildStatus(controllerLeaderId);
  }

  private ClusterStatus buildStatus(int controllerLeaderId) {
    List<TableStatus> tables =
        metadata.tables().values().stream().map(this::buildTableStatus).toList();
    List<NodeStatus> nodes = metadata.getMembers().stream().map(this::buildNodeStatus).toList();
    List<String> warnings = new ArrayList<>();
    if (controllerLeaderId == NodeInfo.NO_NODE) {
      warnings.add(
          "The controller has no reachable leader: tables cannot change, and history is not published.");
      addAwaitedNodes(metadata.controller());
    }
    int unavailableCount =
        tables.stream().mapToInt(table -> table.countBuckets(BucketHealth.UNAVAILABLE)).sum();
    if (unavailableCount > 0) {
      warnings.add(unavailableCount + " buckets have no leader.");
    }
    for (int nodeId : confirmableNodes) {
      warnings.add(
          "Node %d cannot prove that its disk is current, as after a reboot. If that disk is the original and no restored copy, run 'lodestar node confirm-disk %d', which loses nothing."
              .formatted(nodeId, nodeId));
    }
    for (int nodeId : awaitedNodes) {
      warnings.add(
          "Groups without a leader wait for node %d. Start it or, if its disk is gone for good, run 'lodestar node remove %d --lost'."
              .formatted(nodeId, nodeId));
    }
    List<Integer> recoveringIds =
        nodes.stream()
            .filter(node -> node.recoveringCount() > 0)
            .map(node -> node.node().id())
            .toList();
    if (!warnings.isEmpty() && awaitedNodes.isEmpty() && recoveringIds.size() > 1) {
      warnings.add(
          "Nodes %s are recovering. If this lasts, a majority of some group has lost its data: return one of the original disks, or stop one of these nodes and run 'lodestar node remove ID --lost' for it."
              .formatted(recoveringIds));
    }
    return new ClusterStatus(
        metadata.clusterId(), metadata.version(), controllerLeaderId, nodes, tables, warnings);
  }

  private TableStatus buildTableStatus(TableMetadata table) {
    List<Integer> leaders = new ArrayList<>();
    var health = new StringBuilder();
    for (int bucket = 0; bucket < table.buckets().size(); bucket++) {
      long groupId = table.info().getGroupId(bucket);
      BucketPlacement placement = table.buckets().get(bucket);
      int leader = tracker.getLeader(groupId);
      placement.getHosts().forEach(nodeId -> replicaCounts.addTo(nodeId, 1));
      leaderCounts.addTo(leader, 1);
      leaders.add(leader);
      if (leader == NodeInfo.NO_NODE) {
        addAwaitedNodes(placement);
        health.append(BucketHealth.UNAVAILABLE.getCode());
      } else {
        health.append(
            getHealth(table.info(), placement, requireNonNull(tracker.findLeaderReport(groupId)))
                .getCode());
      }
    }
    return new TableStatus(
        table.info().id(),
        // The name may be in use again, and labels the metrics.
        table.info().name() + (table.isDropped() ? "@dropped-" + table.info().id() : ""),
        table.info().replicaCount(),
        leaders,
        health.toString());
  }

  private BucketHealth getHealth(TableInfo table, BucketPlacement placement, LeaderReport report) {
    if (report.voters().stream().filter(tracker::isLive).count() < table.replicaCount()) {
      return BucketHealth.UNDER_REPLICATED;
    }
    return placement.phase() == BucketPlacement.Phase.MOVING
        ? BucketHealth.MOVING
        : BucketHealth.HEALTHY;
  }

  /** Names no node for a group that can elect a leader, since declaring one lost is drastic. */
  private void addAwaitedNodes(BucketPlacement placement) {
    List<Integer> downIds = new ArrayList<>();
    List<Integer> unprovenIds = new ArrayList<>();
    int currentCount = 0;
    for (int nodeId : placement.getHosts()) {
      NodeReport report = findLiveReport(nodeId);
      if (report == null) {
        if (!metadata.hasNodeLeft(nodeId)) {
          downIds.add(nodeId);
        }
      } else if (report.diskUnproven()) {
        unprovenIds.add(nodeId);
      } else if (report.recoveringCount() == 0) {
        currentCount++;
      }
    }
    if (currentCount > placement.getHosts().size() / 2 || downIds.isEmpty()) {
      return;
    }
    awaitedNodes.addAll(downIds);
    // A node's recovering replicas may all belong to other groups, so every live host counts.
    if (placement.getHosts().stream().filter(tracker::isLive).count()
        > placement.replicas().size() / 2) {
      confirmableNodes.addAll(unprovenIds);
    }
  }

  private @Nullable NodeReport findLiveReport(int nodeId) {
    return tracker.isLive(nodeId) ? tracker.findReport(nodeId) : null;
  }

  private NodeStatus buildNodeStatus(NodeMetadata node) {
    int nodeId = node.info().id();
    NodeReport report = findLiveReport(nodeId);
    return new NodeStatus(
        node.info(),
        node.state(),
        report != null,
        metadata.controller().isHostedBy(nodeId),
        replicaCounts.get(nodeId),
        leaderCounts.get(nodeId),
        report == null ? 0 : report.recoveringCount(),
        report == null ? 0 : report.diskFreeBytes());
  }
}
