package io.lodestar.flink.table;

import io.lodestar.flink.InvalidJobStateException;
import io.lodestar.flink.TaskEnvironments;
import java.util.Objects;
import org.apache.flink.runtime.jobgraph.OperatorID;
import org.apache.flink.table.functions.FunctionContext;
import org.apache.flink.util.StringUtils;

/**
 * The input rows that an asynchronous lookup join had in flight at a checkpoint. A synchronous join
 * has the same operator id, so Flink assigns it that state and would silently skip those rows.
 */
final class AsyncLookupState {
  private static final String STATE_NAME = "_async_wait_operator_state_";

  private AsyncLookupState() {}

  static void checkNoneRestored(FunctionContext context, String tableName) {
    var runtime = TaskEnvironments.getRuntimeContext(context);
    var environment = TaskEnvironments.getEnvironment(runtime);
    var operatorId = new OperatorID(StringUtils.hexStringToByte(runtime.getOperatorUniqueID()));
    int elementCount =
        environment
            .getTaskStateManager()
            .prioritizedOperatorState(operatorId)
            .getJobManagerManagedOperatorState()
            .stream()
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
