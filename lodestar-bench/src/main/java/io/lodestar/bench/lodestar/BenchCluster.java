package io.lodestar.bench.lodestar;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import io.lodestar.bench.report.ServerCounter;
import io.lodestar.bench.run.Servers;
import io.lodestar.bench.workload.ClusterLayout;
import io.lodestar.bench.workload.Fault;
import io.lodestar.bench.workload.Workload;
import io.lodestar.client.Lodestar;
import io.lodestar.core.admin.NodeStatus;
import io.lodestar.launcher.ClusterSpec;
import io.lodestar.launcher.LocalNode;
import io.lodestar.launcher.ProcessCluster;
import io.lodestar.server.config.Settings;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.IntConsumer;

/** The Lodestar cluster that a run starts on this machine, and its fault injection. */
public final class BenchCluster implements Servers, AutoCloseable {
  private static final long MIN_FREE_BYTES = 512L << 20;

  private final ProcessCluster cluster;
  private final CoreAllocation cores;
  private final int coreCount;
  private final FileStore disk;
  private final long initialFreeBytes;
  private final Set<Integer> expectedDownNodes = ConcurrentHashMap.newKeySet();

  private BenchCluster(
      ProcessCluster cluster, CoreAllocation cores, FileStore disk, long initialFreeBytes) {
    this.cluster = cluster;
    this.cores = cores;
    coreCount = cores.getServerCoreCount();
    this.disk = disk;
    this.initialFreeBytes = initialFreeBytes;
  }

  /**
   * Starts the workload's cluster in an existing, empty directory, and pins this process to the
   * other cores. Closing the cluster kills its nodes and keeps its files.
   */
  public static BenchCluster startCluster(
      Workload workload, Path directory, Consumer<String> progress)
      throws IOException, InterruptedException {
    ClusterLayout layout = workload.cluster();
    FileStore disk = Files.getFileStore(directory);
    long freeBytes = disk.getUsableSpace();
    if (layout.checkFreeSpace()) {
      DiskEstimate.estimateDiskUse(workload).checkFits(freeBytes, directory);
    }
    ClusterSpec spec =
        ClusterSpec.ofNodes(layout.nodes())
            .withSettings(layout.settings())
            .withJvmOptions(layout.jvmOptions());
    CoreAllocation cores = CoreAllocation.createAllocation(layout);
    if (cores.isPinned()) {
      for (int nodeId = 1; nodeId <= layout.nodes(); nodeId++) {
        spec = spec.withCpuList(nodeId, cores.getNodeCores(nodeId));
      }
      cores.pinGenerator();
    } else if (layout.coresPerNode() > 0) {
      progress.accept(
          "warning: %d cores are too few for %d nodes of %d cores and a generator, so nothing is pinned"
              .formatted(cores.cores().size(), layout.nodes(), layout.coresPerNode()));
    }
    checkArgument(
        !hasFault(workload, Fault.Action.STOP_BLOB_STORE)
            || !layout.settings().containsKey(Settings.BLOB_LOCATION.name()),
        "stop_blob_store needs the cluster's default blob store");
    progress.accept("starting " + layout.nodes() + " nodes in " + directory);
    // The proxies add latency, so only a run that needs them has them.
    ProcessCluster cluster =
        hasFault(workload, Fault.Action.PARTITION)
                || hasFault(workload, Fault.Action.DISCONNECT_CLIENTS)
            ? ProcessCluster.startWithProxies(directory, spec)
            : ProcessCluster.start(directory, spec);
    return new BenchCluster(cluster, cores, disk, freeBytes);
  }

  private static boolean hasFault(Workload workload, Fault.Action action) {
    return workload.faults().stream().anyMatch(fault -> fault.action() == action);
  }

  @Override
  public String getAddresses() {
    return cluster.getServers();
  }

  @Override
  public int getCoreCount() {
    return coreCount;
  }

