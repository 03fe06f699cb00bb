package io.lodestar.testkit.simulation.controller;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.lodestar.client.Row;
import io.lodestar.client.Table;
import io.lodestar.client.Write;
import io.lodestar.core.metadata.GroupIds;
import io.lodestar.history.blob.MemoryFileIO;
import io.lodestar.history.blob.MemoryFileIO.Operation;
import io.lodestar.history.metadata.HistoryStore;
import io.lodestar.history.metadata.TableStore;
import io.lodestar.testkit.simulation.SimulatedProcess;
import io.lodestar.testkit.simulation.Simulation;
import io.lodestar.testkit.simulation.cluster.BlobChecker;
import io.lodestar.testkit.simulation.cluster.SimulatedCluster;
import io.lodestar.testkit.simulation.cluster.SimulatedNode;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The history of many tables that all have changes. */
class ManyTablesTest {
  private static final int BUCKET_COUNT = 3;
  private static final int ROWS_PER_WRITE = 12;

  private final Simulation simulation = new Simulation(Long.getLong("seed", 1));
  private final SimulatedCluster cluster =
      new SimulatedCluster(simulation, 3, Map.of("tiering.interval", "90s"));
  private final SimulatedAdmin admin = new SimulatedAdmin(cluster);
  private final MemoryFileIO store = cluster.getBlobs();
  private List<Table> tables = List.of();
  private int rowCount;

  @Test
  void otherNodesWriteMostCommitsAndOnlyTheLeaderMarkers() {
    createTables(60);
    Multiset<SimulatedProcess> headWriters = HashMultiset.create();
    Multiset<SimulatedProcess> markerWriters = HashMultiset.create();
    store.setFaultInjector(
        (operation, location) -> {
          if (operation == Operation.WRITE && location.endsWith(".head")) {
            headWriters.add(simulation.getCurrentProcess());
          } else if (operation == Operation.WRITE && location.contains("/commits/")) {
            markerWriters.add(simulation.getCurrentProcess());
          }
          return false;
        });
    cluster.getNodes().forEach(node -> node.getHost().setIoLatency(Duration.ofMillis(100)));

    writeAllTables();
    awaitHistory();

    assertThat(headWriters.count(getLeader().getProcess())).isLessThan(headWriters.size() / 3);
    assertThat(headWriters.elementSet()).hasSize(3);
    assertThat(markerWriters.elementSet()).containsExactly(getLeader().getProcess());
  }

  /** The copy follows the store, so the node finds the generation and all that it has written. */
  @Test
  void commitWrittenToReplicaOfStoreIsNotPublished() {
    createTables(20);
    var copy = new MemoryFileIO();
    copy.getObjects().putAll(store.getObjects());
    store.setFaultInjector(
        (operation, location) -> {
          if (operation == Operation.WRITE_RESPONSE) {
            copy.getObjects().put(location, store.getObjects().get(location));
          }
          return false;
        });
    // Only the commits go astray.
    var strayCount = new AtomicInteger();
    copy.setFaultInjector(
        (operation, location) -> {
          if (operation == Operation.WRITE_RESPONSE && !location.contains("/metadata/")) {
            store.getObjects().put(location, copy.getObjects().get(location));
          } else if (operation == Operation.WRITE_RESPONSE) {
            strayCount.incrementAndGet();
          }
          return false;
        });
    getFollower().mountBlobs(copy);

    writeAllTables();
    awaitHistory();

    assertThat(strayCount).hasPositiveValue();
  }

  @Test
  void leaderWritesTheCommitsOfNodeThatStopsDuringOne() {
    createTables(20);
    SimulatedNode follower = getFollower();
    var pauseCount = new AtomicInteger();
    store.setFaultInjector(
        (_, location) -> {
          if (location.endsWith(".head")
              && follower.getProcess().equals(simulation.getCurrentProcess())) {
            pauseCount.incrementAndGet();
            follower.getProcess().pause();
          }
          return false;
        });

    writeAllTables();
    awaitHistory();

    assertThat(pauseCount).hasPositiveValue();
  }

  @Test
  void lossOfLeaderLateInTheLongestPeriodKeepsTheLagBelowFiveMinutes() {
    for (SimulatedNode node : cluster.getNodes()) {
      node.setHeapBytes(128 << 20);
      node.kill();
      node.start();
    }
    cluster.awaitHealthy();
    // With this interval, more than 600 active tables have the longest period.
    createTables(620);
    writeAllTables();
    simulation.runFor(Duration.ofSeconds(200));
    var markerCount = new AtomicInteger();
    store.setFaultInjector(
        (operation, location) ->
            operation == Operation.WRITE
                && location.contains("/commits/")
                && markerCount.incrementAndGet() < 0);
    writeAllTables();
    simulation.runFor(Duration.ofSeconds(100));
    assertThat(markerCount.get())
        .as("commits, each of the files of three nodes")
        .isBetween(tables.size() / 3, tables.size());

    simulation.runFor(Duration.ofSeconds(50));
    getLeader().kill();
    simulation.runFor(Duration.ofSeconds(150));

    assertThat(tables).allMatch(this::isInHistory);
  }

  private void createTables(int count) {
    tables =
        IntStream.range(0, count)
            .mapToObj(
                index ->
                    admin
                        .getClient()
                        .createTableAsync(SimulatedAdmin.createSpec("t" + index, BUCKET_COUNT)))
            .toList()
            .stream()
            .map(admin::await)
            .toList();
    simulation.runFor(Duration.ofSeconds(20));
  }

  private void writeAllTables() {
    tables.stream()
        .flatMap(
            table ->
                IntStream.range(rowCount, rowCount + ROWS_PER_WRITE)
                    .mapToObj(id -> table.writeAsync(Write.upsert(Row.of("id", (long) id)))))
        .toList()
        .forEach(admin::await);
    rowCount += ROWS_PER_WRITE;
  }

  private void awaitHistory() {
    simulation.runFor(Duration.ofSeconds(150));
    store.setFaultInjector(MemoryFileIO.FaultInjector.NONE);
    assertThat(tables).allMatch(this::isInHistory);
    tables.forEach(table -> new BlobChecker(cluster, table.getInfo()).checkHistory());
  }

  private boolean isInHistory(Table table) {
    TableStore history = new HistoryStore(store.openStore(), 0).getTable(table.getInfo().uuid());
    return history.readMarker(history.findLatestSequence()).countChanges() == rowCount;
  }

  private SimulatedNode getLeader() {
    return cluster.findLeader(GroupIds.CONTROLLER).orElseThrow();
  }

  private SimulatedNode getFollower() {
    return cluster.getNode(getLeader().getId() % 3 + 1);
  }
}
