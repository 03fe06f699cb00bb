package io.lodestar.testkit.simulation.fault;

import static io.lodestar.client.internal.ClientInternals.getContext;
import static org.assertj.core.api.Assertions.assertThat;

import io.lodestar.core.admin.AdminRpcs;
import io.lodestar.core.admin.BucketHealth;
import io.lodestar.core.rpc.Empty;
import io.lodestar.storage.disk.MemoryDisk;
import io.lodestar.testkit.simulation.Simulation;
import io.lodestar.testkit.simulation.cluster.RandomLoad;
import io.lodestar.testkit.simulation.cluster.SimulatedCluster;
import io.lodestar.testkit.simulation.cluster.SimulatedNode;
import io.lodestar.testkit.simulation.cluster.Workload;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One bucket on five nodes, whose index takes about a minute to copy. */
class MembershipScenarioTest {
  private final SimulatedCluster cluster =
      new SimulatedCluster(
          new Simulation(1),
          5,
          Map.of(
              "wal.retained-size",
              "0",
              "repair.delay",
              "5s",
              "index.rebuild-rate",
              "64KiB",
              "controller.replicas",
              "5"));
  private final Simulation simulation = cluster.getSimulation();
  private final Workload workload = Workload.createOnHealthyCluster(cluster, 1, 3);
  private final long groupId = workload.getGroupId(0);
  private final RandomLoad load;
  private final SimulatedNode leader;
  private final List<SimulatedNode> followers;

