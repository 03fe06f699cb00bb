package io.lodestar.core.runtime;

import java.util.concurrent.TimeUnit;

/**
 * Gives spare CPU time to the background work that is furthest behind. A backlog of 0 or less means
 * that work is on schedule, and 1 that requests wait for it. Thread-safe without a lock, whose
 * holder could be preempted for long; a lost update is repeated within a millisecond.
 */
final class BacklogArbiter {
  /**
   * Work with similar backlogs runs together, since one thread cannot use the gaps of all cores.
   */
  private static final double BACKLOG_TOLERANCE = 0.25;

  /** Work that has blocked or ended for this long holds nothing back. */
  private static final long CLAIM_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  private record Claim(double backlog, long endNanos) {}

  private volatile Claim claim;

  BacklogArbiter(long nowNanos) {
    claim = new Claim(0, nowNanos);
  }

  /** Returns whether work with {@code backlog} may take its next step, or must ask again later. */
  boolean tryRun(double backlog, long nowNanos) {
    double ownBacklog = Math.max(0, backlog);
    Claim current = claim;
    if (ownBacklog >= current.backlog() || nowNanos - current.endNanos() >= 0) {
      claim = new Claim(ownBacklog, nowNanos + CLAIM_TIMEOUT_NANOS);
      return true;
    }
    return ownBacklog >= current.backlog() - BACKLOG_TOLERANCE;
  }
}
