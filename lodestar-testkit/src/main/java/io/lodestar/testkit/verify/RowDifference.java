package io.lodestar.testkit.verify;

import io.lodestar.testkit.event.Item;
import io.lodestar.testkit.event.Key;
import io.lodestar.testkit.event.StreamedChange;
import io.lodestar.testkit.event.VersionedItem;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The multiset difference between the rows of a scan and those of a replay. */
final class RowDifference<R> {
  private final Function<Item, Optional<R>> selector;

  /** Positive for rows that only the scan has, negative for those that it lacks. */
  private final Map<R, Integer> counts = new HashMap<>();

  /** {@code selector} applies the scan's filter and projection. */
  RowDifference(List<R> scannedRows, Function<Item, Optional<R>> selector) {
    this.selector = selector;
    scannedRows.forEach(row -> addCount(row, 1));
  }

  void addExpectedRows(BucketLog log, long endOffset) {
    for (Key key : log.getKeys()) {
      VersionedItem row = log.findRow(key, endOffset);
      addItem(row == null ? null : row.item(), -1);
    }
  }

  void applyChange(StreamedChange change) {
    addItem(change.before(), 1);
    addItem(change.after(), -1);
  }

  boolean isEmpty() {
    return counts.isEmpty();
  }

  @Override
  public String toString() {
    return counts.size()
        + " surplus or missing rows, such as "
        + counts.entrySet().stream().limit(2).toList();
  }

  private void addItem(@Nullable Item item, int count) {
    Optional.ofNullable(item).flatMap(selector).ifPresent(row -> addCount(row, count));
  }

  private void addCount(R row, int count) {
    if (counts.merge(row, count, Integer::sum) == 0) {
      counts.remove(row);
    }
  }
}
