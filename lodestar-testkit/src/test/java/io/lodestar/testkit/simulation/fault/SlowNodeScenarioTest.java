package io.lodestar.testkit.simulation.fault;

import static org.assertj.core.api.Assertions.assertThat;

import io.lodestar.core.admin.ClusterHealth;
import io.lodestar.core.admin.ClusterStatus;
import io.lodestar.core.admin.HealthProblem;
import io.lodestar.core.admin.NodeStatus;
import io.lodestar.core.metadata.GroupIds;
import io.lodestar.testkit.simulation.Simulation;
import io.lodestar.testkit.simulation.cluster.SimulatedCluster;
import io.lodestar.testkit.simulation.cluster.SimulatedNode;
import io.lodestar.testkit.simulation.cluster.Workload;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Nodes that stall repeatedly, and still answer their peers. */
class SlowNodeScenarioTest {
  private Scenario scenario;
  private boolean isStalling = true;

  @ParameterizedTest
  @CsvSource({
    "3, 6, 500, 3000, true",
    "3, 6, 500, 3000, false",
    "3, 1, 500, 3000, true",
    "3, 6, 83, 103, true",
    "3, 6, 83, 103, false",
    "3, 6, 1500, 3500, true",
    "6, 12, 500, 3000, true"
  })
  void stallingNodeIsNamedAndLosesItsLeadershipsUntilItRecovers(
      int nodeCount, int bucketCount, int pauseMillis, int periodMillis, boolean isLoaded) {
    startScenario(nodeCount, bucketCount, isLoaded);
    SimulatedNode node = scenario.awaitLeader();
    moveControllerLeaderTo(node);
    long ledBucketCount = countLedBuckets(node);

    pauseRepeatedly(node, pauseMillis, periodMillis);
    scenario.runMillis(14_400);

    for (int check = 0; check < 10; check++) {
      assertThat(countLedBuckets(node)).isZero();
      assertThat(scenario.cluster.findLeader(GroupIds.CONTROLLER)).get().isNotEqualTo(node);
      if (pauseMillis < 1000) {
        assertStatusNames(node);
      }
      scenario.runMillis(3100);
    }

    isStalling = false;
    scenario.runMillis(10_000);
    assertThat(countLedBuckets(node)).isZero();
    scenario.cluster.pollUntil("the leaders return", () -> countLedBuckets(node) == ledBucketCount);
    assertThat(scenario.fetchStatus().health()).isEqualTo(ClusterHealth.HEALTHY);
    scenario.verify();
  }

  /** The node's own handover reaches only its six peers, which would each lead two more. */
  @Test
  void leadersOfSlowNodeSpreadBeyondItsPeers() {
    startScenario(13, 13 * 24, /* isLoaded= */ false);
    SimulatedNode node = scenario.cluster.getNode(13);

    pauseRepeatedly(node, 83, 103);
    scenario.runMillis(70_000);

    assertThat(countLedBuckets(node)).isZero();
    assertThat(scenario.cluster.getNodes()).allMatch(other -> countLedBuckets(other) <= 27);
    isStalling = false;
    scenario.cluster.pollUntil("the leaders return", () -> countLedBuckets(node) >= 22);
    scenario.verify();
  }

  @Test
  void nodeWithSlowNetworkIsNamed() {
    startScenario(3, 6, /* isLoaded= */ true);
    SimulatedNode node = scenario.awaitLeader();

    node.getHost().setFrameDelay(_ -> TimeUnit.MILLISECONDS.toNanos(40));
    scenario.runMillis(14_000);

    assertStatusNames(node);
    assertThat(countLedBuckets(node)).isZero();
  }

