package io.lodestar.server.tiering;

import io.lodestar.core.runtime.EventLoop;
import io.lodestar.server.concurrent.TokenBucket;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.concurrent.TimeUnit;

/**
 * Decides when a node's small rounds start. Such a round and its commit cost the same however
 * little they add, so with many tables each gets fewer. See journal/many-tables.md.
 *
 * <p>The period is then the longest one divided by a power of two, and each table has a fixed phase
 * in it. So all nodes tier a table together, and one commit takes their files.
 */
final class RoundSchedule {
  /** Up to this many active tables, the period is the tiering interval. */
  static final int MAX_ROUNDS_PER_INTERVAL = 600;

  /** Leaves two of P4's five minutes to the commit and to failovers. */
  static final long MAX_PERIOD_NANOS = TimeUnit.SECONDS.toNanos(180);

  /** How much faster than their average rate the rounds that are overdue may start. */
  private static final double CATCH_UP_FACTOR = 1.5;

  private final EventLoop loop;
  private final long intervalNanos;
  private final long tickNanos;
  private final TokenBucket starts;

  /** 0 while the interval applies. */
  private long periodNanos;

  private double roundsPerNanosecond;
  private int startCountInTick;

  RoundSchedule(EventLoop loop, long intervalNanos, long tickNanos) {
    this.loop = loop;
    this.intervalNanos = intervalNanos;
    this.tickNanos = tickNanos;
    starts = new TokenBucket(loop);
  }

  /**
   * {@code activeCount} is the number of tables with changes in the last {@link #MAX_PERIOD_NANOS}.
   */
  void startTick(long activeCount) {
    roundsPerNanosecond = MAX_ROUNDS_PER_INTERVAL / (double) intervalNanos;
    periodNanos = 0;
    if (activeCount > MAX_ROUNDS_PER_INTERVAL) {
      periodNanos = MAX_PERIOD_NANOS;
      while ((double) periodNanos / 2 * roundsPerNanosecond >= (double) activeCount) {
        periodNanos /= 2;
      }
      roundsPerNanosecond = CATCH_UP_FACTOR * (double) activeCount / (double) periodNanos;
    }
    starts.refill(roundsPerNanosecond * 1e9, 2 * roundsPerNanosecond * (double) tickNanos);
    startCountInTick = 0;
  }

  /**
   * Returns whether the table's phase has come in the last {@code waitedNanos}. The wall clock only
   * aligns the nodes: a whole period always has a phase.
   */
  boolean hasPhasePassed(int tableId, long waitedNanos) {
    long phaseNanos = Math.floorMod(HashCommon.murmurHash3((long) tableId), MAX_PERIOD_NANOS);
    return periodNanos == 0
        || Math.floorMod(
                TimeUnit.MICROSECONDS.toNanos(loop.getCurrentTimeMicros()) - phaseNanos,
                periodNanos)
            < waitedNanos;
  }

  boolean mayStartRound() {
    return starts.hasTokens();
  }

  /** Counts a round, and returns the delay that spreads it over the tick with the others. */
  long reserveRound() {
    starts.takeTokens(1);
    return (long) (startCountInTick++ / roundsPerNanosecond);
  }
}
