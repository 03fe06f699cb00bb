package io.lodestar.server.bucket;

/** Sums the time for which a leader's queue could not advance because its head lacked a row. */
final class RowWaitTimer {
  private long totalNanos;
  private long startNanos;
  private boolean isWaiting;

  /** Records the outcome of an attempt to evaluate the queue. */
  void update(boolean awaitsRow, long nowNanos) {
    totalNanos = getTotalNanos(nowNanos);
    startNanos = nowNanos;
    isWaiting = awaitsRow;
  }

  long getTotalNanos(long nowNanos) {
    return totalNanos + (isWaiting ? nowNanos - startNanos : 0);
  }
}
