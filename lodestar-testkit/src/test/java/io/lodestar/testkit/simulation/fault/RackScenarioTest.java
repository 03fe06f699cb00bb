package io.lodestar.testkit.simulation.fault;

import static org.assertj.core.api.Assertions.assertThat;

import io.lodestar.core.admin.ClusterHealth;
import io.lodestar.core.metadata.GroupIds;
import io.lodestar.testkit.simulation.cluster.SimulatedNode;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Nodes 1 and 4 share a rack, and hold two replicas of each group while node 3 is down. */
class RackScenarioTest {
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void controllerReturnsToThirdRack(boolean isBalancing) {
    Scenario scenario = createRepairedScenario(isBalancing);
    SimulatedNode returned = scenario.cluster.getNode(3);
    returned.start();
    scenario.cluster.pollUntil(
        "the controller has one voter per rack",
        () -> hasOneVoterPerRack(scenario, GroupIds.CONTROLLER));
    waitUntilHealthy(scenario);

    List<SimulatedNode> voters = scenario.cluster.listVoters(GroupIds.CONTROLLER);
    scenario.runMillis(20_000);
    assertThat(scenario.cluster.listVoters(GroupIds.CONTROLLER)).isEqualTo(voters);
    scenario.cluster.getNode(1).kill();
    scenario.cluster.getNode(4).kill();
    scenario.cluster.pollUntil(
        "the controller has a leader",
        () -> scenario.cluster.findLeader(GroupIds.CONTROLLER).isPresent());
    scenario.verify();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void clusterIsDegradedUntilVotersSpanAllRacks(boolean isBalancing) {
    Scenario scenario = createRepairedScenario(isBalancing);
    scenario.cluster.getNode(3).start();
    waitUntilHealthy(scenario);

    assertThat(IntStream.range(0, 3).mapToLong(scenario.workload::getGroupId))
        .allMatch(groupId -> hasOneVoterPerRack(scenario, groupId));
    assertThat(hasOneVoterPerRack(scenario, GroupIds.CONTROLLER)).isTrue();
    scenario.verify();
  }

  @Test
  void clusterIsHealthyWithoutThirdRack() {
    Scenario scenario = createRepairedScenario(true);
    scenario.declareLost(scenario.cluster.getNode(3));
    waitUntilHealthy(scenario);

    assertThat(scenario.fetchStatus().problems()).isEmpty();
  }

  private static Scenario createRepairedScenario(boolean isBalancing) {
    var scenario =
        new Scenario(
            1,
            4,
            Map.of(
                "rack", "a,b,c",
                "repair.delay", "5s",
                "repair.max-moves", "1",
                "balance.enabled", Boolean.toString(isBalancing)));
    scenario.stopLoad();
    scenario.cluster.getNode(3).kill();
    scenario.cluster.pollUntil(
        "node 3 has no replica",
        () ->
            scenario.fetchStatus().nodes().stream()
                .filter(node -> node.node().id() == 3)
                .allMatch(node -> node.replicaCount() == 0 && !node.controller()));
    return scenario;
  }

  private static void waitUntilHealthy(Scenario scenario) {
    scenario.cluster.pollUntil(
        "the status is healthy", () -> scenario.fetchStatus().health() == ClusterHealth.HEALTHY);
  }

  private static boolean hasOneVoterPerRack(Scenario scenario, long groupId) {
    return scenario.cluster.listVoters(groupId).stream()
        .map(node -> node.getId() % 3)
        .sorted()
        .toList()
        .equals(List.of(0, 1, 2));
  }
}
