package io.lodestar.testkit.simulation.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.lodestar.client.RestoreOptions;
import io.lodestar.client.Row;
import io.lodestar.client.Table;
import io.lodestar.core.admin.AdminRpcs;
import io.lodestar.core.admin.ClusterMetadata;
import io.lodestar.core.runtime.Address;
import io.lodestar.history.blob.MemoryFileIO;
import io.lodestar.server.config.Settings;
import io.lodestar.storage.disk.MemoryDisk;
import io.lodestar.testkit.simulation.Simulation;
import io.lodestar.testkit.simulation.cluster.SimulatedCluster;
import io.lodestar.testkit.simulation.cluster.SimulatedNode;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** All three seeds of a cluster of six nodes are drained, and then start with empty disks. */
class EmptySeedsTest {
  enum StoreState {
    AVAILABLE,
    FAILING,
    UNMOUNTED
  }

  private static final UUID NEW_CLUSTER_ID = new UUID(1, 1);

  private final Simulation simulation = new Simulation(1);
  private final SimulatedCluster cluster = new SimulatedCluster(simulation, 6, Map.of());
  private final SimulatedAdmin admin = new SimulatedAdmin(cluster);
  private final List<SimulatedNode> seeds = cluster.getNodes().subList(0, 3);
  private final List<SimulatedNode> peers = cluster.getNodes().subList(3, 6);
  private final UUID clusterId = cluster.getNode(1).findMetadata().orElseThrow().clusterId();

  @BeforeEach
  void drainAndWipeSeeds() {
    admin.insertRows(admin.createTable("stock", 2), 1);
    for (SimulatedNode seed : seeds) {
      admin.call(
          AdminRpcs.DRAIN_NODE,
          new AdminRpcs.DrainNode(new UUID(0, seed.getId()), seed.getId(), false, Long.MAX_VALUE));
    }
    cluster.pollUntil(
        "the seeds have no replicas",
        () ->
            seeds.stream()
                .allMatch(
                    seed ->
                        seed.listBuckets().isEmpty()
                            && !seed.findMetadata()
                                .orElseThrow()
                                .controller()
                                .isHostedBy(seed.getId())));
    simulation.runFor(Duration.ofSeconds(10));
    seeds.forEach(seed -> seed.replaceDisk(new MemoryDisk()));
  }

  @ParameterizedTest
  @EnumSource
  void seedsRejoinTheirRunningCluster(StoreState storeState) {
    if (storeState == StoreState.FAILING) {
      cluster.getBlobs().setFaultInjector((_, _) -> true);
    } else if (storeState == StoreState.UNMOUNTED) {
      seeds.forEach(seed -> seed.mountBlobs(new MemoryFileIO()));
    }
    if (storeState != StoreState.AVAILABLE) {
      assertThat(startSeeds()).as("the clusters while no member is known").isEmpty();
      seeds.forEach(SimulatedNode::kill);
      cluster.makeAllNodesSeeds();
    }

    assertThat(startSeeds()).containsExactly(clusterId, clusterId, clusterId);
    assertRow(admin);
  }

  @Test
  void seedsRejoinAfterShortPartition() {
    seeds.forEach(seed -> simulation.getNetwork().partition(seed.getHostName(), listPeerHosts()));
    simulation.schedule(Duration.ofSeconds(6), simulation.getNetwork()::heal);

    assertThat(startSeeds()).containsExactly(clusterId, clusterId, clusterId);
  }

  @Test
  void removedSeedsCreateNoClusterWhileMembersUseThemAsSeeds() {
    removeSeeds();

    assertThat(startSeeds()).isEmpty();
    assertThat(seeds.getFirst().isRemoved()).as("its node.id is that of a removed node").isTrue();
  }

  @Test
  void addressesThatRunningClusterNoLongerUsesFormNewCluster() {
    removeSeeds();
    cluster.setSeeds(listAddresses(peers));
    peers.forEach(SimulatedNode::kill);
    peers.forEach(SimulatedNode::start);
    simulation.runFor(Duration.ofSeconds(10));
    cluster.setSeeds(listAddresses(seeds));

    assertSeedsFormNewCluster(seeds);
  }

  @Test
  void seedsFormNewClusterIfRunningClusterStillNamesOnlyOneOfThem() {
    removeSeeds();
    cluster.setSeeds(listAddresses(List.of(peers.get(0), peers.get(1), seeds.get(1))));
    peers.forEach(SimulatedNode::kill);
    peers.forEach(SimulatedNode::start);
    simulation.runFor(Duration.ofSeconds(10));
    cluster.setSeeds(listAddresses(seeds));

    assertSeedsFormNewCluster(seeds);
  }

  @Test
  void seedsFormNewClusterIfOnlyOneHasTheAddressOfAStoppedMember() {
    Stream.of(seeds.get(0), seeds.get(2))
        .forEach(
            seed ->
                admin.call(AdminRpcs.REMOVE_NODE, new AdminRpcs.RemoveNode(seed.getId(), false)));
    simulation.runFor(Duration.ofSeconds(10));
    cluster.setSeeds(listAddresses(peers));
    peers.forEach(SimulatedNode::kill);
    peers.forEach(SimulatedNode::start);
    simulation.runFor(Duration.ofSeconds(10));
    cluster.setSeeds(listAddresses(seeds));

    assertSeedsFormNewCluster(seeds);
  }

