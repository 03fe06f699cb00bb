package io.lodestar.core.row;

import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.bytes.Bytes;
import io.lodestar.core.schema.DataType;
import java.math.BigDecimal;
import org.jspecify.annotations.Nullable;

/** {@code BIGINT}: eight bytes, little-endian. */
final class BigintCodec extends FixedPointCodec {

  @Override
  public boolean isTextForm(String text) {
    return false;
  }

  @Override
  @Nullable Object convertValue(DataType type, Object value) {
    if (value instanceof Long) {
      return value;
    }
    return value instanceof Number number ? Values.toFixedPoint(number).longValueExact() : null;
  }

  @Override
  Literal locateLiteral(DataType type, Object value) {
    return value instanceof Long || value instanceof Integer
        ? new Literal(value, 0)
        : super.locateLiteral(type, value);
  }

  @Override
  BigDecimal getMinValue(DataType type) {
    return BigDecimal.valueOf(Long.MIN_VALUE);
  }

  @Override
  BigDecimal getMaxValue(DataType type) {
    return BigDecimal.valueOf(Long.MAX_VALUE);
  }

  @Override
  Object readCell(DataType type, byte[] array, int offset) {
    return Bytes.getLong(array, offset);
  }

  @Override
  void writeCell(DataType type, Object value, ByteWriter output) {
    output.writeLong((Long) value);
  }

  @Override
  boolean holdsLong(DataType type, long value) {
    return true;
  }

  @Override
  int compareCells(DataType type, byte[] left, int leftOffset, byte[] right, int rightOffset) {
    return Long.compare(Bytes.getLong(left, leftOffset), Bytes.getLong(right, rightOffset));
  }

  @Override
  void writeSum(
      DataType type,
      byte[] left,
      int leftOffset,
      byte[] right,
      int rightOffset,
      ByteWriter output) {
    output.writeLong(
        Math.addExact(Bytes.getLong(left, leftOffset), Bytes.getLong(right, rightOffset)));
  }

  @Override
  boolean convertCell(
      DataType type, DataType sourceType, byte[] array, int offset, ByteWriter output) {
    output.writeLong(Bytes.getInt(array, offset));
    return true;
  }
}
