package io.lodestar.testkit.simulation.fault;

import static org.assertj.core.api.Assertions.assertThat;

import io.lodestar.testkit.simulation.Simulation;
import io.lodestar.testkit.simulation.check.ItemKey;
import io.lodestar.testkit.simulation.cluster.SimulatedCluster;
import io.lodestar.testkit.simulation.cluster.Workload;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A client has one connection to each node, whatever their shard count. */
class SharedChannelScenarioTest {
  private static final int NODE_COUNT = 5;
  private static final int SHARD_COUNT = 3;

  @Test
  void linksKeepTheirConnectionThroughSilence() {
    var cluster =
        new SimulatedCluster(
            new Simulation(1), NODE_COUNT, Map.of("shards", Integer.toString(SHARD_COUNT)));
    var scenario =
        new Scenario(
            cluster, Workload.createOnHealthyCluster(cluster, NODE_COUNT * SHARD_COUNT, 3));
    String host = scenario.client.getClient().hostName();
    writeToAllBuckets(scenario, 2);
    assertThat(scenario.network.countDataConnections(host)).isEqualTo(NODE_COUNT);

    scenario.network.isolate(host);
    writeToAllBuckets(scenario, 15);
    scenario.network.heal();
    writeToAllBuckets(scenario, 15);
    assertThat(scenario.network.countDataConnections(host)).isEqualTo(NODE_COUNT);
    scenario.verify();
  }

  private static void writeToAllBuckets(Scenario scenario, int roundCount) {
    for (int round = 0; round < roundCount; round++) {
      for (int shop = 0; shop < 40; shop++) {
        var unused = scenario.client.write(Scenario.setStock(new ItemKey(2000 + shop, round), 1));
      }
      scenario.runMillis(100);
    }
  }
}
