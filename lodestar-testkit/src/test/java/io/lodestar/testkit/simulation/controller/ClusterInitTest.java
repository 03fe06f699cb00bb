package io.lodestar.testkit.simulation.controller;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lodestar.core.admin.ClusterMetadata;
import io.lodestar.history.blob.MemoryFileIO;
import io.lodestar.storage.disk.MemoryDisk;
import io.lodestar.testkit.simulation.Simulation;
import io.lodestar.testkit.simulation.cluster.SimulatedCluster;
import io.lodestar.testkit.simulation.cluster.SimulatedNode;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** {@code lodestar cluster init} on seeds with empty disks and no {@code cluster.id}. */
class ClusterInitTest {
  private static final UUID FIRST_ID = new UUID(1, 1);
  private static final UUID SECOND_ID = new UUID(2, 2);

  private Simulation simulation;
  private SimulatedCluster cluster;

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void seedsWaitForInitAndRefuseASecondOne(int seedCount) {
    startEmptySeeds(1, seedCount);
    simulation.runFor(Duration.ofMinutes(10));
    assertThat(listClusterIds()).isEmpty();

    assertThat(initializeCluster(seedCount, FIRST_ID)).isEqualTo(FIRST_ID);

    assertThatThrownBy(() -> initializeCluster(1, SECOND_ID))
        .hasMessageContainingAll("already belongs to a cluster", "cluster.id=" + FIRST_ID);
    assertThat(initializeCluster(1, FIRST_ID)).as("a retry").isEqualTo(FIRST_ID);
    assertClusterServes(FIRST_ID);
    assertThatThrownBy(() -> initializeCluster(seedCount, SECOND_ID))
        .hasMessageContaining("cluster.id=" + FIRST_ID);
  }

  @Test
  void initCreatesNothingWhileASeedIsDown() {
    startEmptySeeds(1, 3);
    cluster.getNode(3).kill();

    assertThatThrownBy(() -> initializeCluster(1, FIRST_ID))
        .hasMessageContainingAll("needs all seeds", "node3");

    startAllNodes();
    assertThat(initializeCluster(1, SECOND_ID)).isEqualTo(SECOND_ID);
    assertClusterServes(SECOND_ID);
  }

  @Test
  void initRefusesSeedThatWaitsForACluster() {
    startEmptySeeds(1, 3);
    cluster.getNode(3).kill();
    cluster.setClusterId(SECOND_ID);
    startAllNodes();

    assertThatThrownBy(() -> initializeCluster(1, FIRST_ID))
        .hasMessageContainingAll("node3", "has cluster.id=" + SECOND_ID);
    assertThat(listClusterIds()).isEmpty();
  }

  @Test
  void wipedSeedWithoutClusterIdNeitherJoinsNorCreatesACluster() {
    startEmptySeeds(1, 3);
    assertThat(initializeCluster(1, FIRST_ID)).isEqualTo(FIRST_ID);
    assertClusterServes(FIRST_ID);
    SimulatedNode first = cluster.getNode(1);
    first.replaceDisk(new MemoryDisk());
    startAllNodes();

    assertThatThrownBy(() -> initializeCluster(1, SECOND_ID))
        .hasMessageContaining("cluster.id=" + FIRST_ID);
    simulation.runFor(Duration.ofMinutes(1));
    assertThat(first.findMetadata()).isEmpty();

    first.kill();
    cluster.setClusterId(FIRST_ID);
    first.start();
    cluster.awaitHealthy();
  }

  @Test
  void soleSeedCreatesNoClusterUntilItHasMarkedItsBlobStore() {
    startEmptySeeds(1, 1);
    cluster.getBlobs().setFaultInjector((_, _) -> true);
    assertThatThrownBy(() -> initializeCluster(1, FIRST_ID)).hasMessageContaining("blob.location");

    cluster.getBlobs().setFaultInjector(MemoryFileIO.FaultInjector.NONE);
    assertThat(initializeCluster(1, SECOND_ID)).isEqualTo(SECOND_ID);
  }

