package io.lodestar.flink.sink;

import static java.util.Objects.requireNonNull;

import io.lodestar.flink.InvalidJobStateException;
import io.lodestar.flink.StateSerializer;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * What must not change unnoticed when a job resumes from a savepoint.
 *
 * @param planFingerprint see {@link PlanFingerprint}; null in the state of release 0.3.0
 */
public record WriterState(
    String tableName,
    UUID tableUuid,
    DeleteMode deleteMode,
    WriterProgress progress,
    @Nullable Long planFingerprint) {
  static final StateSerializer<WriterState> SERIALIZER =
      new StateSerializer<>(
          /* minVersion= */ 3,
          /* formatVersion= */ 4,
          (state, output) -> {
            output.writeString(state.tableName());
            StateSerializer.writeUuid(state.tableUuid(), output);
            output.writeString(state.deleteMode().name());
            state.progress().write(output);
            output.writeLong(requireNonNull(state.planFingerprint()));
          },
          (version, input) ->
              new WriterState(
                  input.readString(),
                  StateSerializer.readUuid(input),
                  DeleteMode.valueOf(input.readString()),
                  WriterProgress.read(input),
                  version == 3 ? null : input.readLong()));

  static InvalidJobStateException createUnverifiedRowsException() {
    return new InvalidJobStateException(
        "the state of Lodestar 0.3.0 holds rows in the sink's buffers or in Flink's materializer, and has no fingerprint of"
            + " their plan. Run the job without its state, into an empty table. A job without ON CONFLICT also resumes from a"
            + " savepoint that 0.3.0 takes after the input has been idle for two checkpoints",
        null);
  }
}
