package io.lodestar.testkit.simulation.fault;

import static org.assertj.core.api.Assertions.assertThat;

import io.lodestar.core.metadata.GroupIds;
import io.lodestar.testkit.simulation.cluster.SimulatedNode;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** When {@code repair.delay} ends for a node that is down while the controller changes leaders. */
class RepairDelayScenarioTest {
  private final Scenario scenario =
      new Scenario(1, 5, Map.of("repair.delay", "60s", "balance.enabled", "false"));
  private final SimulatedNode failed = scenario.cluster.getNode(5);

  @BeforeEach
  void killNodeWithReplicas() {
    scenario.stopLoad();
    assertThat(countReplicas()).isPositive();
    failed.kill();
  }

  @Test
  void electionsDoNotRestartDelay() {
    for (int election = 0; election < 2; election++) {
      scenario.runMillis(22_000);
      assertThat(countReplicas()).isPositive();
      SimulatedNode leader = getControllerLeader();
      leader.getProcess().pause();
      scenario.runMillis(4000);
      leader.getProcess().resume();
    }
    scenario.runMillis(23_000);

    assertThat(countReplicas()).isZero();
    scenario.verify();
  }

  @Test
  void crashOfLeaderDoesNotRestartDelay() {
    scenario.runMillis(30_000);
    SimulatedNode leader = getControllerLeader();
    leader.kill();
    scenario.runMillis(4000);
    leader.start();
    scenario.runMillis(41_000);

    assertThat(countReplicas()).isZero();
    scenario.verify();
  }

  @Test
  void rollingRestartOfControllerDoesNotRestartDelay() {
    scenario.runMillis(35_000);
    for (SimulatedNode node : scenario.cluster.getNodes().subList(0, 3)) {
      node.kill();
      node.start();
      scenario.runMillis(5000);
    }
    scenario.runMillis(25_000);

    assertThat(countReplicas()).as("the failed node's replicas").isZero();
  }

  @Test
  void briefReturnRestartsDelayDespiteElection() {
    scenario.runMillis(40_000);
    failed.start();
    scenario.cluster.pollUntil(
        "the node is up", () -> scenario.fetchStatus().nodes().get(failed.getId() - 1).live());
    failed.kill();
    scenario.runMillis(4000);
    SimulatedNode leader = getControllerLeader();
    leader.getProcess().pause();
    scenario.runMillis(4000);
    leader.getProcess().resume();
    scenario.runMillis(40_000);

    assertThat(countReplicas()).as("the failed node's replicas").isPositive();
  }

  @Test
  void fullRestartRestartsDelay() {
    scenario.runMillis(50_000);
    List<SimulatedNode> others = scenario.cluster.getNodes().subList(0, 4);
    others.forEach(SimulatedNode::kill);
    others.forEach(SimulatedNode::start);
    scenario.runMillis(50_000);

    assertThat(countReplicas()).isPositive();
  }

  @Test
  void earlierDowntimeDoesNotCount() {
    scenario.runMillis(50_000);
    failed.start();
    scenario.runMillis(10_000);
    failed.kill();
    getControllerLeader().kill();
    scenario.runMillis(50_000);

    assertThat(countReplicas()).isPositive();
  }

  @Test
  void followerDiscardsDowntimeAfterLongPause() {
    scenario.runMillis(40_000);
    SimulatedNode leader = getControllerLeader();
    SimulatedNode follower = scenario.cluster.getNode(leader.getId() % 3 + 1);
    follower.getProcess().pause();
    failed.start();
    scenario.runMillis(35_000);
    failed.kill();
    scenario.runMillis(4000);
    follower.getProcess().resume();
    scenario.cluster.pollUntil(
        follower + " leads the controller",
        () -> {
          scenario
              .cluster
              .findLeader(GroupIds.CONTROLLER)
              .flatMap(node -> node.findReplica(GroupIds.CONTROLLER))
              .ifPresent(replica -> replica.transferLeadership(follower.getId()));
          return scenario.cluster.findLeader(GroupIds.CONTROLLER).orElse(leader).equals(follower);
        });
    scenario.runMillis(30_000);

    assertThat(countReplicas()).isPositive();
  }

  private SimulatedNode getControllerLeader() {
    return scenario.cluster.findLeader(GroupIds.CONTROLLER).orElseThrow();
  }

  private int countReplicas() {
    return scenario.fetchStatus().nodes().get(failed.getId() - 1).replicaCount();
  }
}
