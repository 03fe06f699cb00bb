package io.lodestar.core.row;

import io.lodestar.core.schema.Column;
import io.lodestar.core.schema.DataType;
import java.math.BigDecimal;
import org.jspecify.annotations.Nullable;

/** An IEEE 754 type. The two zeros are equal, and NaN is equal to itself and above every number. */
abstract class FloatingPointCodec extends TypeCodec {

  /** Returns the nearest value of this type's class, which may be infinite. */
  abstract Number roundNumber(Number number);

  @Override
  public boolean isTextForm(String text) {
    return text.equals("NaN") || text.endsWith("Infinity");
  }

  @Override
  @Nullable Object convertValue(DataType type, Object value) {
    if (!(value instanceof Number number)) {
      return null;
    }
    Number rounded = roundNumber(number);
    return Double.isInfinite(rounded.doubleValue()) && !Values.isNonFinite(number) ? null : rounded;
  }

  @Override
  Object parseText(String text) {
    if (isTextForm(text)) {
      return Double.valueOf(text);
    }
    BigDecimal decimal = Values.parseDecimal(text);
    // BigDecimal has no negative zero.
    return decimal.signum() == 0 && text.startsWith("-") ? Double.valueOf(-0.0) : decimal;
  }

  @Override
  Object normalizeKey(Column column, Object value) {
    // The addition turns -0.0 into 0.0.
    return ((Number) Values.convert(column, value)).doubleValue() + 0d;
  }

  @Override
  Literal locateLiteral(DataType type, Object value) {
    return value instanceof Number number
        ? Literal.ofFloatingPoint(number, roundNumber(number))
        : new Literal(value, 0);
  }

  @Override
  Object getMinValue(DataType type) {
    return Double.NEGATIVE_INFINITY;
  }
}
