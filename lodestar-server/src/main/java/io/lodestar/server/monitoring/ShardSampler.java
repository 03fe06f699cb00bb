package io.lodestar.server.monitoring;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.lodestar.core.metadata.NodeInfo;
import io.lodestar.core.rpc.RpcError;
import io.lodestar.core.rpc.RpcException;
import io.lodestar.server.bucket.Bucket;
import io.lodestar.server.concurrent.Futures;
import io.lodestar.server.monitoring.ShardSample.LeaderSample;
import io.lodestar.server.shard.Shard;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;

/** Samples one shard on its loop. It does nothing between requests. */
final class ShardSampler {
  /** The timestamp of the change at a bucket's tiered offset. */
  private record OldestChange(long offset, long timestampMicros) {}

  private final Shard shard;
  private final Map<Long, OldestChange> oldestChanges = new HashMap<>();

  ShardSampler(Shard shard) {
    this.shard = shard;
  }

  /** May be called on any thread. Fails once the shard is closed. */
  CompletableFuture<ShardSample> sampleShard() {
    return completedFuture(shard)
        .thenComposeAsync(_ -> sampleLeaders(), shard.getLoop())
        .thenApply(this::createSample);
  }

  /** May be called on any thread. Unlike {@link #sampleShard}, it never waits for the disk. */
  CompletableFuture<Integer> countUnreadyReplicas() {
    return CompletableFuture.supplyAsync(
        () ->
            countBuckets(
                bucket ->
                    bucket.getLeaderId() == NodeInfo.NO_NODE
                        || bucket.getReplica().isRecovering()
                        || !bucket.isReady()),
        shard.getLoop());
  }

  private CompletableFuture<List<LeaderSample>> sampleLeaders() {
    oldestChanges.keySet().removeIf(groupId -> shard.findBucket(groupId) == null);
    return Futures.collectAll(
        shard.getBuckets().stream().filter(Bucket::isLeader).map(this::sampleLeader).toList());
  }

  private CompletableFuture<LeaderSample> sampleLeader(Bucket bucket) {
    long nowMicros = shard.getLoop().getCurrentTimeMicros();
    return findOldestTimestamp(bucket, nowMicros)
        .thenApply(
            timestampMicros ->
                new LeaderSample(
                    bucket.getTable().id(),
                    bucket.getBucket(),
                    bucket.getEndOffset(),
                    Math.max(0, TimeUnit.MICROSECONDS.toMillis(nowMicros - timestampMicros))));
  }

  /** Reads the log, not a timer, so that a restart or a new leader does not reset the lag. */
  private CompletableFuture<Long> findOldestTimestamp(Bucket bucket, long nowMicros) {
    long offset = bucket.getTieredOffset();
    OldestChange known = oldestChanges.get(bucket.getGroupId());
    if (offset >= bucket.getEndOffset()) {
      return completedFuture(nowMicros);
    }
    if (known != null && known.offset() == offset) {
      return completedFuture(known.timestampMicros());
    }
    var result = new CompletableFuture<Long>();
    bucket.readChanges(
        offset,
        1,
        batches -> {
          if (batches.isEmpty()) {
            result.complete(nowMicros);
          } else {
            oldestChanges.put(
                bucket.getGroupId(),
                new OldestChange(offset, batches.getFirst().timestampMicros()));
            result.complete(batches.getFirst().timestampMicros());
          }
        });
    return result;
  }

  private ShardSample createSample(List<LeaderSample> leaders) {
    if (shard.isClosed()) {
      throw new RpcException(RpcError.UNAVAILABLE, "the node is stopping");
    }
    return new ShardSample(
        shard.getWriteMetrics().getTotals(),
        shard.getLookupMetrics().getTotals(),
        shard.getOverloadRefusalCount(),
        shard.getReplicaHost().getElectionCount(),
        shard.getBuckets().size(),
        countBuckets(bucket -> bucket.getLeaderId() == NodeInfo.NO_NODE),
        countBuckets(bucket -> bucket.getReplica().isRecovering()),
        countBuckets(bucket -> !bucket.isReady()),
        shard.getWal().getSizeBytes(),
        shard.getWal().isFull(),
        shard.getWal().getStallNanos(),
        shard.getReplicaHost().getBacklogBytes(),
        shard.getIndex().getStatistics(),
        leaders);
  }

  private int countBuckets(Predicate<Bucket> condition) {
    return (int) shard.getBuckets().stream().filter(condition).count();
  }
}