  @ParameterizedTest
  @MethodSource("listRandomSeeds")
  void exactlyOneOfTwoConcurrentInitsSucceeds(int randomSeed) {
    startEmptySeeds(randomSeed, 3);
    var firstCall = cluster.initializeCluster(cluster.getNode(1 + randomSeed % 3), FIRST_ID);
    simulation.runFor(Duration.ofNanos(200_000L * randomSeed));
    var calls =
        List.of(
            firstCall,
            cluster.initializeCluster(cluster.getNode(1 + randomSeed / 3 % 3), SECOND_ID));
    simulation.runFor(Duration.ofSeconds(30));

    List<UUID> createdIds =
        calls.stream()
            .filter(call -> !call.isCompletedExceptionally())
            .map(CompletableFuture::resultNow)
            .toList();
    assertThat(createdIds).hasSize(1);
    assertThat(calls.get(createdIds.contains(FIRST_ID) ? 1 : 0).exceptionNow())
        .hasMessageFindingMatch("already belongs to a cluster|another initialization");
    assertClusterServes(createdIds.getFirst());
  }

  /** A seed loses power in one of the disk operations with which it stores the new cluster. */
  @ParameterizedTest
  @MethodSource("listRandomSeeds")
  void repeatedInitCompletesAnInterruptedOne(int randomSeed) {
    startEmptySeeds(randomSeed, 3);
    SimulatedNode victim = cluster.getNode(1 + randomSeed % 2);
    int[] remainingOperationCount = {randomSeed / 2};
    victim.setDiskFault(
        (_, _) -> {
          if (remainingOperationCount[0]-- == 0) {
            victim.cutPower(/* keepsWitness= */ true);
          }
        });
    var _ = cluster.initializeCluster(cluster.getNode(1), FIRST_ID);
    simulation.runFor(Duration.ofSeconds(30));
    assertThat(victim.isRunning()).isFalse();
    startAllNodes();

    var repetition = cluster.initializeCluster(cluster.getNode(3), SECOND_ID);
    simulation.runFor(Duration.ofSeconds(30));

    if (repetition.isCompletedExceptionally()) {
      assertThat(repetition.exceptionNow()).hasMessageContaining("cluster.id=" + FIRST_ID);
      assertClusterServes(FIRST_ID);
    } else {
      assertClusterServes(repetition.resultNow());
    }
  }

  static IntStream listRandomSeeds() {
    return IntStream.range(0, 30);
  }

  private void startEmptySeeds(long randomSeed, int seedCount) {
    simulation = new Simulation(randomSeed);
    cluster = new SimulatedCluster(simulation, seedCount, Map.of());
    cluster.getNodes().forEach(node -> node.cutPower(/* keepsWitness= */ false));
    cluster.getNodes().forEach(node -> node.replaceDisk(new MemoryDisk()));
    cluster.setClusterId(null);
    startAllNodes();
  }

  private void startAllNodes() {
    cluster.getNodes().forEach(SimulatedNode::start);
    simulation.runFor(Duration.ofSeconds(1));
  }

  private UUID initializeCluster(int nodeId, UUID clusterId) {
    return simulation.await(
        "the init has ended",
        SimulatedCluster.TIMEOUT,
        cluster.initializeCluster(cluster.getNode(nodeId), clusterId));
  }

  private List<UUID> listClusterIds() {
    return cluster.getNodes().stream()
        .flatMap(node -> node.findMetadata().stream())
        .map(ClusterMetadata::clusterId)
        .toList();
  }

  private void assertClusterServes(UUID clusterId) {
    cluster.awaitHealthy();
    assertThat(listClusterIds()).containsOnly(clusterId);
    var admin = new SimulatedAdmin(cluster);
    var spec = SimulatedAdmin.createSpec("stock", 1).withReplicaCount(cluster.getNodes().size());
    admin.insertRows(admin.await(admin.getClient().createTableAsync(spec)), 1);
  }
}
