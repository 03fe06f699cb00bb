package io.lodestar.server.history;

import io.lodestar.history.commit.Commit;
import io.lodestar.history.maintenance.CollectionTask;
import io.lodestar.history.metadata.ObjectNames;
import io.lodestar.server.concurrent.Backoff;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;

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
 * then repeated.
 */
final class CollectionCycle {
  private sealed interface Phase {}

  private record Idle(long collectedSequence, List<String> pinnedHeads) implements Phase {}

  private record AwaitingWriters(long fence, long sinceNanos) implements Phase {}

  private record AwaitingPublication(long fence) implements Phase {}

  private record AwaitingReaders(long fence, String head, long sequence, long sinceNanos)
      implements Phase {}

  private record Working() implements Phase {}

  private final LeaderContext context;
  private final TablePublisher publisher;
  private final TableMaintenance maintenance;
  private final TaskDispatcher dispatcher;
  private final Backoff backoff;
  private Phase phase = new Idle(1, List.of());

  CollectionCycle(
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

  void poll() {
    Commit commit = publisher.findMarkedCommit();
    if (commit == null || backoff.isWaiting()) {
      return;
    }
    long sequence = commit.head().sequence();
    long now = context.getLoop().getNanoTime();
    long lifetimeNanos = context.getOptions().planLifetime().toNanos();
    UUID tableUuid = publisher.getTable().uuid();
    List<String> pinnedHeads = context.getState().getRestores().listPinnedHeads(tableUuid);
    switch (phase) {
      case Idle idle
          when sequence > idle.collectedSequence()
              || !pinnedHeads.containsAll(idle.pinnedHeads()) ->
          phase = new AwaitingWriters(sequence, now);
      case AwaitingWriters waiting
          when now - waiting.sinceNanos() >= lifetimeNanos / 4
              && !maintenance.hasJobBefore(waiting.fence()) ->
          runStep(
              context.propose(
                  new HistoryCommand.RaiseFence(publisher.getTable().id(), waiting.fence())),
              new AwaitingPublication(waiting.fence()));
      case AwaitingPublication waiting when !hasAcceptedFileBefore(waiting.fence()) ->
          phase = new AwaitingReaders(waiting.fence(), commit.headName(), sequence, now);
      case AwaitingReaders waiting
          when now - waiting.sinceNanos() >= lifetimeNanos
              && !maintenance.hasJobBefore(waiting.sequence()) ->
          runStep(
              dispatcher.submitTask(
                  new CollectionTask(tableUuid, waiting.head(), waiting.fence(), pinnedHeads)),
              new Idle(waiting.fence(), pinnedHeads));
      default -> {}
    }
  }

  /** Enters {@code next} when {@code step} succeeds, and repeats the current phase if it fails. */
  private void runStep(CompletableFuture<?> step, Phase next) {
    Phase previous = phase;
    phase = new Working();
    step.whenComplete(
        (_, failure) -> {
          phase = failure == null ? next : previous;
          backoff.recordOutcome(failure);
        });
  }

  private boolean hasAcceptedFileBefore(long fence) {
    return publisher.getState().getAcceptedFiles().stream()
        .anyMatch(file -> ObjectNames.parseStamp(file.name()) < fence);
  }
}
