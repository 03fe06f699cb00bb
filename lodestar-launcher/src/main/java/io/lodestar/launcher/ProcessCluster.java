package io.lodestar.launcher;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Splitter;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.lodestar.server.config.Settings;
import io.lodestar.storage.wal.Witness;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A {@link LocalCluster} into which tests and benchmarks inject faults. Closing it kills it. */
public final class ProcessCluster implements AutoCloseable {
  private final LocalCluster cluster;

  private final @Nullable NodeProxies proxies;

  private ProcessCluster(LocalCluster cluster, boolean proxied) {
    this.cluster = cluster;
    proxies = proxied ? new NodeProxies(this::getProcessIds) : null;
  }

  /** Starts a new cluster in {@code directory}, and waits until it is ready. */
  public static ProcessCluster start(Path directory, ClusterSpec spec) {
    return start(directory, spec, false, ProcessCluster::startAll);
  }

  /** As {@link #start}, with all traffic passing through {@link #getProxies}, for partitions. */
  public static ProcessCluster startWithProxies(Path directory, ClusterSpec spec) {
    return start(directory, spec, true, ProcessCluster::startAll);
  }

  /** As {@link #start}, but waits only until the nodes listen. */
  public static ProcessCluster startWithoutReadiness(Path directory, ClusterSpec spec) {
    return start(
        directory,
        spec,
        false,
        cluster -> cluster.getNodes().forEach(node -> cluster.startNode(node.getId())));
  }

  private static ProcessCluster start(
      Path directory, ClusterSpec spec, boolean proxied, Consumer<ProcessCluster> starter) {
    var cluster =
        new ProcessCluster(
            LocalCluster.create(directory, spec, LocalCluster.Lifetime.ATTACHED), proxied);
    try {
      cluster.addMissingProxies();
      cluster.startBlobStore();
      starter.accept(cluster);
    } catch (RuntimeException e) {
      cluster.close();
      throw e;
    }
    return cluster;
  }

  /** Returns a specification whose nodes start quickly and use little memory and disk. */
  public static ClusterSpec createTestSpec(int nodeCount) {
    return ClusterSpec.ofNodes(nodeCount)
        .withSetting(Settings.SHARD_COUNT.name(), "2")
        .withSetting(Settings.WAL_SEGMENT_SIZE.name(), "1MiB")
        .withSetting(Settings.TIERING_INTERVAL.name(), "1s")
        // Tests share their cores, so their nodes are often really slow.
        .withSetting(Settings.SLOW_NODE_DELAY.name(), "2s")
        .withJvmOptions(
            List.of(
                "-Xmx768m",
                "-ea:io.lodestar...",
                "-D" + Settings.UNCAPPED_TIERING_PROPERTY + "=true",
                "-XX:+UseSerialGC",
                "-XX:TieredStopAtLevel=1",
                "-XX:ActiveProcessorCount=2"));
  }

  /** Returns the addresses of all nodes, as the value of {@code --server}. */
  public String getServers() {
    return getNodes().stream().map(this::getAdvertisedAddress).collect(Collectors.joining(","));
  }

  /** Returns the process ids of the nodes that run, by node id. */
  public Map<Integer, Long> getProcessIds() {
    Map<Integer, Long> ids = new TreeMap<>();
    for (LocalNode node : getNodes()) {
      node.findProcess().ifPresent(process -> ids.put(node.getId(), process.pid()));
    }
    return ids;
  }

  public NodeProxies getProxies() {
    return requireNonNull(proxies, "the cluster was not started with startWithProxies");
  }

  /** Makes every access to the default blob store fail, except through files that are open. */
  public void stopBlobStore() {
    redirectBlobStore(Path.of("/dev/null"));
  }

  public void startBlobStore() {
    redirectBlobStore(getDirectory().resolve("blob-objects"));
  }

  /** Gives a node its own path to the default blob store, for {@link #setBlobLink}. */
  public static ClusterSpec addBlobLink(ClusterSpec spec, Path directory, int nodeId) {
    Path link = directory.resolve("blob-" + nodeId);
    replaceLink(link, directory.resolve("blob"));
    return spec.withNodeSetting(nodeId, Settings.BLOB_LOCATION.name(), link.toString());
  }

  /** Cuts or restores the path that {@link #addBlobLink} gave a node. */
  public void setBlobLink(int nodeId, boolean connected) {
    Path link = getDirectory().resolve("blob-" + nodeId);
    checkState(Files.isSymbolicLink(link), "addBlobLink was not called for node %s", nodeId);
    replaceLink(link, connected ? getDirectory().resolve("blob") : Path.of("/dev/null"));
  }

  /** Replaces a node in the seeds, from each node's next start. */
  public void replaceSeed(int oldNodeId, int newNodeId) {
    String oldAddress = getAdvertisedAddress(getNode(oldNodeId));
    String seeds =
        Splitter.on(',')
            .splitToStream(
                requireNonNull(
                    cluster.getSpec().settings().get(Settings.SEEDS.name()),
                    "the cluster was not started with startWithProxies"))
            .map(seed -> seed.equals(oldAddress) ? getAdvertisedAddress(getNode(newNodeId)) : seed)
            .collect(Collectors.joining(","));
    cluster.updateSpec(cluster.getSpec().withSetting(Settings.SEEDS.name(), seeds));
  }

  public Path getDirectory() {
    return cluster.getDirectory();
  }

