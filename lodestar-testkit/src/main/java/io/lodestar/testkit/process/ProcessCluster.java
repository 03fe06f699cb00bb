package io.lodestar.testkit.process;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.lodestar.server.config.Settings;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** A {@link LocalCluster} into which tests and benchmarks inject faults. Closing it kills it. */
public final class ProcessCluster implements AutoCloseable {
  private final LocalCluster cluster;

  private ProcessCluster(LocalCluster cluster) {
    this.cluster = cluster;
  }

  /** Starts a new cluster in {@code directory}, and waits until it is ready. */
  public static ProcessCluster start(Path directory, ClusterSpec spec) {
    var cluster =
        new ProcessCluster(LocalCluster.create(directory, spec, LocalCluster.Lifetime.ATTACHED));
    try {
      cluster.startAll();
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
        .withJvmOptions(
            List.of(
                "-Xmx768m",
                "-XX:+UseSerialGC",
                "-XX:TieredStopAtLevel=1",
                "-XX:ActiveProcessorCount=2"));
  }

  /** Returns the addresses of all nodes, as the value of {@code --server}. */
  public String getServers() {
    return cluster.getServers();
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

  /** Starts a node that is down, and waits only until it listens. */
  public void startNode(int nodeId) {
    cluster.startNode(nodeId);
  }

  /** Starts one more node, waits until it listens, and returns its id. */
  @CanIgnoreReturnValue
  public int addNode() {
    int nodeId = cluster.getSpec().nodeCount() + 1;
    cluster.updateSpec(cluster.getSpec().withNodeCount(nodeId));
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
    sendSignal(nodeId, "STOP");
  }

  public void resumeNode(int nodeId) {
    sendSignal(nodeId, "CONT");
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
  }

  private Path getIdleDataDirectory(int nodeId) {
    checkState(!getNode(nodeId).isRunning(), "node %s is running", nodeId);
    return getNode(nodeId).getDataDirectory();
  }

  private void sendSignal(int nodeId, String signal) {
    long pid =
        getNode(nodeId)
            .findProcess()
            .orElseThrow(() -> new IllegalStateException("node " + nodeId + " is down"))
            .pid();
    try {
      Process kill = new ProcessBuilder("sh", "-c", "kill -" + signal + " " + pid).start();
      checkState(kill.onExit().join().exitValue() == 0, "cannot send SIG%s to pid %s", signal, pid);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static void copyRecursively(Path source, Path target) throws IOException {
    try (Stream<Path> paths = Files.walk(source)) {
      for (Path path : paths.toList()) {
        Files.copy(path, target.resolve(source.relativize(path)));
      }
    }
  }
}
