package io.lodestar.server.history.restore;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import io.lodestar.core.admin.AdminRpcs;
import io.lodestar.core.admin.ClusterMetadata;
import io.lodestar.core.admin.TableMetadata;
import io.lodestar.core.history.HistoryRpcs;
import io.lodestar.core.history.HistoryRpcs.RestoreStatus;
import io.lodestar.core.history.HistoryRpcs.RestoreTable;
import io.lodestar.core.metadata.TableInfo;
import io.lodestar.core.row.Timestamps;
import io.lodestar.core.rpc.Empty;
import io.lodestar.core.rpc.RpcError;
import io.lodestar.core.rpc.RpcException;
import io.lodestar.core.schema.Column;
import io.lodestar.history.maintenance.FindRestorePointTask;
import io.lodestar.history.maintenance.RestorePoint;
import io.lodestar.history.metadata.HistoryStore;
import io.lodestar.history.metadata.Marker;
import io.lodestar.server.concurrent.Futures;
import io.lodestar.server.history.commit.LeaderContext;
import io.lodestar.server.history.commit.TablePublisher;
import io.lodestar.server.history.commit.TaskDispatcher;
import io.lodestar.server.history.cut.CutPublisher;
import io.lodestar.server.history.repair.FinalMarkerRepairer;
import io.lodestar.server.history.state.HistoryCommand;
import io.lodestar.server.history.state.PendingRestore;
import io.lodestar.server.history.state.RestoreState;
import io.lodestar.server.history.state.RetainedTable;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Restores tables, on the controller's leader. It records the request, finds the restore point and
 * records that, after which a {@link RestoreRunner} of this or a later leader creates the table. A
 * client polls with one request id.
 */
public final class TableRestorer {
  private static final int MAX_RESTORE_COUNT = 64;
  private static final long RETRY_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final LeaderContext context;
  private final TaskDispatcher dispatcher;
  private final TieringAwaiter tiering;
  private final DropRetention drops;
  private final RestoreCutChooser cutChooser;
  private final IntFunction<TablePublisher> publishers;
  private final Map<UUID, CompletableFuture<TableInfo>> restores = new LinkedHashMap<>();
  private final Map<UUID, RestoreRunner> runnersByRequestId = new HashMap<>();

  /**
   * Up to this metadata version, attempts absent from {@link #restores} may have created tables.
   */
  private long maxUntrackedVersion;

  public TableRestorer(
      LeaderContext context,
      TaskDispatcher dispatcher,
      TieringAwaiter tiering,
      DropRetention drops,
      CutPublisher cuts,
      IntFunction<TablePublisher> publishers) {
    this.publishers = publishers;
    this.drops = drops;
    cutChooser = new RestoreCutChooser(context, cuts);
    this.tiering = tiering;
    this.context = context;
    this.dispatcher = dispatcher;
    maxUntrackedVersion = context.getController().getMetadata().version();
    for (PendingRestore restore : context.getState().getRestores().getPending().values()) {
      restores.put(
          restore.requestId(),
          Futures.sleep(context.getLoop(), 0).thenCompose(_ -> runRestore(restore.uuid())));
    }
    for (RestoreTable request : context.getState().getRestores().getRequests().values()) {
      restores.put(
          request.requestId(),
          Futures.sleep(context.getLoop(), 0).thenCompose(_ -> resumeRequest(request)));
    }
  }

  /** A deposed leader reports no failure, because its successor may be running the same request. */
  public CompletableFuture<RestoreStatus> pollRestore(RestoreTable request) {
    Column.checkName("table", request.table());
    return CompletableFuture.completedFuture(request)
        .thenCompose(this::pollAttempt)
        .exceptionallyCompose(
            failure ->
                context
                    .getController()
                    .confirmLeadership()
                    .thenApply(_ -> resolveFailure(request, RpcException.from(failure))))
        .thenApply(
            status ->
                status.table() != null && isLoading(status.table().uuid())
                    ? new RestoreStatus(null, null)
                    : status);
  }

  /** Finds the cut at which several tables are restored. */
  public CompletableFuture<HistoryRpcs.RestorePlan> planRestores(HistoryRpcs.PlanRestores request) {
    return cutChooser.pollPlan(request, this::findLiveTable);
  }

  /**
   * Returns whether the restored table {@code uuid} exists, but has yet to serve in some bucket.
   */
  boolean isLoading(UUID uuid) {
    TableMetadata table =
        context.getState().getRestores().getLoading().contains(uuid)
            ? context.findTable(uuid)
            : null;
    return table != null
        && !table.isDropped()
        && !context.getController().isTableServing(table.info());
  }