  public List<LocalNode> getNodes() {
    return cluster.getNodes();
  }

  public LocalNode getNode(int nodeId) {
    return cluster.getNode(nodeId);
  }

  /** Starts the nodes that are down, and waits until they are ready. */
  public void startAll() {
    cluster.start();
  }

  /** Stops all nodes gracefully, and starts them with a modified specification. */
  public void restartAll(UnaryOperator<ClusterSpec> modification) {
    cluster.stop();
    cluster.updateSpec(modification.apply(cluster.getSpec()));
    cluster.start();
  }

  /** Starts a node that is down, and waits only until it listens. */
  public void startNode(int nodeId) {
    cluster.startNode(nodeId);
  }

  /** Starts one more node, waits until it listens, and returns its id. */
  @CanIgnoreReturnValue
  public int addNode() {
    int nodeId = cluster.getSpec().nodeCount() + 1;
    cluster.updateSpec(cluster.getSpec().withNodeCount(nodeId));
    addMissingProxies();
    startNode(nodeId);
    return nodeId;
  }

  /** Stops a node gracefully. */
  public void stopNode(int nodeId) {
    getNode(nodeId).stop();
  }

  public void killNode(int nodeId) {
    getNode(nodeId).kill();
  }

  /** Freezes a node with SIGSTOP. Its connections stay open. */
  public void pauseNode(int nodeId) {
    getNode(nodeId).sendSignal("STOP");
  }

  public void resumeNode(int nodeId) {
    getNode(nodeId).sendSignal("CONT");
  }

  /** Freezes a node for {@code pause} in every {@code period}, until the result is run. */
  public Runnable pauseNodeRepeatedly(int nodeId, Duration pause, Duration period) {
    return getNode(nodeId).pauseRepeatedly(pause, period);
  }

  /** Deletes the data directory of a node that is down. */
  public void wipeDisk(int nodeId) {
    Path dataDirectory = getIdleDataDirectory(nodeId);
    try {
      if (Files.exists(dataDirectory)) {
        MoreFiles.deleteRecursively(dataDirectory, RecursiveDeleteOption.ALLOW_INSECURE);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Deletes the WAL witnesses of a node that is down, as a reboot does. */
  public void deleteWitnesses(int nodeId) {
    checkState(!getNode(nodeId).isRunning(), "node %s is running", nodeId);
    try {
      for (UUID clusterId : cluster.listStoredClusterIds()) {
        Witness.deleteDefault(clusterId, nodeId);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Copies the data directory of a node that is down, for {@link #restoreDisk}. */
  public Path copyDisk(int nodeId) {
    try {
      Path copy =
          Files.createTempDirectory(getDirectory(), "copy-of-node-" + nodeId + "-").resolve("data");
      copyRecursively(getIdleDataDirectory(nodeId), copy);
      return copy;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Replaces the data directory of a node that is down with {@code copy}. */
  public void restoreDisk(int nodeId, Path copy) {
    wipeDisk(nodeId);
    try {
      copyRecursively(copy, getIdleDataDirectory(nodeId));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void close() {
    getNodes().forEach(LocalNode::kill);
    getNodes().forEach(node -> deleteWitnesses(node.getId()));
    if (proxies != null) {
      proxies.close();
    }
  }

  private void addMissingProxies() {
    if (proxies == null) {
      return;
    }
    ClusterSpec spec = cluster.getSpec();
    for (LocalNode node : getNodes()) {
      String address = node.getAddress().toString();
      if (getAdvertisedAddress(node).equals(address)) {
        String proxyAddress = proxies.addProxy(node.getId(), node.getAddress()).toString();
        spec =
            spec.withNodeSetting(node.getId(), Settings.ADDRESS.name(), proxyAddress)
                .withNodeSetting(node.getId(), Settings.LISTEN_ADDRESS.name(), address);
      }
    }
    cluster.updateSpec(spec);
    if (!spec.settings().containsKey(Settings.SEEDS.name())) {
      String seeds =
          getNodes().stream()
              .limit(LocalCluster.MAX_SEED_COUNT)
              .map(this::getAdvertisedAddress)
              .collect(Collectors.joining(","));
      cluster.updateSpec(spec.withSetting(Settings.SEEDS.name(), seeds));
    }
  }

  private String getAdvertisedAddress(LocalNode node) {
    return cluster
        .getSpec()
        .nodeSettings()
        .getOrDefault(node.getId(), Map.of())
        .getOrDefault(Settings.ADDRESS.name(), node.getAddress().toString());
  }

  /** The blob location is a symbolic link, because a link can be replaced atomically. */
  private void redirectBlobStore(Path target) {
    try {
      Files.createDirectories(getDirectory().resolve("blob-objects"));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    replaceLink(getDirectory().resolve("blob"), target);
  }

  private static void replaceLink(Path link, Path target) {
    try {
      Files.move(
          Files.createSymbolicLink(link.resolveSibling("blob.tmp"), target),
          link,
          StandardCopyOption.ATOMIC_MOVE);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private Path getIdleDataDirectory(int nodeId) {
    checkState(!getNode(nodeId).isRunning(), "node %s is running", nodeId);
    return getNode(nodeId).getDataDirectory();
  }

  private static void copyRecursively(Path source, Path target) throws IOException {
    try (Stream<Path> paths = Files.walk(source)) {
      for (Path path : paths.toList()) {
        Files.copy(path, target.resolve(source.relativize(path)));
      }
    }
  }
}
