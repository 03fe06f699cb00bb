package io.lodestar.flink.sink;

import io.lodestar.flink.TableBinding;
import io.lodestar.flink.TaskEnvironments;
import io.lodestar.flink.plan.OperatorDescription;
import io.lodestar.flink.plan.SinkMaterializers;
import io.lodestar.flink.plan.TrackedColumns;
import io.lodestar.flink.source.LodestarSource;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.apache.flink.api.dag.Transformation;
import org.apache.flink.streaming.api.operators.SimpleOperatorFactory;
import org.apache.flink.streaming.api.operators.StreamOperatorFactory;
import org.apache.flink.streaming.api.transformations.OneInputTransformation;
import org.apache.flink.streaming.api.transformations.SourceTransformation;
import org.apache.flink.table.data.RowData;
import org.apache.flink.table.runtime.generated.GeneratedRecordEqualiser;
import org.apache.flink.table.runtime.generated.RecordEqualiser;
import org.apache.flink.table.runtime.operators.sink.SinkUpsertMaterializer;
import org.apache.flink.table.runtime.sequencedmultisetstate.SequencedMultiSetStateContext;

/**
 * Compares the columns in which a retraction equals its row. Without an upsert key, Flink's
 * materializer compares all, and so drops a retraction that has another time or offset.
 */
final class StableColumnEqualiser extends GeneratedRecordEqualiser {
  private static final long serialVersionUID = 1L;

  private final FieldProjection stableFields;

  private StableColumnEqualiser(FieldProjection stableFields) {
    super("", "", new Object[0]);
    this.stableFields = stableFields;
  }

  @Override
  public RecordEqualiser newInstance(ClassLoader classLoader) {
    return (first, second) -> stableFields.countDifferences(first, second) == 0;
  }

  /** Does nothing unless a materializer before the sink needs it. */
  static void installInMaterializer(Transformation<?> sinkInput, TableBinding binding) {
    for (Transformation<?> node = sinkInput;
        UpstreamGraph.forwardsRows(node);
        node = node.getInputs().get(0)) {
      if (node instanceof OneInputTransformation<?, ?> operator) {
        SinkMaterializers.findIfComparingAllColumns(operator.getOperatorFactory())
            .ifPresent(
                materializer ->
                    replaceEqualiser(
                        operator.getOperatorFactory(),
                        materializer,
                        findUnstableColumns(operator).indexes(),
                        binding));
      }
    }
  }

  private static void replaceEqualiser(
      StreamOperatorFactory<?> factory,
      Object materializer,
      Set<Integer> unstableFields,
      TableBinding binding) {
    if (unstableFields.isEmpty()) {
      return;
    }

    int[] stableFields =
        IntStream.range(0, binding.rowType().getFieldCount())
            .filter(field -> !unstableFields.contains(field))
            .toArray();
    var projection = new FieldProjection(binding.rowType(), stableFields);
    if (materializer instanceof SinkUpsertMaterializer) {
      TaskEnvironments.writeField(
          SinkUpsertMaterializer.class,
          SinkMaterializers.EQUALISER_FIELD,
          materializer,
          new StableColumnEqualiser(projection));
    } else {
      SequencedMultiSetStateContext context = SinkMaterializers.getStateContext(materializer);
      TaskEnvironments.writeField(
          SequencedMultiSetStateContext.class,
          "keyExtractor",
          context,
          new StableKeyExtractor(projection));
      TaskEnvironments.writeField(
          SimpleOperatorFactory.class,
          "operator",
          factory,
          new StableKeyMaterializer(context, stableFields));
    }
  }

  /** Sets the unstable fields to null, which keeps the type of the keys in restored state. */
  private record StableKeyExtractor(FieldProjection stableFields)
      implements SequencedMultiSetStateContext.KeyExtractor {
    @Override
    public RowData apply(RowData row) {
      return stableFields.expandRow(stableFields.projectRow(row));
    }
  }

  /** An aggregate or Top-N retracts the values that it has stored, so its columns are stable. */
  static TrackedColumns findUnstableColumns(Transformation<?> node) {
    List<String> names = UpstreamGraph.getColumnNames(node);
    if (node instanceof SourceTransformation<?, ?, ?> source
        && source.getSource() instanceof LodestarSource lodestar) {
      return TrackedColumns.of(names, lodestar::differsInRetraction);
    }
    List<TrackedColumns> inputs =
        node.getInputs().stream().map(StableColumnEqualiser::findUnstableColumns).toList();
    var description = OperatorDescription.parse(String.valueOf(node.getDescription()));
    List<String> expressions = description.getExpressions();
    String kind = description.kind();
    if (kind.endsWith("Calc") && expressions.size() == names.size()) {
      return TrackedColumns.of(
          names,
          index ->
              inputs.get(0).isReferencedBy(expressions.get(index))
                  || UpstreamGraph.hasNondeterministicCall(expressions.get(index)));
    }
    if (kind.endsWith("Join") || kind.equals("Correlate")) {
      Set<Integer> rightIndexes =
          inputs.size() == 2 ? inputs.get(1).mapToJoinOutput(names, true).indexes() : Set.of();
      return TrackedColumns.of(
          names, index -> inputs.get(0).indexes().contains(index) || rightIndexes.contains(index));
    }
    boolean keepsColumns = UpstreamGraph.keepsColumns(node);
    return TrackedColumns.of(
        names,
        index ->
            keepsColumns && inputs.stream().anyMatch(input -> input.indexes().contains(index)));
  }
}
