package io.lodestar.cli.cluster;

import static io.lodestar.cli.cluster.ClusterFixture.assertRows;
import static io.lodestar.cli.cluster.ClusterFixture.createSpec;
import static io.lodestar.cli.cluster.ClusterFixture.getNode;
import static io.lodestar.cli.cluster.ClusterFixture.writeRows;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.assertj.core.api.Assertions.contentOf;

import com.google.common.collect.Maps;
import com.google.common.primitives.Bytes;
import io.lodestar.cli.CliRun;
import io.lodestar.client.Lodestar;
import io.lodestar.client.Table;
import io.lodestar.client.history.ScanReader;
import io.lodestar.client.history.ScanSplit;
import io.lodestar.client.stream.TablePosition;
import io.lodestar.core.admin.NodeStatus;
import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.metadata.NodeInfo;
import io.lodestar.core.runtime.Address;
import io.lodestar.launcher.LocalNode;
import io.lodestar.launcher.Polling;
import io.lodestar.launcher.ProcessCluster;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class NodeLifecycleIT {
  @TempDir(cleanup = org.junit.jupiter.api.io.CleanupMode.ON_SUCCESS)
  Path directory;

  @Test
  void rebuildsEachWipedSeedInTurn() {
    try (var cluster = new ClusterFixture(directory, ProcessCluster.createTestSpec(3))) {
      Table table = cluster.client.createTable(createSpec("stock", 6));
      writeRows(table, 1);
      UUID clusterId = cluster.getStatus().clusterId();

      for (int nodeId = 1; nodeId <= 3; nodeId++) {
        cluster.processes.killNode(nodeId);
        cluster.processes.wipeDisk(nodeId);
        cluster.processes.startAll();
        cluster.waitUntilHealthy();
      }

      assertThat(cluster.getStatus().clusterId()).isEqualTo(clusterId);
      assertThat(cluster.getStatus().nodes())
          .extracting(node -> node.node().id())
          .containsExactly(1, 2, 3);
      assertRows(table, 1);
    }
  }

  @Test
  void nodesRestartAndServeDuringBlobOutage() {
    try (var cluster = new ClusterFixture(directory, ProcessCluster.createTestSpec(3))) {
      Table table = cluster.client.createTable(createSpec("stock", 4));
      writeRows(table, 1);

      cluster.processes.stopBlobStore();
      IntStream.rangeClosed(1, 3).forEach(cluster.processes::killNode);
      cluster.processes.startAll();

      assertRows(table, 1);
      writeRows(table, 2);
      cluster.processes.killNode(3);
      cluster.processes.wipeDisk(3);
      cluster.processes.startNode(3);
      cluster.processes.startBlobStore();
      assertRows(table, 2);
    }
  }

  @Test
  void restartedNodeServesBucketsWithoutController() {
    var spec =
        ProcessCluster.createTestSpec(4)
            .withSetting("controller.replicas", "1")
            .withSetting("balance.enabled", "false");
    try (var cluster = new ClusterFixture(directory, spec)) {
      writeRows(cluster.client.createTable(createSpec("stock", 8)), 1);
      cluster.waitForStatus(
          "one node runs the controller",
          status -> status.nodes().stream().filter(NodeStatus::controller).count() == 1);
      int controllerId = cluster.getStatus().controllerLeaderId();
      cluster.waitUntilHealthy();

      IntStream.rangeClosed(1, 4).forEach(cluster.processes::killNode);
      IntStream.rangeClosed(1, 4)
          .filter(nodeId -> nodeId != controllerId)
          .forEach(cluster.processes::startNode);

      try (Lodestar client = cluster.connectClient()) {
        Table table = client.openTable("stock");
        assertRows(table, 1);
        writeRows(table, 2);
      }
      assertThat(cluster.getStatus().controllerLeaderId()).isEqualTo(NodeInfo.NO_NODE);
      assertThat(getNode(cluster.getStatus(), controllerId).live()).isFalse();
    }
  }

  @Test
  void survivorContinuesAfterTwoNodesAreDeclaredLost() {
    try (var cluster = new ClusterFixture(directory, ProcessCluster.createTestSpec(3))) {
      Table table = cluster.client.createTable(createSpec("stock", 6));
      writeRows(table, 1);
      cluster.waitUntilHealthy();
      assertThat(cluster.runCommand("node", "remove", "2", "--lost").err())
          .contains("node 2 is running");

      cluster.processes.killNode(1);
      // With two nodes left, each acknowledged write is on both.
      writeRows(table, 2);
      cluster.processes.killNode(2);
      cluster.waitForStatus(
          "the status names the command",
          status -> status.warnings().toString().contains("node remove 2 --lost"));
      CliRun plan = cluster.runCommand("node", "remove", "1", "2", "--lost").expectExitCode(1);
      assertThat(plan.getField("action")).hasSize(6).containsOnly("continue");
      assertThat(
              cluster
                  .runCommand("node", "remove", "1", "2", "--lost", "--confirm=other")
                  .expectExitCode(1)
                  .err())
          .contains("nothing was changed");
      String planId = plan.err().replaceFirst("(?s).*--confirm (\\w+).*", "$1");
      cluster
          .runCommand("node", "remove", "1", "2", "--lost", "--confirm=" + planId)
          .expectExitCode(0);

      assertRows(table, 2);
      writeRows(table, 3);
      cluster.processes.addNode();
      cluster.processes.addNode();
      cluster.waitUntilHealthy();
      writeRows(cluster.client.createTable(createSpec("orders", 2)), 1);

      // The lost nodes learn that they are fenced, and exit.
      cluster.processes.startAll();
      Polling.waitUntil(
          "node 1 has exited",
          Duration.ofMinutes(1),
          () -> !cluster.processes.getNode(1).isRunning());
      assertThat(cluster.getStatus().nodes())
          .extracting(node -> node.node().id())
          .containsExactly(3, 4, 5);
      assertRows(table, 3);
      assertEarlierEpochIsRefused(cluster, table);
    }
  }

  /** The offsets are tiered, so a scan notices the epoch without any leader. */
  private static void assertEarlierEpochIsRefused(ClusterFixture cluster, Table table) {
    Polling.waitUntil(
        "the table is tiered",
        Duration.ofMinutes(1),
        () -> {
          var buckets = cluster.runCommand("table", "buckets", "stock");
          return buckets.getField("tiered_offset").equals(buckets.getField("end_offset"));
        });
    ScanSplit split = table.newScan().plan().getSplits(1).getFirst();
    assertThat(ScanSplit.fromBytes(split.toBytes()).epochs()).hasSize(6).doesNotContainValue(0);
    ScanSplit legacySplit =
        new ScanSplit(
            split.tableUuid(),
            split.columns(),
            split.filter(),
            split.ranges(),
            Maps.transformValues(split.epochs(), _ -> 0),
            Map.of(),
            split.schemaVersion());
    TablePosition legacy = legacySplit.getEndOffsets();

    String expected = "recovered after the loss of replicas";
    try (var reader = new ScanReader(table, legacySplit)) {
      assertThatThrownBy(reader::next).hasMessageContaining(expected);
    }
    assertThatThrownBy(() -> table.newScan().asOfEndOffsets(legacy).plan())
        .hasMessageContaining(expected);
    assertThat(cluster.runCommand("changes", "stock", "--from", legacy.toString()).err())
        .contains(expected);
    cluster
        .runCommand("changes", "stock", "--from", split.getEndOffsets().toString())
        .expectExitCode(0);
  }

  @Test
  void refusesDataDirectoryOfAnotherCluster() {
    try (var cluster = new ClusterFixture(directory, ProcessCluster.createTestSpec(3))) {
      IntStream.rangeClosed(1, 3).forEach(cluster.processes::killNode);
      Path formerDisk = cluster.processes.copyDisk(3);
      IntStream.rangeClosed(1, 3).forEach(cluster.processes::wipeDisk);
      cluster.processes.startAll();

      cluster.processes.killNode(3);
      cluster.processes.restoreDisk(3, formerDisk);

      assertThatThrownBy(cluster.processes::startAll)
          .hasMessageContainingAll("node 3 exited", "cluster.id=", "belongs to cluster");
      assertThatThrownBy(
              () -> cluster.processes.restartAll(spec -> spec.withSetting("cluster.id", "")))
          .hasMessageContainingAll(
              "node 3 exited", "the seeds refuse this node", "one side belongs to cluster");
    }
  }

  @ParameterizedTest
  @CsvSource({"1, false", "1, true", "3, false"})
  void emptySeedsFindTheirClusterIfSeedsSpellsTheirHostDifferently(
      int seedCount, boolean keepsIdentity) throws IOException {
    try (var cluster = new ClusterFixture(directory, ProcessCluster.createTestSpec(4))) {
      UUID clusterId = cluster.getStatus().clusterId();
      String seeds =
          IntStream.rangeClosed(1, seedCount)
              .mapToObj(
                  nodeId -> "localhost:" + cluster.processes.getNode(nodeId).getAddress().port())
              .collect(Collectors.joining(","));
      cluster.processes.restartAll(spec -> spec.withSetting("seeds", seeds));
      Path members = directory.resolve("blob/members/" + clusterId);
      Polling.waitUntil(
          "all members are registered",
          Duration.ofMinutes(1),
          () ->
              Arrays.stream(members.toFile().list())
                      .filter(name -> name.startsWith("127") && !name.endsWith(".tmp"))
                      .count()
                  == 4);
      IntStream.rangeClosed(1, seedCount).forEach(cluster.processes::killNode);
      LocalNode firstSeed = cluster.processes.getNode(1);
      if (keepsIdentity) {
        Files.delete(firstSeed.getDataDirectory().resolve("metadata"));
        Files.deleteIfExists(firstSeed.getDataDirectory().resolve("metadata-version"));
      } else {
        IntStream.rangeClosed(1, seedCount).forEach(cluster.processes::wipeDisk);
      }
      Files.writeString(firstSeed.getLogFile(), "");

      IntStream.rangeClosed(1, seedCount).forEach(cluster.processes::startNode);

      String start = "Started node 1 of cluster ";
      Polling.waitUntil(
          "node 1 has a cluster", Duration.ofMinutes(1), () -> readLog(firstSeed).contains(start));
      assertThat(readLog(firstSeed)).contains(start + clusterId);
    }
  }

  @Test
  void namesProtocolVersionsIfSeedsRunAnotherRelease() throws IOException {
    String reason = "protocol version 3 is not supported; expected 1";
    try (var cluster = new ClusterFixture(directory, ProcessCluster.createTestSpec(3))) {
      IntStream.rangeClosed(1, 3).forEach(cluster.processes::killNode);

      try (var _ = startRefusingSeed(cluster.processes.getNode(1).getAddress(), reason);
          var _ = startRefusingSeed(cluster.processes.getNode(2).getAddress(), reason)) {
        // The node may exit before the launcher has seen it listen.
        var _ = catchThrowable(() -> cluster.processes.startNode(3));
        LocalNode node = cluster.processes.getNode(3);
        assertThat(Polling.pollUntil(Duration.ofMinutes(1), () -> !node.isRunning())).isTrue();
        assertThat(node.readLogTail()).contains(reason).doesNotContain("another cluster");
      }
    }
  }

  private static String readLog(LocalNode node) {
    return contentOf(node.getLogFile().toFile());
  }

  /** Answers each handshake with the permanent refusal of an earlier release. */
  private static ServerSocket startRefusingSeed(Address address, String reason) throws IOException {
    var body = new ByteWriter();
    body.writeBoolean(true);
    body.writeString(reason);
    var prefix = new ByteWriter();
    prefix.writeInt(-body.getLength());
    var seed = new ServerSocket(address.port(), 50, InetAddress.getByName(address.host()));
    Thread.startVirtualThread(
        () -> {
          while (!seed.isClosed()) {
            try (Socket socket = seed.accept()) {
              socket
                  .getOutputStream()
                  .write(Bytes.concat(prefix.toByteArray(), body.toByteArray()));
              socket.getInputStream().transferTo(OutputStream.nullOutputStream());
            } catch (IOException _) {
              // The node reset the connection, or the test has ended.
            }
          }
        });
    return seed;
  }
}
