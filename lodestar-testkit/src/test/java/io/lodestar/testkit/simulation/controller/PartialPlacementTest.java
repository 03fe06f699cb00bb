package io.lodestar.testkit.simulation.controller;

import static io.lodestar.client.internal.ClientInternals.getContext;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lodestar.client.Lodestar;
import io.lodestar.client.Table;
import io.lodestar.client.internal.routing.ShardAddress;
import io.lodestar.client.internal.routing.TableContext;
import io.lodestar.client.stream.ChangeStream;
import io.lodestar.client.stream.StreamEnd;
import io.lodestar.client.stream.StreamOptions;
import io.lodestar.client.stream.StreamStart;
import io.lodestar.core.admin.AdminRpcs;
import io.lodestar.core.admin.ClusterMetadata;
import io.lodestar.core.admin.ClusterStatus;
import io.lodestar.core.admin.LossPlan;
import io.lodestar.core.admin.LossRpcs;
import io.lodestar.core.admin.MetadataVersions;
import io.lodestar.core.admin.NodeStatus;
import io.lodestar.core.metadata.GroupIds;
import io.lodestar.core.rpc.Empty;
import io.lodestar.core.schema.Column;
import io.lodestar.server.bucket.Bucket;
import io.lodestar.storage.disk.MemoryDisk;
import io.lodestar.testkit.simulation.Simulation;
import io.lodestar.testkit.simulation.cluster.SimulatedCluster;
import io.lodestar.testkit.simulation.cluster.SimulatedNode;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Clusters in which most nodes store only the placement of their own buckets. */
class PartialPlacementTest {
  private static final Logger LOG = LoggerFactory.getLogger(PartialPlacementTest.class);

  private Simulation simulation;
  private SimulatedCluster cluster;
  private SimulatedAdmin admin;

  @Test
  void bytesPerNodeOfNewTableDoNotGrowWithCluster() {
    double small = measureCreationBytesPerNode(12);
    double large = measureCreationBytesPerNode(48);

    assertThat(large).isPositive().isLessThan(1.25 * small);
  }

  @Test
  void clientFetchesOnlyTheRoutesThatItUses() {
    long small = measureRoutingBytes(300);
    long large = measureRoutingBytes(900);

    assertThat(large).isPositive().isLessThan(small * 5 / 4);
  }

  @Test
  void partialNodeRoutesWithoutController() {
    startCluster(12, 4);
    Table table = admin.createTable("stock", 300);
    cluster.awaitHealthy();
    admin.insertRows(table, 1000);
    SimulatedNode otherNode = findOtherCompleteNode();
    List<SimulatedNode> controllerNodes = cluster.listVoters(GroupIds.CONTROLLER);
    controllerNodes.subList(0, 2).forEach(SimulatedNode::kill);
    simulation.runFor(Duration.ofSeconds(5));

    ClusterStatus status =
        admin.await(getContext(startClient(12)).call(AdminRpcs.GET_CLUSTER_STATUS, Empty.INSTANCE));
    assertThat(status.nodes().stream().mapToInt(NodeStatus::replicaCount).sum()).isEqualTo(900);
    controllerNodes.forEach(SimulatedNode::kill);
    assertThat(countRoutes(12)).isEqualTo(300);

    otherNode.kill();
    assertThat(countRoutes(12)).isEqualTo(cluster.getNode(12).listBuckets().size());
  }

  @Test
  void clientCollectsRoutesFromHostsWithoutAnyCompleteNode() {
    startCluster(9, 3);
    Table created = admin.createTable("stock", 300);
    cluster.awaitHealthy();
    TableContext table = admin.await(getContext(startClient(9)).openTable("stock"));
    List<Bucket> hosted = cluster.getNode(6).listBuckets();
    cluster.listVoters(GroupIds.CONTROLLER).forEach(SimulatedNode::kill);

    for (Bucket bucket : hosted) {
      assertThat(admin.await(table.fetchShards(bucket.getBucket())))
          .extracting(ShardAddress::nodeId)
          .contains(6);
    }
    assertThat(table.getInfo()).isEqualTo(created.getInfo());
  }

  @Test
  void newClientsStreamLargeTableThroughPartialNode() {
    startCluster(6, 3);
    admin.insertRows(admin.createTable("stock", 300), 1000);

    for (StreamEnd end : List.of(new StreamEnd.Never(), new StreamEnd.Current())) {
      Table table = admin.await(startClient(6).openTableAsync("stock"));
      ChangeStream stream =
          admin.await(
              table.openStreamAsync(
                  StreamOptions.DEFAULT.withStart(new StreamStart.Earliest()).withEnd(end)));
      var changeCount = new AtomicLong();
      cluster.pollUntil(
          "all changes are read",
          () -> {
            while (stream.nextChange(Duration.ZERO) != null) {
              changeCount.incrementAndGet();
            }
            return changeCount.get() == 1000;
          });
    }
  }

