package io.lodestar.server.history.commit;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Throwables;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.lodestar.core.history.EpochHistory;
import io.lodestar.core.metadata.TableInfo;
import io.lodestar.core.rpc.Empty;
import io.lodestar.core.rpc.RpcError;
import io.lodestar.core.rpc.RpcException;
import io.lodestar.history.Retention;
import io.lodestar.history.commit.Commit;
import io.lodestar.history.commit.CommitConflictException;
import io.lodestar.history.commit.CommitVerifier;
import io.lodestar.history.commit.HistoryUpdate;
import io.lodestar.history.commit.MissingFileException;
import io.lodestar.history.iceberg.IcebergLocation;
import io.lodestar.history.maintenance.DamagedObjects;
import io.lodestar.history.metadata.ChangelogFile;
import io.lodestar.history.metadata.Frontier;
import io.lodestar.history.metadata.Head;
import io.lodestar.history.metadata.Marker;
import io.lodestar.history.metadata.TableStore;
import io.lodestar.server.bucket.HistoryFence;
import io.lodestar.server.concurrent.Backoff;
import io.lodestar.server.concurrent.Futures;
import io.lodestar.server.history.state.HistoryCommand;
import io.lodestar.server.history.state.TableHistory;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Accepts one table's files and commits its history, on the controller's leader.
 *
 * <p>A commit has three steps: write the new head and its objects, publish the head in the
 * controller's log, write its marker. The next commit starts only after the third, which keeps the
 * markers consecutive. After a failure at any step the publisher deletes nothing, and starts again
 * from what the controller has published. If the term ends during a commit of accepted files, its
 * {@linkplain LeaderSuccession successor} publishes it.
 */
public final class TablePublisher {
  private static final Logger LOG = LoggerFactory.getLogger(TablePublisher.class);

  /** Accepted files of this size hold enough WAL that their commit does not wait for its turn. */
  private static final long MIN_URGENT_BYTES = 256 << 10;

  private record QueuedUpdate(HistoryUpdate update, CompletableFuture<Empty> result) {}

  private final LeaderContext context;
  private final TableHistory state;
  private final TableStore store;
  private final Backoff backoff;
  private final ArrayDeque<QueuedUpdate> queue = new ArrayDeque<>();
  private final EpochRecorder epochs = new EpochRecorder();
  private final CommitScheduler.Step scheduledStep = this::startStep;
  private TableInfo table;

  /** The newest commit that has a marker, or null until the first recovery. */
  private @Nullable Commit marked;

  /** A commit whose marker could be read, but not uploaded again, as in a full store. */
  private @Nullable Commit readable;

  private @Nullable QueuedUpdate repair;

  /** A backup may keep the damaged marker with this sequence, so it needs a successor. */
  private volatile long damagedSequence;

  /** Whether a node lacks offsets of the published commit, whose marker may be unwritten. */
  private boolean isRecoveryAwaited;

  private boolean mayResume = true;
  private boolean needsRelocation;
  private boolean isHeadLost;
  private CompletableFuture<?> runningStep = CompletableFuture.completedFuture(Empty.INSTANCE);

  public TablePublisher(LeaderContext context, TableInfo table) {
    this.context = context;
    this.table = table;
    state = context.getState().getTable(table.id());
    store = context.getService().getReader().getStore().getTable(table.uuid());
    backoff =
        new Backoff(
            context.getLoop(),
            "The history commit of table '" + table.name() + "'",
            context.getService().getTickNanos());
  }

  public TableInfo getTable() {
    return table;
  }

  public void setTable(TableInfo currentTable) {
    table = currentTable;
  }

  public TableStore getStore() {
    return store;
  }

  public TableHistory getState() {
    return state;
  }

  /** Returns whether an object of the history is unreadable, and has not been repaired. */
  public boolean hasLostObjects() {
    return isHeadLost || !state.getLostObjects().isEmpty();
  }

  /** Returns the newest published commit if it has a marker, else null. */
  public @Nullable Commit findMarkedCommit() {
    return marked != null && marked.head().sequence() == state.getPublished().sequence()
        ? marked
        : null;
  }

  /**
   * Like {@link #findMarkedCommit}, but the marker need not be durable: the controller's log has
   * its content.
   */
  public @Nullable Commit findCollectableCommit() {
    return readable != null && readable.headName().equals(state.getPublished().head())
        ? readable
        : findMarkedCommit();
  }

