package io.lodestar.server.node;

import io.lodestar.core.metadata.NodeInfo;
import io.lodestar.server.bucket.Bucket;
import io.lodestar.server.controller.ServiceReport;
import io.lodestar.server.replication.Replica;
import io.lodestar.server.shard.Shard;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/**
 * Finds the replicas of one shard whose writes, lookups or history do not work. Runs on its loop.
 */
final class ServiceChecker {
  /** Every new leader is unready until it has applied its first entry. */
  private static final long MAX_UNREADY_NANOS = TimeUnit.SECONDS.toNanos(3);

  private static final long MAX_RECOVERY_WAIT_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final Shard shard;
  private final long maxLagMillis;
  private Map<Long, Long> unreadySinceNanos = Map.of();
  private long lastUnblockedNanos;

  ServiceChecker(Shard shard, Duration tieringInterval) {
    this.shard = shard;
    // A change waits for up to one interval, and then for its upload and its publication.
    maxLagMillis = tieringInterval.multipliedBy(3).plusSeconds(10).toMillis();
    lastUnblockedNanos = shard.getLoop().getNanoTime();
  }

  ServiceReport createReport() {
    long nowNanos = shard.getLoop().getNanoTime();
    boolean refusesWrites = shard.refusesWrites();
    List<Long> readOnlyIds = new ArrayList<>();
    Map<Long, Long> unready = new TreeMap<>();
    Map<Integer, Long> lags = new TreeMap<>();
    boolean isBlocked = false;
    for (Bucket bucket : shard.getBuckets()) {
      Replica replica = bucket.getReplica();
      boolean isLeaderless = replica.getLeaderId() == NodeInfo.NO_NODE;
      isBlocked |= isLeaderless && replica.isRecovering();
      long lagMillis =
          replica.isLeader() || isLeaderless ? bucket.getLagMeter().getMinLagMillis() : 0;
      if (lagMillis > maxLagMillis) {
        lags.merge(bucket.getTable().id(), lagMillis, Math::max);
      }
      if (replica.isLeader() && !bucket.isDropped()) {
        long groupId = replica.getGroupId();
        if (!bucket.isLeader() || !bucket.isReady()) {
          unready.put(groupId, unreadySinceNanos.getOrDefault(groupId, nowNanos));
        } else if (refusesWrites || bucket.isOutOfSpace()) {
          readOnlyIds.add(groupId);
        }
      }
    }
    unreadySinceNanos = unready;
    if (!isBlocked) {
      lastUnblockedNanos = nowNanos;
    }
    return new ServiceReport(
        readOnlyIds,
        unready.entrySet().stream()
            .filter(entry -> nowNanos - entry.getValue() > MAX_UNREADY_NANOS)
            .map(Map.Entry::getKey)
            .toList(),
        lags,
        nowNanos - lastUnblockedNanos > MAX_RECOVERY_WAIT_NANOS,
        /* blobStoreDown= */ false);
  }
}
