package io.lodestar.server.node;

import io.lodestar.core.admin.BucketPlacement;
import io.lodestar.core.admin.ClusterMetadata;
import io.lodestar.core.metadata.NodeInfo;
import io.lodestar.server.bucket.Bucket;
import io.lodestar.server.bucket.transaction.LeaderTransactions;
import io.lodestar.server.config.Settings;
import io.lodestar.server.context.NodeContext;
import io.lodestar.server.controller.ControllerRpcs.DropPhase;
import io.lodestar.server.controller.ControllerRpcs.LeaderReport;
import io.lodestar.server.controller.ServiceReport;
import io.lodestar.server.placement.BucketLoad;
import io.lodestar.server.replication.Replica;
import io.lodestar.server.shard.Shard;
import io.lodestar.storage.index.BucketIndex;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;

/**
 * Reports the replicas of one shard, and returns leadership to preferred leaders. Runs on the
 * shard's loop.
 */
final class ShardAgent {
  /** Bounds the requests that transfers delay at one moment. */
  private static final int MAX_TRANSFERS_PER_ROUND = 32;

  /** Under load a round transfers one in this many of the shard's buckets, rounded up. */
  private static final int BUCKETS_PER_LOADED_TRANSFER = 64;

  private static final long ROUND_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** A lighter load is too little to compile the new leader's code, or to overload it. */
  private static final int MIN_RAMPED_REQUESTS_PER_ROUND = 500;

  record Report(
      List<LeaderReport> leaders,
      int recoveringCount,
      int leaderlessCount,
      Set<Integer> unknownSchemaTableIds,
      List<Long> spareIndexGroupIds,
      ServiceReport service) {}

  /**
   * A term in which this node leads in place of the preferred leader.
   *
   * @param wasUnready whether the preferred leader was down or behind in this term
   */
  private record Substitution(long term, long nextTransferNanos, boolean wasUnready) {}

  private final NodeContext node;
  private final Shard shard;
  private final ServiceChecker serviceChecker;
  private Long2ObjectOpenHashMap<LoadMeter> meters = new Long2ObjectOpenHashMap<>();
  private Map<Long, Substitution> substitutions = Map.of();
  private long lastRequestCount;

  ShardAgent(NodeContext node, Shard shard) {
    this.node = node;
    this.shard = shard;
    serviceChecker = new ServiceChecker(shard, node.config().get(Settings.TIERING_INTERVAL));
    if (node.config().get(Settings.BALANCE_ENABLED)) {
      shard.getLoop().schedule(ROUND_INTERVAL_NANOS, this::returnLeadership);
    }
  }

  Shard getShard() {
    return shard;
  }

  Report createReport() {
    List<LeaderReport> leaders = new ArrayList<>();
    var currentMeters = new Long2ObjectOpenHashMap<LoadMeter>(meters.size());
    long nowNanos = shard.getLoop().getNanoTime();
    int recoveringCount = 0;
    int leaderlessCount = 0;
    ClusterMetadata metadata = node.metadata().get();
    Set<Integer> unknownSchemaTableIds = new TreeSet<>();
    for (Bucket bucket : shard.getBuckets()) {
      if (ColumnRestorer.hasUnknownColumns(bucket, metadata)) {
        unknownSchemaTableIds.add(bucket.getTable().id());
      }
      Replica replica = bucket.getReplica();
      bucket.verifyPublishedView();
      recoveringCount += replica.isRecovering() ? 1 : 0;
      leaderlessCount += replica.getLeaderId() == NodeInfo.NO_NODE ? 1 : 0;
      if (replica.isLeader()) {
        LoadMeter meter = meters.get(replica.getGroupId());
        if (meter == null) {
          meter = new LoadMeter(nowNanos, bucket.countRequests());
        }
        currentMeters.put(replica.getGroupId(), meter);
        BucketIndex index = bucket.getReadyIndex();
        BucketLoad load =
            meter.measureLoad(
                nowNanos,
                bucket.countRequests(),
                index == null ? BucketLoad.UNKNOWN_SIZE : index.getDiskBytes());
        leaders.add(
            LeaderReport.create(
                replica, getDropPhase(bucket), load, bucket.isLeader() && index != null));
      }
    }
    meters = currentMeters;
    return new Report(
        leaders,
        recoveringCount,
        leaderlessCount,
        unknownSchemaTableIds,
        listSpareIndexes(metadata),
        serviceChecker.createReport());
  }

