package io.lodestar.server.node;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.lodestar.core.admin.AdminRpcs;
import io.lodestar.core.admin.ClusterMetadata;
import io.lodestar.core.admin.ClusterStatus;
import io.lodestar.core.admin.MinClientVersionOption;
import io.lodestar.core.admin.RevocationRpcs;
import io.lodestar.core.admin.TableMetadata;
import io.lodestar.core.admin.TableRouting;
import io.lodestar.core.metadata.NodeInfo;
import io.lodestar.core.metadata.TableInfo;
import io.lodestar.core.rpc.Empty;
import io.lodestar.core.rpc.RpcContext;
import io.lodestar.core.rpc.RpcError;
import io.lodestar.core.rpc.RpcException;
import io.lodestar.core.rpc.RpcServer;
import io.lodestar.core.security.Caller;
import io.lodestar.core.security.Permission;
import io.lodestar.server.concurrent.Futures;
import io.lodestar.server.context.NodeContext;
import io.lodestar.server.controller.ControllerRpcs;
import io.lodestar.server.controller.NodeRpcs;
import io.lodestar.server.controller.NodeTracker;
import io.lodestar.server.controller.ReportPages;
import io.lodestar.server.controller.StatusBuilder;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Serves the administration calls that must work without the controller. */
final class AdminService {
  private static final long REFRESH_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long STATUS_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** A page of tables then has at most about 2 MB of JSON. */
  private static final int PAGE_COLUMN_COUNT = 10_000;

  private final NodeContext node;
  private final MetadataCache cache;
  private final HeartbeatSender heartbeats;
  private final CompleteNodeClient completeNodes;
  private CompletableFuture<Boolean> currentRefresh = completedFuture(false);
  private @Nullable CompletableFuture<Boolean> nextRefresh;

  AdminService(
      NodeContext node,
      MetadataCache cache,
      HeartbeatSender heartbeats,
      CompleteNodeClient completeNodes) {
    this.completeNodes = completeNodes;
    this.node = node;
    this.cache = cache;
    this.heartbeats = heartbeats;
  }

  void registerRpcs(NodeReporter reporter) {
    RpcServer server = node.rpcServer();
    server.register(AdminRpcs.GET_ROUTING, this::getRouting);
    server.register(
        AdminRpcs.LIST_TABLES,
        (request, context) ->
            refreshMetadata()
                .thenApply(isCurrent -> listTables(request, context.caller(), isCurrent)));
    server.register(
        AdminRpcs.LIST_TABLE_NAMES,
        (_, context) ->
            refreshMetadata()
                .thenApply(
                    isCurrent ->
                        new AdminRpcs.TableNames(
                            streamTables(context.caller()).map(TableInfo::name).toList(),
                            !isCurrent)));
    server.register(
        AdminRpcs.GET_CLUSTER_STATUS,
        (_, context) -> getStatus().thenApply(status -> status.restrictTo(context.caller())));
    server.registerImmediate(
        RevocationRpcs.LIST_REVOKED_CALLERS,
        (_, _) -> new RevocationRpcs.RevokedCallers(cache.getMetadata().revokedCallers()));
    server.register(
        NodeRpcs.GET_REPORT,
        (request, _) ->
            reporter.collectReport().thenApply(full -> ReportPages.selectPage(full, request)));
  }

  private CompletableFuture<TableRouting> getRouting(
      AdminRpcs.GetRouting request, RpcContext context) {
    checkArgument(request.table() != null, "the request names no table");
    String knownName = resolveName(cache.getMetadata(), request);
    // The caller may already know of a renaming that this node does not.
    if (!context.caller().canDescribe(request.table())) {
      checkDescribable(knownName, context);
    }
    // This node may not have learned of a new table yet, and NOT_FOUND is final for the client.
    boolean outdated =
        cache.getMetadata().findTable(knownName) == null
            || cache.getMetadata().version() < request.knownVersion();
    CompletableFuture<Boolean> refresh =
        request.fresh() || outdated ? refreshMetadata() : completedFuture(false);
    return refresh.thenCompose(
        isCurrent -> {
          ClusterMetadata metadata = cache.getMetadata();
          String name = resolveName(metadata, request);
          checkDescribable(name, context);
          boolean hasSeenTable =
              request.knownVersion() > 0 && metadata.version() >= request.knownVersion();
          if (metadata.findTable(name) == null && !isCurrent && !hasSeenTable) {
            throw new RpcException(
                RpcError.UNAVAILABLE,
                "node %d knows no table '%s', and cannot reach the controller to confirm that"
                    .formatted(node.self().id(), request.table()));
          }
          TableMetadata table = metadata.getTable(name);
          MinClientVersionOption.checkCaller(table.info(), context);
          return completeNodes
              .fetchPlacement(metadata, table, request.getQuery(table.info()))
              .thenApply(
                  placement ->
                      new TableRouting(
                          table.info(),
                          metadata.version(),
                          placement,
                          request.fresh() && !isCurrent));
        });
  }

