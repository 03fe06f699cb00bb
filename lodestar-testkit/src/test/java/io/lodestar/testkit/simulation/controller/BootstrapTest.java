package io.lodestar.testkit.simulation.controller;

import static io.lodestar.testkit.simulation.controller.SimulatedAdmin.createSpec;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lodestar.client.RestoreOptions;
import io.lodestar.client.Row;
import io.lodestar.client.Table;
import io.lodestar.client.Write;
import io.lodestar.client.WriteResult;
import io.lodestar.core.admin.BucketPlacement;
import io.lodestar.core.admin.ClusterMetadata;
import io.lodestar.core.metadata.GroupIds;
import io.lodestar.history.blob.MemoryFileIO;
import io.lodestar.storage.disk.MemoryDisk;
import io.lodestar.testkit.simulation.Simulation;
import io.lodestar.testkit.simulation.cluster.SimulatedCluster;
import io.lodestar.testkit.simulation.cluster.SimulatedNode;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Faults around the creation of a bucket or of a cluster, where empty disks are normal. */
class BootstrapTest {
  private static final Row KEY = Row.of("id", 1L);

  private static final UUID NEW_CLUSTER_ID = new UUID(1, 1);

  private final Simulation simulation = new Simulation(1);
  private SimulatedCluster cluster;
  private SimulatedAdmin admin;

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void bucketStartsWithoutReplicaThatDiedDuringItsCreation(int victimId) {
    startCluster(3);
    SimulatedNode victim = cluster.getNode(victimId);
    var creation = admin.getClient().createTableAsync(createSpec("stock", 6));
    waitUntilAnyNodeKnowsTable();
    victim.cutPower(false);

    Table table = admin.await(creation);
    writeRow(table);
    assertThat(victim.isRunning()).isFalse();
    victim.start();
    cluster.awaitHealthy();
    assertRow(table);
  }

  @Test
  void replicaThatMissedTheCreationDoesNotCountAsLostDisk() {
    startCluster(3);
    var creation = admin.getClient().createTableAsync(createSpec("stock", 1));
    waitUntilAnyNodeKnowsTable();
    SimulatedNode absent =
        cluster.getNodes().stream()
            .filter(node -> node.findMetadata().orElseThrow().lastTableId() == 0)
            .findFirst()
            .orElseThrow();
    absent.cutPower(false);
    Table table = admin.await(creation);
    writeRow(table);
    simulation.runFor(Duration.ofSeconds(5));

    SimulatedNode wiped = cluster.getNode(absent.getId() % 3 + 1);
    wiped.replaceDisk(new MemoryDisk());
    wiped.start();
    absent.start();
    cluster.awaitHealthy();
    assertRow(table);
  }

  @Test
  void wipedReplicaOfNewBucketWaitsForTheReplicaThatHasItsData() {
    // The controller is on node 1, and must not learn that the bucket had a leader.
    cluster =
        new SimulatedCluster(
            simulation, 1, Map.of("controller.replicas", "1", "balance.enabled", "false"));
    admin = new SimulatedAdmin(cluster);
    admin.await(admin.getClient().createTableAsync(createSpec("first", 4).withReplicaCount(1)));
    for (int i = 0; i < 3; i++) {
      cluster.addNodeThroughSoleSeed();
    }
    cluster.awaitHealthy();
    var creation = admin.getClient().createTableAsync(createSpec("stock", 1));
    long groupId = GroupIds.of(2, 0);
    simulation.runUntil(
        "all replicas open", SimulatedCluster.TIMEOUT, () -> listReplicaNodes(groupId).size() == 3);
    List<SimulatedNode> replicas = listReplicaNodes(groupId);
    assertThat(replicas).allMatch(node -> node.getId() > 1);
    replicas.forEach(node -> simulation.getNetwork().block(node.getHostName(), "node1"));
    SimulatedNode laggingNode = replicas.get(0);
    SimulatedNode wiped = replicas.get(1);
    SimulatedNode holder = replicas.get(2);
    simulation.getNetwork().isolate(laggingNode.getHostName());
    Table table = admin.await(creation);
    writeRow(table);

    holder.kill();
    wiped.replaceDisk(new MemoryDisk());
    replicas.forEach(node -> simulation.getNetwork().resetConnections(node.getHostName(), 1));
    simulation.getNetwork().heal();
    wiped.start();
    simulation.runFor(Duration.ofSeconds(20));

    assertThat(wiped.findMetadata().orElseThrow().findPlacement(groupId).phase())
        .isEqualTo(BucketPlacement.Phase.NEW);
    assertThat(cluster.findLeader(groupId)).isEmpty();
    holder.start();
    cluster.awaitHealthy();
    assertRow(table);
  }

