package io.lodestar.server.history.commit;

import io.lodestar.core.runtime.Environment;
import io.lodestar.history.blob.BlobStore;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Runs tasks of a few blob requests each. A few run on a pool of ordinary priority. Many tables
 * need dozens in flight, and those run at the lowest priority, where they cannot starve the event
 * loops of a small node. Thread-safe.
 */
public final class OverflowExecutor implements Executor {
  private static final int MAX_PRIMARY_COUNT = 2;
  private static final int OVERFLOW_THREAD_COUNT = 64;

  private final Executor primary;
  private final Executor overflow;
  private final AtomicInteger primaryCount = new AtomicInteger();

  public OverflowExecutor(Executor primary, Environment environment, String overflowName) {
    this.primary = primary;
    overflow = environment.newLowestPriorityExecutor(overflowName, OVERFLOW_THREAD_COUNT);
  }

  @Override
  public void execute(Runnable task) {
    if (primaryCount.getAndUpdate(count -> Math.min(count + 1, MAX_PRIMARY_COUNT))
        == MAX_PRIMARY_COUNT) {
      overflow.execute(() -> BlobStore.runWithoutOverlap(task));
      return;
    }
    primary.execute(
        () -> {
          try {
            task.run();
          } finally {
            primaryCount.decrementAndGet();
          }
        });
  }
}
