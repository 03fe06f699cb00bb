package io.lodestar.flink.sink;

import static java.util.Objects.requireNonNull;

import io.lodestar.flink.StateSerializer;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * What must not change unnoticed when a job resumes from a savepoint.
 *
 * @param progress null in state of version 1
 */
public record WriterState(
    String tableName, UUID tableUuid, DeleteMode deleteMode, @Nullable WriterProgress progress) {
  static final StateSerializer<WriterState> SERIALIZER =
      new StateSerializer<>(
          3,
          (state, output) -> {
            output.writeString(state.tableName());
            StateSerializer.writeUuid(state.tableUuid(), output);
            output.writeString(state.deleteMode().name());
            requireNonNull(state.progress()).write(output);
          },
          (version, input) ->
              new WriterState(
                  input.readString(),
                  StateSerializer.readUuid(input),
                  DeleteMode.valueOf(input.readString()),
                  version == 1 ? null : WriterProgress.read(version, input)));
}
