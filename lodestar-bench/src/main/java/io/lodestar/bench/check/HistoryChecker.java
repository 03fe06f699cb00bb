package io.lodestar.bench.check;

import io.lodestar.bench.generator.TableModel.Query;
import io.lodestar.bench.store.Change;
import io.lodestar.bench.store.Digests;
import io.lodestar.bench.store.Row;
import io.lodestar.bench.store.StoreTable;
import io.lodestar.bench.store.Threshold;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Maintains aggregates of a table from its stream, and compares them with scans of its history at
 * the same offsets. Thread-safe.
 */
public final class HistoryChecker {
  /** A bucket's totals: its end offset, then a (row count, sum) pair per aggregate. */
  private final long[][] buckets;

  private final TableChecker checker;
  private final Query[] queries;
  private final int maxScannedBuckets;

  /** Each scan covers a new sample of {@code maxScannedBuckets} buckets, or all if that is 0. */
  public HistoryChecker(TableChecker checker, int maxScannedBuckets) {
    this.maxScannedBuckets = maxScannedBuckets;
    this.checker = checker;
    queries = checker.table.getQueries().toArray(Query[]::new);
    // The last aggregate covers all rows, and sums their digests.
    buckets = new long[checker.table.getSpec().buckets()][getCountIndex(queries.length + 1)];
  }

  void recordChange(Change change, long digestDelta) {
    boolean hasBefore = change.getType() != Change.Type.INSERT;
    boolean hasAfter = change.getType() != Change.Type.DELETE;
    long[] totals = buckets[change.getBucket()];
    synchronized (totals) {
      totals[0] = change.getOffset() + 1;
      for (int i = 0; i < queries.length; i++) {
        Threshold filter = queries[i].filter();
        int sumColumn = queries[i].sumColumn();
        if (hasBefore && filter.test(change.getBeforeImageSource(filter.column()))) {
          totals[getCountIndex(i)]--;
          totals[getCountIndex(i) + 1] -=
              getAddend(change.getBeforeImageSource(sumColumn), sumColumn);
        }
        if (hasAfter && filter.test(change.getRow())) {
          totals[getCountIndex(i)]++;
          totals[getCountIndex(i) + 1] += getAddend(change.getRow(), sumColumn);
        }
      }
      totals[getCountIndex(queries.length)] += (hasAfter ? 1 : 0) - (hasBefore ? 1 : 0);
      totals[getCountIndex(queries.length) + 1] += digestDelta;
    }
  }

  /** Runs the table's query {@code queryIndex} as of the offsets that the stream has reached. */
  public void checkQuery(StoreTable store, int queryIndex) {
    int sumColumn = queries[queryIndex].sumColumn();
    checkAggregate(
        store,
        queryIndex,
        new int[] {sumColumn},
        queries[queryIndex].filter(),
        row -> getAddend(row, sumColumn));
  }

  /** Compares every column of every row, as of the offsets that the stream has reached. */
  public void checkAllRows(StoreTable store) {
    int[] columns = checker.table.getAllColumns();
    checkAggregate(
        store, queries.length, columns, null, row -> Digests.digestColumns(row, columns));
  }

  private void checkAggregate(
      StoreTable store,
      int aggregateIndex,
      int[] columns,
      @Nullable Threshold filter,
      ToLongFunction<Row> addend) {
    long[] endOffsets = new long[buckets.length];
    long[] expected = new long[2];
    // The other buckets are scanned as of offset 0, at which they are empty.
    for (int bucket : chooseScannedBuckets()) {
      long[] totals = buckets[bucket];
      synchronized (totals) {
        endOffsets[bucket] = totals[0];
        expected[0] += totals[getCountIndex(aggregateIndex)];
        expected[1] += totals[getCountIndex(aggregateIndex) + 1];
      }
    }
    long[] actual = new long[2];
    store.scanRows(
        endOffsets,
        columns,
        filter,
        row -> {
          actual[0]++;
          actual[1] += addend.applyAsLong(row);
        });
    if (!Arrays.equals(actual, expected)) {
      checker.addViolation(
          Promise.P4,
          "a %s scan has [row count, sum] %s, but the stream has %s, at end offsets %s"
              .formatted(
                  filter == null ? "full" : "filtered",
                  Arrays.toString(actual),
                  Arrays.toString(expected),
                  Arrays.toString(endOffsets)));
    }
  }

  private List<Integer> chooseScannedBuckets() {
    List<Integer> numbers =
        new ArrayList<>(IntStream.of(checker.listVerifiedBuckets()).boxed().toList());
    if (maxScannedBuckets == 0) {
      return numbers;
    }
    Collections.shuffle(numbers);
    return numbers.subList(0, Math.min(maxScannedBuckets, numbers.size()));
  }

  private static int getCountIndex(int aggregateIndex) {
    return 1 + 2 * aggregateIndex;
  }

  private static long getAddend(Row row, int column) {
    return row.isNull(column) ? 0 : row.getLong(column);
  }
}
