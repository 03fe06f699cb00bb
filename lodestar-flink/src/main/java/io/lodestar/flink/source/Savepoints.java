package io.lodestar.flink.source;

import java.io.DataInputStream;
import java.io.IOException;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.apache.flink.runtime.checkpoint.Checkpoints;
import org.apache.flink.runtime.checkpoint.OperatorState;
import org.apache.flink.runtime.state.filesystem.AbstractFsCheckpointStorageAccess;
import org.apache.flink.runtime.state.memory.ByteStreamStateHandle;

/** Reads the sources' state in a savepoint or retained checkpoint, before a job is planned. */
public final class Savepoints {

  private Savepoints() {}

  public static Collection<OperatorState> readOperators(String path, ClassLoader classLoader)
      throws IOException {
    try (var input =
        new DataInputStream(
            AbstractFsCheckpointStorageAccess.resolveCheckpointPointer(path)
                .getMetadataHandle()
                .openInputStream())) {
      return Checkpoints.loadCheckpointMetadata(input, classLoader, path).getOperatorStates();
    }
  }

  /** Returns whether only Flink's assigners generated watermarks, and no result depends on them. */
  public static boolean hasOnlyUnusedWatermarkAssigners(Collection<OperatorState> operators) {
    List<String> names = operators.stream().map(Savepoints::getName).toList();
    return names.stream().anyMatch(name -> name.startsWith("WatermarkAssigner"))
        && names.stream().allMatch(WatermarkConsumers::ignoresWatermarks);
  }

  /**
   * Returns whether all scans of a Flink table shared one source, which has finished. They share it
   * without key pruning too, and it reads nothing more.
   */
  public static boolean hasSingleFinishedSource(
      Collection<OperatorState> operators, String tableName) {
    List<OperatorState> sources =
        operators.stream()
            .filter(operator -> getName(operator).startsWith("Source: " + tableName + "["))
            .toList();
    return sources.size() == 1 && sources.get(0).isFullyFinished();
  }

  /**
   * Returns whether the savepoint shows that no source selected buckets by a key filter. A finished
   * source has no state, so it may have had one.
   */
  public static boolean lacksKeyFilters(Collection<OperatorState> operators) {
    List<SourceState> sources =
        operators.stream()
            .map(OperatorState::getCoordinatorState)
            .filter(Objects::nonNull)
            .flatMap(state -> readSourceState(state).stream())
            .toList();
    // Another connector's state can parse as an early version, so one such state is no evidence.
    boolean predatesPruning =
        !sources.isEmpty()
            && sources.stream()
                .allMatch(source -> source.version() < CheckpointSerializers.KEY_DIGEST_VERSION);
    return sources.stream().noneMatch(SourceState::hasKeyFilter)
        && (predatesPruning || operators.stream().noneMatch(OperatorState::isFullyFinished));
  }

  public static boolean hasRetractionBuffer(Collection<OperatorState> operators, String sinkName) {
    return operators.stream()
        .map(Savepoints::getName)
        .anyMatch(name -> name.startsWith(sinkName + "[") && name.endsWith(": RetractionBuffer"));
  }

  private static String getName(OperatorState operator) {
    return operator.getOperatorName().orElse("");
  }

  /** Flink stores its own version, and then the version, length and bytes of an enumerator. */
  private static Optional<SourceState> readSourceState(ByteStreamStateHandle coordinatorState) {
    try (var input = new DataInputStream(coordinatorState.openInputStream())) {
      input.readInt();
      int version = input.readInt();
      EnumeratorState state =
          CheckpointSerializers.ENUMERATOR.deserialize(version, input.readNBytes(input.readInt()));
      return Optional.of(new SourceState(version, !state.keyDigest().isEmpty()));
    } catch (IOException | RuntimeException e) {
      // The state belongs to another connector.
      return Optional.empty();
    }
  }

  private record SourceState(int version, boolean hasKeyFilter) {}
}
