package io.lodestar.testkit.simulation.fault;

import static io.lodestar.client.internal.ClientInternals.getContext;
import static io.lodestar.testkit.simulation.fault.Scenario.KEY;
import static org.assertj.core.api.Assertions.assertThat;

import io.lodestar.core.admin.AdminRpcs;
import io.lodestar.core.admin.ClusterStatus;
import io.lodestar.core.rpc.Empty;
import io.lodestar.storage.disk.DiskFile;
import io.lodestar.storage.disk.MemoryDisk;
import io.lodestar.testkit.simulation.cluster.SimulatedNode;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Disks that lose power, come back old or empty, are damaged, fill up, fail or are slow. */
class DiskScenarioTest {
  @Test
  void nodesThatShareTmpfsAndDataPathServeAfterGracefulRestart() {
    var scenario = new Scenario(1);
    for (int restart = 0; restart < 2; restart++) {
      scenario.cluster.getNodes().forEach(SimulatedNode::stopGracefully);
      scenario.cluster.pollUntil(
          "all nodes have stopped",
          () -> scenario.cluster.getNodes().stream().noneMatch(SimulatedNode::isRunning));
      for (SimulatedNode node : scenario.cluster.getNodes()) {
        node.shareWitnessDisk(scenario.cluster.getNode(1));
        node.start();
      }
      scenario.cluster.awaitHealthy();
    }
    scenario.verify();
  }

  /** With no retained WAL, indexes are flushed within seconds. */
  private static final Map<String, String> FLUSHING = Map.of("wal.retained-size", "0");

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void powerLossOnAllNodesLosesNothing(boolean keepsWitness) {
    var scenario = new Scenario(1, 3, FLUSHING);
    for (int round = 1; round <= 5; round++) {
      scenario.await(scenario.client.write(Scenario.addStock(1)));
      for (SimulatedNode node : scenario.cluster.getNodes()) {
        node.cutPower(keepsWitness);
        node.start();
      }
      // The second loss interrupts the recovery from the first, at a later point in each round.
      scenario.runMillis(2L * round);
      for (SimulatedNode node : scenario.cluster.getNodes()) {
        node.cutPower(keepsWitness);
        node.start();
      }

      assertThat(scenario.readStock(scenario.client)).isEqualTo(round);
      scenario.runMillis(2000);
    }
    scenario.verify();
  }

  @Test
  void writeWaitsForTheSyncsOfTheLeaderAndOfOneFollower() {
    var scenario = new Scenario(11);
    for (boolean slowsLeader : new boolean[] {false, true}) {
      for (int write = 0; write < 5; write++) {
        // A leader hands over if its disk stays slow, and may after several slow syncs.
        List<SimulatedNode> slowNodes =
            slowsLeader ? List.of(scenario.awaitLeader()) : scenario.listFollowers();
        slowNodes.forEach(node -> node.getHost().setIoLatency(Duration.ofMillis(600)));
        assertThat(scenario.measureWrite()).isGreaterThan(Duration.ofMillis(150));
        slowNodes.forEach(node -> node.getHost().resetIoLatency());
        scenario.runMillis(3000);
      }
    }
    scenario.verify();
  }