  /** Returns the newest head with a marker, also during a commit, or null before the recovery. */
  public @Nullable Head findLastMarkedHead() {
    return marked == null ? null : marked.head();
  }

  /**
   * Returns the newest marker that may have been written, during a commit its parent's. Before the
   * recovery, that is the published one.
   */
  public Marker getLastMarker() {
    return marked == null ? state.getPublished() : marked.createMarker();
  }

  /** Has the head read within a minute, and not in the turn of an idle table. */
  public void expediteRecovery() {
    isRecoveryAwaited = true;
    poll();
  }

  /** Commits {@code update} with one of the next polls. It fails only if it cannot apply. */
  public CompletableFuture<Empty> submitUpdate(HistoryUpdate update) {
    var result = new CompletableFuture<Empty>();
    queue.add(new QueuedUpdate(update, result));
    return result;
  }

  /** Attempts {@code update} once, before the other updates, which the damage may block. */
  public CompletableFuture<Empty> submitRepair(HistoryUpdate.RepairMetadata update) {
    repair = new QueuedUpdate(update, new CompletableFuture<>());
    return repair.result();
  }

  /**
   * Commits the accepted files and then the queued updates, now or in the table's turn, unless a
   * commit is in progress.
   */
  public void poll() {
    if (findStep() == null) {
      return;
    }
    if (isUrgent()) {
      startStep();
    } else if (marked == null
        && state.getAcceptedFiles().isEmpty()
        && state.getPublished().sequence() > 0) {
      context.getRecoveryScheduler(isRecoveryAwaited).submitStep(scheduledStep);
    } else {
      context.getCommitScheduler().submitStep(scheduledStep);
    }
  }

  /** Returns whether a drop, a change of the definition or the deletion of much WAL is waiting. */
  private boolean isUrgent() {
    return context.getController().getMetadata().isTableDropped(table.id())
        || (marked != null && !marked.head().table().equals(table))
        || state.getAcceptedFiles().stream().mapToLong(ChangelogFile::length).sum()
            >= MIN_URGENT_BYTES;
  }

  /** Starts the next step, if there is one. */
  @CanIgnoreReturnValue
  private CompletableFuture<?> startStep() {
    Supplier<CompletableFuture<?>> step = findStep();
    if (step == null) {
      return CompletableFuture.completedFuture(Empty.INSTANCE);
    }
    runningStep =
        step.get()
            .whenComplete(
                (_, failure) -> {
                  if (!context.isClosed()) {
                    backoff.recordOutcome(failure);
                  }
                });
    return runningStep;
  }

  private @Nullable Supplier<CompletableFuture<?>> findStep() {
    // The table may have left the metadata while it waited for its turn.
    if (!runningStep.isDone()
        || backoff.isWaiting()
        || context.getController().getMetadata().isTableRemoved(table.id())) {
      return null;
    }
    Commit parent = findMarkedCommit();
    if (parent == null) {
      return mayResume && context.getState().isConfirmed(table.id()) ? this::resume : this::recover;
    }
    if (needsRelocation) {
      // Any other commit could record the new location, and so hide the old manifests.
      return this::relocateIceberg;
    }
    QueuedUpdate nextRepair = repair;
    if (nextRepair != null) {
      return () -> commitRepair(nextRepair);
    }
    HistoryUpdate epochUpdate = epochs.findUpdate(parent.head(), state);
    if (epochUpdate != null) {
      return () -> commitUpdate(epochUpdate, 0, Long.MAX_VALUE);
    }
    if (!state.getAcceptedFiles().isEmpty()
        || parent.head().sequence() == 0
        || parent.head().sequence() == damagedSequence
        || (parent.head().needsIcebergUpgrade() && !hasLostObjects())
        || !parent.head().table().equals(table)) {
      return () -> commitAcceptedFiles().thenCompose(_ -> commitQueuedUpdates(queue.size()));
    }
    return queue.isEmpty() ? null : () -> commitQueuedUpdates(queue.size());
  }

  public CompletableFuture<TieringRpcs.FileTerms> beginFile(TieringRpcs.BeginFile request) {
    return checkStateCurrent()
        .thenApply(
            _ -> {
              checkCapacity();
              return new TieringRpcs.FileTerms(
                  state.getPublished().sequence(),
                  request.buckets().stream().mapToLong(state::getAcceptedOffset).toArray(),
                  request.buckets().stream().mapToInt(state::getEpoch).toArray(),
                  context.getState().findGeneration());
            });
  }

