package io.lodestar.bench.store;

import java.time.Duration;
import java.util.function.Consumer;
import java.util.function.IntPredicate;

/** An open read of a table's changes, used by one thread. */
public interface ChangeStream extends AutoCloseable {
  /** Waits up to {@code timeout} for changes and passes on those that have arrived. */
  void pollChanges(Duration timeout, Consumer<Change> consumer) throws InterruptedException;

  /** As {@link #pollChanges}, but skips the changes of the buckets that {@code filter} rejects. */
  default void pollBuckets(Duration timeout, IntPredicate filter, Consumer<Change> consumer)
      throws InterruptedException {
    pollChanges(
        timeout,
        change -> {
          if (filter.test(change.getBucket())) {
            consumer.accept(change);
          }
        });
  }

  /** As {@link #pollChanges}, but the changes may go to the empty {@code batch} instead. */
  default void pollDigests(Duration timeout, Consumer<Change> consumer, DigestBatch batch)
      throws InterruptedException {
    pollChanges(timeout, consumer);
  }

  @Override
  void close();
}
