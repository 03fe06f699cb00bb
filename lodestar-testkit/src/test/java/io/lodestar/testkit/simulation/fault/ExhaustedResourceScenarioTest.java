package io.lodestar.testkit.simulation.fault;

import static io.lodestar.testkit.simulation.fault.Scenario.KEY;
import static org.assertj.core.api.Assertions.assertThat;

import io.lodestar.core.metadata.GroupIds;
import io.lodestar.history.blob.MemoryFileIO;
import io.lodestar.server.bucket.Bucket;
import io.lodestar.server.replication.Replica;
import io.lodestar.storage.disk.MemoryDisk;
import io.lodestar.testkit.simulation.Simulation;
import io.lodestar.testkit.simulation.check.ItemKey;
import io.lodestar.testkit.simulation.check.Operation;
import io.lodestar.testkit.simulation.cluster.SimulatedCluster;
import io.lodestar.testkit.simulation.cluster.SimulatedNode;
import io.lodestar.testkit.simulation.cluster.Workload;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Progress without spare disk space or CPU time. */
class ExhaustedResourceScenarioTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void newLeaderFreesFullDisksAlthoughItsUncommittedEntriesExceedTheReserve(boolean restartsAll) {
    var cluster = new SimulatedCluster(new Simulation(1), 3, Map.of("index.memory", "64MiB"));
    var scenario = new Scenario(cluster, Workload.createOnHealthyCluster(cluster, 1, 3));
    scenario.stopLoad();
    SimulatedNode leader = scenario.awaitLeader();
    cluster.getBlobs().setFaultInjector((_, _) -> true);
    scenario
        .listFollowers()
        .forEach(
            node -> node.getDisk().setCapacityBytes(node.getDisk().getUsedBytes() + (2 << 20)));
    for (int stock = 0; stock < 350; stock++) {
      scenario.client.write(
          new Operation(
              Operation.Kind.UPSERT, KEY, stock, (stock % 2 == 0 ? "m" : "n").repeat(4000)));
      scenario.runMillis(20);
    }
    Replica replica = scenario.getReplica(leader);
    assertThat(replica.getLastIndex() - replica.getCommitIndex())
        .as("uncommitted entries")
        .isGreaterThan(40);
    List<SimulatedNode> restartedNodes = restartsAll ? cluster.getNodes() : List.of(leader);
    restartedNodes.forEach(SimulatedNode::kill);
    restartedNodes.forEach(SimulatedNode::start);
    scenario.runMillis(3000);
    cluster.getBlobs().setFaultInjector(MemoryFileIO.FaultInjector.NONE);
    scenario.runMillis(60_000);

    assertThat(cluster.findLeader(scenario.groupId))
        .as("serving leader after the outage")
        .isPresent();
    scenario.measureWrite();
    cluster.getNodes().forEach(node -> node.getDisk().setCapacityBytes(Long.MAX_VALUE));
    scenario.verify();
  }

  @Test
  void newLeaderServesAlthoughItsIndexCannotFlushItsBacklog() {
    var cluster =
        new SimulatedCluster(
            new Simulation(1), 3, Map.of("index.memory", "512KiB", "tiering.interval", "60s"));
    var scenario = new Scenario(cluster, Workload.createOnHealthyCluster(cluster, 1, 1));
    scenario.stopLoad();
    SimulatedNode node = scenario.awaitLeader();
    node.setDiskFault(FullDiskScenarioTest.NO_SPACE_FOR_INDEX);
    for (int item = 1; item <= 100; item++) {
      scenario.client.write(
          new Operation(
              Operation.Kind.UPSERT, new ItemKey(KEY.shop(), item), 1, "n".repeat(50_000)));
    }
    scenario.runMillis(2000);
    node.kill();
    node.start();
    scenario.runMillis(90_000);

    assertThat(cluster.findLeader(scenario.groupId))
        .as("serving leader after the restart")
        .isPresent();
    Bucket bucket = streamReplicas(scenario).findFirst().orElseThrow();
    assertThat(bucket.isReady()).as("index with the backlog in memory").isFalse();
    cluster.pollUntil(
        "the log is released",
        () -> bucket.getChangelog().getHotStartOffset() == bucket.getEndOffset());
    node.setDiskFault(MemoryDisk.FaultInjector.NONE);
    cluster.pollUntil("the index catches up", bucket::isReady);
    scenario.workload.restartAdminClient();
    scenario.verify();
  }

  /** Blocking tasks wait for a core, and the controller's leader misses a timeout every 4 s. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void historyAdvancesWithoutSpareCpu(boolean restartsFirst) {
    checkHistoryAdvances(1, Duration.ofSeconds(1), restartsFirst);
  }

  @Test
  void historyAdvancesAfterRestartWithSlowerTasks() {
    IntStream.rangeClosed(1, 20)
        .parallel()
        .forEach(
            seed -> checkHistoryAdvances(seed, Duration.ofMillis(1400), /* restartsFirst= */ true));
  }

  @Test
  void controllerReplacesPausedLeaderAfterTwoStalls() {
    checkControllerFailover(2);
  }

  @Test
  void controllerReplacesPausedLeaderAfterRepeatedStalls() {
    checkControllerFailover(20);
  }

  private static void checkControllerFailover(int stallCount) {
    var scenario = new Scenario(1);
    scenario.stopLoad();
    stallControllerLeader(scenario, stallCount);
    SimulatedNode leader = scenario.cluster.findLeader(GroupIds.CONTROLLER).orElseThrow();

    leader.getProcess().pause();
    scenario.runMillis(1800);

    assertThat(scenario.cluster.getNodes())
        .as("the controller's failover")
        .filteredOn(node -> !node.equals(leader))
        .extracting(node -> node.findReplica(GroupIds.CONTROLLER).orElseThrow())
        .anyMatch(replica -> replica.getLeaderId() == replica.getNodeId());
  }

  private static void checkHistoryAdvances(int seed, Duration taskDuration, boolean restartsFirst) {
    var scenario = new Scenario(seed, 3, Map.of("tiering.interval", "30s"));
    scenario.stopLoad();
    scenario.runMillis(40_000);
    scenario.cluster.getNodes().forEach(node -> node.getHost().setIoLatency(taskDuration));
    scenario.measureWrite();
    if (restartsFirst) {
      scenario.cluster.getNodes().forEach(SimulatedNode::kill);
      scenario.cluster.getNodes().forEach(SimulatedNode::start);
      scenario.awaitLeader();
    }
    long endOffset = streamReplicas(scenario).mapToLong(Bucket::getEndOffset).max().orElseThrow();
    stallControllerLeader(scenario, 75);

    assertThat(streamReplicas(scenario))
        .as("replicas with the write tiered after five minutes")
        .anyMatch(bucket -> bucket.getChangelog().getTieredOffset() >= endOffset);
  }

  private static void stallControllerLeader(Scenario scenario, int stallCount) {
    for (int round = 0; round < stallCount; round++) {
      var leader = scenario.cluster.findLeader(GroupIds.CONTROLLER);
      leader.ifPresent(node -> node.getProcess().pause());
      scenario.runMillis(1500);
      leader.ifPresent(node -> node.getProcess().resume());
      scenario.runMillis(2500);
    }
  }

  private static Stream<Bucket> streamReplicas(Scenario scenario) {
    return scenario.cluster.getNodes().stream()
        .flatMap(node -> node.listBuckets().stream())
        .filter(bucket -> bucket.getGroupId() == scenario.groupId);
  }
}
