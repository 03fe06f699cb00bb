package io.lodestar.testkit.simulation.fault;

import static io.lodestar.client.internal.ClientInternals.getContext;
import static io.lodestar.testkit.simulation.fault.Scenario.KEY;
import static org.assertj.core.api.Assertions.assertThat;

import io.lodestar.client.Lodestar;
import io.lodestar.client.Table;
import io.lodestar.client.TableSpec;
import io.lodestar.core.admin.AdminRpcs;
import io.lodestar.core.admin.ClusterStatus;
import io.lodestar.core.admin.DroppedTable;
import io.lodestar.core.metadata.GroupIds;
import io.lodestar.core.metadata.TableInfo;
import io.lodestar.core.protocol.FrameType;
import io.lodestar.core.rpc.Empty;
import io.lodestar.core.schema.Column;
import io.lodestar.core.schema.Schema;
import io.lodestar.history.blob.MemoryFileIO;
import io.lodestar.server.context.NodeContext;
import io.lodestar.server.replication.Replica;
import io.lodestar.testkit.simulation.Simulation;
import io.lodestar.testkit.simulation.cluster.AuditChecker;
import io.lodestar.testkit.simulation.cluster.RecordingClient;
import io.lodestar.testkit.simulation.cluster.SimulatedCluster;
import io.lodestar.testkit.simulation.cluster.SimulatedNode;
import io.lodestar.testkit.simulation.cluster.Workload;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Recovery after an operator has declared nodes lost. */
class LostNodeScenarioTest {
  @Test
  void declaringNodeLostEndsTheWaitOfRebootedReplica() {
    var scenario = new Scenario(5, 3, Map.of());
    SimulatedNode lost = scenario.awaitLeader();
    SimulatedNode rebooted = scenario.listFollowers().getFirst();
    scenario.workload.allowEpochChange();
    scenario.await(scenario.client.write(Scenario.setStock(KEY, 5)));
    lost.destroy();
    rebooted.cutPower(false);
    rebooted.start();
    scenario.runMillis(10_000);

    assertThat(scenario.cluster.findLeader(scenario.groupId)).isEmpty();
    var context = getContext(scenario.workload.getAdminClient());
    ClusterStatus status =
        scenario.await(context.call(AdminRpcs.GET_CLUSTER_STATUS, Empty.INSTANCE));
    assertThat(status.warnings()).anyMatch(warning -> warning.contains("--lost"));
    scenario.await(
        context.call(AdminRpcs.REMOVE_NODE, new AdminRpcs.RemoveNode(lost.getId(), true)));
    assertThat(scenario.readStock(scenario.client)).isEqualTo(5);
    scenario.cluster.addNode();
    scenario.runMillis(10_000);
    scenario.verify();
  }

  @Test
  void soleSurvivorRecoversColumnsAndRowsFromHistory() {
    var scenario = new Scenario(12);
    scenario.stopLoad();
    SimulatedNode survivor = scenario.cluster.getNode(3);
    scenario.cluster.partitionFromNodes(survivor);
    Lodestar admin = scenario.workload.getAdminClient();
    String table = scenario.workload.getTable().name();
    scenario.await(admin.getAdmin().addColumnAsync(table, Column.parse("price INT")));
    scenario.await(scenario.client.write(Scenario.setStock(KEY, 5)));
    scenario.runMillis(8000);

    loseOtherNodes(scenario, survivor);

    RecordingClient client = scenario.workload.addClient(SimulatedCluster.TIMEOUT);
    assertThat(client.getTable().getSchema().getColumnIndex("price")).isEqualTo(5);
    assertThat(scenario.readStock(client)).isEqualTo(5);
    replaceNodesAndVerify(scenario);
  }

