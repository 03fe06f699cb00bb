package io.lodestar.testkit.simulation.fault;

import static io.lodestar.testkit.simulation.fault.Scenario.KEY;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lodestar.core.metadata.TableInfo;
import io.lodestar.history.blob.MemoryFileIO;
import io.lodestar.server.bucket.Bucket;
import io.lodestar.server.replication.Replica;
import io.lodestar.storage.disk.MemoryDisk;
import io.lodestar.storage.wal.SpacePressure;
import io.lodestar.testkit.simulation.Simulation;
import io.lodestar.testkit.simulation.check.ItemKey;
import io.lodestar.testkit.simulation.check.Operation;
import io.lodestar.testkit.simulation.cluster.BlobChecker;
import io.lodestar.testkit.simulation.cluster.RecordingClient;
import io.lodestar.testkit.simulation.cluster.SimulatedCluster;
import io.lodestar.testkit.simulation.cluster.SimulatedNode;
import io.lodestar.testkit.simulation.cluster.Workload;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Disks that fill, and that only their own nodes can free. */
class FullDiskScenarioTest {
  private static final String LONG_NOTE = "n".repeat(4000);

  static final MemoryDisk.FaultInjector NO_SPACE_FOR_INDEX =
      (operation, path) -> {
        if (operation == MemoryDisk.Operation.WRITE && path.toString().contains("/index/")) {
          throw new IOException("No space left on device: " + path);
        }
      };

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void nodesStartOnFullDisksAndReleaseTheirWal(boolean losesPower) {
    var scenario = new Scenario(1, 3, Map.of("index.memory", "64MiB"));
    scenario.stopLoad();
    scenario.cluster.getBlobs().setFaultInjector((_, _) -> true);
    writeNotes(scenario, 300);

    for (int restart = 0; restart < 3; restart++) {
      for (SimulatedNode node : scenario.cluster.getNodes()) {
        if (losesPower) {
          node.cutPower(false);
        } else {
          node.kill();
        }
        leaveFreeBytes(node, 0);
        node.start();
      }
      if (losesPower) {
        scenario.confirmRebootedDisks();
      }
      assertThat(scenario.readStock(scenario.client)).isEqualTo(300);
    }
    scenario.cluster.getBlobs().setFaultInjector(MemoryFileIO.FaultInjector.NONE);

    scenario.measureWrite();
    scenario.verify();
  }

  /** The leader has space, so only the follower itself can keep its WAL from taking all of it. */
  @Test
  void followerReservesSpaceToReleaseItsWalAfterBlobOutage() {
    var scenario = new Scenario(2);
    scenario.stopLoad();
    SimulatedNode follower = scenario.listFollowers().getFirst();
    leaveFreeBytes(follower, 1 << 20);
    scenario.cluster.getBlobs().setFaultInjector((_, _) -> true);
    writeNotes(scenario, 500);
    assertThat(
            follower
                .getNode()
                .getShards()
                .getFirst()
                .getWal()
                .getSpacePressure()
                .isAtLeast(SpacePressure.RESERVE_ONLY))
        .isTrue();

    scenario.cluster.getBlobs().setFaultInjector(MemoryFileIO.FaultInjector.NONE);

    scenario.makeLeader(follower);
    scenario.measureWrite();
    scenario.verify();
  }

  /**
   * Entries that are not applied cannot be cut, so they would keep the flush's space indefinitely.
   */
  @Test
  void replicaWithoutSpaceForItsIndexHandsOverAndStopsAppending() {
    var scenario = new Scenario(6, 3, Map.of("index.memory", "512KiB", "balance.enabled", "false"));
    scenario.stopLoad();
    SimulatedNode node = scenario.awaitLeader();
    node.setDiskFault(NO_SPACE_FOR_INDEX);

    for (int item = 1; item <= 200; item++) {
      var key = new ItemKey(KEY.shop(), item);
      scenario.await(
          scenario.client.write(new Operation(Operation.Kind.UPSERT, key, 1, LONG_NOTE)));
      scenario.runMillis(20);
    }

    assertThat(scenario.awaitLeader()).isNotEqualTo(node);
    Replica replica = scenario.getReplica(node);
    assertThat(replica.getLastIndex() - replica.getAppliedIndex()).isLessThan(10);

    // After a reconnection, idle leaders learn that it is not ready. They must learn when that
    // ends.
    List<Long> idleGroupIds =
        node.listBuckets().stream()
            .map(Bucket::getGroupId)
            .filter(id -> id != scenario.groupId)
            .toList();
    scenario.network.resetConnections(node.getHostName(), 1);
    scenario.runMillis(3000);
    node.setDiskFault(MemoryDisk.FaultInjector.NONE);
    scenario.runMillis(5000);
    for (long groupId : idleGroupIds) {
      SimulatedNode leader = scenario.cluster.findLeader(groupId).orElseThrow();
      assertThat(leader.findReplica(groupId).orElseThrow().canTransferLeadership(node.getId()))
          .isTrue();
    }
    scenario.verify();
  }

  /** A shard with spare files would otherwise retain the space that another shard lacks. */
  @Test
  void retainedWalGivesWayBeforeWritesAreRefused() {
    var scenario = new Scenario(3, 3, Map.of("shards", "2"));
    scenario.cluster.getNodes().forEach(node -> leaveFreeBytes(node, 2 << 20));

    for (int second = 0; second < 100; second++) {
      scenario.runMillis(1000);
      writeNotes(scenario, 3);
      assertThat(scenario.cluster.getNodes())
          .flatMap(node -> node.getNode().getShards())
          .noneMatch(shard -> shard.getWal().isFull());
    }
    scenario.verify();
  }

