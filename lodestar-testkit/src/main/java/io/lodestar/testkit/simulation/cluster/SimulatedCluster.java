package io.lodestar.testkit.simulation.cluster;

import static io.lodestar.client.internal.ClientInternals.getContext;
import static java.util.Objects.requireNonNull;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.lodestar.client.ClientConfig;
import io.lodestar.client.LeadershipProof;
import io.lodestar.client.Lodestar;
import io.lodestar.core.admin.BucketPlacement;
import io.lodestar.core.admin.ClusterMetadata;
import io.lodestar.core.metadata.GroupIds;
import io.lodestar.core.rpc.RpcClient;
import io.lodestar.core.runtime.Address;
import io.lodestar.core.version.Release;
import io.lodestar.history.blob.MemoryFileIO;
import io.lodestar.parquet.RangeSource;
import io.lodestar.server.bucket.Bucket;
import io.lodestar.server.config.Settings;
import io.lodestar.server.node.ClusterInitializer;
import io.lodestar.server.node.ClusterInitializer.ClusterId;
import io.lodestar.server.replication.Replica;
import io.lodestar.testkit.simulation.SimulatedProcess;
import io.lodestar.testkit.simulation.Simulation;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.iceberg.io.RangeReadable;
import org.jspecify.annotations.Nullable;

/** Production nodes and a blob store in a {@link Simulation}. */
public final class SimulatedCluster {
  /** How long, in simulated time, a cluster without faults may take for anything. */
  public static final Duration TIMEOUT = Duration.ofMinutes(2);

  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
  private static final int MAX_SEED_COUNT = 3;

  /** Small enough that a short run fills segments, flushes indexes and publishes history. */
  private static final Map<String, String> DEFAULT_SETTINGS =
      Map.of(
          "data-dir",
          "/data",
          "blob.location",
          "memory",
          "shards",
          "1",
          "network.threads",
          "1",
          "controller.replicas",
          "3",
          "index.memory",
          "1MiB",
          "wal.segment-size",
          "64KiB",
          "tiering.interval",
          "1s");

  private final Simulation simulation;
  private final MemoryFileIO blobs;
  private final List<SimulatedNode> nodes = new ArrayList<>();
  private final Map<String, String> settings = new TreeMap<>(DEFAULT_SETTINGS);
  private List<String> clientRacks = List.of("");
  private LeadershipProof leadershipProof = ClientConfig.of(listAddresses(1)).leadershipProof();
  private int clientCount;
  private Release release = Release.CURRENT;

  /** Starts {@code nodeCount} nodes with {@code overrides} as settings, and waits for them. */
  public SimulatedCluster(Simulation simulation, int nodeCount, Map<String, String> overrides) {
    this(simulation, nodeCount, overrides, new MemoryFileIO());
  }

  /** Starts a cluster on {@code blobs}, which one in another simulation may use too. */
  public SimulatedCluster(
      Simulation simulation, int nodeCount, Map<String, String> overrides, MemoryFileIO blobs) {
    this.blobs = blobs;
    this.simulation = simulation;
    settings.putAll(overrides);
    var clusterId = new UUID(simulation.getRandom().nextLong(), simulation.getRandom().nextLong());
    setClusterId(clusterId);
    for (int i = 0; i < nodeCount; i++) {
      startNode(listAddresses(Math.min(nodeCount, MAX_SEED_COUNT)));
    }
    pollUntil(
        "the cluster is created",
        () -> {
          var attempt = initializeCluster(nodes.getFirst(), clusterId);
          simulation.runUntil("the attempt has ended", TIMEOUT, attempt::isDone);
          return !attempt.isCompletedExceptionally();
        });
    awaitHealthy();
  }

  /** Sets {@code cluster.id} for the starts from now on, or removes it. */
  public void setClusterId(@Nullable UUID clusterId) {
    settings.put(Settings.CLUSTER_ID.name(), Objects.toString(clusterId, ""));
  }

  /** Makes one attempt of {@code lodestar cluster init} through {@code node}. */
  public CompletableFuture<UUID> initializeCluster(SimulatedNode node, UUID newClusterId) {
    SimulatedProcess process = simulation.startProcess("init-" + newClusterId);
    return new RpcClient(process.getNetwork(), process.newEventLoop("init"))
        .call(
            SimulatedNode.getAddress(node.getId()),
            ClusterInitializer.INITIALIZE,
            new ClusterId(newClusterId),
            TIMEOUT.toNanos())
        .thenApply(ClusterId::value)
        .whenComplete((_, _) -> simulation.schedule(Duration.ZERO, process::kill));
  }

  public Simulation getSimulation() {
    return simulation;
  }

  public MemoryFileIO getBlobs() {
    return blobs;
  }

  public List<SimulatedNode> getNodes() {
    return Collections.unmodifiableList(nodes);
  }

  public SimulatedNode getNode(int id) {
    return nodes.get(id - 1);
  }

