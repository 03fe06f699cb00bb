package io.lodestar.history.maintenance;

import io.lodestar.core.metadata.TableInfo;
import io.lodestar.history.metadata.HistoryStore;
import io.lodestar.history.metadata.TableStore;
import io.lodestar.history.plan.RangeIndex;

/**
 * What a restore copies: the changes of a stored {@code head} below {@code endOffsets}.
 *
 * @param table the source's definition, from any cluster
 * @param hasLaterChanges whether the head has a change beyond each end offset, which proves that no
 *     earlier one is untiered
 * @param skipsOldHistory whether each bucket starts at its newest base up to its end offset
 */
public record RestorePoint(
    TableInfo table,
    String head,
    long[] endOffsets,
    boolean hasLaterChanges,
    boolean skipsOldHistory) {
  public RestorePoint withoutOldHistory() {
    return new RestorePoint(table, head, endOffsets, hasLaterChanges, /* skipsOldHistory= */ true);
  }

  /** Returns the same changes in the source's later head {@code newHead}. */
  public RestorePoint withHead(String newHead) {
    return new RestorePoint(table, newHead, endOffsets, hasLaterChanges, skipsOldHistory);
  }

  public RangeIndex openIndex(HistoryStore store) {
    TableStore source = store.getTable(table.uuid());
    return RestoreSourceStore.openIndex(
        source, source.readHead(head), /* needsEarliestBases= */ !skipsOldHistory);
  }
}
