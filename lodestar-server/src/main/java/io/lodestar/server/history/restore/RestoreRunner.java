package io.lodestar.server.history.restore;

import static java.util.Objects.requireNonNull;

import io.lodestar.core.admin.AdminRpcs;
import io.lodestar.core.admin.MetadataVersions;
import io.lodestar.core.admin.TableDrop;
import io.lodestar.core.admin.TableMetadata;
import io.lodestar.core.metadata.TableInfo;
import io.lodestar.core.rpc.Empty;
import io.lodestar.core.rpc.RpcError;
import io.lodestar.core.rpc.RpcException;
import io.lodestar.history.maintenance.DamagedObjects;
import io.lodestar.history.metadata.HistoryStore;
import io.lodestar.server.history.commit.LeaderContext;
import io.lodestar.server.history.commit.TaskDispatcher;
import io.lodestar.server.history.state.HistoryCommand;
import io.lodestar.server.history.state.PendingRestore;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Repeats the attempts of one {@link PendingRestore} until its table exists. Only a cancellation,
 * another call's use of the name, or a damaged source ends it sooner.
 */
final class RestoreRunner {
  private static final Logger LOG = LoggerFactory.getLogger(RestoreRunner.class);

  /** The consecutive attempts that must find a damaged object before the restore ends. */
  private static final int MAX_DAMAGE_COUNT = 3;

  private static final long RETRY_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final LeaderContext context;
  private final TaskDispatcher dispatcher;
  private final DropRetention drops;
  private final HistoryStore histories;
  private final CompletableFuture<TableInfo> result = new CompletableFuture<>();
  private UUID uuid;
  private int damageCount;
  private boolean cancelled;
  private @Nullable String error;

  RestoreRunner(LeaderContext context, TaskDispatcher dispatcher, DropRetention drops, UUID uuid) {
    this.context = context;
    this.dispatcher = dispatcher;
    this.drops = drops;
    this.uuid = uuid;
    histories = context.getService().getReader().getStore();
  }

  /** While this node leads, the result fails only after the restore has ended. */
  CompletableFuture<TableInfo> run() {
    startAttempt();
    return result;
  }

  /** Returns why the last attempt failed, or null if a commit has followed. */
  @Nullable String findError() {
    return error;
  }

  /** Takes effect after the current step, and fails if that creates the table. */
  CompletableFuture<Empty> cancel() {
    cancelled = true;
    return result.handle(
        (table, failure) -> {
          if (failure == null) {
            throw createTooLateException(table.uuid());
          }
          if (context.isClosed()) {
            throw new RpcException(RpcError.OUTCOME_UNKNOWN, "the controller's leader has changed");
          }
          return Empty.INSTANCE;
        });
  }

  static RpcException createTooLateException(UUID tableUuid) {
    return new RpcException(
        RpcError.FAILED_PRECONDITION,
        "the restore has created table " + tableUuid + "; drop it instead");
  }

  /** A request whose restore has ended can start again, while its directory is being purged. */
  static UUID generateUuid(LeaderContext context, UUID requestId) {
    return new UUID(requestId.getMostSignificantBits(), context.getLoop().getRandom().nextLong());
  }

  private PendingRestore getRestore() {
    return requireNonNull(context.getState().getRestores().getPending().get(uuid));
  }

  private void startAttempt() {
    CompletableFuture.completedFuture(Empty.INSTANCE)
        .thenCompose(_ -> runAttempt())
        .exceptionallyCompose(failure -> handleFailure(RpcException.from(failure)))
        .whenComplete(
            (_, failure) -> {
              if (failure != null && context.isClosed()) {
                result.completeExceptionally(failure);
              } else if (!result.isDone()) {
                context.getLoop().schedule(RETRY_DELAY_NANOS, this::startAttempt);
              }
            });
  }

  private CompletableFuture<Void> runAttempt() {
    context.checkLeading();
    if (cancelled || context.getState().isPurged(uuid)) {
      return endRestore(
          new RpcException(RpcError.FAILED_PRECONDITION, "the restore was cancelled"),
          this::purgeCopy);
    }
    if (MetadataVersions.countRecoveries(getMetadataVersion())
        > MetadataVersions.countRecoveries(getRestore().baseVersion())) {
      return context.claimStore().thenCompose(_ -> restartAfterRecovery());
    }
    return context
        .claimStore()
        .thenCompose(
            _ -> new RestoreCopier(context, dispatcher, uuid, this::recordCommit).copyCurrentRows())
        .thenCompose(head -> createTable(head.table()));
  }

  private void recordCommit() {
    damageCount = 0;
    error = null;
    if (cancelled) {
      throw new RpcException(RpcError.UNAVAILABLE, "the restore is being cancelled");
    }
  }

  private CompletableFuture<Void> handleFailure(RpcException failure) {
    context.checkLeading();
    if (error == null) {
      LOG.warn("The restore of table {} failed, and is retried: {}", uuid, failure.getMessage());
    }
    error = failure.getMessage();
    Throwable cause = failure.getCause();
    boolean isDamage =
        failure.getError() == RpcError.NOT_FOUND
            || failure.getError() == RpcError.INVALID_ARGUMENT
            || (cause != null && DamagedObjects.isDamage(cause));
    damageCount = isDamage ? damageCount + 1 : 0;
    return damageCount < MAX_DAMAGE_COUNT
        ? CompletableFuture.failedFuture(failure)
        : abortRestore(new RpcException(RpcError.FAILED_PRECONDITION, failure.getMessage()));
  }

