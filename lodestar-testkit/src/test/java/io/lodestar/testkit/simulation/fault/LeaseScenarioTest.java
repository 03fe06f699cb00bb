package io.lodestar.testkit.simulation.fault;

import static io.lodestar.testkit.simulation.fault.Scenario.KEY;
import static org.assertj.core.api.Assertions.assertThat;

import io.lodestar.testkit.simulation.SimulatedProcess;
import io.lodestar.testkit.simulation.cluster.SimulatedNode;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Lookups with {@code lease=use}, on clocks that keep running. */
class LeaseScenarioTest {
  private final Scenario scenario = new Scenario(1, 3, Map.of("lease", "use"));

  @Test
  void leaseAnswersWithoutFollowersUntilItEnds() {
    scenario.runMillis(300);
    scenario.readStock(scenario.otherClient);
    scenario.listFollowers().forEach(follower -> follower.getProcess().pause());

    var leasedLookup = scenario.otherClient.lookup(KEY);
    scenario.runMillis(200);
    var laterLookup = scenario.otherClient.lookup(KEY);
    scenario.runMillis(200);

    assertThat(leasedLookup).isDone();
    assertThat(laterLookup).isNotDone();
    scenario.verify();
  }

  @Test
  void successorWaitsUntilTheLeaseExpires() {
    scenario.awaitLeader().kill();

    assertThat(scenario.measureWrite()).isBetween(Duration.ofMillis(250), Duration.ofSeconds(1));
    scenario.verify();
  }

  @Test
  void pausedLeaderLosesItsLease() {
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
