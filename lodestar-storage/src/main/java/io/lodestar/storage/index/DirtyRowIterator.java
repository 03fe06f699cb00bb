package io.lodestar.storage.index;

import io.lodestar.storage.index.engine.RowIterator;
import io.lodestar.storage.index.engine.RowLayout;

/** Yields the newest record of each key, from records sorted by sort key and then by age. */
final class DirtyRowIterator extends RowIterator {
  private static final int TOUCH_BATCH_SIZE = 32;

  private final RecordMemory memory;
  private final long[] sortKeys;

  /** The index in the list of dirty rows above the address. */
  private final long[] locations;

  private final int count;
  private int next;
  private int touchedEnd;

  /** The end of the records with equal sort keys that {@link #sortByKey} has ordered. */
  private int groupEnd;

  @SuppressWarnings("UnusedVariable") // See RecordMemory.touchRecord.
  private int touchSum;

  DirtyRowIterator(RecordMemory memory, long[] sortKeys, long[] locations) {
    count = sortKeys.length;
    this.memory = memory;
    this.sortKeys = sortKeys;
    this.locations = locations;
  }

  @Override
  public boolean advance() {
    if (next == count) {
      return false;
    }
    if (next >= touchedEnd) {
      touchedEnd = Math.min(next + TOUCH_BATCH_SIZE, count);
      int sum = 0;
      for (int i = next; i < touchedEnd; i++) {
        sum += memory.touchRecord((int) locations[i]);
      }
      touchSum = sum;
    }
    if (next >= groupEnd && next + 1 < count && sortKeys[next + 1] == sortKeys[next]) {
      sortByKey();
    }
    while (next + 1 < groupEnd && compareKeys(locations[next], locations[next + 1]) == 0) {
      next++;
    }
    int address = (int) locations[next++];
    setRow(memory.getArray(address), memory.getOffset(address) + RecordLayout.ROW_OFFSET);
    return true;
  }

  /** Orders the records that share the next sort key by key, and keeps each key's in age order. */
  private void sortByKey() {
    groupEnd = next + 1;
    while (groupEnd < count && sortKeys[groupEnd] == sortKeys[next]) {
      groupEnd++;
    }
    // Nearly always these are versions of one key, for which insertion sort is linear.
    for (int i = next + 1; i < groupEnd; i++) {
      long location = locations[i];
      int target = i;
      for (; target > next && compareKeys(locations[target - 1], location) > 0; target--) {
        locations[target] = locations[target - 1];
      }
      locations[target] = location;
    }
  }

  private int compareKeys(long leftLocation, long rightLocation) {
    int left = (int) leftLocation;
    int right = (int) rightLocation;
    return RowLayout.compareKeys(
        memory.getArray(left),
        memory.getOffset(left) + RecordLayout.ROW_OFFSET,
        memory.getArray(right),
        memory.getOffset(right) + RecordLayout.ROW_OFFSET);
  }
}
