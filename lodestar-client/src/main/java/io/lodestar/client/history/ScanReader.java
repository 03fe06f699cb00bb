package io.lodestar.client.history;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import io.lodestar.client.ErrorCode;
import io.lodestar.client.LodestarException;
import io.lodestar.client.Row;
import io.lodestar.client.Table;
import io.lodestar.client.routing.ClientContext;
import io.lodestar.client.routing.TableContext;
import io.lodestar.client.stream.PositionVerifier;
import io.lodestar.client.stream.TablePosition;
import io.lodestar.core.history.HistoryPlan;
import io.lodestar.core.history.HistoryRpcs;
import io.lodestar.core.history.OffsetRange;
import io.lodestar.core.row.Comparison;
import io.lodestar.core.row.RowReader;
import io.lodestar.core.schema.Schema;
import io.lodestar.parquet.AsOfReader;
import io.lodestar.parquet.BaseFallback;
import io.lodestar.parquet.BucketHistory;
import io.lodestar.parquet.LostBaseException;
import io.lodestar.parquet.PlanSlices;
import io.lodestar.parquet.RowSelection;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A blocking cursor over the rows of one {@link ScanSplit}, for one thread. Versions ascend within
 * a bucket, which lets it resume from a new plan when a URL has expired or compaction has replaced
 * a file. It fails with {@link LodestarException}.
 */
public final class ScanReader implements AutoCloseable {
  private final TableContext table;
  private final ClientContext client;
  private final ScanSplit split;
  private final RowSelection selection;
  private final int[] columns;
  private final RowReader row;
  private final RetryBackoff backoff;

  /** For each range of the split, the least version that has not been examined. */
  private final long[] nextVersions;

  private final Int2IntOpenHashMap rangeIndexes = new Int2IntOpenHashMap();

  /** The buckets of the plan that is being read. */
  private final IntArrayList plannedBuckets = new IntArrayList();

  private final List<BucketHistory> histories = new ArrayList<>();
  private final BaseFallback fallback = new BaseFallback();
  private @Nullable AsOfReader rows;
  private int bucket = -1;
  private int rangeIndex;
  private boolean closed;

  /** Opens a split that was planned for {@code table}, by this or another client. */
  public ScanReader(Table table, ScanSplit split) {
    this.table = table.getContext();
    this.split = split;
    client = this.table.getClient();
    if (!table.getInfo().uuid().equals(split.tableUuid())) {
      throw new LodestarException(
          ErrorCode.NOT_FOUND,
          "the split belongs to table "
              + split.tableUuid()
              + ", but '"
              + table.getInfo().name()
              + "' is "
              + table.getInfo().uuid());
    }
    columns = split.columns().stream().mapToInt(Integer::intValue).toArray();
    int lastColumn =
        IntStream.concat(
                Arrays.stream(columns), split.filter().stream().mapToInt(Comparison::column))
            .max()
            .orElse(0);
    Schema schema =
        lastColumn < table.getSchema().getColumnCount()
            ? table.getSchema()
            : table.refreshInfo().schema();
    BitSet selected = new BitSet();
    split.columns().forEach(selected::set);
    selection = new RowSelection(schema, selected, split.filter());
    row = new RowReader(schema);
    backoff = new RetryBackoff(client);
    nextVersions = split.ranges().stream().mapToLong(OffsetRange::startOffset).toArray();
    for (int index = 0; index < nextVersions.length; index++) {
      rangeIndexes.put(split.ranges().get(index).bucket(), index);
    }
  }

  /** Advances to the next row, or returns false after the last. */
  public boolean next() {
    checkState(!closed, "the reader is closed");
    while (rows != null || openNextPlan()) {
      AsOfReader current = requireNonNull(rows);
      try {
        if (current.next()) {
          if (current.getBucket() != bucket) {
            bucket = current.getBucket();
            rangeIndex = rangeIndexes.get(bucket);
          }
          nextVersions[rangeIndex] = current.getVersion() + 1;
          backoff.recordProgress();
          return true;
        }
        finishPlan();
      } catch (IOException e) {
        prepareRetry(current, e);
      } catch (RuntimeException e) {
        close();
        throw e;
      }
    }
    return false;
  }

  public int getBucket() {
    return bucket;
  }

  /** Returns the offset of the change that wrote the current row. */
  public long getVersion() {
    return requireNonNull(rows).getVersion();
  }

