package io.lodestar.testkit.stream;

import static org.assertj.core.api.Assertions.assertThat;

import io.lodestar.client.Row;
import io.lodestar.client.Table;
import io.lodestar.client.TableSpec;
import io.lodestar.client.Write;
import io.lodestar.client.stream.Change;
import io.lodestar.client.stream.ChangeStream;
import io.lodestar.client.stream.StreamOptions;
import io.lodestar.core.schema.Schema;
import io.lodestar.core.stream.Multiplexer;
import io.lodestar.testkit.simulation.Simulation;
import io.lodestar.testkit.simulation.cluster.SimulatedClient;
import io.lodestar.testkit.simulation.cluster.SimulatedCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** The streams of one client, each of another table. */
class SharedConnectionTest {
  private static final int ROWS_PER_ROUND = 6;

  private final Simulation simulation = new Simulation(Long.getLong("seed", 1));
  private final SimulatedCluster cluster = new SimulatedCluster(simulation, 3, Map.of());
  private final SimulatedClient writer = cluster.startClient(Duration.ofSeconds(30));
  private final SimulatedClient reader = cluster.startClient(Duration.ofSeconds(30));
  private final List<Table> tables = new ArrayList<>();
  private final List<ChangeStream> streams = new ArrayList<>();
  private long nextId;

  @Test
  void streamsShareOneConnectionPerNodeThroughFaults() {
    openStream();
    long connectionCount = countConnections();
    openStream();
    openStream();
    assertThat(countConnections()).isEqualTo(connectionCount);
    writeAndReadRound();

    tables.removeFirst();
    streams.removeFirst().close();
    writeAndReadRound();
    assertThat(countConnections()).isEqualTo(connectionCount);

    simulation.getNetwork().resetConnections(reader.hostName(), 1);
    writeAndReadRound();
    cluster.getNode(2).getProcess().pause();
    writeAndReadRound();
    cluster.getNode(2).getProcess().resume();
    writeAndReadRound();

    streams.forEach(ChangeStream::close);
    simulation.runFor(Duration.ofSeconds(1));
    // Only those for routing remain.
    assertThat(countConnections()).isLessThanOrEqualTo(3);
  }

  @Test
  void streamsBeyondTheLimitGetAnotherConnection() {
    for (int index = 0; index < Multiplexer.MAX_SUBSCRIPTION_COUNT + 2; index++) {
      openStream();
    }
    writeAndReadRound();
  }

  private void openStream() {
    String name = "t" + tables.size();
    var spec = TableSpec.of(name, Schema.parse("id BIGINT, name STRING", "id")).withBucketCount(3);
    tables.add(await(writer.client().createTableAsync(spec)));
    simulation.runFor(Duration.ofMillis(300));
    streams.add(
        await(await(reader.client().openTableAsync(name)).openStreamAsync(StreamOptions.DEFAULT)));
    simulation.runFor(Duration.ofMillis(100));
  }

  private void writeAndReadRound() {
    List<Long> ids = LongStream.range(nextId, nextId + ROWS_PER_ROUND).boxed().toList();
    nextId += ROWS_PER_ROUND;
    for (long id : ids) {
      for (Table table : tables) {
        Row row = Row.copyOf(Map.of("id", id, "name", table.getInfo().name()));
        await(table.writeAsync(Write.upsert(row)));
      }
    }
    simulation.runFor(Duration.ofSeconds(1));
    for (int index = 0; index < streams.size(); index++) {
      List<Object> readIds = new ArrayList<>();
      for (Change change; (change = streams.get(index).nextChange(Duration.ZERO)) != null; ) {
        assertThat(change.after().getValue("name")).isEqualTo(tables.get(index).getInfo().name());
        readIds.add(change.after().getValue("id"));
      }
      assertThat(readIds).containsExactlyInAnyOrderElementsOf(ids);
    }
  }

  private long countConnections() {
    return simulation.getNetwork().countConnections(reader.hostName());
  }

  private <T> T await(CompletableFuture<T> future) {
    return simulation.await("a client call", SimulatedCluster.TIMEOUT, future);
  }
}
