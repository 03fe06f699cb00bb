package io.lodestar.server.history.maintenance;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Multiset;
import io.lodestar.core.rpc.RpcException;
import io.lodestar.history.maintenance.CompactionPolicy;
import io.lodestar.history.metadata.Head;
import io.lodestar.history.restore.CopyPlanner;
import io.lodestar.server.concurrent.Backoff;
import io.lodestar.server.history.commit.LeaderContext;
import io.lodestar.server.history.commit.TablePublisher;
import io.lodestar.server.history.commit.TaskDispatcher;
import org.jspecify.annotations.Nullable;

/** Copies the older bases that a restored table borrows, on the controller's leader. */
final class BaseCopier {
  private final LeaderContext context;
  private final TablePublisher publisher;
  private final TaskDispatcher dispatcher;
  private final Multiset<Long> jobStamps;
  private final Backoff backoff;
  private boolean busy;
  private int failureCount;
  private @Nullable String error;

  /**
   * {@code jobStamps} has the stamps of the jobs in progress, whose files must not be collected.
   */
  BaseCopier(
      LeaderContext context,
      TablePublisher publisher,
      TaskDispatcher dispatcher,
      Multiset<Long> jobStamps) {
    this.context = context;
    this.publisher = publisher;
    this.dispatcher = dispatcher;
    this.jobStamps = jobStamps;
    backoff =
        new Backoff(
            context.getLoop(),
            "Copying bases of table '" + publisher.getTable().name() + "'",
            context.getService().getTickNanos());
  }

  /** Returns why the last copy failed, or null. */
  @Nullable String findError() {
    return error;
  }

  void poll(Head head) {
    if (busy
        || backoff.isWaiting()
        || head.basePages().values().stream().allMatch(page -> page.borrowedByteCount() == 0)) {
      return;
    }
    busy = true;
    long stamp = head.sequence();
    jobStamps.add(stamp);
    int skippedPageCount = failureCount;
    var planner =
        new CopyPlanner(
            publisher.getStore(),
            head,
            stamp,
            dispatcher.getMaxBytesPerSecond(CompactionPolicy.MIN_BYTES_PER_SECOND));
    context
        .runBlocking(() -> requireNonNull(planner.planOldBases(skippedPageCount)))
        .thenCompose(step -> dispatcher.runStep(step, dispatcher.countBackgroundWorkers()))
        .thenCompose(publisher::submitUpdate)
        .whenComplete(
            (_, failure) -> {
              busy = false;
              jobStamps.remove(stamp);
              backoff.recordOutcome(failure);
              error = failure == null ? null : RpcException.from(failure).getMessage();
              failureCount += failure == null ? 0 : 1;
            });
  }
}