  /** Returns the timestamp of that change. */
  public long getTimestampMicros() {
    return requireNonNull(rows).getTimestampMicros();
  }

  /**
   * Returns a view that is valid until {@link #next}. It has the table's column indexes; read only
   * the selected ones.
   */
  public RowReader getRowReader() {
    requireNonNull(rows).readRow(row);
    return row;
  }

  /** Returns a copy of the current row's selected columns. */
  public Row getRow() {
    return Row.copyOf(getRowReader(), columns);
  }

  /** Returns a split of exactly the rows after the current one, for a checkpoint. */
  public ScanSplit getRemainingSplit() {
    return new ScanSplit(
        split.tableUuid(), split.columns(), split.filter(), getRemainingRanges(), split.epochs());
  }

  @Override
  public void close() {
    closed = true;
    closeRows();
  }

  private List<OffsetRange> getRemainingRanges() {
    List<OffsetRange> ranges = new ArrayList<>();
    for (int index = 0; index < nextVersions.length; index++) {
      OffsetRange range = split.ranges().get(index);
      if (nextVersions[index] < range.endOffset()) {
        ranges.add(new OffsetRange(range.bucket(), nextVersions[index], range.endOffset()));
      }
    }
    return ranges;
  }

  private boolean openNextPlan() {
    List<OffsetRange> ranges = getRemainingRanges();
    if (ranges.isEmpty()) {
      return false;
    }
    var request =
        new HistoryRpcs.PlanRequest(
            HistoryRpcs.TableReference.of(table.getInfo()),
            ranges,
            HistoryRpcs.MAX_SLICE_COUNT,
            fallback.getUnreadableBases());
    HistoryPlan plan = client.await(() -> client.call(HistoryRpcs.PLAN_SCAN, request));
    table.verifySchema(plan.schema());
    TablePosition end =
        PositionVerifier.verifyInHistory(
            table.getInfo(), getRemainingSplit().getEndOffsets(), plan.epochs());
    histories.clear();
    plannedBuckets.clear();
    for (HistoryPlan.BucketPlan bucketPlan : plan.buckets()) {
      OffsetRange range = ranges.get(histories.size());
      if (bucketPlan.expired()) {
        throw HistoryErrors.newExpiredException(
            table.getInfo(), bucketPlan, "as of offset " + (range.endOffset() - 1));
      }
      histories.add(
          PlanSlices.getHistory(plan, bucketPlan, range.endOffset(), range.startOffset()));
      plannedBuckets.add(range.bucket());
    }
    rows =
        new AsOfReader(
            client.getFileOpener(),
            selection,
            histories,
            (hotRanges, hotColumns) ->
                new StreamChangeSource(
                    table,
                    hotRanges,
                    Maps.filterKeys(end.getEpochs(), split.epochs()::containsKey),
                    hotColumns));
    return true;
  }

  private void finishPlan() {
    closeRows();
    backoff.recordProgress();
    plannedBuckets.forEach(
        finished -> {
          int index = rangeIndexes.get(finished);
          nextVersions[index] = split.ranges().get(index).endOffset();
        });
  }

  private void prepareRetry(AsOfReader failed, IOException cause) {
    // Rows that the filter rejected count as progress too.
    plannedBuckets.forEach(
        planned -> {
          int index = rangeIndexes.get(planned);
          if (failed.getExaminedEndOffset(planned) > nextVersions[index]) {
            nextVersions[index] = failed.getExaminedEndOffset(planned);
            backoff.recordProgress();
          }
        });
    closeRows();
    if (fallback.recordFailure(cause, histories)) {
      backoff.recordProgress();
      return;
    }
    if (!HistoryErrors.isRetriable(cause) || !backoff.recordFailure()) {
      throw HistoryErrors.convertFailure(
          table.getInfo(),
          fallback.isUnrecoverable(cause, histories) ? new LostBaseException(cause) : cause);
    }
    client.await(
        () ->
            CompletableFuture.supplyAsync(
                () -> true,
                task ->
                    client
                        .getLoop()
                        .execute(() -> client.getLoop().schedule(backoff.getDelayNanos(), task))));
  }

  private void closeRows() {
    if (rows != null) {
      HistoryErrors.closeQuietly(rows);
      rows = null;
    }
  }
}