  @Test
  void columnThatOnlySurvivingLogHoldsIsRestored() {
    var scenario =
        new Scenario(16, 3, Map.of("tiering.interval", "20s", "balance.enabled", "false"));
    scenario.stopLoad();
    SimulatedNode controller = scenario.cluster.findLeader(GroupIds.CONTROLLER).orElseThrow();
    SimulatedNode leader = scenario.cluster.getNode(controller.getId() % 3 + 1);
    SimulatedNode survivor = scenario.cluster.getNode(leader.getId() % 3 + 1);
    scenario.makeLeader(leader);
    // History must not learn of the column, and the survivor only through the bucket's log.
    scenario.cluster.getBlobs().setFaultInjector((_, _) -> true);
    scenario.network.partition(survivor.getHostName(), List.of(controller.getHostName()));
    String name = scenario.workload.getTable().name();
    // This client is discarded with the lost nodes, so it cannot retry the call.
    scenario.client.getClient().client().getAdmin().addColumnAsync(name, Column.parse("price INT"));
    scenario.runMillis(100);
    Table table = scenario.otherClient.getTable();
    scenario.await(getContext(table).refreshInfo());
    scenario.await(scenario.otherClient.write(Scenario.setStock(KEY, 5)));
    scenario.runMillis(100);
    assertThat(
            survivor.findMetadata().orElseThrow().getTable(name).info().schema().getColumnCount())
        .isEqualTo(5);
    assertThat(survivor.listBuckets())
        .anyMatch(bucket -> bucket.getTable().schema().getColumnCount() == 6);
    scenario.cluster.getBlobs().setFaultInjector(MemoryFileIO.FaultInjector.NONE);

    loseOtherNodes(scenario, survivor);

    RecordingClient client = scenario.workload.addClient(SimulatedCluster.TIMEOUT);
    assertThat(client.getTable().getSchema().getColumnIndex("price")).isEqualTo(5);
    assertThat(scenario.readStock(client)).isEqualTo(5);
    replaceNodesAndVerify(scenario);
  }