  /** Starts a node. From now on all nodes are seeds, since the first ones may be gone. */
  @CanIgnoreReturnValue
  public SimulatedNode addNode() {
    return startNode(listAddresses(nodes.size() + 1));
  }

  /** Starts a node that only runs history tasks. Its later starts need no such setting. */
  public SimulatedNode addWorker() {
    settings.put(Settings.WORKER.name(), "true");
    SimulatedNode worker = addNode();
    settings.remove(Settings.WORKER.name());
    return worker;
  }

  /** Makes every node a seed, for the starts from now on. */
  public void makeAllNodesSeeds() {
    setSeeds(listAddresses(nodes.size()));
  }

  /** Starts a node. From now on the first node is the only seed. */
  @CanIgnoreReturnValue
  public SimulatedNode addNodeThroughSoleSeed() {
    return startNode(listAddresses(1));
  }

  /** Starts a production client on a host of its own. */
  public SimulatedClient startClient(Duration requestTimeout) {
    return startClient(requestTimeout, nodes.getFirst());
  }

  /** Starts a client that asks {@code firstNode} before the other nodes. */
  public SimulatedClient startClient(Duration requestTimeout, SimulatedNode firstNode) {
    List<Address> addresses = new ArrayList<>(listAddresses(nodes.size()));
    Collections.rotate(addresses, 1 - firstNode.getId());
    String host = "client" + ++clientCount;
    SimulatedProcess process = simulation.startProcess(host, release);
    Lodestar client =
        Lodestar.connectToCluster(
            ClientConfig.of(addresses)
                .withRequestTimeout(requestTimeout)
                .withLeadershipProof(leadershipProof)
                .withRack(clientRacks.get(clientCount % clientRacks.size())),
            process,
            process.newEventLoop("client"));
    getContext(client).setFileOpener(this::openBlob);
    return new SimulatedClient(host, process, client);
  }

  /** Sets the release of the nodes and clients that are added from now on. */
  public void setRelease(Release newRelease) {
    release = newRelease;
  }

  /** Applies to the clients that are added from now on. */
  public void setLeadershipProof(LeadershipProof proof) {
    leadershipProof = proof;
  }

  /** Gives the next clients these racks in turn. An empty one is none. */
  public void setClientRacks(List<String> racks) {
    clientRacks = List.copyOf(racks);
  }

  /** Cuts {@code node} off from the other nodes, but not from clients. */
  public void partitionFromNodes(SimulatedNode node) {
    simulation
        .getNetwork()
        .partition(node.getHostName(), nodes.stream().map(SimulatedNode::getHostName).toList());
  }

  /**
   * Lets the controller settle, and arranges for {@code action} to run when its leader appends the
   * next entry, before any other node has applied that.
   */
  public void runAtNextControllerEntry(Runnable action) {
    simulation.runFor(Duration.ofSeconds(2));
    Replica leader =
        findLeader(GroupIds.CONTROLLER)
            .orElseThrow()
            .findReplica(GroupIds.CONTROLLER)
            .orElseThrow();
    long lastIndex = leader.getLastIndex();
    runWhen(() -> leader.getLastIndex() > lastIndex, action);
  }

  /** Returns the running node that leads {@code groupId} in the highest term. */
  public Optional<SimulatedNode> findLeader(long groupId) {
    return nodes.stream()
        .filter(node -> node.findReplica(groupId).filter(Replica::isLeader).isPresent())
        .max(Comparator.comparingLong(node -> node.findReplica(groupId).orElseThrow().getTerm()));
  }

  /** Returns the committed voters of {@code groupId} as its leader knows them, or none. */
  public List<SimulatedNode> listVoters(long groupId) {
    return findLeader(groupId).flatMap(leader -> leader.findReplica(groupId)).stream()
        .flatMap(replica -> replica.getCommittedConfiguration().voters().stream())
        .map(this::getNode)
        .toList();
  }

  /** Runs until {@code condition} holds. It is tested every 100 ms, so it may be expensive. */
  public void pollUntil(String description, BooleanSupplier condition) {
    pollUntil(description, TIMEOUT, condition);
  }

  void pollUntil(String description, Duration timeout, BooleanSupplier condition) {
    long deadlineNanos = simulation.getNanoTime() + timeout.toNanos();
    while (!condition.getAsBoolean()) {
      if (simulation.getNanoTime() > deadlineNanos) {
        throw new AssertionError(
            "liveness: timed out waiting until %s; %s"
                .formatted(description, findProblem().orElse("the cluster is healthy")));
      }
      simulation.runFor(POLL_INTERVAL);
    }
  }

  /** Returns the cost of the requests that running nodes have received and not answered. */
  public long countRequestBytes() {
    return nodes.stream()
        .filter(SimulatedNode::isRunning)
        .mapToLong(node -> node.getNode().getRequestBytes())
        .sum();
  }

