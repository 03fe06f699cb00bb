package io.lodestar.bench.run;

import io.lodestar.bench.store.BucketOffsets;
import io.lodestar.bench.store.StoreTable;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Measures the age of the oldest change that is not in cold history yet, by comparing each bucket's
 * tiered offset with the end offsets that it had earlier.
 */
final class HistoryLagMonitor implements AutoCloseable {
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(2);

  private record Observation(long nanos, long[] endOffsets) {}

  private final List<StoreTable> tables;

  /** The observations whose changes are not all tiered, oldest first. */
  private final Deque<Observation> untiered = new ArrayDeque<>();

  private final Thread thread;

  HistoryLagMonitor(List<StoreTable> tables) {
    this.tables = tables;
    thread = Thread.ofPlatform().name("history-lag").daemon().unstarted(this::pollRepeatedly);
  }

  void start() {
    thread.start();
  }

  synchronized double getLagSeconds() {
    Observation oldest = untiered.peekFirst();
    return oldest == null ? 0 : (System.nanoTime() - oldest.nanos()) / 1e9;
  }

  private void pollRepeatedly() {
    long previousNanos = System.nanoTime();
    while (!Thread.currentThread().isInterrupted()) {
      try {
        Thread.sleep(POLL_INTERVAL);
        long nowNanos = System.nanoTime();
        // The new changes were written after the previous poll, so the lag is an upper bound.
        addObservation(
            previousNanos,
            tables.stream().flatMap(table -> table.getBucketOffsets().stream()).toList());
        previousNanos = nowNanos;
      } catch (InterruptedException e) {
        return;
      } catch (RuntimeException e) {
        // The store is unavailable. The lag grows meanwhile, and the clients report the errors.
      }
    }
  }

  private synchronized void addObservation(long nanos, List<BucketOffsets> buckets) {
    untiered.addLast(
        new Observation(nanos, buckets.stream().mapToLong(BucketOffsets::endOffset).toArray()));
    untiered.removeIf(
        observation ->
            IntStream.range(0, buckets.size())
                .allMatch(i -> buckets.get(i).tieredOffset() >= observation.endOffsets()[i]));
  }

  @Override
  public void close() {
    thread.interrupt();
  }
}