  @Test
  void failedCompleteNodeIsReplacedAndDemotedAfterItsReturn() {
    startCluster(8, 4);
    admin.createTable("stock", 16);
    cluster.awaitHealthy();
    assertThat(listCompleteViews()).hasSize(4);
    SimulatedNode failed = findOtherCompleteNode();

    failed.kill();
    cluster.pollUntil("another node is complete", () -> listCompleteViews().size() == 4);
    failed.start();
    cluster.awaitHealthy();

    cluster.pollUntil(
        "four nodes are complete", () -> getMetadata(1).listCompleteNodes().size() == 4);
  }

  @Test
  void nodeWithNewDiskJoinsThroughPartialSeed() {
    startCluster(6, 3);
    Table table = admin.createTable("stock", 12);
    admin.insertRows(table, 100);
    cluster.awaitHealthy();
    assertThat(getMetadata(6).partial()).isTrue();
    cluster.setSeeds(
        List.of(cluster.getNode(6).getNode().findContext().orElseThrow().self().address()));

    cluster.getNode(5).replaceDisk(new MemoryDisk());
    cluster.getNode(5).start();

    cluster.awaitHealthy();
    assertThat(cluster.getNode(5).listBuckets()).isNotEmpty();
  }

  @Test
  void partialNodesGetNoVersionThatOnlyMinorityOfCompleteNodesHas() {
    startCluster(9, 7);

    List<SimulatedNode> voters = cluster.listVoters(GroupIds.CONTROLLER);
    List<SimulatedNode> pausedNodes =
        listCompleteNodes().stream().filter(node -> !voters.contains(node)).toList();
    SimulatedNode partial =
        cluster.getNodes().stream()
            .filter(node -> getMetadata(1).isNodePartial(node.getId()))
            .findFirst()
            .orElseThrow();
    admin.createTable("stock", 1);
    cluster.awaitHealthy();

    pausedNodes.forEach(node -> node.getProcess().pause());
    admin.getClient().getAdmin().addColumnAsync("stock", Column.parse("price INT"));
    simulation.runFor(Duration.ofSeconds(1));
    assertThat(countColumns(voters.getFirst())).isEqualTo(3);
    assertThat(countColumns(partial)).isEqualTo(2);

    pausedNodes.getFirst().getProcess().resume();
    simulation.runFor(Duration.ofMillis(500));
    assertThat(countColumns(partial)).isEqualTo(3);
  }

  @Test
  void completeNodesThatAreDownDoNotLowerTheMajorityThatReleasesAVersion() {
    startCluster(9, 7);
    List<SimulatedNode> voters = cluster.listVoters(GroupIds.CONTROLLER);
    List<SimulatedNode> others =
        listCompleteNodes().stream().filter(node -> !voters.contains(node)).toList();
    SimulatedNode partial =
        cluster.getNodes().stream()
            .filter(node -> getMetadata(1).isNodePartial(node.getId()))
            .findFirst()
            .orElseThrow();
    admin.createTable("stock", 1);
    cluster.awaitHealthy();
    others.subList(0, 2).forEach(SimulatedNode::kill);
    simulation.runFor(Duration.ofSeconds(5));

    // The three voters are a majority of the five live nodes, but not of all seven.
    others.subList(2, 4).forEach(node -> node.getProcess().pause());
    admin.getClient().getAdmin().addColumnAsync("stock", Column.parse("price INT"));
    simulation.runFor(Duration.ofSeconds(1));
    assertThat(countColumns(voters.getFirst())).isEqualTo(3);
    assertThat(countColumns(partial)).isEqualTo(2);
    others.get(2).getProcess().resume();
    simulation.runFor(Duration.ofMillis(500));

    assertThat(countColumns(partial)).isEqualTo(3);
  }

  @Test
  void forcedRecoveryWaitsForCompleteCopyOfNewestMetadata() {
    startCluster(8, 4);
    List<SimulatedNode> voters = cluster.listVoters(GroupIds.CONTROLLER);
    SimulatedNode survivor = voters.getFirst();
    SimulatedNode holder = findOtherCompleteNode();
    survivor.kill();
    Table table = admin.createTable("stock", 16);
    admin.insertRows(table, 100);
    simulation.runFor(Duration.ofSeconds(2));
    holder.kill();
    voters.subList(1, 3).forEach(SimulatedNode::destroy);
    survivor.start();
    simulation.runFor(Duration.ofSeconds(5));

    assertThatThrownBy(() -> declareLost(voters.get(1)))
        .hasMessageContaining("no reachable node has all of metadata version");
    holder.start();
    simulation.runFor(Duration.ofSeconds(1));
    voters.subList(1, 3).forEach(this::declareLost);

    cluster.pollUntil(
        "the controller has recovered",
        () -> MetadataVersions.countRecoveries(getMetadata(survivor.getId()).version()) > 0);
    assertThat(getMetadata(survivor.getId()).getTable("stock").info()).isEqualTo(table.getInfo());
    cluster.awaitHealthy();
  }

