package io.lodestar.server.monitoring;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.io.Resources;
import io.lodestar.core.admin.AdminRpcs;
import io.lodestar.core.admin.ClusterStatus;
import io.lodestar.core.admin.NodeStatus;
import io.lodestar.core.admin.TableStatus;
import io.lodestar.core.metadata.NodeInfo;
import io.lodestar.core.rpc.Empty;
import io.lodestar.core.rpc.RpcContext;
import io.lodestar.core.rpc.RpcError;
import io.lodestar.core.rpc.RpcException;
import io.lodestar.core.rpc.RpcMethod;
import io.lodestar.core.security.Caller;
import io.lodestar.core.security.Permission;
import io.lodestar.core.stream.ReaderRpcs;
import io.lodestar.server.bucket.RequestMetrics;
import io.lodestar.server.concurrent.Futures;
import io.lodestar.server.context.NodeContext;
import io.lodestar.server.http.HttpCall;
import io.lodestar.server.http.HttpEndpoint;
import io.lodestar.server.http.HttpException;
import io.lodestar.server.monitoring.ShardSample.BucketSample;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Serves the status page and the document that it polls, which covers the whole cluster. */
final class StatusPage {
  private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final Map<String, String> CONTENT_TYPES =
      Map.of(
          "index.html",
          "text/html",
          "status.css",
          "text/css",
          "status.js",
          "text/javascript",
          "activity.js",
          "text/javascript",
          "dom.js",
          "text/javascript",
          "plots.js",
          "text/javascript",
          "tables.js",
          "text/javascript");

  /** The counters of one node, from which the page derives rates. */
  record NodeLoad(
      int nodeId,
      long timeMillis,
      RequestMetrics.Totals writes,
      RequestMetrics.Totals lookups,
      List<BucketSample> buckets) {}

  /**
   * {@code sequence} grows with each collection, which several viewers may share. {@code readers}
   * is null if the controller did not answer.
   */
  record Document(
      int nodeId,
      long sequence,
      ClusterStatus cluster,
      List<Long> latencyBoundsMicros,
      List<NodeLoad> loads,
      @Nullable List<ReaderRpcs.Lag> readers) {}

  private static final RpcMethod<Empty, NodeLoad> GET_LOAD =
      RpcMethod.of("monitoring.getLoad", Empty.class, NodeLoad.class, Permission.NODE);

  private final NodeContext node;
  private final Supplier<CompletableFuture<List<ShardSample>>> samples;

  // Used on the control loop.
  private @Nullable CompletableFuture<Document> document;
  private long expiryNanos;
  private long sequence;

  StatusPage(NodeContext node, Supplier<CompletableFuture<List<ShardSample>>> samples) {
    this.node = node;
    this.samples = samples;
  }

  void registerRpcs() {
    node.rpcServer().register(GET_LOAD, (_, _) -> samples.get().thenApply(this::createLoad));
  }

  void addHandlers(HttpEndpoint http) {
    // The files hold no data, so a browser may load them before it has a token.
    http.addAnonymousHandler("/", StatusPage::sendFile);
    http.addHandler("/status", this::sendDocument);
    http.addMonitoringPath("/");
    http.addMonitoringPath("/status");
    CONTENT_TYPES.keySet().forEach(name -> http.addMonitoringPath("/" + name));
  }

  private static void sendFile(HttpCall call) throws IOException {
    String name =
        call.getPathSegments().isEmpty() ? "index.html" : String.join("/", call.getPathSegments());
    String contentType = CONTENT_TYPES.get(name);
    if (contentType == null) {
      throw new HttpException(404, "no such path: /" + name);
    }
    call.checkMethod("GET", "HEAD");
    call.setHeader(
        "Content-Security-Policy", "default-src 'self'; img-src data:; frame-ancestors 'none'");
    call.sendBytes(
        200,
        contentType + "; charset=utf-8",
        Resources.toByteArray(Resources.getResource(StatusPage.class, name)));
  }

