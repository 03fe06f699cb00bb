package io.lodestar.client;

import static com.google.common.base.Preconditions.checkArgument;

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
    if (amount instanceof Double || amount instanceof Float) {
      checkArgument(
          Double.isFinite(amount.doubleValue()),
          "cannot subtract %s from column '%s'",
          amount,
          getName());
    }
    return Assignment.addValue(getName(), new BigDecimal(amount.toString()).negate());
  }
}