  /** Returns why the last attempt of {@code restore} failed, or null. */
  public @Nullable String findError(PendingRestore restore) {
    RestoreRunner runner = runnersByRequestId.get(restore.requestId());
    return runner == null ? null : runner.findError();
  }

  /** Does nothing unless {@code request} names a pending restore. */
  public CompletableFuture<Empty> cancelRestore(AdminRpcs.PurgeTable request) {
    PendingRestore restore = context.getState().getRestores().getPending().get(request.tableUuid());
    if (isLoading(request.tableUuid())) {
      throw RestoreRunner.createTooLateException(request.tableUuid());
    }
    if (restore == null || !restore.name().equals(request.table())) {
      return CompletableFuture.completedFuture(Empty.INSTANCE);
    }
    RestoreRunner runner = runnersByRequestId.get(restore.requestId());
    if (runner == null) {
      throw new RpcException(RpcError.UNAVAILABLE, "restore " + restore.uuid() + " is starting");
    }
    return runner.cancel();
  }

  /** Throws {@code failure}, unless an earlier attempt has or may have created the table. */
  private RestoreStatus resolveFailure(RestoreTable request, RpcException failure) {
    context.checkLeading();
    TableInfo restored = findRestoredTable(request);
    if (restored != null) {
      return new RestoreStatus(restored, null);
    }
    if (request.baseVersion() < maxUntrackedVersion) {
      try {
        context.getController().checkNameUnchanged(request.table(), request.baseVersion());
      } catch (RpcException _) {
        throw new RpcException(
            RpcError.OUTCOME_UNKNOWN,
            "%s; an earlier attempt may have restored a table '%s' that was then dropped"
                .formatted(failure.getMessage(), request.table()));
      }
    }
    throw failure;
  }

  private CompletableFuture<RestoreStatus> pollAttempt(RestoreTable request) {
    CompletableFuture<TableInfo> restore = restores.get(request.requestId());
    if (restore == null) {
      if (restores.size() >= MAX_RESTORE_COUNT) {
        if (!restores.values().removeIf(CompletableFuture::isDone)) {
          throw new RpcException(
              RpcError.UNAVAILABLE, "the limit of " + MAX_RESTORE_COUNT + " restores is reached");
        }
        maxUntrackedVersion = context.getController().getMetadata().version();
      }
      TableInfo restored = findRestoredTable(request);
      if (restored == null
          && context.getController().getMetadata().findTable(request.table()) != null) {
        throw new RpcException(
            RpcError.ALREADY_EXISTS, "table '" + request.table() + "' already exists");
      }
      if (restored == null && context.getState().getRestores().hasEnded(request.requestId())) {
        throw new RpcException(
            RpcError.FAILED_PRECONDITION,
            "the restore of table '" + request.table() + "' was cancelled or has failed");
      }
      if (restored == null) {
        checkSourceName(request);
      }
      TableInfo liveSource = findLiveTable(request.source());
      if (restored != null
          || (liveSource != null && !request.tieredOnly() && request.endOffsets() == null)) {
        return CompletableFuture.completedFuture(
            new RestoreStatus(restored, restored == null ? liveSource : null));
      }
      restore = startRestore(request, liveSource);
      restores.put(request.requestId(), restore);
    }
    return restore.isDone()
        ? restore.thenApply(table -> new RestoreStatus(table, null))
        : CompletableFuture.completedFuture(new RestoreStatus(null, null));
  }

  /**
   * Returns whether a restore without a table reads {@code tableUuid}, or has yet to find its
   * source.
   */
  public boolean mayReadTable(UUID tableUuid) {
    RestoreState state = context.getState().getRestores();
    return restores.entrySet().stream()
            .anyMatch(
                restore ->
                    !restore.getValue().isDone()
                        && !runnersByRequestId.containsKey(restore.getKey()))
        || state.getPending().values().stream()
            .anyMatch(restore -> restore.point().table().uuid().equals(tableUuid));
  }

  public boolean isRestoring() {
    return !restores.values().stream().allMatch(CompletableFuture::isDone);
  }

  /** Returns the table that an earlier leader created for {@code request}, or null. */
  private @Nullable TableInfo findRestoredTable(RestoreTable request) {
    TableMetadata existing = context.getController().getMetadata().findTable(request.table());
    return existing != null
            && existing.info().uuid().getMostSignificantBits()
                == request.requestId().getMostSignificantBits()
        ? existing.info()
        : null;
  }

