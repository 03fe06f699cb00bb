package io.lodestar.flink.sink;

import io.lodestar.flink.FlinkInternals;
import io.lodestar.flink.plan.OperatorDescription;
import io.lodestar.flink.plan.RetractionFlow;
import io.lodestar.flink.source.LodestarSource;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import org.apache.flink.api.connector.source.Boundedness;
import org.apache.flink.api.dag.Transformation;
import org.apache.flink.core.execution.CheckpointingMode;
import org.apache.flink.streaming.api.datastream.DataStream;
import org.apache.flink.streaming.api.environment.CheckpointConfig;
import org.apache.flink.streaming.api.operators.SimpleOperatorFactory;
import org.apache.flink.streaming.api.transformations.AbstractMultipleInputTransformation;
import org.apache.flink.streaming.api.transformations.OneInputTransformation;
import org.apache.flink.streaming.api.transformations.PartitionTransformation;
import org.apache.flink.streaming.api.transformations.SourceTransformation;
import org.apache.flink.streaming.api.transformations.TwoInputTransformation;
import org.apache.flink.streaming.api.transformations.UnionTransformation;
import org.apache.flink.streaming.api.transformations.WithBoundedness;
import org.apache.flink.table.runtime.typeutils.InternalTypeInfo;
import org.apache.flink.table.types.logical.RowType;
import org.jspecify.annotations.Nullable;

/** What the operators before a sink guarantee about the order and timing of their records. */
final class UpstreamGraph {
  /**
   * The SQL operators that emit a record's results before they return. They are internal to Flink,
   * so they are matched by name; a renamed one only causes needless buffering.
   */
  private static final Set<String> SYNCHRONOUS_OPERATORS =
      Set.of(
          "CodeGenOperatorFactory",
          "ConstraintEnforcer",
          "StreamRecordTimestampInserter",
          "WatermarkAssignerOperatorFactory");

  /** The nodes that change neither the columns nor the set of rows. */
  private static final Set<String> FORWARDING_OPERATORS =
      Set.of(
          "ConstraintEnforcer",
          "PartitionTransformation",
          "WatermarkTimestampAssigner",
          "StreamRecordTimestampInserter",
          "UnionTransformation");

  /** Further operators that hold no result across a checkpoint barrier, by class name. */
  private static final Pattern BARRIER_ORDERED_CLASS =
      Pattern.compile(
          "Stream(Map|FlatMap|Filter)|TimestampsAndWatermarksTransformation|SinkUpsertMaterializer(V2)?");

  /** Likewise by the planner's description, for SQL operators whose class is a generic one. */
  private static final Pattern BARRIER_ORDERED_DESCRIPTION =
      Pattern.compile(
          "^(\\[\\d+]:)?(Join|LookupJoin|(Local|Global|Incremental)?GroupAggregate|ChangelogNormalize|MiniBatchAssigner|Rank|(Sort)?Limit)\\(");

