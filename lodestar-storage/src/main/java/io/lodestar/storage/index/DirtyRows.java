package io.lodestar.storage.index;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;

/**
 * The records that one bucket has appended in one generation, oldest first. The list only grows, so
 * a prefix of it is a snapshot, provided that its records are no longer updated in place. It grows
 * in small segments, because every bucket starts a new list at the same moment.
 */
final class DirtyRows {
  private static final int SEGMENT_ENTRY_COUNT = 128;

  /** An immutable prefix of the list, for any thread. */
  record Snapshot(RecordMemory memory, long[][] segments, int count, long length) {
    /** Sorts the records in an inclusive range of sort keys. */
    DirtyRowIterator sortRows(long minSortKey, long maxSortKey) {
      int capacity = minSortKey == Long.MIN_VALUE ? count : 0;
      LongArrayList sortKeys = new LongArrayList(capacity);
      LongArrayList locations = new LongArrayList(capacity);
      for (int start = 0; start < count; start += SEGMENT_ENTRY_COUNT) {
        long[] segment = segments[start / SEGMENT_ENTRY_COUNT];
        for (int i = 0; i < Math.min(SEGMENT_ENTRY_COUNT, count - start); i++) {
          if (segment[2 * i] >= minSortKey && segment[2 * i] <= maxSortKey) {
            sortKeys.add(segment[2 * i]);
            locations.add((long) (start + i) << 32 | segment[2 * i + 1]);
          }
        }
      }
      LongArrays.radixSort(sortKeys.elements(), locations.elements(), 0, sortKeys.size());
      return new DirtyRowIterator(
          memory, sortKeys.elements(), locations.elements(), sortKeys.size());
    }
  }

  /** A sort key and an unsigned address per record. */
  private long[][] segments = new long[1][];

  private long[] lastSegment = LongArrays.EMPTY_ARRAY;
  private int count;
  private long length;

  /** The records before this position of the {@link RecordLog} are flushed or in a snapshot. */
  private long mutableStartPosition;

  DirtyRows(RecordLog log) {
    mutableStartPosition = log.getDirtyEndPosition();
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
    return position >= mutableStartPosition;
  }

  Snapshot freeze(RecordLog log) {
    mutableStartPosition = log.getDirtyEndPosition();
    return new Snapshot(log.getMemory(), segments, count, length);
  }
}
