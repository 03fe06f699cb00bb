package io.lodestar.parquet;

import io.lodestar.core.history.OffsetRange;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The ranges of one bucket's offsets, or versions, outside which a {@link KeyProbe} found no row of
 * its keys. All offsets from {@link #getProbedEndOffset} on may match.
 */
public final class KeyMatches {
  private final int bucket;
  private final long maxGap;

  /** The start and the end of each range, ascending. */
  private final LongArrayList bounds = new LongArrayList();

  private long probedEndOffset;

  /** Ranges that are at most {@code maxGap} apart are merged. */
  public KeyMatches(int bucket, long startOffset, long maxGap) {
    this.bucket = bucket;
    this.maxGap = maxGap;
    probedEndOffset = startOffset;
  }

  public long getProbedEndOffset() {
    return probedEndOffset;
  }

  /** Returns the parts of {@code [startOffset, endOffset)} that may match. */
  public List<OffsetRange> listRanges(long startOffset, long endOffset) {
    List<OffsetRange> ranges = new ArrayList<>();
    for (int index = findRangeEndingAfter(startOffset);
        index < bounds.size() && bounds.getLong(index) < endOffset;
        index += 2) {
      ranges.add(
          new OffsetRange(
              bucket,
              Math.max(startOffset, bounds.getLong(index)),
              Math.min(endOffset, bounds.getLong(index + 1))));
    }
    long unprobedOffset = Math.max(startOffset, probedEndOffset);
    if (unprobedOffset < endOffset) {
      ranges.add(new OffsetRange(bucket, unprobedOffset, endOffset));
    }
    return ranges;
  }

  boolean mayMatch(long startOffset, long endOffset) {
    int index = findRangeEndingAfter(startOffset);
    return endOffset > probedEndOffset
        || (index < bounds.size() && bounds.getLong(index) < endOffset);
  }

  void addMatches(long startOffset, long endOffset) {
    if (!bounds.isEmpty() && startOffset - bounds.topLong() <= maxGap) {
      bounds.set(bounds.size() - 1, endOffset);
    } else {
      bounds.add(startOffset);
      bounds.add(endOffset);
    }
  }

  void recordProbed(long endOffset) {
    probedEndOffset = Math.max(probedEndOffset, endOffset);
  }

  /** Returns the index in {@link #bounds} of the first such range's start. */
  private int findRangeEndingAfter(long offset) {
    int position = Arrays.binarySearch(bounds.elements(), 0, bounds.size(), offset);
    return (position < 0 ? ~position : position + 1) & ~1;
  }
}
