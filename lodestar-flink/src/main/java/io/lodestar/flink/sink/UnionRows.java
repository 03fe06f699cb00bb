package io.lodestar.flink.sink;

import static java.util.Objects.requireNonNullElse;

import java.io.IOException;
import java.io.Serializable;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.apache.flink.api.common.state.ValueState;
import org.apache.flink.api.common.state.ValueStateDescriptor;
import org.apache.flink.api.common.typeutils.TypeSerializer;
import org.apache.flink.api.common.typeutils.base.ListSerializer;
import org.apache.flink.api.common.typeutils.base.LongSerializer;
import org.apache.flink.api.java.tuple.Tuple2;
import org.apache.flink.api.java.typeutils.runtime.TupleSerializer;
import org.apache.flink.streaming.runtime.streamrecord.StreamRecord;
import org.apache.flink.table.data.RowData;
import org.apache.flink.table.data.util.RowDataUtil;

/**
 * Tracks the rows that the branches of a union have for one key. When a key moves between branches,
 * its new row can overtake the retraction of the old one, which then must not delete the key.
 *
 * @param retractsUnseenRows see {@link UpstreamGraph#retractsUnseenRows}. Otherwise a retraction
 *     belongs to the most similar row, because a nondeterministic value can differ.
 * @param branchIds see {@link UnionBranches}
 * @param upsertBranchIds the branches that have at most one row per key, which any change replaces
 */
record UnionRows(
    FieldProjection writtenFields,
    boolean retractsUnseenRows,
    Set<Long> branchIds,
    Set<Long> upsertBranchIds)
    implements Serializable {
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
    boolean isUpsertBranch = upsertBranchIds.contains(branchId);
    if (isUpsertBranch && !rows.removeIf(row -> row.f0 == branchId)) {
      rows.removeIf(row -> canBeSameBranch(row.f0, branchId));
    }
    if (RowDataUtil.isAccumulateMsg(change)) {
      rows.add(Tuple2.of(branchId, writtenFields.projectRow(change)));
    } else if (!isUpsertBranch) {
      IntUnaryOperator countDifferences =
          index ->
              writtenFields.countDifferences(writtenFields.expandRow(rows.get(index).f1), change);
      IntStream.range(0, rows.size())
          .filter(index -> canBeSameBranch(rows.get(index).f0, branchId))
          .filter(index -> !retractsUnseenRows || countDifferences.applyAsInt(index) == 0)
          .boxed()
          .min(Comparator.comparingInt(countDifferences::applyAsInt))
          .ifPresent(index -> rows.remove(index.intValue()));
    }
    if (rows.isEmpty()) {
      state.clear();
      return change;
    }
    state.update(rows);
    return writtenFields.expandRow(rows.get(rows.size() - 1).f1);
  }

  /** An unknown id belongs to a statement that was edited before the job resumed. */
  private boolean canBeSameBranch(long firstId, long secondId) {
    return firstId == secondId || !branchIds.contains(firstId) || !branchIds.contains(secondId);
  }
}
