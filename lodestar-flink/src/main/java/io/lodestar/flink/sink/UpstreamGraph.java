package io.lodestar.flink.sink;

import io.lodestar.flink.AssignerPlaceholder;
import io.lodestar.flink.source.LodestarSource;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import org.apache.flink.api.connector.source.Boundedness;
import org.apache.flink.api.dag.Transformation;
import org.apache.flink.core.execution.CheckpointingMode;
import org.apache.flink.streaming.api.datastream.DataStream;
import org.apache.flink.streaming.api.environment.CheckpointConfig;
import org.apache.flink.streaming.api.operators.SimpleOperatorFactory;
import org.apache.flink.streaming.api.transformations.OneInputTransformation;
import org.apache.flink.streaming.api.transformations.PartitionTransformation;
import org.apache.flink.streaming.api.transformations.SourceTransformation;
import org.apache.flink.streaming.api.transformations.WithBoundedness;

/** What the operators before a sink guarantee about the order and timing of their records. */
final class UpstreamGraph {
  /**
   * The SQL operators that emit a record's results before they return. They are internal to Flink,
   * so they are matched by name; a renamed one only causes needless buffering.
   */
  private static final Set<String> SYNCHRONOUS_OPERATORS =
      Set.of(
          AssignerPlaceholder.class.getSimpleName(),
          "CodeGenOperatorFactory",
          "ConstraintEnforcer",
          "StreamRecordTimestampInserter",
          "WatermarkAssignerOperatorFactory");

  /**
   * Matches the planner's description of an operator that reads a table, a clock or a random
   * number.
   */
  private static final Pattern NONDETERMINISTIC_CALL =
      Pattern.compile(
          "\\b(LookupJoin|NOW|CURRENT_(DATE|TIME|TIMESTAMP|ROW_TIMESTAMP)|LOCALTIME|LOCALTIMESTAMP"
              + "|PROCTIME_MATERIALIZE|UNIX_TIMESTAMP(?=\\(\\))|UUID|RAND|RAND_INTEGER)\\(");

  private final DataStream<?> input;
  private final List<Transformation<?>> nodes;

  UpstreamGraph(DataStream<?> input) {
    this.input = input;
    nodes = input.getTransformation().getTransitivePredecessors();
  }

  /**
   * Returns whether both images of an update reach the sink within one call of the source, so that
   * no timer or checkpoint can separate them.
   */
  boolean isSynchronousChain() {
    return input.getExecutionEnvironment().isChainingEnabled()
        && nodes.size() > 1
        && nodes.stream().allMatch(node -> node.getParallelism() == input.getParallelism())
        && nodes.stream()
            .allMatch(
                node ->
                    node instanceof SourceTransformation<?, ?, ?> source
                        ? source.getSource() instanceof LodestarSource
                        : SYNCHRONOUS_OPERATORS.contains(getOperatorName(node)));
  }

  /**
   * Returns whether an operator interleaves several channels. A replay can interleave them in
   * another order, and then emits other intermediate results.
   */
  boolean mergesChannels() {
    return nodes.stream()
        .anyMatch(
            node ->
                node.getInputs().size() > 1
                    || node.getInputs().stream()
                        .anyMatch(PartitionTransformation.class::isInstance));
  }

  /**
   * Returns whether a progress marker covers all input. It says nothing about a branch whose
   * watermarks are event times, because those always exceed it.
   */
  boolean hasCompleteProgressMarkers() {
    return nodes.stream()
        .allMatch(
            node -> node.getInputs().isEmpty() ? reportsProgress(node) : !replacesWatermarks(node));
  }

  /**
   * Returns whether no checkpoint barrier can arrive between the results of one change. Lodestar's
   * sources emit both images at once, and only an asynchronous operator or an unaligned checkpoint
   * lets a barrier overtake a record.
   */
  boolean keepsUpdatesBetweenBarriers() {
    CheckpointConfig config = input.getExecutionEnvironment().getCheckpointConfig();
    return config.isCheckpointingEnabled()
        && config.getCheckpointingConsistencyMode() == CheckpointingMode.EXACTLY_ONCE
        && !config.isUnalignedCheckpointsEnabled()
        && nodes.stream()
            .allMatch(
                node ->
                    node.getInputs().isEmpty()
                        ? node instanceof SourceTransformation<?, ?, ?> source
                            && source.getSource() instanceof LodestarSource
                        : !getOperatorName(node).contains("Async"));
  }

  /** Returns whether a replay of the same input can have other keys in its result. */
  boolean isNondeterministic() {
    return nodes.stream()
        .anyMatch(
            node ->
                node.getDescription() != null
                    && NONDETERMINISTIC_CALL.matcher(node.getDescription()).find());
  }

  /** A bounded source emits only the final watermark. */
  private static boolean reportsProgress(Transformation<?> node) {
    return (node instanceof WithBoundedness bounded
            && bounded.getBoundedness() == Boundedness.BOUNDED)
        || (node instanceof SourceTransformation<?, ?, ?> source
            && source.getSource() instanceof LodestarSource lodestar
            && lodestar.emitsProgressMarkers());
  }

  private static boolean replacesWatermarks(Transformation<?> node) {
    String name = getOperatorName(node);
    return name.contains("Watermark") || name.contains("MiniBatchAss");
  }

  private static String getOperatorName(Transformation<?> node) {
    Object implementation =
        node instanceof OneInputTransformation<?, ?> oneInput
            ? oneInput.getOperatorFactory()
            : node;
    if (implementation instanceof SimpleOperatorFactory<?> factory) {
      implementation = factory.getOperator();
    }
    return implementation.getClass().getSimpleName();
  }
}
