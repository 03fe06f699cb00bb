package io.lodestar.server.replication;

import io.lodestar.server.replication.SlowPeerDetector.Vote;

/**
 * This shard's vote on one peer shard. A machine that lacks CPU time looks normal once it leads
 * nothing, so a relapse is recognized sooner, and keeps the vote for longer each time.
 */
final class SpeedVote {
  private static final int SLOWDOWN_FACTOR = 4;

  /** After a slow period, two slow windows within this many are a relapse. */
  private static final int PROBATION_WINDOWS = 600;

  private static final int MIN_HOLD_WINDOWS = 60;
  private static final int MAX_HOLD_WINDOWS = 480;

  private Vote vote = Vote.NONE;
  private int remainingProbationWindows;
  private int holdWindows;
  private int remainingHoldWindows;

  Vote getVote() {
    return vote;
  }

  /** Records a window in which no other peer was available for comparison. */
  void abstain() {
    vote = Vote.NONE;
  }

  /** Records a window. {@code baselineNanos} is the typical delay of the other peers. */
  void update(LinkDelay delay, long baselineNanos, long minDelayNanos) {
    long limitNanos = Math.max(minDelayNanos, SLOWDOWN_FACTOR * baselineNanos);
    boolean isSlow;
    if (vote == Vote.SLOW) {
      long maxNanos = delay.getNanosReachedBy(1);
      // The hold must not keep all leaders on nodes that have become slower than this one.
      boolean areOthersSlower = baselineNanos > Math.max(minDelayNanos, maxNanos);
      remainingHoldWindows = areOthersSlower ? 0 : Math.max(0, remainingHoldWindows - 1);
      isSlow = maxNanos > limitNanos || remainingHoldWindows > 0;
    } else if (remainingProbationWindows > 0) {
      isSlow = delay.getNanosReachedBy(2) > limitNanos;
      if (isSlow) {
        holdWindows = Math.clamp(2L * holdWindows, MIN_HOLD_WINDOWS, MAX_HOLD_WINDOWS);
        remainingHoldWindows = holdWindows;
      }
    } else {
      holdWindows = 0;
      isSlow = delay.getRecurringNanos() > limitNanos;
    }
    remainingProbationWindows =
        isSlow ? PROBATION_WINDOWS : Math.max(0, remainingProbationWindows - 1);
    vote = isSlow ? Vote.SLOW : Vote.NORMAL;
  }
}
