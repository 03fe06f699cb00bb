package io.lodestar.server.monitoring;

import static java.util.Objects.requireNonNull;

import com.sun.management.ThreadMXBean;
import io.lodestar.core.admin.ClusterStatus;
import io.lodestar.core.security.Grant;
import io.lodestar.core.security.Permission;
import io.lodestar.core.stream.ReaderRpcs;
import io.lodestar.server.audit.ContinuousAuditor;
import io.lodestar.server.concurrent.Futures;
import io.lodestar.server.config.Settings;
import io.lodestar.server.context.NodeContext;
import io.lodestar.server.controller.Controller;
import io.lodestar.server.history.HistoryService;
import io.lodestar.server.http.HttpCall;
import io.lodestar.server.http.HttpEndpoint;
import io.lodestar.server.http.HttpException;
import io.lodestar.server.replication.Replica;
import io.lodestar.server.shard.Shard;
import io.prometheus.metrics.core.metrics.CounterWithCallback;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.instrumentation.jvm.JvmBufferPoolMetrics;
import io.prometheus.metrics.instrumentation.jvm.JvmGarbageCollectorMetrics;
import io.prometheus.metrics.instrumentation.jvm.JvmMemoryMetrics;
import io.prometheus.metrics.instrumentation.jvm.ProcessMetrics;
import io.prometheus.metrics.model.registry.MultiCollector;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/** Serves {@code /health}, {@code /ready}, {@code /metrics} and the status page of one node. */
public final class Monitor {
  private static final Duration TIMEOUT = Duration.ofSeconds(15);
  private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(6);
  private static final Duration READER_LAG_TIMEOUT = Duration.ofSeconds(1);

  private final PrometheusRegistry registry = new PrometheusRegistry();
  private final HttpEndpoint http;
  private volatile @Nullable Sources sources;
  private volatile boolean stopping;

  private record Sources(
      NodeContext node,
      Controller controller,
      HistoryService history,
      List<ShardSampler> samplers) {}

  /** Serves the liveness check at once, since a node may take long to start. */
  public Monitor(HttpEndpoint http, UsageService usage) {
    registry.register(usage);
    this.http = http;
    http.addAnonymousHandler(HttpEndpoint.HEALTH_PATH, this::sendHealth);
    http.addAnonymousHandler("/ready", this::sendReadiness);
    http.addMonitoringPath("/ready");
  }

  /** Starts to serve the rest. Call it on the control loop. */
  public void attachNode(
      NodeContext node,
      Controller controller,
      HistoryService history,
      List<Shard> shards,
      List<ContinuousAuditor> auditors) {
    sources =
        new Sources(node, controller, history, shards.stream().map(ShardSampler::new).toList());
    var page = new StatusPage(node, this::sampleShards);
    page.registerRpcs();
    page.addHandlers(http);
    JvmBufferPoolMetrics.builder().register(registry);
    JvmGarbageCollectorMetrics.builder().register(registry);
    JvmMemoryMetrics.builder().register(registry);
    // The library's thread metrics search for deadlocks, which stops all threads for up to 10 ms.
    GaugeWithCallback.builder()
        .name("jvm_threads_current")
        .help("The number of live threads.")
        .callback(gauge -> gauge.call(ManagementFactory.getThreadMXBean().getThreadCount()))
        .register(registry);
    // The library counts allocations only at collections, which can be minutes apart.
    var threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
    CounterWithCallback.builder()
        .name("jvm_allocated_bytes")
        .help("Bytes that all threads have allocated on the heap.")
        .callback(counter -> counter.call((double) threads.getTotalThreadAllocatedBytes()))
        .register(registry);
    ProcessMetrics.builder().register(registry);
    registry.register((MultiCollector) this::collectMetrics);
    registry.register(new AuditMetrics(auditors));
    http.addHandler("/metrics", this::sendMetrics);
    http.addMonitoringPath("/metrics");
  }

  /** Makes {@code /ready} fail from now on. */
  public void markStopping() {
    stopping = true;
  }

  /** Waits on an HTTP thread for the node's loops. */
  static <T> T awaitResult(CompletableFuture<T> future) {
    try {
      return future.get(TIMEOUT.toSeconds(), TimeUnit.SECONDS);
    } catch (ExecutionException e) {
      throw HttpException.from(e);
    } catch (TimeoutException e) {
      throw new HttpException(
          503, "an event loop did not respond within " + TIMEOUT.toSeconds() + " s");
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new HttpException(503, "the node is stopping");
    }
  }

