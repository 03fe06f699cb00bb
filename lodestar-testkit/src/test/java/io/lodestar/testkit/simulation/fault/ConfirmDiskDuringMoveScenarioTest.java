package io.lodestar.testkit.simulation.fault;

import static io.lodestar.client.internal.ClientInternals.getContext;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lodestar.client.Admin;
import io.lodestar.core.admin.AdminRpcs;
import io.lodestar.storage.disk.MemoryDisk;
import io.lodestar.testkit.simulation.cluster.SimulatedCluster;
import io.lodestar.testkit.simulation.cluster.SimulatedNode;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** All nodes lose power after one has learned of a new replica, and before its WAL has that. */
class ConfirmDiskDuringMoveScenarioTest {
  private final Scenario scenario = new Scenario(1, 5, Map.of("balance.enabled", "false"));
  private final Admin admin = scenario.workload.getAdminClient().getAdmin();
  private final SimulatedNode dead = scenario.awaitLeader();
  private final List<SimulatedNode> survivors =
      scenario.cluster.getNodes().stream().filter(node -> !node.equals(dead)).toList();
  private SimulatedNode target;

  @BeforeEach
  void cutPowerAtStartOfMove() {
    List<SimulatedNode> candidates = survivors.stream().filter(node -> !isHost(node)).toList();
    int drainedId = scenario.listFollowers().getFirst().getId();
    getContext(scenario.workload.getAdminClient())
        .callMutation(
            AdminRpcs.DRAIN_NODE,
            requestId -> new AdminRpcs.DrainNode(requestId, drainedId, false, Long.MAX_VALUE));
    scenario.simulation.runUntil(
        "a node learns of its new replica",
        SimulatedCluster.TIMEOUT,
        () -> candidates.stream().anyMatch(this::isHost));
    target = candidates.stream().filter(this::isHost).findFirst().orElseThrow();
    scenario.cluster.getNodes().forEach(node -> node.cutPower(false));
  }

  @Test
  void originalDiskIsConfirmed() {
    startSurvivors();

    assertThat(confirmDisk(target)).isTrue();
    survivors.forEach(this::confirmDisk);

    scenario.measureWrite();
    scenario.verify();
  }

  @Test
  void emptyDiskIsRefused() {
    target.replaceDisk(new MemoryDisk());
    startSurvivors();
    survivors.stream().filter(node -> !node.equals(target)).forEach(this::confirmDisk);
    scenario.cluster.pollUntil("the target has joined again", target::isRunning);

    for (int rebootCount = 0; rebootCount < 2; rebootCount++) {
      target.cutPower(false);
      startSurvivors();
      assertThatThrownBy(() -> confirmDisk(target)).hasMessageContaining("old, empty or damaged");
    }
  }

  private boolean isHost(SimulatedNode node) {
    return node.findMetadata()
        .orElseThrow()
        .findPlacement(scenario.groupId)
        .isHostedBy(node.getId());
  }

  private void startSurvivors() {
    survivors.forEach(SimulatedNode::start);
    scenario.runMillis(4000);
  }

  private boolean confirmDisk(SimulatedNode node) {
    return scenario.await(admin.confirmDiskAsync(node.getId()));
  }
}
