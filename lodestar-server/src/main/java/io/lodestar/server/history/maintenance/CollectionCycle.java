package io.lodestar.server.history.maintenance;

import static java.util.Objects.requireNonNull;

import io.lodestar.core.admin.TableMetadata;
import io.lodestar.core.rpc.Empty;
import io.lodestar.history.Retention;
import io.lodestar.history.commit.Commit;
import io.lodestar.history.maintenance.CollectionTask;
import io.lodestar.history.maintenance.ErasurePolicy;
import io.lodestar.history.metadata.FileRange;
import io.lodestar.history.metadata.Head;
import io.lodestar.history.metadata.ObjectNames;
import io.lodestar.history.metadata.Segment;
import io.lodestar.server.concurrent.Backoff;
import io.lodestar.server.history.commit.LeaderContext;
import io.lodestar.server.history.commit.TablePublisher;
import io.lodestar.server.history.commit.TaskDispatcher;
import io.lodestar.server.history.state.CollectionProgress;
import io.lodestar.server.history.state.CollectionProgress.Phase;
import io.lodestar.server.history.state.HistoryCommand;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Decides when one table's unreferenced objects can be deleted.
 *
 * <ol>
 *   <li>Note the current sequence, and let the writers that hold older stamps finish.
 *   <li>Raise the fence to it. No object with an older stamp is accepted any more.
 *   <li>Once those that were accepted are published, note the head. Whatever is stamped below the
 *       fence and unreachable from this head is unreachable from all later ones.
 *   <li>Wait until the plans and jobs that use earlier heads have ended, and collect all but what
 *       restores have pinned.
 * </ol>
 *
 * Only the waits depend on a clock, and a wait that is too short fails a read or a job, which is
 * then repeated. They are measured in the controller's age, so a new leader continues them.
 */
public final class CollectionCycle {
  /**
   * A collection that still fails after this many plan lifetimes starts again, from a newer head.
   */
  private static final int MAX_LIFETIME_COUNT = 4;

  private final LeaderContext context;
  private final TablePublisher publisher;
  private final TableMaintenance maintenance;
  private final TaskDispatcher dispatcher;
  private final Backoff backoff;
  private boolean busy;

  public CollectionCycle(
      LeaderContext context,
      TablePublisher publisher,
      TableMaintenance maintenance,
      TaskDispatcher dispatcher) {
    this.context = context;
    this.publisher = publisher;
    this.maintenance = maintenance;
    this.dispatcher = dispatcher;
    backoff =
        new Backoff(
            context.getLoop(),
            "File collection of table '" + publisher.getTable().name() + "'",
            context.getService().getTickNanos());
  }

  public void poll() {
    Commit commit = publisher.findCollectableCommit();
    if (commit == null || busy || backoff.isWaiting()) {
      return;
    }
    long sequence = commit.head().sequence();
    CollectionProgress progress = publisher.getState().getCollection();
    long fence = progress.fence();
    List<String> pinnedHeads =
        context.getState().getRestores().listPinnedHeads(publisher.getTable().uuid());
    switch (progress.phase()) {
      case IDLE -> {
        if (sequence > fence
            || !pinnedHeads.containsAll(progress.pinnedHeads())
            || isDueForErasure(progress)) {
          runStep(
              enterPhase(
                  Phase.AWAITING_WRITERS,
                  sequence,
                  null,
                  List.of(),
                  findOldestTimestamp(commit.head())));
        }
      }
      case AWAITING_WRITERS -> {
        if (countElapsedLifetimes(progress) < 0.25
            || maintenance.hasJobBefore(commit.head(), fence)) {
          return;
        }
        if (publisher.getState().getFence() < fence) {
          runStep(context.propose(new HistoryCommand.RaiseFence(publisher.getTable().id(), fence)));
        } else if (!hasAcceptedFileBefore(fence)) {
          runStep(enterPhase(Phase.AWAITING_READERS, fence, commit.headName(), List.of(), 0));
        }
      }
      case AWAITING_READERS -> {
        String head = requireNonNull(progress.head());
        if (countElapsedLifetimes(progress) >= 1
            && !maintenance.hasJobBefore(commit.head(), ObjectNames.parseStamp(head))) {
          runStep(
              collectGarbage(
                  progress,
                  new CollectionTask(publisher.getTable().uuid(), head, fence, pinnedHeads)));
        }
      }
    }
  }

  /** A late upload or the end of another cluster's pin leaves garbage without a commit. */
  private boolean isDueForErasure(CollectionProgress progress) {
    Retention retention = Retention.of(publisher.getTable());
    return retention.isErased()
        && context.getController().getAgeMicros() - progress.startAgeMicros()
            >= retention.erasureMicros() / 8;
  }

  /**
   * Returns a time before which neither {@code head} nor an accepted file has a replaced value or a
   * dropped column, or 0.
   */
  private long findOldestTimestamp(Head head) {
    TableMetadata table = context.getController().getMetadata().tables().get(head.table().id());
    if (table == null
        || table.info().schema().getVersion() > head.table().schema().getVersion()
        || ErasurePolicy.hasDroppedColumn(head)) {
      return 0;
    }
    return LongStream.concat(
            head.segments().stream().mapToLong(Segment::minTimestamp),
            publisher.getState().getAcceptedFiles().stream()
                .flatMap(file -> file.ranges().stream())
                .mapToLong(FileRange::minTimestamp))
        .reduce(context.getTimeMicros(), Math::min);
  }

  private CompletableFuture<Empty> collectGarbage(
      CollectionProgress progress, CollectionTask task) {
    return dispatcher
        .submitTask(task)
        .thenCompose(
            result ->
                enterPhase(
                    Phase.IDLE,
                    task.fence(),
                    null,
                    task.pinnedHeads(),
                    result.keptGarbage() ? 0 : Long.MAX_VALUE))
        .exceptionallyCompose(
            failure ->
                countElapsedLifetimes(progress) < MAX_LIFETIME_COUNT
                    ? CompletableFuture.failedFuture(failure)
                    : enterPhase(Phase.AWAITING_WRITERS, task.fence(), null, List.of(), 0));
  }

  private double countElapsedLifetimes(CollectionProgress progress) {
    return (double) (context.getController().getAgeMicros() - progress.startAgeMicros())
        / (double) TimeUnit.MICROSECONDS.convert(context.getOptions().planLifetime());
  }

  private CompletableFuture<Empty> enterPhase(
      Phase phase,
      long fence,
      @Nullable String head,
      List<String> pinnedHeads,
      long maxErasedMicros) {
    var progress =
        new CollectionProgress(
            phase,
            fence,
            head,
            context.getController().getAgeMicros(),
            pinnedHeads,
            maxErasedMicros);
    return context.propose(
        new HistoryCommand.AdvanceCollection(publisher.getTable().id(), progress));
  }

  private void runStep(CompletableFuture<?> step) {
    busy = true;
    step.whenComplete(
        (_, failure) -> {
          busy = false;
          backoff.recordOutcome(failure);
        });
  }

  private boolean hasAcceptedFileBefore(long fence) {
    return publisher.getState().getAcceptedFiles().stream()
        .anyMatch(file -> ObjectNames.parseStamp(file.name()) < fence);
  }
}
