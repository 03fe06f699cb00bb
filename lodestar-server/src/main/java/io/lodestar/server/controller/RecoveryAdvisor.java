package io.lodestar.server.controller;

import com.google.common.collect.Sets;
import io.lodestar.core.admin.BucketPlacement;
import io.lodestar.core.admin.ClusterMetadata;
import io.lodestar.server.controller.ControllerRpcs.NodeReport;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/** Derives what an operator can do for the groups that have no leader. */
final class RecoveryAdvisor {
  private static final String COST_OF_LOST =
      "That cannot be undone: acknowledged writes that no surviving node holds are lost, and readers that have read them fail.";

  private final ClusterMetadata metadata;
  private final NodeTracker tracker;
  private final Set<Integer> confirmableNodes = new TreeSet<>();
  private final Set<Integer> awaitedNodes = new TreeSet<>();
  private final Set<Integer> nodesWithoutSurvivor = new TreeSet<>();
  private final Set<Integer> blockedNodes = new TreeSet<>();
  private final Set<Integer> supersededNodes = new TreeSet<>();
  private final Set<Integer> lostHosts = new TreeSet<>();
  private final Set<Integer> blockedSoleHosts = new TreeSet<>();

  RecoveryAdvisor(ClusterMetadata metadata, NodeTracker tracker) {
    this.metadata = metadata;
    this.tracker = tracker;
  }

  void addLeaderlessBucket(BucketPlacement placement) {
    addLeaderlessGroup(placement);
    if (placement.getHosts().stream()
        .allMatch(nodeId -> metadata.hasNodeLeft(nodeId) || isRecoveryBlocked(nodeId))) {
      placement.getHosts().stream().filter(metadata::hasNodeLeft).forEach(lostHosts::add);
    }
    if (placement.getHosts().size() == 1) {
      NodeReport report = tracker.findLiveReport(placement.getHosts().getFirst());
      if (report != null
          && report.service().recoveryBlocked()
          && report.service().conditions().contains(ServiceReport.Condition.SOLE_REPLICA_LOST)) {
        blockedSoleHosts.add(report.node().id());
      }
    }
  }

  private boolean isRecoveryBlocked(int nodeId) {
    NodeReport report = tracker.findLiveReport(nodeId);
    return report != null && report.service().recoveryBlocked();
  }

  /** Names no node for a group that can elect a leader, since declaring one lost is drastic. */
  void addLeaderlessGroup(BucketPlacement placement) {
    List<Integer> downIds = new ArrayList<>();
    List<Integer> unprovenIds = new ArrayList<>();
    List<Integer> blockedIds = new ArrayList<>();
    List<Integer> supersededIds = new ArrayList<>();
    int liveCount = 0;
    int currentCount = 0;
    for (int nodeId : placement.getHosts()) {
      NodeReport report = tracker.findLiveReport(nodeId);
      if (report == null) {
        if (!metadata.hasNodeLeft(nodeId)) {
          downIds.add(nodeId);
        }
        continue;
      }
      liveCount++;
      if (report.service().recoveryBlocked()) {
        blockedIds.add(nodeId);
      }
      if (report.service().conditions().contains(ServiceReport.Condition.DISK_SUPERSEDED)) {
        supersededIds.add(nodeId);
      }
      if (report.diskUnproven()) {
        unprovenIds.add(nodeId);
      } else if (report.recoveringCount() == 0) {
        currentCount++;
      }
    }
    if (currentCount > placement.getHosts().size() / 2) {
      return;
    }
    if (liveCount == 0) {
      nodesWithoutSurvivor.addAll(downIds);
    } else if (!downIds.isEmpty()) {
      awaitedNodes.addAll(downIds);
      // A node's recovering replicas may all belong to other groups, so every live host counts.
      if (liveCount > placement.replicas().size() / 2) {
        confirmableNodes.addAll(unprovenIds);
      }
    } else if (blockedIds.size() > 1) {
      blockedNodes.addAll(blockedIds);
    }
    if (downIds.isEmpty()) {
      supersededIds.stream().filter(blockedIds::contains).forEach(supersededNodes::add);
    }
  }

  /** Returns the steps that lose nothing first. */
  List<String> listAdvice() {
    List<String> advice = new ArrayList<>();
    for (int nodeId : confirmableNodes) {
      advice.add(
          "Node %d cannot prove that its disk is current, as after a reboot. If that disk is the original and no restored copy, run 'lodestar node confirm-disk %d', which loses nothing."
              .formatted(nodeId, nodeId));
    }
    if (!supersededNodes.isEmpty()) {
      advice.add(
          "Nodes %s have run on other disks, or on copies of theirs, since these disks were last used. Start them on those, which loses nothing. If they were only a trial, or were rolled back, run 'lodestar node confirm-disk ID --force' for each node, which discards the writes that only they hold. If they were in use and are permanently lost, stop one of these nodes instead and run 'lodestar node remove ID --lost' for it."
              .formatted(supersededNodes));
    }
    if (!nodesWithoutSurvivor.isEmpty()) {
      advice.add(
          "Start nodes %s: some groups have no other replica. If their disks are permanently lost, 'lodestar node remove ID --lost' resets those buckets from the published history."
              .formatted(nodesWithoutSurvivor));
    }
    for (int nodeId : Sets.difference(blockedSoleHosts, supersededNodes)) {
      advice.add(
          "Node %d has lost the only replica of some buckets. Return its original disk, which loses nothing. If that is permanently lost, only the published history remains: stop the node and run 'lodestar node remove %d --lost', or run 'lodestar table restore --tiered-only' for each table."
              .formatted(nodeId, nodeId));
    }
    if (!lostHosts.isEmpty()) {
      advice.add(
          "Some buckets of the lost nodes %s have no log on any other node. Run 'lodestar node remove ID --lost' for them again, whose plan resets those buckets from history."
              .formatted(lostHosts));
    }
    for (int nodeId : awaitedNodes) {
      advice.add(
          "Start node %d, which loses nothing: groups without a leader wait for it. Only if its disk is permanently lost, run 'lodestar node remove %d --lost'. %s"
              .formatted(nodeId, nodeId, COST_OF_LOST));
    }
    if (awaitedNodes.isEmpty() && !supersededNodes.containsAll(blockedNodes)) {
      advice.add(
          "Nodes %s are recovering and cannot elect a leader, so a majority of some group has lost its data. Return one of the original disks. Only if they are permanently lost, stop one of these nodes and run 'lodestar node remove ID --lost' for it. %s"
              .formatted(blockedNodes, COST_OF_LOST));
    }
    return advice;
  }
}
