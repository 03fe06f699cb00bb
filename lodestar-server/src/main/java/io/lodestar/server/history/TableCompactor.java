package io.lodestar.server.history;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import io.lodestar.history.ChangelogFileWriter;
import io.lodestar.history.commit.HistoryUpdate;
import io.lodestar.history.maintenance.CompactionLayout;
import io.lodestar.history.maintenance.CompactionPolicy;
import io.lodestar.history.maintenance.CompactionTask;
import io.lodestar.history.metadata.ChangelogFile;
import io.lodestar.history.metadata.Compaction;
import io.lodestar.history.metadata.Head;
import io.lodestar.history.metadata.Segment;
import io.lodestar.server.concurrent.Backoff;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Starts one table's compactions, and runs those that its head records. A compaction that an
 * earlier leader started gets the same tasks again, and the finished ones return their stored
 * results.
 */
final class TableCompactor {
  /** A compaction that keeps failing is aborted, because it holds up collection and retention. */
  private static final int MAX_ATTEMPT_COUNT = 3;

  /** The state of one input level. */
  private static final class Level {
    final Backoff backoff;
    boolean busy;
    int failureCount;

    Level(Backoff backoff) {
      this.backoff = backoff;
    }

    boolean isReady() {
      return !busy && !backoff.isWaiting();
    }
  }

  private final LeaderContext context;
  private final TablePublisher publisher;
  private final TaskDispatcher dispatcher;
  private final Map<Integer, Level> levels = new HashMap<>();
  private boolean starting;

  TableCompactor(LeaderContext context, TablePublisher publisher, TaskDispatcher dispatcher) {
    this.context = context;
    this.publisher = publisher;
    this.dispatcher = dispatcher;
  }

  void poll(Head head) {
    runCompactions(head);
    if (starting) {
      return;
    }
    List<Compaction> due =
        CompactionPolicy.selectCompactions(head, context.getOptions(), context.getTimeMicros())
            .stream()
            .filter(compaction -> getLevel(compaction).isReady())
            .toList();
    if (!due.isEmpty()) {
      starting = true;
      publisher
          .submitUpdate(new HistoryUpdate.StartCompactions(due))
          .thenRun(() -> runCompactions(requireNonNull(publisher.findLastMarkedHead())))
          .whenComplete((_, _) -> starting = false);
    }
  }

  private void runCompactions(Head head) {
    for (Compaction compaction : head.compactions()) {
      Level level = getLevel(compaction);
      if (!level.isReady()) {
        continue;
      }
      level.busy = true;
      runTasks(head, compaction)
          .thenCompose(
              files ->
                  publisher.submitUpdate(
                      new HistoryUpdate.ReplaceSegments(compaction.segments(), files)))
          .whenComplete(
              (_, failure) -> {
                level.backoff.recordOutcome(failure);
                level.failureCount = failure == null ? 0 : level.failureCount + 1;
                if (level.failureCount < MAX_ATTEMPT_COUNT) {
                  level.busy = false;
                } else {
                  level.failureCount = 0;
                  publisher
                      .submitUpdate(new HistoryUpdate.AbortCompaction(compaction))
                      .whenComplete((_, _) -> level.busy = false);
                }
              });
    }
  }

  private CompletableFuture<List<ChangelogFile>> runTasks(Head head, Compaction compaction) {
    List<Segment> segments = compaction.segments();
    long targetFileBytes = context.getOptions().targetFileBytes();
    return context
        .runBlocking(
            () -> CompactionLayout.planFiles(publisher.getStore(), segments, targetFileBytes))
        .thenCompose(
            plannedFiles -> {
              // Tiered files accumulate fastest, so the other levels leave them most of the nodes.
              int workerCount =
                  Math.ceilDiv(dispatcher.countWorkers(), segments.getFirst().compacted() ? 4 : 1);
              int concurrentCount = Math.clamp(workerCount, 1, plannedFiles.size());
              long maxBytesPerSecond =
                  dispatcher.hasDedicatedWorkers()
                      ? ChangelogFileWriter.NO_RATE_LIMIT
                      : CompactionPolicy.getMaxBytesPerSecond(segments, concurrentCount);
              return dispatcher.submitTasks(
                  Lists.transform(
                      plannedFiles,
                      ranges ->
                          new CompactionTask(
                              head.table(), compaction.stamp(), ranges, maxBytesPerSecond)),
                  concurrentCount);
            })
        .thenApply(results -> results.stream().flatMap(result -> result.files().stream()).toList());
  }

  private Level getLevel(Compaction compaction) {
    return levels.computeIfAbsent(
        CompactionPolicy.getInputLevel(compaction),
        _ ->
            new Level(
                new Backoff(
                    context.getLoop(),
                    "Compaction of table '" + publisher.getTable().name() + "'",
                    context.getService().getTickNanos())));
  }
}
