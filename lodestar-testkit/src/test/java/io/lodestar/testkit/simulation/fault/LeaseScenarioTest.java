package io.lodestar.testkit.simulation.fault;

import static io.lodestar.testkit.simulation.fault.Scenario.KEY;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lodestar.testkit.simulation.SimulatedProcess;
import io.lodestar.testkit.simulation.cluster.SimulatedNode;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A leader has no lease: it proves its leadership for each lookup. */
class LeaseScenarioTest {
  @Test
  void refusesTheSetting() {
    assertThatThrownBy(() -> new Scenario(1, 3, Map.of("lease", "use")))
        .hasMessageContaining("setting 'lease' was removed");
  }

  @Test
  void pausedLeaderServesNoStaleRow() {
    var scenario = new Scenario(1);
    SimulatedNode oldLeader = scenario.awaitLeader();
    scenario.readStock(scenario.otherClient);
    // The reader is paused too, so that it does not notice the silence and move on.
    List<SimulatedProcess> paused =
        List.of(oldLeader.getProcess(), scenario.otherClient.getClient().process());
    paused.forEach(SimulatedProcess::pause);
    scenario.cluster.partitionFromNodes(oldLeader);
    scenario.await(scenario.client.write(Scenario.setStock(KEY, 5)));
    paused.forEach(SimulatedProcess::resume);

    assertThat(scenario.readStock(scenario.otherClient)).isEqualTo(5);
    scenario.verify();
  }
}
