package io.lodestar.client.internal.idempotency;

import io.lodestar.client.ErrorCode;
import io.lodestar.client.LodestarException;
import io.lodestar.client.internal.routing.ShardAddress;
import io.lodestar.client.internal.routing.TableContext;
import io.lodestar.client.internal.stream.BucketStatus;
import io.lodestar.client.internal.stream.OffsetFinder;
import io.lodestar.core.admin.KeyHorizonRpcs;
import io.lodestar.core.admin.KeyHorizonRpcs.KeyHorizon;
import io.lodestar.core.admin.KeyHorizonRpcs.KeyHorizonRequest;
import io.lodestar.core.metadata.TableInfo;
import io.lodestar.core.rpc.RpcError;
import io.lodestar.core.rpc.RpcException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Reads or resets the horizons of a table's idempotency keys. */
public final class KeyHorizons {
  /** A reset is idempotent, so a call may be repeated with each new leader. */
  private static final int MAX_ATTEMPT_COUNT = 5;

  private KeyHorizons() {}

  /**
   * Asks the leader of each bucket, and gives one future per bucket, in their order.
   *
   * @param isReset whether a horizon in the future is first lowered to the cluster time
   */
  public static CompletableFuture<List<CompletableFuture<KeyHorizon>>> callLeaders(
      TableContext table, boolean isReset) {
    List<Integer> buckets = IntStream.range(0, table.getInfo().bucketCount()).boxed().toList();
    Duration timeout = table.getClient().getConfig().requestTimeout();
    return new OffsetFinder(table)
        .findStatuses(buckets, timeout)
        .thenApplyAsync(
            statuses ->
                buckets.stream()
                    .map(
                        bucket ->
                            callWithRetries(
                                table, statuses.get(bucket), isReset, timeout, MAX_ATTEMPT_COUNT))
                    .toList(),
            table.getClient().getLoop());
  }

  private static CompletableFuture<KeyHorizon> callWithRetries(
      TableContext table,
      @Nullable BucketStatus status,
      boolean isReset,
      Duration timeout,
      int attemptCount) {
    return callLeader(table, status, isReset, timeout)
        .exceptionallyCompose(
            failure -> {
              if (status == null
                  || attemptCount == 1
                  || RpcException.from(failure).getError() != RpcError.NOT_LEADER) {
                return CompletableFuture.failedFuture(failure);
              }
              return new OffsetFinder(table)
                  .findStatuses(List.of(status.bucket()), timeout)
                  .thenComposeAsync(
                      statuses ->
                          callWithRetries(
                              table,
                              statuses.get(status.bucket()),
                              isReset,
                              timeout,
                              attemptCount - 1),
                      table.getClient().getLoop());
            });
  }

  private static CompletableFuture<KeyHorizon> callLeader(
      TableContext table, @Nullable BucketStatus status, boolean isReset, Duration timeout) {
    if (status == null) {
      return CompletableFuture.failedFuture(
          new LodestarException(ErrorCode.UNAVAILABLE, "the bucket has no reachable leader"));
    }
    TableInfo info = table.getInfo();
    ShardAddress shard = table.getShard(status.bucket(), status.leaderId());
    return table
        .getClient()
        .getRpc()
        .call(
            shard.address(),
            shard.shard(),
            KeyHorizonRpcs.KEY_HORIZON,
            new KeyHorizonRequest(
                info.name(), info.uuid(), info.getGroupId(status.bucket()), isReset),
            timeout.toNanos());
  }
}
