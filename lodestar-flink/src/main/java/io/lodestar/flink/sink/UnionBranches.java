package io.lodestar.flink.sink;

import static io.lodestar.flink.TaskEnvironments.readField;
import static io.lodestar.flink.TaskEnvironments.writeField;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Maps;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.flink.api.dag.Transformation;
import org.apache.flink.runtime.checkpoint.channel.InputChannelInfo;
import org.apache.flink.streaming.api.operators.SimpleOperatorFactory;
import org.apache.flink.streaming.api.operators.StreamMap;
import org.apache.flink.streaming.api.transformations.OneInputTransformation;
import org.apache.flink.streaming.api.transformations.PartitionTransformation;
import org.apache.flink.streaming.api.transformations.UnionTransformation;
import org.apache.flink.streaming.runtime.io.AbstractStreamTaskNetworkInput;
import org.apache.flink.streaming.runtime.io.StreamOneInputProcessor;
import org.apache.flink.streaming.runtime.streamrecord.StreamRecord;
import org.apache.flink.streaming.runtime.tasks.StreamTask;
import org.apache.flink.table.data.RowData;
import org.apache.flink.table.runtime.operators.sink.StreamRecordTimestampInserter;
import org.apache.flink.table.runtime.operators.sink.constraint.ConstraintEnforcer;
import org.apache.flink.table.runtime.operators.sink.constraint.ConstraintEnforcerExecutor;
import org.jspecify.annotations.Nullable;

/**
 * Makes each record's timestamp the id of the union's branch that has emitted it. The planner's
 * operators are replaced in place, because an added one would change the ids in savepoints.
 */
final class UnionBranches {
  private static final long UNKNOWN_BRANCH_ID = 0;

  private UnionBranches() {}

  /** {@code sinkInput} must satisfy {@link UpstreamGraph#endsWithUnion}. */
  static List<UnionBranch> installTagger(Transformation<?> sinkInput) {
    Map<Integer, UnionBranch> branchesByProducer = new HashMap<>();
    for (Transformation<?> node = sinkInput;
        !(node instanceof UnionTransformation);
        node = node.getInputs().get(0)) {
      if (node instanceof OneInputTransformation<?, ?> oneInput
          && oneInput.getOperatorFactory() instanceof SimpleOperatorFactory<?> factory) {
        if (factory.getOperator() instanceof ConstraintEnforcer enforcer) {
          addBranches(node.getInputs().get(0), branchesByProducer);
          replaceOperator(
              factory,
              new BranchTagger(
                  enforcer, Maps.transformValues(branchesByProducer, UnionBranch::id)));
        } else if (factory.getOperator() instanceof StreamRecordTimestampInserter) {
          replaceOperator(factory, new TimestampForwarder());
        }
      }
    }
    return List.copyOf(branchesByProducer.values());
  }

  private static void replaceOperator(SimpleOperatorFactory<?> factory, Object operator) {
    writeField(SimpleOperatorFactory.class, "operator", factory, operator);
  }

  private static void addBranches(
      Transformation<?> node, Map<Integer, UnionBranch> branchesByProducer) {
    if (node instanceof UnionTransformation || node instanceof PartitionTransformation) {
      node.getInputs().forEach(input -> addBranches(input, branchesByProducer));
    } else {
      branchesByProducer.put(node.getId(), UnionBranch.analyzeBranch(node, false));
    }
  }

  /** The head of the task after the union, which has an input gate for each branch. */
  private static final class BranchTagger extends ConstraintEnforcer {
    private static final long serialVersionUID = 1L;

    private final ConstraintEnforcerExecutor constraints;
    private final ImmutableMap<Integer, Long> idsByProducer;
    private transient long @Nullable [] idsByGate;
    private transient @Nullable Object inputProcessor;

    BranchTagger(ConstraintEnforcer enforcer, Map<Integer, Long> idsByProducer) {
      super(getConstraints(enforcer), enforcer.getOperatorName());
      constraints = getConstraints(enforcer);
      this.idsByProducer = ImmutableMap.copyOf(idsByProducer);
    }

    @Override
    public void open() throws Exception {
      super.open();
      StreamTask<?, ?> task = getContainingTask();
      idsByGate =
          task.getConfiguration().getInPhysicalEdges(getUserCodeClassloader()).stream()
              .mapToLong(edge -> idsByProducer.getOrDefault(edge.getSourceId(), UNKNOWN_BRANCH_ID))
              .toArray();
    }

    @Override
    public void processElement(StreamRecord<RowData> element) {
      RowData row = constraints.enforce(element.getValue());
      if (row != null) {
        output.collect(new StreamRecord<>(row, requireNonNull(idsByGate)[getCurrentGateIndex()]));
      }
    }

    private int getCurrentGateIndex() {
      if (inputProcessor == null) {
        inputProcessor = readField(StreamTask.class, "inputProcessor", getContainingTask());
      }
      // The processor replaces its input after it has restored an unaligned checkpoint.
      Object input = readField(StreamOneInputProcessor.class, "input", inputProcessor);
      return ((InputChannelInfo)
              readField(AbstractStreamTaskNetworkInput.class, "lastChannel", input))
          .getGateIdx();
    }

    private static ConstraintEnforcerExecutor getConstraints(ConstraintEnforcer enforcer) {
      return (ConstraintEnforcerExecutor) readField(ConstraintEnforcer.class, "executor", enforcer);
    }
  }

  /** Replaces the operator that sets a row's event time, which the sink does not use. */
  private static final class TimestampForwarder extends StreamMap<RowData, RowData> {
    private static final long serialVersionUID = 1L;

    TimestampForwarder() {
      super(row -> row);
    }
  }
}
