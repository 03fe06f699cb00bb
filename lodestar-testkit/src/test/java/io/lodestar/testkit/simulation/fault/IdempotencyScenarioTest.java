package io.lodestar.testkit.simulation.fault;

import static io.lodestar.testkit.simulation.fault.Scenario.KEY;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.lodestar.client.Field;
import io.lodestar.client.OutcomeUnknownException;
import io.lodestar.client.Row;
import io.lodestar.client.Write;
import io.lodestar.client.WriteResult;
import io.lodestar.storage.disk.MemoryDisk;
import io.lodestar.testkit.TimedKeys;
import io.lodestar.testkit.simulation.cluster.RecordingClient;
import io.lodestar.testkit.simulation.cluster.SimulatedNode;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Idempotency keys that are repeated after replicas were rebuilt or lost. */
class IdempotencyScenarioTest {
  private static final Write INCREMENT =
      Write.update(
          Row.of("shop", KEY.shop()).withValue("item", KEY.item()),
          Field.ofLong("stock").addValue(1L));

  private final Scenario scenario =
      new Scenario(1, 3, Map.of("session.timeout", "60s", "wal.retained-size", "0"));

  private final TimedKeys keys = new TimedKeys(scenario.simulation::getTrueTimeMicros);

  @BeforeEach
  void allowEpochChange() {
    scenario.workload.allowEpochChange();
  }

  @Test
  void survivingResultsOutlastRebootOfAllNodesAndLossOfOne() {
    scenario.stopLoad();
    WriteResult first = increment("first");
    WriteResult last = increment("last");
    scenario.cluster.getNodes().forEach(node -> node.cutPower(false));

    loseNodes(List.of(scenario.cluster.getNode(3)));

    assertThat(increment("first")).isEqualTo(first);
    assertThat(increment("last")).isEqualTo(last);
    assertUnknownOutcome("unused");
    assertThat(scenario.readStock(scenario.client)).isEqualTo(2);
  }

  @Test
  void keyThatOnlyHistoryHoldsStaysUnknownWhileItIsRepeated() {
    scenario.stopLoad();
    WriteResult surviving = increment("surviving");
    scenario.measureWrite();
    scenario.runMillis(100);
    List<SimulatedNode> followers = scenario.listFollowers();
    SimulatedNode survivor = followers.getFirst();
    scenario.cluster.partitionFromNodes(survivor);
    increment("lost");
    increment("repeated late");
    scenario.runMillis(8000);
    survivor.kill();

    loseNodes(List.of(scenario.awaitLeader(), followers.getLast()));

    assertUnknownOutcome("lost");
    survivor.kill();
    survivor.start();
    assertThat(increment("surviving")).isEqualTo(surviving);
    survivor.getHost().setClockOffset(Duration.ofDays(30));
    scenario.runMillis(45_000);
    scenario.measureWrite();
    assertUnknownOutcome("lost");
    assertUnknownOutcome("repeated late");
    scenario.runMillis(20_000);
    // The idle leader has logged the timeout, so a restart does not start it again.
    survivor.kill();
    survivor.start();
    scenario.runMillis(1000);
    assertUnknownOutcome("lost");
    assertThat(increment("new").isApplied()).isTrue();
    assertThat(scenario.readStock(scenario.client)).isEqualTo(6);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void lastResultOfIdleBucketSurvivesLossOfMajority(boolean restartsCluster) {
    scenario.stopLoad();
    WriteResult last = increment("last");
    if (restartsCluster) {
      scenario.cluster.getNodes().forEach(node -> node.cutPower(false));
      scenario.cluster.getNodes().forEach(SimulatedNode::start);
      scenario.cluster.awaitHealthy();
    }
    scenario.runMillis(1500);
    List<SimulatedNode> followers = scenario.listFollowers();
    SimulatedNode survivor = followers.getFirst();
    scenario.cluster.partitionFromNodes(survivor);
    // History then has a change that the survivor lacks, and replaces its log.
    increment("lost");
    scenario.runMillis(8000);
    survivor.kill();

    loseNodes(List.of(scenario.awaitLeader(), followers.getLast()));

    assertThat(increment("last")).isEqualTo(last);
    assertUnknownOutcome("lost");
    assertThat(scenario.readStock(scenario.client)).isEqualTo(2);
  }

  @Test
  void keysReachWipedReplicasWithTheLogReset() {
    var original = (WriteResult.Applied) increment("key");
    scenario.cluster.pollUntil(
        "every replica has cut the write from its log",
        () ->
            scenario.cluster.getNodes().stream()
                .flatMap(node -> node.listBuckets().stream())
                .filter(bucket -> bucket.getBucket() == original.bucket())
                .allMatch(bucket -> bucket.getChangelog().getHotStartOffset() > original.offset()));
    scenario.stopLoad();

    for (SimulatedNode node : scenario.cluster.getNodes()) {
      node.replaceDisk(new MemoryDisk());
      node.start();
      scenario.cluster.awaitHealthy();
      scenario.makeLeader(node);
      assertThat(increment("key")).isEqualTo(original);
      // The other nodes must copy a peer's index.
      scenario.cluster.getBlobs().setFaultInjector((_, location) -> location.endsWith(".parquet"));
    }
    assertThat(scenario.readStock(scenario.client)).isEqualTo(1);
  }

  @Test
  void repetitionThatReachesNoNodeDoesNotApplyTwice() {
    scenario.stopLoad();
    increment("key");
    RecordingClient isolated = scenario.workload.addClient(Duration.ofSeconds(5));
    scenario.network.partition(isolated.getClient().hostName(), List.of("node1", "node2", "node3"));
    scenario.runMillis(40_000);
    assertThatThrownBy(
            () -> scenario.await(isolated.getTable().writeAsync(INCREMENT, keys.getKey("key"))))
        .hasStackTraceContaining("timed out");
    scenario.runMillis(40_000);

    assertUnknownOutcome("key");
    assertThat(scenario.readStock(scenario.client)).as("the number of applications").isEqualTo(1);
  }

  @CanIgnoreReturnValue
  private WriteResult increment(String key) {
    return scenario.await(scenario.client.getTable().writeAsync(INCREMENT, keys.getKey(key)));
  }

  private void assertUnknownOutcome(String key) {
    assertThatThrownBy(() -> increment(key))
        .rootCause()
        .isInstanceOf(OutcomeUnknownException.class)
        .hasMessageContaining("declared lost");
  }

  private void loseNodes(List<SimulatedNode> victims) {
    victims.forEach(SimulatedNode::destroy);
    victims.forEach(victim -> scenario.network.resetConnections(victim.getHostName(), 1));
    scenario.network.heal();
    scenario.cluster.getNodes().forEach(SimulatedNode::start);
    victims.forEach(scenario::declareLost);
    scenario.runMillis(8000);
  }
}
