package io.lodestar.server.history;

import static java.util.Objects.requireNonNull;

import io.lodestar.core.admin.AdminRpcs;
import io.lodestar.core.metadata.TableInfo;
import io.lodestar.core.rpc.Empty;
import io.lodestar.core.rpc.RpcError;
import io.lodestar.core.rpc.RpcException;
import io.lodestar.core.units.Units;
import io.lodestar.history.ChangelogFileWriter;
import io.lodestar.history.Retention;
import io.lodestar.history.commit.Commit;
import io.lodestar.history.commit.HistoryUpdate;
import io.lodestar.history.metadata.Head;
import io.lodestar.history.metadata.HistoryStore;
import io.lodestar.history.metadata.TableStore;
import io.lodestar.history.restore.CopyPlanner;
import io.lodestar.history.restore.HistoryLinker;
import io.lodestar.history.restore.RestoreStep;
import io.lodestar.server.concurrent.Futures;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes one {@link PendingRestore} from its recorded progress to the creation of its table: it
 * links the source's history, and copies the files that hold the current rows.
 */
final class RestoreRunner {
  private static final Logger LOG = LoggerFactory.getLogger(RestoreRunner.class);

  /** The failed attempts without a commit between them that end the restore. */
  private static final int MAX_ATTEMPT_COUNT = 3;

  private static final long RETRY_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** {@code linker} is null once {@code head} has all of the source's metadata. */
  private record Position(Head head, @Nullable HistoryLinker linker) {}

  private final LeaderContext context;
  private final TaskDispatcher dispatcher;
  private final UUID uuid;
  private final HistoryStore histories;
  private final TableStore store;
  private int failureCount;
  private boolean ownsDirectory = true;

  RestoreRunner(LeaderContext context, TaskDispatcher dispatcher, UUID uuid) {
    this.context = context;
    this.dispatcher = dispatcher;
    this.uuid = uuid;
    histories = context.getService().getReader().getStore();
    store = histories.getTable(uuid);
  }

  /** While this node leads, the result fails only after the restore has been aborted. */
  CompletableFuture<TableInfo> run() {
    PendingRestore restore = getRestore();
    return copyCurrentRows()
        .thenCompose(head -> createTable(restore, head.table()))
        .exceptionallyCompose(
            failure ->
                context
                    .retryInTerm(
                        () -> context.propose(new HistoryCommand.AbortRestore(uuid, ownsDirectory)))
                    .thenCompose(
                        _ -> {
                          LOG.warn(
                              "The restore of table '{}' failed: {}",
                              restore.name(),
                              RpcException.from(failure).getMessage());
                          return CompletableFuture.failedFuture(failure);
                        }));
  }

  private PendingRestore getRestore() {
    return requireNonNull(context.getState().getRestores().getPending().get(uuid));
  }

  private CompletableFuture<Head> copyCurrentRows() {
    PendingRestore restore = getRestore();
    long nowMicros = context.getTimeMicros();
    return awaitStore()
        .thenCompose(_ -> context.runBlocking(store::findLatestSequence))
        .thenAccept(sequence -> checkOwnsDirectory(restore, sequence))
        .thenCompose(_ -> context.runBlocking(() -> recoverPosition(restore, nowMicros)))
        .thenCompose(this::runSteps)
        .exceptionallyCompose(
            failure -> {
              context.checkLeading();
              return !ownsDirectory
                      || RpcException.from(failure).getError() == RpcError.INVALID_ARGUMENT
                      || ++failureCount == MAX_ATTEMPT_COUNT
                  ? CompletableFuture.failedFuture(failure)
                  : Futures.sleep(context.getLoop(), RETRY_DELAY_NANOS)
                      .thenCompose(_ -> copyCurrentRows());
            });
  }

