package io.lodestar.server.controller;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.lodestar.core.admin.ClusterMetadata;
import io.lodestar.core.admin.ClusterVersion;
import io.lodestar.core.admin.UpgradeRpcs;
import io.lodestar.core.rpc.Empty;
import io.lodestar.core.rpc.RpcError;
import io.lodestar.core.rpc.RpcException;
import io.lodestar.core.version.Release;
import io.lodestar.server.controller.ControllerRpcs.NodeReport;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finalizes upgrades on the controller's leader, in two steps. The first makes the new version
 * required, and is irreversible. The second activates it once every member has stored the first, so
 * a node that is rolled back at any moment has either no data of that version, or refuses to start.
 */
final class UpgradeAdmin {
  private static final Logger LOG = LoggerFactory.getLogger(UpgradeAdmin.class);

  private final Leadership leadership;
  private final NodeTracker tracker;

  UpgradeAdmin(Leadership leadership) {
    this.leadership = leadership;
    tracker = leadership.getTracker();
  }

  CompletableFuture<Empty> finalizeUpgrade(UpgradeRpcs.FinalizeUpgrade request) {
    int version = request.version();
    checkArgument(version >= Release.FIRST_VERSION, "invalid cluster version %s", version);
    return leadership
        .probeNodes()
        .thenCompose(runningNodes -> requireVersion(version, runningNodes))
        .thenCompose(_ -> leadership.pollNodes(() -> getVersion().active() >= version))
        .thenCompose(
            _ -> {
              if (getVersion().active() < version) {
                throw new RpcException(
                    RpcError.OUTCOME_UNKNOWN,
                    UpgradeAssessor.assessUpgrade(leadership.getMetadata(), tracker, true)
                        .message());
              }
              return leadership.waitForPropagation();
            })
        .thenApply(_ -> Empty.INSTANCE);
  }

  /** Continues a finalization, whichever leader has begun it. Called in every placement round. */
  CompletableFuture<Empty> continueFinalization() {
    ClusterMetadata metadata = leadership.getMetadata();
    ClusterVersion current = metadata.clusterVersion();
    // A forced recovery of the controller can forget a version that a node has stored.
    int version =
        tracker.listLiveReports().stream()
            .filter(report -> !metadata.hasNodeLeft(report.node().id()))
            .mapToInt(NodeReport::requiredVersion)
            .reduce(current.required(), Math::max);
    if (version > current.required()) {
      return leadership.editMetadata(editor -> editor.requireClusterVersion(version));
    }
    if (version == current.active()
        || !UpgradeAssessor.listUnpreparedNodes(metadata, tracker).isEmpty()) {
      return completedFuture(Empty.INSTANCE);
    }
    // A node that joins meanwhile gets the required version with its first metadata.
    return leadership
        .editMetadata(editor -> editor.activateClusterVersion(version))
        .whenComplete(
            (_, failure) -> {
              if (failure == null) {
                LOG.info("Cluster version {} is active", version);
              }
            });
  }

  private CompletableFuture<Empty> requireVersion(int version, Set<Integer> runningNodes) {
    Map<Integer, Release> runningReleases = new TreeMap<>();
    for (int nodeId : runningNodes) {
      NodeReport report = tracker.findReport(nodeId);
      if (report != null) {
        runningReleases.put(nodeId, report.release());
      }
    }
    return leadership.editMetadata(
        editor -> {
          ClusterMetadata metadata = editor.getBase();
          if (version <= metadata.clusterVersion().required()) {
            return;
          }
          String obstacles = UpgradeAssessor.describeObstacles(metadata, runningReleases, version);
          if (!obstacles.isEmpty()) {
            throw new RpcException(
                RpcError.FAILED_PRECONDITION,
                "cannot finalize the upgrade to cluster version %d: %s"
                    .formatted(version, obstacles));
          }

          editor.requireClusterVersion(version);
          LOG.info("Finalizing the upgrade to cluster version {}", version);
        });
  }

  private ClusterVersion getVersion() {
    return leadership.getMetadata().clusterVersion();
  }
}
