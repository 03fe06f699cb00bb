package io.lodestar.flink.sink;

import static io.lodestar.flink.TaskEnvironments.readField;
import static io.lodestar.flink.TaskEnvironments.writeField;
import static java.util.Objects.requireNonNullElse;

import io.lodestar.flink.TableBinding;
import io.lodestar.flink.plan.SinkMaterializers;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.apache.flink.api.common.state.StateTtlConfig;
import org.apache.flink.api.common.state.ValueState;
import org.apache.flink.api.common.typeutils.TypeSerializer;
import org.apache.flink.api.dag.Transformation;
import org.apache.flink.streaming.api.operators.SimpleOperatorFactory;
import org.apache.flink.streaming.api.transformations.OneInputTransformation;
import org.apache.flink.streaming.runtime.streamrecord.StreamRecord;
import org.apache.flink.table.data.GenericRowData;
import org.apache.flink.table.data.RowData;
import org.apache.flink.table.data.util.RowDataUtil;
import org.apache.flink.table.runtime.generated.GeneratedRecordEqualiser;
import org.apache.flink.table.runtime.generated.RecordEqualiser;
import org.apache.flink.table.runtime.operators.sink.SinkUpsertMaterializer;
import org.apache.flink.table.types.logical.RowType;

/**
 * Gives a row the greatest offset and timestamp among the stored versions of its source row that
 * differ in nothing else. A retraction removes the first of those versions, which after a
 * reordering can be the newest.
 */
final class SinkUpsertMaterializerWithMaxima extends SinkUpsertMaterializer {
  private static final long serialVersionUID = 1L;

  private final FieldProjection allFields;
  private final RowType rowType;
  private final int[] metadataFields;

  @SuppressWarnings("unchecked")
  private SinkUpsertMaterializerWithMaxima(Object original, RowType rowType, int[] metadataFields) {
    super(
        (StateTtlConfig) getField(original, "ttlConfig"),
        (TypeSerializer<RowData>) getField(original, "serializer"),
        (GeneratedRecordEqualiser) getField(original, SinkMaterializers.EQUALISER_FIELD),
        null,
        null);
    allFields = new FieldProjection(rowType, IntStream.range(0, rowType.getFieldCount()).toArray());
    this.rowType = rowType;
    this.metadataFields = metadataFields;
  }

  /** Replaces a materializer in which {@link StableColumnEqualiser} has been installed. */
  static void replaceMaterializer(Transformation<?> sinkInput, TableBinding binding) {
    for (Transformation<?> node = sinkInput;
        UpstreamGraph.forwardsRows(node);
        node = node.getInputs().get(0)) {
      if (node instanceof OneInputTransformation<?, ?> oneInput
          && oneInput.getOperatorFactory() instanceof SimpleOperatorFactory<?> factory
          && factory.getOperator() instanceof SinkUpsertMaterializer original
          && getField(original, SinkMaterializers.EQUALISER_FIELD)
              instanceof StableColumnEqualiser) {
        int[] metadataFields = findOrderedMetadata(node, binding.rowType().getFieldCount());
        if (metadataFields.length > 0) {
          writeField(
              SimpleOperatorFactory.class,
              "operator",
              factory,
              new SinkUpsertMaterializerWithMaxima(original, binding.rowType(), metadataFields));
        }
      }
    }
  }

  /** Only the versions of one source row have an order, so its key must be among the columns. */
  private static int[] findOrderedMetadata(Transformation<?> node, int fieldCount) {
    List<Optional<ColumnOrigin>> origins =
        IntStream.range(0, fieldCount)
            .mapToObj(field -> ColumnOrigin.findOrigin(node, field))
            .toList();
    List<ColumnOrigin> knownOrigins = origins.stream().flatMap(Optional::stream).toList();
    return IntStream.range(0, fieldCount)
        .filter(
            field ->
                origins
                    .get(field)
                    .filter(ColumnOrigin::isChangeMetadata)
                    .filter(origin -> knownOrigins.containsAll(origin.listKeyColumns()))
                    .isPresent())
        .toArray();
  }

  @Override
  @SuppressWarnings("unchecked")
  public void processElement(StreamRecord<RowData> element) throws Exception {
    RowData row = element.getValue();
    if (RowDataUtil.isAccumulateMsg(row)) {
      var equaliser = (RecordEqualiser) getField(this, "equaliser");
      var state = (ValueState<List<RowData>>) getField(this, "state");
      for (RowData stored : requireNonNullElse(state.value(), List.<RowData>of())) {
        if (equaliser.equals(stored, row)) {
          row = raiseMetadata(row, stored);
        }
      }
    }
    super.processElement(element.replace(row));
  }

  @SuppressWarnings("unchecked")
  private RowData raiseMetadata(RowData row, RowData stored) {
    var result = (GenericRowData) allFields.expandRow(allFields.projectRow(row));
    for (int field : metadataFields) {
      var storedValue =
          (Comparable<Object>)
              RowData.createFieldGetter(rowType.getTypeAt(field).copy(true), field)
                  .getFieldOrNull(stored);
      Object value = result.getField(field);
      if (storedValue != null && value != null && storedValue.compareTo(value) > 0) {
        result.setField(field, storedValue);
      }
    }
    return result;
  }

  private static Object getField(Object materializer, String name) {
    return readField(SinkUpsertMaterializer.class, name, materializer);
  }
}
