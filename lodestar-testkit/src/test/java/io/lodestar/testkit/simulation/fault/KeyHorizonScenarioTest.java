package io.lodestar.testkit.simulation.fault;

import static io.lodestar.client.internal.ClientInternals.getContext;
import static org.assertj.core.api.Assertions.assertThat;

import io.lodestar.client.Table;
import io.lodestar.client.internal.idempotency.KeyHorizons;
import io.lodestar.testkit.simulation.cluster.SimulatedNode;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class KeyHorizonScenarioTest {
  @Test
  void resetFollowsAChangeOfTheLeader() {
    var scenario = new Scenario(1);
    scenario.stopLoad();
    scenario.network.setLatency(Duration.ofMillis(5));
    Table table =
        scenario.await(
            scenario.workload.getAdminClient().openTableAsync(scenario.workload.getTable().name()));

    for (int delayMillis = 0; delayMillis < 30; delayMillis += 2) {
      SimulatedNode leader = scenario.awaitLeader();
      var call = KeyHorizons.callLeaders(getContext(table), /* isReset= */ true);
      scenario.runMillis(delayMillis);
      scenario.getReplica(leader).transferLeadership(leader.getId() % 3 + 1);

      for (var horizon : scenario.await(call)) {
        assertThat(scenario.await(horizon).horizonMillis()).isZero();
      }
      scenario.runMillis(500);
    }
  }
}