  /** After all clocks have been ahead, the entries of both branches have the same timestamp. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void uncommittedTailGivesWayToHistoryOfTheSameLength(boolean clockWasAhead) {
    var scenario = new Scenario(13, 3, Map.of("wal.retained-size", "0"));
    scenario.stopLoad();
    scenario.runMillis(1000);
    SimulatedNode survivor = scenario.awaitLeader();
    if (clockWasAhead) {
      for (Duration offset : List.of(Duration.ofHours(1), Duration.ZERO)) {
        scenario.cluster.getNodes().forEach(node -> node.getHost().setClockOffset(offset));
        scenario.runMillis(3000);
        scenario.measureWrite();
      }
    }
    scenario.cluster.partitionFromNodes(survivor);
    scenario.client.write(Scenario.setStock(KEY, 1));
    scenario.runMillis(100);
    scenario.client.getClient().process().kill();
    scenario.await(scenario.otherClient.write(Scenario.setStock(KEY, 5)));
    // The survivor tracks the tiered offset only while it has untiered changes of its own.
    scenario.runMillis(8000);

    // Failed writes delay the new epoch, while the survivor can still read how far history reaches.
    MemoryFileIO blobs = scenario.cluster.getBlobs();
    blobs.setFaultInjector((operation, _) -> operation == MemoryFileIO.Operation.WRITE);
    loseOtherNodes(scenario, survivor);
    blobs.setFaultInjector(MemoryFileIO.FaultInjector.NONE);

    assertThat(scenario.readStock(scenario.workload.addClient(SimulatedCluster.TIMEOUT)))
        .isEqualTo(5);
    replaceNodesAndVerify(scenario);
  }

  @Test
  void auditIgnoresUncommittedTailUntilTheEpochStarts() {
    var scenario = new Scenario(13, 3, Map.of("audit.interval", AuditChecker.INTERVAL));
    var audits = new AuditChecker(scenario.cluster);
    scenario.stopLoad();
    scenario.runMillis(1000);
    SimulatedNode survivor = scenario.awaitLeader();
    scenario.cluster.partitionFromNodes(survivor);
    scenario.client.write(Scenario.setStock(KEY, 1));
    scenario.runMillis(100);
    scenario.client.getClient().process().kill();
    scenario.await(scenario.otherClient.write(Scenario.setStock(KEY, 5)));
    // The tail has the first attempt of that write too, so history needs a second change.
    scenario.await(scenario.otherClient.write(Scenario.setStock(KEY, 7)));
    scenario.runMillis(8000);

    // The outage delays the new epoch, while the index has the tail.
    MemoryFileIO blobs = scenario.cluster.getBlobs();
    blobs.setFaultInjector((_, _) -> true);
    loseOtherNodes(scenario, survivor);
    scenario.runMillis(10_000);
    blobs.setFaultInjector(MemoryFileIO.FaultInjector.NONE);

    audits.verifyAndStop();
    replaceNodesAndVerify(scenario);
  }

  @Test
  void survivorDistributesThePlacementOfALearnerThatTheLostLeaderSentToNoNode() {
    var scenario = new Scenario(19, 4, Map.of("balance.enabled", "false"));
    scenario.stopLoad();
    SimulatedNode leader = scenario.cluster.findLeader(GroupIds.CONTROLLER).orElseThrow();
    List<SimulatedNode> followers =
        scenario.cluster.listVoters(GroupIds.CONTROLLER).stream()
            .filter(node -> !node.equals(leader))
            .toList();
    SimulatedNode drained = followers.getFirst();
    SimulatedNode survivor = followers.getLast();
    var drain = new AdminRpcs.DrainNode(new UUID(0, 1), drained.getId(), false, Long.MAX_VALUE);
    scenario.await(
        getContext(scenario.workload.getAdminClient()).call(AdminRpcs.DRAIN_NODE, drain));
    // The leader replicates its log, but its answers to heartbeats do not arrive.
    leader
        .getHost()
        .setFrameDelay(frame -> frame[0] == FrameType.RPC_RESPONSE ? TimeUnit.HOURS.toNanos(1) : 0);
    Replica replica = survivor.findReplica(GroupIds.CONTROLLER).orElseThrow();
    scenario.simulation.runUntil(
        "the survivor knows the learner",
        SimulatedCluster.TIMEOUT,
        () -> !replica.getCommittedConfiguration().learners().isEmpty());
    SimulatedNode learner =
        scenario.cluster.getNode(replica.getCommittedConfiguration().learners().getFirst());
    assertThat(learner.findReplica(GroupIds.CONTROLLER)).isEmpty();

    loseNodes(scenario, List.of(leader, drained), List.of(survivor));

    assertThat(scenario.cluster.findLeader(GroupIds.CONTROLLER)).isPresent();
    scenario.cluster.addNode();
    replaceNodesAndVerify(scenario);
  }

  @Test
  void markerOfLostMajorityWinsOverUnpublishedCommitOfEqualSequence() {
    var scenario = new Scenario(15);
    SimulatedNode survivor = scenario.cluster.findLeader(GroupIds.CONTROLLER).orElseThrow();
    MemoryFileIO blobs = scenario.cluster.getBlobs();
    List<String> heads = new ArrayList<>();
    List<String> markers = new ArrayList<>();
    blobs.setFaultInjector(
        (operation, location) -> {
          if (operation == MemoryFileIO.Operation.WRITE_RESPONSE && location.endsWith(".head")) {
            // The survivor appends this commit to its own log, and cannot replicate it.
            scenario.cluster.partitionFromNodes(survivor);
            heads.add(location);
          } else if (operation == MemoryFileIO.Operation.WRITE_RESPONSE
              && location.contains("/commits/")
              && heads.size() > 1) {
            markers.add(location);
          }
          return false;
        });
    scenario.simulation.runUntil(
        "the majority writes a marker", SimulatedCluster.TIMEOUT, () -> !markers.isEmpty());
    byte[] marker = blobs.getObjects().get(markers.getFirst());
    assertThat(heads).as("one commit on each side of the partition").hasSize(2);
    blobs.setFaultInjector(MemoryFileIO.FaultInjector.NONE);
    scenario.stopLoad();

    loseOtherNodes(scenario, survivor);

    assertThat(blobs.getObjects().get(markers.getFirst())).isEqualTo(marker);
    replaceNodesAndVerify(scenario);
  }

  @ParameterizedTest
  @CsvSource({"3, false", "3, true", "5, false", "5, true"})
  void survivorsThatNeverHadLogContinueFromHistory(int replicaCount, boolean wereDown) {
    var cluster = new SimulatedCluster(new Simulation(14), replicaCount + 1, Map.of());
    List<SimulatedNode> absentNodes = cluster.getNodes().subList(2, 2 + replicaCount / 2);
    // A table is placed only on nodes that are running when it is proposed.
    cluster.runAtNextControllerEntry(
        () -> absentNodes.forEach(wereDown ? SimulatedNode::kill : cluster::partitionFromNodes));
    var scenario = new Scenario(cluster, new Workload(cluster, 3, replicaCount));
    scenario.await(scenario.client.write(Scenario.setStock(KEY, 5)));
    scenario.runMillis(8000);
    scenario.stopLoad();
    List<SimulatedNode> victims =
        cluster.getNodes().stream()
            .filter(node -> !absentNodes.contains(node))
            .filter(node -> node.findReplica(scenario.groupId).isPresent())
            .toList();
    assertThat(victims).as("the replicas that have a log").hasSize(replicaCount / 2 + 1);

    loseNodes(scenario, victims, absentNodes);

    assertThat(scenario.readStock(scenario.workload.addClient(SimulatedCluster.TIMEOUT)))
        .isEqualTo(5);
    replaceNodesAndVerify(scenario);
  }

  @Test
  void survivorLearnsOfNodeThatJoinedWhileItWasCutOff() {
    var scenario = new Scenario(18);
    scenario.stopLoad();
    SimulatedNode survivor = scenario.cluster.getNode(3);
    scenario.network.partition(survivor.getHostName(), List.of("node1", "node2", "node4"));
    SimulatedNode joined = scenario.cluster.addNode();
    scenario.runMillis(8000);

    loseNodes(scenario, List.copyOf(scenario.cluster.getNodes().subList(0, 2)), List.of(survivor));

    assertThat(survivor.findMetadata().orElseThrow().findNode(joined.getId())).isNotNull();
    replaceNodesAndVerify(scenario);
  }

  @Test
  void committedMetadataReplacesUncommittedMetadataOfTheSameVersion() {
    var scenario = new Scenario(18, 3, Map.of("balance.enabled", "false"));
    scenario.stopLoad();
    scenario.runMillis(8000);
    SimulatedCluster cluster = scenario.cluster;
    SimulatedNode survivor = cluster.findLeader(GroupIds.CONTROLLER).orElseThrow();
    List<SimulatedNode> victims =
        cluster.getNodes().stream().filter(node -> !node.equals(survivor)).toList();
    long baseVersion = survivor.findMetadata().orElseThrow().version();
    NodeContext context = survivor.getNode().findContext().orElseThrow();
    var edit = new AdminRpcs.DrainNode(new UUID(0, 1), survivor.getId(), true, Long.MAX_VALUE);
    context.controller().callLeader(AdminRpcs.DRAIN_NODE, edit, Duration.ofSeconds(2).toNanos());
    partitionAfterNextProposal(cluster, survivor);
    SimulatedNode joined = cluster.addNode();
    scenario.runMillis(8000);
    assertThat(joined.findMetadata().orElseThrow().version()).isEqualTo(baseVersion + 1);

    loseNodes(scenario, victims, List.of(survivor));

    assertThat(
            scenario
                .await(
                    getContext(scenario.workload.getAdminClient())
                        .call(AdminRpcs.GET_CLUSTER_STATUS, Empty.INSTANCE))
                .nodes())
        .map(status -> status.node().id())
        .containsExactly(survivor.getId(), joined.getId());
    replaceNodesAndVerify(scenario);
  }

  @Test
  void committedTableReplacesUncommittedTableOfTheSameId() {
    var simulation = new Simulation(18);
    var cluster = new SimulatedCluster(simulation, 3, Map.of("balance.enabled", "false"));
    cluster.awaitHealthy();
    simulation.runFor(Duration.ofSeconds(8));
    SimulatedNode survivor = cluster.findLeader(GroupIds.CONTROLLER).orElseThrow();
    List<SimulatedNode> victims =
        cluster.getNodes().stream().filter(node -> !node.equals(survivor)).toList();
    var client = cluster.startClient(SimulatedCluster.TIMEOUT, survivor);
    var spec = TableSpec.of("uncommitted", Schema.parse("id INT", "id")).withBucketCount(1);
    client.client().getAdmin().createTableAsync(spec);
    partitionAfterNextProposal(cluster, survivor);
    client.process().kill();
    cluster.addNode();
    simulation.runFor(Duration.ofSeconds(8));
    survivor.kill();
    var scenario = new Scenario(cluster, new Workload(cluster, 4, 3));
    scenario.stopLoad();

    loseNodes(scenario, victims, List.of(survivor));

    replaceNodesAndVerify(scenario);
  }

  @Test
  void uncommittedDropKeepsNamedReadersAndHistory() {
    var scenario = new Scenario(18, 3, Map.of("balance.enabled", "false"));
    Map<Integer, Long> offsets = Map.of(GroupIds.getBucket(scenario.groupId), 1L);
    scenario.await(scenario.client.getTable().getReaders().commitOffsetsAsync("job", offsets));
    SimulatedNode survivor = partitionLeaderWithUncommittedPurge(scenario);

    recoverControllerFromJoinedNode(scenario, survivor);

    Table table = scenario.workload.addClient(SimulatedCluster.TIMEOUT).getTable();
    assertThat(scenario.await(table.getReaders().findOffsetsAsync("job")).getOffsets())
        .isEqualTo(offsets);
    replaceNodesAndVerify(scenario);
  }

  @Test
  void uncommittedPurgeKeepsTheHistoryOfACommittedDrop() {
    var scenario = new Scenario(18, 3, Map.of("balance.enabled", "false"));
    String tableName = scenario.workload.getTable().name();
    scenario.stopLoad();
    scenario.workload.discardClients();
    SimulatedNode survivor = partitionLeaderWithUncommittedPurge(scenario);
    SimulatedNode leader = scenario.cluster.findLeader(GroupIds.CONTROLLER).orElseThrow();
    Lodestar client = scenario.cluster.startClient(SimulatedCluster.TIMEOUT, leader).client();
    scenario.await(client.getAdmin().dropTableAsync(tableName));

    recoverControllerFromJoinedNode(scenario, survivor);

    assertThat(
            scenario.await(scenario.workload.getAdminClient().getAdmin().listDroppedTablesAsync()))
        .map(DroppedTable::state)
        .containsExactly(DroppedTable.State.RESTORABLE);
  }

  @Test
  void controllerFindsNodeThatKnowsOnlyLostNodes() {
    var scenario = new Scenario(21, 3, Map.of("repair.delay", "1s"));
    scenario.stopLoad();
    SimulatedNode laggingNode = scenario.cluster.getNode(3);
    scenario.network.isolate(laggingNode.getHostName());
    List<SimulatedNode> victims = List.copyOf(scenario.cluster.getNodes().subList(0, 2));
    for (int i = 0; i < 3; i++) {
      scenario.cluster.addNode();
    }
    scenario.runMillis(10_000);
    for (SimulatedNode victim : victims) {
      var drain =
          new AdminRpcs.DrainNode(
              new UUID(0, victim.getId()), victim.getId(), false, Long.MAX_VALUE);
      scenario.await(
          getContext(scenario.workload.getAdminClient()).call(AdminRpcs.DRAIN_NODE, drain));
      scenario.cluster.pollUntil(
          victim + " is drained",
          () ->
              victim.listBuckets().isEmpty() && victim.findReplica(GroupIds.CONTROLLER).isEmpty());
    }
    victims.forEach(SimulatedNode::destroy);
    scenario.network.resetConnections(laggingNode.getHostName(), 1);

    scenario.network.heal();

    scenario.cluster.awaitHealthy();
  }

  @Test
  void nodeThatMissedTheJoinOfLostNodeDeclaresItLost() {
    var scenario = new Scenario(20, 5, Map.of("balance.enabled", "false"));
    scenario.stopLoad();
    scenario.workload.allowEpochChange();
    SimulatedNode laggingNode = scenario.cluster.getNode(5);
    scenario.network.isolate(laggingNode.getHostName());
    SimulatedNode lost = scenario.cluster.addNode();
    scenario.runMillis(8000);
    lost.destroy();
    NodeContext context = laggingNode.getNode().findContext().orElseThrow();
    assertThat(context.metadata().get().findNode(lost.getId())).isNull();

    scenario.network.heal();
    var removal =
        CompletableFuture.completedFuture(new AdminRpcs.RemoveNode(lost.getId(), true))
            .thenComposeAsync(
                request ->
                    context
                        .rpcClient()
                        .call(
                            context.self().address(),
                            AdminRpcs.REMOVE_NODE,
                            request,
                            SimulatedCluster.TIMEOUT.toNanos()),
                context.controlLoop());
    scenario.await(removal);

    assertThat(context.metadata().get().hasNodeLeft(lost.getId())).isTrue();
    scenario.verify();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void survivorDoesNotWaitForVoterWhoseRemovalItMissed(boolean isController) {
    var scenario = new Scenario(19, 4, Map.of("balance.enabled", "false"));
    long groupId = isController ? GroupIds.CONTROLLER : scenario.groupId;
    SimulatedNode leader = scenario.cluster.findLeader(groupId).orElseThrow();
    List<SimulatedNode> followers =
        scenario.cluster.getNodes().stream()
            .filter(node -> !node.equals(leader) && node.findReplica(groupId).isPresent())
            .toList();
    SimulatedNode drained = followers.getFirst();
    SimulatedNode survivor = followers.getLast();
    var drain = new AdminRpcs.DrainNode(new UUID(0, 1), drained.getId(), false, Long.MAX_VALUE);
    getContext(scenario.workload.getAdminClient()).call(AdminRpcs.DRAIN_NODE, drain);
    Replica leaderReplica = leader.findReplica(groupId).orElseThrow();
    scenario.simulation.runUntil(
        "the new replica is a voter",
        SimulatedCluster.TIMEOUT,
        () -> leaderReplica.getCommittedConfiguration().voters().size() == 4);
    List<SimulatedNode> victims =
        scenario.cluster.getNodes().stream().filter(node -> !followers.contains(node)).toList();
    scenario.cluster.partitionFromNodes(survivor);
    scenario.cluster.pollUntil("the move ends", () -> drained.findReplica(groupId).isEmpty());
    scenario.stopLoad();

    loseNodes(scenario, victims, List.of(survivor));

    scenario.cluster.addNode();
    replaceNodesAndVerify(scenario);
  }

  /** The new replica waits for the absent one, so it has no log either. */
  @Test
  void newReplicaOfUnfinishedMoveDoesNotCountAsLostDisk() {
    var cluster = new SimulatedCluster(new Simulation(14), 4, Map.of("balance.enabled", "false"));
    SimulatedNode absent = cluster.getNode(3);
    cluster.runAtNextControllerEntry(() -> cluster.partitionFromNodes(absent));
    var scenario = new Scenario(cluster, new Workload(cluster, 3, 3));
    scenario.stopLoad();
    cluster.addNode();
    List<SimulatedNode> spares =
        cluster.getNodes().stream()
            .filter(node -> !node.equals(absent) && node.findReplica(scenario.groupId).isEmpty())
            .toList();
    // Their processes are then younger than the table.
    spares.forEach(SimulatedNode::kill);
    spares.forEach(SimulatedNode::start);
    scenario.runMillis(5000);
    SimulatedNode follower = scenario.listFollowers().getFirst();
    SimulatedNode leader = scenario.awaitLeader();
    var drain = new AdminRpcs.DrainNode(new UUID(0, 1), follower.getId(), false, Long.MAX_VALUE);
    scenario.await(
        getContext(scenario.workload.getAdminClient()).call(AdminRpcs.DRAIN_NODE, drain));
    Supplier<Optional<Replica>> newReplica =
        () ->
            spares.stream()
                .flatMap(node -> node.findReplica(scenario.groupId).stream())
                .findFirst();
    cluster.pollUntil("the move starts", () -> newReplica.get().isPresent());
    assertThat(newReplica.get().orElseThrow().getLastIndex()).isZero();

    loseNodes(scenario, List.of(leader, follower), List.of(absent));

    replaceNodesAndVerify(scenario);
  }

