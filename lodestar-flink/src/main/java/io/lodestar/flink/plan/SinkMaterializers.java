package io.lodestar.flink.plan;

import static io.lodestar.flink.TaskEnvironments.readField;

import java.util.Optional;
import org.apache.flink.streaming.api.operators.SimpleOperatorFactory;
import org.apache.flink.streaming.api.operators.StreamOperatorFactory;
import org.apache.flink.table.runtime.generated.GeneratedRecordEqualiser;
import org.apache.flink.table.runtime.operators.sink.SinkUpsertMaterializer;
import org.apache.flink.table.runtime.operators.sink.SinkUpsertMaterializerV2;

/** Inspects the operator with which Flink repairs the order of a sink's changes. */
public final class SinkMaterializers {
  public static final String EQUALISER_FIELD = "generatedRecordEqualiser";

  private SinkMaterializers() {}

  /** Returns the operator if it is a materializer that finds a retracted row by all columns. */
  public static Optional<Object> findIfComparingAllColumns(StreamOperatorFactory<?> factory) {
    Object operator =
        factory instanceof SimpleOperatorFactory<?> simple ? simple.getOperator() : factory;
    boolean hasGeneratedEqualiser =
        operator instanceof SinkUpsertMaterializerV2
            || (operator instanceof SinkUpsertMaterializer
                && readField(SinkUpsertMaterializer.class, EQUALISER_FIELD, operator).getClass()
                    == GeneratedRecordEqualiser.class);
    return hasGeneratedEqualiser
            && !(Boolean) readField(operator.getClass(), "hasUpsertKey", operator)
        ? Optional.of(operator)
        : Optional.empty();
  }
}