  public CompletableFuture<Empty> offerFile(TieringRpcs.OfferFile request) {
    return checkStateCurrent()
        .thenCompose(_ -> checkVisible(request.file()))
        .thenCompose(
            _ -> {
              checkCapacity();
              return context.propose(
                  new HistoryCommand.AcceptFile(table.id(), request.file(), request.epochs()));
            });
  }

  private void checkCapacity() {
    state.checkCapacity();
    state.checkTotalCapacity(context.getState().getAcceptedBytes());
  }

  public CompletableFuture<HistoryFence.HistoryEnd> fenceBucket(TieringRpcs.FenceBucket request) {
    int bucket = request.bucket();
    return checkRecovered()
        .thenRun(() -> EpochRecorder.checkMigrated(requireNonNull(marked).head()))
        .thenCompose(
            _ ->
                context.propose(new HistoryCommand.RaiseEpoch(table.id(), bucket, request.epoch())))
        .thenApply(
            _ -> {
              Frontier tiered = marked == null ? null : marked.head().tiered();
              if (tiered == null || tiered.offsets()[bucket] != state.getAcceptedOffset(bucket)) {
                startStep();
                throw new RpcException(
                    RpcError.UNAVAILABLE, "bucket " + bucket + " has unpublished ranges");
              }
              if (!epochs.requestEpoch(requireNonNull(marked).head(), request)) {
                startStep();
                throw new RpcException(RpcError.UNAVAILABLE, request + " awaits its commit marker");
              }
              EpochHistory recorded = requireNonNull(marked).head().listEpochs();
              return new HistoryFence.HistoryEnd(
                  tiered.offsets()[bucket],
                  tiered.timestamps()[bucket],
                  tiered.getLog(bucket),
                  Math.max(state.getEpoch(bucket), recorded.getLastEpoch(bucket)));
            });
  }

  /**
   * Answers from {@link #marked}, never from the published state: a forced recovery can revoke a
   * commit that has no marker, and the caller deletes WAL below these offsets.
   */
  public CompletableFuture<TieringRpcs.TieredOffsets> getTieredOffsets(
      TieringRpcs.GetTieredOffsets request) {
    return getMarkedHead(request.tableUuid())
        .thenApply(head -> selectOffsets(head, request.buckets()));
  }

  /** Like {@link #getTieredOffsets}, but empty before the recovery. */
  public Optional<TieringRpcs.TieredOffsets> findTieredOffsets(TieringRpcs.OffsetQuery query) {
    if (marked != null) {
      return Optional.of(selectOffsets(marked.head(), query.buckets()));
    }
    long[] published = state.getPublished().tieredOffsets();
    isRecoveryAwaited |=
        query.knownCount()
            < Arrays.stream(query.buckets())
                .mapToLong(bucket -> published[state.checkBucket(bucket)])
                .sum();
    poll();
    return Optional.empty();
  }

  private TieringRpcs.TieredOffsets selectOffsets(Head head, int[] buckets) {
    return TieringRpcs.TieredOffsets.of(
        head, Arrays.stream(buckets).map(state::checkBucket).toArray());
  }

  /** Like {@link #findLastMarkedHead}, for a call that names {@code tableUuid}. */
  public CompletableFuture<Head> getMarkedHead(UUID tableUuid) {
    if (!table.uuid().equals(tableUuid)) {
      throw new RpcException(RpcError.NOT_FOUND, "table " + tableUuid + " was dropped");
    }
    return checkRecovered().thenApply(_ -> requireNonNull(marked).head());
  }

  /** The state may be behind the markers until some leader has compared them. */
  private CompletableFuture<Empty> checkStateCurrent() {
    return context.getState().isConfirmed(table.id())
        ? CompletableFuture.completedFuture(Empty.INSTANCE)
        : awaitRecovery();
  }

  /** Waits for one attempt, since the caller would otherwise ask five times a second. */
  private CompletableFuture<Empty> awaitRecovery() {
    if (marked != null) {
      return CompletableFuture.completedFuture(Empty.INSTANCE);
    }
    startStep();
    return runningStep
        .handle((_, _) -> Empty.INSTANCE)
        .thenCompose(
            _ -> {
              context.checkLeading();
              return checkRecovered();
            });
  }

