package io.lodestar.parquet;

import static java.util.Objects.requireNonNull;

import io.lodestar.parquet.column.ColumnBuffer;
import io.lodestar.parquet.column.ColumnVector;
import java.io.IOException;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntFunction;

/**
 * Reads only the key columns, so that the other columns are fetched only from the row groups that
 * hold some keys. Unlike a Bloom filter it costs the writers nothing; see journal/key-filters.md.
 */
public final class KeyProbe implements PageScanner.Selector {
  private final RowSelection selection;
  private final IntFunction<KeyMatches> buckets;
  private final PageScanner scanner;
  private final int[] rows = new int[ColumnBuffer.MAX_ROW_COUNT];
  private List<ColumnFilter> filters = List.of();

  /** Each bucket's slices must continue at its {@link KeyMatches#getProbedEndOffset}. */
  KeyProbe(
      FooterCache footers,
      FetchBudget budget,
      List<FileSlice> slices,
      RowSelection selection,
      IntFunction<KeyMatches> buckets) {
    this.selection = selection;
    this.buckets = buckets;
    scanner = new PageScanner(footers, budget, slices, this);
  }

  /** Adds the matches in {@code slices} to {@code buckets}, which stay valid after an exception. */
  public static void probeSlices(
      FileOpener opener,
      List<FileSlice> slices,
      RowSelection selection,
      Map<Integer, KeyMatches> buckets)
      throws IOException {
    ScanMemory memory = ScanMemory.divideHeap(1);
    new KeyProbe(
            new FooterCache(
                opener, Set.copyOf(buckets.keySet())::contains, memory.getFooterBytes()),
            FetchBudget.forScan(memory),
            SliceOrder.groupByFile(slices),
            selection,
            bucket -> requireNonNull(buckets.get(bucket)))
        .findMatches();
  }

  @Override
  public BitSet selectFields(FileLayout layout) {
    filters = selection.createFilters(layout, selection.schema()::isKeyColumn);
    BitSet fields = new BitSet();
    filters.forEach(filter -> filter.addField(fields));
    return fields;
  }

  @Override
  public boolean isGroupSelected(FileFooter.Group group) {
    return filters.stream().allMatch(filter -> filter.mayMatch(group));
  }

  @Override
  public void onSliceEnd(FileSlice slice) {
    buckets.apply(slice.bucket()).recordProbed(slice.endOffset());
  }

  /** Runs once. */
  void findMatches() throws IOException {
    try (scanner) {
      while (scanner.next()) {
        probeRun();
      }
    }
  }

  private void probeRun() throws IOException {
    FileSlice slice = scanner.getSlice();
    ColumnVector offsets = scanner.readField(FileLayout.OFFSET_INDEX);
    int count = 0;
    for (int row = scanner.getStartRow(); row < scanner.getEndRow(); row++) {
      rows[count] = row;
      count +=
          offsets.getLong(row) >= slice.startOffset() && offsets.getLong(row) < slice.endOffset()
              ? 1
              : 0;
    }
    for (int index = 0; index < filters.size() && count > 0; index++) {
      count = filters.get(index).retainMatches(scanner, rows, count);
    }
    KeyMatches matches = buckets.apply(slice.bucket());
    if (count > 0) {
      matches.addMatches(offsets.getLong(rows[0]), offsets.getLong(rows[count - 1]) + 1);
    }
    matches.recordProbed(scanner.getRunEndOffset());
  }
}
