package io.lodestar.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.common.primitives.Bytes;
import io.lodestar.cli.CliRun;
import io.lodestar.client.Lodestar;
import io.lodestar.client.Table;
import io.lodestar.core.admin.UpgradeStatus.State;
import io.lodestar.core.version.Release;
import io.lodestar.launcher.LocalNode;
import io.lodestar.launcher.Polling;
import io.lodestar.launcher.ProcessCluster;
import io.lodestar.server.node.ServerMain;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Rolls a cluster between two builds. {@code bin/test-upgrade} does so under the full loads. */
@Timeout(600)
class RollingUpgradeIT {
  private static final String OLD_NAME = Release.CURRENT.name();
  private static final String TABLE = "items";

  @TempDir Path directory;

  @Test
  void oldClientWorksThroughUpgradeRollbackAndFinalization() throws IOException {
    var next = new NextRelease(directory.resolve("next"));
    // The next release's command would otherwise start nodes that outlive a killed test.
    String parentOption =
        "-D" + ServerMain.PARENT_PID_PROPERTY + "=" + ProcessHandle.current().pid();
    var spec =
        ProcessCluster.createTestSpec(3)
            .withSetting("controller.snapshot-entries", "3")
            .withJvmOptions(List.of(parentOption));
    try (var cluster = new ClusterFixture(directory.resolve("cluster"), spec)) {
      Table table = cluster.client.createTable(ClusterFixture.createSpec(TABLE, 4));
      var isStopped = new AtomicBoolean();
      var load =
          CompletableFuture.runAsync(() -> runLoad(table, isStopped), Thread::startVirtualThread);

      assertThat(next.runCommand("table", "list", "--server", cluster.processes.getServers()).out())
          .contains(TABLE);
      upgradeNodes(cluster, next, 1, 2);
      CliRun listing = cluster.runCommand("node", "list");
      assertThat(listing.getField("release"))
          .containsExactly(NextRelease.NAME, NextRelease.NAME, OLD_NAME);
      assertThat(listing.getField("upgrade")).containsOnly("blocked");
      assertThat(cluster.runCommand("cluster", "finalize-upgrade").expectExitCode(1).err())
          .contains("upgrade node 3 from " + Release.CURRENT);
      cluster.processes.stopNode(1);
      cluster.processes.startNode(1);
      waitForRelease(cluster, 1, OLD_NAME);
      upgradeNodes(cluster, next, 1, 3);
      assertThat(cluster.getStatus().upgrade().state()).isEqualTo(State.READY);
      assertThat(setMinClientVersion(cluster).expectExitCode(1).err())
          .contains("needs cluster version 2", "finalize-upgrade");
      assertThat(hasZstandardMetadata(cluster)).isFalse();

      assertThat(cluster.runCommand("cluster", "finalize-upgrade").getField("cluster_version"))
          .containsExactly("2");

      assertThat(hasZstandardMetadata(cluster)).isTrue();
      verifyRollbackIsRefused(cluster);
      upgradeNodes(cluster, next, 1);
      isStopped.set(true);
      load.join();
      verifyMinClientVersion(cluster, next);
    }
  }

  /** Fails at the first request that fails, or that returns another generation. */
  private static void runLoad(Table table, AtomicBoolean isStopped) {
    for (int generation = 1; !isStopped.get(); generation++) {
      ClusterFixture.writeRows(table, generation);
      ClusterFixture.assertRows(table, generation);
    }
  }

  private void upgradeNodes(ClusterFixture cluster, NextRelease next, int... nodeIds)
      throws IOException {
    String clusterDirectory = directory.resolve("cluster").toString();
    for (int nodeId : nodeIds) {
      cluster.processes.stopNode(nodeId);
      next.runCommand("cluster", "start", "--dir", clusterDirectory, "--node=" + nodeId)
          .expectExitCode(0);
      waitForRelease(cluster, nodeId, NextRelease.NAME);
    }
  }

  private static void waitForRelease(ClusterFixture cluster, int nodeId, String name) {
    cluster.waitForStatus(
        "node " + nodeId + " runs release " + name,
        status -> {
          var node = ClusterFixture.getNode(status, nodeId);
          return node.live() && node.release().name().equals(name);
        });
    cluster.waitUntilHealthy();
  }

  private static void verifyRollbackIsRefused(ClusterFixture cluster) {
    LocalNode node = cluster.processes.getNode(1);
    node.stop();
    assertThat(catchThrowable(() -> cluster.processes.startNode(1)))
        .hasMessageContaining(Release.CURRENT + " is too old for this cluster");
    Polling.waitUntil("node 1 has exited", Duration.ofMinutes(1), () -> !node.isRunning());
  }

  private static void verifyMinClientVersion(ClusterFixture cluster, NextRelease next)
      throws IOException {
    setMinClientVersion(cluster).expectExitCode(0);
    try (Lodestar client = cluster.connectClient()) {
      assertThatThrownBy(() -> client.openTable(TABLE))
          .hasMessageContaining(Release.CURRENT + " is too old for it");
    }
    CliRun scan = next.runCommand("scan", TABLE, "--server", cluster.processes.getServers());
    assertThat(scan.expectExitCode(0).getLines()).hasSize(300);
  }

  private static CliRun setMinClientVersion(ClusterFixture cluster) {
    return cluster.runCommand("table", "set", TABLE, "min-client-version=2");
  }

  private static boolean hasZstandardMetadata(ClusterFixture cluster) throws IOException {
    Path file = cluster.processes.getNode(2).getDataDirectory().resolve("metadata");
    return Bytes.indexOf(Files.readAllBytes(file), HexFormat.of().parseHex("28b52ffd")) >= 0;
  }
}
