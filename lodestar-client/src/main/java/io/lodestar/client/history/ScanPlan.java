package io.lodestar.client.history;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Throwables;
import com.google.common.collect.Lists;
import com.google.common.util.concurrent.ThreadFactoryBuilder;
import com.google.common.util.concurrent.Uninterruptibles;
import io.lodestar.client.ErrorCode;
import io.lodestar.client.LodestarException;
import io.lodestar.client.Row;
import io.lodestar.client.Table;
import io.lodestar.client.stream.TablePosition;
import io.lodestar.core.history.OffsetRange;
import io.lodestar.core.row.Comparison;
import io.lodestar.core.schema.Column;
import io.lodestar.core.schema.Schema;
import java.util.List;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;

/** A scan whose position is fixed. Reading it again gives the same rows. */
public final class ScanPlan {
  /** Bounds a reader's memory, which grows with the changes since the bases of its buckets. */
  private static final int MAX_SPLIT_BUCKET_COUNT = 32;

  private final Table table;
  private final Schema schema;
  private final List<Integer> columns;
  private final List<Comparison> filter;
  private final TablePosition endOffsets;

  ScanPlan(
      Table table,
      Schema schema,
      List<Integer> columns,
      List<Comparison> filter,
      TablePosition endOffsets) {
    this.table = table;
    this.schema = schema;
    this.columns = columns;
    this.filter = filter;
    this.endOffsets = endOffsets;
  }

  /** Returns the selected columns, in the order of the selection. */
  public List<Column> getColumns() {
    return columns.stream().map(schema::getColumn).toList();
  }

  /**
   * Returns each bucket's first offset that the rows do not reflect. A stream from there continues
   * the scan exactly.
   */
  public TablePosition getEndOffsets() {
    return endOffsets;
  }

  /**
   * Divides the scan into about {@code splitCount} splits, or more for many buckets. Empty buckets
   * are in no split.
   */
  public List<ScanSplit> getSplits(int splitCount) {
    checkArgument(splitCount >= 1, "splitCount=%s is below 1", splitCount);
    List<OffsetRange> ranges =
        endOffsets.entrySet().stream()
            .filter(entry -> entry.getValue() > 0)
            .map(entry -> new OffsetRange(entry.getKey(), 0, entry.getValue()))
            .toList();
    // Neighboring buckets are neighbors in the files, so they go to the same split.
    int bucketsPerSplit =
        Math.min(MAX_SPLIT_BUCKET_COUNT, 1 + Math.max(0, ranges.size() - 1) / splitCount);
    return Lists.partition(ranges, bucketsPerSplit).stream()
        .map(
            part ->
                new ScanSplit(
                    table.getInfo().uuid(), columns, filter, part, endOffsets.getEpochs()))
        .toList();
  }

  /** Passes every row to {@code action}, on the calling thread. */
  public void forEachRow(Consumer<Row> action) {
    for (ScanSplit split : getSplits(1)) {
      try (ScanReader reader = new ScanReader(table, split)) {
        while (reader.next()) {
          action.accept(reader.getRow());
        }
      }
    }
  }

  /**
   * Calls {@code action} with a reader for each split, on {@code threadCount} new threads, and
   * returns when all have ended. The first failure interrupts the others and is rethrown.
   */
  public void readSplits(int threadCount, Consumer<ScanReader> action) {
    // More splits than threads even out buckets of different sizes.
    List<ScanSplit> splits = getSplits(threadCount == 1 ? 1 : 2 * threadCount);
    ExecutorService threads =
        Executors.newFixedThreadPool(
            threadCount,
            new ThreadFactoryBuilder().setNameFormat("lodestar-scan-%d").setDaemon(true).build());
    CompletionService<ScanSplit> completions = new ExecutorCompletionService<>(threads);
    try {
      for (ScanSplit split : splits) {
        completions.submit(
            () -> {
              try (ScanReader reader = new ScanReader(table, split)) {
                action.accept(reader);
              }
            },
            split);
      }
      for (int count = 0; count < splits.size(); count++) {
        completions.take().get();
      }
    } catch (ExecutionException e) {
      Throwables.throwIfUnchecked(requireNonNull(e.getCause()));
      throw new IllegalStateException(e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new LodestarException(ErrorCode.UNAVAILABLE, "interrupted during a scan", e);
    } finally {
      threads.shutdownNow();
      Uninterruptibles.awaitTerminationUninterruptibly(threads);
    }
  }
}
