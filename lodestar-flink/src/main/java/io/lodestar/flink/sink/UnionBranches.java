package io.lodestar.flink.sink;

import static io.lodestar.flink.TaskEnvironments.readField;
import static io.lodestar.flink.TaskEnvironments.writeField;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableMap;
import com.google.common.hash.Hashing;
import io.lodestar.flink.plan.OperatorDescription;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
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
  /** Such branches share an id, because a row's retraction can take another one than the row. */
  private static final long UNSTABLE_BRANCH_ID = 0;

  private UnionBranches() {}

  /** Returns the ids. {@code sinkInput} must satisfy {@link UpstreamGraph#endsWithUnion}. */
  static Set<Long> installTagger(Transformation<?> sinkInput) {
    Map<Integer, Long> idsByProducer = new HashMap<>();
    for (Transformation<?> node = sinkInput;
        !(node instanceof UnionTransformation);
        node = node.getInputs().get(0)) {
      if (node instanceof OneInputTransformation<?, ?> oneInput
          && oneInput.getOperatorFactory() instanceof SimpleOperatorFactory<?> factory) {
        if (factory.getOperator() instanceof ConstraintEnforcer enforcer) {
          addBranchIds(node.getInputs().get(0), idsByProducer);
          replaceOperator(factory, new BranchTagger(enforcer, idsByProducer));
        } else if (factory.getOperator() instanceof StreamRecordTimestampInserter) {
          replaceOperator(factory, new TimestampForwarder());
        }
      }
    }
    return Set.copyOf(idsByProducer.values());
  }

  private static void replaceOperator(SimpleOperatorFactory<?> factory, Object operator) {
    writeField(SimpleOperatorFactory.class, "operator", factory, operator);
  }

  private static void addBranchIds(Transformation<?> node, Map<Integer, Long> idsByProducer) {
    if (node instanceof UnionTransformation || node instanceof PartitionTransformation) {
      node.getInputs().forEach(input -> addBranchIds(input, idsByProducer));
    } else {
      idsByProducer.put(node.getId(), computeBranchId(node));
    }
  }

  private static long computeBranchId(Transformation<?> lastNode) {
    return lastNode.getTransitivePredecessors().stream().anyMatch(UnionBranches::hasUnstableFilter)
        ? UNSTABLE_BRANCH_ID
        : hashOperators(lastNode);
  }

  /** Unlike its index, a hash of a branch's operators is independent of the statements' order. */
  static long hashOperators(Transformation<?> lastNode) {
    String descriptions =
        lastNode.getTransitivePredecessors().stream()
            .map(node -> String.valueOf(node.getDescription()).replaceFirst("^\\[\\d+]:", ""))
            .sorted()
            .collect(Collectors.joining("\n"));
    return Hashing.sha256().hashString(descriptions, UTF_8).asLong();
  }

  private static boolean hasUnstableFilter(Transformation<?> node) {
    var description = OperatorDescription.parse(String.valueOf(node.getDescription()));
    String filter = description.getAttribute("where");
    return description.kind().equals("LookupJoin")
        || UpstreamGraph.hasNondeterministicCall(filter)
        || node.getInputs().stream()
            .anyMatch(
                input -> StableColumnEqualiser.findUnstableColumns(input).isReferencedBy(filter));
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
              .mapToLong(edge -> idsByProducer.getOrDefault(edge.getSourceId(), UNSTABLE_BRANCH_ID))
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
