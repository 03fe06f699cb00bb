package io.lodestar.testkit.simulation.fault;

import static org.assertj.core.api.Assertions.assertThat;

import io.lodestar.storage.disk.MemoryDisk;
import io.lodestar.testkit.simulation.Simulation;
import io.lodestar.testkit.simulation.cluster.SimulatedCluster;
import io.lodestar.testkit.simulation.cluster.SimulatedNode;
import io.lodestar.testkit.simulation.cluster.Workload;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Two of three nodes acknowledge writes and then lose them, which their witnesses expose. */
class KnownLossScenarioTest {
  private final Simulation simulation = new Simulation(1);
  private final SimulatedCluster cluster = new SimulatedCluster(simulation, 3, Map.of());
  private final List<SimulatedNode> majority = cluster.getNodes().subList(0, 2);
  private final SimulatedNode third = cluster.getNode(3);

  @Test
  void lossIsStillKnownAfterAnotherRestart() {
    simulation.runFor(Duration.ofSeconds(3));
    List<MemoryDisk> backups = majority.stream().map(node -> node.getDisk().copy()).toList();
    Workload workload = Workload.createOnHealthyCluster(cluster, 1, 3);
    cluster.awaitHealthy();
    third.kill();
    workload.writeToEveryBucket();

    majority.forEach(node -> node.replaceDisk(backups.get(node.getId() - 1)));
    majority.forEach(SimulatedNode::start);
    simulation.runFor(Duration.ofSeconds(3));
    majority.forEach(SimulatedNode::kill);
    assertBucketRefusesToServe(workload.getGroupId(0));
  }

  @Test
  void emptyDisksDoNotStartBucketThatOutdatedMetadataCallsNew() {
    stopThirdOnceItHasTheBucket();
    Workload workload = new Workload(cluster, 1, 3);
    workload.writeToEveryBucket();
    assertThat(third.isRunning()).isFalse();

    majority.forEach(node -> node.replaceDisk(new MemoryDisk()));
    assertBucketRefusesToServe(workload.getGroupId(0));
  }

  private void stopThirdOnceItHasTheBucket() {
    if (third.listBuckets().isEmpty()) {
      simulation.schedule(Duration.ofNanos(50_000), this::stopThirdOnceItHasTheBucket);
    } else {
      third.kill();
    }
  }

  private void assertBucketRefusesToServe(long groupId) {
    cluster.getNodes().forEach(SimulatedNode::start);
    simulation.runFor(Duration.ofSeconds(20));
    assertThat(majority)
        .allMatch(node -> node.findMetadata().orElseThrow().findPlacement(groupId) != null);
    assertThat(cluster.findLeader(groupId)).isEmpty();
  }
}
