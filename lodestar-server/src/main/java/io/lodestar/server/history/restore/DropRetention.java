package io.lodestar.server.history.restore;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.math.LongMath;
import io.lodestar.core.admin.AdminRpcs;
import io.lodestar.core.admin.DroppedTable;
import io.lodestar.core.admin.TableDrop;
import io.lodestar.core.admin.TableMetadata;
import io.lodestar.core.history.HistoryRpcs;
import io.lodestar.core.rpc.Empty;
import io.lodestar.core.rpc.RpcError;
import io.lodestar.core.rpc.RpcException;
import io.lodestar.core.security.Caller;
import io.lodestar.history.maintenance.FindRestorePointTask;
import io.lodestar.history.metadata.HistoryStore;
import io.lodestar.server.concurrent.Futures;
import io.lodestar.server.config.Settings;
import io.lodestar.server.controller.ControllerContext;
import io.lodestar.server.history.commit.LeaderContext;
import io.lodestar.server.history.repair.FinalCommitFinder;
import io.lodestar.server.history.repair.FinalMarkerRepairer;
import io.lodestar.server.history.repair.MetadataRepairer;
import io.lodestar.server.history.state.HistoryCommand;
import io.lodestar.server.history.state.RetainedTable;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiPredicate;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** Lists the dropped tables and ends their retention, on the controller's leader. */
public final class DropRetention {
  private final LeaderContext context;
  private final ControllerContext controller;
  private final TablePurger purger;
  private final long retentionMicros;
  private final Set<UUID> changingTables = new HashSet<>();
  private int tickCount;
  private boolean isRepairingMarkers;
  private CompletableFuture<Empty> finalCommitSearch = completedFuture(Empty.INSTANCE);

  public DropRetention(LeaderContext context, TablePurger purger) {
    this.context = context;
    this.purger = purger;
    controller = context.getController();
    retentionMicros =
        TimeUnit.MICROSECONDS.convert(
            context.getService().getNode().config().get(Settings.HISTORY_DROP_RETENTION));
  }

  /** A table does not expire while it {@code isRestoreSource}. */
  public void poll(Predicate<UUID> isRestoreSource) {
    if (tickCount == 0 && finalCommitSearch.isDone()) {
      finalCommitSearch = recordFinalCommits((_, _) -> true);
    }
    pollMarkers();
    new TreeMap<>(context.getState().getPurges().getRequests())
        .forEach((uuid, name) -> runOnce(uuid, () -> completePurge(uuid, name)));
    long ageMicros = controller.getAgeMicros();
    context
        .getState()
        .getRetainedTables()
        .forEach(
            (uuid, table) -> {
              Long startAgeMicros = table.startAgeMicros();
              if (startAgeMicros == null) {
                runOnce(
                    uuid, () -> context.propose(new HistoryCommand.RetainTable(uuid, ageMicros)));
              } else if (ageMicros - startAgeMicros >= retentionMicros
                  && !isRestoreSource.test(uuid)) {
                runOnce(uuid, () -> runPurge(uuid, table.name()));
              }
            });
  }

  /** Records the unknown final commits of the tables that {@code filter} accepts, one at a time. */
  private CompletableFuture<Empty> recordFinalCommits(BiPredicate<UUID, String> filter) {
    Queue<UUID> tableUuids = new ArrayDeque<>();
    context
        .getState()
        .getRetainedTables()
        .forEach(
            (uuid, table) -> {
              if (table.head() == null && filter.test(uuid, table.name())) {
                tableUuids.add(uuid);
              }
            });
    return tableUuids.isEmpty()
        ? completedFuture(Empty.INSTANCE)
        : Futures.repeatWhile(
            context.getLoop(),
            () -> !context.isClosed() && !tableUuids.isEmpty(),
            () -> recordFinalCommit(tableUuids.remove()));
  }

  private CompletableFuture<Empty> recordFinalCommit(UUID tableUuid) {
    HistoryStore histories = context.getService().getReader().getStore();
    return context
        .runBlocking(() -> FinalCommitFinder.findCommit(histories, tableUuid))
        .thenCompose(
            commit ->
                commit.isEmpty()
                    ? completedFuture(Empty.INSTANCE)
                    : context.propose(
                        new HistoryCommand.RecordFinalCommit(
                            tableUuid, commit.get().head(), commit.get().countChanges())));
  }

  /** Nothing else need read a dropped table's newest marker before a backup does. */
  private void pollMarkers() {
    tickCount = (tickCount + 1) % MetadataRepairer.MARKER_CHECK_TICK_COUNT;
    if (tickCount != 0 || isRepairingMarkers || context.getState().getRetainedTables().isEmpty()) {
      return;
    }
    Map<UUID, RetainedTable> tables = new TreeMap<>(context.getState().getRetainedTables());
    HistoryStore histories = context.getService().getReader().getStore();
    isRepairingMarkers = true;
    context
        .runBlocking(
            () -> {
              tables.forEach(
                  (uuid, table) -> FinalMarkerRepairer.repairMarker(histories, uuid, table));
              return Empty.INSTANCE;
            })
        .whenComplete((_, _) -> isRepairingMarkers = false);
  }

