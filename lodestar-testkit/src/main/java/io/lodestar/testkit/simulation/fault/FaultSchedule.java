package io.lodestar.testkit.simulation.fault;

import static io.lodestar.client.internal.ClientInternals.getContext;

import io.lodestar.client.Admin;
import io.lodestar.client.TableSpec;
import io.lodestar.core.admin.AdminRpcs;
import io.lodestar.core.admin.ClusterMetadata;
import io.lodestar.core.admin.NodeState;
import io.lodestar.core.metadata.GroupIds;
import io.lodestar.core.rpc.Empty;
import io.lodestar.core.rpc.RpcMethod;
import io.lodestar.core.schema.Column;
import io.lodestar.history.blob.MemoryFileIO;
import io.lodestar.storage.disk.MemoryDisk;
import io.lodestar.testkit.simulation.SimulatedNetwork;
import io.lodestar.testkit.simulation.SimulatedProcess;
import io.lodestar.testkit.simulation.Simulation;
import io.lodestar.testkit.simulation.cluster.SimulatedClient;
import io.lodestar.testkit.simulation.cluster.SimulatedCluster;
import io.lodestar.testkit.simulation.cluster.SimulatedNode;
import io.lodestar.testkit.simulation.cluster.Workload;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Injects random, overlapping faults of some kinds, and ends each after a random time. */
public final class FaultSchedule {
  private static final Logger logger = LoggerFactory.getLogger(FaultSchedule.class);
  private static final int MAX_CLUSTER_SIZE = 7;
  private static final int MAX_EXTRA_TABLE_COUNT = 2;

  private final SimulatedCluster cluster;
  private final Simulation simulation;
  private final SimulatedNetwork network;
  private final Workload workload;
  private final SplittableRandom random;
  private final List<FaultKind> kinds;
  private final Duration meanInterval;
  private final DiskFaults diskFaults;
  private long drainRequestCount;

  /** What ends each fault that is still in effect. */
  private final Set<Runnable> repairs = new LinkedHashSet<>();

  private @Nullable SimulatedNode lostNode;
  private int faultCount;
  private boolean stopped;

  /** Starts the schedule. */
  public FaultSchedule(
      SimulatedCluster cluster, Workload workload, Set<FaultKind> kinds, Duration meanInterval) {
    this.cluster = cluster;
    this.workload = workload;
    this.kinds = kinds.stream().sorted().toList();
    this.meanInterval = meanInterval;
    simulation = cluster.getSimulation();
    network = simulation.getNetwork();
    random = simulation.getRandom().split();
    diskFaults = new DiskFaults(cluster, random);
    scheduleNextFault();
  }

  public int getFaultCount() {
    return faultCount;
  }

  /** Ends all faults, and starts every node that is down. */
  public void stop() {
    stopped = true;
    List.copyOf(repairs).forEach(Runnable::run);
    repairs.clear();
    cluster.getNodes().forEach(node -> node.setDiskFault(MemoryDisk.FaultInjector.NONE));
    superviseNodes();
  }

  /** Restarts nodes that stop late, like a service manager, and repeats an operator's command. */
  private void superviseNodes() {
    cluster.getNodes().forEach(SimulatedNode::start);
    declareLostNode();
    simulation.schedule(Duration.ofSeconds(2), this::superviseNodes);
  }

  private void scheduleNextFault() {
    simulation.schedule(
        Duration.ofNanos((long) (random.nextExponential() * meanInterval.toNanos())),
        () -> {
          if (!stopped) {
            injectFault(kinds.get(random.nextInt(kinds.size())), pickNode());
            scheduleNextFault();
          }
        });
  }

  /** Picks the leader of a bucket or of the controller half of the time. */
  private SimulatedNode pickNode() {
    List<SimulatedNode> nodes = listMembers();
    SimulatedNode anyNode = nodes.get(random.nextInt(nodes.size()));
    return random.nextBoolean() ? anyNode : cluster.findLeader(pickGroup()).orElse(anyNode);
  }

  private SimulatedClient pickClient() {
    var clients = workload.getClients();
    return clients.get(random.nextInt(clients.size())).getClient();
  }

  private long pickGroup() {
    return random.nextInt(4) == 0
        ? GroupIds.CONTROLLER
        : workload.getGroupId(random.nextInt(workload.getTable().bucketCount()));
  }