  private static void checkDescribable(String name, RpcContext context) {
    if (!context.caller().canDescribe(name)) {
      context.checkPermission(Permission.READ, name);
    }
  }

  /** Returns the current name of the live table with the request's UUID, or else the request's. */
  private static String resolveName(ClusterMetadata metadata, AdminRpcs.GetRouting request) {
    if (request.tableUuid() != null) {
      for (TableMetadata table : metadata.tables().values()) {
        if (table.info().uuid().equals(request.tableUuid()) && !table.isDropped()) {
          return table.info().name();
        }
      }
    }
    return request.table();
  }

  private AdminRpcs.TableList listTables(
      AdminRpcs.ListTables request, Caller caller, boolean isCurrent) {
    checkArgument(request.cursor() != null, "the request has no cursor");
    if (!isCurrent) {
      throw new RpcException(
          RpcError.UNAVAILABLE,
          "node %d cannot reach the controller to confirm its list of tables"
              .formatted(node.self().id()));
    }
    List<TableInfo> page = new ArrayList<>();
    int columnCount = 0;
    for (TableInfo table :
        streamTables(caller)
            .filter(listed -> listed.name().compareTo(request.cursor()) > 0)
            .toList()) {
      if (columnCount >= PAGE_COLUMN_COUNT) {
        return new AdminRpcs.TableList(page, page.getLast().name());
      }
      page.add(table);
      columnCount += table.schema().getColumnCount();
    }
    return new AdminRpcs.TableList(page, null);
  }

  private Stream<TableInfo> streamTables(Caller caller) {
    return cache.getMetadata().listLiveTables().stream()
        .filter(table -> caller.canDescribe(table.name()))
        .sorted(Comparator.comparing(TableInfo::name));
  }

  /**
   * Gives true once the cache has everything committed before this call, or false once the
   * controller has proved unreachable. Concurrent callers share one fetch, which starts after they
   * all arrived.
   */
  private CompletableFuture<Boolean> refreshMetadata() {
    if (!heartbeats.isControllerReachable()) {
      return completedFuture(false);
    }
    if (nextRefresh == null) {
      nextRefresh =
          currentRefresh.thenComposeAsync(
              _ -> {
                nextRefresh = null;
                currentRefresh = fetchMetadata();
                return currentRefresh;
              },
              node.controlLoop());
    }
    return nextRefresh;
  }

  private CompletableFuture<Boolean> fetchMetadata() {
    var request = cache.createRequest(node.self().id());
    CompletableFuture<Empty> fetch =
        node.controller()
            .callLeader(ControllerRpcs.FETCH_METADATA, request, REFRESH_TIMEOUT_NANOS)
            .thenCompose(update -> cache.applyDelta(update.delta()));
    // The timeout also covers a stalled disk.
    return Futures.withTimeout(node.controlLoop(), 2 * REFRESH_TIMEOUT_NANOS, fetch)
        .handle((_, failure) -> failure == null);
  }

  private CompletableFuture<ClusterStatus> getStatus() {
    long timeoutNanos =
        heartbeats.isControllerReachable() ? STATUS_TIMEOUT_NANOS : REFRESH_TIMEOUT_NANOS;
    return node.controller()
        .callLeader(ControllerRpcs.GET_STATUS, Empty.INSTANCE, timeoutNanos)
        .exceptionallyCompose(_ -> probeStatus());
  }

  private CompletableFuture<ClusterStatus> probeStatus() {
    ClusterMetadata metadata = cache.getMetadata();
    var calls =
        metadata.getMembers().stream()
            .map(
                member ->
                    ReportPages.fetchReport(
                        request ->
                            node.rpcClient()
                                .call(
                                    member.info().address(),
                                    NodeRpcs.GET_REPORT,
                                    request,
                                    NodeRpcs.TIMEOUT_NANOS)))
            .toList();
    return Futures.collectSuccessful(calls)
        .thenCombine(
            completeNodes.fetchMetadata(metadata.version()),
            (reports, complete) -> buildStatus(complete, reports));
  }

  private ClusterStatus buildStatus(
      ClusterMetadata metadata, List<ControllerRpcs.FullReport> reports) {
    var tracker = new NodeTracker(node.controlLoop(), metadata);
    reports.forEach(tracker::recordReport);
    return StatusBuilder.buildStatus(metadata, tracker, NodeInfo.NO_NODE);
  }
}
