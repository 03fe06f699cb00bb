package io.lodestar.server.node;

import io.lodestar.core.metadata.NodeInfo;
import io.lodestar.server.bucket.Bucket;
import io.lodestar.server.bucket.HistoryLagMeter;
import io.lodestar.server.bucket.transaction.TransactionSummary;
import io.lodestar.server.controller.ServiceReport;
import io.lodestar.server.replication.Replica;
import io.lodestar.server.shard.Shard;
import io.lodestar.server.transaction.TransactionAdminService;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/**
 * Finds the replicas of one shard whose writes, lookups or history do not work. Runs on its loop.
 */
final class ServiceChecker {
  /** Every new leader is unready until it has applied its first entry. */
  private static final long MAX_UNREADY_NANOS = TimeUnit.SECONDS.toNanos(3);

  static final long MAX_RECOVERY_WAIT_NANOS = TimeUnit.SECONDS.toNanos(10);

  private static final long MAX_STALL_NANOS = TimeUnit.SECONDS.toNanos(3);

  /** Longer than a failover of the coordinator. */
  private static final long MAX_PREPARE_AGE_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** Entries after {@code commitIndex} have been waiting since {@code startNanos}. */
  private record CommitWait(long commitIndex, long startNanos) {}

  private final Shard shard;
  private final long maxLagMillis;
  private Map<Long, Long> unreadySinceNanos = Map.of();
  private Map<Long, CommitWait> commitWaits = Map.of();
  private final Set<HistoryLagMeter> pendingMeters = new HashSet<>();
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
    Map<Long, CommitWait> waits = new TreeMap<>();
    boolean isBlocked = false;
    Set<ServiceReport.Condition> conditions = EnumSet.noneOf(ServiceReport.Condition.class);

    for (Bucket bucket : shard.getBuckets()) {
      Replica replica = bucket.getReplica();
      boolean isLeaderless = replica.getLeaderId() == NodeInfo.NO_NODE;
      isBlocked |= isLeaderless && replica.isRecovering();
      if (replica.hasLostOnlyCopy()) {
        conditions.add(ServiceReport.Condition.SOLE_REPLICA_LOST);
      }
      boolean hasConflict = bucket.getHistoryGuard().hasConflict();
      if (hasConflict) {
        conditions.add(ServiceReport.Condition.LOG_CONFLICTS_WITH_HISTORY);
      }
      if (!hasConflict && bucket.getHistoryGuard().awaitsComparison()) {
        conditions.add(ServiceReport.Condition.LOG_AWAITS_HISTORY);
      }
      long lagMillis = replica.isLeader() || isLeaderless ? pollLagMillis(bucket.getLagMeter()) : 0;
      if (lagMillis > maxLagMillis) {
        lags.merge(bucket.getTable().id(), lagMillis, Math::max);
      }
      if (replica.isLeader() && !bucket.isDropped()) {
        long groupId = replica.getGroupId();
        if (!bucket.isLeader() || !bucket.isReady() || bucket.getHistoryGuard().blocksServing()) {
          unready.put(groupId, unreadySinceNanos.getOrDefault(groupId, nowNanos));
        } else if (refusesWrites || bucket.isOutOfSpace()) {
          readOnlyIds.add(groupId);
        } else if (replica.getLastIndex() > replica.getCommitIndex()) {
          CommitWait wait = commitWaits.get(groupId);
          waits.put(
              groupId,
              wait != null && wait.commitIndex() == replica.getCommitIndex()
                  ? wait
                  : new CommitWait(replica.getCommitIndex(), nowNanos));
        }
      }
    }
    TransactionSummary transactions = TransactionAdminService.summarizeShard(shard);
    if (transactions.unresolvedCount() > 0) {
      conditions.add(ServiceReport.Condition.TRANSACTION_IN_DOUBT);
    } else if (transactions.maxPrepareAgeNanos() > MAX_PREPARE_AGE_NANOS) {
      conditions.add(ServiceReport.Condition.TRANSACTION_OVERDUE);
    }
    unreadySinceNanos = unready;
    commitWaits = waits;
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
        waits.entrySet().stream()
            .filter(entry -> nowNanos - entry.getValue().startNanos() > MAX_STALL_NANOS)
            .map(Map.Entry::getKey)
            .toList(),
        getOverdueStallMillis(
            Math.max(shard.getWal().getStallNanos(), shard.getIndex().getStallNanos())),
        List.copyOf(conditions));
  }

  /** A measurement reads the age of a change from before the restart, for the next report. */
  private long pollLagMillis(HistoryLagMeter meter) {
    if (!meter.isTieredOffsetKnown()) {
      return meter.getOwnChangesAgeMillis();
    }
    if (pendingMeters.add(meter)) {
      meter.measureLagMillis().whenComplete((_, _) -> pendingMeters.remove(meter));
    }
    return meter.getMinLagMillis();
  }

  /** Returns {@link ServiceReport#diskStallMillis} for a stall of {@code stallNanos}. */
  static long getOverdueStallMillis(long stallNanos) {
    return stallNanos > MAX_STALL_NANOS ? TimeUnit.NANOSECONDS.toMillis(stallNanos) : 0;
  }
}
