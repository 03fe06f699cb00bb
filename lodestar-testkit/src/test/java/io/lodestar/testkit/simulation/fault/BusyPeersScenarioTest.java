package io.lodestar.testkit.simulation.fault;

import static org.assertj.core.api.Assertions.assertThat;

import io.lodestar.storage.disk.MemoryDisk;
import io.lodestar.testkit.simulation.Simulation;
import io.lodestar.testkit.simulation.cluster.RandomLoad;
import io.lodestar.testkit.simulation.cluster.SimulatedCluster;
import io.lodestar.testkit.simulation.cluster.SimulatedNode;
import io.lodestar.testkit.simulation.cluster.Workload;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Three of five replicas lose their disks, so twelve copies compete for eight slots per peer. */
class BusyPeersScenarioTest {
  private static final int BUCKET_COUNT = 4;
  private static final int BUCKET_BYTES = 3_200_000;

  private final Simulation simulation = new Simulation(1);
  private final SimulatedCluster cluster =
      new SimulatedCluster(
          simulation,
          5,
          Map.of(
              "wal.retained-size", "0",
              "index.peer-copy-rows", "0",
              "index.rebuild-rate", "128KiB",
              "controller.replicas", "5"));

  @Test
  void loadsFromHistoryOnlyWhilePeersAreBusy() {
    Workload workload = Workload.createOnHealthyCluster(cluster, BUCKET_COUNT, 5);
    UnindexedVoters.writeColdRows(cluster, workload, BUCKET_COUNT * BUCKET_BYTES / 8000);
    simulation.runFor(Duration.ofSeconds(5));
    var load = new RandomLoad(simulation, workload, UnindexedVoters.SHAPE);
    for (int nodeId = 5; nodeId >= 3; nodeId--) {
      cluster.getNode(nodeId).replaceDisk(new MemoryDisk());
      cluster.getNode(nodeId).start();
      simulation.runFor(Duration.ofSeconds(6));
    }
    SimulatedNode lastNode = cluster.getNode(3);
    assertThat(getFlushedBytes(lastNode)).as("rows from history").isGreaterThan(BUCKET_BYTES / 16);

    cluster.getNode(4).kill();
    cluster.getNode(5).kill();
    load.stop();
    simulation.runUntil(
        "the last node has all indexes",
        Duration.ofMinutes(4),
        () -> lastNode.listBuckets().stream().allMatch(bucket -> bucket.isReady()));

    // Rows from peers bypass the write buffer.
    assertThat(getFlushedBytes(lastNode)).as("rows from history").isLessThan(BUCKET_BYTES * 2 / 3);
    cluster.getNodes().forEach(SimulatedNode::start);
    simulation.runFor(Duration.ofMinutes(2));
    workload.verify();
  }

  private static long getFlushedBytes(SimulatedNode node) {
    return node.getNode().getShards().getFirst().getIndex().getStatistics().flushedBytes();
  }
}
