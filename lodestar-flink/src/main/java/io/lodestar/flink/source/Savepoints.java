package io.lodestar.flink.source;

import java.io.DataInputStream;
import java.io.IOException;
import java.util.Objects;
import org.apache.flink.runtime.checkpoint.Checkpoints;
import org.apache.flink.runtime.checkpoint.OperatorState;
import org.apache.flink.runtime.state.filesystem.AbstractFsCheckpointStorageAccess;
import org.apache.flink.runtime.state.memory.ByteStreamStateHandle;

/** Reads the sources' state in a savepoint or retained checkpoint, before a job is planned. */
public final class Savepoints {
  private Savepoints() {}

  /** Returns whether a source in the savepoint reads only the buckets of a filter on its key. */
  public static boolean hasKeyFilter(String path, ClassLoader classLoader) throws IOException {
    try (var input =
        new DataInputStream(
            AbstractFsCheckpointStorageAccess.resolveCheckpointPointer(path)
                .getMetadataHandle()
                .openInputStream())) {
      return Checkpoints.loadCheckpointMetadata(input, classLoader, path)
          .getOperatorStates()
          .stream()
          .map(OperatorState::getCoordinatorState)
          .filter(Objects::nonNull)
          .anyMatch(Savepoints::hasKeyFilter);
    }
  }

  /** Flink stores its own version, and then the version, length and bytes of an enumerator. */
  private static boolean hasKeyFilter(ByteStreamStateHandle coordinatorState) {
    try (var input = new DataInputStream(coordinatorState.openInputStream())) {
      input.readInt();
      return !CheckpointSerializers.ENUMERATOR
          .deserialize(input.readInt(), input.readNBytes(input.readInt()))
          .keyDigest()
          .isEmpty();
    } catch (IOException | RuntimeException e) {
      // The state belongs to another connector.
      return false;
    }
  }
}