  private CompletableFuture<Empty> checkRecovered() {
    if (marked != null) {
      return CompletableFuture.completedFuture(Empty.INSTANCE);
    }
    startStep();
    return CompletableFuture.failedFuture(
        new RpcException(
            RpcError.UNAVAILABLE,
            "the controller has not yet read the history of table '" + table.name() + "'"));
  }

  /** Publishes a commit that an earlier leader has finished. The next step writes its marker. */
  public CompletableFuture<Empty> adoptCommit(LeaderSuccession.FinishedCommit commit) {
    return context
        .getSuccession()
        .publishCommit(commit)
        .whenComplete((_, failure) -> mayResume |= failure == null);
  }

  /** Publishing a file that only its writer can see would let the other replicas delete its WAL. */
  private CompletableFuture<Empty> checkVisible(ChangelogFile file) {
    return Futures.callBlocking(
            context.getService().getOfferExecutor(),
            context.getLoop(),
            () -> {
              CommitVerifier.verifyFiles(store, new HistoryUpdate.AppendFiles(List.of(file)));
              return Empty.INSTANCE;
            })
        .exceptionallyCompose(
            failure -> {
              if (RpcException.from(failure).getCause() instanceof MissingFileException missing) {
                // The writer or this node may have a copy of the store that is not outdated yet.
                context.getGenerations().advanceGeneration();
                throw new RpcException(
                    RpcError.INVALID_ARGUMENT, requireNonNull(missing.getMessage()));
              }
              return CompletableFuture.failedFuture(failure);
            });
  }

  /** If an accepted file has vanished, all are discarded, and the nodes tier their WAL again. */
  private CompletableFuture<Empty> commitAcceptedFiles() {
    List<ChangelogFile> files = List.copyOf(state.getAcceptedFiles());
    return commitUpdate(new HistoryUpdate.AppendFiles(files), files.size(), Long.MAX_VALUE)
        .exceptionallyCompose(
            failure -> {
              if (!(RpcException.from(failure).getCause() instanceof MissingFileException)) {
                return CompletableFuture.failedFuture(failure);
              }
              var discard = new HistoryCommand.AdoptMarker(table.id(), state.getPublished());
              return context
                  .retryInTerm(() -> context.propose(discard))
                  .thenCompose(_ -> CompletableFuture.failedFuture(failure));
            });
  }

  private CompletableFuture<Empty> commitRepair(QueuedUpdate next) {
    repair = null;
    return commitUpdate(next.update(), 0, next.update().getMinStamp())
        .whenComplete(
            (done, failure) -> {
              if (failure == null) {
                next.result().complete(done);
              } else {
                next.result().completeExceptionally(failure);
              }
            });
  }

  /**
   * Continues the work of an earlier leader in two requests, and commits what it had accepted. If
   * that fails, a {@linkplain #recover recovery} follows.
   */
  private CompletableFuture<?> resume() {
    mayResume = false;
    Marker published = state.getPublished();
    if (published.sequence() == 0) {
      // Neither a head nor a marker is stored before the first commit.
      marked = new Commit(published.head(), Head.createEmpty(table, context.getTimeMicros()));
      return commitAcceptedFiles();
    }
    return context
        .runSmallTask(
            () -> {
              var commit = new Commit(published.head(), store.readHead(published.head()));
              writeMarker(commit, published);
              return commit;
            })
        .thenCompose(
            commit -> {
              marked = commit;
              return state.getAcceptedFiles().isEmpty()
                  ? CompletableFuture.completedFuture(Empty.INSTANCE)
                  : commitAcceptedFiles();
            });
  }

