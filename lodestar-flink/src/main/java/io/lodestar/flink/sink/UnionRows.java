package io.lodestar.flink.sink;

import static java.util.Objects.requireNonNullElse;

import java.io.IOException;
import java.io.Serializable;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.apache.flink.api.common.state.ValueState;
import org.apache.flink.api.common.state.ValueStateDescriptor;
import org.apache.flink.api.common.typeutils.base.ListSerializer;
import org.apache.flink.table.data.RowData;
import org.apache.flink.table.data.util.RowDataUtil;

/**
 * Tracks the rows that the branches of a union have for one key. When a key moves between branches,
 * its new row can overtake the retraction of the old one, which then must not delete the key.
 *
 * @param retractsUnseenRows see {@link UpstreamGraph#retractsUnseenRows}. Otherwise a retraction
 *     belongs to the most similar row, because a nondeterministic value can differ.
 */
record UnionRows(FieldProjection writtenFields, boolean retractsUnseenRows)
    implements Serializable {
  ValueStateDescriptor<List<RowData>> createDescriptor() {
    return new ValueStateDescriptor<>(
        "union-rows-v1", new ListSerializer<>(writtenFields.getSerializer()));
  }

  /** Returns the key's newest remaining row, or {@code change} if it has retracted the last. */
  RowData applyChange(ValueState<List<RowData>> state, RowData change) throws IOException {
    List<RowData> rows = new ArrayList<>(requireNonNullElse(state.value(), List.of()));
    if (RowDataUtil.isAccumulateMsg(change)) {
      rows.add(writtenFields.projectRow(change));
    } else if (!rows.isEmpty()) {
      List<Integer> differenceCounts =
          rows.stream()
              .map(row -> writtenFields.countDifferences(writtenFields.expandRow(row), change))
              .toList();
      int index =
          differenceCounts.indexOf(retractsUnseenRows ? 0 : Collections.min(differenceCounts));
      if (index >= 0) {
        rows.remove(index);
      }
    }
    if (rows.isEmpty()) {
      state.clear();
      return change;
    }
    state.update(rows);
    return writtenFields.expandRow(rows.get(rows.size() - 1));
  }
}
