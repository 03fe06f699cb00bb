package io.lodestar.server.stream;

import it.unimi.dsi.fastutil.longs.LongArrayFIFOQueue;
import java.util.concurrent.TimeUnit;

/**
 * Limits what one subscriber is sent while it is behind. Dozens of connections that send as fast as
 * TCP allows congest a link until requests time out and the readers fall further behind.
 *
 * <p>A subscriber gets a multiple of the changes that its lagging buckets receive, its speed, and
 * an extra byte rate. Both fall when blocks are acknowledged late. The speed stays above 1, because
 * another sender may be the cause, and a reader that lost ground would be overtaken by retention.
 */
final class CatchUpPacer {
  private static final long MAX_CHANGE_ALLOWANCE = 32_768;

  private static final double MAX_SPEED = 1.25;
  private static final double MIN_SPEED = 1.1;
  private static final double SPEED_GAIN_PER_SECOND = 0.04;

  // Extra rates, in bytes per second.
  private static final double MIN_RATE = 16 << 10;
  private static final double INITIAL_RATE = 1 << 20;
  private static final double MAX_RATE = 2L << 30;
  private static final double RATE_GAIN_PER_SECOND = 64 << 10;

  /** The unused extra rate of this long may be sent at once. */
  private static final double BURST_SECONDS = 0.05;

  // The time in which the extra rate grows by a factor of e, without and with recent congestion.
  private static final double FAST_GROWTH_SECONDS = 0.5;
  private static final double SLOW_GROWTH_SECONDS = 5;

  /** Congestion is recent for this long, and a rate that is unused for this long is forgotten. */
  private static final long MEMORY_NANOS = TimeUnit.SECONDS.toNanos(5);

  // Delays above that of the fastest block. Only a lasting one is a queue, and not a burst.
  private static final long QUEUE_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(25);
  private static final long QUEUE_DURATION_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final long LOSS_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  private static final int MAX_TRACKED_BLOCK_COUNT = 256;

  /** For each unacknowledged block: the connection's byte count after it, then its send time. */
  private final LongArrayFIFOQueue sentBlocks = new LongArrayFIFOQueue();

  private double speed = MAX_SPEED;
  private double changeAllowance;
  private double rate = INITIAL_RATE;
  private double byteAllowance = INITIAL_RATE * BURST_SECONDS;

  /** The bytes since the last acknowledgment for which the extra rate was the limit. */
  private long limitedByteCount;

  private long minDelayNanos = Long.MAX_VALUE;
  private boolean isDelayed;
  private long firstDelayedNanos;
  private long lastAcknowledgmentNanos;
  private long lastRefillNanos;
  private long lastSendNanos;
  private long lastDecreaseNanos;

  CatchUpPacer(long nowNanos) {
    lastRefillNanos = nowNanos;
    lastSendNanos = nowNanos;
    lastAcknowledgmentNanos = nowNanos;
    lastDecreaseNanos = nowNanos - MEMORY_NANOS;
  }

  /** Records new changes in a bucket in which the subscriber is behind. */
  void recordPublication(long changeCount) {
    changeAllowance = Math.min(MAX_CHANGE_ALLOWANCE, changeAllowance + speed * changeCount);
  }

  /** Returns the time until the next block may be sent, unless a publication allows it sooner. */
  long getWaitNanos(long nowNanos) {
    if (nowNanos - lastSendNanos > MEMORY_NANOS && byteAllowance > 0) {
      rate = INITIAL_RATE;
      speed = MAX_SPEED;
    }
    double earnedBytes = rate * (nowNanos - lastRefillNanos) / 1e9;
    byteAllowance = Math.min(rate * BURST_SECONDS, byteAllowance + earnedBytes);
    lastRefillNanos = nowNanos;
    return changeAllowance > 0 || byteAllowance > 0 ? 0 : 1 + (long) (-byteAllowance / rate * 1e9);
  }

  /**
   * Records a block that advanced the subscriber by {@code changeCount}.
   *
   * @param sentByteCount the bytes of all blocks on the connection, this one included
   */
  void recordBlock(long changeCount, int byteCount, long sentByteCount, long nowNanos) {
    if (changeAllowance > 0) {
      changeAllowance -= changeCount;
    } else {
      byteAllowance -= byteCount;
      limitedByteCount += byteAllowance < rate * BURST_SECONDS / 2 ? byteCount : 0;
    }
    lastSendNanos = nowNanos;
    if (sentBlocks.size() < 2 * MAX_TRACKED_BLOCK_COUNT) {
      sentBlocks.enqueue(sentByteCount);
      sentBlocks.enqueue(nowNanos);
    }
  }

  /** Records that the client has just received the block that ends at {@code receivedByteCount}. */
  void recordAcknowledgment(long receivedByteCount, long nowNanos) {
    while (!sentBlocks.isEmpty() && sentBlocks.firstLong() <= receivedByteCount) {
      long endByteCount = sentBlocks.dequeueLong();
      long sendNanos = sentBlocks.dequeueLong();
      if (endByteCount == receivedByteCount) {
        adjustRate(sendNanos, nowNanos);
      }
    }
  }

  private void adjustRate(long sendNanos, long nowNanos) {
    long delayNanos = nowNanos - sendNanos;
    minDelayNanos = Math.min(minDelayNanos, delayNanos);
    long extraDelayNanos = delayNanos - minDelayNanos;
    if (!isDelayed) {
      firstDelayedNanos = nowNanos;
    }
    isDelayed = extraDelayNanos > QUEUE_DELAY_NANOS;
    // Only a block that was sent after the last decrease tells whether that sufficed.
    boolean mayDecrease = sendNanos - lastDecreaseNanos >= 0;
    double elapsedSeconds = Math.min(1, (nowNanos - lastAcknowledgmentNanos) / 1e9);
    if (extraDelayNanos > LOSS_DELAY_NANOS) {
      if (mayDecrease) {
        decreaseRates(1 / 8.0, nowNanos);
      }
    } else if (!isDelayed) {
      speed = Math.min(MAX_SPEED, speed + SPEED_GAIN_PER_SECOND * elapsedSeconds);
      // A fixed step lets a rate recover whose blocks are too rare to be timed.
      rate += speed == MAX_SPEED ? RATE_GAIN_PER_SECOND * elapsedSeconds : 0;
      boolean wasCongested = nowNanos - lastDecreaseNanos < MEMORY_NANOS;
      double growthSeconds = wasCongested ? SLOW_GROWTH_SECONDS : FAST_GROWTH_SECONDS;
      rate = Math.min(MAX_RATE, rate + limitedByteCount / growthSeconds);
    } else if (nowNanos - firstDelayedNanos >= QUEUE_DURATION_NANOS && mayDecrease) {
      decreaseRates(0.7, nowNanos);
    }
    lastAcknowledgmentNanos = nowNanos;
    limitedByteCount = 0;
  }

  private void decreaseRates(double rateFactor, long nowNanos) {
    rate = Math.max(MIN_RATE, rateFactor * rate);
    speed = MIN_SPEED;
    lastDecreaseNanos = nowNanos;
  }
}