  /** Loads the published head and writes its marker, or adopts a marker that is ahead. */
  private CompletableFuture<?> recover() {
    Marker published = state.getPublished();
    TableInfo definition = table;
    long nowMicros = context.getTimeMicros();
    return context
        .claimStore()
        .thenCompose(_ -> context.runSmallTask(() -> findNewerMarker(published)))
        .thenCompose(
            newer -> {
              if (newer.isEmpty()) {
                return CompletableFuture.completedFuture(published);
              }
              LOG.info("Table '{}' continues from marker {}", table.name(), newer.get().sequence());
              return context
                  .propose(new HistoryCommand.AdoptMarker(table.id(), newer.get()))
                  .thenApply(_ -> newer.get());
            })
        .thenCompose(
            marker ->
                context
                    .runSmallTask(() -> loadCommit(marker, definition, nowMicros))
                    .exceptionallyCompose(
                        failure ->
                            loadReadableCommit(marker)
                                .thenCompose(_ -> CompletableFuture.failedFuture(failure))))
        .thenCompose(
            commit ->
                commit.map(CompletableFuture::completedFuture).orElseGet(this::replaceLostHead))
        .thenCompose(
            commit ->
                UndonePurges.deleteTombstone(context, definition.uuid()).thenApply(_ -> commit))
        .thenCompose(this::restoreColumns)
        .thenCompose(this::detectMove)
        .thenAccept(
            commit -> {
              marked = commit;
              isHeadLost = false;
              mayResume = false;
              if (context.isClosed()
                  && context.getSuccession().isInSameRecovery()
                  && commit.headName().equals(state.getPublished().head())
                  && !needsRelocation
                  && damagedSequence == 0) {
                // This node's next term need not repeat a recovery that outlasts a term.
                context.getState().confirmTable(table.id());
              }
            });
  }

  /**
   * Publishes a successor of the lost head. Other nodes may have cached that one, so its name is
   * not reused.
   */
  private CompletableFuture<Commit> replaceLostHead() {
    Marker lost = state.getPublished();
    LOG.warn("Repairing {}", store.getLocation(lost.head()));
    isHeadLost = true;
    return HeadSubstitute.prepare(context, this)
        .thenCompose(
            substitute -> {
              var append = new HistoryUpdate.AppendFiles(substitute.files());
              return context
                  .runSmallTask(
                      () -> {
                        // Markers must be consecutive.
                        store.writeMarker(lost);
                        return IcebergLocation.hasMoved(store, substitute.parent());
                      })
                  .thenCompose(
                      hasMoved ->
                          context.writeCommit(
                              store,
                              table,
                              substitute.parent(),
                              hasMoved ? new HistoryUpdate.RelocateAndApply(append) : append));
            })
        .thenCompose(
            commit ->
                publishCommit(
                        commit,
                        new HistoryCommand.Publish(
                            table.id(),
                            commit.head().sequence(),
                            commit.headName(),
                            0,
                            lost.sequence()))
                    .thenApply(_ -> commit));
  }

  private CompletableFuture<?> loadReadableCommit(Marker marker) {
    return context
        .runSmallTask(
            () -> {
              String headName = store.readMarker(marker.sequence()).head();
              return new Commit(headName, store.readHead(headName));
            })
        .handle((commit, _) -> readable = commit);
  }

  private CompletableFuture<Commit> detectMove(Commit commit) {
    return context
        .runSmallTask(() -> IcebergLocation.hasMoved(store, commit.head()))
        .thenApply(
            hasMoved -> {
              needsRelocation |= hasMoved;
              return commit;
            });
  }

  /** Damage to old metadata must not stop the tiering of new changes. Its repair relocates too. */
  private CompletableFuture<?> relocateIceberg() {
    return commitUpdate(new HistoryUpdate.RelocateIceberg(), 0, Long.MAX_VALUE)
        .whenComplete(
            (_, failure) ->
                needsRelocation =
                    failure != null
                        && Throwables.getCausalChain(failure).stream()
                            .noneMatch(DamagedObjects::isDamage));
  }

  private CompletableFuture<Commit> restoreColumns(Commit commit) {
    TableInfo published = commit.head().table();
    return published.schema().getColumnCount() <= table.schema().getColumnCount()
        ? CompletableFuture.completedFuture(commit)
        : context
            .getController()
            .restoreColumns(published)
            .thenAccept(this::setTable)
            .thenApply(_ -> commit);
  }

  /**
   * After a forced recovery the controller may hold a commit that it never published, under the
   * sequence of one that the lost majority did publish. The marker wins then too.
   */
  private Optional<Marker> findNewerMarker(Marker published) {
    long sequence = store.findLatestSequence();
    if (sequence == 0 || sequence < published.sequence()) {
      return Optional.empty();
    }
    if (sequence > published.sequence()) {
      return Optional.of(store.readMarker(sequence));
    }
    Optional<Marker> stored = DamagedObjects.readIfIntact(store, () -> store.readMarker(sequence));
    if (stored.isEmpty()) {
      damagedSequence = sequence;
    }
    return stored.filter(marker -> !marker.head().equals(published.head()));
  }

