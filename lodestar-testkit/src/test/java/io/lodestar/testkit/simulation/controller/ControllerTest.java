package io.lodestar.testkit.simulation.controller;

import static io.lodestar.testkit.simulation.controller.SimulatedAdmin.createSpec;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lodestar.client.Admin;
import io.lodestar.client.Row;
import io.lodestar.client.Table;
import io.lodestar.client.Write;
import io.lodestar.core.admin.AdminRpcs;
import io.lodestar.core.admin.BucketHealth;
import io.lodestar.core.admin.ClusterHealth;
import io.lodestar.core.admin.ClusterStatus;
import io.lodestar.core.admin.NodeState;
import io.lodestar.core.admin.NodeStatus;
import io.lodestar.core.metadata.GroupIds;
import io.lodestar.core.metadata.TableInfo;
import io.lodestar.core.schema.Column;
import io.lodestar.core.schema.SchemaChange;
import io.lodestar.history.blob.MemoryFileIO;
import io.lodestar.storage.disk.MemoryDisk;
import io.lodestar.testkit.simulation.Simulation;
import io.lodestar.testkit.simulation.cluster.SimulatedCluster;
import io.lodestar.testkit.simulation.cluster.SimulatedNode;
import java.time.Duration;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ControllerTest {
  private Simulation simulation;
  private SimulatedCluster cluster;
  private SimulatedAdmin admin;

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void appliesEachTableChangeOnceThroughLeaderFailures(long seed) {
    startCluster(seed, 5);
    Admin api = admin.getClient().getAdmin();
    for (int round = 0; round < 6; round++) {
      awaitWithLeaderFailure(api.createTableAsync(createSpec("stock", 3)));
      awaitWithLeaderFailure(api.addColumnAsync("stock", Column.parse("note STRING")));
      TableInfo dropped = awaitWithLeaderFailure(api.dropTableAsync("stock"));

      assertThat(dropped.id()).isEqualTo(round + 1);
      assertThat(dropped.schema().getColumnCount()).isEqualTo(3);
    }
    assertThat(admin.listTableNames()).isEmpty();
    cluster.pollUntil(
        "the replicas are deleted",
        () -> cluster.getNodes().stream().allMatch(node -> node.listBuckets().isEmpty()));
  }

  @Test
  void rebuildsWipedReplicasFromSnapshot() {
    startCluster(1, 3);
    UUID uuid = admin.createTable("stock", 2).getInfo().uuid();
    var request =
        new AdminRpcs.AlterColumns(
            new UUID(1, 1),
            "stock",
            uuid,
            0,
            new SchemaChange.AddColumn(Column.parse("note STRING")));
    for (int change = 1;
        getLeader().findReplica(GroupIds.CONTROLLER).orElseThrow().getLogStartIndex() == 0;
        change++) {
      admin.call(
          AdminRpcs.SET_TABLE_OPTIONS,
          new AdminRpcs.SetTableOptions(
              new UUID(0, change),
              "stock",
              uuid,
              Long.MAX_VALUE,
              Map.of("retention", change + "d")));
      if (change == 950) {
        admin.call(AdminRpcs.ALTER_COLUMNS, request);
      }
    }

    for (SimulatedNode node : cluster.getNodes()) {
      node.replaceDisk(new MemoryDisk());
      node.start();
      cluster.awaitHealthy();
    }

    assertThat(admin.call(AdminRpcs.ALTER_COLUMNS, request).schema().getColumnCount()).isEqualTo(3);
    assertThat(admin.createTable("orders", 1).getInfo().id()).isEqualTo(2);
  }

  @Test
  void survivingReplicaAdoptsNewerMetadataOfOtherNodes() {
    startCluster(1, 6);
    cluster.getNode(3).kill();
    Table table = admin.createTable("stock", 1);
    admin.await(table.writeAsync(Write.upsert(Row.of("id", 1L))));
    simulation.runFor(Duration.ofSeconds(5));
    cluster.getNode(1).destroy();
    cluster.getNode(2).destroy();
    cluster.getNode(3).start();

    admin.call(AdminRpcs.REMOVE_NODE, new AdminRpcs.RemoveNode(1, true));
    admin.call(AdminRpcs.REMOVE_NODE, new AdminRpcs.RemoveNode(2, true));
    cluster.awaitHealthy();

    admin.createTable("orders", 4);
    assertThat(admin.listTableNames()).containsExactly("orders", "stock");
    assertThat(admin.await(table.lookupRowAsync(Row.of("id", 1L)))).isPresent();
    admin.waitForStatus(
        "the controller has three replicas",
        status -> status.nodes().stream().filter(NodeStatus::controller).count() == 3);
  }

  @Test
  void nodeFindsControllerThatMovedWhileItWasDown() {
    startCluster(1, 7);
    cluster.getNode(7).kill();
    for (int nodeId = 1; nodeId <= 3; nodeId++) {
      int drainedId = nodeId;
      admin.call(
          AdminRpcs.DRAIN_NODE,
          new AdminRpcs.DrainNode(new UUID(0, drainedId), drainedId, false, Long.MAX_VALUE));
      admin.waitForStatus(
          "the controller has moved", status -> !status.nodes().get(drainedId - 1).controller());
    }
    IntStream.rangeClosed(1, 2)
        .forEach(
            nodeId -> admin.call(AdminRpcs.REMOVE_NODE, new AdminRpcs.RemoveNode(nodeId, false)));

    cluster.getNode(7).start();

    admin.waitForStatus("node 7 is live", status -> status.nodes().getLast().live());
    assertThat(cluster.getNode(1).isRemoved()).isTrue();
  }

  @Test
  void reportsNodeThatCannotReadBlobStoreWithoutWrites() {
    startCluster(1, 3);
    simulation.runFor(Duration.ofSeconds(25));
    assertThat(admin.getStatus().problems()).as("a cluster without tables").isEmpty();
    admin.createTable("stock", 3);
    admin.waitForStatus("the table is ready", status -> status.health() == ClusterHealth.HEALTHY);

    cluster.getNode(2).mountBlobs(new MemoryFileIO());
    simulation.runFor(Duration.ofSeconds(25));

    ClusterStatus outageStatus = admin.getStatus();
    assertThat(outageStatus.health()).isEqualTo(ClusterHealth.DEGRADED);
    assertThat(outageStatus.problems())
        .singleElement()
        .satisfies(problem -> assertThat(problem.message()).contains("unreadable from node 2;"));
    cluster.getNode(2).mountBlobs(cluster.getBlobs());
    simulation.runFor(Duration.ofSeconds(5));
    assertThat(admin.getStatus().problems()).isEmpty();
  }

  @Test
  void staysHealthyWhileNewTableElectsLeaders() {
    startCluster(1, 3);
    admin.waitForStatus("all nodes are up", status -> status.health() == ClusterHealth.HEALTHY);
    var creation = admin.getClient().getAdmin().createTableAsync(createSpec("stock", 30));
    Set<Integer> startingCounts = new HashSet<>();

    cluster.pollUntil(
        "all buckets are healthy",
        () -> {
          ClusterStatus status = admin.getStatus();
          assertThat(status.problems()).isEmpty();
          assertThat(status.advice()).isEmpty();
          startingCounts.add(status.countBuckets(BucketHealth.STARTING));
          return status.countBuckets(BucketHealth.HEALTHY) == 30;
        });

    admin.await(creation);
    assertThat(startingCounts).anyMatch(count -> count > 0);
  }

  @Test
  void advisesStartBeforeResetForBucketWithoutSurvivor() {
    startCluster(1, 3);
    admin.await(
        admin.getClient().getAdmin().createTableAsync(createSpec("stock", 3).withReplicaCount(1)));
    admin.waitForStatus(
        "all buckets are healthy", status -> status.countBuckets(BucketHealth.HEALTHY) == 3);

    cluster.getNode(3).kill();

    admin.waitForStatus(
        "one bucket is unavailable", status -> status.countBuckets(BucketHealth.UNAVAILABLE) == 1);
    ClusterStatus status = admin.getStatus();
    assertThat(status.health()).isEqualTo(ClusterHealth.UNAVAILABLE);
    assertThat(status.problems().getFirst().tables()).containsExactly("stock");
    assertThat(status.advice().toString())
        .containsSubsequence("Start nodes [3]", "permanently lost", "--lost", "resets");
  }

  @Test
  void placesNoBucketOnNodeThatHasJustDied() {
    startCluster(1, 4);
    cluster.getNode(4).cutPower(true);

    admin.createTable("stock", 8);

    admin.waitForStatus(
        "all buckets are healthy", status -> status.countBuckets(BucketHealth.HEALTHY) == 8);
  }

  @Test
  void returnsLeadershipAfterRestartWithoutReportingUnavailableBuckets() {
    startCluster(1, 3);
    admin.createTable("stock", 30);
    cluster.awaitHealthy();
    cluster.getNode(2).stopGracefully();
    simulation.runFor(Duration.ofSeconds(5));
    assertThat(admin.getStatus().countBuckets(BucketHealth.UNDER_REPLICATED)).isEqualTo(30);

    cluster.getNode(2).start();

    cluster.pollUntil(
        "the leaders are even",
        () -> {
          ClusterStatus status = admin.getStatus();
          assertThat(status.warnings()).isEmpty();
          return status.nodes().stream().allMatch(node -> node.leaderCount() == 10);
        });
  }

  @Test
  void ignoresLateCopiesOfDrainRequests() {
    startCluster(1, 4);
    var drain = new AdminRpcs.DrainNode(new UUID(0, 1), 4, false, Long.MAX_VALUE);
    var cancel = new AdminRpcs.DrainNode(new UUID(0, 2), 4, true, Long.MAX_VALUE);
    admin.call(AdminRpcs.DRAIN_NODE, cancel);
    admin.call(AdminRpcs.DRAIN_NODE, drain);
    admin.call(AdminRpcs.DRAIN_NODE, cancel);
    assertThat(admin.getStatus().nodes().getLast().state()).isEqualTo(NodeState.DRAINING);

    admin.call(
        AdminRpcs.DRAIN_NODE, new AdminRpcs.DrainNode(new UUID(0, 3), 4, true, Long.MAX_VALUE));
    getLeader().kill();
    admin.call(AdminRpcs.DRAIN_NODE, drain);
    assertThat(admin.getStatus().nodes().getLast().state()).isEqualTo(NodeState.ACTIVE);
  }

  @Test
  void refusesFirstCopyOfDrainThatArrivesAfterItsCancellation() {
    startCluster(1, 4);
    long version =
        admin.call(AdminRpcs.GET_GENERATION, new AdminRpcs.GetGeneration("*", 0)).version();
    admin.call(AdminRpcs.DRAIN_NODE, new AdminRpcs.DrainNode(new UUID(0, 2), 4, true, version));

    assertThatThrownBy(
            () ->
                admin.call(
                    AdminRpcs.DRAIN_NODE,
                    new AdminRpcs.DrainNode(new UUID(0, 1), 4, false, version)))
        .hasMessageContaining("another call has changed node 4");
  }

  /** The pause begins before the request arrives, or during the probe of the nodes. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void createsTableDespitePauseOfAllNodes(long seed) {
    startCluster(seed, 3);
    admin.createTable("first", 1);
    for (int index = 0; index < 20; index++) {
      CompletableFuture<TableInfo> creation =
          admin.getClient().getAdmin().createTableAsync(createSpec("stock" + index, 1));
      simulation.runFor(Duration.ofNanos(index * 200_000L));

      cluster.getNodes().forEach(node -> node.getProcess().pause());
      simulation.runFor(Duration.ofSeconds(4));
      cluster.getNodes().forEach(node -> node.getProcess().resume());

      assertThat(admin.await(creation).replicaCount()).isEqualTo(3);
      cluster.awaitHealthy();
    }
  }

  @Test
  void namesCauseOfRefusedRequests() {
    startCluster(1, 3);
    admin.createTable("stock", 1);
    Admin api = admin.getClient().getAdmin();

    assertThatThrownBy(() -> admin.createTable("STOCK", 1))
        .hasMessageContaining("table 'stock' already exists");
    assertThatThrownBy(() -> admin.createTable("stock_changelog", 1))
        .hasMessageContaining("reserved suffix");
    assertThatThrownBy(
            () -> admin.await(api.createTableAsync(createSpec("orders", 1).withReplicaCount(5))))
        .hasMessageContaining("needs 5 running storage nodes");
    assertThatThrownBy(
            () ->
                admin.await(
                    api.createTableAsync(createSpec("orders", 1).withOptions(Map.of("age", "1d")))))
        .hasMessageContaining("unknown table option 'age'");
    assertThatThrownBy(() -> admin.await(api.dropTableAsync("orders")))
        .hasMessageContaining("table 'orders' does not exist");
    assertThatThrownBy(() -> admin.call(AdminRpcs.REMOVE_NODE, new AdminRpcs.RemoveNode(2, false)))
        .hasMessageContaining("drain it first");
    assertThatThrownBy(
            () ->
                admin.call(
                    AdminRpcs.DRAIN_NODE,
                    new AdminRpcs.DrainNode(new UUID(0, 9), 9, false, Long.MAX_VALUE)))
        .hasMessageContaining("node 9 is not a member");
    assertThat(admin.listTableNames()).containsExactly("stock");
  }

  private void startCluster(long seed, int nodeCount) {
    simulation = new Simulation(seed);
    cluster = new SimulatedCluster(simulation, nodeCount, Map.of());
    admin = new SimulatedAdmin(cluster);
  }

  private SimulatedNode getLeader() {
    return cluster.findLeader(GroupIds.CONTROLLER).orElseThrow();
  }

  /** Fails the leader at a random step of the call in progress, and restarts it afterwards. */
  private TableInfo awaitWithLeaderFailure(CompletableFuture<TableInfo> call) {
    SimulatedNode leader = getLeader();
    simulation.runFor(Duration.ofNanos(simulation.getRandom().nextLong(10_000_000)));
    if (simulation.getRandom().nextBoolean()) {
      leader.kill();
    } else {
      leader.cutPower(true);
    }
    TableInfo result = admin.await(call);
    leader.start();
    cluster.awaitHealthy();
    return result;
  }
}
