package io.lodestar.flink.table;

import io.lodestar.flink.FlinkInternals;
import io.lodestar.flink.InvalidJobStateException;
import java.util.Objects;
import org.apache.flink.api.common.state.BroadcastState;
import org.apache.flink.api.common.state.MapStateDescriptor;
import org.apache.flink.api.common.typeinfo.Types;
import org.apache.flink.streaming.api.operators.async.AsyncWaitOperator;
import org.apache.flink.streaming.runtime.streamrecord.StreamRecord;
import org.apache.flink.table.data.RowData;
import org.apache.flink.table.functions.FunctionContext;
import org.apache.flink.types.RowKind;

/**
 * The input rows that an asynchronous lookup join had in flight at a checkpoint. A synchronous join
 * has the same operator id, so Flink assigns it that state and would silently skip those rows.
 */
final class AsyncLookupState {
  private static final String STATE_NAME = "_async_wait_operator_state_";

  private static final String PARALLELISM = "parallelism-v1";

  private AsyncLookupState() {}

  /**
   * Refuses updates and deletes in flight that Flink has redistributed without regard to their
   * keys. A single subtask receives them in order.
   */
  static void checkNoChangeRedistributed(FunctionContext context, String tableName)
      throws Exception {
    var runtime = FlinkInternals.getRuntimeContext(context);
    if (!(FlinkInternals.getOperator(runtime) instanceof AsyncWaitOperator<?, ?> operator)) {
      return;
    }
    BroadcastState<String, Integer> state =
        operator
            .getOperatorStateBackend()
            .getBroadcastState(new MapStateDescriptor<>(PARALLELISM, Types.STRING, Types.INT));
    int parallelism = runtime.getTaskInfo().getNumberOfParallelSubtasks();
    Integer restoredParallelism = state.get(PARALLELISM);
    state.put(PARALLELISM, parallelism);
    if (restoredParallelism == null || restoredParallelism == parallelism || parallelism == 1) {
      return;
    }
    for (Object element : FlinkInternals.getRecoveredElements(operator).get()) {
      if (element instanceof StreamRecord<?> input
          && ((RowData) input.getValue()).getRowKind() != RowKind.INSERT) {
        throw new InvalidJobStateException(
            ("the restored state has asynchronous lookups of table '%s' in flight for updates or deletes,"
                    + " which parallelism %d would reorder; resume with parallelism %d, and rescale from a"
                    + " savepoint that is taken while the input is idle")
                .formatted(tableName, parallelism, restoredParallelism),
            null);
      }
    }
  }

  static void checkNoneRestored(FunctionContext context, String tableName) {
    int elementCount =
        FlinkInternals.getRestoredOperatorState(FlinkInternals.getRuntimeContext(context)).stream()
            .map(handle -> handle.getStateNameToPartitionOffsets().get(STATE_NAME))
            .filter(Objects::nonNull)
            .mapToInt(state -> state.getOffsets().length)
            .sum();
    if (elementCount > 0) {
      throw new InvalidJobStateException(
          ("the restored state has %d asynchronous lookups of table '%s' in flight, which a"
                  + " synchronous join would lose; resume with 'lookup.async' = 'true' and the"
                  + " savepoint's parallelism")
              .formatted(elementCount, tableName),
          null);
    }
  }
}