  @Override
  public Map<Integer, Long> getProcessIds() {
    return cluster.getProcessIds();
  }

  @Override
  public List<Integer> getLocalCores() {
    return cores.listServerCores();
  }

  @Override
  public Map<ServerCounter, Long> fetchCounters(int node) {
    return MetricsScraper.fetchCounters(cluster.getNode(node).getHttpAddress());
  }

  @Override
  public OptionalLong fetchReadyIndexBytes(int node) {
    return MetricsScraper.fetchReadyIndexBytes(cluster.getNode(node).getHttpAddress());
  }

  @Override
  public boolean isPinned() {
    return cores.isPinned();
  }

  @Override
  public boolean isDedicated() {
    return true;
  }

  @Override
  public long getUsedDiskBytes() {
    return Math.max(0, initialFreeBytes - getFreeBytes());
  }

  @Override
  public void checkHealth() {
    for (LocalNode node : cluster.getNodes()) {
      // Read before and after, because a fault can begin or end in between.
      boolean expectedDown = expectedDownNodes.contains(node.getId());
      if (!expectedDown && !node.isRunning() && !expectedDownNodes.contains(node.getId())) {
        throw new IllegalStateException(
            "node " + node.getId() + " exited; its log ends with:\n" + node.readLogTail());
      }
    }
    checkState(
        getFreeBytes() >= MIN_FREE_BYTES,
        "%s has less than %s bytes free",
        cluster.getDirectory(),
        MIN_FREE_BYTES);
  }

  @Override
  public int findBusiestNode() {
    try (Lodestar client = Lodestar.connectToCluster(getAddresses())) {
      List<NodeStatus> nodes = client.getAdmin().getClusterStatus().nodes();
      return Collections.max(nodes, Comparator.comparingInt(NodeStatus::leaderCount)).node().id();
    }
  }

  @Override
  public Runnable beginFault(Fault.Action action, int node) {
    return switch (action) {
      case KILL -> takeNodeDown(node, cluster::killNode);
      case STOP -> takeNodeDown(node, cluster::stopNode);
      case WIPE_DISK -> {
        Runnable restart = takeNodeDown(node, cluster::killNode);
        cluster.wipeDisk(node);
        yield restart;
      }
      case RESTORE_DISK -> {
        Runnable restart = takeNodeDown(node, cluster::killNode);
        Path copy = cluster.copyDisk(node);
        restart.run();
        yield () -> {
          Runnable restartAgain = takeNodeDown(node, cluster::killNode);
          cluster.restoreDisk(node, copy);
          restartAgain.run();
        };
      }
      case PAUSE -> {
        cluster.pauseNode(node);
        yield () -> cluster.resumeNode(node);
      }
      case PAUSE_REPEATEDLY ->
          cluster.pauseNodeRepeatedly(node, Duration.ofMillis(500), Duration.ofSeconds(3));
      case THROTTLE ->
          cluster.pauseNodeRepeatedly(node, Duration.ofMillis(80), Duration.ofMillis(100));
      case PARTITION -> {
        cluster.getProxies().isolateFromNodes(node);
        yield () -> cluster.getProxies().reconnectNode(node);
      }
      case DISCONNECT_CLIENTS -> {
        cluster.getProxies().closeClientConnections();
        yield () -> {};
      }
      case STOP_BLOB_STORE -> {
        cluster.stopBlobStore();
        yield cluster::startBlobStore;
      }
      // Readers pause by themselves, since they may be in other processes.
      case PAUSE_READERS -> () -> {};
    };
  }

  /** Returns the action that starts the node again. */
  private Runnable takeNodeDown(int node, IntConsumer terminate) {
    expectedDownNodes.add(node);
    terminate.accept(node);
    return () -> {
      cluster.startNode(node);
      expectedDownNodes.remove(node);
    };
  }

  private long getFreeBytes() {
    try {
      return disk.getUsableSpace();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void close() {
    cluster.close();
  }
}
