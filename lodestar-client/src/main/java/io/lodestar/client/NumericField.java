package io.lodestar.client;

import io.lodestar.core.schema.Column;
import java.math.BigDecimal;

/** A field that can be incremented. Null counts as zero, and an overflow rejects the write. */
public final class NumericField<T extends Number> extends Field<T> {
  NumericField(Column column, Class<T> valueClass) {
    super(column, valueClass);
  }

  @Override
  public NumericField<T> asNotNull() {
    return new NumericField<>(super.asNotNull().getColumn(), getValueClass());
  }

  public Assignment addValue(T amount) {
    return Assignment.addValue(getName(), amount);
  }

  public Assignment subtractValue(T amount) {
    return Assignment.addValue(getName(), new BigDecimal(amount.toString()).negate());
  }
}