  MembershipScenarioTest() {
    UnindexedVoters.writeColdRows(cluster, workload, 500);
    load = new RandomLoad(simulation, workload, UnindexedVoters.SHAPE);
    simulation.runFor(Duration.ofSeconds(3));
    leader = cluster.findLeader(groupId).orElseThrow();
    followers = cluster.listVoters(groupId).stream().filter(node -> !node.equals(leader)).toList();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void bucketServesWhenSecondNodeStopsDuringTheCopy(boolean stopsLeader) {
    SimulatedNode replacement = replaceNode(followers.getFirst());
    simulation.runFor(Duration.ofSeconds(2));
    assertThat(countBuckets(BucketHealth.UNDER_REPLICATED)).isOne();

    SimulatedNode stopped = stopsLeader ? leader : followers.getLast();
    stopped.stopGracefully();
    cluster.pollUntil("the second node has stopped", () -> !stopped.isRunning());

    assertServesWithin(Duration.ofSeconds(1));
    assertThat(replacement.hasIndex(groupId)).isFalse();
    verifyPromises();
  }

  @Test
  void voterWithoutIndexWinsTheElectionAndHandsOver() {
    SimulatedNode replacement = replaceNode(followers.getFirst());
    SimulatedNode lagging = followers.getLast();
    lagging.kill();
    workload.writeToEveryBucket();
    leader.kill();
    lagging.start();

    assertServesWithin(Duration.ofSeconds(4));
    assertThat(cluster.findLeader(groupId)).contains(lagging);
    assertThat(replacement.hasIndex(groupId)).isFalse();
    verifyPromises();
  }

  @Test
  void votersThatAllLackAnIndexRebuildFromHistory() {
    List<SimulatedNode> replacements = followers.stream().map(this::replaceNode).toList();
    workload.writeToEveryBucket();
    leader.replaceDisk(new MemoryDisk());
    leader.start();
    assertThat(cluster.getNodes()).noneMatch(node -> node.hasIndex(groupId));

    cluster.pollUntil(
        "a replacement has an index",
        () -> replacements.stream().anyMatch(node -> node.hasIndex(groupId)));
    assertServesWithin(Duration.ofSeconds(2));
    verifyPromises();
  }

  @Test
  void drainedNodeKeepsItsIndexUntilTheReplacementHasOne() {
    SimulatedNode drained = followers.getFirst();
    // The controller could not leave a node otherwise.
    cluster.addNode();
    cluster.awaitHealthy();
    var request = new AdminRpcs.DrainNode(new UUID(0, 1), drained.getId(), false, Long.MAX_VALUE);
    workload.await(
        "the drain starts",
        getContext(workload.getAdminClient()).callMutation(AdminRpcs.DRAIN_NODE, _ -> request));
    simulation.runFor(Duration.ofSeconds(5));
    assertThat(cluster.listVoters(groupId)).hasSize(3).contains(drained);
    assertThat(countBuckets(BucketHealth.MOVING)).isOne();

    SimulatedNode replacement = replaceNode(drained);
    drained.start();
    simulation.runFor(Duration.ofSeconds(5));
    assertThat(replacement.hasIndex(groupId)).isFalse();
    assertThat(drained.findReplica(groupId)).isPresent();

    verifyPromises();
    assertThat(drained.findReplica(groupId)).isEmpty();
  }

  @Test
  void nodeThatReturnsWithItsIndexTakesItsReplicaBack() {
    SimulatedNode returned = followers.getFirst();
    returned.stopGracefully();
    cluster.pollUntil("the node has flushed its index", () -> !returned.isRunning());
    SimulatedNode replacement = replaceNode(returned);

    returned.start();
    simulation.runFor(Duration.ofSeconds(15));

    assertThat(cluster.listVoters(groupId)).hasSize(3).contains(returned);
    assertThat(replacement.findReplica(groupId)).isEmpty();
    verifyPromises();
  }

  @Test
  void fillingDiskShedsItsReplicaToTheNodeThatHasSpace() {
    List<SimulatedNode> spareNodes = listSpareNodes();
    limitFreeBytes(spareNodes.getFirst(), 1500 << 20);
    simulation.runFor(Duration.ofSeconds(3));
    limitFreeBytes(leader, 900 << 20);

    cluster.pollUntil(
        "the replica has left",
        () -> {
          assertServesWithin(Duration.ofSeconds(1));
          return leader.findReplica(groupId).isEmpty();
        });

    assertThat(cluster.listVoters(groupId)).contains(spareNodes.getLast());
    verifyPromises();
  }

  @Test
  void repairWaitsForSpaceForTheIndexAndItsMerge() {
    // Leaders report no size below 4 MiB.
    UnindexedVoters.writeColdRows(cluster, workload, 700);
    listSpareNodes().forEach(node -> limitFreeBytes(node, (1024 + 8) << 20));
    followers.getFirst().kill();
    simulation.runFor(Duration.ofSeconds(15));
    assertThat(cluster.listVoters(groupId)).contains(followers.getFirst());

    SimulatedNode enlarged = listSpareNodes().getLast();
    limitFreeBytes(enlarged, 1100 << 20);
    UnindexedVoters.waitForRunningVoters(cluster, groupId, 3);
    assertThat(cluster.listVoters(groupId)).contains(enlarged);
  }

  private List<SimulatedNode> listSpareNodes() {
    return cluster.getNodes().stream()
        .filter(node -> !node.equals(leader) && !followers.contains(node))
        .toList();
  }

  private static void limitFreeBytes(SimulatedNode node, int freeBytes) {
    node.getDisk().setCapacityBytes(node.getDisk().getUsedBytes() + freeBytes);
  }

  /** Kills a voter and returns its successor, which has no index yet. */
  private SimulatedNode replaceNode(SimulatedNode failed) {
    List<SimulatedNode> formerVoters = cluster.listVoters(groupId);
    long startNanos = simulation.getNanoTime();
    failed.kill();
    UnindexedVoters.waitForRunningVoters(cluster, groupId, 3);
    assertThat(Duration.ofNanos(simulation.getNanoTime() - startNanos))
        .isLessThan(Duration.ofSeconds(12));
    SimulatedNode replacement =
        cluster.listVoters(groupId).stream()
            .filter(node -> !formerVoters.contains(node))
            .findFirst()
            .orElseThrow();
    assertThat(replacement.hasIndex(groupId)).isFalse();
    return replacement;
  }

  private void assertServesWithin(Duration limit) {
    assertThat(workload.writeToEveryBucket(workload.getClients().getFirst())).isLessThan(limit);
  }

  private int countBuckets(BucketHealth health) {
    return workload
        .await(
            "the status is known",
            getContext(workload.getAdminClient())
                .call(AdminRpcs.GET_CLUSTER_STATUS, Empty.INSTANCE))
        .countBuckets(health);
  }

  private void verifyPromises() {
    cluster.getNodes().forEach(SimulatedNode::start);
    load.stop();
    workload.verify();
  }
}
