package io.lodestar.server.node;

import io.lodestar.core.net.NettyEnvironment;
import io.lodestar.core.net.TransportConfig;
import io.lodestar.core.runtime.Address;
import io.lodestar.core.runtime.EventLoop;
import io.lodestar.history.blob.BlobStore;
import io.lodestar.server.catalog.IcebergCatalog;
import io.lodestar.server.config.ConfigException;
import io.lodestar.server.config.ServerConfig;
import io.lodestar.server.config.Settings;
import io.lodestar.server.history.HistoryService;
import io.lodestar.server.http.HttpEndpoint;
import io.lodestar.server.monitoring.Monitor;
import io.lodestar.server.monitoring.UsageService;
import io.lodestar.storage.disk.DiskScheduler;
import io.lodestar.storage.disk.FileDeleter;
import io.lodestar.storage.disk.LocalDisk;
import io.lodestar.storage.wal.Witness;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A {@link Node} with real threads, sockets and files, its HTTP server and its shutdown hook. */
final class NodeProcess implements NodeListener {
  private static final Logger LOG = LoggerFactory.getLogger(NodeProcess.class);
  private static final Duration FLUSH_TIMEOUT = Duration.ofSeconds(30);

  /** After this time, a node that is still starting sends its HTTP clients to other nodes. */
  private static final Duration STARTUP_HOLD_DURATION = Duration.ofSeconds(30);

  private static final Duration PINNING_INTERVAL = Duration.ofSeconds(5);

  private final ServerConfig config;
  private final Consumer<StartupPhase> phaseConsumer;
  private final CorePinner pinner;
  private final NettyEnvironment environment;
  private final @Nullable HttpEndpoint http;
  private final @Nullable Monitor monitor;
  private final UsageService usage = new UsageService(CpuAffinity.readAllowedCores());
  private final Node node;
  private final CompletableFuture<Throwable> failure = new CompletableFuture<>();
  private volatile boolean stopping;

  NodeProcess(ServerConfig config, Consumer<StartupPhase> phaseConsumer) throws IOException {
    this.config = config;
    this.phaseConsumer = phaseConsumer;
    CoreAssignment cores = CoreAssignment.choose(config);
    pinner = new CorePinner(cores, ThreadClass::listThreadIds, CpuAffinity::pinThread);
    TransportConfig transport = TransportSettings.load(config);
    environment = NettyEnvironment.forServer(transport);
    environment.fixInheritedPriority();
    var prioritized = new PrioritizedEnvironment(environment, pinner);
    if (cores.isPinned()) {
      // A failover invalidates compiled code, whose recompilation would take the other cores.
      ThreadClass.BACKLOGGED.assignToThreads("C2 Compiler");
      EventLoop loop = prioritized.newEventLoop("core-pinner");
      loop.execute(() -> updatePinning(loop, pinner, new ForeignLoadMeter(cores.listAllCores())));
    }
    var diskScheduler = new DiskScheduler(prioritized, new LocalDisk());
    BlobStore blobs = openBlobStore(config, diskScheduler.getDeleter());
    http = openHttp(config, transport);
    monitor = http == null ? null : new Monitor(http, usage);
    node =
        new Node(
            config,
            new NodeResources(prioritized, diskScheduler, Witness::openDefault, blobs),
            this);
    environment.setMemoryBudget(node.getMemory());
  }

  /** Starts the node, and returns the reason why it cannot go on. */
  Throwable runUntilFailure() {
    var shutdownHook = new Thread(this::stopNode, "shutdown");
    Runtime.getRuntime().addShutdownHook(shutdownHook);
    node.start();
    Throwable cause = failure.join();
    Runtime.getRuntime().removeShutdownHook(shutdownHook);
    if (http != null) {
      http.close();
    }
    environment.close();
    return cause;
  }

  @Override
  public void onClusterJoined(UUID clusterId) {
    environment.setClusterId(clusterId);
  }

  @Override
  public void onRevocationsUpdated(List<String> callerNames) {
    environment.setRevokedClients(callerNames);
    if (http != null) {
      http.setRevokedClients(callerNames);
    }
  }

  @Override
  public void onStarted() {
    usage.registerRpc(node.findContext().orElseThrow());
    if (http != null && monitor != null) {
      monitor.attachNode(
          node.findContext().orElseThrow(),
          node.findController().orElseThrow(),
          node.findHistory().orElseThrow(),
          node.getShards(),
          node.getAuditors());
      node.addHttpHandlers(http);
      http.markStarted();
    }
  }

  @Override
  public void onPhaseReached(StartupPhase phase) {
    if (phase == StartupPhase.READY) {
      pinner.endStartup();
    }
    if (!stopping) {
      phaseConsumer.accept(phase);
    }
  }

  @Override
  public void onFailure(Throwable cause) {
    failure.complete(cause);
  }

  private void stopNode() {
    stopping = true;
    phaseConsumer.accept(StartupPhase.STOPPING);
    if (monitor != null) {
      monitor.markStopping();
    }
    if (http != null) {
      // Before the handover, because the requests may need this node's replicas.
      http.drainRequests(config.get(Settings.SHUTDOWN_TIMEOUT));
    }
    try {
      node.stop()
          .get(
              config.get(Settings.SHUTDOWN_TIMEOUT).plus(FLUSH_TIMEOUT).toMillis(),
              TimeUnit.MILLISECONDS);
      LOG.info("Stopped");
    } catch (ExecutionException | TimeoutException | InterruptedException e) {
      LOG.error("The node did not stop cleanly; it will recover from its WAL", e);
    }
  }

  private static void updatePinning(EventLoop loop, CorePinner pinner, ForeignLoadMeter meter) {
    loop.schedule(
        PINNING_INTERVAL.toNanos(),
        () -> {
          pinner.recordForeignLoad(meter.takeRatio());
          updatePinning(loop, pinner, meter);
        });
  }

  private static BlobStore openBlobStore(ServerConfig config, FileDeleter deleter)
      throws IOException {
    try {
      // A node of an existing cluster must start during an outage, even with a new disk, and must
      // not mistake an unmounted volume for an empty store.
      boolean isNewCluster =
          config.get(Settings.CLUSTER_ID).isEmpty()
              && Files.notExists(
                  config.get(Settings.DATA_DIRECTORY).resolve(NodeStore.IDENTITY_FILE));
      return HistoryService.openBlobStore(config, /* createsDirectory= */ isNewCluster, deleter);
    } catch (RuntimeException e) {
      String message = "cannot open the blob store (setting 'blob.location'): " + e.getMessage();
      if (e instanceof IllegalArgumentException) {
        throw new ConfigException(message, e);
      }
      throw new IOException(message, e);
    }
  }

  private static @Nullable HttpEndpoint openHttp(ServerConfig config, TransportConfig transport)
      throws IOException {
    var address =
        new Address(config.get(Settings.LISTEN_ADDRESS).host(), config.get(Settings.HTTP_PORT));
    if (address.port() == 0) {
      return null;
    }
    try {
      var endpoint = new HttpEndpoint(address, transport);
      endpoint.holdRequestsUntilStarted(
          List.of("/v1/", IcebergCatalog.PATH), STARTUP_HOLD_DURATION);
      return endpoint;
    } catch (IOException e) {
      throw new IOException(
          "cannot listen on " + address + " (setting 'http.port'): " + e.getMessage(), e);
    }
  }
}
