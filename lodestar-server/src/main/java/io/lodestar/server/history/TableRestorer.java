package io.lodestar.server.history;

import static java.util.Objects.requireNonNull;

import io.lodestar.core.admin.AdminRpcs;
import io.lodestar.core.admin.ClusterMetadata;
import io.lodestar.core.admin.TableMetadata;
import io.lodestar.core.history.HistoryRpcs.RestoreStatus;
import io.lodestar.core.history.HistoryRpcs.RestoreTable;
import io.lodestar.core.metadata.TableInfo;
import io.lodestar.core.row.Timestamps;
import io.lodestar.core.rpc.Empty;
import io.lodestar.core.rpc.RpcError;
import io.lodestar.core.rpc.RpcException;
import io.lodestar.core.schema.Column;
import io.lodestar.core.units.Units;
import io.lodestar.history.Retention;
import io.lodestar.history.maintenance.FindRestorePointTask;
import io.lodestar.history.maintenance.RestorePoint;
import io.lodestar.history.metadata.HistoryStore;
import io.lodestar.history.restore.HistoryCopier;
import io.lodestar.server.concurrent.Futures;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Restores tables, on the controller's leader: tasks copy the history, then the table is created
 * with the copy's UUID. A client polls with one request id, which starts the work anew on a later
 * leader.
 */
final class TableRestorer {
  private static final int MAX_RESTORE_COUNT = 64;
  private static final long CREATE_RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  private final LeaderContext context;
  private final TaskDispatcher dispatcher;
  private final TieringAwaiter tiering;
  private final DropRetention drops;
  private final Map<UUID, CompletableFuture<TableInfo>> restores = new LinkedHashMap<>();

  /**
   * Up to this metadata version, attempts absent from {@link #restores} may have created tables.
   */
  private long maxUntrackedVersion;

  TableRestorer(
      LeaderContext context,
      TaskDispatcher dispatcher,
      TieringAwaiter tiering,
      DropRetention drops) {
    this.drops = drops;
    this.tiering = tiering;
    this.context = context;
    this.dispatcher = dispatcher;
    maxUntrackedVersion = context.getController().getMetadata().version();
  }

