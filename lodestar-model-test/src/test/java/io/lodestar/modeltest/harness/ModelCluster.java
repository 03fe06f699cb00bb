package io.lodestar.modeltest.harness;

import io.lodestar.client.Lodestar;
import io.lodestar.history.blob.BlobStore;
import io.lodestar.history.metadata.HistoryStore;
import io.lodestar.launcher.ClusterSpec;
import io.lodestar.launcher.LocalNode;
import io.lodestar.launcher.ProcessCluster;
import java.io.Closeable;
import java.net.http.HttpClient;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Three server processes, and the clients of each interface. */
public final class ModelCluster implements AutoCloseable {
  /** The limit on every wait for the cluster. */
  public static final Duration TIMEOUT = Duration.ofMinutes(2);

  private final ProcessCluster processes;
  private final Map<ClientRole, Lodestar> clients = new ConcurrentHashMap<>();
  private final HttpClient httpClient =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

  public ModelCluster(
      Path directory, Map<String, String> settings, RegionalSettings regionalSettings) {
    processes = ProcessCluster.start(directory, createSpec(settings, regionalSettings));
  }

  public void restartNodes(Map<String, String> settings, RegionalSettings regionalSettings) {
    processes.restartAll(_ -> createSpec(settings, regionalSettings));
  }

  /** Pauses all nodes but the one with {@code runningNodeId}, until the result is closed. */
  public Closeable pauseOtherNodes(int runningNodeId) {
    List<Integer> pausedIds =
        processes.getNodes().stream()
            .map(LocalNode::getId)
            .filter(id -> id != runningNodeId)
            .toList();
    pausedIds.forEach(processes::pauseNode);
    return () -> pausedIds.forEach(processes::resumeNode);
  }

  public String getServers() {
    return processes.getServers();
  }

  public Path getDirectory() {
    return processes.getDirectory();
  }

  public HistoryStore openHistories() {
    return new HistoryStore(BlobStore.openDirectory(getDirectory().resolve("blob")), 0);
  }

  public String getCatalogUri() {
    return "http://" + processes.getNode(1).getHttpAddress() + "/iceberg";
  }

  /** Returns the Java client of one role. It learns of added columns only by its own requests. */
  public Lodestar getClient(ClientRole role) {
    return clients.computeIfAbsent(role, _ -> Lodestar.connectToCluster(getServers()));
  }

  public CommandRunner getCommandRunner() {
    return new CommandRunner(getServers(), getDirectory());
  }

  public HttpCaller getHttpCaller() {
    return new HttpCaller(httpClient, processes.getNodes());
  }

  @Override
  public void close() {
    httpClient.shutdownNow();
    clients.values().forEach(Lodestar::close);
    processes.close();
  }

  private static ClusterSpec createSpec(
      Map<String, String> settings, RegionalSettings regionalSettings) {
    return ProcessCluster.createTestSpec(3)
        .withSetting("wal.retained-size", "0")
        // Less than the rows of the large tables need.
        .withSetting("index.memory", "8MiB")
        // All nodes stop at once, so none can take over a bucket.
        .withSetting("shutdown.timeout", "0")
        .withSettings(settings)
        .withJvmOptions(regionalSettings.toJvmOptions());
  }
}
