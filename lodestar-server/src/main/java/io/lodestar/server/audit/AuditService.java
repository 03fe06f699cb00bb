package io.lodestar.server.audit;

import io.lodestar.core.metadata.GroupIds;
import io.lodestar.core.rpc.RpcContext;
import io.lodestar.core.rpc.RpcError;
import io.lodestar.core.rpc.RpcException;
import io.lodestar.core.security.Permission;
import io.lodestar.server.bucket.Bucket;
import io.lodestar.server.concurrent.Futures;
import io.lodestar.server.context.NodeContext;
import io.lodestar.server.rebuild.ColdHistory;
import io.lodestar.server.shard.Shard;
import io.lodestar.storage.index.BucketIndex;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Serves the audit calls of one shard, on its loop. */
public final class AuditService {
  private static final int MAX_ACTIVE_CALL_COUNT = 32;

  /** Lets a replica that has just restarted catch up. */
  private static final long READY_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(15);

  private final NodeContext node;
  private final Shard shard;
  private final ColdHistory history;
  private int activeCallCount;

  private AuditService(NodeContext node, Shard shard, ColdHistory history) {
    this.node = node;
    this.shard = shard;
    this.history = history;
  }

  /** Registers the calls. The executor of {@code history} also computes the digests. */
  public static void attachShard(NodeContext node, Shard shard, ColdHistory history) {
    var service = new AuditService(node, shard, history);
    shard.getRpcServer().register(AuditRpcs.AUDIT_BUCKET, service::auditBucket);
    shard.getRpcServer().register(AuditRpcs.SUMMARIZE_INDEX, service::summarizeIndex);
    shard
        .getRpcServer()
        .register(AuditRpcs.DIGEST_INDEX, (request, _) -> service.digestIndex(request));
  }

  private CompletableFuture<AuditRpcs.BucketReport> auditBucket(
      AuditRpcs.AuditRequest request, RpcContext context) {
    Bucket bucket = getBucket(request.groupId());
    context.checkPermission(Permission.ADMIN, bucket.getTable().name());
    return runCounted(
        () ->
            new BucketAudit(
                    sample ->
                        new AuditPass(
                                node,
                                history,
                                bucket.getChangelog(),
                                sample,
                                request.fromNewestBase())
                            .run())
                .run());
  }

  private CompletableFuture<AuditRpcs.IndexSummary> summarizeIndex(
      AuditRpcs.SummaryRequest request, RpcContext context) {
    context.checkPermission(Permission.ADMIN, getBucket(request.groupId()).getTable().name());
    return digestIndex(new AuditRpcs.DigestRequest(request.groupId(), KeySample.ALL, 0))
        .thenApply(
            index ->
                new AuditRpcs.IndexSummary(
                    index.endOffset(),
                    index.digest().rowCount(),
                    Arrays.stream(index.digest().cellSums()).sum()));
  }

  private CompletableFuture<AuditRpcs.IndexDigest> digestIndex(AuditRpcs.DigestRequest request) {
    long groupId = request.groupId();
    return runCounted(
        () ->
            Futures.pollUntil(
                    shard.getLoop(),
                    READY_TIMEOUT_NANOS,
                    () ->
                        isCaughtUp(shard.findBucket(groupId))
                            && Digester.getDropVersion(getBucket(groupId).getTable())
                                >= request.minDropVersion())
                .thenCompose(
                    _ -> {
                      Bucket bucket = getBucket(groupId);
                      BucketIndex index = bucket.getReadyIndex();
                      if (index == null) {
                        throw new RpcException(
                            RpcError.UNAVAILABLE,
                            "the index of bucket "
                                + bucket
                                + " is being rebuilt, or its log has diverged");
                      }
                      int epoch = bucket.getEpoch().number();
                      long endOffset = bucket.getEndOffset();
                      int dropVersion = Digester.getDropVersion(bucket.getTable());
                      return new Digester(history, bucket.getChangelog(), request.sample())
                          .digestIndex(index)
                          .thenApply(
                              digest ->
                                  new AuditRpcs.IndexDigest(epoch, endOffset, digest, dropVersion));
                    }));
  }

  static boolean isCaughtUp(@Nullable Bucket bucket) {
    return bucket != null
        && bucket.isReady()
        && !bucket.getReplica().isRecovering()
        && !bucket.isAwaitingEpoch();
  }

  private Bucket getBucket(long groupId) {
    Bucket bucket = shard.findBucket(groupId);
    if (bucket == null) {
      throw new RpcException(
          RpcError.UNAVAILABLE,
          "node " + node.self().id() + " has no replica of bucket " + GroupIds.format(groupId));
    }
    return bucket;
  }

  private <R> CompletableFuture<R> runCounted(Supplier<CompletableFuture<R>> call) {
    if (activeCallCount >= MAX_ACTIVE_CALL_COUNT) {
      throw new RpcException(
          RpcError.UNAVAILABLE,
          "the shard is at its limit of " + MAX_ACTIVE_CALL_COUNT + " audit calls");
    }
    CompletableFuture<R> result = call.get();
    activeCallCount++;
    return result.whenCompleteAsync((_, _) -> activeCallCount--, shard.getLoop());
  }
}
