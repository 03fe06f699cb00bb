package io.lodestar.flink.sink;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.ImmutableList;
import io.lodestar.flink.TableBinding;
import io.lodestar.flink.plan.OperatorDescription;
import io.lodestar.flink.source.Savepoints;
import java.time.Duration;
import java.util.List;
import org.apache.flink.api.common.typeinfo.Types;
import org.apache.flink.api.connector.source.Boundedness;
import org.apache.flink.api.dag.Transformation;
import org.apache.flink.configuration.ExecutionOptions;
import org.apache.flink.core.execution.CheckpointingMode;
import org.apache.flink.streaming.api.datastream.DataStream;
import org.apache.flink.streaming.api.datastream.DataStreamUtils;
import org.apache.flink.streaming.api.datastream.SingleOutputStreamOperator;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.streaming.api.operators.OneInputStreamOperator;
import org.apache.flink.streaming.api.operators.StreamMap;
import org.apache.flink.streaming.api.transformations.PartitionTransformation;
import org.apache.flink.streaming.api.transformations.SinkTransformation;
import org.apache.flink.streaming.api.transformations.UnionTransformation;
import org.apache.flink.streaming.api.transformations.WithBoundedness;
import org.apache.flink.table.data.RowData;
import org.apache.flink.table.runtime.typeutils.InternalTypeInfo;
import org.apache.flink.util.MathUtils;
import org.jspecify.annotations.Nullable;

/**
 * Adds the operators of a {@link Buffering} before the writer. Their state is keyed, so that after
 * rescaling a held change is still in the subtask that receives the later changes of its key.
 */
final class BufferTopology {
  private BufferTopology() {}

  /** Returns the level that {@code requested} means for this input, which is never {@code AUTO}. */
  static Buffering resolveBuffering(
      DataStream<RowData> input, Buffering requested, boolean isInsertOnly) {
    StreamExecutionEnvironment environment = input.getExecutionEnvironment();
    boolean isCheckpointed = environment.getCheckpointConfig().isCheckpointingEnabled();
    if (runsAsBatch(environment) || (isInsertOnly && !isCheckpointed)) {
      return Buffering.NONE;
    }
    checkArgument(
        requested != Buffering.CHECKPOINTS || isCheckpointed,
        "'sink.buffering' = 'checkpoints' needs execution.checkpointing.interval");
    return requested == Buffering.AUTO
        ? chooseBuffering(new UpstreamGraph(input), isCheckpointed, isInsertOnly)
        : requested;
  }

  /**
   * Partitions the input by key where Flink would otherwise distribute it round-robin, which
   * reorders a key's changes. Unlike {@code keyBy}, it makes no batch job sort.
   */
  static DataStream<RowData> partitionIfRescaled(
      DataStream<RowData> input, LodestarSink sink, TableBinding binding) {
    boolean isRescaled =
        input.getExecutionEnvironment().getTransformations().stream()
            .anyMatch(
                node ->
                    node instanceof SinkTransformation<?, ?> consumer
                        && sink.equals(consumer.getSink())
                        && input.equals(consumer.getInputStream())
                        && hasOtherParallelism(input.getTransformation(), node.getParallelism()));
    return isRescaled
        ? input.partitionCustom(
            (String key, int count) -> MathUtils.murmurHash(key.hashCode()) % count,
            new PrimaryKeySelector(binding))
        : input;
  }

  /** A partitioning that the job has chosen stays. A union has no parallelism of its own. */
  private static boolean hasOtherParallelism(Transformation<?> node, int parallelism) {
    return node instanceof UnionTransformation
        ? node.getInputs().stream().anyMatch(branch -> hasOtherParallelism(branch, parallelism))
        : !(node instanceof PartitionTransformation) && node.getParallelism() != parallelism;
  }

  static DataStream<RowData> addBuffers(
      DataStream<RowData> partitioned, SinkInput input, boolean replacesNoBuffering) {
    if (input.buffering() == Buffering.NONE) {
      return needsUpsertUnionBuffer(input) ? addUpsertUnionBuffer(partitioned, input) : partitioned;
    }
    TableBinding binding = input.binding();
    var upstream = new UpstreamGraph(partitioned);
    DataStream<RowData> rows =
        addInputOperator(
            partitioned,
            replacesNoBuffering ? Savepoints.RETRACTING_INPUT_NAME : "Input",
            UnmatchedRetractions.installInLookupJoin(input).orElse(null),
            binding);
    UnionRows unionRows =
        input.tracksUnionRows()
            ? new UnionRows(
                new FieldProjection(binding.rowType(), input.writtenFields()),
                upstream.retractsUnseenRows(),
                UnionBranches.installTagger(partitioned.getTransformation()))
            : null;
    return addKeyedBuffers(
        rows, upstream, input, input.buffering(), binding.cluster().requestTimeout(), unionRows);
  }

  /** A union needs a buffer also if the job keeps the plan of a savepoint. */
  private static boolean needsUpsertUnionBuffer(SinkInput input) {
    StreamExecutionEnvironment environment = input.rows().getExecutionEnvironment();
    return input.tracksUnionRows()
        && !runsAsBatch(environment)
        && !input.holdsFinalResult()
        && !canMoveRowWithoutRetraction(input.rows().getTransformation())
        && OperatorIds.areKeptByBuffers(input.rows());
  }

