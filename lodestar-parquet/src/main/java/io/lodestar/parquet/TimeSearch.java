package io.lodestar.parquet;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import io.lodestar.parquet.column.ChunkInfo;
import io.lodestar.parquet.column.ColumnVector;
import java.io.IOException;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** Finds the first changes at or after a time in changelog files, with overlapping requests. */
public final class TimeSearch implements PageScanner.Selector {
  /** A timestamp column is small, so the number of requests is the limit. */
  private static final int BUDGET_SHARE_COUNT = 2;

  private final long timestampMicros;
  private final PageScanner scanner;
  private final Map<Integer, Long> offsets = new TreeMap<>();

  private TimeSearch(FileOpener opener, List<FileSlice> slices, long timestampMicros) {
    this.timestampMicros = timestampMicros;
    slices.forEach(slice -> offsets.put(slice.bucket(), slice.endOffset()));
    checkArgument(offsets.size() == slices.size(), "a bucket has several slices");
    scanner =
        new PageScanner(
            new FooterCache(
                opener, Set.copyOf(offsets.keySet())::contains, FooterCache.DEFAULT_MAX_BYTES),
            FetchBudget.forStream(BUDGET_SHARE_COUNT),
            SliceOrder.groupByFile(slices),
            this);
  }

  /**
   * Returns the first offset in {@code slice} with a timestamp of at least {@code timestampMicros},
   * else its end.
   */
  public static long findOffset(FileOpener opener, FileSlice slice, long timestampMicros)
      throws IOException {
    return requireNonNull(findOffsets(opener, List.of(slice), timestampMicros).get(slice.bucket()));
  }

  /** Like {@link #findOffset}, for one slice of each of some buckets. */
  public static Map<Integer, Long> findOffsets(
      FileOpener opener, List<FileSlice> slices, long timestampMicros) throws IOException {
    return new TimeSearch(opener, slices, timestampMicros).searchSlices();
  }

  @Override
  public BitSet selectFields(FileLayout layout) {
    BitSet fields = new BitSet();
    fields.set(FileLayout.TIMESTAMP_INDEX);
    return fields;
  }

  @Override
  public boolean isGroupSelected(FileFooter.Group group) {
    ChunkInfo chunk = group.chunks().get(FileLayout.TIMESTAMP_INDEX);
    return chunk.minValue() < timestampMicros && chunk.maxValue() >= timestampMicros;
  }

  /** A row group that is wholly at or after the time is not fetched. */
  @Override
  public void onSliceEnd(FileSlice slice) throws CorruptFileException {
    FileFooter footer = scanner.getFooter();
    FileFooter.Rows rows = footer.findRows(slice);
    for (long row = rows.startRow(); row < rows.endRow(); ) {
      FileFooter.Group group = footer.groups().get(footer.findGroup(row));
      if (group.chunks().get(FileLayout.TIMESTAMP_INDEX).minValue() >= timestampMicros) {
        offsets.merge(slice.bucket(), slice.startOffset() + row - rows.startRow(), Math::min);
        return;
      }
      row = group.getEndRow();
    }
  }

  private Map<Integer, Long> searchSlices() throws IOException {
    try (scanner) {
      while (scanner.next()) {
        FileSlice slice = scanner.getSlice();
        if (requireNonNull(offsets.get(slice.bucket())) == slice.endOffset()) {
          searchRun(slice.bucket());
        }
      }
    }
    return offsets;
  }

  private void searchRun(int bucket) throws IOException {
    ColumnVector timestamps = scanner.readField(FileLayout.TIMESTAMP_INDEX);
    for (int row = scanner.getStartRow(); row < scanner.getEndRow(); row++) {
      if (timestamps.getLong(row) >= timestampMicros) {
        offsets.put(bucket, scanner.readField(FileLayout.OFFSET_INDEX).getLong(row));
        return;
      }
    }
  }
}
