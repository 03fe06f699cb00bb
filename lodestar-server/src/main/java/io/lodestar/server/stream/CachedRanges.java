package io.lodestar.server.stream;

import io.lodestar.core.history.OffsetRange;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The cached ranges of one bucket, ordered by end offset. Nearly every range is appended. */
final class CachedRanges {
  private record IndexedRange(long startOffset, long endOffset, BlockCache.Entry entry) {}

  private static final Comparator<IndexedRange> BY_END_OFFSET =
      Comparator.comparingLong(IndexedRange::endOffset);

  private final List<IndexedRange> ranges = new ArrayList<>();
  private long maxEndOffset;

  /** Evicted ranges are removed when the list has doubled. */
  private int purgeSize;

  /** The ranges below this index are evicted. */
  private int firstIndex;

  private BlockCache.@Nullable Entry newestEntry;

  void addRange(OffsetRange range, BlockCache.Entry entry) {
    if (ranges.size() > purgeSize) {
      ranges.removeIf(indexed -> indexed.entry.isEvicted());
      purgeSize = 2 * ranges.size();
      firstIndex = 0;
    }
    newestEntry = entry;
    var added = new IndexedRange(range.startOffset(), range.endOffset(), entry);
    if (added.endOffset > maxEndOffset) {
      maxEndOffset = added.endOffset;
      ranges.add(added);
      return;
    }
    firstIndex = 0;
    int index = Collections.binarySearch(ranges, added, BY_END_OFFSET);
    if (index >= 0) {
      ranges.set(index, added);
    } else {
      ranges.add(-index - 1, added);
    }
  }

  /** Returns the block of the first cached range that ends after {@code offset}, if it holds it. */
  BlockCache.@Nullable Entry findEntry(long offset) {
    if (newestEntry == null) {
      return null;
    }
    while (firstIndex < ranges.size() && ranges.get(firstIndex).entry.isEvicted()) {
      firstIndex++;
    }
    if (firstIndex < ranges.size() && offset < ranges.get(firstIndex).endOffset) {
      IndexedRange first = ranges.get(firstIndex);
      return first.startOffset <= offset ? first.entry : null;
    }
    int index =
        Collections.binarySearch(
            ranges, new IndexedRange(offset, offset + 1, newestEntry), BY_END_OFFSET);
    for (index = Math.max(firstIndex, index >= 0 ? index : -index - 1);
        index < ranges.size();
        index++) {
      IndexedRange range = ranges.get(index);
      if (!range.entry.isEvicted()) {
        return range.startOffset <= offset ? range.entry : null;
      }
    }
    return null;
  }

  boolean isEmpty() {
    return newestEntry == null || newestEntry.isEvicted();
  }
}
