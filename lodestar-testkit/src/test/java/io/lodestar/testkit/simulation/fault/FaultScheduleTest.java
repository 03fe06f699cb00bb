package io.lodestar.testkit.simulation.fault;

import static org.assertj.core.api.Assertions.assertThat;

import io.lodestar.core.admin.NodeMetadata;
import io.lodestar.core.admin.NodeState;
import io.lodestar.testkit.simulation.Simulation;
import io.lodestar.testkit.simulation.cluster.SimulatedCluster;
import io.lodestar.testkit.simulation.cluster.Workload;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FaultScheduleTest {
  /** Without a controller leader, a drain and its cancellation are retried in any order. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void noDrainOutlastsTheSchedule(long seed) {
    var simulation = new Simulation(seed);
    var cluster = new SimulatedCluster(simulation, 5, Map.of());
    Workload workload = Workload.createOnHealthyCluster(cluster, 1, 3);
    var faults =
        new FaultSchedule(
            cluster, workload, Set.of(FaultKind.DRAIN, FaultKind.KILL), Duration.ofMillis(200));
    simulation.runFor(Duration.ofSeconds(5));

    faults.stop();
    simulation.runFor(Duration.ofSeconds(20));

    assertThat(cluster.getNode(1).findMetadata().orElseThrow().getMembers())
        .map(NodeMetadata::state)
        .containsOnly(NodeState.ACTIVE);
  }
}
