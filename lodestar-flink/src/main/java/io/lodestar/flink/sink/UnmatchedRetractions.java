package io.lodestar.flink.sink;

import static java.util.Objects.requireNonNull;

import io.lodestar.flink.TaskEnvironments;
import io.lodestar.flink.plan.OperatorDescription;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.IntStream;
import org.apache.flink.api.common.functions.OpenContext;
import org.apache.flink.api.dag.Transformation;
import org.apache.flink.streaming.api.functions.ProcessFunction;
import org.apache.flink.streaming.api.operators.AbstractUdfStreamOperator;
import org.apache.flink.streaming.api.operators.ProcessOperator;
import org.apache.flink.streaming.api.operators.SimpleOperatorFactory;
import org.apache.flink.streaming.api.operators.StreamMap;
import org.apache.flink.streaming.api.transformations.OneInputTransformation;
import org.apache.flink.streaming.runtime.streamrecord.StreamRecord;
import org.apache.flink.table.data.RowData;
import org.apache.flink.table.data.util.RowDataUtil;
import org.apache.flink.table.runtime.operators.sink.StreamRecordTimestampInserter;
import org.apache.flink.table.runtime.operators.sink.constraint.ConstraintEnforcer;
import org.apache.flink.table.runtime.typeutils.InternalTypeInfo;
import org.apache.flink.table.types.logical.RowType;
import org.apache.flink.types.RowKind;
import org.apache.flink.util.Collector;
import org.jspecify.annotations.Nullable;

/**
 * A sink's first operator, which emits the key of each retraction that a lookup join has dropped.
 * Flink repeats the lookup for a retraction, and the match can have changed or been deleted. The
 * join calls this operator directly, because the projections between them need a match.
 */
final class UnmatchedRetractions extends StreamMap<RowData, RowData> {
  /** The timestamp of those retractions. Their rows may never have had a match. */
  static final long TIMESTAMP = Long.MAX_VALUE;

  private static final long serialVersionUID = 1L;

  private final UUID id = UUID.randomUUID();
  private final FieldProjection lookupInputKey;
  private final FieldProjection sinkKey;
  private final PrimaryKeySelector keySelector;
  private long recordCount;

  private UnmatchedRetractions(
      FieldProjection lookupInputKey, FieldProjection sinkKey, PrimaryKeySelector keySelector) {
    super(row -> row);
    this.lookupInputKey = lookupInputKey;
    this.sinkKey = sinkKey;
    this.keySelector = keySelector;
  }

  /** Returns the operator if a key of the sink belongs to one source row, and a lookup precedes. */
  @SuppressWarnings("unchecked")
  static Optional<UnmatchedRetractions> installInLookupJoin(SinkInput input) {
    Transformation<?> lastNode = input.rows().getTransformation();
    Transformation<?> join = findFirstChainedLookup(lastNode);
    if (join == null
        || input.isInsertOnly()
        || !input.rows().getExecutionEnvironment().isChainingEnabled()
        || lastNode.getTransitivePredecessors().stream()
            .anyMatch(node -> node.getInputs().size() > 1)) {
      return Optional.empty();
    }
    RowType sinkType = input.binding().rowType();
    var keySelector = new PrimaryKeySelector(input.binding());
    int[] keyFields = keySelector.getKeyFields();
    Transformation<?> joinInput = join.getInputs().get(0);
    RowType inputType = ((InternalTypeInfo<?>) joinInput.getOutputType()).toRowType();
    List<Optional<ColumnOrigin>> inputOrigins =
        IntStream.range(0, inputType.getFieldCount())
            .mapToObj(field -> ColumnOrigin.findOrigin(joinInput, field))
            .toList();
    int[] inputFields =
        Arrays.stream(keyFields)
            .map(
                field ->
                    ColumnOrigin.findOrigin(lastNode, field)
                        .filter(origin -> !origin.isChangeMetadata())
                        .map(origin -> inputOrigins.indexOf(Optional.of(origin)))
                        .filter(
                            index ->
                                index >= 0
                                    && inputType.getTypeAt(index).getTypeRoot()
                                        == sinkType.getTypeAt(field).getTypeRoot())
                        .orElse(-1))
            .toArray();
    if (Arrays.stream(inputFields).anyMatch(field -> field < 0)
        || !ColumnOrigin.identifiesSourceRow(lastNode, keyFields)) {
      return Optional.empty();
    }
    var operator =
        new UnmatchedRetractions(
            new FieldProjection(inputType, inputFields),
            new FieldProjection(sinkType, keyFields),
            keySelector);
    var joinOperator = (ProcessOperator<RowData, RowData>) requireNonNull(findOperator(join));
    TaskEnvironments.writeField(
        AbstractUdfStreamOperator.class,
        "userFunction",
        joinOperator,
        new ReportingJoin(joinOperator.getUserFunction(), operator.id));
    return Optional.of(operator);
  }

