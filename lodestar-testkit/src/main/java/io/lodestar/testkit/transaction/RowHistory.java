package io.lodestar.testkit.transaction;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** The versions of one row, with bounds on the time at which each was written. */
final class RowHistory {
  /** The first version is the absent row. */
  private final List<@Nullable StockRow> versions = new ArrayList<>();

  // By version. Both ascend, since a version is not written before its predecessor.
  private final List<Long> earliestNanos = new ArrayList<>();
  private final List<Long> latestNanos = new ArrayList<>();

  private long lastTag;

  RowHistory() {
    addVersion(null, 0, Long.MIN_VALUE, Long.MIN_VALUE);
  }

  @Nullable StockRow getCurrentRow() {
    return versions.getLast();
  }

  /** Returns the tag of the operation that wrote the current version. */
  long getLastTag() {
    return lastTag;
  }

  /** Returns the time before which the current version cannot have been written. */
  long getEarliestNanos() {
    return earliestNanos.getLast();
  }

  void addVersion(@Nullable StockRow row, long tag, long startNanos, long acknowledgedNanos) {
    earliestNanos.add(versions.isEmpty() ? startNanos : Math.max(startNanos, getEarliestNanos()));
    for (int index = versions.size() - 1;
        index >= 0 && latestNanos.get(index) > acknowledgedNanos;
        index--) {
      latestNanos.set(index, acknowledgedNanos);
    }
    latestNanos.add(acknowledgedNanos);
    versions.add(row);
    lastTag = tag;
  }

  /** Returns the versions that may have been current at some time of a call. */
  List<@Nullable StockRow> listVersions(long startNanos, long endNanos) {
    int firstIndex = countVersions(index -> latestNanos.get(index) < startNanos) - 1;
    int endIndex = countVersions(index -> earliestNanos.get(index) <= endNanos);
    return versions.subList(Math.min(firstIndex, endIndex), endIndex);
  }

  /** {@code condition} holds for a prefix of the indexes. */
  private int countVersions(IntPredicate condition) {
    int low = 0;
    for (int high = versions.size(); low < high; ) {
      int middle = (low + high) >>> 1;
      if (condition.test(middle)) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }
}
