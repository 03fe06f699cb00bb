package io.lodestar.testkit.simulation.controller;

import static io.lodestar.client.internal.ClientInternals.getContext;
import static io.lodestar.testkit.simulation.controller.SimulatedAdmin.createSpec;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.lodestar.client.Admin;
import io.lodestar.client.Lodestar;
import io.lodestar.client.Row;
import io.lodestar.client.Table;
import io.lodestar.client.Write;
import io.lodestar.client.WriteResult;
import io.lodestar.core.admin.AdminRpcs;
import io.lodestar.core.admin.DroppedTable;
import io.lodestar.core.history.HistoryRpcs;
import io.lodestar.core.metadata.TableInfo;
import io.lodestar.core.schema.Column;
import io.lodestar.history.blob.MemoryFileIO;
import io.lodestar.history.metadata.HistoryStore;
import io.lodestar.server.bucket.Bucket;
import io.lodestar.server.shard.Shard;
import io.lodestar.storage.disk.MemoryDisk;
import io.lodestar.storage.index.ShardIndex;
import io.lodestar.testkit.simulation.Simulation;
import io.lodestar.testkit.simulation.cluster.SimulatedCluster;
import io.lodestar.testkit.simulation.cluster.SimulatedNode;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Drops during faults, and what becomes of the name and of the rows. */
class DropScenarioTest {
  private static final String NAME = "stock";
  private static final Duration SHORT_TIMEOUT = Duration.ofSeconds(10);

  private Simulation simulation;
  private SimulatedCluster cluster;
  private SimulatedAdmin admin;
  private Admin api;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void nameStaysTakenWhilePartitionedBucketCanCommit(boolean purge) {
    startCluster(5, Map.of());
    Table table = admin.createTable(NAME, 10);
    cluster.awaitHealthy();
    List<String> majority = List.of("node1", "node2", "node3");
    simulation.getNetwork().partition("node4", majority);
    simulation.getNetwork().partition("node5", majority);
    Admin operator = startClient(1).getAdmin();

    assertFails(
        purge ? operator.dropAndPurgeTableAsync(NAME) : operator.dropTableAsync(NAME), "has begun");
    assertFails(operator.createTableAsync(createSpec(NAME, 1)), "still being dropped");
    Table minorityTable = admin.await(startClient(4).openTableAsync(NAME));
    var writes = LongStream.range(0, 50).mapToObj(key -> writeKey(minorityTable, key)).toList();
    simulation.runFor(SHORT_TIMEOUT.multipliedBy(2));
    long[] acknowledgedKeys =
        LongStream.range(0, 50)
            .filter(key -> !writes.get((int) key).isCompletedExceptionally())
            .toArray();
    assertThat(acknowledgedKeys).isNotEmpty();
    assertThat(listStates()).isEqualTo(purge ? List.of() : List.of(DroppedTable.State.FENCING));

    simulation.getNetwork().heal();
    awaitRemoval(table);
    assertThat(countKeys(admin.createTable(NAME, 1), LongStream.range(0, 50))).isZero();
    if (!purge) {
      assertThat(countKeys(restoreTable(table), LongStream.of(acknowledgedKeys)))
          .isEqualTo(acknowledgedKeys.length);
    }
  }

  @Test
  void openThroughOutdatedNodeFindsTheNewTable() {
    startCluster(4, Map.of());
    Table oldTable = createTableWithKeys(4);
    cluster.partitionFromNodes(cluster.getNode(4));
    admin.await(api.dropTableAsync(NAME));
    TableInfo expected = admin.createTable(NAME, 2).getInfo();

    assertThat(admin.await(startClient(4).openTableAsync(NAME)).getInfo()).isEqualTo(expected);
    assertFails(writeKey(oldTable, 1), "was dropped");
  }

  @Test
  void openWithoutControllerNeedsOneServingBucket() {
    startCluster(5, Map.of());
    Table table = createTableWithKeys(10);
    cluster.getNode(1).kill();
    cluster.getNode(2).kill();
    assertThat(admin.await(startClient(4).openTableAsync(NAME)).getInfo())
        .isEqualTo(table.getInfo());

    cluster.getNode(3).kill();
    cluster.getNode(5).kill();
    assertFails(startClient(4).openTableAsync(NAME), "nor a bucket's leader confirmed");
  }

