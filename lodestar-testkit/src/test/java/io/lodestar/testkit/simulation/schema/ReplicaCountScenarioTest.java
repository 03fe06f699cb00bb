package io.lodestar.testkit.simulation.schema;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lodestar.core.metadata.TableInfo;
import io.lodestar.storage.disk.MemoryDisk;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReplicaCountScenarioTest {
  private final SchemaScenario scenario =
      new SchemaScenario(
          Long.getLong("firstSeed", 1),
          5,
          Map.of("wal.retained-size", "0", "tiering.interval", "700ms"),
          CounterLoad.COLUMNS,
          4);

  @Test
  void everyCountIsReachedUnderLoad() {
    var load = new CounterLoad(scenario);
    for (int replicaCount : new int[] {5, 1, 2, 1, 5, 2, 4, 3}) {
      scenario.simulation.runFor(Duration.ofSeconds(2));
      setReplicaCount(replicaCount);
      scenario.awaitReplicas();
    }
    load.stopAndVerify();
  }

  @Test
  void changeIsReversedBeforeItCompletes() {
    var load = new CounterLoad(scenario);
    for (int step = 0; step < 24; step++) {
      setReplicaCount(1 + scenario.simulation.getRandom().nextInt(5));
      scenario.simulation.runFor(Duration.ofMillis(scenario.simulation.getRandom().nextInt(1500)));
    }
    scenario.awaitReplicas();
    load.stopAndVerify();
  }

  @Test
  void fiveReplicasSurviveTwoLostDisks() {
    var load = new CounterLoad(scenario);
    setReplicaCount(1);
    scenario.awaitReplicas();
    setReplicaCount(5);
    scenario.awaitReplicas();
    // The controller has three replicas, of which one is on each of the nodes 1 to 3.
    for (int nodeId : new int[] {3, 4}) {
      scenario.cluster.getNode(nodeId).replaceDisk(new MemoryDisk());
    }
    scenario.simulation.runFor(Duration.ofSeconds(10));
    scenario.cluster.getNode(3).start();
    scenario.cluster.getNode(4).start();
    load.stopAndVerify();
  }

  @Test
  void reductionKeepsTheReplicasThatRun() {
    var load = new CounterLoad(scenario);
    scenario.cluster.getNode(2).kill();
    scenario.simulation.runFor(Duration.ofSeconds(8));
    setReplicaCount(1);
    scenario.simulation.runFor(Duration.ofSeconds(40));
    scenario.cluster.getNode(2).start();
    scenario.awaitReplicas();
    load.stopAndVerify();
  }

  @ParameterizedTest
  @ValueSource(strings = {"0", "6", "8", "three", ""})
  void invalidCountChangesNothing(String count) {
    assertThatThrownBy(
            () ->
                scenario.await(
                    scenario.admin.setTableOptionsAsync(
                        scenario.getName(), Map.of("replicas", count, "retention", "forever"))))
        .hasMessageContaining("replicas=");
    TableInfo info = scenario.openSeparately().getInfo();
    assertThat(info.replicaCount()).isEqualTo(3);
    assertThat(info.options()).isEmpty();
  }

  private void setReplicaCount(int replicaCount) {
    TableInfo info =
        scenario.await(scenario.admin.setReplicaCountAsync(scenario.getName(), replicaCount));
    assertThat(info.replicaCount()).isEqualTo(replicaCount);
    assertThat(info.options()).isEmpty();
  }
}