  @ParameterizedTest
  @CsvSource({
    "3, 500, 3000, 0, true",
    "3, 500, 3000, 1000, true",
    "3, 500, 3000, 1000, false",
    "3, 83, 103, 30, true",
    "6, 500, 3000, 500, true"
  })
  void slowdownOfAllNodesMovesNothing(
      int nodeCount, int pauseMillis, int periodMillis, int offsetMillis, boolean isLoaded) {
    startScenario(nodeCount, 2 * nodeCount, isLoaded);
    long termSum = scenario.sumTerms();
    SimulatedNode controllerLeader = scenario.cluster.findLeader(GroupIds.CONTROLLER).orElseThrow();

    for (SimulatedNode node : scenario.cluster.getNodes()) {
      pauseRepeatedly(node, pauseMillis, periodMillis);
      scenario.runMillis(offsetMillis);
    }
    scenario.runMillis(40_000);
    assertThat(scenario.fetchStatus().nodes()).noneMatch(NodeStatus::slow);
    isStalling = false;
    scenario.runMillis(20_000);

    assertThat(scenario.sumTerms()).isEqualTo(termSum);
    assertThat(scenario.cluster.findLeader(GroupIds.CONTROLLER)).contains(controllerLeader);
    scenario.verify();
  }

  /** The syncs take as long as the stalls, which must not count as a slow disk. */
  @ParameterizedTest
  @ValueSource(ints = {100, 300})
  void briefSeriesOfHostStallsMovesNothing(int pauseMillis) {
    startScenario(3, 6, /* isLoaded= */ true);
    long termSum = scenario.sumTerms();
    SimulatedNode node = scenario.awaitLeader();

    for (int stall = 0; stall < 5; stall++) {
      // Each stall interrupts a sync.
      var _ = scenario.client.write(Scenario.addStock(1));
      scenario.simulation.runUntil(
          "a sync is in progress",
          SimulatedCluster.TIMEOUT,
          () -> node.getNode().getShards().getFirst().getWal().getStallNanos() > 0);
      node.getProcess().pause();
      scenario.runMillis(pauseMillis);
      node.getProcess().resume();
      scenario.runMillis(300);
    }
    scenario.runMillis(20_000);

    assertThat(scenario.sumTerms()).isEqualTo(termSum);
  }

  private void startScenario(int nodeCount, int bucketCount, boolean isLoaded) {
    var cluster = new SimulatedCluster(new Simulation(1), nodeCount, Map.of());
    scenario = new Scenario(cluster, Workload.createOnHealthyCluster(cluster, bucketCount, 3));
    if (!isLoaded) {
      scenario.stopLoad();
    }
    scenario.runMillis(12_000);
  }

  private void moveControllerLeaderTo(SimulatedNode node) {
    if (node.findReplica(GroupIds.CONTROLLER).isPresent()) {
      scenario.cluster.pollUntil(
          node + " leads the controller",
          () -> {
            SimulatedNode leader = scenario.cluster.findLeader(GroupIds.CONTROLLER).orElseThrow();
            leader.findReplica(GroupIds.CONTROLLER).orElseThrow().transferLeadership(node.getId());
            return leader.equals(node);
          });
    }
  }

  private void pauseRepeatedly(SimulatedNode node, int pauseMillis, int periodMillis) {
    node.getProcess()
        .pauseRepeatedly(
            Duration.ofMillis(pauseMillis), Duration.ofMillis(periodMillis), () -> isStalling);
  }

  private void assertStatusNames(SimulatedNode node) {
    ClusterStatus status = scenario.fetchStatus();
    assertThat(status.nodes().stream().filter(NodeStatus::slow))
        .map(member -> member.node().id())
        .containsExactly(node.getId());
    assertThat(status.health()).isEqualTo(ClusterHealth.DEGRADED);
    assertThat(status.problems())
        .filteredOn(problem -> problem.kind() == HealthProblem.Kind.NODES_SLOW)
        .singleElement()
        .matches(problem -> problem.message().endsWith("node " + node.getId() + "."));
  }

  private static long countLedBuckets(SimulatedNode node) {
    return node.listBuckets().stream().filter(bucket -> bucket.getReplica().isLeader()).count();
  }
}
