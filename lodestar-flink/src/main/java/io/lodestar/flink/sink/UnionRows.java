package io.lodestar.flink.sink;

import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.ImmutableMap;
import com.google.common.primitives.Longs;
import java.io.IOException;
import java.io.Serializable;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.flink.api.common.state.MapStateDescriptor;
import org.apache.flink.api.common.state.ValueState;
import org.apache.flink.api.common.state.ValueStateDescriptor;
import org.apache.flink.api.common.typeutils.TypeSerializer;
import org.apache.flink.api.common.typeutils.base.ListSerializer;
import org.apache.flink.api.common.typeutils.base.LongSerializer;
import org.apache.flink.api.common.typeutils.base.array.LongPrimitiveArraySerializer;
import org.apache.flink.api.java.tuple.Tuple2;
import org.apache.flink.api.java.typeutils.runtime.TupleSerializer;
import org.apache.flink.streaming.runtime.streamrecord.StreamRecord;
import org.apache.flink.table.data.RowData;
import org.apache.flink.table.data.util.RowDataUtil;
import org.jspecify.annotations.Nullable;

/**
 * Tracks the rows that the branches of a union have for one key. When a key moves between branches,
 * its new row can overtake the retraction of the old one, which then must not delete the key.
 *
 * @param retractsUnseenRows see {@link UpstreamGraph#retractsUnseenRows}. Otherwise a retraction
 *     belongs to the most similar row, because a nondeterministic value can differ.
 * @param peerIdsById for a branch, those of the last job that had it. None of them is its edited
 *     form.
 * @param receivesDuplicates whether the state can contain changes that a replay repeats. A new row
 *     then replaces the older rows of its branch. If the branch {@link
 *     UnionBranch#reordersChanges}, the row's retraction removes them instead, and only if they can
 *     be outdated: after a restore, or if the branch can lose a retraction.
 */
record UnionRows(
    FieldProjection writtenFields,
    boolean retractsUnseenRows,
    Map<Long, UnionBranch> branchesById,
    Map<Long, long[]> peerIdsById,
    boolean receivesDuplicates,
    boolean isRestored)
    implements Serializable {
  UnionRows(FieldProjection writtenFields, boolean retractsUnseenRows, List<UnionBranch> branches) {
    this(
        writtenFields,
        retractsUnseenRows,
        branches.stream()
            .collect(Collectors.toMap(UnionBranch::id, branch -> branch, (first, second) -> first)),
        Map.of(),
        /* receivesDuplicates= */ false,
        /* isRestored= */ false);
  }

  static MapStateDescriptor<Long, long[]> createPeerDescriptor() {
    return new MapStateDescriptor<>(
        "union-branch-peers-v1", LongSerializer.INSTANCE, LongPrimitiveArraySerializer.INSTANCE);
  }

  /** Returns a copy that knows the earlier jobs' branches, and adds this job's to them. */
  UnionRows withPeers(Iterable<Map.Entry<Long, long[]>> restoredPeers) {
    Map<Long, long[]> peers = new HashMap<>(ImmutableMap.copyOf(restoredPeers));
    long[] ids = Longs.toArray(branchesById.keySet());
    branchesById.keySet().forEach(id -> peers.put(id, ids));
    return new UnionRows(
        writtenFields, retractsUnseenRows, branchesById, peers, receivesDuplicates, isRestored);
  }

  UnionRows withDuplicates() {
    return new UnionRows(
        writtenFields, retractsUnseenRows, branchesById, peerIdsById, true, isRestored);
  }

  UnionRows withRestoredState(boolean hasRestoredState) {
    return new UnionRows(
        writtenFields,
        retractsUnseenRows,
        branchesById,
        peerIdsById,
        receivesDuplicates,
        hasRestoredState);
  }

  @SuppressWarnings("unchecked")
  ValueStateDescriptor<List<Tuple2<Long, RowData>>> createDescriptor() {
    var entrySerializer =
        new TupleSerializer<>(
            (Class<Tuple2<Long, RowData>>) (Class<?>) Tuple2.class,
            new TypeSerializer<?>[] {LongSerializer.INSTANCE, writtenFields.getSerializer()});
    return new ValueStateDescriptor<>(
        "union-branch-rows-v1", new ListSerializer<>(entrySerializer));
  }

  /** Returns the key's newest remaining row, or the change if it has retracted the last. */
  RowData applyChange(ValueState<List<Tuple2<Long, RowData>>> state, StreamRecord<RowData> record)
      throws IOException {
    RowData change = record.getValue();
    long branchId = record.getTimestamp();
    List<Tuple2<Long, RowData>> rows =
        new ArrayList<>(requireNonNullElse(state.value(), List.of()));
    UnionBranch branch = branchesById.get(branchId);
    boolean isUpsert = branch != null && branch.isUpsert();
    boolean isRetraction = RowDataUtil.isRetractMsg(change);
    if (isRetraction || isUpsert) {
      boolean removesOlderRows =
          receivesDuplicates
              && branch != null
              && branch.reordersChanges()
              && (isRestored || branch.isUnstable());
      ToIntFunction<Tuple2<Long, RowData>> countDifferences =
          row -> writtenFields.countDifferences(writtenFields.expandRow(row.f1), change);
      IntStream.range(0, rows.size())
          .boxed()
          .filter(index -> canReplace(branch, change, rows.get(index)))
          .filter(
              index ->
                  isUpsert
                      || !retractsUnseenRows
                      // An edited statement retracts other values than it has stored.
                      || (branch != null && !branchesById.containsKey(rows.get(index).f0))
                      || countDifferences.applyAsInt(rows.get(index)) == 0)
          .min(
              Comparator.comparing((Integer index) -> rows.get(index).f0 != branchId)
                  .thenComparingInt(index -> countDifferences.applyAsInt(rows.get(index)))
                  .thenComparingInt(index -> removesOlderRows ? -index : index))
          .ifPresent(index -> removeRow(rows, index, removesOlderRows));
    }
    if (!isRetraction) {
      if (receivesDuplicates && (branch == null || !branch.reordersChanges())) {
        rows.removeIf(row -> row.f0 == branchId);
      }
      rows.add(Tuple2.of(branchId, writtenFields.projectRow(change)));
    }
    if (rows.isEmpty()) {
      state.clear();
      return change;
    }
    state.update(rows);
    return writtenFields.expandRow(rows.get(rows.size() - 1).f1);
  }

  private static void removeRow(
      List<Tuple2<Long, RowData>> rows, int index, boolean removesOlderRows) {
    long branchId = rows.remove(index).f0;
    if (removesOlderRows) {
      rows.subList(0, index).removeIf(row -> row.f0 == branchId);
    }
  }

  /** An unknown branch is a statement that was edited before the job resumed. */
  private boolean canReplace(
      @Nullable UnionBranch branch, RowData change, Tuple2<Long, RowData> row) {
    UnionBranch rowBranch = branchesById.get(row.f0);
    if (branch == null || branch.id() == row.f0) {
      return true;
    }
    if (rowBranch == null) {
      return branch.isUnstable()
          || !Longs.contains(peerIdsById.getOrDefault(row.f0, new long[0]), branch.id());
    }
    return RowDataUtil.isRetractMsg(change)
        && branch.isUnstable()
        && rowBranch.isUnstable()
        && writtenFields.countDifferences(
                writtenFields.expandRow(row.f1),
                change,
                field -> branch.sharesExpression(rowBranch, field))
            == 0;
  }
}