  @Test
  void soleSeedWithEmptyDiskRejoinsItsCluster() {
    Table table = growFromSoleSeed();
    SimulatedNode seed = cluster.getNode(1);
    UUID clusterId = getClusterId(seed);
    seed.replaceDisk(new MemoryDisk());
    cluster.getBlobs().setFaultInjector((_, _) -> true);
    seed.start();
    simulation.runFor(Duration.ofSeconds(10));
    assertThat(seed.findMetadata()).as("it waits for the blob store").isEmpty();

    cluster.partitionFromNodes(seed);
    cluster.getBlobs().setFaultInjector(MemoryFileIO.FaultInjector.NONE);
    simulation.runFor(Duration.ofSeconds(30));
    assertThat(seed.findMetadata()).as("it waits for its former peers").isEmpty();

    simulation.getNetwork().heal();
    cluster.awaitHealthy();
    assertThat(getClusterId(seed)).isEqualTo(clusterId);
    assertRow(table);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void soleSeedStartsAnewOnlyAfterInitAndKeepsTheFormerHistory(boolean peersReturn) {
    growFromSoleSeed();
    SimulatedNode seed = cluster.getNode(1);
    UUID clusterId = getClusterId(seed);
    cluster.getNodes().forEach(node -> node.replaceDisk(new MemoryDisk()));
    Map<String, byte[]> objects = cluster.getBlobs().getObjects();
    Map<String, byte[]> history = new TreeMap<>(objects);
    history.keySet().removeIf(location -> location.contains("/members/"));
    seed.start();
    simulation.runFor(Duration.ofSeconds(30));
    assertThat(seed.findMetadata()).isEmpty();

    assertThatThrownBy(() -> admin.await(cluster.initializeCluster(seed, NEW_CLUSTER_ID)))
        .hasMessageContaining("has cluster.id=" + clusterId);

    seed.kill();
    cluster.setClusterId(null);
    seed.start();
    simulation.runFor(Duration.ofSeconds(30));
    assertThat(seed.findMetadata()).isEmpty();
    admin.await(cluster.initializeCluster(seed, NEW_CLUSTER_ID));
    if (peersReturn) {
      cluster.setClusterId(NEW_CLUSTER_ID);
      cluster.getNodes().forEach(SimulatedNode::start);
    }
    cluster.pollUntil("the seed has started", () -> seed.findMetadata().isPresent());
    assertThat(getClusterId(seed)).isNotEqualTo(clusterId);
    admin = new SimulatedAdmin(cluster);
    admin.await(
        admin
            .getClient()
            .getAdmin()
            .restoreTableAsync(
                "stock",
                "stock",
                new RestoreOptions(null, 1, /* tieredOnly= */ true, /* skipsOldHistory= */ false)));
    assertRow(admin.await(admin.getClient().openTableAsync("stock")));
    admin.await(admin.getClient().getAdmin().dropTableAsync("stock"));
    simulation.runFor(Duration.ofMinutes(1));
    assertThat(objects).containsAllEntriesOf(history);
  }

  @Test
  void soleSeedWithEmptyDiskAndEmptyStoreRejoinsOnceItsSeedsNameAMember() {
    Table table = growFromSoleSeed();

    assertSeedCreatesNoCluster();
    assertThat(cluster.getNode(1).findMetadata()).isEmpty();

    cluster.getNode(1).kill();
    cluster.makeAllNodesSeeds();
    cluster.getNode(1).start();
    cluster.awaitHealthy();
    assertRow(table);
  }

  @Test
  void soleSeedWithEmptyDiskAndEmptyStoreWaitsForUnreachablePeers() {
    growFromSoleSeed();
    cluster.partitionFromNodes(cluster.getNode(1));

    assertSeedCreatesNoCluster();
  }

  private void assertSeedCreatesNoCluster() {
    SimulatedNode seed = cluster.getNode(1);
    UUID clusterId = getClusterId(seed);
    seed.replaceDisk(new MemoryDisk());
    cluster.getBlobs().getObjects().keySet().removeIf(location -> location.contains("/members/"));
    simulation.runFor(Duration.ofSeconds(30));
    seed.start();
    simulation.runFor(Duration.ofSeconds(30));

    assertThat(seed.findMetadata().map(metadata -> metadata.clusterId()).orElse(clusterId))
        .as("the seed's cluster")
        .isEqualTo(clusterId);
  }

  private void startCluster(int nodeCount) {
    cluster = new SimulatedCluster(simulation, nodeCount, Map.of("history.plan-lifetime", "2s"));
    admin = new SimulatedAdmin(cluster);
  }

  /** Returns a table with one published row, in a cluster of three that began with one node. */
  private Table growFromSoleSeed() {
    startCluster(1);
    cluster.addNodeThroughSoleSeed();
    cluster.addNodeThroughSoleSeed();
    cluster.pollUntil("the controller has three replicas", () -> cluster.isFullyReplicated(3));
    admin = new SimulatedAdmin(cluster);
    Table table = admin.createTable("stock", 2);
    writeRow(table);
    simulation.runFor(Duration.ofSeconds(10));
    return table;
  }

  private void waitUntilAnyNodeKnowsTable() {
    simulation.runUntil(
        "a node knows the table",
        SimulatedCluster.TIMEOUT,
        () ->
            cluster.getNodes().stream()
                .flatMap(node -> node.findMetadata().stream())
                .anyMatch(metadata -> metadata.lastTableId() == 1));
  }

  private List<SimulatedNode> listReplicaNodes(long groupId) {
    return cluster.getNodes().stream()
        .filter(node -> node.findReplica(groupId).isPresent())
        .toList();
  }

  private static UUID getClusterId(SimulatedNode node) {
    return node.findMetadata().map(ClusterMetadata::clusterId).orElseThrow();
  }

  private void writeRow(Table table) {
    assertThat(admin.await(table.writeAsync(Write.upsert(KEY.withValue("stock", 7)))))
        .isInstanceOf(WriteResult.Applied.class);
  }

  private void assertRow(Table table) {
    assertThat(admin.await(table.lookupRowAsync(KEY)).orElseThrow().row().getValue("stock"))
        .isEqualTo(7);
  }
}