  @Test
  void confirmedPlanDiscardsTheVersionsThatOnlyPartialNodesHave() {
    startCluster(8, 3);
    Table kept = admin.createTable("kept", 16);
    admin.insertRows(kept, 100);
    List<SimulatedNode> voters = cluster.listVoters(GroupIds.CONTROLLER);
    SimulatedNode survivor = voters.getFirst();
    simulation.runFor(Duration.ofSeconds(10));
    survivor.kill();
    admin.createTable("discarded", 16);
    simulation.runFor(Duration.ofSeconds(2));
    voters.subList(1, 3).forEach(SimulatedNode::destroy);
    survivor.start();
    simulation.runFor(Duration.ofSeconds(5));
    var context = getContext(startClient(8));
    List<Integer> lostIds = List.of(voters.get(1).getId(), voters.get(2).getId());

    LossPlan plan = admin.await(context.call(LossRpcs.PLAN_LOSS, new LossRpcs.PlanLoss(lostIds)));
    admin.await(context.call(LossRpcs.APPLY_PLAN, new LossRpcs.ApplyPlan(lostIds, plan.id())));

    assertThat(plan.discardedVersionCount()).isPositive();
    cluster.pollUntil(
        "every node has the recovered metadata",
        () -> MetadataVersions.countRecoveries(getMetadata(8).version()) > 0);
    cluster.awaitHealthy();
    assertThat(getMetadata(8).listLiveTables()).containsExactly(kept.getInfo());
  }

  /**
   * The mean over the partial nodes and the versions. The few complete ones each receive all
   * placement.
   */
  private double measureCreationBytesPerNode(int nodeCount) {
    startCluster(nodeCount, 4);
    Map<String, Long> bytesByHost = new HashMap<>();
    MetadataTraffic.observeDeltas(
        simulation, (host, byteCount) -> bytesByHost.merge(host, (long) byteCount, Long::sum));
    long version = getMetadata(1).version();
    admin.createTable("stock", 32 * nodeCount);
    cluster.awaitHealthy();

    listCompleteNodes().forEach(node -> bytesByHost.remove(node.getHostName()));
    assertThat(bytesByHost).hasSize(nodeCount - 4);
    double meanBytes =
        bytesByHost.values().stream().mapToLong(Long::longValue).average().orElseThrow();
    LOG.warn(
        "{} nodes: {} B per node in {} versions",
        nodeCount,
        meanBytes,
        getMetadata(1).version() - version);
    return meanBytes / (double) (getMetadata(1).version() - version);
  }

  private long measureRoutingBytes(int bucketCount) {
    startCluster(6, 3);
    admin.createTable("stock", bucketCount);
    cluster.awaitHealthy();
    var totalBytes = new AtomicLong();
    MetadataTraffic.observeFrames(
        simulation, "\"replicas\":", (_, byteCount) -> totalBytes.addAndGet(byteCount));

    admin.insertRows(admin.await(startClient(6).openTableAsync("stock")), 10);

    LOG.warn("{} buckets: {} B of routing", bucketCount, totalBytes);
    return totalBytes.get();
  }

  private void startCluster(int nodeCount, int completeNodeCount) {
    simulation = new Simulation(1);
    cluster =
        new SimulatedCluster(
            simulation,
            completeNodeCount,
            Map.of(
                "controller.complete-nodes",
                Integer.toString(completeNodeCount),
                "repair.delay",
                "20s",
                "tiering.interval",
                "30s",
                "index.memory",
                "256KiB"));
    // The nodes that join later are the partial ones.
    while (cluster.getNodes().size() < nodeCount) {
      cluster.addNode();
    }
    cluster.awaitHealthy();
    admin = new SimulatedAdmin(cluster);
  }

  private Lodestar startClient(int firstNodeId) {
    return cluster.startClient(SimulatedCluster.TIMEOUT, cluster.getNode(firstNodeId)).client();
  }

  private int countRoutes(int nodeId) {
    var request =
        new AdminRpcs.GetRouting(
            "stock", 0, /* fresh= */ false, new AdminRpcs.PlacementQuery(1, 0, null), null);
    assertThat(getMetadata(nodeId).partial()).isTrue();
    return admin
        .await(getContext(startClient(nodeId)).call(AdminRpcs.GET_ROUTING, request))
        .placement()
        .replicas()
        .size();
  }

  private void declareLost(SimulatedNode node) {
    admin.await(
        getContext(startClient(8))
            .callMutation(
                AdminRpcs.REMOVE_NODE, _ -> new AdminRpcs.RemoveNode(node.getId(), true)));
  }

  private ClusterMetadata getMetadata(int nodeId) {
    return cluster.getNode(nodeId).findMetadata().orElseThrow();
  }

  private List<SimulatedNode> listCompleteNodes() {
    return getMetadata(1).listCompleteNodes().stream()
        .map(node -> cluster.getNode(node.id()))
        .toList();
  }

  private SimulatedNode findOtherCompleteNode() {
    return listCompleteNodes().stream()
        .filter(node -> !getMetadata(1).controller().isHostedBy(node.getId()))
        .findFirst()
        .orElseThrow();
  }

  private List<ClusterMetadata> listCompleteViews() {
    return cluster.getNodes().stream()
        .flatMap(node -> node.findMetadata().stream())
        .filter(metadata -> !metadata.partial())
        .toList();
  }

  private static int countColumns(SimulatedNode node) {
    return node.findMetadata().orElseThrow().getTable("stock").info().schema().getColumnCount();
  }
}