  /** A drain and a later loss can leave too few active nodes for a new table. */
  void cancelDrainsIfNodesAreTooFew() {
    List<SimulatedNode> members = listMembers();
    long activeCount =
        members.getFirst().findMetadata().orElseThrow().getMembers().stream()
            .filter(node -> node.state() == NodeState.ACTIVE)
            .count();
    if (activeCount < workload.getTable().replicaCount()) {
      members.forEach(node -> drain(node, /* cancel= */ true));
    }
  }

  private List<SimulatedNode> listMembers() {
    return cluster.getNodes().stream().filter(node -> !node.isRemoved()).toList();
  }

  private void injectFault(FaultKind kind, SimulatedNode node) {
    logger.info("Injecting {} on {}", kind, node);
    faultCount++;
    if (kinds.contains(FaultKind.RESTORED_DISK) && random.nextBoolean()) {
      diskFaults.takeBackup(pickNode());
    }
    Runnable repair = startFault(kind, node);
    Runnable loggedRepair =
        () -> {
          logger.info("Ending {} on {}", kind, node);
          repair.run();
        };
    repairs.add(loggedRepair);
    simulation.schedule(
        Duration.ofMillis(random.nextInt(16 << random.nextInt(3, 10))),
        () -> {
          if (repairs.remove(loggedRepair)) {
            loggedRepair.run();
          }
        });
  }

  /** Starts a fault, and returns what ends it. */
  private Runnable startFault(FaultKind kind, SimulatedNode node) {
    String host = node.getHostName();
    Runnable restart = node::start;
    return switch (kind) {
      case KILL -> run(node::kill, restart);
      case GRACEFUL_STOP -> run(node::stopGracefully, restart);
      case PAUSE -> run(node.getProcess()::pause, node.getProcess()::resume);
      case POWER_LOSS -> run(() -> node.cutPower(random.nextInt(4) == 0), restart);
      case CLUSTER_POWER_LOSS -> {
        boolean keepsWitness = random.nextBoolean();
        listMembers().forEach(member -> member.cutPower(keepsWitness));
        yield () -> listMembers().forEach(SimulatedNode::start);
      }
      case CRASH_DURING_DISK_TASK -> {
        Runnable crash =
            random.nextBoolean() ? node::kill : () -> node.cutPower(random.nextBoolean());
        yield run(() -> diskFaults.crashDuringTask(node, crash), restart);
      }
      case ISOLATION -> run(() -> network.isolate(host), network::heal);
      case NODE_PARTITION -> run(() -> cluster.partitionFromNodes(node), network::heal);
      case ONE_WAY_PARTITION -> {
        String otherHost = pickNode().getHostName();
        yield run(() -> blockOneWay(host, otherHost), network::heal);
      }
      case CLIENT_PARTITION -> {
        String clientHost = pickClient().hostName();
        yield run(() -> blockOneWay(host, clientHost), network::heal);
      }
      case CONNECTION_RESET -> run(() -> network.resetConnections(host, random.nextDouble()));
      case PACKET_LOSS ->
          run(
              () -> network.setLossProbability(random.nextDouble(0.1)),
              () -> network.setLossProbability(0));
      case CLOCK_JUMP ->
          run(
              () -> node.getHost().setClockOffset(Duration.ofHours(random.nextBoolean() ? 1 : -1)),
              () -> node.getHost().setClockOffset(Duration.ZERO));
      case SLOW_DISK ->
          run(
              () -> node.getHost().setIoLatency(Duration.ofMillis(16L << random.nextInt(9))),
              node.getHost()::resetIoLatency);
      case FAILED_SYNC -> run(() -> diskFaults.failNextSync(node), restart);
      case FULL_DISK -> {
        Runnable freeSpace = diskFaults.fill(node);
        yield () -> run(freeSpace, restart).run();
      }
      case WIPED_DISK -> run(() -> diskFaults.wipe(node), restart);
      case RESTORED_DISK -> run(() -> diskFaults.restoreBackup(node), restart);
      case DAMAGED_FILE -> run(() -> diskFaults.damageFile(node), restart);
      case SILENT_CORRUPTION -> diskFaults.corruptSilently(node);
      case BLOB_ERRORS -> failBlobRequests(random.nextDouble(0.3));
      case BLOB_OUTAGE -> failBlobRequests(1);
      case DRAIN -> run(() -> drain(node, false), () -> drain(node, true));
      case NEW_NODE -> run(this::addNode);
      case LOST_NODE -> run(() -> loseNode(node), this::declareLostNode);
      case LEADERSHIP_TRANSFER -> run(() -> transferLeadership(node));
      case NEW_COLUMN -> run(this::addColumn);
      case NEW_TABLE -> createTable();
      case STALLED_CONNECTION -> network.stallConnections(host, random.nextDouble(0.5));
      case DEAD_CONNECTION -> run(() -> network.stallConnections(host, random.nextDouble(0.5)));
      case LOOP_PAUSE -> pauseLoop(node.getProcess());
      case CLIENT_PAUSE -> {
        SimulatedProcess process = pickClient().process();
        yield run(process::pause, process::resume);
      }
    };
  }

