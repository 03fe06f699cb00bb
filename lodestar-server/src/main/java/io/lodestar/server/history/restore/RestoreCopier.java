package io.lodestar.server.history.restore;

import static java.util.Objects.requireNonNull;

import io.lodestar.core.metadata.TableInfo;
import io.lodestar.core.rpc.Empty;
import io.lodestar.core.rpc.RpcError;
import io.lodestar.core.rpc.RpcException;
import io.lodestar.history.ChangelogFileWriter;
import io.lodestar.history.commit.Commit;
import io.lodestar.history.commit.HistoryUpdate;
import io.lodestar.history.iceberg.IcebergLocation;
import io.lodestar.history.metadata.ExternalPins;
import io.lodestar.history.metadata.Head;
import io.lodestar.history.metadata.HistoryStore;
import io.lodestar.history.metadata.TableStore;
import io.lodestar.history.restore.CopyPlanner;
import io.lodestar.history.restore.HistoryLinker;
import io.lodestar.history.restore.RestoreStep;
import io.lodestar.server.history.commit.LeaderContext;
import io.lodestar.server.history.commit.TaskDispatcher;
import io.lodestar.server.history.state.HistoryCommand;
import io.lodestar.server.history.state.PendingRestore;
import io.lodestar.server.history.state.RestoreState;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One attempt to take a {@link PendingRestore} from its recorded progress to the head with which
 * its table can be created: it links the source's history, and copies the files of the current
 * rows.
 */
final class RestoreCopier {
  /** {@code linker} is null once {@code head} has all of the source's metadata. */
  private record Position(Head head, @Nullable HistoryLinker linker, boolean needsRelocation) {}

  private final LeaderContext context;
  private final TaskDispatcher dispatcher;
  private final UUID uuid;
  private final Runnable commitListener;
  private final HistoryStore histories;
  private final TableStore store;

  /** An exception of {@code commitListener} ends the attempt. */
  RestoreCopier(
      LeaderContext context, TaskDispatcher dispatcher, UUID uuid, Runnable commitListener) {
    this.context = context;
    this.dispatcher = dispatcher;
    this.uuid = uuid;
    this.commitListener = commitListener;
    histories = context.getService().getReader().getStore();
    store = histories.getTable(uuid);
  }

  CompletableFuture<Head> copyCurrentRows() {
    long nowMicros = context.getTimeMicros();
    return pinExternalSource()
        .thenApply(_ -> requireNonNull(context.getState().getRestores().getPending().get(uuid)))
        .thenCompose(restore -> context.runBlocking(() -> recoverPosition(restore, nowMicros)))
        .thenCompose(this::runSteps);
  }

  /** Follows the protocol of {@link ExternalPins}. */
  private CompletableFuture<Empty> pinExternalSource() {
    RestoreState.Pin pin =
        requireNonNull(context.getState().getRestores().getPins().get(uuid)).getFirst();
    UUID pinId = pin.externalId();
    if (pinId == null) {
      return CompletableFuture.completedFuture(Empty.INSTANCE);
    }
    ExternalPins pins = context.getExternalPins(pin.tableUuid());
    CompletableFuture<Empty> written =
        context.runBlocking(
            () -> {
              pins.writePin(pinId, pin.head());
              return Empty.INSTANCE;
            });
    return pin.head() != null
        ? written
        : written
            .thenCompose(_ -> context.runBlocking(() -> findNewestHeadName(pins.store())))
            .thenCompose(head -> context.propose(new HistoryCommand.PinExternalHead(uuid, head)))
            .thenCompose(_ -> pinExternalSource());
  }

  private static String findNewestHeadName(TableStore source) {
    long sequence = source.findLatestSequence();
    if (sequence == 0) {
      throw new RpcException(
          RpcError.NOT_FOUND, source.getDirectory() + " was purged, and has no history");
    }
    return source.readMarker(sequence).head();
  }

  private Position recoverPosition(PendingRestore restore, long nowMicros) {
    PendingRestore.Progress progress = restore.progress();
    if (progress == null) {
      var linker = new HistoryLinker(histories, restore.point(), uuid);
      return new Position(linker.createEmptyHead(nowMicros), linker, /* needsRelocation= */ false);
    }
    Head head = store.readHead(progress.head());
    store.writeMarker(new Commit(progress.head(), head).createMarker());
    return new Position(
        head,
        progress.linked() ? null : new HistoryLinker(histories, restore.point(), uuid),
        IcebergLocation.hasMoved(store, head));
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
    HistoryLinker linker = parent.linker();
    TableInfo table =
        linker == null ? parent.head().table() : linker.getNextDefinition(parent.head());
    // The linker derives each step from the sequence, so a relocation cannot have its own commit.
    return context
        .writeCommit(
            store,
            table,
            parent.head(),
            parent.needsRelocation() ? new HistoryUpdate.RelocateAndApply(update) : update)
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
              commitListener.run();
              return context.runBlocking(
                  () -> {
                    store.writeMarker(commit.createMarker());
                    return new Position(
                        commit.head(), linked ? null : linker, /* needsRelocation= */ false);
                  });
            });
  }
}
