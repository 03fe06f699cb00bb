package io.lodestar.client.internal.history;

import com.google.common.collect.Maps;
import io.lodestar.client.internal.routing.ClientContext;
import io.lodestar.client.internal.routing.TableContext;
import io.lodestar.client.internal.stream.PositionVerifier;
import io.lodestar.client.internal.stream.ReadAhead;
import io.lodestar.client.stream.TablePosition;
import io.lodestar.core.history.HistoryPlan;
import io.lodestar.core.history.HistoryRpcs;
import io.lodestar.core.history.OffsetRange;
import io.lodestar.core.history.VersionRange;
import io.lodestar.core.schema.Schema;
import io.lodestar.parquet.BaseFallback;
import io.lodestar.parquet.BucketHistory;
import io.lodestar.parquet.ChangeSource;
import io.lodestar.parquet.LostBaseException;
import io.lodestar.parquet.PlanSlices;
import io.lodestar.parquet.ScanMemory;
import io.lodestar.parquet.ScanSource;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Gets a scan's plans from a node and its hot changes from the leaders. After a failure it waits
 * and plans again, since a URL may have expired or compaction may have replaced a file.
 */
public final class ClusterScanSource implements ScanSource {
  private final TableContext table;
  private final ClientContext client;
  private final Schema schema;
  private final TablePosition endOffsets;
  private final ReadAhead readAhead;
  private final RetryBackoff backoff;
  private final BaseFallback fallback = new BaseFallback();

  /** The verified epochs of the last plan's buckets, where {@link #endOffsets} has one. */
  private Map<Integer, Integer> epochs = Map.of();

  public ClusterScanSource(
      TableContext table, Schema schema, TablePosition endOffsets, ScanMemory memory) {
    this.schema = schema;
    readAhead = ReadAhead.forScan(memory);
    this.table = table;
    this.endOffsets = endOffsets;
    client = table.getClient();
    backoff = new RetryBackoff(client);
  }

  @Override
  public List<BucketHistory> planHistories(List<VersionRange> ranges) {
    var request =
        new HistoryRpcs.PlanRequest(
            HistoryRpcs.TableReference.of(table.getInfo()),
            ranges.stream()
                .map(
                    range ->
                        new OffsetRange(range.bucket(), range.startVersion(), range.endOffset()))
                .toList(),
            HistoryRpcs.MAX_SLICE_COUNT,
            fallback.getUnreadableBases());
    HistoryPlan plan = client.await(() -> client.call(HistoryRpcs.PLAN_SCAN, request));
    table.getDefinition().verifySchema(plan.schema());
    TablePosition requested =
        endOffsets.selectBuckets(
            ranges.stream().map(VersionRange::bucket).collect(Collectors.toSet()));
    TablePosition verified = PositionVerifier.verifyScanEnd(table, requested, plan.epochs());
    epochs = Maps.filterKeys(verified.getEpochs(), requested.getEpochs()::containsKey);

    List<BucketHistory> histories = new ArrayList<>();
    for (HistoryPlan.BucketPlan bucket : plan.buckets()) {
      long endOffset = ranges.get(histories.size()).endOffset();
      if (bucket.expired()) {
        throw HistoryErrors.newExpiredException(
            table.getInfo(), bucket, "as of offset " + (endOffset - 1));
      }
      histories.add(PlanSlices.getHistory(plan, bucket, endOffset));
    }
    return histories;
  }

  @Override
  public ChangeSource openHotLog(List<OffsetRange> ranges, @Nullable BitSet columns) {
    return new StreamChangeSource(
        table, schema, ranges, endOffsets.withEpochs(epochs), columns, readAhead);
  }

  @Override
  public void handleFailure(
      IOException failure, List<BucketHistory> histories, boolean hasProgressed)
      throws IOException {
    if (fallback.recordFailure(failure, histories)) {
      backoff.recordProgress();
      return;
    }
    if (hasProgressed) {
      backoff.recordProgress();
    }
    HistoryErrors.reportUnreadableFile(table, failure);
    if (!HistoryErrors.isRetriable(failure) || !backoff.recordFailure()) {
      throw fallback.isUnrecoverable(failure, histories) ? new LostBaseException(failure) : failure;
    }
    backoff.awaitDelay();
  }
}