  private @Nullable TableInfo findLiveTable(String source) {
    ClusterMetadata metadata = context.getController().getMetadata();
    UUID uuid = FindRestorePointTask.parseUuid(source);
    return metadata.listLiveTables().stream()
        .filter(table -> table.name().equals(source) || table.uuid().equals(uuid))
        .findAny()
        .orElse(null);
  }

  private void checkSourceName(RestoreTable request) {
    if (FindRestorePointTask.parseUuid(request.source()) == null) {
      Column.checkName("table", request.source());
      context.getController().checkNameUnchanged(request.source(), request.baseVersion());
    }
  }

  private CompletableFuture<TableInfo> startRestore(
      RestoreTable request, @Nullable TableInfo liveSource) {
    return runRequest(
        request,
        context
            .retryInTerm(() -> context.propose(new HistoryCommand.RequestRestore(request)))
            .thenCompose(_ -> awaitRestorePoint(request, liveSource)));
  }

  private CompletableFuture<TableInfo> resumeRequest(RestoreTable request) {
    return runRequest(
        request,
        CompletableFuture.completedFuture(request)
            .thenAccept(this::checkSourceName)
            .thenCompose(_ -> awaitRestorePoint(request, findLiveTable(request.source()))));
  }

  /** A failure is reported only once no later leader can resume {@code request}. */
  private CompletableFuture<TableInfo> runRequest(
      RestoreTable request, CompletableFuture<RestorePoint> restorePoint) {
    var discard = new HistoryCommand.DiscardRestoreRequest(request.requestId());
    return restorePoint
        .thenCompose(
            point ->
                recordRestore(
                    request, request.skipsOldHistory() ? point.withoutOldHistory() : point))
        .exceptionallyCompose(
            failure ->
                context
                    .retryInTerm(() -> context.propose(discard))
                    .thenCompose(_ -> CompletableFuture.failedFuture(failure)))
        .thenCompose(this::runRestore);
  }

  private CompletableFuture<RestorePoint> awaitRestorePoint(
      RestoreTable request, @Nullable TableInfo liveSource) {
    long[] endOffsets = request.endOffsets();
    String source = liveSource == null ? request.source() : liveSource.uuid().toString();
    CompletableFuture<Empty> tiered =
        liveSource == null
            ? drops.awaitDrops(request)
            : endOffsets == null
                ? CompletableFuture.completedFuture(Empty.INSTANCE)
                : tiering.awaitTiered(liveSource, endOffsets);
    return tiered.thenCompose(
        _ -> {
          Set<UUID> finalUuids = Set.copyOf(context.getState().getRetainedTables().keySet());
          long deadlineNanos = context.getLoop().getNanoTime() + TieringAwaiter.TIMEOUT.toNanos();
          return findRestorePoint(request, source, deadlineNanos)
              .thenApply(point -> checkComplete(request, point))
              .thenCompose(
                  point ->
                      cutChooser.moveToCut(
                          request, point, finalUuids.contains(point.table().uuid())));
        });
  }

  /**
   * Another cluster's commits advance no generation of this one, so only a new generation rules out
   * a copy of the store that lacks them. A table of this cluster needs none.
   */
  private CompletableFuture<RestorePoint> findRestorePoint(
      RestoreTable request, String source, long deadlineNanos) {
    return context
        .claimStore()
        .thenCompose(
            _ ->
                context
                    .retryInTerm(context.getGenerations()::advanceGeneration)
                    .handle((_, failure) -> Optional.ofNullable(failure)))
        .thenCompose(
            writeFailure ->
                writeFailure.isEmpty()
                    ? searchStore(request, source)
                    : searchUnwritableStore(request, source, writeFailure.get(), deadlineNanos));
  }

  private CompletableFuture<RestorePoint> searchUnwritableStore(
      RestoreTable request, String source, Throwable writeFailure, long deadlineNanos) {
    return searchStore(request, source)
        .thenApply(
            point -> {
              if (context.isExternal(point.table().uuid())) {
                throw new RpcException(
                    RpcError.FAILED_PRECONDITION,
                    "cannot write to the blob store: "
                        + RpcException.from(writeFailure).getMessage());
              }
              return point;
            })
        .exceptionallyCompose(
            failure ->
                RpcException.from(failure).getError() == RpcError.INVALID_ARGUMENT
                        || context.getLoop().getNanoTime() - deadlineNanos >= 0
                    ? CompletableFuture.failedFuture(failure)
                    : Futures.sleep(context.getLoop(), RETRY_DELAY_NANOS)
                        .thenCompose(_ -> findRestorePoint(request, source, deadlineNanos)));
  }

