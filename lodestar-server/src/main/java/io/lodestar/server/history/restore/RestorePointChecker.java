package io.lodestar.server.history.restore;

import static java.util.Objects.requireNonNull;

import io.lodestar.core.rpc.RpcError;
import io.lodestar.core.rpc.RpcException;
import io.lodestar.history.maintenance.MaintenanceTask;
import io.lodestar.history.maintenance.RestorePoint;
import io.lodestar.history.metadata.HistoryStore;
import io.lodestar.history.metadata.Marker;
import io.lodestar.history.metadata.ObjectNames;
import io.lodestar.server.history.commit.LeaderContext;
import io.lodestar.server.history.state.RetainedTable;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;

/**
 * Compares a restore point with what the controller knew of its own tables when the search began. A
 * task takes the newest marker that it finds, and its store may lack later ones.
 */
final class RestorePointChecker {
  private final LeaderContext context;
  private final Map<UUID, Long> minSequences = new HashMap<>();
  private final Map<UUID, RetainedTable> retainedTables;
  private final Map<UUID, Marker> liveMarkers;

  RestorePointChecker(LeaderContext context, Map<UUID, Marker> liveMarkers) {
    this.liveMarkers = liveMarkers;
    this.context = context;
    retainedTables = Map.copyOf(context.getState().getRetainedTables());
    // The published commit may not have its marker yet.
    context
        .getController()
        .getMetadata()
        .tables()
        .forEach(
            (id, table) ->
                minSequences.put(
                    table.info().uuid(),
                    context.getState().getTable(id).getPublished().sequence() - 1));
  }

  /** Completes with {@code result}, unless its restore point is in an outdated commit. */
  CompletableFuture<MaintenanceTask.Result> checkCurrent(MaintenanceTask.Result result) {
    RestorePoint point = requireNonNull(result.restorePoint());
    RetainedTable retained = retainedTables.get(point.table().uuid());
    Marker live = liveMarkers.get(point.table().uuid());
    long minChangeCount =
        live != null && ObjectNames.parseStamp(point.head()) < live.sequence()
            ? live.countChanges()
            : retained == null ? 0 : retained.changeCount();
    long minSequence = minSequences.getOrDefault(point.table().uuid(), 0L);
    if (ObjectNames.parseStamp(point.head()) < minSequence) {
      throw newRefusal(point, "commit " + minSequence);
    }
    if (minChangeCount == 0) {
      return CompletableFuture.completedFuture(result);
    }
    HistoryStore store = context.getService().getReader().getStore();
    return context.runBlocking(
        () -> {
          if (Arrays.stream(point.openIndex(store).getHead().tiered().offsets()).sum()
              < minChangeCount) {
            throw newRefusal(point, "the commit with all " + minChangeCount + " changes");
          }
          return result;
        });
  }

  private static RpcException newRefusal(RestorePoint point, String expectedCommit) {
    return new RpcException(
        RpcError.FAILED_PRECONDITION,
        "the blob store lacks the newest markers of table '%s': found commit %d; expected %s"
            .formatted(point.table().name(), ObjectNames.parseStamp(point.head()), expectedCommit));
  }
}
