package io.lodestar.testkit.simulation.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.lodestar.client.Table;
import io.lodestar.core.admin.BucketHealth;
import io.lodestar.core.admin.ClusterStatus;
import io.lodestar.core.admin.NodeStatus;
import io.lodestar.core.metadata.GroupIds;
import io.lodestar.server.controller.Controller;
import io.lodestar.testkit.simulation.Simulation;
import io.lodestar.testkit.simulation.cluster.SimulatedCluster;
import java.time.Duration;
import java.util.HashSet;
import java.util.IntSummaryStatistics;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What the controller's leader receives while every bucket is tiered, counted in frames and bytes.
 */
class ControllerLoadTest {
  private static final Logger LOG = LoggerFactory.getLogger(ControllerLoadTest.class);
  private static final int BUCKETS_PER_NODE = 8;
  private static final int MEASURED_SECONDS = 12;

  /** Per node and second. */
  private record Load(double callCount, double callBytes) {}

  private Simulation simulation;
  private SimulatedCluster cluster;
  private SimulatedAdmin admin;
  private Table table;

  @Test
  void callsPerNodeDoNotGrowWithCluster() {
    Load small = measureLoad(10);
    Load large = measureLoad(40);

    assertThat(large.callCount()).isPositive().isLessThan(1.25 * small.callCount());
    assertThat(large.callBytes()).isLessThan(1.25 * small.callBytes());
  }

  @Test
  void newLeaderHearsFromAllNodesWithinFiveSeconds() {
    startCluster(40);
    writeAllBuckets();

    cluster.findLeader(GroupIds.CONTROLLER).orElseThrow().destroy();
    simulation.runFor(Duration.ofSeconds(5));

    ClusterStatus status =
        cluster
            .findLeader(GroupIds.CONTROLLER)
            .flatMap(leader -> leader.getNode().findController())
            .flatMap(Controller::findStatus)
            .orElseThrow();
    assertThat(status.nodes()).filteredOn(NodeStatus::live).hasSize(39);
    assertThat(status.countBuckets(BucketHealth.UNAVAILABLE)).isZero();
  }

  @Test
  void controllerNodesOfLargeClusterGetNoMaintenanceTasks() {
    startCluster(34);
    Set<String> workerHosts = new HashSet<>();
    MetadataTraffic.observeFrames(
        simulation, "history.runTask", (host, _) -> workerHosts.add(host));

    cluster.pollUntil(
        "two nodes have had a task",
        () -> {
          writeAllBuckets();
          simulation.runFor(Duration.ofSeconds(1));
          return workerHosts.size() >= 2;
        });

    assertThat(cluster.listVoters(GroupIds.CONTROLLER))
        .hasSize(3)
        .noneMatch(node -> workerHosts.contains(node.getHostName()));
  }

  private Load measureLoad(int nodeCount) {
    startCluster(nodeCount);
    writeAllBuckets();
    simulation.runFor(Duration.ofSeconds(6));
    var calls = new IntSummaryStatistics();
    MetadataTraffic.observeFrames(simulation, "leader/", (_, byteCount) -> calls.accept(byteCount));

    for (int second = 0; second < MEASURED_SECONDS; second++) {
      writeAllBuckets();
      simulation.runFor(Duration.ofSeconds(1));
    }

    double nodeSeconds = (nodeCount - 1) * MEASURED_SECONDS;
    var load = new Load(calls.getCount() / nodeSeconds, calls.getSum() / nodeSeconds);
    LOG.warn("{} nodes: {}", nodeCount, load);
    return load;
  }

  private void startCluster(int nodeCount) {
    simulation = new Simulation(1);
    cluster =
        new SimulatedCluster(
            simulation, nodeCount, Map.of("tiering.interval", "3s", "index.memory", "256KiB"));
    admin = new SimulatedAdmin(cluster);
    table = admin.createTable("stock", BUCKETS_PER_NODE * nodeCount);
  }

  private void writeAllBuckets() {
    admin.insertRows(table, 3 * table.getInfo().bucketCount());
  }
}
