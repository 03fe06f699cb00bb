package io.lodestar.server.tiering;

import com.google.common.primitives.Ints;
import io.lodestar.core.bytes.MalformedDataException;
import io.lodestar.core.metadata.TableInfo;
import io.lodestar.server.concurrent.Backoff;
import io.lodestar.server.history.HistoryService;
import io.lodestar.server.history.TieringRpcs;
import io.lodestar.server.history.TieringRpcs.TieredOffsets;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Tells a node's replicas of one table how far they are tiered. Runs on the control loop.
 *
 * <p>The offsets always come from a commit marker that has been written. The controller's leader
 * quotes those of this node's buckets, so the cost is independent of the cluster's size. Only if it
 * cannot, and after a restart, does the node read the marker and its head, which has every bucket.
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
  private boolean isReadingHead;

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
        .thenApply(response -> checkOffsetCount(response, buckets.length))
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

  /** Reads the blob store at once, since writes wait and the controller may not be up yet. */
  void readHead(List<Integer> localBuckets) {
    if (isReadingHead) {
      return;
    }
    isReadingHead = true;
    int[] buckets = Ints.toArray(localBuckets);
    history
        .readBlobStore(() -> readMarkerOffsets(buckets))
        .whenComplete(
            (offsets, failure) -> {
              isReadingHead = false;
              for (ShardTiering shard : shards) {
                if (failure == null) {
                  shard.advanceTieredOffsets(table, buckets, offsets);
                } else {
                  shard.reportReadFailure(table, buckets);
                }
              }
            });
  }

  private static TieredOffsets checkOffsetCount(TieredOffsets response, int bucketCount) {
    if (response.offsets() == null
        || response.timestamps() == null
        || response.offsets().length != bucketCount) {
      throw new MalformedDataException(
          "the response lacks an offset and a timestamp for each of " + bucketCount + " buckets");
    }
    return response;
  }

  private TieredOffsets readMarkerOffsets(int[] buckets) {
    return TieredOffsets.of(history.getReader().openIndex(table).getHead(), buckets);
  }
}