  private static final Pattern RETRACTING_DESCRIPTION =
      Pattern.compile(
          "^(\\[\\d+]:)?(Join(?!\\(joinType=\\[Inner)|MultiJoin|\\w*Group(Table)?Aggregate|Rank|(Sort)?Limit|Deduplicate|ProcessTableFunction)\\(");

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
                    findLodestarSource(node) != null
                        || SYNCHRONOUS_OPERATORS.contains(getOperatorName(node)));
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
   * sources emit both images at once, but a barrier overtakes a record in an unaligned checkpoint,
   * in an asynchronous operator, and in one that holds it for a watermark or timer.
   */
  boolean keepsUpdatesBetweenBarriers() {
    return hasAlignedCheckpoints()
        && nodes.stream()
            .allMatch(
                node ->
                    node.getInputs().isEmpty()
                        ? findLodestarSource(node) != null
                        : emitsResultsBeforeBarrier(node));
  }

  boolean hasAlignedCheckpoints() {
    CheckpointConfig config = input.getExecutionEnvironment().getCheckpointConfig();
    return config.isCheckpointingEnabled()
        && config.getCheckpointingConsistencyMode() == CheckpointingMode.EXACTLY_ONCE
        && !config.isUnalignedCheckpointsEnabled();
  }

  boolean hasMaterializer() {
    return nodes.stream().anyMatch(UpstreamGraph::isMaterializer);
  }

  private static boolean emitsResultsBeforeBarrier(Transformation<?> node) {
    String name = getOperatorName(node);
    return SYNCHRONOUS_OPERATORS.contains(name)
        || FORWARDING_OPERATORS.contains(name)
        || BARRIER_ORDERED_CLASS.matcher(name).matches()
        || (!name.contains("Async") && hasDescription(node, BARRIER_ORDERED_DESCRIPTION));
  }

  /** Returns whether a replay of the same input can have other keys in its result. */
  boolean isNondeterministic() {
    return hasNondeterministicCall(input.getTransformation());
  }

  /**
   * Returns whether the input ends, and no nondeterministic call affects a key. A replay then
   * overwrites each row, unless a lookup has lost its match. That row is still the result of a
   * lookup during the job.
   */
  boolean endsWithDeterministicKeys(int[] keyFields) {
    return hasOnlyBoundedSources()
        && (!isNondeterministic()
            || ReplayDifferences.analyzeOperator(input.getTransformation())
                .filter(
                    differences -> Arrays.stream(keyFields).noneMatch(differences::canColumnDiffer))
                .isPresent());
  }

  /** Returns whether the input ends, and an operator can retract rows that it has emitted. */
  boolean endsAfterTransientRows() {
    return hasOnlyBoundedSources() && nodes.stream().anyMatch(UpstreamGraph::createsRetractions);
  }

  boolean hasOnlyBoundedSources() {
    return nodes.stream()
        .filter(node -> node.getInputs().isEmpty())
        .allMatch(UpstreamGraph::isBounded);
  }

  /**
   * Returns whether the rows come from a union, and no materializer keeps those of each branch. If
   * Flink merges statements, their materializer has the first one's upsert key, and so keeps one.
   */
  static boolean endsWithUnorderedUnion(Transformation<?> node) {
    return node instanceof UnionTransformation
        || (forwardsRows(node)
            && (!isMaterializer(node) || FlinkInternals.hasUpsertKey(getImplementation(node)))
            && endsWithUnorderedUnion(node.getInputs().get(0)));
  }

  /** Returns no names if the node's records are not the planner's rows. */
  static List<String> getColumnNames(Transformation<?> node) {
    return node.getOutputType() instanceof InternalTypeInfo<?> type
            && type.toLogicalType() instanceof RowType rowType
        ? rowType.getFieldNames()
        : List.of();
  }

  /** The upsert materializer keeps one row for each key of its input. */
  static boolean forwardsRows(Transformation<?> node) {
    return FORWARDING_OPERATORS.contains(getOperatorName(node)) || isMaterializer(node);
  }

  static boolean isMaterializer(Transformation<?> node) {
    return OperatorDescription.of(node).kind().equals("SinkMaterializer");
  }

  /** Returns whether the operator can retract its results of an input with only inserts. */
  static boolean createsRetractions(Transformation<?> node) {
    return hasDescription(node, RETRACTING_DESCRIPTION);
  }

  static @Nullable LodestarSource findLodestarSource(Transformation<?> node) {
    return node instanceof SourceTransformation<?, ?, ?> source
            && source.getSource() instanceof LodestarSource lodestar
        ? lodestar
        : null;
  }

  /** Returns the node's operator, or else its operator factory, or else the node. */
  static Object getImplementation(Transformation<?> node) {
    Object implementation = node;
    if (node instanceof OneInputTransformation<?, ?> oneInput) {
      implementation = oneInput.getOperatorFactory();
    } else if (node instanceof TwoInputTransformation<?, ?, ?> twoInputs) {
      implementation = twoInputs.getOperatorFactory();
    } else if (node instanceof AbstractMultipleInputTransformation<?> multipleInputs) {
      implementation = multipleInputs.getOperatorFactory();
    }
    return implementation instanceof SimpleOperatorFactory<?> factory
        ? factory.getOperator()
        : implementation;
  }

  /** A processing-time attribute has no value until the planner materializes it. */
  static boolean hasNondeterministicCall(String expression) {
    return expression.contains("LookupJoin(")
        || RetractionFlow.hasVolatileCall(expression.replace("PROCTIME()", ""));
  }

  static boolean hasNondeterministicCall(Transformation<?> lastNode) {
    return lastNode.getTransitivePredecessors().stream()
        .anyMatch(node -> hasNondeterministicCall(String.valueOf(node.getDescription())));
  }

  private static boolean hasDescription(Transformation<?> node, Pattern pattern) {
    return node.getDescription() != null && pattern.matcher(node.getDescription()).find();
  }

  /** Flink marks the source of a {@code VALUES} clause as unbounded. */
  private static boolean isBounded(Transformation<?> node) {
    return OperatorDescription.of(node).kind().equals("Values")
        || (node instanceof WithBoundedness source
            && source.getBoundedness() == Boundedness.BOUNDED);
  }

  /** A bounded source emits only the final watermark. */
  private static boolean reportsProgress(Transformation<?> node) {
    LodestarSource source = findLodestarSource(node);
    return isBounded(node) || (source != null && source.emitsProgressMarkers());
  }

  private static boolean replacesWatermarks(Transformation<?> node) {
    String name = getOperatorName(node);
    return name.contains("Watermark") || name.contains("MiniBatchAss");
  }

  private static String getOperatorName(Transformation<?> node) {
    return getImplementation(node).getClass().getSimpleName();
  }
}
