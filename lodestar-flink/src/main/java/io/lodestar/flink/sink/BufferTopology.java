package io.lodestar.flink.sink;

import static com.google.common.base.Preconditions.checkArgument;

import io.lodestar.flink.TableBinding;
import java.time.Duration;
import org.apache.flink.api.common.typeinfo.Types;
import org.apache.flink.api.connector.source.Boundedness;
import org.apache.flink.api.dag.Transformation;
import org.apache.flink.configuration.ExecutionOptions;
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

  /** {@code buffering} is {@code RETRACTIONS} or {@code CHECKPOINTS}. */
  static DataStream<RowData> addBuffers(
      DataStream<RowData> input,
      TableBinding binding,
      int[] writtenFields,
      Buffering buffering,
      boolean isInsertOnly) {
    var upstream = new UpstreamGraph(input);
    var keySelector = new PrimaryKeySelector(binding);
    var writtenProjection = new FieldProjection(binding.rowType(), writtenFields);
    // An operator's generated id depends on whether its successor is chained to it. This one is
    // chained wherever a writer would be, so the input's ids do not depend on the buffering.
    DataStream<RowData> rows =
        addOperator(input, "Input", new StreamMap<RowData, RowData>(row -> row), binding);
    rows =
        addOperator(
            rows.keyBy(keySelector, Types.STRING),
            "RetractionBuffer",
            !isInsertOnly && upstream.endsAfterTransientRows()
                ? new FinalResultBuffer(writtenProjection)
                : new RetractionBuffer(
                    new FieldProjection(binding.rowType(), keySelector.getKeyFields()),
                    upstream.hasCompleteProgressMarkers(),
                    upstream.keepsUpdatesBetweenBarriers()
                        ? Duration.ZERO
                        : binding.cluster().requestTimeout()),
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

  private static DataStream<RowData> addOperator(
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
