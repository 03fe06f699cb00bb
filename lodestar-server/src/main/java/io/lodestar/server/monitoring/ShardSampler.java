package io.lodestar.server.monitoring;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.lodestar.core.metadata.NodeInfo;
import io.lodestar.core.rpc.RpcError;
import io.lodestar.core.rpc.RpcException;
import io.lodestar.server.bucket.Bucket;
import io.lodestar.server.bucket.RowExpirer;
import io.lodestar.server.concurrent.Futures;
import io.lodestar.server.monitoring.ShardSample.BucketSample;
import io.lodestar.server.shard.Shard;
import io.lodestar.server.transaction.TransactionAdminService;
import io.lodestar.storage.index.BucketIndex;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/** Samples one shard on its loop. It does nothing between requests. */
final class ShardSampler {

  private final Shard shard;

  ShardSampler(Shard shard) {
    this.shard = shard;
  }

  /** May be called on any thread. Fails once the shard is closed. */
  CompletableFuture<ShardSample> sampleShard() {
    return completedFuture(shard)
        .thenComposeAsync(_ -> sampleBuckets(), shard.getLoop())
        .thenApply(this::createSample);
  }

  /** May be called on any thread. Unlike {@link #sampleShard}, it never waits for the disk. */
  CompletableFuture<Integer> countUnreadyReplicas() {
    return CompletableFuture.supplyAsync(
        () -> countBuckets(ShardSampler::isUnready), shard.getLoop());
  }

  /** A lost sole replica never catches up, and the stop of another node does not affect it. */
  private static boolean isUnready(Bucket bucket) {
    return !bucket.getReplica().hasLostOnlyCopy()
        && (bucket.getLeaderId() == NodeInfo.NO_NODE
            || bucket.getReplica().isCatchingUp()
            || !bucket.isReady());
  }

  private CompletableFuture<List<BucketSample>> sampleBuckets() {
    return Futures.collectAll(
        shard.getBuckets().stream()
            .filter(
                bucket ->
                    bucket.getReplica().isLeader() || bucket.getLeaderId() == NodeInfo.NO_NODE)
            .map(
                bucket ->
                    bucket
                        .getLagMeter()
                        .measureLagMillis()
                        .thenApply(lagMillis -> sampleBucket(bucket, lagMillis)))
            .toList());
  }

  private static BucketSample sampleBucket(Bucket bucket, long lagMillis) {
    BucketIndex index = bucket.isClosed() ? null : bucket.getReadyIndex();
    return new BucketSample(
        bucket.getTable().id(),
        bucket.getBucket(),
        bucket.isLeader(),
        bucket.getEndOffset(),
        bucket.countRequests(),
        bucket.getLookupCount(),
        isLagKnown(bucket) ? lagMillis : BucketSample.UNKNOWN,
        bucket.getLagMeter().isLagLowerBound(),
        index == null || !bucket.isLeader() ? BucketSample.UNKNOWN : bucket.getMaxRowCount(),
        index == null ? BucketSample.UNKNOWN : index.getDiskBytes(),
        bucket.isLeader()
            ? bucket.getChangelog().estimateBytesFrom(bucket.getChangelog().getHotStartOffset())
            : BucketSample.UNKNOWN);
  }

  private static long getExpiryDelayMillis(Bucket bucket) {
    RowExpirer expirer = bucket.findRowExpirer();
    RowExpirer.DueRange range = expirer == null ? null : expirer.findDueRange();
    return range == null ? 0 : range.overdueMillis();
  }

  /** Only a leader knows that there is no change after those that it has applied. */
  private static boolean isLagKnown(Bucket bucket) {
    return bucket.getChangelog().getTieredOffset() < bucket.getEndOffset()
        ? bucket.getLagMeter().isTieredOffsetKnown()
        : bucket.isLeader();
  }

  private ShardSample createSample(List<BucketSample> buckets) {
    if (shard.isClosed()) {
      throw new RpcException(RpcError.UNAVAILABLE, "the node is stopping");
    }
    return new ShardSample(
        shard.getWriteMetrics().getTotalsByTable(),
        shard.getLookupMetrics().getTotalsByTable(),
        shard.getWriteMetrics().getStageNanos(),
        shard.getLookupMetrics().getStageNanos(),
        shard.getOverloadRefusalCount(),
        shard.getWriteMetrics().getExpiredCount() + shard.getLookupMetrics().getExpiredCount(),
        shard.getWriteMetrics().getExpiredRowCount(),
        shard.getBuckets().stream().mapToLong(ShardSampler::getExpiryDelayMillis).max().orElse(0),
        shard.getReplicaHost().getElectionCount(),
        shard.getBuckets().size(),
        countBuckets(bucket -> bucket.getLeaderId() == NodeInfo.NO_NODE),
        countBuckets(bucket -> bucket.getReplica().isRecovering()),
        countBuckets(bucket -> !bucket.isReady()),
        countBuckets(bucket -> !bucket.getReplica().isVoter()),
        shard.getWal().getSizeBytes(),
        shard.getWal().isFull(),
        shard.getWal().getStallNanos(),
        shard.getReplicaHost().getBacklogBytes(),
        shard.getIndex().getStatistics(),
        TransactionAdminService.summarizeShard(shard),
        shard.getTransactions().getMetrics().copyCounts(),
        buckets);
  }

  private int countBuckets(Predicate<Bucket> condition) {
    return (int) shard.getBuckets().stream().filter(condition).count();
  }
}
