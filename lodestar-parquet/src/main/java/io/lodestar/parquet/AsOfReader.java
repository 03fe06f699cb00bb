package io.lodestar.parquet;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import io.lodestar.core.change.ChangeBatch;
import io.lodestar.core.change.ChangeReader;
import io.lodestar.core.change.ChangeType;
import io.lodestar.core.history.OffsetRange;
import io.lodestar.core.row.Projection;
import io.lodestar.core.schema.Schema;
import io.lodestar.parquet.column.ColumnVector;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads the rows of some buckets as of their end offsets, without merging by key. The first pass
 * collects the {@code _previous_offset} of every change since the base. The second returns the rows
 * of the base and the changes that were not named, with filter and projection pushed down.
 *
 * <p>Memory is the row groups that are fetched ahead, plus at most about two bytes for each change
 * since the bases. After an exception the reader must be closed.
 */
public final class AsOfReader implements RowCursor {
  /** Supplies the changes that are not in the given files. Each pass reads them once. */
  @FunctionalInterface
  public interface HotLog {
    /**
     * Opens exactly the changes of {@code ranges}, with at least {@code columns} (null for all).
     */
    ChangeSource open(List<OffsetRange> ranges, @Nullable BitSet columns) throws IOException;
  }

  private final FooterCache footers;
  private final RowSelection selection;
  private final @Nullable HotLog hotLog;
  private final List<FileSlice> changeSlices = new ArrayList<>();
  private final List<OffsetRange> hotRanges = new ArrayList<>();
  private final Int2ObjectOpenHashMap<SupersededVersions> buckets = new Int2ObjectOpenHashMap<>();
  private final ColdRowCursor coldRows;
  private RowCursor rows;
  private boolean hasCollectedVersions;
  private boolean hasOpenedHotLog;

  /** Reads all columns and rows of buckets whose files reach their end offsets. */
  public AsOfReader(FileOpener opener, Schema schema, List<BucketHistory> histories) {
    this(opener, RowSelection.selectAll(schema), histories, null);
  }

  /** Creates a reader. {@code hotLog} may be null if the files reach all end offsets. */
  public AsOfReader(
      FileOpener opener,
      RowSelection selection,
      List<BucketHistory> histories,
      @Nullable HotLog hotLog) {
    this.selection = selection;
    this.hotLog = hotLog;
    footers = new FooterCache(opener, buckets::containsKey);
    List<FileSlice> rowSlices = new ArrayList<>();
    for (BucketHistory history : histories) {
      checkArgument(
          !buckets.containsKey(history.bucket()), "bucket %s is listed twice", history.bucket());
      buckets.put(
          history.bucket(), new SupersededVersions(history.baseEndOffset(), history.endOffset()));
      // Only later changes can supersede a row, so both passes can start at startVersion.
      List<FileSlice> changes = skipVersions(history.changes(), history.startVersion());
      changeSlices.addAll(changes);
      rowSlices.addAll(skipVersions(history.base(), history.startVersion()));
      rowSlices.addAll(changes);
      long hotStartOffset = Math.max(history.getColdEndOffset(), history.startVersion());
      if (hotStartOffset < history.endOffset()) {
        hotRanges.add(new OffsetRange(history.bucket(), hotStartOffset, history.endOffset()));
      }
    }
    checkArgument(hotLog != null || hotRanges.isEmpty(), "no file holds %s", hotRanges);
    coldRows =
        new ColdRowCursor(footers, SliceOrder.groupByFile(rowSlices), selection, buckets::get);
    rows = coldRows;
  }

  @Override
  public boolean next() throws IOException {
    if (!hasCollectedVersions) {
      collectHotVersions();
      collectColdVersions();
      hasCollectedVersions = true;
    }
    if (rows.next()) {
      return true;
    }
    if (hasOpenedHotLog || hotRanges.isEmpty()) {
      return false;
    }
    rows.close();
    rows =
        new HotRowCursor(
            requireNonNull(hotLog).open(hotRanges, selection.getReferencedColumns()),
            selection,
            buckets::get);
    hasOpenedHotLog = true;
    return rows.next();
  }

  /**
   * Returns a version below which every row of {@code bucket} has been returned or rejected, also
   * after an exception.
   */
  public long getExaminedEndOffset(int bucket) {
    return coldRows.getExaminedEndOffset(bucket);
  }

  @Override
  public Projection getProjection() {
    return rows.getProjection();
  }

  @Override
  public int getBucket() {
    return rows.getBucket();
  }

  @Override
  public long getVersion() {
    return rows.getVersion();
  }

  @Override
  public long getTimestampMicros() {
    return rows.getTimestampMicros();
  }

  @Override
  public byte[] getArray() {
    return rows.getArray();
  }

  @Override
  public int getKeyOffset() {
    return rows.getKeyOffset();
  }

  @Override
  public int getKeyLength() {
    return rows.getKeyLength();
  }

  @Override
  public int getValueOffset() {
    return rows.getValueOffset();
  }

  @Override
  public int getValueLength() {
    return rows.getValueLength();
  }

  @Override
  public void close() throws IOException {
    rows.close();
  }

  private void collectHotVersions() throws IOException {
    if (hotRanges.isEmpty()) {
      return;
    }
    ChangeReader change = new ChangeReader();
    try (ChangeSource source = requireNonNull(hotLog).open(hotRanges, new BitSet())) {
      for (ChangeBatch batch = source.readBatch(); batch != null; batch = source.readBatch()) {
        SupersededVersions superseded = buckets.get(batch.bucket());
        change.wrap(batch);
        while (change.next()) {
          if (change.getType() != ChangeType.INSERT) {
            superseded.add(change.getPreviousOffset());
          }
        }
      }
    }
  }

  private void collectColdVersions() throws IOException {
    PageScanner.Selector selector =
        layout -> {
          checkArgument(!layout.isBase(), "expected a changelog file, found a base");
          BitSet fields = new BitSet();
          fields.set(FileLayout.PREVIOUS_OFFSET_INDEX);
          return fields;
        };
    try (PageScanner scanner =
        new PageScanner(footers, SliceOrder.groupByFile(changeSlices), selector)) {
      while (scanner.next()) {
        SupersededVersions superseded = buckets.get(scanner.getSlice().bucket());
        ColumnVector previousOffsets = scanner.readField(FileLayout.PREVIOUS_OFFSET_INDEX);
        for (int row = scanner.getStartRow(); row < scanner.getEndRow(); row++) {
          if (!previousOffsets.isNull(row)) {
            superseded.add(previousOffsets.getLong(row));
          }
        }
      }
    }
  }

  private static List<FileSlice> skipVersions(List<FileSlice> slices, long startVersion) {
    return slices.stream()
        .filter(slice -> slice.endOffset() > startVersion)
        .map(
            slice ->
                slice.withOffsets(Math.max(slice.startOffset(), startVersion), slice.endOffset()))
        .toList();
  }
}
