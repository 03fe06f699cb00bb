package io.lodestar.flink.sink;

import io.lodestar.flink.StateSerializer;
import java.util.UUID;

/** What must not change unnoticed when a job resumes from a savepoint. */
public record WriterState(String tableName, UUID tableUuid, DeleteMode deleteMode) {
  static final StateSerializer<WriterState> SERIALIZER =
      new StateSerializer<>(
          1,
          (state, output) -> {
            output.writeString(state.tableName());
            StateSerializer.writeUuid(state.tableUuid(), output);
            output.writeString(state.deleteMode().name());
          },
          (version, input) ->
              new WriterState(
                  input.readString(),
                  StateSerializer.readUuid(input),
                  DeleteMode.valueOf(input.readString())));
}