  private static Runnable run(Runnable fault) {
    return run(fault, () -> {});
  }

  private static Runnable run(Runnable fault, Runnable repair) {
    fault.run();
    return repair;
  }

  private Runnable pauseLoop(SimulatedProcess process) {
    List<String> names =
        process.listLoopNames().stream()
            .filter(name -> name.matches("(shard|network)-.*"))
            .toList();
    return names.isEmpty() ? () -> {} : process.pauseLoop(names.get(random.nextInt(names.size())));
  }

  private void blockOneWay(String host, String otherHost) {
    if (host.equals(otherHost)) {
      return;
    }
    if (random.nextBoolean()) {
      network.block(host, otherHost);
    } else {
      network.block(otherHost, host);
    }
  }

  private Runnable failBlobRequests(double probability) {
    cluster.getBlobs().setFaultInjector((_, _) -> random.nextDouble() < probability);
    return () -> cluster.getBlobs().setFaultInjector(MemoryFileIO.FaultInjector.NONE);
  }

  /** A cancellation always applies, and the controller then refuses a drain that began earlier. */
  private void drain(SimulatedNode node, boolean cancel) {
    long baseVersion = cancel ? Long.MAX_VALUE : findNewestMetadataVersion();
    callAdmin(
        AdminRpcs.DRAIN_NODE,
        new AdminRpcs.DrainNode(
            new UUID(0, ++drainRequestCount), node.getId(), cancel, baseVersion));
  }

  private long findNewestMetadataVersion() {
    return cluster.getNodes().stream()
        .flatMap(node -> node.findMetadata().stream())
        .mapToLong(ClusterMetadata::version)
        .max()
        .orElse(0);
  }

  private void addNode() {
    if (cluster.getNodes().size() < MAX_CLUSTER_SIZE) {
      cluster.addNode();
    }
  }

  private void loseNode(SimulatedNode node) {
    if (lostNode == null
        && cluster.findProblem().isEmpty()
        && listMembers().size() > workload.getTable().replicaCount()
        && diskFaults.claimDamage(node)) {
      lostNode = node;
      node.destroy();
      workload.allowEpochChange();
    }
  }

  private void declareLostNode() {
    SimulatedNode lost = lostNode;
    if (lost != null
        && listMembers().stream()
            .anyMatch(
                node ->
                    node.findMetadata()
                        .filter(known -> known.hasNodeLeft(lost.getId()))
                        .isEmpty())) {
      callAdmin(AdminRpcs.REMOVE_NODE, new AdminRpcs.RemoveNode(lost.getId(), true));
    }
  }

  private void transferLeadership(SimulatedNode target) {
    long groupId = pickGroup();
    cluster
        .findLeader(groupId)
        .flatMap(leader -> leader.findReplica(groupId))
        .ifPresent(replica -> replica.transferLeadership(target.getId()));
  }

  private void addColumn() {
    Column column = Column.parse("extra" + random.nextInt(1000) + " STRING");
    workload.getAdminClient().getAdmin().addColumnAsync(workload.getTable().name(), column);
  }

  private Runnable createTable() {
    Admin admin = workload.getAdminClient().getAdmin();
    String name = "table" + random.nextInt(MAX_EXTRA_TABLE_COUNT);
    admin.createTableAsync(TableSpec.of(name, workload.getTable().schema()).withBucketCount(2));
    return random.nextBoolean() ? () -> admin.dropTableAsync(name) : () -> {};
  }

  /** The call may be refused, such as a drain without a spare node; that is no violation. */
  private <Q> void callAdmin(RpcMethod<Q, Empty> method, Q request) {
    getContext(workload.getAdminClient()).callMutation(method, _ -> request);
  }
}
