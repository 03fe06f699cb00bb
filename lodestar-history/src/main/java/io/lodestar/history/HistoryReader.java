package io.lodestar.history;

import io.lodestar.core.history.OffsetRange;
import io.lodestar.core.metadata.TableInfo;
import io.lodestar.history.metadata.Head;
import io.lodestar.history.metadata.HistoryStore;
import io.lodestar.history.metadata.Marker;
import io.lodestar.history.metadata.MarkerTracker;
import io.lodestar.history.metadata.TableStore;
import io.lodestar.history.plan.RangeIndex;
import io.lodestar.parquet.ChangelogReader;
import java.util.List;
import java.util.UUID;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Reads a table's newest published history directly from the blob store. Thread-safe, blocking. */
public final class HistoryReader {
  private final HistoryStore store;
  private final MarkerTracker markers;

  public HistoryReader(HistoryStore store, MarkerTracker markers) {
    this.store = store;
    this.markers = markers;
  }

  public HistoryStore getStore() {
    return store;
  }

  /** Returns the newest commit marker of a table, or null. */
  public @Nullable Marker findMarker(UUID tableUuid) {
    return markers.findMarker(tableUuid);
  }

  /** Returns the index of the newest head that has a commit marker. */
  public RangeIndex openIndex(TableInfo table) {
    return new RangeIndex(store.getTable(table.uuid()), markers.findHead(table));
  }

  /**
   * Like {@link #openIndex}, but may return a head of a few seconds ago that {@code isSufficient}.
   */
  public RangeIndex openRecentIndex(TableInfo table, Predicate<Head> isSufficient) {
    Head head = markers.findRecentHead(table.uuid());
    return head != null && isSufficient.test(head)
        ? new RangeIndex(store.getTable(table.uuid()), head)
        : openIndex(table);
  }

  /** Returns the index of commit {@code sequence}, or null if its marker does not exist. */
  public @Nullable RangeIndex findIndex(TableInfo table, long sequence) {
    TableStore tableStore = store.getTable(table.uuid());
    if (sequence == 0) {
      return new RangeIndex(tableStore, Head.createEmpty(table, 0));
    }
    return tableStore.hasMarker(sequence)
        ? new RangeIndex(tableStore, tableStore.readHead(tableStore.readMarker(sequence).head()))
        : null;
  }

  /**
   * Opens exactly the changes {@code [startOffset, endOffset)} of {@code bucket}.
   *
   * @throws IllegalArgumentException if some of them are not tiered, or have expired
   */
  public ChangelogReader openChanges(
      TableInfo table, int bucket, long startOffset, long endOffset) {
    RangeIndex index = openIndex(table);
    index.checkReadable(bucket, startOffset);
    index.checkReadable(bucket, endOffset);
    return index.openChanges(List.of(new OffsetRange(bucket, startOffset, endOffset)));
  }
}
