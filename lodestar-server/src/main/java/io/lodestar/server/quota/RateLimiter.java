package io.lodestar.server.quota;

/**
 * A token bucket that serves reservations in order. A reservation is a ticket and not a time, so a
 * new rate also applies to those that wait. Thread-safe.
 */
public final class RateLimiter {
  /** An idle caller saves up this much of its rate, and at least one request. */
  private static final double BURST_SECONDS = 0.25;

  private double ratePerSecond;
  private long refillNanos;

  // Totals since the creation. Invariant: producedCount <= reservedCount + getBurstCount().
  private double producedCount;
  private long reservedCount;

  private double sampledCount;
  private long sampleNanos;

  RateLimiter(double ratePerSecond, long nowNanos) {
    this.ratePerSecond = ratePerSecond;
    refillNanos = nowNanos;
    sampleNanos = nowNanos;
    producedCount = getBurstCount();
  }

  public synchronized double getRate() {
    return ratePerSecond;
  }

  /** Takes {@code count} tokens, which may not exist yet, and returns their ticket. */
  public synchronized long reserve(long count, long nowNanos) {
    refill(nowNanos);
    reservedCount += count;
    return reservedCount;
  }

  /** Returns how long the tokens of {@code ticket} take at the current rate, or 0 if they exist. */
  public synchronized long getDelayNanos(long ticket, long nowNanos) {
    refill(nowNanos);
    return (long) Math.ceil(Math.max(0, ticket - producedCount) / ratePerSecond * 1e9);
  }

  /** Returns how long one more request would wait. */
  public synchronized long getNextDelayNanos(long nowNanos) {
    return getDelayNanos(reservedCount + 1, nowNanos);
  }

  synchronized void setRate(double newRatePerSecond, long nowNanos) {
    refill(nowNanos);
    ratePerSecond = newRatePerSecond;
  }

  /** Returns the tokens per second that were used since the previous call. */
  synchronized double sampleRate(long nowNanos) {
    refill(nowNanos);
    double usedCount = Math.min(producedCount, (double) reservedCount);
    double rate = (usedCount - sampledCount) * 1e9 / Math.max(1, refillNanos - sampleNanos);
    sampledCount = usedCount;
    sampleNanos = refillNanos;
    return rate;
  }

  private void refill(long nowNanos) {
    // Another thread may have read its clock later.
    long elapsedNanos = Math.max(0, nowNanos - refillNanos);
    refillNanos += elapsedNanos;
    producedCount =
        Math.min(
            producedCount + ratePerSecond * elapsedNanos / 1e9, reservedCount + getBurstCount());
  }

  private double getBurstCount() {
    return Math.max(1, ratePerSecond * BURST_SECONDS);
  }
}
