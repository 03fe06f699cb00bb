package io.lodestar.flink.sink;

import io.lodestar.flink.TableBinding;
import io.lodestar.flink.source.Savepoints;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import org.apache.flink.api.common.ExecutionConfig;
import org.apache.flink.api.dag.Transformation;
import org.apache.flink.streaming.api.datastream.DataStream;
import org.apache.flink.streaming.api.operators.AbstractStreamOperator;
import org.apache.flink.streaming.api.operators.OneInputStreamOperator;
import org.apache.flink.streaming.api.operators.StreamFilter;
import org.apache.flink.streaming.api.transformations.SinkTransformation;
import org.apache.flink.streaming.runtime.streamrecord.StreamRecord;
import org.apache.flink.table.data.RowData;
import org.jspecify.annotations.Nullable;

/**
 * The sinks of a statement set that write the same columns of one table, and that Flink has not
 * merged. With separate writers, one's delete could follow the other's insert, so the leader writes
 * the rows of all.
 *
 * @param leader the first input that can retract rows
 * @param leaderNode the sink of {@code leader}
 */
record SinkGroup(List<SinkInput> inputs, SinkInput leader, Transformation<?> leaderNode) {

  /** The planner gives each statement set an environment of its own. */
  static Optional<SinkGroup> findGroup(SinkInput ownInput) {
    List<SinkInput> inputs = new ArrayList<>();
    List<Transformation<?>> nodes = new ArrayList<>();
    for (Transformation<?> node : ownInput.rows().getExecutionEnvironment().getTransformations()) {
      if (node instanceof SinkTransformation<?, ?> consumer
          && consumer.getSink() instanceof LodestarSink sink
          && sink.sharesWriter()) {
        @SuppressWarnings("unchecked")
        SinkInput input = sink.analyzeInput((DataStream<RowData>) consumer.getInputStream());
        if (canShareWriter(ownInput, input)) {
          inputs.add(input);
          nodes.add(node);
        }
      }
    }
    List<SinkInput> retracting = inputs.stream().filter(input -> !input.isInsertOnly()).toList();
    if (inputs.size() < 2
        || retracting.stream().map(SinkInput::deleteMode).distinct().count() != 1) {
      return Optional.empty();
    }
    SinkInput leader = retracting.get(0);
    return Optional.of(new SinkGroup(inputs, leader, nodes.get(inputs.indexOf(leader))));
  }

  private static boolean canShareWriter(SinkInput first, SinkInput second) {
    return first.binding().table().uuid().equals(second.binding().table().uuid())
        && first.binding().cluster().servers().equals(second.binding().cluster().servers())
        && first.getWrittenColumns().equals(second.getWrittenColumns())
        && !first.holdsFinalResult()
        && !second.holdsFinalResult();
  }

  boolean isLeader(LodestarSink sink) {
    return sink.equals(((SinkTransformation<?, ?>) leaderNode).getSink());
  }

  /** Returns the input of another writer than the leader's, which Flink adds in any case. */
  static DataStream<RowData> dropRows(SinkInput input) {
    return BufferTopology.addOperator(
        input.rows(), "EmptyInput", new StreamFilter<RowData>(row -> false), input.binding());
  }

  Buffering getBuffering() {
    return inputs.stream().anyMatch(input -> input.buffering() == Buffering.CHECKPOINTS)
        ? Buffering.CHECKPOINTS
        : Buffering.RETRACTIONS;
  }

  /** Returns the input of the leader's writer. */
  DataStream<RowData> mergeInputs() {
    raiseLeaderParallelism();
    TableBinding binding = leader.binding();
    var writtenFields = new FieldProjection(binding.rowType(), leader.writtenFields());
    List<UnionBranch> unionBranches = new ArrayList<>();
    List<DataStream<RowData>> branches = new ArrayList<>();
    for (SinkInput input : inputs) {
      Transformation<?> lastNode = input.rows().getTransformation();
      Long branchId = null;
      if (input.tracksUnionRows()) {
        boolean hasLeaderOrder =
            input.binding().rowType().getFieldNames().equals(binding.rowType().getFieldNames());
        for (UnionBranch inner : UnionBranches.installTagger(lastNode)) {
          unionBranches.add(hasLeaderOrder ? inner : inner.withoutExpressions());
        }
      } else {
        UnionBranch whole = UnionBranch.analyzeBranch(lastNode, true);
        unionBranches.add(whole);
        branchId = whole.id();
      }
      DataStream<RowData> branch =
          BufferTopology.addOperator(
              input.rows(),
              Savepoints.STATEMENT_TAGGER_NAME + branches.size(),
              new StatementTagger(projectInLeaderOrder(input), writtenFields, branchId),
              binding);
      // Another parallelism would distribute the rows round-robin.
      branch.getTransformation().setParallelism(lastNode.getParallelism(), false);
      branches.add(branch);
    }
    DataStream<RowData> rows = branches.stream().reduce(DataStream::union).orElseThrow();
    var upstream = new UpstreamGraph(rows);
    return BufferTopology.addKeyedBuffers(
        rows,
        upstream,
        leader,
        getBuffering(),
        inputs.stream()
            .map(input -> input.binding().cluster().requestTimeout())
            .max(Duration::compareTo)
            .orElseThrow(),
        new UnionRows(writtenFields, upstream.retractsUnseenRows(), unionBranches));
  }

  /** Flink gives the sink's parallelism to each added operator that has the default one. */
  private void raiseLeaderParallelism() {
    leaderNode.setParallelism(
        inputs.stream()
            .map(input -> input.rows().getParallelism())
            .max(
                Comparator.comparingInt(
                    count ->
                        count == ExecutionConfig.PARALLELISM_DEFAULT ? Integer.MAX_VALUE : count))
            .orElseThrow(),
        false);
  }

  private FieldProjection projectInLeaderOrder(SinkInput input) {
    return new FieldProjection(
        input.binding().rowType(),
        Arrays.stream(leader.writtenFields())
            .mapToObj(leader.binding().rowType().getFieldNames()::get)
            .mapToInt(input.binding().rowType()::getFieldIndex)
            .toArray());
  }

  /** Converts rows to the leader's type, and tags them as {@link UnionBranches} does. */
  private static final class StatementTagger extends AbstractStreamOperator<RowData>
      implements OneInputStreamOperator<RowData, RowData> {
    private static final long serialVersionUID = 1L;

    private final FieldProjection inputFields;
    private final FieldProjection outputFields;

    /** Null if the records have the ids of a union's branches. */
    private final @Nullable Long branchId;

    StatementTagger(
        FieldProjection inputFields, FieldProjection outputFields, @Nullable Long branchId) {
      this.inputFields = inputFields;
      this.outputFields = outputFields;
      this.branchId = branchId;
    }

    @Override
    public void processElement(StreamRecord<RowData> record) {
      output.collect(
          new StreamRecord<>(
              outputFields.expandRow(inputFields.projectRow(record.getValue())),
              branchId == null ? record.getTimestamp() : branchId));
    }
  }
}