  @Test
  void writeThatWaitsForAnElectionIsNotLoggedBehindTheFence() {
    startCluster(3, Map.of("balance.enabled", "false"));
    Table table = createTableWithUntieredKeys();
    long groupId = table.getInfo().getGroupId(0);
    SimulatedNode leader = cluster.findLeader(groupId).orElseThrow();
    List<SimulatedNode> followers =
        cluster.getNodes().stream().filter(node -> !node.equals(leader)).toList();
    followers.forEach(node -> failWrites(node, "metadata"));
    simulation.runFor(Duration.ofSeconds(1));
    long fenceIndex = leader.findReplica(groupId).orElseThrow().getLastIndex() + 1;
    api.dropTableAsync(NAME);
    simulation.runUntil(
        "the followers have the fence",
        SimulatedCluster.TIMEOUT,
        () ->
            followers.stream()
                .allMatch(
                    node -> node.findReplica(groupId).orElseThrow().getLastIndex() == fenceIndex));

    leader.kill();
    // The election lasts until the write has arrived.
    followers.forEach(node -> node.getHost().setIoLatency(Duration.ofMillis(15)));
    CompletableFuture<WriteResult> write = writeKey(table, 21);
    simulation.runFor(Duration.ofSeconds(1));

    assertThat(followers).allMatch(node -> node.listBuckets().getFirst().isDropped());
    assertThat(followers).allMatch(node -> node.listBuckets().getFirst().getEndOffset() == 21);
    // Only the new leader's first entry follows the fence, and its evaluator has not taken the
    // write.
    assertThat(followers)
        .allMatch(node -> node.findReplica(groupId).orElseThrow().getLastIndex() == fenceIndex + 1);
    simulation.runUntil(
        "no node holds the write", Duration.ofMillis(100), () -> cluster.countRequestBytes() == 0);
    leader.start();
    assertFails(write, "was dropped");
  }

  @Test
  void fenceStopsRestartedLeaderWhoseNodeMissedTheDrop() {
    startCluster(3, Map.of("balance.enabled", "false"));
    Table table = createTableWithUntieredKeys();
    long groupId = table.getInfo().getGroupId(0);
    SimulatedNode leader = cluster.findLeader(groupId).orElseThrow();
    SimulatedNode outdated = cluster.getNode(leader.getId() % 3 + 1);
    failWrites(outdated, "metadata");
    admin.await(api.dropTableAsync(NAME));
    outdated.stopGracefully();
    simulation.runFor(SHORT_TIMEOUT);
    outdated.start();
    cluster.pollUntil(
        "the outdated node leads",
        () -> {
          leader.findReplica(groupId).orElseThrow().transferLeadership(outdated.getId());
          return cluster.findLeader(groupId).equals(Optional.of(outdated));
        });

    assertThat(outdated.findMetadata().orElseThrow().findTable(NAME)).isNotNull();
    assertThat(outdated.listBuckets())
        .singleElement()
        .matches(bucket -> bucket.isDropCommitted() && bucket.isDropped());
    assertFails(startClient(outdated.getId()).openTableAsync(NAME), "does not exist");
    assertFails(table.lookupRowAsync(Row.of("id", 1L)), "was dropped");
  }

  @Test
  void survivorWithoutFenceStartsNoEpochUntilItKnowsOfTheDrop() {
    startCluster(7, Map.of("controller.replicas", "7"));
    cluster.pollUntil("every node runs the controller", () -> cluster.isFullyReplicated(7));
    createTableWithUntieredKeys();
    List<SimulatedNode> hosts =
        cluster.getNodes().stream().filter(node -> !node.listBuckets().isEmpty()).toList();
    SimulatedNode survivor = hosts.getLast();
    survivor.kill();
    admin.await(api.dropTableAsync(NAME));
    hosts.subList(0, 2).forEach(SimulatedNode::destroy);
    failWrites(survivor, "metadata");
    survivor.start();
    simulation.runFor(SHORT_TIMEOUT);
    // As after a declaration through a node that has not learned of the drop either.
    Shard shard = survivor.getNode().getShards().getFirst();
    shard
        .getLoop()
        .execute(
            () ->
                shard
                    .getReplicaHost()
                    .setLostNodes(Set.of(hosts.get(0).getId(), hosts.get(1).getId())));
    simulation.runFor(SHORT_TIMEOUT);

    Bucket bucket = survivor.listBuckets().getFirst();
    assertThat(bucket.getReplica().isLeader()).isTrue();
    assertThat(bucket.isLeader()).isFalse();
    survivor.setDiskFault(MemoryDisk.FaultInjector.NONE);
    cluster.pollUntil("the new epoch has a fence", bucket::isDropCommitted);
  }

