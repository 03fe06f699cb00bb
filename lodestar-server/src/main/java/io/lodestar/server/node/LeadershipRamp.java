package io.lodestar.server.node;

import it.unimi.dsi.fastutil.HashCommon;

/**
 * Staggers the return of leadership to a restarted node. Only leaders run the code of lookups and
 * evaluation, so the node compiles it under a small share of the load, which then doubles at equal
 * intervals. See journal/warm-up.md.
 */
final class LeadershipRamp {
  /** The first share of the buckets is 1 in 2 to this power. */
  private static final int DOUBLING_COUNT = 5;

  private LeadershipRamp() {}

  /** Returns the further delay of a bucket, from 0 to {@code rampNanos}. */
  static long computeDelayNanos(long groupId, long rampNanos) {
    double quantile = (double) (HashCommon.murmurHash3(groupId) >>> 11) * 0x1p-53;
    double share = 1 + Math.log(quantile) / Math.log(1 << DOUBLING_COUNT);
    return (long) (Math.max(0, share) * (double) rampNanos);
  }
}
