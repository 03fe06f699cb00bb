package io.lodestar.bench.store;

import java.time.Duration;
import java.util.function.Consumer;

/** An open read of a table's changes, used by one thread. */
public interface ChangeStream extends AutoCloseable {
  /** Waits up to {@code timeout} for changes and passes on those that have arrived. */
  void pollChanges(Duration timeout, Consumer<Change> consumer) throws InterruptedException;

  /** As {@link #pollChanges}, but the changes may go to the empty {@code batch} instead. */
  default void pollDigests(Duration timeout, Consumer<Change> consumer, DigestBatch batch)
      throws InterruptedException {
    pollChanges(timeout, consumer);
  }

  @Override
  void close();
}