  static boolean isOperatorOf(Transformation<?> node) {
    return findOperator(node) instanceof UnmatchedRetractions;
  }

  /** Only stateless operators that emit a row's results before they return may follow it. */
  private static @Nullable Transformation<?> findFirstChainedLookup(Transformation<?> lastNode) {
    Transformation<?> join = null;
    for (Transformation<?> node = lastNode; ; node = node.getInputs().get(0)) {
      String kind = OperatorDescription.parse(String.valueOf(node.getDescription())).kind();
      Object operator = findOperator(node);
      if (kind.equals("LookupJoin") && operator instanceof ProcessOperator) {
        join = node;
      } else if (!(kind.equals("Calc")
          || operator instanceof ConstraintEnforcer
          || operator instanceof StreamRecordTimestampInserter)) {
        return join;
      }
    }
  }

  private static @Nullable Object findOperator(Transformation<?> node) {
    return node instanceof OneInputTransformation<?, ?> oneInput
            && oneInput.getOperatorFactory() instanceof SimpleOperatorFactory<?> factory
        ? factory.getOperator()
        : null;
  }

  @Override
  public void processElement(StreamRecord<RowData> record) {
    recordCount++;
    record.eraseTimestamp();
    output.collect(record);
  }

  private void emitKey(RowData lookupInput) {
    RowData key = sinkKey.expandRow(lookupInputKey.projectRow(lookupInput));
    try {
      keySelector.getKey(key);
    } catch (IllegalArgumentException invalidKey) {
      // The sink has no row with this key, which has a null or a malformed UUID, for example.
      return;
    }
    key.setRowKind(RowKind.DELETE);
    output.collect(new StreamRecord<>(key, TIMESTAMP));
  }

  /** Flink's lookup join, which reports a retraction if the sink has got no record of it. */
  private static final class ReportingJoin extends ProcessFunction<RowData, RowData> {
    private static final long serialVersionUID = 1L;

    private final ProcessFunction<RowData, RowData> join;
    private final UUID receiverId;

    /** Null if Flink has not chained the operators. */
    private transient @Nullable UnmatchedRetractions receiver;

    ReportingJoin(ProcessFunction<RowData, RowData> join, UUID receiverId) {
      this.join = join;
      this.receiverId = receiverId;
    }

    @Override
    public void open(OpenContext context) throws Exception {
      join.setRuntimeContext(getRuntimeContext());
      join.open(context);
      receiver =
          TaskEnvironments.listChainedOperators(getRuntimeContext()).stream()
              .filter(UnmatchedRetractions.class::isInstance)
              .map(UnmatchedRetractions.class::cast)
              .filter(operator -> operator.id.equals(receiverId))
              .findFirst()
              .orElse(null);
    }

    @Override
    public void processElement(RowData row, Context context, Collector<RowData> output)
        throws Exception {
      boolean isRetraction = RowDataUtil.isRetractMsg(row);
      long countBefore = receiver == null ? 0 : receiver.recordCount;
      join.processElement(row, context, output);
      if (isRetraction && receiver != null && receiver.recordCount == countBefore) {
        receiver.emitKey(row);
      }
    }

    @Override
    public void close() throws Exception {
      join.close();
    }
  }
}