  public CompletableFuture<AdminRpcs.DroppedTableList> listTables(Caller caller) {
    return controller
        .confirmLeadership()
        .thenApply(
            _ ->
                new AdminRpcs.DroppedTableList(
                    describeTables().stream()
                        .filter(table -> caller.canDescribe(table.name()))
                        .filter(table -> !context.getState().isPurged(table.uuid()))
                        .sorted(Comparator.comparingLong(DroppedTable::droppedAtMicros))
                        .toList()));
  }

  public CompletableFuture<Empty> purgeTable(AdminRpcs.PurgeTable request) {
    UUID uuid = request.tableUuid();
    checkArgument(uuid != null, "the request has no tableUuid");
    return controller
        .confirmLeadership()
        .thenCompose(
            _ ->
                // The caller's permission was checked against the name.
                describeTables().stream()
                        .anyMatch(
                            table ->
                                table.uuid().equals(uuid) && table.name().equals(request.table()))
                    ? runPurge(uuid, request.table())
                    : completedFuture(Empty.INSTANCE));
  }

  /** Purges a dropped table, or a pending restore whose runner has stopped. */
  CompletableFuture<Empty> runPurge(UUID uuid, String name) {
    return context
        .propose(new HistoryCommand.RequestPurge(uuid, name))
        .thenCompose(
            _ ->
                completePurge(uuid, name)
                    .exceptionally(
                        failure -> {
                          throw new RpcException(
                              RpcError.OUTCOME_UNKNOWN,
                              "the purge has begun: " + RpcException.from(failure).getMessage());
                        }));
  }

  /** The replicas come first, because a table is retained only once it has none. */
  private CompletableFuture<Empty> completePurge(UUID uuid, String name) {
    return controller
        .purgeReplicas(name, uuid)
        .thenCompose(_ -> context.propose(new HistoryCommand.PurgeTable(uuid)));
  }

  /**
   * Completes once the blob store has either all or nothing of each dropped table that the source
   * of {@code request} can refer to.
   */
  CompletableFuture<Empty> awaitDrops(HistoryRpcs.RestoreTable request) {
    UUID sourceUuid = FindRestorePointTask.parseUuid(request.source());
    BiPredicate<UUID, String> isSource =
        (uuid, name) -> uuid.equals(sourceUuid) || name.equals(request.source());
    BooleanSupplier isSettled =
        () ->
            context.getState().getDroppedTables().entrySet().stream()
                    .noneMatch(
                        table ->
                            isSource.test(table.getKey(), table.getValue())
                                && !purger.hasDeleted(table.getKey()))
                && controller.getMetadata().tables().values().stream()
                    .filter(
                        table ->
                            table.drop() != null && (table.drop().purge() || !request.tieredOnly()))
                    .noneMatch(table -> isSource.test(table.info().uuid(), table.info().name()));
    return Futures.pollUntil(
            context.getLoop(),
            TieringAwaiter.TIMEOUT.toNanos(),
            () -> context.isClosed() || isSettled.getAsBoolean())
        .thenApply(
            _ -> {
              if (!isSettled.getAsBoolean()) {
                throw new RpcException(
                    RpcError.FAILED_PRECONDITION,
                    "the drop of '%s' is not complete; to restore without its untiered changes, use --tiered-only"
                        .formatted(request.source()));
              }
              return Empty.INSTANCE;
            })
        .thenCompose(_ -> recordFinalCommits(isSource));
  }

  private List<DroppedTable> describeTables() {
    List<DroppedTable> tables = new ArrayList<>();
    for (TableMetadata table : controller.getMetadata().tables().values()) {
      TableDrop drop = table.drop();
      if (drop != null && !drop.purge()) {
        var state = drop.fenced() ? DroppedTable.State.TIERING : DroppedTable.State.FENCING;
        tables.add(
            new DroppedTable(
                table.info().name(), table.info().uuid(), state, drop.timeMicros(), null));
      }
    }
    context
        .getState()
        .getRetainedTables()
        .forEach(
            (uuid, table) ->
                tables.add(
                    new DroppedTable(
                        table.name(),
                        uuid,
                        DroppedTable.State.RESTORABLE,
                        table.droppedAtMicros(),
                        estimateExpiryMicros(table))));
    return tables;
  }

  private long estimateExpiryMicros(RetainedTable table) {
    Long startAgeMicros = table.startAgeMicros();
    long elapsedMicros = startAgeMicros == null ? 0 : controller.getAgeMicros() - startAgeMicros;
    return LongMath.saturatedAdd(
        context.getLoop().getCurrentTimeMicros() - elapsedMicros, retentionMicros);
  }

  private void runOnce(UUID tableUuid, Supplier<CompletableFuture<?>> change) {
    if (changingTables.add(tableUuid)) {
      change.get().whenComplete((_, _) -> changingTables.remove(tableUuid));
    }
  }
}