  private List<Long> listSpareIndexes(ClusterMetadata metadata) {
    return shard.getBuckets().stream()
        .filter(bucket -> bucket.isReady() && bucket.getEndOffset() > 0)
        .map(Bucket::getGroupId)
        .filter(
            groupId -> {
              BucketPlacement placement = metadata.findPlacement(groupId);
              return placement != null && placement.leaving().contains(node.self().id());
            })
        .toList();
  }

  private static DropPhase getDropPhase(Bucket bucket) {
    if (!bucket.isDropCommitted()) {
      LeaderTransactions transactions = bucket.findTransactions();
      if (bucket.isDropped() && transactions != null && transactions.holdsDecisionForLiveTable()) {
        return DropPhase.COMMITTING;
      }
      return bucket.isDropped() ? DropPhase.MARKED : DropPhase.NONE;
    }
    return bucket.getChangelog().getTieredOffset() < bucket.getEndOffset()
        ? DropPhase.FENCED
        : DropPhase.TIERED;
  }

  /**
   * The delay counts from when the preferred leader is ready. A restarted node uses it to compile
   * its code and fill its caches as a follower, and a flapping one never regains its buckets.
   */
  private void returnLeadership() {
    if (shard.isClosed()) {
      return;
    }
    ClusterMetadata metadata = node.metadata().get();
    long nowNanos = shard.getLoop().getNanoTime();
    long delayNanos = node.config().get(Settings.LEADER_RETURN_DELAY).toNanos();
    Map<Long, Substitution> current = new HashMap<>();
    boolean isLoaded = countNewRequests() >= MIN_RAMPED_REQUESTS_PER_ROUND;
    long rampNanos = isLoaded ? node.config().get(Settings.LEADER_RETURN_RAMP).toNanos() : 0;
    int maxTransferCount =
        isLoaded
            ? Math.min(
                MAX_TRANSFERS_PER_ROUND,
                Math.ceilDiv(shard.getBuckets().size(), BUCKETS_PER_LOADED_TRANSFER))
            : MAX_TRANSFERS_PER_ROUND;
    int transferCount = 0;
    for (Bucket bucket : shard.getBuckets()) {
      Replica replica = bucket.getReplica();
      BucketPlacement placement =
          bucket.isLeader() ? metadata.findPlacement(replica.getGroupId()) : null;
      if (placement == null || placement.replicas().getFirst() == node.self().id()) {
        continue;
      }
      Substitution substitution = substitutions.get(replica.getGroupId());
      boolean isUnready = !replica.canTransferLeadership(placement.replicas().getFirst());
      if (substitution == null || substitution.term() != replica.getTerm() || isUnready) {
        substitution = new Substitution(replica.getTerm(), nowNanos + delayNanos, isUnready);
      } else if (nowNanos - substitution.nextTransferNanos()
              >= LeadershipRamp.computeDelayNanos(
                  replica, placement.replicas().getFirst(), substitution.wasUnready(), rampNanos)
          && transferCount < maxTransferCount
          && replica.transferLeadership(placement.replicas().getFirst())) {
        transferCount++;
        substitution = new Substitution(replica.getTerm(), nowNanos + delayNanos, false);
      }
      current.put(replica.getGroupId(), substitution);
    }
    substitutions = current;
    shard.getLoop().schedule(ROUND_INTERVAL_NANOS, this::returnLeadership);
  }

  /** Returns the shard's requests since the previous call. */
  private long countNewRequests() {
    long previousCount = lastRequestCount;
    lastRequestCount = shard.getBuckets().stream().mapToLong(Bucket::countRequests).sum();
    return lastRequestCount - previousCount;
  }
}