  /** Leaves an uncommitted entry in the controller log of {@code leader}. */
  private static void partitionAfterNextProposal(SimulatedCluster cluster, SimulatedNode leader) {
    Replica replica = leader.findReplica(GroupIds.CONTROLLER).orElseThrow();
    long baseIndex = replica.getLastIndex();
    cluster
        .getSimulation()
        .runUntil(
            "the edit is proposed",
            SimulatedCluster.TIMEOUT,
            () -> replica.getLastIndex() > baseIndex);
    cluster.partitionFromNodes(leader);
  }

  /** Returns the deposed controller leader, whose log ends with a purging drop of the table. */
  private static SimulatedNode partitionLeaderWithUncommittedPurge(Scenario scenario) {
    scenario.stopLoad();
    scenario.runMillis(8000);
    SimulatedNode leader = scenario.cluster.findLeader(GroupIds.CONTROLLER).orElseThrow();
    TableInfo table = scenario.workload.getTable();
    var drop =
        new AdminRpcs.DropTable(new UUID(0, 1), table.name(), table.uuid(), /* purge= */ true);
    NodeContext context = leader.getNode().findContext().orElseThrow();
    context.controller().callLeader(AdminRpcs.DROP_TABLE, drop, Duration.ofSeconds(2).toNanos());
    partitionAfterNextProposal(scenario.cluster, leader);
    scenario.runMillis(8000);
    return leader;
  }