  private void sendHealth(HttpCall call) throws IOException {
    Sources current = sources;
    if (current != null) {
      awaitResult(CompletableFuture.runAsync(() -> {}, current.node().controlLoop()));
      awaitResult(
          Futures.collectAll(
              current.samplers().stream().map(ShardSampler::countUnreadyReplicas).toList()));
    }
    call.sendText(200, "ok\n");
  }

  private void sendReadiness(HttpCall call) throws IOException {
    Sources current = requireNonNull(sources);
    if (stopping) {
      call.sendText(503, "stopping\n");
      return;
    }
    List<Integer> counts =
        awaitResult(
            Futures.collectAll(
                current.samplers().stream().map(ShardSampler::countUnreadyReplicas).toList()));
    int unreadyCount = counts.stream().mapToInt(Integer::intValue).sum();
    if (unreadyCount > 0) {
      call.sendText(503, unreadyCount + " replicas have no leader or are catching up\n");
    } else if (awaitResult(
        CompletableFuture.supplyAsync(
            () -> current.controller().findReplica().filter(Replica::isCatchingUp).isPresent(),
            current.node().controlLoop()))) {
      call.sendText(503, "the controller's replica is recovering or catching up\n");
    } else {
      call.sendText(200, "ready\n");
    }
  }

  private void sendMetrics(HttpCall call) throws IOException {
    call.checkMethod("GET");
    // The labels name every table.
    call.checkPermission(Permission.MONITOR, Grant.ALL_TABLES);
    var output = new ByteArrayOutputStream();
    PrometheusTextFormatWriter.create().write(output, registry.scrape());
    call.sendBytes(200, PrometheusTextFormatWriter.CONTENT_TYPE, output.toByteArray());
  }

  private CompletableFuture<List<ShardSample>> sampleShards() {
    return Futures.collectAll(
        requireNonNull(sources).samplers().stream().map(ShardSampler::sampleShard).toList());
  }

  private MetricSnapshots collectMetrics() {
    Sources current = requireNonNull(sources);
    NodeContext node = current.node();
    var metrics = new NodeMetrics(awaitResult(sampleShards()));
    metrics.addShardMetrics(node.metadata().get());
    metrics.addMemoryMetrics(node.memory());
    metrics.addMaintenanceMetrics(current.history().getMaintenanceTotals());
    metrics.addCutMetrics(
        awaitResult(
            CompletableFuture.supplyAsync(
                current.history()::getCutStatistics, node.controlLoop())));
    metrics.addClockMetrics(node.clock());
    metrics.addGauge(
        "metadata_version",
        "Version of this node's cluster metadata.",
        (double) node.metadata().get().version());
    Optional<ClusterStatus> status =
        awaitResult(
            CompletableFuture.supplyAsync(current.controller()::findStatus, node.controlLoop()));
    metrics.addGauge(
        "controller_leader", "1 if this node leads the controller.", status.isPresent() ? 1 : 0);
    // The other metrics matter most while the controller is down, so its failure is not theirs.
    Optional<ReaderRpcs.LagList> readerLags =
        awaitResult(
            node.controller()
                .callLeader(
                    ReaderRpcs.COMPUTE_LAGS, metrics.getEndOffsets(), READER_LAG_TIMEOUT.toNanos())
                .handle((response, _) -> Optional.ofNullable(response)));
    metrics.addReaderLags(readerLags.map(ReaderRpcs.LagList::lags).orElse(List.of()));
    if (status.isEmpty()
        && readerLags.isEmpty()
        && node.metadata().get().controller().isHostedBy(node.self().id())) {
      // Without a leader, the controller's replicas report the health, so that the alerts continue.
      status =
          awaitResult(
              StatusPage.fetchStatus(node)
                  .handle((result, _) -> Optional.ofNullable(result))
                  .completeOnTimeout(
                      Optional.empty(), STATUS_TIMEOUT.toSeconds(), TimeUnit.SECONDS));
    }
    status.ifPresent(metrics::addClusterMetrics);
    try {
      FileStore volume = Files.getFileStore(node.config().get(Settings.DATA_DIRECTORY));
      metrics.addGauge(
          "disk_free_bytes",
          "Free space on the volume of the data directory.",
          (double) volume.getUsableSpace());
      metrics.addGauge(
          "disk_total_bytes",
          "Size of the volume of the data directory.",
          (double) volume.getTotalSpace());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return metrics.build();
  }
}
