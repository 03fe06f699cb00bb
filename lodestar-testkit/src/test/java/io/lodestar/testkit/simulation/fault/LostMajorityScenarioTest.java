package io.lodestar.testkit.simulation.fault;

import static io.lodestar.testkit.simulation.fault.Scenario.KEY;
import static org.assertj.core.api.Assertions.assertThat;

import io.lodestar.client.Field;
import io.lodestar.client.Row;
import io.lodestar.client.Write;
import io.lodestar.client.WriteResult;
import io.lodestar.core.testing.ExpectedFailure;
import io.lodestar.storage.disk.MemoryDisk;
import io.lodestar.testkit.TimedKeys;
import io.lodestar.testkit.simulation.cluster.SimulatedNode;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Both replicas that acknowledged a write lose it before it is tiered. */
class LostMajorityScenarioTest {
  private static final String LOST_WRITE = "the acknowledged stock.*expected: 1L\\s+but was: 0L";

  private final Scenario scenario = new Scenario(1);
  private final SimulatedNode survivor = scenario.awaitLeader();
  private final List<SimulatedNode> majority = scenario.listFollowers();

  @BeforeEach
  void stopLoadAndTiering() {
    scenario.stopLoad();
    scenario.workload.allowEpochChange();
    scenario.runMillis(1000);
    scenario.makeLeader(survivor);
    scenario.cluster.getBlobs().setFaultInjector((_, location) -> location.endsWith(".parquet"));
  }

  /** Without the later start, these disks are exactly those of a power loss before the write. */
  @Test
  void backupsFromBeforeAnUnprovenStartServeNoStaleRow() {
    List<MemoryDisk> backups = majority.stream().map(node -> node.getDisk().copy()).toList();
    for (SimulatedNode node : majority) {
      node.cutPower(/* keepsWitness= */ false);
      node.start();
      scenario.runMillis(5000);
    }
    survivor.kill();
    scenario.measureWrite();
    for (SimulatedNode node : majority) {
      node.cutPower(/* keepsWitness= */ false);
      node.replaceDisk(backups.get(majority.indexOf(node)));
    }

    scenario.cluster.getNodes().forEach(SimulatedNode::start);

    scenario.waitForStatusText("have run on other disks");
    assertThat(scenario.cluster.findLeader(scenario.groupId)).isEmpty();
  }

  @Test
  @ExpectedFailure(bug = "declared-loss-drops-writes", symptom = LOST_WRITE)
  void survivorOfLostMajorityServesNoStaleRow() {
    survivor.kill();
    scenario.measureWrite();

    loseMajority();

    assertLookupIsCurrentOrRefused();
  }

  @Test
  @ExpectedFailure(
      bug = "repetition-gets-other-result-after-loss",
      symptom = "the repetition's result.*expected: Applied.*but was: Applied")
  void repetitionGetsTheAcknowledgedResult() {
    Write increment =
        Write.update(
            Row.of("shop", KEY.shop()).withValue("item", KEY.item()),
            Field.ofLong("stock").addValue(1L));
    scenario.measureWrite();
    scenario.cluster.partitionFromNodes(survivor);
    String key = new TimedKeys(scenario.simulation::getTrueTimeMicros).getKey("key");
    var pending = scenario.client.getTable().writeAsync(increment, key);
    scenario.runMillis(100);
    scenario.client.getClient().process().pause();
    survivor.kill();
    // On the majority, this write takes the offset at which the survivor has logged the key.
    scenario.await(scenario.otherClient.write(Scenario.addStock(1)));
    scenario.client.getClient().process().resume();
    WriteResult acknowledged = scenario.await(pending);

    loseMajority();

    assertThat(scenario.await(scenario.client.getTable().writeAsync(increment, key)))
        .as("the repetition's result")
        .isEqualTo(acknowledged);
  }

  private void loseMajority() {
    majority.forEach(SimulatedNode::destroy);
    scenario.network.resetConnections(survivor.getHostName(), 1);
    scenario.network.heal();
    survivor.start();
    majority.forEach(scenario::declareLost);
    scenario.runMillis(8000);
  }

  private void assertLookupIsCurrentOrRefused() {
    scenario.cluster.getBlobs().setFaultInjector((_, _) -> false);
    scenario
        .await(scenario.client.lookup(KEY))
        .ifPresent(
            lookup ->
                assertThat(lookup.row().item().stock()).as("the acknowledged stock").isEqualTo(1));
  }
}
