package io.lodestar.client.internal.routing;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.lodestar.client.ErrorCode;
import io.lodestar.client.LodestarException;
import io.lodestar.core.admin.AdminRpcs;
import io.lodestar.core.admin.TableRouting;
import io.lodestar.core.metadata.NodeInfo;
import io.lodestar.core.metadata.TableInfo;
import io.lodestar.core.runtime.EventLoop;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Fetches the routing and definition of an open table. On the event loop only. */
final class TableRefresher {
  private static final long MIN_REFRESH_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
  private static final int MAX_QUERIED_HOST_COUNT = 7;
  private static final long HOST_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final ClientContext client;
  private final TableContext table;
  private final TableDefinition definition;
  private boolean refreshing;
  private long lastRefreshNanos;
  private CompletableFuture<?> currentSharedRefresh = completedFuture(true);
  private @Nullable CompletableFuture<TableInfo> nextSharedRefresh;

  TableRefresher(ClientContext client, TableContext table, TableDefinition definition) {
    this.client = client;
    this.table = table;
    this.definition = definition;
    lastRefreshNanos = client.getLoop().getNanoTime() - MIN_REFRESH_INTERVAL_NANOS;
  }

  CompletableFuture<TableInfo> refreshInfo() {
    return fetchRouting(true).thenCompose(unused -> fetchUnconfirmedColumns());
  }

  /** Concurrent callers share one refresh, which starts after they all arrived. */
  CompletableFuture<TableInfo> joinNextRefresh() {
    if (nextSharedRefresh == null) {
      nextSharedRefresh =
          currentSharedRefresh
              .handle((unused, cause) -> true)
              .thenComposeAsync(
                  unused -> {
                    nextSharedRefresh = null;
                    CompletableFuture<TableInfo> refresh = refreshInfo();
                    currentSharedRefresh = refresh;
                    return refresh;
                  },
                  client.getLoop());
    }
    // The wait for the current refresh counts toward the request timeout.
    CompletableFuture<TableInfo> result = nextSharedRefresh.copy();
    EventLoop.Timer timer =
        client
            .getLoop()
            .schedule(
                client.getConfig().requestTimeout().toNanos(),
                () ->
                    result.completeExceptionally(
                        new LodestarException(
                            ErrorCode.UNAVAILABLE,
                            "the schema of table '"
                                + definition.getInfo().name()
                                + "' did not arrive within the request timeout")));
    return result.whenComplete((unused, cause) -> timer.cancel());
  }

  CompletableFuture<TableInfo> fetchPlacement(AdminRpcs.PlacementQuery query) {
    return fetchRouting(false, query);
  }

  /** Refreshes in the background, at a limited rate. {@code fresh} involves the controller. */
  void requestRefresh(boolean fresh) {
    if (refreshing
        || definition.getFailure() != null
        || client.getLoop().getNanoTime() - lastRefreshNanos < MIN_REFRESH_INTERVAL_NANOS) {
      return;
    }
    refreshing = true;
    long knownVersion = table.getMetadataVersion();
    fetchRouting(fresh)
        .whenComplete(
            (unused, cause) -> {
              refreshing = false;
              lastRefreshNanos = client.getLoop().getNanoTime();
              if (table.getMetadataVersion() == knownVersion) {
                // The node that answered may be cut off from the controller.
                client.getNodes().preferNextNode();
              }
            });
  }

  /** A node without a controller may have missed a column that the table's other hosts know. */
  CompletableFuture<TableInfo> fetchUnconfirmedColumns() {
    if (!definition.isUnconfirmed()) {
      return completedFuture(definition.getInfo());
    }
    return CompletableFuture.allOf(
            table.getRoutes().getNodes().stream()
                .limit(MAX_QUERIED_HOST_COUNT)
                .map(this::fetchColumns)
                .toArray(CompletableFuture<?>[]::new))
        .handle((unused, cause) -> definition.getInfo());
  }

  private CompletableFuture<Void> fetchColumns(NodeInfo host) {
    var noBuckets = new AdminRpcs.PlacementQuery(definition.getInfo().id(), 0, List.of());
    return client
        .getRpc()
        .call(
            host.address(), AdminRpcs.GET_ROUTING, newRequest(false, noBuckets), HOST_TIMEOUT_NANOS)
        .thenAccept(
            delta -> {
              if (isSameTable(delta) && delta.version() > table.getMetadataVersion()) {
                definition.updateInfo(delta.table());
              }
            });
  }

  private CompletableFuture<TableInfo> fetchRouting(boolean fresh) {
    return fetchRouting(fresh, table.getRoutes().createRefreshQuery());
  }

  private CompletableFuture<TableInfo> fetchRouting(boolean fresh, AdminRpcs.PlacementQuery query) {
    AdminRpcs.GetRouting request = newRequest(fresh, query);
    int knownColumnCount = countColumns();
    return client
        .call(AdminRpcs.GET_ROUTING, request)
        .handle(
            (delta, cause) ->
                cause == null
                    ? handleRouting(request, delta, knownColumnCount)
                    : handleFetchFailure(cause, fresh))
        .thenCompose(Function.identity());
  }

  private CompletableFuture<TableInfo> handleRouting(
      AdminRpcs.GetRouting request, TableRouting delta, int knownColumnCount) {
    boolean fresh = request.fresh();
    if (isSameTable(delta)) {
      // A routing that may be older than a column does not prove that it was lost.
      boolean lacksColumn = table.lacksColumnAfterRecovery(delta);
      if (lacksColumn && (!fresh || countColumns() > knownColumnCount)) {
        return fetchRouting(true);
      }
      if (!lacksColumn || !delta.unconfirmed()) {
        table.updateRouting(request, delta);
      }
      if (fresh) {
        definition.setUnconfirmed(delta.unconfirmed());
      }
    } else if (delta.version() > table.getMetadataVersion()) {
      definition.markDropped();
    }
    return getResult();
  }

  private CompletableFuture<TableInfo> handleFetchFailure(Throwable cause, boolean fresh) {
    if (!(cause instanceof LodestarException known) || known.getCode() != ErrorCode.NOT_FOUND) {
      return failedFuture(cause);
    }
    if (!fresh) {
      // A node with old metadata does not know a new table either.
      return fetchRouting(true);
    }
    definition.markDropped();
    return getResult();
  }

  private CompletableFuture<TableInfo> getResult() {
    LodestarException failure = definition.getFailure();
    return failure == null ? completedFuture(definition.getInfo()) : failedFuture(failure);
  }

  private AdminRpcs.GetRouting newRequest(boolean fresh, AdminRpcs.PlacementQuery query) {
    return new AdminRpcs.GetRouting(
        definition.getInfo().name(),
        table.getMetadataVersion(),
        fresh,
        query,
        definition.getInfo().uuid());
  }

  private boolean isSameTable(TableRouting delta) {
    return delta.table().uuid().equals(definition.getInfo().uuid());
  }

  private int countColumns() {
    return definition.getInfo().schema().getColumnCount();
  }
}
