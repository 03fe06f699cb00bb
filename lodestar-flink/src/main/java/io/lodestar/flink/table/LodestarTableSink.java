package io.lodestar.flink.table;

import static com.google.common.base.Preconditions.checkArgument;

import io.lodestar.flink.TableBinding;
import io.lodestar.flink.sink.LodestarSink;
import java.util.Arrays;
import java.util.List;
import org.apache.flink.table.connector.ChangelogMode;
import org.apache.flink.table.connector.sink.DynamicTableSink;
import org.apache.flink.table.connector.sink.SinkV2Provider;
import org.apache.flink.table.connector.sink.abilities.SupportsTargetColumnWriting;
import org.apache.flink.types.RowKind;
import org.jspecify.annotations.Nullable;

/** A table as an upsert sink. {@code INSERT INTO t (columns)} makes partial updates. */
final class LodestarTableSink implements DynamicTableSink, SupportsTargetColumnWriting {
  private final TableBinding binding;
  private final List<String> primaryKey;
  private int @Nullable [] targetFields;

  LodestarTableSink(TableBinding binding, List<String> primaryKey) {
    this.binding = binding;
    this.primaryKey = primaryKey;
  }

  @Override
  public ChangelogMode getChangelogMode(ChangelogMode requestedMode) {
    return requestedMode.containsOnly(RowKind.INSERT) ? requestedMode : ChangelogMode.upsert();
  }

  @Override
  public boolean applyTargetColumns(int[][] targetColumns) {
    if (targetColumns.length == 0) {
      return false;
    }
    targetFields = Arrays.stream(targetColumns).mapToInt(path -> path[0]).toArray();
    List<String> names =
        Arrays.stream(targetFields).mapToObj(binding.rowType().getFieldNames()::get).toList();
    checkArgument(
        names.containsAll(primaryKey),
        "the columns %s must include the primary key %s",
        names,
        primaryKey);
    return true;
  }

  @Override
  public SinkRuntimeProvider getSinkRuntimeProvider(Context context) {
    return SinkV2Provider.of(
        targetFields == null ? new LodestarSink(binding) : new LodestarSink(binding, targetFields));
  }

  @Override
  public DynamicTableSink copy() {
    var copy = new LodestarTableSink(binding, primaryKey);
    copy.targetFields = targetFields;
    return copy;
  }

  @Override
  public String asSummaryString() {
    return "Lodestar table " + binding.tableName();
  }
}
