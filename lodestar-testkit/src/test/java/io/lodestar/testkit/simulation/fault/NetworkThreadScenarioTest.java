package io.lodestar.testkit.simulation.fault;

import static io.lodestar.testkit.simulation.fault.Scenario.KEY;
import static io.lodestar.testkit.simulation.fault.Scenario.setStock;
import static org.assertj.core.api.Assertions.assertThat;

import io.lodestar.testkit.simulation.cluster.SimulatedNode;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Lookups that a network thread answers while single loops hang. */
class NetworkThreadScenarioTest {
  private static final String SHARD = "shard-0";
  private static final String NETWORK_THREAD = "network-0";

  private final Scenario scenario = new Scenario(1);

  NetworkThreadScenarioTest() {
    scenario.stopLoad();
    scenario.await(scenario.client.write(setStock(KEY, 1)));
    scenario.await(scenario.otherClient.lookup(KEY));
    scenario.runMillis(1000);
  }

  @Test
  void cachedLookupNeedsNoShard() {
    List<Runnable> resumptions =
        scenario.cluster.getNodes().stream().map(node -> pauseLoop(node, SHARD)).toList();

    assertThat(measureLookup(1)).isLessThan(Duration.ofMillis(10));

    resumptions.forEach(Runnable::run);
    scenario.verify();
  }

  @Test
  void hungLeaderDoesNotAnswerAfterItsSuccessorsWrite() {
    SimulatedNode oldLeader = scenario.awaitLeader();
    Runnable resumption = pauseLoop(oldLeader, SHARD);
    scenario.await(scenario.client.write(setStock(KEY, 2)));

    // This client still sends to the old leader, whose published state says that it serves.
    assertThat(scenario.readStock(scenario.otherClient)).isEqualTo(2);

    resumption.run();
    scenario.verify();
  }

  @Test
  void eitherFollowerCanConfirm() {
    for (SimulatedNode follower : scenario.listFollowers()) {
      Runnable resumeShard = pauseLoop(scenario.awaitLeader(), SHARD);
      Runnable resumeFollower = pauseLoop(follower, NETWORK_THREAD);

      assertThat(measureLookup(1)).isLessThan(Duration.ofMillis(10));

      resumeShard.run();
      resumeFollower.run();
      scenario.runMillis(1000);
    }
    scenario.verify();
  }

  @Test
  void shardTakesOverWhenNoNetworkThreadConfirms() {
    List<Runnable> resumptions =
        scenario.listFollowers().stream().map(node -> pauseLoop(node, NETWORK_THREAD)).toList();

    assertThat(measureLookup(1)).isBetween(Duration.ofMillis(250), Duration.ofMillis(400));
    assertThat(measureLookup(1)).isLessThan(Duration.ofMillis(10));

    resumptions.forEach(Runnable::run);
    scenario.verify();
  }

  @Test
  void nodeWithHungNetworkThreadHandsOverItsBuckets() {
    SimulatedNode oldLeader = scenario.awaitLeader();
    Runnable resumption = pauseLoop(oldLeader, NETWORK_THREAD);

    assertThat(scenario.measureWrite()).isLessThan(Duration.ofSeconds(3));
    assertThat(scenario.awaitLeader()).isNotEqualTo(oldLeader);

    resumption.run();
    scenario.verify();
  }

  private Duration measureLookup(long expectedStock) {
    long startNanos = scenario.simulation.getNanoTime();
    assertThat(scenario.readStock(scenario.otherClient)).isEqualTo(expectedStock);
    return Duration.ofNanos(scenario.simulation.getNanoTime() - startNanos);
  }

  private static Runnable pauseLoop(SimulatedNode node, String loopName) {
    return node.getProcess().pauseLoop(loopName);
  }
}
