package io.lodestar.flink.plan;

import static io.lodestar.flink.TaskEnvironments.readField;

import java.util.Optional;
import org.apache.flink.streaming.api.operators.SimpleOperatorFactory;
import org.apache.flink.streaming.api.operators.StreamOperatorFactory;
import org.apache.flink.table.runtime.generated.GeneratedRecordEqualiser;
import org.apache.flink.table.runtime.operators.sink.SinkUpsertMaterializer;
import org.apache.flink.table.runtime.operators.sink.SinkUpsertMaterializerV2;
import org.apache.flink.table.runtime.sequencedmultisetstate.SequencedMultiSetStateContext;

/** Inspects the operator with which Flink repairs the order of a sink's changes. */
public final class SinkMaterializers {
  public static final String EQUALISER_FIELD = "generatedRecordEqualiser";

  private SinkMaterializers() {}

  /** Returns the operator if it is a materializer that finds a retracted row by all columns. */
  public static Optional<Object> findIfComparingAllColumns(StreamOperatorFactory<?> factory) {
    Object operator =
        factory instanceof SimpleOperatorFactory<?> simple ? simple.getOperator() : factory;
    // The key extractor is a lambda, unless the sink has replaced it.
    boolean hasGeneratedEqualiser =
        (operator instanceof SinkUpsertMaterializerV2
                && getStateContext(operator).keyExtractor.getClass().isSynthetic())
            || (operator instanceof SinkUpsertMaterializer
                && readField(SinkUpsertMaterializer.class, EQUALISER_FIELD, operator).getClass()
                    == GeneratedRecordEqualiser.class);
    return hasGeneratedEqualiser
            && !(Boolean) readField(operator.getClass(), "hasUpsertKey", operator)
        ? Optional.of(operator)
        : Optional.empty();
  }

  /** {@code materializer} must be a {@link SinkUpsertMaterializerV2}. */
  public static SequencedMultiSetStateContext getStateContext(Object materializer) {
    return (SequencedMultiSetStateContext)
        readField(SinkUpsertMaterializerV2.class, "stateParameters", materializer);
  }
}
