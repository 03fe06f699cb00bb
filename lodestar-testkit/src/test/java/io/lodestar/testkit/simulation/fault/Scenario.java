package io.lodestar.testkit.simulation.fault;

import static io.lodestar.client.internal.ClientInternals.getContext;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.lodestar.core.admin.AdminRpcs;
import io.lodestar.core.admin.ClusterStatus;
import io.lodestar.core.admin.DiskRpcs;
import io.lodestar.core.admin.LossPlan;
import io.lodestar.core.admin.LossRpcs;
import io.lodestar.core.rpc.Empty;
import io.lodestar.server.replication.Replica;
import io.lodestar.testkit.simulation.SimulatedNetwork;
import io.lodestar.testkit.simulation.Simulation;
import io.lodestar.testkit.simulation.check.ItemKey;
import io.lodestar.testkit.simulation.check.Operation;
import io.lodestar.testkit.simulation.check.Operation.Kind;
import io.lodestar.testkit.simulation.check.WriteRecord;
import io.lodestar.testkit.simulation.cluster.RandomLoad;
import io.lodestar.testkit.simulation.cluster.RecordingClient;
import io.lodestar.testkit.simulation.cluster.SimulatedCluster;
import io.lodestar.testkit.simulation.cluster.SimulatedNode;
import io.lodestar.testkit.simulation.cluster.Workload;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** A cluster with one table under random load, for a scripted fault. All times are simulated. */
final class Scenario {
  /** The random load never touches this key's shop. */
  static final ItemKey KEY = new ItemKey(1000, 0);

  final Simulation simulation;
  final SimulatedNetwork network;
  final SimulatedCluster cluster;
  final Workload workload;
  final RecordingClient client;
  final RecordingClient otherClient;

  /** The group of {@link #KEY}. */
  final long groupId;

  private final RandomLoad load;

  Scenario(long seed) {
    this(seed, 3, Map.of());
  }

  Scenario(long seed, int nodeCount, Map<String, String> settings) {
    this(new SimulatedCluster(new Simulation(seed), nodeCount, settings));
  }

  private Scenario(SimulatedCluster cluster) {
    this(cluster, Workload.createOnHealthyCluster(cluster, 3, 3));
  }

  Scenario(SimulatedCluster cluster, Workload workload) {
    this.cluster = cluster;
    this.workload = workload;
    simulation = cluster.getSimulation();
    network = simulation.getNetwork();
    load = new RandomLoad(simulation, workload, RandomLoad.Shape.DEFAULT);
    client = workload.addClient(Duration.ofSeconds(60));
    otherClient = workload.addClient(Duration.ofSeconds(60));
    groupId = workload.getGroupId(await(client.write(setStock(KEY, 0))).bucket());
    await(otherClient.lookup(KEY));
    runMillis(1000);
  }

  static Operation setStock(ItemKey key, long stock) {
    return new Operation(Kind.UPSERT, key, stock, "");
  }

  static Operation addStock(long amount) {
    return new Operation(Kind.ADD_STOCK, KEY, amount, "");
  }

  SimulatedNode awaitLeader() {
    simulation.runUntil(
        "the bucket has a leader",
        SimulatedCluster.TIMEOUT,
        () -> cluster.findLeader(groupId).isPresent());
    return cluster.findLeader(groupId).orElseThrow();
  }

  /** Returns the bucket's other two replicas. */
  List<SimulatedNode> listFollowers() {
    SimulatedNode leader = awaitLeader();
    return cluster.getNodes().stream()
        .filter(node -> !node.equals(leader) && node.findReplica(groupId).isPresent())
        .toList();
  }

  Replica getReplica(SimulatedNode node) {
    return node.findReplica(groupId).orElseThrow();
  }

  void makeLeader(SimulatedNode node) {
    cluster.pollUntil(
        node + " leads",
        () -> {
          SimulatedNode leader = awaitLeader();
          getReplica(leader).transferLeadership(node.getId());
          return leader.equals(node);
        });
  }

  /** Returns the sum of the terms of all groups, which grows with each election. */
  long sumTerms() {
    return cluster.getNodes().stream()
        .flatMap(node -> node.listBuckets().stream())
        .mapToLong(bucket -> bucket.getReplica().getTerm())
        .sum();
  }

  long readStock(RecordingClient reader) {
    return await(reader.lookup(KEY)).orElseThrow().row().item().stock();
  }

  /** Returns the time that one write to {@link #KEY} takes. */
  Duration measureWrite() {
    long startNanos = simulation.getNanoTime();
    assertThat(await(client.write(addStock(1))).outcome()).isEqualTo(WriteRecord.Outcome.APPLIED);
    return Duration.ofNanos(simulation.getNanoTime() - startNanos);
  }

  @CanIgnoreReturnValue
  <T> T await(CompletableFuture<T> future) {
    return simulation.await("a request completes", SimulatedCluster.TIMEOUT, future);
  }

  void declareLost(SimulatedNode node) {
    var request = new AdminRpcs.RemoveNode(node.getId(), /* lost= */ true);
    await(getContext(workload.getAdminClient()).call(AdminRpcs.REMOVE_NODE, request));
  }

  LossPlan planLoss(List<SimulatedNode> nodes) {
    var request = new LossRpcs.PlanLoss(nodes.stream().map(SimulatedNode::getId).toList());
    return await(getContext(workload.getAdminClient()).call(LossRpcs.PLAN_LOSS, request));
  }

  @CanIgnoreReturnValue
  LossRpcs.Outcome applyPlan(LossPlan plan) {
    var request = new LossRpcs.ApplyPlan(plan.nodeIds(), plan.id());
    return await(getContext(workload.getAdminClient()).call(LossRpcs.APPLY_PLAN, request));
  }

  /** States that no disk is a restored copy, once the status asks for that. */
  void confirmRebootedDisks() {
    waitForStatusText("A majority has rebooted");
    for (SimulatedNode node : cluster.getNodes()) {
      await(workload.getAdminClient().getAdmin().confirmDiskAsync(node.getId()));
    }
  }

  void forceConfirmDisk(SimulatedNode node) {
    var context = getContext(workload.getAdminClient());
    var start =
        await(context.call(DiskRpcs.GET_NODE_START, new DiskRpcs.NodeReference(node.getId())));
    await(context.call(DiskRpcs.FORCE_CONFIRM_DISK, start));
  }

  ClusterStatus fetchStatus() {
    return await(
        getContext(workload.getAdminClient()).call(AdminRpcs.GET_CLUSTER_STATUS, Empty.INSTANCE));
  }

  /** Waits until a problem or an advice of the status contains {@code text}. */
  void waitForStatusText(String text) {
    cluster.pollUntil(
        "the status says '" + text + "'",
        () -> {
          ClusterStatus status = fetchStatus();
          return (status.problems() + " " + status.advice()).contains(text);
        });
  }

  void stopLoad() {
    load.stop();
  }

  void runMillis(long millis) {
    simulation.runFor(Duration.ofMillis(millis));
  }

  /** Ends the faults and the load, and checks liveness and every promise. */
  void verify() {
    network.heal();
    for (SimulatedNode node : cluster.getNodes()) {
      node.getHost().resetIoLatency();
      node.getProcess().resume();
      node.start();
    }
    runMillis(1000);
    load.stop();
    workload.verify();
  }
}
