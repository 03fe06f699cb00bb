package io.lodestar.flink.sink;

import io.lodestar.flink.TableBinding;
import java.util.Arrays;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.flink.streaming.api.datastream.DataStream;
import org.apache.flink.table.data.RowData;
import org.apache.flink.table.types.logical.RowType;

/**
 * The rows of one sink, and how it would write them by itself.
 *
 * @param buffering never {@code AUTO}
 * @param tracksUnionRows whether the rows come from a union, and retract with all fields
 * @param needsRollbackOnFailover whether a replay may end with other keys, or never end
 */
@SuppressWarnings("ArrayRecordComponent")
record SinkInput(
    DataStream<RowData> rows,
    TableBinding binding,
    int[] writtenFields,
    DeleteMode deleteMode,
    Buffering buffering,
    boolean isInsertOnly,
    boolean tracksUnionRows,
    boolean rollsBack,
    boolean needsRollbackOnFailover) {

  boolean holdsFinalResult() {
    return !isInsertOnly && new UpstreamGraph(rows).endsAfterTransientRows();
  }

  Set<RowType.RowField> getWrittenColumns() {
    return Arrays.stream(writtenFields)
        .mapToObj(binding.rowType().getFields()::get)
        .map(field -> new RowType.RowField(field.getName(), field.getType()))
        .collect(Collectors.toSet());
  }
}