  @Test
  void seedsRejoinIfOnlyOneIsNoMember() {
    admin.call(AdminRpcs.REMOVE_NODE, new AdminRpcs.RemoveNode(seeds.getLast().getId(), false));
    restartPeersAsSeeds();
    cluster.setSeeds(listAddresses(seeds));

    assertThat(startSeeds()).containsExactly(clusterId, clusterId);
  }

  @Test
  void singleNodeAtReleasedAddressFormsItsOwnCluster() {
    removeSeeds();
    restartPeersAsSeeds();
    SimulatedNode node = seeds.getFirst();
    cluster.setSeeds(listAddresses(List.of(node)));

    assertSeedsFormNewCluster(List.of(node));
  }

  @Test
  void standaloneNodeAtAddressOfRemovedFirstSeedFormsItsOwnCluster() {
    SimulatedNode node = seeds.getFirst();
    admin.call(AdminRpcs.REMOVE_NODE, new AdminRpcs.RemoveNode(node.getId(), false));
    simulation.runFor(Duration.ofSeconds(10));
    cluster.setSeeds(listAddresses(List.of(node)));
    node.mountBlobs(new MemoryFileIO());

    assertSeedsFormNewCluster(List.of(node));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void seedsCreateClusterForRestoreAfterLossOfAllNodes(boolean peersReturn) {
    peers.forEach(peer -> peer.replaceDisk(new MemoryDisk()));
    assertThat(startSeeds()).as("the clusters with the former cluster.id").isEmpty();
    seeds.forEach(SimulatedNode::kill);

    assertSeedsFormNewCluster(seeds);
    if (peersReturn) {
      cluster.setClusterId(NEW_CLUSTER_ID);
      peers.forEach(SimulatedNode::start);
      cluster.awaitHealthy();
    }
    var newAdmin = new SimulatedAdmin(cluster);
    newAdmin.await(
        newAdmin
            .getClient()
            .getAdmin()
            .restoreTableAsync(
                "stock",
                "stock",
                new RestoreOptions(null, 3, /* tieredOnly= */ true, /* skipsOldHistory= */ false)));
    assertRow(newAdmin);
  }

  @Test
  void seedsCreateClusterDuringBlobOutageAfterLossOfAllNodes() {
    peers.forEach(SimulatedNode::destroy);
    cluster.getBlobs().setFaultInjector((_, _) -> true);

    assertSeedsFormNewCluster(seeds);
  }

  @Test
  void seedsWaitForStoppedMembers() {
    peers.forEach(SimulatedNode::kill);

    assertThat(startSeeds()).as("the seeds' clusters").isEmpty();

    peers.forEach(SimulatedNode::start);
    assertThat(startSeeds()).containsExactly(clusterId, clusterId, clusterId);
    assertRow(admin);
  }

  /** Starts {@code nodes} without a cluster id. They must join nothing before the init. */
  private void assertSeedsFormNewCluster(List<SimulatedNode> nodes) {
    cluster.setClusterId(null);
    nodes.forEach(SimulatedNode::start);
    simulation.runFor(Duration.ofSeconds(30));
    assertThat(nodes).allMatch(node -> node.isRunning() && node.findMetadata().isEmpty());

    admin.await(cluster.initializeCluster(nodes.getFirst(), NEW_CLUSTER_ID));
    simulation.runFor(Duration.ofSeconds(30));

    assertThat(nodes)
        .map(node -> node.findMetadata().orElseThrow().clusterId())
        .containsOnly(NEW_CLUSTER_ID);
  }

  /** Returns the cluster id of each seed that belongs to a cluster 30 s after the start. */
  private List<UUID> startSeeds() {
    seeds.forEach(SimulatedNode::start);
    simulation.runFor(Duration.ofSeconds(30));
    return seeds.stream()
        .flatMap(seed -> seed.findMetadata().stream())
        .map(ClusterMetadata::clusterId)
        .toList();
  }

  private void restartPeersAsSeeds() {
    simulation.runFor(Duration.ofSeconds(10));
    cluster.setSeeds(listAddresses(peers));
    peers.forEach(SimulatedNode::kill);
    peers.forEach(SimulatedNode::start);
    simulation.runFor(Duration.ofSeconds(10));
  }

  private void removeSeeds() {
    seeds.forEach(
        seed -> admin.call(AdminRpcs.REMOVE_NODE, new AdminRpcs.RemoveNode(seed.getId(), false)));
    simulation.runFor(Duration.ofSeconds(10));
  }

  private List<String> listPeerHosts() {
    return peers.stream().map(SimulatedNode::getHostName).toList();
  }

  private static List<Address> listAddresses(List<SimulatedNode> nodes) {
    return nodes.stream()
        .map(node -> new Address(node.getHostName(), Settings.DEFAULT_PORT))
        .toList();
  }

  private static void assertRow(SimulatedAdmin admin) {
    Table table = admin.await(admin.getClient().openTableAsync("stock"));
    assertThat(admin.await(table.lookupRowAsync(Row.of("id", 0L)))).isPresent();
  }
}