  /**
   * The rows between the last flush and the log's start are then only in peers' memory and in
   * history, whose retention may have replaced their changes with a base.
   */
  @ParameterizedTest
  @CsvSource({"1, false", "1, true", "3, false", "3, true"})
  void indexBehindTheLogStartIsRebuiltExactly(int restartCount, boolean changesExpire) {
    Map<String, String> settings =
        Map.of(
            "index.memory", "64MiB",
            "wal.retained-size", "0",
            "balance.enabled", "false",
            "history.compaction-interval", "1s",
            "history.base-interval", "2s",
            "history.plan-lifetime", "2s");
    var cluster = new SimulatedCluster(new Simulation(4), 3, settings);
    var scenario = new Scenario(cluster, Workload.createOnHealthyCluster(cluster, 1, 3));
    scenario.stopLoad();
    Map<ItemKey, Long> expectedStocks = new HashMap<>();
    changeRows(scenario, expectedStocks, 1);
    scenario.runMillis(5000);
    cluster.getNodes().forEach(node -> node.setDiskFault(NO_SPACE_FOR_INDEX));
    changeRows(scenario, expectedStocks, 2);
    long unflushedOffset = scenario.awaitLeader().listBuckets().getFirst().getEndOffset();
    cluster.pollUntil(
        "every log starts after the last flush",
        () ->
            cluster.getNodes().stream()
                .allMatch(
                    node ->
                        node.listBuckets().getFirst().getChangelog().getHotStartOffset()
                            >= unflushedOffset));
    if (changesExpire) {
      expireChanges(scenario, unflushedOffset);
    }

    cluster.getBlobs().setFaultInjector((_, _) -> true);
    changeRows(scenario, expectedStocks, 3);
    List<SimulatedNode> restartedNodes = cluster.getNodes().subList(0, restartCount);
    restartedNodes.forEach(node -> node.cutPower(false));
    restartedNodes.forEach(SimulatedNode::start);
    scenario.runMillis(15_000);
    var lookup = scenario.client.lookup(KEY);
    scenario.runMillis(5000);

    boolean hasPeerWithRows = restartCount < 3;
    assertThat(lookup.isDone()).isEqualTo(hasPeerWithRows);
    assertThat(restartedNodes)
        .flatMap(SimulatedNode::listBuckets)
        .extracting(Bucket::isReady)
        .containsOnly(hasPeerWithRows);
    cluster.getBlobs().setFaultInjector(MemoryFileIO.FaultInjector.NONE);
    cluster.awaitHealthy();
    cluster.getNodes().forEach(node -> node.setDiskFault(MemoryDisk.FaultInjector.NONE));
    scenario.runMillis(2000);
    for (SimulatedNode node : cluster.getNodes()) {
      scenario.makeLeader(node);
      assertThat(readStocks(scenario, scenario.client)).isEqualTo(expectedStocks);
    }
  }

  @Test
  void startWithoutSpaceOrReserveNamesTheDirectoryAndTheRemedy() {
    var scenario = new Scenario(5);
    SimulatedNode node = scenario.awaitLeader();
    node.replaceDisk(new MemoryDisk());
    leaveFreeBytes(node, 0);

    node.start();

    assertThatThrownBy(() -> scenario.runMillis(5000))
        .hasStackTraceContaining("cannot start in data-dir /data, whose volume has 0 bytes free")
        .hasStackTraceContaining("No space left on device")
        .hasStackTraceContaining("Enlarge the volume");
  }

  private static void leaveFreeBytes(SimulatedNode node, long byteCount) {
    node.getDisk().setCapacityBytes(node.getDisk().getUsedBytes() + byteCount);
  }

  /** Leaves {@code writeCount} as the stock of {@link Scenario#KEY}. */
  private static void writeNotes(Scenario scenario, int writeCount) {
    for (int stock = 1; stock <= writeCount; stock++) {
      scenario.await(
          scenario.client.write(new Operation(Operation.Kind.UPSERT, KEY, stock, LONG_NOTE)));
      scenario.runMillis(20);
    }
  }

  /** Each {@code round} inserts, updates and deletes different rows, and leaves others alone. */
  private static void changeRows(Scenario scenario, Map<ItemKey, Long> stocks, long round) {
    for (int item = 1; item <= 40; item++) {
      var key = new ItemKey(KEY.shop(), item);
      if ((item + round) % 5 == 0) {
        scenario.await(scenario.client.write(new Operation(Operation.Kind.DELETE, key, 0, "")));
        stocks.remove(key);
      } else if (item % round == 0) {
        scenario.await(scenario.client.write(Scenario.setStock(key, round)));
        stocks.put(key, round);
      }
    }
  }

  private static Map<ItemKey, Long> readStocks(Scenario scenario, RecordingClient client) {
    Map<ItemKey, Long> stocks = new HashMap<>();
    for (int item = 1; item <= 40; item++) {
      var key = new ItemKey(KEY.shop(), item);
      var row = scenario.await(client.lookup(key)).orElseThrow().row();
      if (row != null) {
        stocks.put(key, row.item().stock());
      }
    }
    return stocks;
  }

  private static void expireChanges(Scenario scenario, long endOffset) {
    TableInfo table = scenario.workload.getTable();
    scenario.await(HistoryScenarioTest.setShortRetention(scenario.workload));
    scenario.cluster.pollUntil(
        "the changes before offset " + endOffset + " expire",
        () -> {
          scenario.measureWrite();
          var reader = new BlobChecker(scenario.cluster, table).getReader();
          return reader.openIndex(table).getHead().earliestOffsets()[0] >= endOffset;
        });
  }
}
