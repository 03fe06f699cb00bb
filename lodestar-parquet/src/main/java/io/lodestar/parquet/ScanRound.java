package io.lodestar.parquet;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.lodestar.core.history.OffsetRange;
import io.lodestar.core.row.BucketPruner;
import io.lodestar.parquet.column.ChunkInfo;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Both passes over one window of each of some buckets. The second pass reads the bases, the
 * changelog files and the hot log in turn. A scan of some keys first probes their row groups. Each
 * step's first requests overlap the step before.
 */
final class ScanRound implements Closeable {
  private final FooterCache footers;
  private final FetchBudget budget;
  private final RowSelection selection;
  private final ScanSource source;
  private final List<BucketHistory> histories;
  private final IntFunction<BucketProgress> buckets;
  private final ArrayDeque<RowCursor> cursors = new ArrayDeque<>();
  private final boolean selectsKeys;
  private boolean hasOpenedHotLog;

  /** The buckets of {@code histories} must have open windows. */
  ScanRound(
      FooterCache footers,
      FetchBudget budget,
      RowSelection selection,
      ScanSource source,
      List<BucketHistory> histories,
      IntFunction<BucketProgress> buckets) {
    this.footers = footers;
    this.budget = budget;
    this.selection = selection;
    this.source = source;
    this.histories = histories;
    this.buckets = buckets;
    selectsKeys = BucketPruner.selectsKeys(selection.schema(), selection.filter());
  }

  /**
   * Runs the first pass, and returns the first cursor of the second.
   *
   * @param hasFixedWindows whether the windows cannot shrink, so that their rows can be fetched
   *     early
   */
  RowCursor collectSuperseded(boolean hasFixedWindows) throws IOException {
    if (selectsKeys) {
      probeKeys();
    }
    List<OffsetRange> hotRanges = listHotRanges(BucketProgress::getUncollectedChanges);
    List<FileSlice> slices =
        listSlices(BucketHistory::changes, BucketProgress::getUncollectedChanges);
    try (var collector =
        new SupersededCollector(
            footers, budget, slices, selection, buckets, this::isGroupRelevant)) {
      collector.getScanner().requestFooters();
      if (hasFixedWindows) {
        collector.getScanner().setSuccessor(openFileCursors());
      }
      collector.collectFiles();
      if (!hotRanges.isEmpty()) {
        try (ChangeSource changes = source.openHotLog(hotRanges, new BitSet())) {
          collector.collectHotLog(changes);
        }
      }
    }
    if (!hasFixedWindows) {
      openFileCursors();
    }
    return cursors.element();
  }

  /** Closes the exhausted cursor, and returns the next one or null. */
  @Nullable RowCursor advanceCursor() throws IOException {
    cursors.remove().close();
    if (cursors.isEmpty() && !hasOpenedHotLog) {
      hasOpenedHotLog = true;
      List<OffsetRange> ranges = listHotRanges(BucketProgress::getUnexaminedVersions);
      if (!ranges.isEmpty()) {
        cursors.add(
            new HotRowCursor(
                source.openHotLog(ranges, selection.getReferencedColumns()),
                selection,
                bucket -> buckets.apply(bucket).getSuperseded()));
      }
    }
    return cursors.peek();
  }

  @Override
  public void close() throws IOException {
    while (!cursors.isEmpty()) {
      cursors.remove().close();
    }
  }

  private void probeKeys() throws IOException {
    histories.forEach(history -> buckets.apply(history.bucket()).openMatches(history));
    List<FileSlice> slices =
        listSlices(
            history -> Stream.concat(history.base().stream(), history.changes().stream()).toList(),
            BucketProgress::getUnprobedVersions);
    new KeyProbe(footers, budget, slices, selection, bucket -> buckets.apply(bucket).getMatches())
        .findMatches();
  }

  /** Returns the scanner of the first cursor. */
  @CanIgnoreReturnValue
  private PageScanner openFileCursors() {
    PageScanner bases = openFileCursor(BucketHistory::base);
    bases.setSuccessor(openFileCursor(BucketHistory::changes));
    return bases;
  }

  private PageScanner openFileCursor(Function<BucketHistory, List<FileSlice>> getSlices) {
    var cursor =
        new ColdRowCursor(
            footers,
            budget,
            listSlices(getSlices, BucketProgress::getUnexaminedVersions),
            selection,
            buckets,
            this::isGroupRelevant);
    cursors.add(cursor);
    cursor.getScanner().requestFooters();
    return cursor.getScanner();
  }

  private List<FileSlice> listSlices(
      Function<BucketHistory, List<FileSlice>> getSlices,
      Function<BucketProgress, OffsetRange> getRange) {
    List<FileSlice> clipped = new ArrayList<>();
    for (BucketHistory history : histories) {
      OffsetRange range = getRange.apply(buckets.apply(history.bucket()));
      for (FileSlice slice : getSlices.apply(history)) {
        long startOffset = Math.max(slice.startOffset(), range.startOffset());
        long endOffset = Math.min(slice.endOffset(), range.endOffset());
        if (startOffset < endOffset
            && buckets.apply(slice.bucket()).isRelevant(startOffset, endOffset)) {
          clipped.add(slice.withOffsets(startOffset, endOffset));
        }
      }
    }
    return SliceOrder.groupByFile(clipped);
  }

  /** The bounds of a row group that several buckets share are those of all its rows. */
  private boolean isGroupRelevant(FileFooter.Group group) {
    ChunkInfo bucketBounds = group.chunks().get(FileLayout.BUCKET_INDEX);
    ChunkInfo offsets = group.chunks().get(FileLayout.OFFSET_INDEX);
    return !selectsKeys
        || histories.stream()
            .filter(
                history ->
                    history.bucket() >= bucketBounds.minValue()
                        && history.bucket() <= bucketBounds.maxValue())
            .anyMatch(
                history ->
                    buckets
                        .apply(history.bucket())
                        .isRelevant(offsets.minValue(), offsets.maxValue() + 1));
  }

  private List<OffsetRange> listHotRanges(Function<BucketProgress, OffsetRange> getRange) {
    List<OffsetRange> hotRanges = new ArrayList<>();
    for (BucketHistory history : histories) {
      OffsetRange range = getRange.apply(buckets.apply(history.bucket()));
      long startOffset = Math.max(history.getColdEndOffset(), range.startOffset());
      if (startOffset < range.endOffset()) {
        hotRanges.add(new OffsetRange(history.bucket(), startOffset, range.endOffset()));
      }
    }
    return hotRanges;
  }
}
