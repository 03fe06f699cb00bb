package io.lodestar.flink.source;

import java.io.DataInputStream;
import java.io.IOException;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Pattern;
import org.apache.flink.runtime.checkpoint.Checkpoints;
import org.apache.flink.runtime.checkpoint.OperatorState;
import org.apache.flink.runtime.state.filesystem.AbstractFsCheckpointStorageAccess;
import org.apache.flink.runtime.state.memory.ByteStreamStateHandle;

/** Reads the sources' state in a savepoint or retained checkpoint, before a job is planned. */
public final class Savepoints {

  /**
   * Names the first operator of a sink whose buffering {@code none} acts as {@code retractions}.
   */
  public static final String RETRACTING_INPUT_NAME = "RetractingInput";

  /** Names the first operator of a sink that has a buffer, but the plan of {@code none}. */
  public static final String UPSERT_INPUT_NAME = "UpsertInput";

  /** With an index, names the operators that pass several sinks' rows to one writer. */
  public static final String STATEMENT_TAGGER_NAME = "StatementTagger";

  private Savepoints() {}

  public static boolean hasSharedWriter(Collection<OperatorState> operators) {
    return operators.stream()
        .anyMatch(operator -> getName(operator).endsWith(": " + STATEMENT_TAGGER_NAME + 0));
  }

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
    Pattern sourceName =
        Pattern.compile(
            "Source: (%1$s\\[|TableSourceScan\\(table=\\[\\[[^,]*, [^,]*, %1$s[,\\]])"
                .formatted(Pattern.quote(tableName)));
    List<OperatorState> sources =
        operators.stream()
            .filter(operator -> sourceName.matcher(getName(operator)).lookingAt())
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

  /**
   * Returns whether the table's sink with the buffering {@code none} had a buffer and received all
   * retractions. It may have had another level then, and the job can have other sinks of the table.
   */
  public static boolean hasRetractionBuffer(Collection<OperatorState> operators, String sinkName) {
    if (countSinkOperators(operators, sinkName, UPSERT_INPUT_NAME) > 0) {
      return false;
    }
    long bufferCount = countSinkOperators(operators, sinkName, "RetractionBuffer");
    return countSinkOperators(operators, sinkName, RETRACTING_INPUT_NAME) > 0
        || countSinkOperators(operators, sinkName, STATEMENT_TAGGER_NAME + 0) > 0
        || countSinkOperators(operators, sinkName, "EmptyInput") > 0
        || (bufferCount > 0 && bufferCount >= countSinkOperators(operators, sinkName, "Writer"));
  }

  /** The name has a second form without {@code table.exec.simplify-operator-name-enabled}. */
  private static long countSinkOperators(
      Collection<OperatorState> operators, String sinkName, String operatorName) {
    Pattern name =
        Pattern.compile(
            "(%1$s\\[|Sink\\(table=\\[[^\\]]*\\.%1$s]).*: %2$s"
                .formatted(Pattern.quote(sinkName), operatorName),
            Pattern.DOTALL);
    return operators.stream().map(Savepoints::getName).filter(name.asMatchPredicate()).count();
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