  @Test
  void dropOnFullWalDuringBlobOutageLosesNothing() {
    startCluster(3, Map.of("wal.max-size", "1MiB"));
    Table table = admin.createTable(NAME, 2);
    cluster.getBlobs().setFaultInjector((_, _) -> true);
    long keyCount = writeUntilRefused();
    assertThat(cluster.getNodes())
        .allMatch(node -> node.getNode().getShards().getFirst().getWal().isFull());

    admin.await(api.dropTableAsync(NAME));
    TableInfo successor = admin.createTable(NAME, 1).getInfo();
    assertThat(admin.await(api.listTablesAsync())).containsExactly(successor);
    cluster.getNodes().forEach(node -> node.cutPower(true));
    cluster.getNodes().forEach(SimulatedNode::start);
    assertThat(listStates()).containsExactly(DroppedTable.State.TIERING);

    simulation.schedule(SHORT_TIMEOUT, () -> cluster.getBlobs().setFaultInjector((_, _) -> false));
    assertThat(countKeys(restoreTable(table), LongStream.range(0, keyCount))).isEqualTo(keyCount);
  }

  @Test
  void dropRemovesTableWhoseIndexCannotBeFlushed() {
    startCluster(3, Map.of("index.memory", "512KiB"));
    Table table = admin.createTable(NAME, 2);
    cluster.awaitHealthy();
    cluster.getNodes().forEach(node -> failWrites(node, "/index/"));
    long keyCount = writeUntilRefused();

    admin.await(api.dropTableAsync(NAME));
    awaitRemoval(table);

    cluster.getNodes().forEach(node -> node.setDiskFault(MemoryDisk.FaultInjector.NONE));
    assertThat(countKeys(restoreTable(table), LongStream.range(0, keyCount))).isEqualTo(keyCount);
  }

  @Test
  void followersWithoutFreeSpaceAppendTheFence() {
    startCluster(3, Map.of("index.memory", "64MiB"));
    createTableWithUntieredKeys();
    cluster
        .getNodes()
        .forEach(node -> node.getDisk().setCapacityBytes(node.getDisk().getUsedBytes() + 20_000));
    writeUntilRefused();

    admin.await(api.dropTableAsync(NAME));

    assertThat(listStates()).containsExactly(DroppedTable.State.TIERING);
  }

  @Test
  void dropCompletesOnceBucketIsDeclaredLost() {
    startCluster(3, Map.of());
    admin.await(api.createTableAsync(createSpec(NAME, 3).withReplicaCount(1)));
    cluster.awaitHealthy();
    cluster.getNode(3).destroy();
    assertFails(startClient(1).getAdmin().dropTableAsync(NAME), "1 more of its buckets");

    admin.call(AdminRpcs.REMOVE_NODE, new AdminRpcs.RemoveNode(3, true));

    cluster.pollUntil(
        "the drop completes", () -> listStates().contains(DroppedTable.State.RESTORABLE));
  }

