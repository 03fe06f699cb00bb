package io.lodestar.cli.cluster;

import static io.lodestar.cli.cluster.ClusterFixture.assertRows;
import static io.lodestar.cli.cluster.ClusterFixture.createSpec;
import static io.lodestar.cli.cluster.ClusterFixture.getNode;
import static io.lodestar.cli.cluster.ClusterFixture.writeRows;
import static org.assertj.core.api.Assertions.assertThat;

import io.lodestar.cli.CliRun;
import io.lodestar.client.Row;
import io.lodestar.client.Table;
import io.lodestar.client.TableSpec;
import io.lodestar.client.Write;
import io.lodestar.client.WriteResult;
import io.lodestar.core.admin.ClusterStatus;
import io.lodestar.core.admin.NodeStatus;
import io.lodestar.core.schema.Schema;
import io.lodestar.launcher.LocalNode;
import io.lodestar.launcher.Polling;
import io.lodestar.launcher.ProcessCluster;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RebalancingIT {

  @TempDir(cleanup = org.junit.jupiter.api.io.CleanupMode.ON_SUCCESS)
  Path directory;

  @Test
  void growsDrainsAndRepairsWithoutFailingRequests() {
    var spec =
        ProcessCluster.createTestSpec(3)
            .withSetting("repair.delay", "5s")
            .withSetting("balance.leader-delay", "1s")
            .withSetting("wal.retained-size", "0");
    try (var cluster = new ClusterFixture(directory, spec)) {
      Table table = cluster.client.createTable(createSpec("stock", 20));
      var stopping = new AtomicBoolean();
      CompletableFuture<Integer> load =
          CompletableFuture.supplyAsync(
              () -> writeUntil(table, stopping), Thread::startVirtualThread);
      CliRun refusal = cluster.runCommand("node", "drain", "1");
      assertThat(refusal.exitCode()).isEqualTo(1);
      assertThat(refusal.err()).contains("add a node first");

      cluster.processes.addNode();
      cluster.processes.addNode();
      cluster.waitForStatus(
          "replicas and leaders are even",
          status ->
              status.nodes().size() == 5
                  && status.nodes().stream()
                      .allMatch(
                          node ->
                              node.replicaCount() == 12 && Math.abs(node.leaderCount() - 4) <= 1));

      assertThat(cluster.runCommand("node", "remove", "1").exitCode()).isZero();
      Polling.waitUntil(
          "node 1 has exited",
          Duration.ofMinutes(1),
          () -> !cluster.processes.getNode(1).isRunning());

      int failedId = cluster.getStatus().controllerLeaderId();
      cluster.processes.killNode(failedId);
      cluster.waitForStatus(
          "the failed node is replaced",
          status ->
              getNode(status, failedId).replicaCount() == 0
                  && !getNode(status, failedId).controller());
      cluster.waitUntilHealthy();

      stopping.set(true);
      assertRows(table, load.join());
      assertThat(cluster.getStatus().nodes())
          .filteredOn(NodeStatus::live)
          .hasSize(3)
          .allMatch(node -> node.controller() && node.replicaCount() == 20);
    }
  }

  @Test
  void rollingRestartFailsNoRequest() {
    try (var cluster = new ClusterFixture(directory, ProcessCluster.createTestSpec(3))) {
      Table table = cluster.client.createTable(createSpec("stock", 20));
      var stopping = new AtomicBoolean();
      CompletableFuture<Integer> load =
          CompletableFuture.supplyAsync(
              () -> writeUntil(table, stopping), Thread::startVirtualThread);

      for (LocalNode node : cluster.processes.getNodes()) {
        node.stop();
        assertThat(node.getLogFile()).content().contains("Stopped").doesNotContain("ERROR");
        cluster.processes.startAll();
        cluster.waitUntilHealthy();
      }

      stopping.set(true);
      assertRows(table, load.join());
    }
  }

  @Test
  void bucketServesWhenSecondNodeStopsBeforeTheReplacementHasAnIndex() {
    // At this rate, a copy of the 32 MiB takes eight minutes.
    var spec =
        ProcessCluster.createTestSpec(5)
            .withSetting("repair.delay", "5s")
            .withSetting("controller.replicas", "5")
            .withSetting("index.rebuild-rate", "64KiB")
            .withSetting("wal.retained-size", "0");
    try (var cluster = new ClusterFixture(directory, spec)) {
      Table table =
          cluster.client.createTable(
              TableSpec.of("stock", Schema.parse("id BIGINT, generation INT, image BYTES", "id"))
                  .withBucketCount(1));
      var random = new SplittableRandom(1);
      for (long id = -1; id >= -512; id--) {
        byte[] image = new byte[64 << 10];
        random.nextBytes(image);
        assertThat(
                table.writeAsync(Write.upsert(Row.of("id", id).withValue("image", image))).join())
            .isInstanceOf(WriteResult.Applied.class);
      }
      cluster.waitUntilHealthy();
      List<Integer> hostIds = listHosts(cluster.getStatus());
      Polling.waitUntil(
          "most rows have left the WALs",
          Duration.ofMinutes(1),
          () ->
              hostIds.stream()
                  .allMatch(id -> cluster.readMetric(id, "lodestar_wal_bytes") < (8 << 20)));
      var stopping = new AtomicBoolean();
      CompletableFuture<Integer> load =
          CompletableFuture.supplyAsync(
              () -> writeUntil(table, stopping), Thread::startVirtualThread);

      cluster.processes.killNode(hostIds.getFirst());
      cluster.waitForStatus("a replacement is chosen", status -> listHosts(status).size() == 4);
      int replacementId =
          listHosts(cluster.getStatus()).stream()
              .filter(id -> !hostIds.contains(id))
              .findFirst()
              .orElseThrow();
      Polling.waitUntil(
          "the replacement votes without an index",
          Duration.ofMinutes(1),
          () ->
              cluster.readMetric(replacementId, "lodestar_replicas_rebuilding") == 1
                  && cluster.readMetric(replacementId, "lodestar_replicas_nonvoting") == 0);
      cluster.processes.stopNode(cluster.getStatus().tables().getFirst().leaders().getFirst());

      stopping.set(true);
      int generation = load.join() + 1;
      writeRows(table, generation);
      assertRows(table, generation);
      assertThat(cluster.readMetric(replacementId, "lodestar_replicas_rebuilding")).isOne();
    }
  }

  private static List<Integer> listHosts(ClusterStatus status) {
    return status.nodes().stream()
        .filter(node -> node.replicaCount() > 0)
        .map(node -> node.node().id())
        .toList();
  }

  /** Returns the last generation that was written. */
  private static int writeUntil(Table table, AtomicBoolean stopping) {
    int generation = 0;
    while (!stopping.get()) {
      writeRows(table, ++generation);
      assertRows(table, generation);
    }
    return generation;
  }
}