  private CompletableFuture<RestorePoint> searchStore(RestoreTable request, String source) {
    context.checkLeading();
    var task =
        new FindRestorePointTask(
            source, request.maxTimestampMicros(), request.endOffsets(), context.getTimeMicros());
    Map<UUID, Marker> liveMarkers = findLiveMarkers(source);
    return repairFinalMarkers(source, liveMarkers)
        .thenCompose(_ -> dispatcher.submitTask(task))
        .thenCompose(new RestorePointChecker(context, liveMarkers)::checkCurrent)
        .thenApply(result -> requireNonNull(result.restorePoint()));
  }

  /** Returns the last markers of the tables with replicas that {@code source} can refer to. */
  private Map<UUID, Marker> findLiveMarkers(String source) {
    UUID sourceUuid = FindRestorePointTask.parseUuid(source);
    Map<UUID, Marker> markers = new TreeMap<>();
    for (TableMetadata table : context.getController().getMetadata().tables().values()) {
      TableInfo info = table.info();
      if (info.uuid().equals(sourceUuid) || info.name().equals(source)) {
        markers.put(info.uuid(), publishers.apply(info.id()).getLastMarker());
      }
    }
    return markers;
  }

  private CompletableFuture<Empty> repairFinalMarkers(
      String source, Map<UUID, Marker> liveMarkers) {
    UUID sourceUuid = FindRestorePointTask.parseUuid(source);
    Map<UUID, RetainedTable> tables = new TreeMap<>(context.getState().getRetainedTables());
    tables
        .entrySet()
        .removeIf(
            table -> !table.getKey().equals(sourceUuid) && !table.getValue().name().equals(source));
    if (tables.isEmpty() && liveMarkers.isEmpty()) {
      return CompletableFuture.completedFuture(Empty.INSTANCE);
    }
    HistoryStore histories = context.getService().getReader().getStore();
    return context
        .runBlocking(
            () -> {
              tables.forEach(
                  (uuid, table) -> FinalMarkerRepairer.repairMarker(histories, uuid, table));
              liveMarkers.forEach(
                  (uuid, marker) ->
                      FinalMarkerRepairer.writeMissingMarker(histories, uuid, marker));
              return Empty.INSTANCE;
            })
        .whenComplete((_, _) -> context.checkLeading());
  }

  private CompletableFuture<UUID> recordRestore(RestoreTable request, RestorePoint point) {
    var restore =
        new PendingRestore(
            request.requestId(),
            request.table(),
            RestoreRunner.generateUuid(context, request.requestId()),
            request.replicaCount(),
            context.getController().getMetadata().version(),
            point,
            null);
    UUID sourceUuid = point.table().uuid();
    checkArgument(
        !context.getState().getRestores().getPending().containsKey(sourceUuid),
        "the restore of table %s is still preparing",
        sourceUuid);
    var start =
        new HistoryCommand.StartRestore(
            restore, context.findTableId(sourceUuid), context.isExternal(sourceUuid));
    return context
        .retryInTerm(
            () ->
                context
                    .getController()
                    .checkCreatable(restore.createRequest(point.table(), request.baseVersion())))
        .thenRun(
            () ->
                context.getController().checkNameUnchanged(request.table(), request.baseVersion()))
        .thenCompose(_ -> context.retryInTerm(() -> context.propose(start)))
        .thenApply(_ -> restore.uuid());
  }

  private CompletableFuture<TableInfo> runRestore(UUID uuid) {
    UUID requestId =
        requireNonNull(context.getState().getRestores().getPending().get(uuid)).requestId();
    var runner = new RestoreRunner(context, dispatcher, drops, uuid);
    runnersByRequestId.put(requestId, runner);
    return runner.run().whenComplete((_, _) -> runnersByRequestId.remove(requestId));
  }

  /** Refuses a point up to which another cluster may not have tiered its table. */
  private RestorePoint checkComplete(RestoreTable request, RestorePoint point) {
    UUID sourceUuid = point.table().uuid();
    // The controller refuses a purged table with a more exact message.
    boolean isComplete =
        request.endOffsets() != null
            || point.hasLaterChanges()
            || context.getState().getRetainedTables().containsKey(sourceUuid)
            || context.getState().getDroppedTables().containsKey(sourceUuid);
    if (!isComplete && !request.tieredOnly()) {
      throw new RpcException(
          RpcError.FAILED_PRECONDITION,
          "table %s is not in this cluster, and its history may lack %s; to restore those that were tiered, use --tiered-only or RestoreOptions.tieredOnly"
              .formatted(
                  sourceUuid,
                  request.maxTimestampMicros() == Long.MAX_VALUE
                      ? "its last changes"
                      : "changes up to " + Timestamps.toInstant(request.maxTimestampMicros())));
    }
    return point;
  }
}
