package io.lodestar.storage.index;

import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;

/**
 * The records that one bucket has appended in one generation, oldest first. The list only grows, so
 * a prefix of it is a snapshot, provided that its records are no longer updated in place. It grows
 * in small segments, because every bucket starts a new list at the same moment.
 */
final class DirtyRows {
  private static final int SEGMENT_ENTRY_COUNT = 128;
  private static final int MAX_BIN_BIT_COUNT = 18;
  private static final int MAX_INSERTION_SORT_SIZE = 48;

  /** An immutable prefix of the list, for any thread. */
  record Snapshot(RecordMemory memory, long[][] segments, int count, long length) {
    /** Sorts the records in an inclusive range of sort keys. */
    DirtyRowIterator sortRows(long minSortKey, long maxSortKey) {
      // Sort keys are hashes, so their top bits spread the records over bins of about one each.
      int binBitCount = Integer.SIZE - Integer.numberOfLeadingZeros(count);
      boolean isWholeRange = minSortKey == Long.MIN_VALUE && maxSortKey == Long.MAX_VALUE;
      int shift = Long.SIZE - (isWholeRange ? Math.clamp(binBitCount, 1, MAX_BIN_BIT_COUNT) : 1);
      int[] binEnds = new int[1 << (Long.SIZE - shift)];
      for (int i = 0; i < count; i++) {
        long sortKey = getSortKey(i);
        if (sortKey >= minSortKey && sortKey <= maxSortKey) {
          binEnds[getBin(sortKey, shift)]++;
        }
      }
      int selectedCount = 0;
      for (int bin = 0; bin < binEnds.length; bin++) {
        int binSize = binEnds[bin];
        binEnds[bin] = selectedCount;
        selectedCount += binSize;
      }
      long[] sortKeys = new long[selectedCount];
      long[] locations = new long[selectedCount];
      for (int i = 0; i < count; i++) {
        long sortKey = getSortKey(i);
        if (sortKey >= minSortKey && sortKey <= maxSortKey) {
          int target = binEnds[getBin(sortKey, shift)]++;
          sortKeys[target] = sortKey;
          locations[target] = (long) i << 32 | getAddress(i);
        }
      }
      for (int bin = 0, start = 0; bin < binEnds.length; start = binEnds[bin++]) {
        if (binEnds[bin] - start > MAX_INSERTION_SORT_SIZE) {
          LongArrays.radixSort(sortKeys, locations, start, binEnds[bin]);
        }
      }
      sortByInsertion(sortKeys, locations);
      return new DirtyRowIterator(memory, sortKeys, locations);
    }

    private long getSortKey(int index) {
      return segments[index / SEGMENT_ENTRY_COUNT][2 * (index % SEGMENT_ENTRY_COUNT)];
    }

    private long getAddress(int index) {
      return segments[index / SEGMENT_ENTRY_COUNT][2 * (index % SEGMENT_ENTRY_COUNT) + 1];
    }

    private static int getBin(long sortKey, int shift) {
      return (int) ((sortKey ^ Long.MIN_VALUE) >>> shift);
    }

    /** Stable, and linear because no record leaves its bin. */
    private static void sortByInsertion(long[] sortKeys, long[] locations) {
      for (int i = 1; i < sortKeys.length; i++) {
        long sortKey = sortKeys[i];
        long location = locations[i];
        int target = i;
        for (; target > 0 && sortKeys[target - 1] > sortKey; target--) {
          sortKeys[target] = sortKeys[target - 1];
          locations[target] = locations[target - 1];
        }
        sortKeys[target] = sortKey;
        locations[target] = location;
      }
    }
  }

  /** A sort key and an unsigned address per record. */
  private long[][] segments = new long[1][];

  private long[] lastSegment = LongArrays.EMPTY_ARRAY;
  private int count;
  private long length;

  /** The records before this position of the {@link RecordLog} are flushed or in a snapshot. */
  private RecordLog.DirtyEnd mutableStart;

  DirtyRows(RecordLog log) {
    mutableStart = log.getDirtyEnd();
  }

  int getCount() {
    return count;
  }

  void addRecord(long sortKey, int address, int recordLength) {
    int entry = count % SEGMENT_ENTRY_COUNT;
    if (entry == 0) {
      int segmentIndex = count / SEGMENT_ENTRY_COUNT;
      if (segmentIndex == segments.length) {
        segments = Arrays.copyOf(segments, 2 * segmentIndex);
      }
      lastSegment = new long[2 * SEGMENT_ENTRY_COUNT];
      segments[segmentIndex] = lastSegment;
    }
    lastSegment[2 * entry] = sortKey;
    lastSegment[2 * entry + 1] = Integer.toUnsignedLong(address);
    count++;
    length += recordLength;
  }

  /** Returns whether this bucket's record at a position of the log may be updated in place. */
  boolean isMutable(long position) {
    return mutableStart.precedes(position);
  }

  Snapshot freeze(RecordLog log) {
    mutableStart = log.getDirtyEnd();
    return new Snapshot(log.getMemory(), segments, count, length);
  }
}
