package io.lodestar.server.history.maintenance;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import io.lodestar.core.rpc.RpcException;
import io.lodestar.history.commit.HistoryUpdate;
import io.lodestar.history.maintenance.CompactionLayout;
import io.lodestar.history.maintenance.CompactionPolicy;
import io.lodestar.history.maintenance.CompactionTask;
import io.lodestar.history.maintenance.MaintenanceTask;
import io.lodestar.history.metadata.Compaction;
import io.lodestar.history.metadata.Head;
import io.lodestar.history.metadata.Segment;
import io.lodestar.history.restore.CopyPlanner;
import io.lodestar.server.concurrent.Backoff;
import io.lodestar.server.history.commit.LeaderContext;
import io.lodestar.server.history.commit.TablePublisher;
import io.lodestar.server.history.commit.TaskDispatcher;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Starts one table's compactions, and runs those that its head records. A compaction that an
 * earlier leader started gets the same tasks again, and the finished ones return their stored
 * results. The segments that a restored table borrows are copied in the same way.
 */
final class TableCompactor {
  /** A compaction that keeps failing is aborted, because it holds up collection and retention. */
  private static final int MAX_ATTEMPT_COUNT = 3;

  /** The state of one input level. */
  private static final class Level {
    final Backoff backoff;
    boolean busy;
    int failureCount;
    int abortCount;
    @Nullable String error;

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

  /** Returns why the copy of a borrowed segment was aborted, or null after a success. */
  @Nullable String findCopyError() {
    return getLevel(CompactionPolicy.BORROWED_LEVEL).error;
  }

  void poll(Head head) {
    runCompactions(head);
    if (starting) {
      return;
    }
    List<Compaction> due =
        new ArrayList<>(
            CompactionPolicy.selectCompactions(
                head, context.getOptions(), context.getTimeMicros()));
    Level copies = getLevel(CompactionPolicy.BORROWED_LEVEL);
    Compaction copy = CopyPlanner.selectSegment(head, copies.abortCount);
    if (copy == null) {
      copies.error = null;
    } else if (head.compactions().stream().noneMatch(started -> getLevel(started).equals(copies))) {
      due.add(copy);
    }
    due.removeIf(compaction -> !getLevel(compaction).isReady());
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
      (compaction.segments().getFirst().borrowsFiles()
              ? copySegment(head, compaction)
              : compactSegments(head, compaction))
          .thenCompose(publisher::submitUpdate)
          .whenComplete(
              (_, failure) -> {
                level.backoff.recordOutcome(failure);
                if (failure == null) {
                  level.error = null;
                }
                level.failureCount = failure == null ? 0 : level.failureCount + 1;
                if (level.failureCount < MAX_ATTEMPT_COUNT) {
                  level.busy = false;
                } else {
                  level.failureCount = 0;
                  level.abortCount++;
                  level.error = RpcException.from(requireNonNull(failure)).getMessage();
                  publisher
                      .submitUpdate(new HistoryUpdate.AbortCompaction(compaction))
                      .whenComplete((_, _) -> level.busy = false);
                }
              });
    }
  }

  private CompletableFuture<HistoryUpdate> copySegment(Head head, Compaction compaction) {
    var planner =
        new CopyPlanner(
            publisher.getStore(),
            head,
            compaction.stamp(),
            dispatcher.getMaxBytesPerSecond(CompactionPolicy.MIN_BYTES_PER_SECOND));
    return context
        .runBlocking(() -> planner.planSegment(compaction.segments().getFirst()))
        .thenCompose(step -> dispatcher.runStep(step, dispatcher.countBackgroundWorkers()));
  }

  private CompletableFuture<HistoryUpdate> compactSegments(Head head, Compaction compaction) {
    List<Segment> segments = compaction.segments();
    long targetFileBytes = context.getOptions().targetFileBytes();
    return context
        .runBlocking(
            () -> CompactionLayout.planFiles(publisher.getStore(), segments, targetFileBytes))
        .thenCompose(
            plannedFiles -> {
              // Tiered files accumulate fastest, so the other levels leave them most of the nodes.
              int workerCount =
                  segments.getFirst().compacted()
                      ? dispatcher.countBackgroundWorkers()
                      : dispatcher.countWorkers();
              int concurrentCount = Math.clamp(workerCount, 1, plannedFiles.size());
              long maxBytesPerSecond =
                  dispatcher.getMaxBytesPerSecond(
                      CompactionPolicy.getMaxBytesPerSecond(segments, concurrentCount));
              return dispatcher.submitTasks(
                  Lists.transform(
                      plannedFiles,
                      ranges ->
                          new CompactionTask(
                              head.table(), compaction.stamp(), ranges, maxBytesPerSecond)),
                  concurrentCount);
            })
        .thenApply(
            results ->
                new HistoryUpdate.ReplaceSegments(
                    segments, MaintenanceTask.Result.listFiles(results)));
  }

  private Level getLevel(Compaction compaction) {
    return getLevel(CompactionPolicy.getInputLevel(compaction));
  }

  private Level getLevel(int inputLevel) {
    String workName =
        inputLevel == CompactionPolicy.BORROWED_LEVEL ? "Copying history" : "Compaction";
    return levels.computeIfAbsent(
        inputLevel,
        _ ->
            new Level(
                new Backoff(
                    context.getLoop(),
                    workName + " of table '" + publisher.getTable().name() + "'",
                    context.getService().getTickNanos())));
  }
}
