package io.lodestar.history.maintenance;

import io.lodestar.core.metadata.TableInfo;
import io.lodestar.history.metadata.HistoryStore;
import io.lodestar.history.metadata.TableStore;
import io.lodestar.history.plan.RangeIndex;
import org.jspecify.annotations.Nullable;

/**
 * What a restore copies: the changes of a stored {@code head} below {@code endOffsets}.
 *
 * @param table the source's definition, from any cluster
 * @param hasLaterChanges whether the head has a change beyond each end offset, which proves that no
 *     earlier one is untiered
 * @param skipsOldHistory whether each bucket starts at its newest base up to its end offset
 * @param hasTransactions whether the head may have changes of transactions between buckets
 * @param cutTimestamp if the end offsets are a cut with transactions, no change is later than this
 */
public record RestorePoint(
    TableInfo table,
    String head,
    long[] endOffsets,
    boolean hasLaterChanges,
    boolean skipsOldHistory,
    boolean hasTransactions,
    @Nullable Long cutTimestamp) {
  public RestorePoint withoutOldHistory() {
    return new RestorePoint(
        table,
        head,
        endOffsets,
        hasLaterChanges,
        /* skipsOldHistory= */ true,
        hasTransactions,
        cutTimestamp);
  }

  /** Returns the same changes in the source's later head {@code newHead}. */
  public RestorePoint withHead(String newHead) {
    return new RestorePoint(
        table,
        newHead,
        endOffsets,
        hasLaterChanges,
        skipsOldHistory,
        hasTransactions,
        cutTimestamp);
  }

  public RestorePoint withCut(long[] cutOffsets, @Nullable Long newCutTimestamp) {
    return new RestorePoint(
        table,
        head,
        cutOffsets,
        hasLaterChanges,
        skipsOldHistory,
        hasTransactions,
        newCutTimestamp);
  }

  public RangeIndex openIndex(HistoryStore store) {
    TableStore source = store.getTable(table.uuid());
    return RestoreSourceStore.openIndex(
        source, source.readHead(head), /* needsEarliestBases= */ !skipsOldHistory);
  }
}