  /**
   * The majority that a forced recovery has lost may have used this directory's next sequences, or
   * served its table. If that table has a commit, it stays in the store, and is not replaced by an
   * older state.
   */
  private CompletableFuture<Void> restartAfterRecovery() {
    PendingRestore restore = getRestore();
    String sourceUuid = restore.point().table().uuid().toString();
    long recoveryVersion =
        MetadataVersions.countRecoveries(getMetadataVersion())
            * MetadataVersions.RECOVERY_INCREMENT;
    PendingRestore successor =
        restore.createSuccessor(generateUuid(context, restore.requestId()), recoveryVersion);
    return context
        .runBlocking(() -> Optional.ofNullable(histories.getTable(restore.uuid()).findLatestHead()))
        .thenCompose(
            head -> {
              if (head.isPresent()
                  && sourceUuid.equals(
                      head.get().table().options().get(TableInfo.RESTORED_OPTION))) {
                return endRestore(
                    new RpcException(
                        RpcError.OUTCOME_UNKNOWN,
                        "the controller has lost commits of the restored table %s; restore it again"
                            .formatted(uuid)),
                    () ->
                        context.propose(new HistoryCommand.AbortRestore(uuid, /* purge= */ false)));
              }
              RpcException conflict = findNameConflict();
              if (conflict != null) {
                return abortRestore(conflict);
              }
              return context
                  .retryInTerm(
                      () -> context.propose(new HistoryCommand.RestartRestore(uuid, successor)))
                  .thenRun(() -> uuid = successor.uuid());
            });
  }

  /** Returns the refusal of this restore if another call has used its name, or null. */
  private @Nullable RpcException findNameConflict() {
    PendingRestore restore = getRestore();
    // After a forced recovery, the metadata can have a table whose creation the log lacks.
    if (context.getController().getMetadata().listLiveTables().stream()
        .anyMatch(
            table -> table.name().equalsIgnoreCase(restore.name()) && !table.uuid().equals(uuid))) {
      return new RpcException(
          RpcError.ALREADY_EXISTS, "table '" + restore.name() + "' already exists");
    }
    return context.getController().hasNameChanged(restore.name(), restore.baseVersion())
        ? new RpcException(
            RpcError.FAILED_PRECONDITION,
            "another call has changed table name '" + restore.name() + "' during the restore")
        : null;
  }

  private CompletableFuture<Void> createTable(TableInfo source) {
    RpcException conflict = findNameConflict();
    if (conflict != null) {
      return abortRestore(conflict);
    }
    PendingRestore restore = getRestore();
    AdminRpcs.CreateTable request = restore.createRequest(source, getMetadataVersion());
    return context
        .retryInTerm(() -> context.getController().createTable(request))
        .exceptionally(
            failure -> {
              // The request was valid at the start, so even an exceeded limit is temporary.
              throw new RpcException(RpcError.UNAVAILABLE, RpcException.from(failure).getMessage());
            })
        .thenAccept(result::complete);
  }

  /**
   * Deletes the copy only if its source can be restored again. Otherwise a linked copy becomes a
   * dropped table, and any other keeps its pin and is retried.
   */
  private CompletableFuture<Void> abortRestore(RpcException reason) {
    String name = getRestore().name();
    PendingRestore.Progress progress = getRestore().progress();
    UUID sourceUuid = getRestore().point().table().uuid();
    return context
        .runBlocking(histories.getTable(sourceUuid)::findLatestSequence)
        .thenCompose(
            sourceSequence -> {
              if (sourceSequence > 0 && !isPurged(sourceUuid)) {
                return endRestore(reason, this::purgeCopy);
              }
              if (progress == null || !progress.linked()) {
                return CompletableFuture.failedFuture(reason);
              }
              return endRestore(
                  new RpcException(
                      reason.getError(),
                      "%s; the source was purged, so the copy is kept as the dropped table %s"
                          .formatted(reason.getMessage(), uuid)),
                  () -> retainCopy(name));
            });
  }

  /** The copy never had a {@code TablePublisher}, which registers the names of other tables. */
  private CompletableFuture<Empty> retainCopy(String name) {
    var retain = new HistoryCommand.RetainRestore(uuid, context.getTimeMicros());
    return context
        .runBlocking(
            () -> {
              histories.registerName(name, retain.tableUuid());
              return Empty.INSTANCE;
            })
        .thenCompose(_ -> context.retryInTerm(() -> context.propose(retain)));
  }

  private boolean isPurged(UUID tableUuid) {
    TableMetadata table = context.findTable(tableUuid);
    TableDrop drop = table == null ? null : table.drop();
    return (drop != null && drop.purge()) || context.getState().isPurged(tableUuid);
  }

  private CompletableFuture<Empty> purgeCopy() {
    PendingRestore restore = context.getState().getRestores().getPending().get(uuid);
    return restore == null
        ? CompletableFuture.completedFuture(Empty.INSTANCE)
        : drops.runPurge(uuid, restore.name());
  }

  private CompletableFuture<Void> endRestore(
      RpcException reason, Supplier<CompletableFuture<Empty>> change) {
    return context
        .retryInTerm(change)
        .thenRun(
            () -> {
              LOG.warn("The restore of table {} has ended: {}", uuid, reason.getMessage());
              result.completeExceptionally(reason);
            });
  }

  private long getMetadataVersion() {
    return context.getController().getMetadata().version();
  }
}