  @CanIgnoreReturnValue
  private Empty registerName(TableInfo definition) {
    context.getService().getReader().getStore().registerName(definition.name(), definition.uuid());
    return Empty.INSTANCE;
  }

  /** Returns nothing if the head is lost. */
  private Optional<Commit> loadCommit(Marker marker, TableInfo definition, long nowMicros) {
    registerName(definition);
    if (marker.sequence() == 0) {
      return Optional.of(new Commit(marker.head(), Head.createEmpty(definition, nowMicros)));
    }
    Optional<Head> head = DamagedObjects.readIfIntact(store, () -> store.readHead(marker.head()));
    if (head.isEmpty()) {
      return Optional.empty();
    }
    var commit = new Commit(marker.head(), head.get());
    writeMarker(commit, marker);
    if (!store.hasMarker(1)) {
      // Earlier releases collected markers without this record.
      store.writeCollectionFence(marker.sequence());
    }
    return Optional.of(commit);
  }

  /** Commits at most {@code count} updates, so that accepted files do not wait for later ones. */
  private CompletableFuture<Empty> commitQueuedUpdates(int count) {
    if (count == 0 || context.isClosed()) {
      return CompletableFuture.completedFuture(Empty.INSTANCE);
    }
    QueuedUpdate next = queue.element();
    return commitUpdate(next.update(), 0, next.update().getMinStamp())
        .whenComplete(
            (_, failure) -> {
              if (failure == null) {
                queue.remove().result().complete(Empty.INSTANCE);
              } else if (isConflict(failure)) {
                queue.remove().result().completeExceptionally(failure);
              }
            })
        .thenCompose(_ -> commitQueuedUpdates(count - 1));
  }

  private CompletableFuture<Empty> commitUpdate(
      HistoryUpdate update, int fileCount, long minStamp) {
    TableInfo definition = table;
    Commit parent = requireNonNull(marked);
    // A head is found only under its own name. The old one stays, for a backup of older markers.
    CompletableFuture<?> registration =
        parent.head().table().name().equals(definition.name())
            ? CompletableFuture.completedFuture(Empty.INSTANCE)
            : context.runSmallTask(() -> registerName(definition));
    return registration
        .thenCompose(
            _ -> context.getDistributor().writeSuccessor(store, definition, parent, update))
        .thenCompose(
            commit -> {
              var publish =
                  new HistoryCommand.Publish(
                      table.id(), commit.head().sequence(), commit.headName(), fileCount, minStamp);
              if (context.isClosed() && update instanceof HistoryUpdate.AppendFiles append) {
                List<String> names = append.files().stream().map(ChangelogFile::name).toList();
                return context
                    .getSuccession()
                    .handOverCommit(
                        new HistoryCommand.PublishFiles(publish, parent.headName(), names));
              }
              return publishCommit(
                  commit,
                  update instanceof HistoryUpdate.ExpireHistory
                      ? new HistoryCommand.PublishExpiry(
                          publish, Retention.of(commit.head().table()).micros())
                      : publish);
            });
  }

  private CompletableFuture<Empty> publishCommit(Commit commit, HistoryCommand command) {
    return context
        .propose(command)
        .thenCompose(
            _ -> {
              Marker published = state.getPublished();
              return context.runSmallTask(() -> writeMarker(commit, published));
            })
        .whenComplete(
            (_, failure) -> {
              if (failure == null) {
                marked = commit;
              }
            });
  }

  @CanIgnoreReturnValue
  private Empty writeMarker(Commit commit, Marker marker) {
    checkState(
        marker.head().equals(commit.headName())
            && Arrays.equals(marker.tieredOffsets(), commit.head().tiered().offsets()),
        "head %s disagrees with the controller's commit %s",
        commit.headName(),
        marker.sequence());
    store.writeMarker(marker);
    return Empty.INSTANCE;
  }

  private static boolean isConflict(Throwable failure) {
    RpcException exception = RpcException.from(failure);
    return exception.getError() == RpcError.FAILED_PRECONDITION
        || exception.getError() == RpcError.INVALID_ARGUMENT
        || exception.getCause() instanceof CommitConflictException
        || exception.getCause() instanceof MissingFileException;
  }
}