  /**
   * Returns whether a row can leave a branch that emits no retraction, and so stay in the buffer.
   */
  private static boolean canMoveRowWithoutRetraction(Transformation<?> union) {
    return UnionBranch.analyzeBranch(union, true).isUnstable()
        || union.getTransitivePredecessors().stream()
            .map(node -> OperatorDescription.parse(String.valueOf(node.getDescription())))
            .anyMatch(description -> description.kind().equals("TemporalJoin"));
  }

  /** The planner may have dropped a branch's retractions, so each change replaces its row. */
  private static DataStream<RowData> addUpsertUnionBuffer(
      DataStream<RowData> partitioned, SinkInput input) {
    TableBinding binding = input.binding();
    var upstream = new UpstreamGraph(partitioned);
    List<UnionBranch> branches =
        UnionBranches.installTagger(partitioned.getTransformation()).stream()
            .map(
                branch ->
                    new UnionBranch(
                        branch.id(),
                        /* isUpsert= */ true,
                        /* isUnstable= */ false,
                        /* reordersChanges= */ false,
                        ImmutableList.of()))
            .toList();
    return addKeyedBuffers(
        addInputOperator(partitioned, Savepoints.UPSERT_INPUT_NAME, null, binding),
        upstream,
        input,
        Buffering.RETRACTIONS,
        binding.cluster().requestTimeout(),
        new UnionRows(
            new FieldProjection(binding.rowType(), input.writtenFields()),
            /* retractsUnseenRows= */ false,
            branches));
  }

  /**
   * An operator's generated id depends on whether its successor is chained to it. This one is
   * chained wherever a writer would be, so savepoints resume with and without the shuffle.
   */
  private static DataStream<RowData> addInputOperator(
      DataStream<RowData> rows,
      String name,
      @Nullable UnmatchedRetractions operator,
      TableBinding binding) {
    return addOperator(
            rows,
            "Input",
            operator == null ? new StreamMap<RowData, RowData>(row -> row) : operator,
            binding)
        .name(name);
  }

  /** {@code rows} have the type of {@code input}. */
  static DataStream<RowData> addKeyedBuffers(
      DataStream<RowData> rows,
      UpstreamGraph upstream,
      SinkInput input,
      Buffering buffering,
      Duration requestTimeout,
      @Nullable UnionRows unionRows) {
    TableBinding binding = input.binding();
    boolean isCheckpointed =
        rows.getExecutionEnvironment().getCheckpointConfig().isCheckpointingEnabled();
    // Without barrier alignment, a checkpoint contains changes that follow the sources' offsets.
    // Flink also does not align the savepoints of a job without periodic checkpoints.
    if (unionRows != null
        && (!isCheckpointed
            || rows.getExecutionEnvironment().getCheckpointingConsistencyMode()
                == CheckpointingMode.AT_LEAST_ONCE)) {
      unionRows = unionRows.withDuplicates();
    }
    var keySelector = new PrimaryKeySelector(binding);
    var writtenProjection = new FieldProjection(binding.rowType(), input.writtenFields());
    var keyProjection = new FieldProjection(binding.rowType(), keySelector.getKeyFields());
    rows =
        addOperator(
            rows.keyBy(keySelector, Types.STRING),
            "RetractionBuffer",
            input.holdsFinalResult()
                ? new FinalResultBuffer(writtenProjection, keyProjection, unionRows)
                : new RetractionBuffer(
                    keyProjection,
                    upstream.hasCompleteProgressMarkers(),
                    isCheckpointed,
                    upstream.keepsUpdatesBetweenBarriers() ? Duration.ZERO : requestTimeout,
                    UnmatchedRetractions.isOperatorOf(rows.getTransformation()),
                    unionRows),
            binding);
    if (buffering == Buffering.RETRACTIONS) {
      return rows;
    }
    return addOperator(
        DataStreamUtils.reinterpretAsKeyedStream(rows, keySelector, Types.STRING),
        "CheckpointBuffer",
        new CheckpointBuffer(writtenProjection),
        binding);
  }

  /**
   * A batch job sorts the input of a keyed operator, which does not keep the order of equal keys.
   */
  static boolean runsAsBatch(StreamExecutionEnvironment environment) {
    return switch (environment.getConfiguration().get(ExecutionOptions.RUNTIME_MODE)) {
      case BATCH -> true;
      case STREAMING -> false;
      case AUTOMATIC ->
          environment.getTransformations().stream()
              .flatMap(node -> node.getTransitivePredecessors().stream())
              .noneMatch(
                  node ->
                      node instanceof WithBoundedness source
                          && source.getBoundedness() != Boundedness.BOUNDED);
    };
  }

  private static Buffering chooseBuffering(
      UpstreamGraph upstream, boolean isCheckpointed, boolean isInsertOnly) {
    if (isCheckpointed && upstream.isNondeterministic()) {
      return Buffering.CHECKPOINTS;
    }
    if (isInsertOnly || upstream.isSynchronousChain()) {
      return Buffering.NONE;
    }
    return isCheckpointed && upstream.mergesChannels()
        ? Buffering.CHECKPOINTS
        : Buffering.RETRACTIONS;
  }

  static SingleOutputStreamOperator<RowData> addOperator(
      DataStream<RowData> input,
      String name,
      OneInputStreamOperator<RowData, RowData> operator,
      TableBinding binding) {
    SingleOutputStreamOperator<RowData> output =
        input.transform(name, InternalTypeInfo.of(binding.rowType()), operator);
    // Flink prefixes this uid with the sink's, and refuses it if the sink has none.
    return input.getExecutionConfig().hasAutoGeneratedUIDsEnabled() ? output : output.uid(name);
  }
}
