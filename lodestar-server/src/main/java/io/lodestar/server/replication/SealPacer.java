package io.lodestar.server.replication;

import io.lodestar.core.runtime.EventLoop;

/**
 * Decides when a shard's leaders turn their pending changes into entries. Every entry and every
 * frame has a fixed cost on three nodes, so each round delays the next in proportion to the groups
 * that it sealed. One busy group or a few writes never wait; many busy groups get fewer, larger
 * entries.
 */
final class SealPacer {
  private static final long MIN_DELAY_PER_GROUP_NANOS = 100_000;

  /** For writes that keep arriving. Those of one waiting client come at once, and gain nothing. */
  private static final long STEADY_DELAY_PER_GROUP_NANOS = 250_000;

  /** A disk read costs a third as much in a large batch. See journal/large-index.md. */
  private static final long DELAY_PER_READ_NANOS = 200_000;

  /** A write that needs a read waits for two rounds. */
  private static final long MAX_READ_DELAY_NANOS = 3_000_000;

  private static final long STEADY_ARRIVAL_NANOS = 1_000_000;
  private static final long MAX_DELAY_NANOS = 20_000_000;

  private final EventLoop loop;
  private final long loadedDelayNanos;
  private final Runnable onDue;
  private long dueNanos;
  private volatile boolean timerSet;
  private boolean hasRequest;
  private long firstRequestNanos;
  private long lastRequestNanos;

  /** Runs {@code onDue} when a pause that {@link #isDue} has reported ends. */
  SealPacer(EventLoop loop, long loadedDelayNanos, Runnable onDue) {
    this.loop = loop;
    this.loadedDelayNanos = loadedDelayNanos;
    this.onDue = onDue;
    dueNanos = loop.getNanoTime();
  }

  /** Notes that one more group has changes to seal. */
  void recordRequest() {
    lastRequestNanos = loop.getNanoTime();
    if (!hasRequest) {
      hasRequest = true;
      firstRequestNanos = lastRequestNanos;
    }
  }

  /** Thread-safe. */
  boolean isTimerSet() {
    return timerSet;
  }

  boolean isDue() {
    long delayNanos = dueNanos - loop.getNanoTime();
    if (delayNanos > 0 && !timerSet) {
      timerSet = true;
      loop.schedule(
          delayNanos,
          () -> {
            timerSet = false;
            onDue.run();
          });
    }
    return delayNanos <= 0;
  }

  /**
   * Starts the pause after a round. A long round trip makes it longer, since it costs less in
   * proportion.
   *
   * @param readCount the disk reads that writes have requested since the previous round
   */
  void recordRound(int groupCount, long readCount, long roundTripNanos) {
    long limitNanos = Math.min(Math.max(loadedDelayNanos, 2 * roundTripNanos), MAX_DELAY_NANOS);
    long groupDelayNanos =
        lastRequestNanos - firstRequestNanos > STEADY_ARRIVAL_NANOS
            ? STEADY_DELAY_PER_GROUP_NANOS
            : MIN_DELAY_PER_GROUP_NANOS;
    long delayNanos = (groupCount - 1) * Math.max(groupDelayNanos, roundTripNanos / 4);
    long readDelayNanos = Math.min((readCount - 1) * DELAY_PER_READ_NANOS, MAX_READ_DELAY_NANOS);
    hasRequest = false;
    dueNanos = loop.getNanoTime() + Math.min(Math.max(delayNanos, readDelayNanos), limitNanos);
  }
}
