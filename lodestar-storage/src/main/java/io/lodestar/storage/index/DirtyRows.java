package io.lodestar.storage.index;

import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;

/**
 * The records that one bucket has appended in one generation, oldest first. The list only grows, so
 * a prefix of it is a snapshot, provided that its records are no longer updated in place.
 */
final class DirtyRows {
  /** An immutable prefix of the list, for any thread. */
  record Snapshot(RecordMemory memory, long[] entries, int count, long length) {
    /** Sorts the records in an inclusive range of sort keys. */
    DirtyRowIterator sortRows(long minSortKey, long maxSortKey) {
      int matchCount = 0;
      for (int i = 0; i < count; i++) {
        matchCount += entries[2 * i] >= minSortKey && entries[2 * i] <= maxSortKey ? 1 : 0;
      }
      long[] sortKeys = new long[matchCount];
      long[] locations = new long[matchCount];
      for (int i = 0, match = 0; match < matchCount; i++) {
        if (entries[2 * i] >= minSortKey && entries[2 * i] <= maxSortKey) {
          sortKeys[match] = entries[2 * i];
          locations[match++] = (long) i << 32 | Integer.toUnsignedLong((int) entries[2 * i + 1]);
        }
      }
      LongArrays.radixSort(sortKeys, locations);
      return new DirtyRowIterator(memory, sortKeys, locations);
    }
  }

  /** A sort key and an address per record. */
  private long[] entries = LongArrays.EMPTY_ARRAY;

  private final int expectedCount;
  private int count;
  private long length;

  /** The records before this position are part of a snapshot. */
  private int frozenCount;

  DirtyRows(int expectedCount) {
    this.expectedCount = expectedCount;
  }

  int getCount() {
    return count;
  }

  void addRecord(long sortKey, int address, int recordLength) {
    if (2 * count == entries.length) {
      entries =
          Arrays.copyOf(entries, 2 * Math.max(2 * count, expectedCount + expectedCount / 4 + 4));
    }
    entries[2 * count] = sortKey;
    entries[2 * count + 1] = address;
    count++;
    length += recordLength;
  }

  /** Returns whether the record with this dirty position and address may be updated in place. */
  boolean isMutable(int position, int address) {
    return position >= frozenCount && position < count && entries[2 * position + 1] == address;
  }

  Snapshot freeze(RecordMemory memory) {
    frozenCount = count;
    return new Snapshot(memory, entries, count, length);
  }
}
