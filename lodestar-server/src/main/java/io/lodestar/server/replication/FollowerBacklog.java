package io.lodestar.server.replication;

import io.lodestar.server.replication.ReplicaQueue.Kind;

/**
 * The followers that have committed entries to apply. No request waits for them, so each is held
 * back for about 40 ms: several entries in a row then find the bucket and its sessions in the CPU
 * cache. See journal/loop-slices.md.
 */
final class FollowerBacklog {
  private static final long DELAY_NANOS = 40_000_000;

  /** A busy shard releases followers after each round instead, which needs no timer. */
  private static final long MAX_RELEASE_INTERVAL_NANOS = 8_000_000;

  private final ReplicaQueue delayed = new ReplicaQueue(Kind.APPLY_DELAY);
  private final ReplicaQueue released = new ReplicaQueue(Kind.FOLLOWER_APPLY);
  private long lastReleaseNanos;
  private long releasedSinceNanos;

  void addDelayed(HostedReplica follower, long nowNanos) {
    if (delayed.isEmpty()) {
      lastReleaseNanos = nowNanos;
    }
    delayed.add(follower);
  }

  void addReleased(HostedReplica follower, long nowNanos) {
    if (released.isEmpty()) {
      releasedSinceNanos = nowNanos;
    }
    released.add(follower);
  }

  /**
   * Releases a share in proportion to the time since the last call, which spreads the work evenly.
   */
  void releaseShare(long nowNanos) {
    long elapsedNanos = Math.min(nowNanos - lastReleaseNanos, DELAY_NANOS);
    lastReleaseNanos = nowNanos;
    for (long count = Math.ceilDiv(delayed.size() * elapsedNanos, DELAY_NANOS);
        count > 0;
        count--) {
      addReleased(delayed.removeFirst(), nowNanos);
    }
  }

  /** Returns the time until {@link #releaseShare} is due, or the greatest long. */
  long getReleaseDelayNanos(long nowNanos) {
    return delayed.isEmpty()
        ? Long.MAX_VALUE
        : lastReleaseNanos + MAX_RELEASE_INTERVAL_NANOS - nowNanos;
  }

  boolean hasReleased() {
    return !released.isEmpty();
  }

  /** Returns for how long there have been released followers. Requires {@link #hasReleased}. */
  long getWaitNanos(long nowNanos) {
    return nowNanos - releasedSinceNanos;
  }

  /** Applies a batch of the first released follower, and returns whether more are left. */
  boolean applyNext() {
    released.visitFirst(HostedReplica::applyEntries);
    return hasReleased();
  }
}
