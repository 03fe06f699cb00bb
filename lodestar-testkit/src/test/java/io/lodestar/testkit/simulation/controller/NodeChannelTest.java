package io.lodestar.testkit.simulation.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.lodestar.client.Row;
import io.lodestar.client.Table;
import io.lodestar.testkit.simulation.Simulation;
import io.lodestar.testkit.simulation.cluster.SimulatedClient;
import io.lodestar.testkit.simulation.cluster.SimulatedCluster;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** A client's links to the shards of one node, which share a connection. */
class NodeChannelTest {
  private static final int NODE_COUNT = 5;

  private final Simulation simulation = new Simulation(1);
  private final SimulatedCluster cluster =
      new SimulatedCluster(simulation, NODE_COUNT, Map.of("shards", "4"));
  private final SimulatedAdmin admin = new SimulatedAdmin(cluster);
  private final SimulatedClient client = cluster.startClient(SimulatedCluster.TIMEOUT);

  @Test
  void linksOfSmallTablesJoinTheConnectionsOfLargeTable() {
    Table large = createTable("large", NODE_COUNT);
    List<Table> tables =
        List.of(large, createTable("a", 1), createTable("b", 1), createTable("c", 1));
    lookUpRows(List.of(large));
    long connectionCount = simulation.getNetwork().countConnections(client.hostName());

    lookUpRows(tables);

    assertThat(simulation.getNetwork().countConnections(client.hostName()))
        .isEqualTo(connectionCount);
  }

  private Table createTable(String name, int bucketCount) {
    admin.createTable(name, bucketCount);
    cluster.awaitHealthy();
    return admin.await(client.client().openTableAsync(name));
  }

  private void lookUpRows(List<Table> tables) {
    List<Row> keys = LongStream.range(0, 40).mapToObj(id -> Row.of("id", id)).toList();
    for (int round = 0; round < 160; round++) {
      tables.forEach(table -> admin.await(table.lookupRowsAsync(keys)));
      simulation.runFor(Duration.ofMillis(50));
    }
  }
}
