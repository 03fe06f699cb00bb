package io.lodestar.server.history.commit;

import io.lodestar.server.concurrent.TokenBucket;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * Starts the commits that can wait, in the order of their requests and at an even rate. A commit
 * costs the same however little it adds, so a table that waits longer costs less. See
 * journal/many-tables.md.
 */
final class CommitScheduler {
  /** Starts a table's next step, if it still has one. */
  interface Step extends Supplier<CompletableFuture<?>> {}

  private static final int MIN_STARTS_PER_TICK = 100;

  private static final int MAX_BURST_COUNT = 16;
  private static final long POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(25);

  private final LeaderContext context;
  private final int cycleSeconds;
  private final int maxActiveCount;
  private final TokenBucket starts;
  private final SequencedSet<Step> waiting = new LinkedHashSet<>();
  private int activeCount;
  private boolean isPollScheduled;

  /** Every table gets a turn within {@code cycleSeconds}, if {@code maxActiveCount} allows it. */
  CommitScheduler(LeaderContext context, int cycleSeconds, int maxActiveCount) {
    this.maxActiveCount = maxActiveCount;
    this.cycleSeconds = cycleSeconds;
    this.context = context;
    starts = new TokenBucket(context.getLoop());
  }

  /** Runs {@code step} now or when its turn comes. A step that is waiting keeps its position. */
  void submitStep(Step step) {
    waiting.add(step);
    if (!isPollScheduled) {
      startSteps();
    }
  }

  private void startSteps() {
    starts.refill(
        Math.max(
            MIN_STARTS_PER_TICK * 1e9 / (double) context.getService().getTickNanos(),
            (double) context.getController().getMetadata().tables().size() / cycleSeconds),
        MAX_BURST_COUNT);
    while (!waiting.isEmpty() && starts.hasTokens() && activeCount < maxActiveCount) {
      starts.takeTokens(1);
      activeCount++;
      waiting.removeFirst().get().whenComplete((_, _) -> activeCount--);
    }
    if (!waiting.isEmpty()) {
      isPollScheduled = true;
      context
          .getLoop()
          .schedule(
              POLL_INTERVAL_NANOS,
              () -> {
                isPollScheduled = false;
                if (!context.isClosed()) {
                  startSteps();
                }
              });
    }
  }
}
