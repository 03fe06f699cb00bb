package io.lodestar.server.monitoring;

import io.lodestar.server.bucket.RequestMetrics;
import io.lodestar.storage.index.IndexStatistics;
import java.util.List;

/**
 * The counters and gauges of one shard at one moment.
 *
 * @param leaderlessCount replicas that know no leader
 * @param rebuildingCount replicas whose index is catching up
 * @param leaders the buckets that the shard leads
 */
record ShardSample(
    RequestMetrics.Totals writes,
    RequestMetrics.Totals lookups,
    long overloadRefusalCount,
    long electionCount,
    int replicaCount,
    int leaderlessCount,
    int recoveringCount,
    int rebuildingCount,
    long walBytes,
    boolean walFull,
    long walStallNanos,
    long backlogBytes,
    IndexStatistics index,
    List<LeaderSample> leaders) {

  /** {@code historyLagMillis} is the age of the bucket's oldest change that is not tiered. */
  record LeaderSample(int tableId, int bucket, long endOffset, long historyLagMillis) {}
}