  /**
   * Adds a node that caches the committed metadata, then destroys the peers of {@code survivor}.
   */
  private static void recoverControllerFromJoinedNode(Scenario scenario, SimulatedNode survivor) {
    List<SimulatedNode> victims =
        scenario.cluster.getNodes().stream().filter(node -> !node.equals(survivor)).toList();
    scenario.cluster.addNode();
    scenario.runMillis(8000);
    loseNodes(scenario, victims, List.of(survivor));
  }

  private static void loseOtherNodes(Scenario scenario, SimulatedNode survivor) {
    List<SimulatedNode> victims =
        scenario.cluster.getNodes().stream().filter(node -> !node.equals(survivor)).toList();
    loseNodes(scenario, victims, List.of(survivor));
  }

  /** Destroys {@code victims}, reconnects {@code absentNodes}, and declares the victims lost. */
  private static void loseNodes(
      Scenario scenario, List<SimulatedNode> victims, List<SimulatedNode> absentNodes) {
    victims.forEach(SimulatedNode::destroy);
    absentNodes.forEach(node -> scenario.network.resetConnections(node.getHostName(), 1));
    scenario.workload.discardClients();
    scenario.network.heal();
    absentNodes.forEach(SimulatedNode::start);
    victims.forEach(scenario::declareLost);
    scenario.runMillis(8000);
  }

  private static void replaceNodesAndVerify(Scenario scenario) {
    scenario.cluster.addNode();
    scenario.cluster.addNode();
    scenario.cluster.pollUntil(
        "the replicas are replaced", () -> scenario.cluster.isFullyReplicated(3));
    scenario.verify();
  }
}