  private void sendDocument(HttpCall call) throws IOException {
    call.checkMethod("GET");
    Document full =
        Monitor.awaitResult(
            completedFuture(node).thenComposeAsync(_ -> getDocument(), node.controlLoop()));
    ClusterStatus visible = full.cluster().restrictTo(call.getCaller());
    Set<Integer> tableIds =
        visible.tables().stream().map(TableStatus::id).collect(Collectors.toSet());
    List<NodeLoad> loads =
        full.loads().stream()
            .map(
                load ->
                    new NodeLoad(
                        load.nodeId(),
                        load.timeMillis(),
                        load.writes(),
                        load.lookups(),
                        load.buckets().stream()
                            .filter(bucket -> tableIds.contains(bucket.tableId()))
                            .toList()))
            .toList();
    List<ReaderRpcs.Lag> readers = full.readers();
    if (readers != null) {
      readers =
          readers.stream()
              .filter(lag -> call.getCaller().hasPermission(Permission.MONITOR, lag.table()))
              .toList();
    }
    call.setHeader("Cache-Control", "no-store");
    call.sendJson(
        200,
        new Document(
            full.nodeId(), full.sequence(), visible, full.latencyBoundsMicros(), loads, readers));
  }

  /** A collection asks every node, so its frequency falls as the cluster grows. */
  private CompletableFuture<Document> getDocument() {
    long nowNanos = node.controlLoop().getNanoTime();
    if (document == null || (document.isDone() && nowNanos - expiryNanos >= 0)) {
      expiryNanos =
          nowNanos
              + TimeUnit.MILLISECONDS.toNanos(
                  Math.max(500, 10L * node.metadata().get().nodes().size()));
      document = fetchStatus(node).thenCompose(this::collectLoads);
    }
    return document;
  }

  /** May be called on any thread. Completes on the control loop. */
  static CompletableFuture<ClusterStatus> fetchStatus(NodeContext node) {
    var context = new RpcContext(Caller.UNRESTRICTED, TIMEOUT_NANOS);
    return completedFuture(node)
        .thenComposeAsync(
            _ -> node.rpcServer().invoke(AdminRpcs.GET_CLUSTER_STATUS, Empty.INSTANCE, context),
            node.controlLoop());
  }

  private CompletableFuture<Document> collectLoads(ClusterStatus status) {
    var calls =
        status.nodes().stream()
            .filter(NodeStatus::live)
            .map(
                live ->
                    node.rpcClient()
                        .call(live.node().address(), GET_LOAD, Empty.INSTANCE, TIMEOUT_NANOS))
            .toList();
    return Futures.collectSuccessful(calls)
        .thenCompose(
            loads ->
                fetchReaderLags(status, loads)
                    .handle(
                        (readers, _) ->
                            new Document(
                                node.self().id(),
                                ++sequence,
                                status,
                                RequestMetrics.LATENCY_BOUNDS_MICROS,
                                loads,
                                readers == null ? null : readers.lags())));
  }

  private CompletableFuture<ReaderRpcs.LagList> fetchReaderLags(
      ClusterStatus status, List<NodeLoad> loads) {
    if (status.controllerLeaderId() == NodeInfo.NO_NODE) {
      return CompletableFuture.failedFuture(
          new RpcException(RpcError.UNAVAILABLE, "the controller has no leader"));
    }
    return node.controller()
        .callLeader(
            ReaderRpcs.COMPUTE_LAGS,
            BucketSample.collectEndOffsets(loads.stream().flatMap(load -> load.buckets().stream())),
            TIMEOUT_NANOS);
  }

  private NodeLoad createLoad(List<ShardSample> shards) {
    RequestMetrics.Totals empty = RequestMetrics.Totals.createEmpty();
    return new NodeLoad(
        node.self().id(),
        TimeUnit.NANOSECONDS.toMillis(node.controlLoop().getNanoTime()),
        shards.stream()
            .flatMap(shard -> shard.writesByTable().values().stream())
            .reduce(empty, RequestMetrics.Totals::add),
        shards.stream()
            .flatMap(shard -> shard.lookupsByTable().values().stream())
            .reduce(empty, RequestMetrics.Totals::add),
        shards.stream().flatMap(shard -> shard.buckets().stream()).toList());
  }
}
