package io.lodestar.server.controller;

import io.lodestar.core.admin.ClusterMetadata;
import io.lodestar.core.admin.ClusterVersion;
import io.lodestar.core.admin.NodeMetadata;
import io.lodestar.core.admin.UpgradeStatus;
import io.lodestar.core.admin.UpgradeStatus.State;
import io.lodestar.core.version.Release;
import io.lodestar.server.controller.ControllerRpcs.NodeReport;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Decides whether an upgrade can be finalized, for the status and for the call alike. */
final class UpgradeAssessor {
  private UpgradeAssessor() {}

  static UpgradeStatus assessUpgrade(
      ClusterMetadata metadata, NodeTracker tracker, boolean hasController) {
    ClusterVersion current = metadata.clusterVersion();
    if (current.required() > current.active()) {
      List<Integer> nodeIds = listUnpreparedNodes(metadata, tracker);
      return new UpgradeStatus(
          State.FINALIZING,
          current.active(),
          current.required(),
          "The upgrade to cluster version %d is being finalized, and can no longer be rolled back.%s"
              .formatted(
                  current.required(),
                  nodeIds.isEmpty()
                      ? ""
                      : " It waits for %s to run a release that supports it, or to be removed."
                          .formatted(formatNodes(nodeIds))));
    }
    int targetVersion =
        metadata.getMembers().stream()
            .map(member -> findRelease(member, tracker))
            .filter(Objects::nonNull)
            .mapToInt(Release::maxVersion)
            .reduce(current.active(), Math::max);
    if (targetVersion == current.active()) {
      return new UpgradeStatus(
          State.CURRENT,
          current.active(),
          targetVersion,
          "The cluster is at version %d, and has no upgrade to finalize.".formatted(targetVersion));
    }
    Map<Integer, Release> runningReleases = new TreeMap<>();
    tracker
        .listLiveReports()
        .forEach(report -> runningReleases.put(report.node().id(), report.release()));
    String obstacles =
        hasController
            ? describeObstacles(metadata, runningReleases, targetVersion)
            : "the controller has no leader";
    String subject =
        "The upgrade from cluster version %d to %d".formatted(current.active(), targetVersion);
    return new UpgradeStatus(
        obstacles.isEmpty() ? State.READY : State.BLOCKED,
        current.active(),
        targetVersion,
        obstacles.isEmpty()
            ? subject
                + " can be finalized with 'lodestar cluster finalize-upgrade'. Until then it can be rolled back."
            : subject + " cannot be finalized yet: " + obstacles + ".");
  }

  /** Returns the release that a node last ran, or null if that was before 0.4.0. */
  static @Nullable Release findRelease(NodeMetadata node, NodeTracker tracker) {
    NodeReport report = tracker.findReport(node.info().id());
    return report == null ? node.release() : report.release();
  }

  /**
   * Returns what keeps {@code version} from being finalized, or an empty string. The last release
   * of a node that is down proves nothing, because it may be starting with the one before.
   */
  static String describeObstacles(
      ClusterMetadata metadata, Map<Integer, Release> runningReleases, int version) {
    List<Integer> downNodeIds = new ArrayList<>();
    Map<String, List<Integer>> nodeIdsByRelease = new TreeMap<>();
    for (NodeMetadata member : metadata.getMembers()) {
      int nodeId = member.info().id();
      Release release = runningReleases.get(nodeId);
      if (release == null) {
        downNodeIds.add(nodeId);
      } else if (!release.supportsVersion(version)) {
        nodeIdsByRelease.computeIfAbsent(release.toString(), _ -> new ArrayList<>()).add(nodeId);
      }
    }
    List<String> obstacles = new ArrayList<>();
    nodeIdsByRelease.forEach(
        (release, nodeIds) ->
            obstacles.add("upgrade %s from %s".formatted(formatNodes(nodeIds), release)));
    if (!downNodeIds.isEmpty()) {
      obstacles.add(
          "start or remove %s, which %s down"
              .formatted(formatNodes(downNodeIds), downNodeIds.size() == 1 ? "is" : "are"));
    }
    return String.join("; ", obstacles);
  }

  /** Returns the members that have not reported storing the required version. */
  static List<Integer> listUnpreparedNodes(ClusterMetadata metadata, NodeTracker tracker) {
    return metadata.getMembers().stream()
        .map(member -> member.info().id())
        .filter(
            nodeId -> {
              NodeReport report = tracker.findLiveReport(nodeId);
              return report == null
                  || report.requiredVersion() < metadata.clusterVersion().required();
            })
        .toList();
  }

  private static String formatNodes(List<Integer> nodeIds) {
    return (nodeIds.size() == 1 ? "node " : "nodes ")
        + nodeIds.stream().map(String::valueOf).collect(Collectors.joining(", "));
  }
}