  /** An outage of the blob store delays a restore, which may have hours of work behind it. */
  private CompletableFuture<Empty> awaitStore() {
    context.checkLeading();
    return context
        .claimStore()
        .thenCompose(
            _ ->
                context.runBlocking(
                    () -> {
                      store.getBlobStore().checkIdentity();
                      return Empty.INSTANCE;
                    }))
        .exceptionallyCompose(
            _ ->
                Futures.sleep(context.getLoop(), RETRY_DELAY_NANOS).thenCompose(_ -> awaitStore()));
  }

  /**
   * Only a forced recovery puts the controller behind the markers. The lost majority may then have
   * created the table, whose objects must be neither overwritten nor deleted.
   */
  private void checkOwnsDirectory(PendingRestore restore, long markerSequence) {
    if (markerSequence > restore.getSequence()) {
      ownsDirectory = false;
      throw new RpcException(
          RpcError.OUTCOME_UNKNOWN,
          "the controller has lost commits of the restored table %s; restore it again"
              .formatted(uuid));
    }
  }

  private Position recoverPosition(PendingRestore restore, long nowMicros) {
    PendingRestore.Progress progress = restore.progress();
    if (progress == null) {
      var linker = new HistoryLinker(histories, restore.point(), uuid);
      return new Position(linker.createEmptyHead(nowMicros), linker);
    }
    Head head = store.readHead(progress.head());
    store.writeMarker(new Commit(progress.head(), head).createMarker());
    return new Position(
        head, progress.linked() ? null : new HistoryLinker(histories, restore.point(), uuid));
  }

  private CompletableFuture<Head> runSteps(Position position) {
    return context
        .runBlocking(() -> Optional.ofNullable(planStep(position)))
        .thenCompose(
            step ->
                step.isEmpty()
                    ? CompletableFuture.completedFuture(position.head())
                    : dispatcher
                        .runStep(step.get(), dispatcher.countWorkers())
                        .thenCompose(update -> commitUpdate(position, update))
                        .thenCompose(this::runSteps));
  }

  private @Nullable RestoreStep planStep(Position position) {
    HistoryLinker linker = position.linker();
    return linker != null
        ? linker.planStep(position.head())
        : new CopyPlanner(store, position.head(), 0, ChangelogFileWriter.NO_RATE_LIMIT)
            .planCurrentRows();
  }

  private CompletableFuture<Position> commitUpdate(Position parent, HistoryUpdate update) {

    return context
        .writeCommit(store, parent.head().table(), parent.head(), update)
        .thenCompose(commit -> publishCommit(commit, parent.linker()));
  }

  private CompletableFuture<Position> publishCommit(Commit commit, @Nullable HistoryLinker linker) {
    boolean linked = linker == null || linker.isFinished(commit.head());
    var progress =
        new PendingRestore.Progress(
            commit.head().sequence(),
            commit.headName(),
            linked,
            commit.head().countBorrowedBytes() > 0);
    return context
        .retryInTerm(() -> context.propose(new HistoryCommand.AdvanceRestore(uuid, progress)))
        .thenCompose(
            _ -> {
              failureCount = 0;
              return context.runBlocking(
                  () -> {
                    store.writeMarker(commit.createMarker());
                    return new Position(commit.head(), linked ? null : linker);
                  });
            });
  }

  private CompletableFuture<TableInfo> createTable(PendingRestore restore, TableInfo source) {
    Map<String, String> options = new TreeMap<>(source.options());
    // A stored ambiguous retention has no effect, and a new table may not have one.
    options.computeIfPresent(
        Retention.OPTION, (_, text) -> Units.isAmbiguousDuration(text) ? null : text);
    options.put(TableInfo.RESTORED_OPTION, restore.point().table().uuid().toString());
    var creation =
        new AdminRpcs.CreateTable(
            uuid,
            restore.name(),
            source.schema(),
            source.bucketCount(),
            restore.replicaCount() == 0 ? source.replicaCount() : restore.replicaCount(),
            options,
            restore.baseVersion());
    return context.retryInTerm(() -> context.getController().createTable(creation));
  }
}
