package io.lodestar.server.history.maintenance;

import com.google.common.collect.Multiset;
import io.lodestar.history.Retention;
import io.lodestar.history.commit.HistoryUpdate;
import io.lodestar.history.maintenance.ErasurePolicy;
import io.lodestar.history.maintenance.PastBaseTask;
import io.lodestar.history.metadata.Base;
import io.lodestar.history.metadata.Head;
import io.lodestar.server.concurrent.Backoff;
import io.lodestar.server.concurrent.Futures;
import io.lodestar.server.history.commit.LeaderContext;
import io.lodestar.server.history.commit.TablePublisher;
import io.lodestar.server.history.commit.TaskDispatcher;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Writes and commits the bases that {@link ErasurePolicy} chooses, on the controller's leader. */
final class PastBaseWriter {
  /** A round without a result is repeated after this fraction of the erasure time. */
  private static final int RETRIES_PER_ERASURE_TIME = 64;

  private final LeaderContext context;
  private final TablePublisher publisher;
  private final TaskDispatcher dispatcher;
  private final Multiset<Long> jobStamps;
  private final Backoff backoff;
  private boolean busy;
  private long notBeforeNanos;

  /**
   * {@code jobStamps} has the stamps of the jobs in progress, whose files must not be collected.
   */
  PastBaseWriter(
      LeaderContext context,
      TablePublisher publisher,
      TaskDispatcher dispatcher,
      Multiset<Long> jobStamps) {
    this.context = context;
    this.publisher = publisher;
    this.dispatcher = dispatcher;
    this.jobStamps = jobStamps;
    notBeforeNanos = context.getLoop().getNanoTime();
    backoff =
        new Backoff(
            context.getLoop(),
            "Writing bases for the erasure of table '" + publisher.getTable().name() + "'",
            context.getService().getTickNanos());
  }

  void poll(Head head, Retention retention, Retention.Cutoff cutoff) {
    if (busy
        || backoff.isWaiting()
        || context.getLoop().getNanoTime() - notBeforeNanos < 0
        || !ErasurePolicy.isDue(head, retention, cutoff)) {
      return;
    }
    busy = true;
    jobStamps.add(head.sequence());
    int maxTaskCount = dispatcher.countBackgroundWorkers();
    context
        .runBlocking(
            () ->
                ErasurePolicy.selectBases(
                    publisher.getStore(), head, retention, cutoff, maxTaskCount))
        .thenCompose(
            tasks ->
                Futures.collectAll(
                    tasks.stream().map(targets -> writeBases(head, targets)).toList()))
        .whenComplete(
            (baseCounts, failure) -> {
              busy = false;
              jobStamps.remove(head.sequence());
              backoff.recordOutcome(failure);
              if (failure == null && baseCounts.stream().allMatch(count -> count == 0)) {
                notBeforeNanos =
                    context.getLoop().getNanoTime()
                        + TimeUnit.MICROSECONDS.toNanos(retention.erasureMicros())
                            / RETRIES_PER_ERASURE_TIME;
              }
            });
  }

  /** Returns the number of new bases. */
  private CompletableFuture<Integer> writeBases(Head head, List<Base> targets) {
    long targetFileBytes = context.getOptions().targetFileBytes();
    return dispatcher
        .submitTask(new PastBaseTask(head.table(), head.sequence(), targets, targetFileBytes))
        .thenCompose(
            result ->
                result.bases().isEmpty()
                    ? CompletableFuture.completedFuture(0)
                    : publisher
                        .submitUpdate(new HistoryUpdate.InsertBases(result.bases()))
                        .thenApply(_ -> result.bases().size()));
  }
}