  @Test
  void indexesSurviveKillsDuringFlushes() {
    var scenario = new Scenario(2, 3, FLUSHING);
    for (int round = 0; round < 12; round++) {
      SimulatedNode node = scenario.cluster.getNode(1 + round % 3);
      int[] remainingCount = {round};
      node.setDiskFault(
          (operation, path) -> {
            if (path.toString().contains("/index") && remainingCount[0]-- == 0) {
              node.cutPower(false);
            }
          });
      scenario.cluster.pollUntil(node + " flushes its index", () -> !node.isRunning());
      node.start();
      scenario.cluster.awaitHealthy();
    }
    for (SimulatedNode node : scenario.cluster.getNodes()) {
      scenario.makeLeader(node);
      scenario.runMillis(500);
    }
    scenario.verify();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void oldOrEmptyDiskKeepsBucketUnavailableUntilCurrentReplicaReturns(boolean empty) {
    var scenario = new Scenario(3);
    SimulatedNode current = scenario.awaitLeader();
    SimulatedNode restored = scenario.listFollowers().getFirst();
    SimulatedNode stale = scenario.listFollowers().getLast();
    scenario.network.isolate(stale.getHostName());
    MemoryDisk backup = empty ? new MemoryDisk() : restored.getDisk().copy();
    scenario.await(scenario.client.write(Scenario.setStock(KEY, 5)));

    current.kill();
    restored.replaceDisk(backup);
    scenario.network.resetConnections(stale.getHostName(), 1);
    scenario.network.heal();
    restored.start();
    var lookup = scenario.client.lookup(KEY);
    scenario.runMillis(15_000);

    assertThat(lookup).isNotDone();
    assertThat(scenario.cluster.findLeader(scenario.groupId)).isEmpty();
    current.start();
    assertThat(scenario.await(lookup).orElseThrow().row().item().stock()).isEqualTo(5);
    scenario.verify();
  }

  @Test
  void restartedProcessRestoresMajority() {
    var scenario = new Scenario(4);
    SimulatedNode follower = scenario.listFollowers().getFirst();
    scenario.awaitLeader().kill();
    follower.kill();
    scenario.runMillis(3000);

    follower.start();

    assertThat(scenario.measureWrite()).isLessThan(Duration.ofSeconds(2));
    scenario.verify();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void lossOfTwoDisksIsReportedInsteadOfServingOldData(boolean empty) {
    var scenario = new Scenario(10);
    List<SimulatedNode> victims =
        List.of(scenario.awaitLeader(), scenario.listFollowers().getFirst());
    SimulatedNode stale = scenario.listFollowers().getLast();
    scenario.network.isolate(stale.getHostName());
    var backups =
        victims.stream().map(node -> empty ? new MemoryDisk() : node.getDisk().copy()).toList();
    scenario.await(scenario.client.write(Scenario.setStock(KEY, 5)));
    MemoryDisk originalDisk = victims.getFirst().getDisk();

    victims.getFirst().replaceDisk(backups.getFirst());
    victims.getLast().replaceDisk(backups.getLast());
    scenario.network.resetConnections(stale.getHostName(), 1);
    scenario.network.heal();
    victims.forEach(SimulatedNode::start);
    scenario.runMillis(15_000);

    assertThat(scenario.cluster.findLeader(scenario.groupId)).isEmpty();
    var context = getContext(scenario.workload.getAdminClient());
    ClusterStatus status =
        scenario.await(context.call(AdminRpcs.GET_CLUSTER_STATUS, Empty.INSTANCE));
    assertThat(status.warnings()).anyMatch(warning -> warning.contains("--lost"));
    // The reboot removes the witness of the other disk.
    victims.getFirst().cutPower(false);
    victims.getFirst().replaceDisk(originalDisk);
    victims.getFirst().start();
    assertThat(scenario.readStock(scenario.client)).isEqualTo(5);
    scenario.verify();
  }

  @ParameterizedTest
  @CsvSource({"wal, false", "wal, true", "index, false", "index, true"})
  void damagedFileIsRepaired(String directory, boolean truncates) throws IOException {
    var scenario = new Scenario(6, 3, FLUSHING);
    scenario.runMillis(6000);
    SimulatedNode node = scenario.awaitLeader();
    scenario.await(scenario.client.write(Scenario.setStock(KEY, 5)));
    node.kill();
    MemoryDisk disk = node.getDisk();
    List<Path> files =
        disk.listAllFiles().stream()
            .filter(file -> file.startsWith("/data/shard-0/" + directory))
            .toList();

    assertThat(files).isNotEmpty();
    for (Path path : files) {
      try (DiskFile file = disk.openFile(path)) {
        long position = Math.min(200, file.getSize() / 2);
        if (truncates) {
          file.truncate(position);
        } else if (position > 0) {
          disk.flipBit(path, 8 * position);
        }
      }
    }
    node.start();
    scenario.cluster.awaitHealthy();
    scenario.makeLeader(node);

    assertThat(scenario.readStock(scenario.client)).isEqualTo(5);
    scenario.verify();
  }

  @Test
  void fullDiskCostsNoAvailability() {
    var scenario = new Scenario(7);
    SimulatedNode node = scenario.awaitLeader();

    Runnable freeSpace =
        new DiskFaults(scenario.cluster, scenario.simulation.getRandom()).fill(node);
    scenario.runMillis(20_000);

    assertThat(scenario.awaitLeader()).isNotEqualTo(node);
    assertThat(scenario.measureWrite()).isLessThan(Duration.ofSeconds(1));
    freeSpace.run();
    scenario.verify();
  }

  /** The index cannot be flushed without free space, and only the WAL can give space back. */
  @Test
  void fullDisksReleaseTheirTieredWalWithoutAnIndexFlush() {
    var scenario = new Scenario(13, 3, Map.of("index.memory", "64MiB"));
    scenario.runMillis(90_000);
    for (SimulatedNode node : scenario.cluster.getNodes()) {
      var disk = node.getDisk();
      disk.setCapacityBytes(disk.getUsedBytes());
    }
    scenario.runMillis(2500);
    // This node may start with an index that is behind its log.
    SimulatedNode follower = scenario.listFollowers().getFirst();
    follower.kill();
    follower.start();
    scenario.runMillis(10_000);

    assertThat(scenario.measureWrite()).isLessThan(Duration.ofSeconds(5));
    assertThat(follower.isRunning()).isTrue();
    scenario.verify();
  }

  @Test
  void failedSyncStopsTheNode() {
    var scenario = new Scenario(8);
    SimulatedNode node = scenario.awaitLeader();

    new DiskFaults(scenario.cluster, scenario.simulation.getRandom()).failNextSync(node);

    assertThat(scenario.measureWrite()).isLessThan(Duration.ofSeconds(1));
    assertThat(node.isRunning()).isFalse();

    // The restart finds the unwritten pages in the cache; the power loss shows if it wrote them.
    node.start();
    scenario.cluster.awaitHealthy();
    node.cutPower(false);
    node.start();
    scenario.cluster.awaitHealthy();
    assertThat(node.getNode().getShards().getFirst().getWal().hasLostData()).isFalse();
    scenario.verify();
  }

  /** No sync reaches the stall timeout. */
  @Test
  void leaderWithSlowerDiskThanFollowersHandsOverUntilItRecovers() {
    var scenario = new Scenario(12, 3, Map.of("balance.leader-delay", "1s"));
    SimulatedNode node = scenario.awaitLeader();

    node.getHost().setIoLatency(Duration.ofMillis(900));
    runSteadyWrites(scenario, 250);

    for (int second = 0; second < 30; second++) {
      assertThat(scenario.measureWrite()).isLessThan(Duration.ofMillis(100));
      scenario.runMillis(1000);
    }
    node.getHost().resetIoLatency();
    scenario.runMillis(10_000);
    assertThat(scenario.awaitLeader()).isEqualTo(node);
    scenario.verify();
  }

  @Test
  void equallySlowDisksCauseNoElection() {
    var scenario = new Scenario(13);
    long termSum = scenario.sumTerms();

    scenario
        .cluster
        .getNodes()
        .forEach(node -> node.getHost().setIoLatency(Duration.ofMillis(900)));
    runSteadyWrites(scenario, 1500);

    assertThat(scenario.sumTerms()).isEqualTo(termSum);
    scenario.verify();
  }

  @Test
  void leaderWithSlowDiskHandsOver() {
    var scenario = new Scenario(9);
    SimulatedNode node = scenario.awaitLeader();

    node.getHost().setIoLatency(Duration.ofSeconds(8));

    assertThat(scenario.measureWrite()).isLessThan(Duration.ofSeconds(3));
    for (int second = 0; second < 30; second++) {
      scenario.runMillis(1000);
      assertThat(scenario.measureWrite()).isLessThan(Duration.ofMillis(100));
    }
    scenario.verify();
  }

  private static void runSteadyWrites(Scenario scenario, int writeCount) {
    for (int write = 0; write < writeCount; write++) {
      scenario.client.write(Scenario.addStock(1));
      scenario.runMillis(20);
    }
  }
}
