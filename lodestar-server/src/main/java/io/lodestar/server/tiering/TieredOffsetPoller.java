package io.lodestar.server.tiering;

import com.google.common.primitives.Ints;
import io.lodestar.core.bytes.MalformedDataException;
import io.lodestar.core.metadata.TableInfo;
import io.lodestar.history.metadata.Marker;
import io.lodestar.server.concurrent.Backoff;
import io.lodestar.server.history.HistoryService;
import io.lodestar.server.history.TieringRpcs;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Tells a node's replicas of one table how far they are tiered. Runs on the control loop.
 *
 * <p>The offsets always come from a commit marker that has been written. The controller's leader
 * quotes those of this node's buckets, so the cost is independent of the cluster's size. Only if it
 * cannot does the node read the marker, which has an offset for every bucket.
 */
final class TieredOffsetPoller {
  private static final long MAX_CALL_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** Large tables are polled less often, which limits the controller's load from all nodes. */
  private static final int MAX_BUCKETS_PER_SECOND = 2000;

  private final TieringContext context;
  private final HistoryService history;
  private final List<ShardTiering> shards;
  private final TableInfo table;
  private final Backoff backoff;
  private final long intervalNanos;
  private long requestedAtNanos;
  private boolean isRequesting;

  TieredOffsetPoller(
      TieringContext context, HistoryService history, List<ShardTiering> shards, TableInfo table) {
    this.context = context;
    this.history = history;
    this.shards = shards;
    this.table = table;
    long tickNanos = history.getTickNanos();
    backoff =
        new Backoff(
            context.loop(), "Reading the commit marker of table '" + table.name() + "'", tickNanos);
    intervalNanos =
        Math.clamp(
            TimeUnit.SECONDS.toNanos(table.bucketCount()) / MAX_BUCKETS_PER_SECOND,
            tickNanos / 2,
            Math.max(tickNanos, context.intervalNanos()));
    requestedAtNanos = context.loop().getNanoTime() - intervalNanos;
  }

  /** Requests the offsets of {@code localBuckets}, if that is due. */
  void poll(List<Integer> localBuckets) {
    long nowNanos = context.loop().getNanoTime();
    if (isRequesting || backoff.isWaiting() || nowNanos - requestedAtNanos < intervalNanos) {
      return;
    }
    isRequesting = true;
    requestedAtNanos = nowNanos;
    int[] buckets = Ints.toArray(localBuckets);
    context
        .controller()
        .callLeader(
            TieringRpcs.GET_TIERED_OFFSETS,
            new TieringRpcs.GetTieredOffsets(table.id(), table.uuid(), buckets),
            Math.clamp(
                context.intervalNanos(), TimeUnit.SECONDS.toNanos(1), MAX_CALL_TIMEOUT_NANOS))
        .thenApply(response -> checkOffsetCount(response.offsets(), buckets.length))
        .exceptionallyCompose(_ -> history.readBlobStore(() -> readMarkerOffsets(buckets)))
        .whenComplete(
            (offsets, failure) -> {
              isRequesting = false;
              backoff.recordOutcome(failure);
              if (failure == null) {
                shards.forEach(shard -> shard.advanceTieredOffsets(table, buckets, offsets));
              }
            });
  }

  private static long[] checkOffsetCount(long @Nullable [] offsets, int bucketCount) {
    if (offsets == null || offsets.length != bucketCount) {
      throw new MalformedDataException(
          "the response lacks one offset for each of " + bucketCount + " buckets");
    }
    return offsets;
  }

  private long[] readMarkerOffsets(int[] buckets) {
    Marker marker = history.getReader().findMarker(table.uuid());
    return marker == null
        ? new long[buckets.length]
        : Arrays.stream(buckets).mapToLong(bucket -> marker.tieredOffsets()[bucket]).toArray();
  }
}
