package io.lodestar.bench.store;

import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One client's handle of a table.
 *
 * <p>Writes, lookups and {@link #flushRequests} come from one thread and should not block. The
 * caller reuses the row as soon as a call returns. The other methods block, are thread-safe, and
 * are needed only by workloads with readers, history queries or checks.
 */
public interface StoreTable {
  void upsertRow(Row row, WriteListener listener);

  /** Adds a row to a transaction, on the condition that it is absent. */
  default void insertRow(Row row, WriteListener listener) {
    upsertRow(row, listener);
  }

  /**
   * Applies {@code update}; {@code row} holds the key and the values of the columns that it sets.
   */
  void updateRow(Row row, Update update, WriteListener listener);

  void deleteRow(Row key, WriteListener listener);

  void lookupRow(Row key, LookupListener listener);

  /** Returns a number by which a bulk load should order {@code key}. Only the high half counts. */
  default long computeLoadOrder(Row key) {
    return 0;
  }

  /** Marks the end of a batch of writes or lookups. */
  default void flushRequests() {}

  /** Returns each bucket's offsets, which may be slightly stale. */
  List<BucketOffsets> getBucketOffsets();

  /** Returns each bucket's end offset, which covers every write acknowledged before the call. */
  long[] getEndOffsets();

  /** Like {@link #getEndOffsets()}, but may return 0 for the buckets outside {@code buckets}. */
  default long[] getEndOffsets(int[] buckets) {
    return getEndOffsets();
  }

  /** Reads the index of each replica of {@code bucket}, or of none if the store cannot. */
  default List<ReplicaSummary> summarizeReplicas(int bucket) {
    return List.of();
  }

  /** Follows the buckets that are keys of {@code startOffsets}. {@code columns} is ascending. */
  ChangeStream openStream(Map<Integer, Long> startOffsets, int[] columns);

  /** As {@link #openStream}, but reads from cold history up to the exclusive {@code endOffsets}. */
  ChangeStream openHistoryStream(
      Map<Integer, Long> startOffsets, Map<Integer, Long> endOffsets, int[] columns);

  /** Passes on, one at a time, the rows that the changes below {@code endOffsets} leave. */
  void scanRows(
      long[] endOffsets, int[] columns, @Nullable Threshold filter, Consumer<Row> consumer);
}
