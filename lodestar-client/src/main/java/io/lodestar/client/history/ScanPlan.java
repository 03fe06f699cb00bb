package io.lodestar.client.history;

import static com.google.common.base.Preconditions.checkArgument;
import static io.lodestar.client.internal.ClientInternals.getContext;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Throwables;
import com.google.common.primitives.Ints;
import com.google.common.util.concurrent.ThreadFactoryBuilder;
import com.google.common.util.concurrent.Uninterruptibles;
import io.lodestar.client.ErrorCode;
import io.lodestar.client.LodestarException;
import io.lodestar.client.Row;
import io.lodestar.client.Table;
import io.lodestar.client.internal.routing.ClientContext;
import io.lodestar.client.stream.TablePosition;
import io.lodestar.core.history.HistoryRpcs;
import io.lodestar.core.history.VersionRange;
import io.lodestar.core.row.ColumnPredicate;
import io.lodestar.core.schema.Column;
import io.lodestar.core.schema.Schema;
import io.lodestar.parquet.ScanMemory;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** A scan whose position is fixed. Reading it again gives the same rows. */
public final class ScanPlan {
  private final Table table;
  private final Schema schema;
  private final List<Integer> columns;
  private final List<ColumnPredicate> filter;

  /** The position of the buckets that the filter can match. */
  private final TablePosition endOffsets;

  private final Supplier<TablePosition> allEndOffsets;

  ScanPlan(
      Table table,
      Schema schema,
      List<Integer> columns,
      List<ColumnPredicate> filter,
      TablePosition endOffsets,
      Supplier<TablePosition> allEndOffsets) {
    this.allEndOffsets = allEndOffsets;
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

  /** Returns the indexes of {@link #getColumns} in a {@link ScanReader#getRowReader}. */
  public int[] getColumnIndexes() {
    return Ints.toArray(columns);
  }

  /**
   * Returns each bucket's first offset that the rows do not reflect. A stream from there continues
   * the scan exactly. The first call finds the offsets of the buckets that the filter excludes.
   */
  public TablePosition getEndOffsets() {
    return allEndOffsets.get();
  }

  /** Like {@link #getEndOffsets}, without the buckets that the filter excludes. */
  public TablePosition getSelectedEndOffsets() {
    return endOffsets;
  }

  /**
   * Divides the scan into about {@code splitCount} splits of equal work, or more for a large table.
   * A large bucket may be in several splits, and an empty one is in none.
   */
  public List<ScanSplit> getSplits(int splitCount) {
    checkArgument(splitCount >= 1, "splitCount=%s is below 1", splitCount);
    if (endOffsets.getOffsets().values().stream().allMatch(offset -> offset == 0)) {
      return List.of();
    }
    ClientContext client = getContext(table).getClient();
    var request =
        new HistoryRpcs.SplitRequest(
            HistoryRpcs.TableReference.of(table.getInfo()),
            new TreeMap<>(endOffsets.getOffsets()),
            splitCount);
    return client.await(() -> client.call(HistoryRpcs.SPLIT_SCAN, request)).splits().stream()
        .map(this::createSplit)
        .toList();
  }

  /** Opens one reader of all rows. */
  public ScanReader openReader(ScanMemory memory) {
    List<VersionRange> ranges =
        endOffsets.getOffsets().entrySet().stream()
            .map(entry -> VersionRange.ofAllRows(entry.getKey(), entry.getValue()))
            .toList();
    return new ScanReader(table, createSplit(ranges), memory);
  }

  /** Passes every row to {@code action}, on the calling thread. */
  public void forEachRow(Consumer<Row> action) {
    try (ScanReader reader = openReader(ScanMemory.divideHeap(2))) {
      while (reader.next()) {
        action.accept(reader.getRow());
      }
    }
  }

  /**
   * Calls {@code action} with a reader for each split, on {@code threadCount} new threads, and
   * returns when all have ended. The first failure interrupts the others and is rethrown.
   */
  public void readSplits(int threadCount, Consumer<ScanReader> action) {
    List<ScanSplit> splits = getSplits(threadCount);
    ScanMemory memory = ScanMemory.divideHeap(threadCount);
    ExecutorService threads =
        Executors.newFixedThreadPool(
            threadCount,
            new ThreadFactoryBuilder().setNameFormat("lodestar-scan-%d").setDaemon(true).build());
    CompletionService<ScanSplit> completions = new ExecutorCompletionService<>(threads);
    try {
      for (ScanSplit split : splits) {
        completions.submit(
            () -> {
              try (ScanReader reader = new ScanReader(table, split, memory)) {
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

  private ScanSplit createSplit(List<VersionRange> ranges) {
    return new ScanSplit(
        table.getInfo().uuid(),
        columns,
        filter,
        ranges,
        endOffsets.getEpochs(),
        endOffsets.getTerms(),
        schema.getVersion());
  }
}