  /** A deposed leader reports no failure, because its successor may be running the same request. */
  CompletableFuture<RestoreStatus> pollRestore(RestoreTable request) {
    Column.checkName("table", request.table());
    return CompletableFuture.completedFuture(request)
        .thenCompose(this::pollAttempt)
        .exceptionallyCompose(
            failure ->
                context
                    .getController()
                    .confirmLeadership()
                    .thenApply(_ -> resolveFailure(request, RpcException.from(failure))));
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
      if (restored == null && FindRestorePointTask.parseUuid(request.source()) == null) {
        context.getController().checkNameUnchanged(request.source(), request.baseVersion());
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

  boolean isRestoring() {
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

  private CompletableFuture<TableInfo> startRestore(
      RestoreTable request, @Nullable TableInfo liveSource) {
    // Each attempt gets its own directory, because an earlier leader may still be writing.
    var uuid =
        new UUID(
            request.requestId().getMostSignificantBits(), context.getLoop().getRandom().nextLong());
    var attempt =
        new RestoreAttempt(context, dispatcher, request.requestId(), request.table(), uuid);
    long[] endOffsets = request.endOffsets();
    String source = liveSource == null ? request.source() : liveSource.uuid().toString();
    CompletableFuture<Empty> tiered =
        liveSource == null
            ? drops.awaitDrops(request)
            : endOffsets == null
                ? CompletableFuture.completedFuture(Empty.INSTANCE)
                : tiering.awaitTiered(liveSource, endOffsets);
    return tiered
        .thenCompose(
            _ ->
                dispatcher.submitTask(
                    new FindRestorePointTask(
                        source, request.maxTimestampMicros(), endOffsets, context.getTimeMicros())))
        .thenApply(result -> drops.checkNotPurged(requireNonNull(result.restorePoint())))
        .thenApply(point -> checkComplete(request, point))
        .thenCompose(
            point ->
                copyHistory(request.skipsOldHistory() ? point.withoutOldHistory() : point, attempt)
                    .thenCompose(_ -> createTable(request, point.table(), attempt)));
  }

  /** Refuses a time up to which another cluster may not have tiered its table. */
  private RestorePoint checkComplete(RestoreTable request, RestorePoint point) {
    boolean isComplete =
        request.endOffsets() != null
            || point.hasLaterChanges()
            || context.getState().getRetainedTables().containsKey(point.table().uuid());
    if (!isComplete && !request.tieredOnly() && request.maxTimestampMicros() != Long.MAX_VALUE) {
      throw new RpcException(
          RpcError.FAILED_PRECONDITION,
          "table %s is not in this cluster, and its history may lack changes up to %s; to restore those that were tiered, use --tiered-only"
              .formatted(point.table().uuid(), Timestamps.toInstant(request.maxTimestampMicros())));
    }
    return point;
  }

  private CompletableFuture<Empty> copyHistory(RestorePoint point, RestoreAttempt attempt) {
    HistoryStore store = context.getService().getReader().getStore();
    long nowMicros = context.getTimeMicros();
    long ageMicros = context.getController().getAgeMicros();
    long seed = context.getLoop().getRandom().nextLong();
    return context
        .runBlocking(
            () -> {
              attempt.registerCopy();
              return new HistoryCopier(
                  store,
                  point,
                  attempt.tableUuid(),
                  context.getOptions(),
                  nowMicros,
                  ageMicros,
                  seed);
            })
        .thenCompose(this::runCopySteps)
        .whenComplete(
            (_, failure) -> {
              if (failure != null) {
                attempt.discardCopy();
              }
            });
  }

  private CompletableFuture<Empty> runCopySteps(HistoryCopier copier) {
    if (copier.isFinished()) {
      return CompletableFuture.completedFuture(Empty.INSTANCE);
    }
    return context
        .runBlocking(copier::planStep)
        .thenCompose(dispatcher::submitTasks)
        .thenCompose(
            results ->
                context.runBlocking(
                    () -> {
                      copier.commitStep(results);
                      return copier;
                    }))
        .thenCompose(this::runCopySteps);
  }

  private CompletableFuture<TableInfo> createTable(
      RestoreTable request, TableInfo source, RestoreAttempt attempt) {
    Map<String, String> options = new TreeMap<>(source.options());
    // A stored ambiguous retention has no effect, and a new table may not have one.
    options.computeIfPresent(
        Retention.OPTION, (_, text) -> Units.isAmbiguousDuration(text) ? null : text);
    options.put(TableInfo.RESTORED_OPTION, source.uuid().toString());
    var creation =
        new AdminRpcs.CreateTable(
            attempt.tableUuid(),
            request.table(),
            source.schema(),
            source.bucketCount(),
            request.replicaCount() == 0 ? source.replicaCount() : request.replicaCount(),
            options,
            request.baseVersion());
    return createTableInTerm(creation)
        .whenComplete(
            (_, failure) -> {
              if (failure == null) {
                attempt.discardOtherCopies();
              } else if (isRefusal(RpcException.from(failure).getError())) {
                attempt.discardCopy();
              }
            });
  }

  /** Fails once the term has ended, because a later leader may have refused the same restore. */
  private CompletableFuture<TableInfo> createTableInTerm(AdminRpcs.CreateTable creation) {
    context.checkLeading();
    return CompletableFuture.completedFuture(creation)
        .thenCompose(context.getController()::createTable)
        .exceptionallyCompose(
            failure -> {
              // A full edit queue or an aborted leadership transfer does not end the term.
              RpcError error = RpcException.from(failure).getError();
              return error == RpcError.UNAVAILABLE || error == RpcError.NOT_LEADER
                  ? Futures.sleep(context.getLoop(), CREATE_RETRY_DELAY_NANOS)
                      .thenCompose(_ -> createTableInTerm(creation))
                  : CompletableFuture.failedFuture(failure);
            });
  }

  /** Returns whether the table certainly was not created, so that its copy is garbage. */
  private static boolean isRefusal(RpcError error) {
    return error == RpcError.ALREADY_EXISTS
        || error == RpcError.INVALID_ARGUMENT
        || error == RpcError.FAILED_PRECONDITION;
  }
}