  public void awaitHealthy() {
    pollUntil("the cluster is healthy", () -> findProblem().isEmpty());
  }

  /**
   * Returns why the cluster is not healthy, or nothing if every node runs with the same metadata,
   * and every group has a leader and all of its replicas, none of them moving or recovering.
   */
  public Optional<String> findProblem() {
    List<SimulatedNode> members = nodes.stream().filter(node -> !node.isRemoved()).toList();
    ClusterMetadata metadata = null;
    for (SimulatedNode node : members) {
      ClusterMetadata known = node.findMetadata().orElse(null);
      if (known == null || (metadata != null && known.version() != metadata.version())) {
        return Optional.of(node + (known == null ? " has not started" : " has other metadata"));
      }
      metadata = metadata == null || metadata.partial() ? known : metadata;
    }
    if (requireNonNull(metadata).partial()) {
      return Optional.of("no node has complete metadata");
    }
    for (var group : listPlacements(metadata).entrySet()) {
      if (!isGroupHealthy(group.getKey(), group.getValue())) {
        return Optional.of("group " + GroupIds.format(group.getKey()) + " has " + group.getValue());
      }
    }
    return members.stream()
        .flatMap(
            node ->
                node.listBuckets().stream()
                    .filter(bucket -> !bucket.isReady())
                    .map(bucket -> bucket + " is not ready on " + node))
        .findFirst();
  }

  /** Returns true if the cluster is healthy and no group has fewer than {@code replicaCount}. */
  public boolean isFullyReplicated(int replicaCount) {
    return findProblem().isEmpty()
        && nodes.stream()
            .flatMap(node -> node.findMetadata().stream())
            .filter(metadata -> !metadata.partial())
            .flatMap(metadata -> listPlacements(metadata).values().stream())
            .allMatch(placement -> placement.replicas().size() >= replicaCount);
  }

  private static Map<Long, BucketPlacement> listPlacements(ClusterMetadata metadata) {
    Map<Long, BucketPlacement> placements = new TreeMap<>();
    placements.put(GroupIds.CONTROLLER, metadata.controller());
    metadata.forEachBucket(placements::put);
    return placements;
  }

  private boolean isGroupHealthy(long groupId, BucketPlacement placement) {
    int leaderId = findLeader(groupId).map(SimulatedNode::getId).orElse(-1);
    return placement.phase() == BucketPlacement.Phase.STABLE
        && placement.replicas().stream()
            .allMatch(
                nodeId ->
                    getNode(nodeId)
                        .findReplica(groupId)
                        .filter(
                            replica -> !replica.isRecovering() && replica.getLeaderId() == leaderId)
                        .isPresent());
  }

  /** Returns one line for each open replica, to diagnose a failure. */
  public String describeReplicas() {
    var text = new StringBuilder();
    for (SimulatedNode node : nodes) {
      node.findReplica(GroupIds.CONTROLLER)
          .ifPresent(replica -> text.append("\n  %s controller: %s".formatted(node, replica)));
      for (Bucket bucket : node.listBuckets()) {
        text.append(
            "\n  %s %s: ready=%b hotStart=%d tiered=%d end=%d %s"
                .formatted(
                    node,
                    bucket,
                    bucket.isReady(),
                    bucket.getChangelog().getHotStartOffset(),
                    bucket.getChangelog().getTieredOffset(),
                    bucket.getEndOffset(),
                    bucket.getReplica()));
      }
    }
    return text.toString();
  }

  @CanIgnoreReturnValue
  private SimulatedNode startNode(List<Address> seeds) {
    setSeeds(seeds);
    var node = new SimulatedNode(nodes.size() + 1, simulation, blobs, settings, release);
    nodes.add(node);
    node.start();
    return node;
  }

  /** Sets a setting for the starts from now on. */
  public void setSetting(String name, String value) {
    settings.put(name, value);
  }

  /** Sets the seeds for the starts from now on. */
  public void setSeeds(List<Address> seeds) {
    settings.put("seeds", seeds.stream().map(Address::toString).collect(Collectors.joining(",")));
  }

  /** Runs {@code action} within 50 microseconds after {@code condition} first holds. */
  public void runWhen(BooleanSupplier condition, Runnable action) {
    if (condition.getAsBoolean()) {
      action.run();
    } else {
      simulation.schedule(Duration.ofNanos(50_000), () -> runWhen(condition, action));
    }
  }

  private static List<Address> listAddresses(int nodeCount) {
    return IntStream.rangeClosed(1, nodeCount).mapToObj(SimulatedNode::getAddress).toList();
  }

  private RangeSource openBlob(String location, long length) {
    return (position, array, offset, count) -> {
      try (var input = blobs.newInputFile(location, length).newStream()) {
        ((RangeReadable) input).readFully(position, array, offset, count);
      } catch (UncheckedIOException e) {
        throw e.getCause();
      }
    };
  }
}
