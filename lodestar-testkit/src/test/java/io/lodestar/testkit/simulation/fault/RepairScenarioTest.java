package io.lodestar.testkit.simulation.fault;

import static org.assertj.core.api.Assertions.assertThat;

import io.lodestar.storage.disk.MemoryDisk;
import io.lodestar.testkit.simulation.Simulation;
import io.lodestar.testkit.simulation.cluster.SimulatedCluster;
import io.lodestar.testkit.simulation.cluster.SimulatedNode;
import io.lodestar.testkit.simulation.cluster.Workload;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Failures after which a spare node must take over. */
class RepairScenarioTest {
  private static final Map<String, String> SETTINGS =
      Map.of("repair.delay", "5s", "balance.enabled", "false");

  @Test
  void nodeWithReadOnlyDiskHalts() {
    var scenario = new Scenario(1, 4, SETTINGS);
    SimulatedNode node = scenario.awaitLeader();
    node.setHaltAllowed(true);
    node.setDiskFault(
        (operation, path) -> {
          if (operation == MemoryDisk.Operation.WRITE) {
            throw new IOException(path + ": Read-only file system");
          }
        });
    scenario.runMillis(10_000);

    assertThat(node.isRunning()).isFalse();
    node.setDiskFault(MemoryDisk.FaultInjector.NONE);
    scenario.verify();
  }

  @Test
  void nodeWhoseDiskHangsIsNamedAndReplaced() {
    var scenario = new Scenario(1, 4, SETTINGS);
    SimulatedNode node = scenario.listFollowers().getLast();
    node.getHost().setIoLatency(Duration.ofHours(1));

    scenario.waitForStatusText("the replicas there store nothing: node " + node.getId());
    scenario.stopLoad();
    scenario.cluster.pollUntil(
        "the spare node votes",
        () -> {
          List<SimulatedNode> voters = scenario.cluster.listVoters(scenario.groupId);
          return voters.size() == 3 && !voters.contains(node);
        });
    scenario.awaitLeader().kill();
    scenario.measureWrite();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 3000})
  void oneSpareNodeReplacesOneOfTwoFailedReplicas(int intervalMillis) {
    var cluster = new SimulatedCluster(new Simulation(1), 5, SETTINGS);
    var scenario = new Scenario(cluster, Workload.createOnHealthyCluster(cluster, 1, 5));
    scenario.stopLoad();
    SimulatedNode spare = cluster.addNode();
    cluster.awaitHealthy();
    cluster.getNode(4).kill();
    scenario.runMillis(intervalMillis);
    cluster.getNode(5).kill();
    scenario.runMillis(20_000);

    assertThat(cluster.listVoters(scenario.groupId)).contains(spare);
    cluster.getNode(3).kill();
    scenario.measureWrite();
    cluster.getNodes().forEach(SimulatedNode::start);
    cluster.pollUntil("five replicas vote", () -> cluster.listVoters(scenario.groupId).size() == 5);
    scenario.verify();
  }
}
