package io.lodestar.server.node;

import io.lodestar.server.replication.Replica;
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

  /** Returns the further delay of a transfer to {@code targetId}, from 0 to {@code rampNanos}. */
  static long computeDelayNanos(Replica leader, int targetId, boolean wasUnready, long rampNanos) {
    int ownCount = leader.estimateLeaderCount(leader.getNodeId());
    int targetCount = leader.estimateLeaderCount(targetId);
    if (targetCount >= ownCount) {
      // The target has yet to give up other buckets, and would meanwhile be the busiest node.
      return rampNanos;
    }
    boolean isWarm = !wasUnready || 3 * targetCount >= 2 * ownCount;
    return isWarm ? 0 : computeDelayNanos(leader.getGroupId(), rampNanos);
  }

  static long computeDelayNanos(long groupId, long rampNanos) {
    double quantile = (double) (HashCommon.murmurHash3(groupId) >>> 11) * 0x1p-53;
    double share = 1 + Math.log(quantile) / Math.log(1 << DOUBLING_COUNT);
    return (long) (Math.max(0, share) * (double) rampNanos);
  }
}
