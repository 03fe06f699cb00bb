package io.lodestar.core.row;

import io.lodestar.core.schema.DataType;
import java.math.BigDecimal;

/** An integer or decimal type, which takes any number that it can hold exactly. */
abstract class FixedPointCodec extends TypeCodec {

  abstract BigDecimal getMaxValue(DataType type);

  @Override
  abstract BigDecimal getMinValue(DataType type);

  @Override
  Object parseText(String text) {
    return Values.parseDecimal(text);
  }

  @Override
  Literal locateLiteral(DataType type, Object value) {
    return value instanceof Number number
        ? Literal.ofFixedPoint(number, getMinValue(type), getMaxValue(type))
        : new Literal(value, 0);
  }
}
