package io.lodestar.testkit.simulation.fault;

import static io.lodestar.testkit.simulation.fault.Scenario.KEY;
import static org.assertj.core.api.Assertions.assertThat;

import io.lodestar.core.metadata.NodeInfo;
import io.lodestar.history.blob.MemoryFileIO;
import io.lodestar.server.bucket.Bucket;
import io.lodestar.server.bucket.Changelog;
import io.lodestar.server.replication.Replica;
import io.lodestar.storage.disk.MemoryDisk;
import io.lodestar.testkit.simulation.check.Item;
import io.lodestar.testkit.simulation.check.ItemChange;
import io.lodestar.testkit.simulation.check.ItemKey;
import io.lodestar.testkit.simulation.check.Operation;
import io.lodestar.testkit.simulation.check.Operation.Kind;
import io.lodestar.testkit.simulation.check.WriteRecord;
import io.lodestar.testkit.simulation.cluster.RecordingClient;
import io.lodestar.testkit.simulation.cluster.RecordingReader;
import io.lodestar.testkit.simulation.cluster.SimulatedCluster;
import io.lodestar.testkit.simulation.cluster.SimulatedNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Failover with writes in flight, with readers at the hot log's start, and with a rebuild. */
class FailoverScenarioTest {
  /** Other clients' failed conditions roll the overlay back, which could hide a stale one. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void truncatedWritesAppearNowhere(boolean keepsLoad) {
    var scenario = new Scenario(1);
    SimulatedNode oldLeader = scenario.awaitLeader();
    List<ItemChange> changes = new ArrayList<>();
    scenario.workload.addReader(scenario.otherClient, false).setListener(changes::add);
    List<RecordingClient> writers = new ArrayList<>();
    while (writers.size() < 20) {
      writers.add(scenario.workload.addClient(Duration.ofSeconds(60)));
      scenario.await(writers.getLast().lookup(KEY));
    }

    scenario.cluster.partitionFromNodes(oldLeader);
    for (int i = 0; i < 100_000; i++) {
      writers
          .get(i % 20)
          .write(new Operation(Kind.UPSERT, new ItemKey(KEY.shop(), i % 50), 7, "truncated"));
    }
    scenario.runMillis(500);
    assertThat(scenario.getReplica(oldLeader).getBacklogBytes()).isGreaterThan(3 << 20);
    // Otherwise the clients' retries would commit the writes through the new leader.
    writers.forEach(writer -> writer.getClient().process().cutPower());
    scenario.await(scenario.otherClient.write(Scenario.addStock(1)));
    scenario.network.heal();
    if (!keepsLoad) {
      scenario.stopLoad();
      scenario.runMillis(2000);
    }
    scenario.makeLeader(oldLeader);
    for (int item = 0; item < 50; item++) {
      scenario.otherClient.write(
          new Operation(Kind.ADD_STOCK, new ItemKey(KEY.shop(), item), 1, ""));
    }
    scenario.verify();

    assertThat(scenario.readStock(scenario.otherClient)).isEqualTo(2);
    assertThat(changes.stream().flatMap(change -> Stream.of(change.before(), change.after())))
        .noneMatch(image -> image != null && "truncated".equals(image.note()));
  }

  @Test
  void readersCrossTheHotLogStartWhileLeadersChange() {
    var scenario =
        new Scenario(2, 3, Map.of("wal.retained-size", "0", "tiering.interval", "300ms"));
    SplittableRandom random = scenario.simulation.getRandom();
    List<RecordingReader> readers = new ArrayList<>();
    // An upload is the moment at which a change of leader races with the publication.
    scenario
        .cluster
        .getBlobs()
        .setFaultInjector(
            (operation, location) -> {
              if (operation == MemoryFileIO.Operation.WRITE && location.endsWith(".parquet")) {
                scenario
                    .cluster
                    .findLeader(scenario.workload.getGroupId(random.nextInt(3)))
                    .ifPresent(
                        leader ->
                            leader
                                .listBuckets()
                                .forEach(
                                    bucket ->
                                        bucket
                                            .getReplica()
                                            .transferLeadership(1 + random.nextInt(3))));
              }
              return false;
            });
    long termSum = scenario.sumTerms();

    for (int step = 0; step < 40; step++) {
      Bucket bucket = scenario.cluster.getNode(1).listBuckets().get(random.nextInt(3));
      long offset =
          Math.clamp(
              bucket.getChangelog().getHotStartOffset() + random.nextInt(-3, 4),
              0,
              bucket.getEndOffset());
      readers.add(
          scenario.workload.addReader(scenario.client, Map.of(bucket.getBucket(), offset), false));
      readers.forEach(reader -> reader.setStalled(random.nextBoolean()));
      scenario.runMillis(400);
    }

    assertThat(scenario.sumTerms()).isGreaterThan(termSum + 30);
    assertThat(scenario.cluster.getNode(1).listBuckets())
        .allMatch(bucket -> bucket.getChangelog().getHotStartOffset() > 0);
    scenario.cluster.getBlobs().setFaultInjector(MemoryFileIO.FaultInjector.NONE);
    scenario.verify();
  }

  @Test
  void failoverTimeDoesNotDependOnTheBucketSize() {
    Duration smallStall = killLeaderAndWipeReplica(100);
    Duration largeStall = killLeaderAndWipeReplica(10_000);

    assertThat(largeStall)
        .isLessThan(smallStall.plusMillis(100))
        .isLessThan(Duration.ofMillis(300));
  }

  @Test
  void silentLeaderStallsWritesForLessThanTwoSeconds() {
    for (int seed = 0; seed < 5; seed++) {
      var scenario = new Scenario(seed);
      scenario.awaitLeader().getProcess().pause();

      assertThat(scenario.measureWrite()).isLessThan(Duration.ofSeconds(2));
      scenario.verify();
    }
  }

  @Test
  void leaderThatOnlyClientsReachStallsWritesForAboutOneElectionTimeout() {
    for (int seed = 0; seed < 5; seed++) {
      var scenario = new Scenario(seed);
      scenario.cluster.partitionFromNodes(scenario.awaitLeader());

      assertThat(scenario.measureWrite()).isLessThan(Duration.ofMillis(1250));
      scenario.verify();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void silentLeaderDoesNotDelayOtherBuckets(boolean isPaused) {
    var scenario = new Scenario(6);
    SimulatedNode leader = scenario.awaitLeader();
    SimulatedNode silent = scenario.listFollowers().getFirst();
    if (isPaused) {
      silent.getProcess().pause();
    } else {
      scenario.cluster.partitionFromNodes(silent);
    }
    // The same client has writes waiting for the bucket of the silent node.
    for (int shop = 1; shop <= 30; shop++) {
      scenario.client.write(Scenario.setStock(new ItemKey(KEY.shop() + shop, 0), 1));
    }
    scenario.runMillis(500);
    assertThat(scenario.client.getPendingCount()).isPositive();

    for (int step = 0; step < 200; step++) {
      assertThat(scenario.measureWrite()).isLessThan(Duration.ofMillis(50));
      scenario.runMillis(10);
    }
    assertThat(scenario.awaitLeader()).isEqualTo(leader);
    scenario.verify();
  }

  @Test
  void gracefulRestartFailsNoRequest() {
    var scenario = new Scenario(3);
    for (SimulatedNode node : scenario.cluster.getNodes()) {
      scenario.makeLeader(node);
      node.stopGracefully();
      while (node.isRunning()) {
        assertThat(scenario.measureWrite()).isLessThan(Duration.ofMillis(300));
      }
      node.start();
      scenario.cluster.awaitHealthy();
    }
    scenario.verify();

    assertThat(scenario.workload.getHistory().countWrites(WriteRecord.Outcome.UNKNOWN)).isZero();
    assertThat(scenario.workload.getHistory().countWrites(WriteRecord.Outcome.REFUSED)).isZero();
  }

  @Test
  void restartedNodeFollowsForTheLeaderDelayBeforeItLeads() {
    var scenario = new Scenario(5);
    SimulatedNode preferred = scenario.awaitLeader();
    preferred.kill();
    scenario.runMillis(20_000);
    preferred.start();

    scenario.runMillis(9000);
    assertThat(scenario.awaitLeader()).isNotEqualTo(preferred);
    scenario.runMillis(5000);
    assertThat(scenario.awaitLeader()).isEqualTo(preferred);
    scenario.verify();
  }

  @Test
  void leaderRetainsThreeTimesAsMuchForFollowerThatIsDown() {
    var scenario = new Scenario(5, 3, Map.of("shards", "1", "wal.retained-size", "1MiB"));
    scenario.stopLoad();
    Replica leader = scenario.getReplica(scenario.awaitLeader());
    Replica liveFollower = scenario.getReplica(scenario.listFollowers().getLast());
    long killIndex = leader.getLastIndex();
    scenario.listFollowers().getFirst().kill();

    writeTwoMegabytes(scenario, 1000);
    assertThat(liveFollower.getLogStartIndex()).isGreaterThan(killIndex);
    assertThat(leader.getLogStartIndex()).isLessThan(killIndex);

    writeTwoMegabytes(scenario, 2000);
    assertThat(leader.getLogStartIndex()).isGreaterThan(killIndex);
    scenario.verify();
  }

  @Test
  void requestsWaitForAnElectionOnlyUntilItsTimeout() {
    var scenario = new Scenario(6);
    scenario.stopLoad();
    SimulatedNode survivor = scenario.listFollowers().getFirst();
    Changelog changelog =
        survivor.listBuckets().stream()
            .filter(bucket -> bucket.getGroupId() == scenario.groupId)
            .findFirst()
            .orElseThrow()
            .getChangelog();
    List<Integer> order = new ArrayList<>();
    assertThat(changelog.deferDuringElection(() -> order.add(0))).isFalse();

    List.of(scenario.listFollowers().getLast(), scenario.awaitLeader())
        .forEach(SimulatedNode::kill);
    scenario.simulation.runUntil(
        "the leader is lost",
        SimulatedCluster.TIMEOUT,
        () -> changelog.getLeaderId() == NodeInfo.NO_NODE);
    assertThat(changelog.deferDuringElection(() -> order.add(1))).isTrue();
    assertThat(changelog.deferDuringElection(() -> order.add(2))).isTrue();
    scenario.runMillis(50);
    assertThat(order).isEmpty();

    scenario.runMillis(100);
    assertThat(changelog.deferDuringElection(() -> order.add(3))).isFalse();
    assertThat(order).containsExactly(1, 2);
    scenario.verify();
  }

  /** Also waits for their tiering and for the cut of the log. */
  private static void writeTwoMegabytes(Scenario scenario, int firstItem) {
    for (int item = firstItem; item < firstItem + 250; item++) {
      var key = new ItemKey(KEY.shop(), item);
      scenario.await(scenario.client.write(new Operation(Kind.UPSERT, key, 0, "x".repeat(8000))));
    }
    scenario.runMillis(10_000);
  }

  /** Returns the stall after the kill. The checkers would find a lost update of either column. */
  private static Duration killLeaderAndWipeReplica(int rowCount) {
    var scenario = new Scenario(4, 3, Map.of("wal.retained-size", "0"));
    for (int item = 1; item <= rowCount; item++) {
      scenario.client.write(Scenario.setStock(new ItemKey(KEY.shop(), item), item));
    }
    scenario.measureWrite();
    scenario.runMillis(5000);
    SimulatedNode leader = scenario.awaitLeader();

    leader.replaceDisk(new MemoryDisk());
    Duration stall = scenario.measureWrite();
    leader.start();
    for (int step = 0; step < 200; step++) {
      scenario.client.write(Scenario.addStock(1));
      scenario.otherClient.write(new Operation(Kind.SET_NOTE, KEY, 0, "note " + step));
      scenario.runMillis(5);
    }
    scenario.cluster.awaitHealthy();
    scenario.makeLeader(leader);

    Item item = scenario.await(scenario.client.lookup(KEY)).orElseThrow().row().item();
    assertThat(item.stock()).isEqualTo(202);
    assertThat(item.note()).isEqualTo("note 199");
    scenario.verify();
    return stall;
  }
}