  @Test
  void droppedTableExpiresByElapsedTimeAcrossRestartsAndClockJumps() {
    startCluster(
        3,
        Map.of(
            "history.drop-retention",
            "100s",
            "history.plan-lifetime",
            "5s",
            "controller.snapshot-entries",
            "3"));
    Table table = createTableWithKeys(2);
    admin.await(api.dropTableAsync(NAME));
    simulation.runFor(Duration.ofSeconds(50));
    for (SimulatedNode node : cluster.getNodes()) {
      node.getHost().setClockOffset(Duration.ofDays(30));
      node.kill();
      node.start();
    }
    simulation.runFor(Duration.ofSeconds(45));
    assertThat(countKeys(restoreTable(table), LongStream.range(0, 20))).isEqualTo(20);
    assertThat(listObjects(table)).isNotEmpty();

    simulation.runFor(Duration.ofSeconds(30));

    assertThat(listStates()).isEmpty();
    assertThat(listObjects(table)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void purgeDeletesOnlyTheDroppedTable(boolean isTiered) {
    startCluster(3, Map.of("history.plan-lifetime", "20s"));
    Table table = isTiered ? createTableWithKeys(1) : createTableWithUntieredKeys();
    admin.await(api.dropTableAsync(NAME));
    Table successor = createTableWithKeys(1);
    admin.call(AdminRpcs.PURGE_TABLE, new AdminRpcs.PurgeTable(NAME, successor.getInfo().uuid()));
    admin.call(AdminRpcs.PURGE_TABLE, new AdminRpcs.PurgeTable("other", table.getInfo().uuid()));
    assertThat(listStates())
        .containsExactly(isTiered ? DroppedTable.State.RESTORABLE : DroppedTable.State.TIERING);

    admin.call(AdminRpcs.PURGE_TABLE, new AdminRpcs.PurgeTable(NAME, table.getInfo().uuid()));

    assertThat(listStates()).isEmpty();
    awaitRemoval(table);
    cluster.getBlobs().setFaultInjector((_, _) -> false);
    assertThatThrownBy(() -> restoreTable(table)).hasMessageContaining("no history");
    assertThat(listObjects(table))
        .isNotEmpty()
        .noneMatch(name -> name.toString().startsWith("commits/"));
    simulation.runFor(Duration.ofSeconds(21));
    assertThat(listObjects(table)).isEmpty();
    assertThat(countKeys(successor, LongStream.range(0, 20))).isEqualTo(20);
  }

  @Test
  void restoreSucceedsIfItsEarlierAttemptCreatesTheTableFirst() {
    startCluster(3, Map.of());
    TableInfo source = createTableWithUntieredKeys().getInfo();
    admin.await(api.dropTableAsync(NAME));
    var request =
        new HistoryRpcs.RestoreTable(
            new UUID(7, 0),
            NAME,
            NAME,
            Long.MAX_VALUE,
            0,
            Long.MAX_VALUE,
            false,
            false,
            null,
            false,
            null);
    assertThat(admin.call(HistoryRpcs.RESTORE_TABLE, request).table()).isNull();

    TableInfo expected =
        admin.call(
            AdminRpcs.CREATE_TABLE,
            new AdminRpcs.CreateTable(
                new UUID(7, 1), NAME, source.schema(), 1, 3, Map.of(), Long.MAX_VALUE));
    cluster.getBlobs().setFaultInjector((_, _) -> false);
    simulation.runFor(SHORT_TIMEOUT);

    assertThat(admin.call(HistoryRpcs.RESTORE_TABLE, request).table()).isEqualTo(expected);
  }

  @Test
  void restoreThatLosesTheControllerHasUnknownOutcome() {
    startCluster(4, Map.of());
    createTableWithUntieredKeys();
    admin.await(api.dropTableAsync(NAME));
    var restore = startClient(4).getAdmin().restoreTableAsync(NAME, NAME, null, 0);
    simulation.runFor(Duration.ofMillis(100));
    cluster.getNodes().forEach(SimulatedNode::kill);

    assertFails(restore, "the restore may still complete");
  }

  @Test
  void controllerResumesDropThatOnlyBucketsRemember() {
    startCluster(3, Map.of());
    Table table = createTableWithKeys(2);
    long groupId = table.getInfo().getGroupId(0);
    Shard shard = cluster.findLeader(groupId).orElseThrow().getNode().getShards().getFirst();
    // As after a forced recovery of the controller that lost the mark.
    shard.getLoop().execute(() -> shard.findBucket(groupId).markDropped());

    awaitRemoval(table);

    assertThat(countKeys(restoreTable(table), LongStream.range(0, 20))).isEqualTo(20);
  }

  @Test
  void purgeNeedsNoLeaderIfAllHostsKnowOfIt() {
    startCluster(3, Map.of());
    Table table = createTableWithKeys(1);
    cluster.getNodes().forEach(node -> failWrites(node, "shard"));
    assertFails(startClient(1).getAdmin().dropTableAsync(NAME), "has begun");

    admin.await(api.dropAndPurgeTableAsync(NAME));

    awaitRemoval(table);
  }

  @Test
  void hostThatForgetsAnUnfencedPurgeLearnsOfItFromItsVoters() {
    startCluster(3, Map.of());
    Table table = createTableWithKeys(1);
    long groupId = table.getInfo().getGroupId(0);
    SimulatedNode host = cluster.findLeader(groupId).orElseThrow();
    // An uncommitted write gives this host the longest log.
    cluster.partitionFromNodes(host);
    writeKey(table, 20);
    simulation.runFor(Duration.ofMillis(100));
    List<SimulatedNode> peers =
        cluster.getNodes().stream().filter(node -> !node.equals(host)).toList();
    peers.forEach(cluster::partitionFromNodes);
    host.kill();
    // As if every host had stored the mark, and one had returned with an older disk.
    for (SimulatedNode peer : peers) {
      Shard shard = peer.getNode().getShards().getFirst();
      shard.getLoop().execute(() -> shard.findBucket(groupId).markDropped());
    }
    simulation.runFor(Duration.ofSeconds(2));
    simulation.getNetwork().resetConnections(host.getHostName(), 1);
    simulation.getNetwork().heal();
    simulation
        .getNetwork()
        .partition(peers.getFirst().getHostName(), List.of(peers.getLast().getHostName()));
    host.start();

    assertThatThrownBy(() -> admin.await(writeKey(table, 21))).hasMessageContaining("dropped");
  }

  @Test
  void listThroughOutdatedNodeLacksTheDroppedTable() {
    startCluster(4, Map.of());
    createTableWithKeys(4);
    cluster.partitionFromNodes(cluster.getNode(4));
    admin.await(api.dropTableAsync(NAME));

    assertThat(admin.await(startClient(4).getAdmin().listTablesAsync())).isEmpty();
  }

  @Test
  void outdatedNodeRefusesTheHistoryOfADroppedTable() {
    startCluster(4, Map.of());
    var reference = HistoryRpcs.TableReference.of(createTableWithKeys(4).getInfo());
    cluster.partitionFromNodes(cluster.getNode(4));
    admin.await(api.dropTableAsync(NAME));

    assertFails(getContext(startClient(4)).call(HistoryRpcs.GET_OFFSETS, reference), "dropped");
  }

  /** The nodes have cached the table's first commit, which has no rows and needs no file. */
  @ParameterizedTest
  @ValueSource(ints = {0, 60})
  void purgedTableIsNotRestoredFromCachedMetadata(int delaySeconds) {
    startCluster(3, Map.of("tiering.interval", "30s", "history.plan-lifetime", "20s"));
    Table table = admin.createTable(NAME, 1);
    simulation.runFor(Duration.ofSeconds(20));
    for (SimulatedNode node : cluster.getNodes()) {
      admin.await(
          getContext(startClient(node.getId()))
              .call(HistoryRpcs.GET_OFFSETS, HistoryRpcs.TableReference.of(table.getInfo())));
    }
    admin.await(writeKey(table, 1));
    admin.await(api.dropAndPurgeTableAsync(NAME));
    simulation.runFor(Duration.ofSeconds(delaySeconds));

    assertThatThrownBy(() -> restoreTable(table)).hasMessageContaining("no history");
  }

  @Test
  void wipedReplicaRebuildsNoIndexOfADroppedTable() {
    startCluster(3, Map.of("wal.retained-size", "0"));
    admin.createTable(NAME, 1);
    admin.await(api.addColumnAsync(NAME, Column.parse("note STRING")));
    Table table = admin.await(admin.getClient().openTableAsync(NAME));
    for (long key = 0; key < 100; key++) {
      admin.await(
          table.writeAsync(Write.upsert(Row.of("id", key).withValue("note", "n".repeat(4000)))));
    }
    simulation.runFor(SHORT_TIMEOUT);
    cluster
        .getBlobs()
        .setFaultInjector(
            (operation, location) ->
                operation == MemoryFileIO.Operation.WRITE && location.endsWith(".parquet"));
    admin.await(writeKey(table, 100));
    admin.await(api.dropTableAsync(NAME));

    SimulatedNode node = cluster.getNode(3);
    node.replaceDisk(new MemoryDisk());
    node.start();
    cluster.pollUntil(
        "the replica has the fence",
        () -> node.listBuckets().stream().anyMatch(Bucket::isDropCommitted));
    simulation.runFor(SHORT_TIMEOUT);

    ShardIndex index = node.getNode().getShards().getFirst().getIndex();
    node.getNode().getShards().getFirst().getLoop().execute(() -> index.flush(() -> {}));
    simulation.runFor(SHORT_TIMEOUT);
    assertThat(index.getStatistics().flushedBytes()).isZero();
  }

  private void startCluster(int nodeCount, Map<String, String> settings) {
    simulation = new Simulation(1);
    cluster = new SimulatedCluster(simulation, nodeCount, settings);
    admin = new SimulatedAdmin(cluster);
    api = admin.getClient().getAdmin();
  }

  private Lodestar startClient(int firstNodeId) {
    return cluster.startClient(SHORT_TIMEOUT, cluster.getNode(firstNodeId)).client();
  }

  private Table createTableWithKeys(int bucketCount) {
    Table table = admin.createTable(NAME, bucketCount);
    LongStream.range(0, 20).forEach(key -> admin.await(writeKey(table, key)));
    simulation.runFor(Duration.ofSeconds(3));
    return table;
  }

  /** The blob outage keeps the replicas in existence after a drop. */
  @CanIgnoreReturnValue
  private Table createTableWithUntieredKeys() {
    Table table = createTableWithKeys(1);
    cluster.getBlobs().setFaultInjector((_, location) -> location.endsWith(".parquet"));
    admin.await(writeKey(table, 20));
    return table;
  }

  /** Returns the number of acknowledged keys. */
  @CanIgnoreReturnValue
  private long writeUntilRefused() {
    admin.await(api.addColumnAsync(NAME, Column.parse("note STRING")));
    Table table = admin.await(startClient(1).openTableAsync(NAME));
    for (long key = 0; key < 10_000; key++) {
      var write =
          table.writeAsync(Write.upsert(Row.of("id", key).withValue("note", "n".repeat(4000))));
      if (admin.await(write.handle((_, failure) -> failure != null))) {
        return key;
      }
    }
    throw new AssertionError("no write was refused");
  }

  private static void failWrites(SimulatedNode node, String pathPart) {
    node.setDiskFault(
        (operation, path) -> {
          if (operation == MemoryDisk.Operation.WRITE && path.toString().contains(pathPart)) {
            throw new IOException("No space left on device: " + path);
          }
        });
  }

  private static CompletableFuture<WriteResult> writeKey(Table table, long key) {
    return table.writeAsync(Write.upsert(Row.of("id", key)));
  }

  private long countKeys(Table table, LongStream keys) {
    return keys.filter(key -> admin.await(table.lookupRowAsync(Row.of("id", key))).isPresent())
        .count();
  }

  private Table restoreTable(Table source) {
    admin.await(api.restoreTableAsync("restored", source.getInfo().uuid().toString(), null, 0));
    return admin.await(admin.getClient().openTableAsync("restored"));
  }

  private List<DroppedTable.State> listStates() {
    return admin.await(api.listDroppedTablesAsync()).stream().map(DroppedTable::state).toList();
  }

  private Iterable<?> listObjects(Table table) {
    return new HistoryStore(cluster.getBlobs().openStore(), 0)
        .getTable(table.getInfo().uuid())
        .listAll();
  }

  private void awaitRemoval(Table table) {
    cluster.pollUntil(
        "the replicas are deleted",
        () ->
            cluster.getNodes().stream()
                .flatMap(node -> node.listBuckets().stream())
                .noneMatch(bucket -> bucket.getTable().id() == table.getInfo().id()));
  }

  private void assertFails(CompletableFuture<?> call, String expectedMessage) {
    assertThatThrownBy(() -> admin.await(call)).hasMessageContaining(expectedMessage);
  }
}
