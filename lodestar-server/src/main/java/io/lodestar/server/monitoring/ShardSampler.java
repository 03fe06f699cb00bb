package io.lodestar.server.monitoring;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.lodestar.core.metadata.NodeInfo;
import io.lodestar.core.rpc.RpcError;
import io.lodestar.core.rpc.RpcException;
import io.lodestar.server.bucket.Bucket;
import io.lodestar.server.concurrent.Futures;
import io.lodestar.server.monitoring.ShardSample.LeaderSample;
import io.lodestar.server.shard.Shard;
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

    return Futures.collectAll(
        shard.getBuckets().stream().filter(Bucket::isLeader).map(this::sampleLeader).toList());
  }

  private CompletableFuture<LeaderSample> sampleLeader(Bucket bucket) {
    return bucket
        .getLagMeter()
        .measureLagMillis()
        .thenApply(
            lagMillis ->
                new LeaderSample(
                    bucket.getTable().id(), bucket.getBucket(), bucket.getEndOffset(), lagMillis));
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
