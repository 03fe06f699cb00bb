package io.lodestar.history.cut;

import com.google.common.primitives.Longs;
import io.lodestar.core.metadata.TableInfo;
import io.lodestar.history.metadata.Head;
import java.util.Collections;
import java.util.List;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * A tiered position in each of a cluster's tables, at which every transaction is whole or absent. A
 * table that it does not mention ends before its first transaction. Immutable.
 *
 * @param id the time of publication in microseconds, which ascends
 * @param tables by table id
 * @param droppingTables the linked tables of each dropped table that has no position, since those
 *     may have passed its last one and may lack its last transactions
 * @param droppedTableIds dropped tables whose position is their end
 */
public record PublishedCut(
    long id,
    SortedMap<Integer, TableCut> tables,
    SortedMap<Integer, SortedSet<Integer>> droppingTables,
    SortedSet<Integer> droppedTableIds) {
  /** The cut before all transactions, which is never stored. */
  public static final PublishedCut INITIAL =
      new PublishedCut(
          0,
          Collections.emptySortedMap(),
          Collections.emptySortedMap(),
          Collections.emptySortedSet());

  /**
   * The position of one table.
   *
   * @param groupId the lowest id of the tables that transactions connect with it. Their positions
   *     are taken together.
   * @param maxTimestamp no change of the group's positions is later
   * @param sequence a commit that has {@code endOffsets}, or 0 if the table was dropped by then
   */
  public record TableCut(
      UUID uuid, int groupId, long maxTimestamp, long sequence, long[] endOffsets) {}

  /** Returns the entry of {@code table}, or null. */
  public @Nullable TableCut findTable(TableInfo table) {
    TableCut entry = tables.get(table.id());
    return entry != null && entry.uuid().equals(table.uuid()) ? entry : null;
  }

  /**
   * Returns the end offsets of the table of {@code head}, or null if it has none. They exceed those
   * of a head that is older than this cut.
   */
  public long @Nullable [] findEndOffsets(Head head) {
    TableCut entry = findTable(head.table());
    if (entry != null) {
      return entry.endOffsets();
    } else if (droppingTables.containsKey(head.table().id())) {
      return null;
    }
    return droppedTableIds.contains(head.table().id())
        ? head.tiered().offsets()
        : head.tiered().listOffsetsBeforeTransactions();
  }

  /**
   * Returns an upper bound of the timestamps in the table's group, or 0 before its transactions.
   */
  public long getMaxTimestamp(Head head) {
    TableCut entry = findTable(head.table());
    if (entry != null) {
      return entry.maxTimestamp();
    }
    return droppedTableIds.contains(head.table().id()) ? Longs.max(head.tiered().timestamps()) : 0;
  }

  /** Returns the UUIDs of the tables in the group of {@code table}, its own included. */
  public List<UUID> listGroup(TableInfo table) {
    TableCut entry = findTable(table);
    return entry == null
        ? List.of(table.uuid())
        : tables.values().stream()
            .filter(other -> other.groupId() == entry.groupId())
            .map(TableCut::uuid)
            .toList();
  }
}
