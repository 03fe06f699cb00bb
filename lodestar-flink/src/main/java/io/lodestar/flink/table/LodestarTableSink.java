package io.lodestar.flink.table;

import static com.google.common.base.Preconditions.checkArgument;

import io.lodestar.flink.TableBinding;
import io.lodestar.flink.sink.Buffering;
import io.lodestar.flink.sink.DeleteMode;
import io.lodestar.flink.sink.LodestarSink;
import java.util.Arrays;
import java.util.List;
import org.apache.flink.configuration.ReadableConfig;
import org.apache.flink.table.connector.ChangelogMode;
import org.apache.flink.table.connector.sink.DynamicTableSink;
import org.apache.flink.table.connector.sink.SinkV2Provider;
import org.apache.flink.table.connector.sink.abilities.SupportsTargetColumnWriting;
import org.apache.flink.types.RowKind;
import org.jspecify.annotations.Nullable;

/** A table as the sink of a query. {@code INSERT INTO t (columns)} makes partial updates. */
final class LodestarTableSink implements DynamicTableSink, SupportsTargetColumnWriting {
  private final TableBinding binding;

  /** Includes the computed and metadata columns, which the rows lack. */
  private final List<String> declaredColumns;

  private final ReadableConfig options;
  private int @Nullable [] targetFields;

  /** Null when a compiled plan is loaded, because the planner then does not tell it. */
  private @Nullable ChangelogMode inputMode;

  LodestarTableSink(TableBinding binding, List<String> declaredColumns, ReadableConfig options) {
    this.binding = binding;
    this.declaredColumns = declaredColumns;
    this.options = options;
  }

  /**
   * Accepts {@code UPDATE_BEFORE} whenever it is offered. For an upsert sink the planner drops it
   * at the source, even if a join or a table function can then drop the {@code UPDATE_AFTER}.
   *
   * <p>{@link ChangelogMode#all} would be wrong too. The planner offers a mode without {@code
   * UPDATE_BEFORE} when it decides on {@code ON CONFLICT} and on the materializer that repairs the
   * order of shuffled changes, and omits both if the answer contains it.
   */
  @Override
  public ChangelogMode getChangelogMode(ChangelogMode requestedMode) {
    inputMode = requestedMode;
    return requestedMode;
  }

  @Override
  public boolean applyTargetColumns(int[][] targetColumns) {
    if (targetColumns.length == 0) {
      return false;
    }
    targetFields = Arrays.stream(targetColumns).mapToInt(this::findTargetField).toArray();
    return true;
  }

  /** The planner's index counts all declared columns. */
  private int findTargetField(int[] path) {
    int field =
        path.length == 1 && path[0] >= 0 && path[0] < declaredColumns.size()
            ? binding.rowType().getFieldIndex(declaredColumns.get(path[0]))
            : -1;
    checkArgument(
        field >= 0,
        "the target column with index %s in %s is no column of table '%s'",
        Arrays.toString(path),
        declaredColumns,
        binding.tableName());
    return field;
  }

  @Override
  public SinkRuntimeProvider getSinkRuntimeProvider(Context context) {
    boolean isInsertOnly =
        context.isBounded() || (inputMode != null && inputMode.containsOnly(RowKind.INSERT));
    LodestarSink sink =
        targetFields == null ? new LodestarSink(binding) : new LodestarSink(binding, targetFields);
    DeleteMode deleteMode = options.get(ConnectorOptions.DELETE_MODE);
    if (deleteMode != null) {
      sink = sink.withDeleteMode(deleteMode);
    } else if (!isInsertOnly) {
      checkDeleteModeIsImplied();
    }
    Buffering buffering = options.get(ConnectorOptions.BUFFERING);
    // The planner's updates can need a buffer, and its inserts have no retractions.
    if (buffering == Buffering.NONE || buffering == Buffering.RETRACTIONS) {
      buffering = isInsertOnly ? Buffering.NONE : Buffering.RETRACTIONS;
    }
    sink =
        sink.withBuffering(buffering)
            .withRollback(options.get(ConnectorOptions.ROLLBACK))
            .withExistingRowsKept(options.get(ConnectorOptions.KEEP_EXISTING_ROWS));
    sink = isInsertOnly ? sink.withInsertOnlyInput() : sink;
    return context.isBounded() ? SinkV2Provider.of(sink) : new OrderedSinkProvider(sink);
  }

  /** A declaration may omit a column on purpose, or because the column was added after it. */
  private void checkDeleteModeIsImplied() {
    int declaredCount = binding.rowType().getFieldCount();
    checkArgument(
        declaredCount == binding.table().columnDefinitions().size()
            || (targetFields != null && targetFields.length < declaredCount),
        "the sink declares only the columns %s of table '%s'; set 'sink.delete-mode' to 'row' to"
            + " delete whole rows, or to 'columns' to set only these columns to null",
        binding.rowType().getFieldNames(),
        binding.tableName());
  }

  @Override
  public DynamicTableSink copy() {
    var copy = new LodestarTableSink(binding, declaredColumns, options);
    copy.targetFields = targetFields;
    copy.inputMode = inputMode;
    return copy;
  }

  @Override
  public String asSummaryString() {
    return "Lodestar table " + binding.tableName();
  }
}
