package io.lodestar.core.row;

import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.bytes.Bytes;
import io.lodestar.core.schema.DataType;
import java.math.BigDecimal;
import org.jspecify.annotations.Nullable;

/** {@code INT}: four bytes, little-endian. */
final class IntCodec extends FixedPointCodec {

  @Override
  public boolean isTextForm(String text) {
    return false;
  }

  @Override
  @Nullable Object convertValue(DataType type, Object value) {
    if (value instanceof Integer) {
      return value;
    }
    return value instanceof Number number ? Values.toFixedPoint(number).intValueExact() : null;
  }

  @Override
  Literal locateLiteral(DataType type, Object value) {
    // A guard is bound once per write, so the common case avoids decimal arithmetic.
    return value instanceof Integer ? new Literal(value, 0) : super.locateLiteral(type, value);
  }

  @Override
  BigDecimal getMinValue(DataType type) {
    return BigDecimal.valueOf(Integer.MIN_VALUE);
  }

  @Override
  BigDecimal getMaxValue(DataType type) {
    return BigDecimal.valueOf(Integer.MAX_VALUE);
  }

  @Override
  Object readCell(DataType type, byte[] array, int offset) {
    return Bytes.getInt(array, offset);
  }

  @Override
  void writeCell(DataType type, Object value, ByteWriter output) {
    output.writeInt((Integer) value);
  }

  @Override
  boolean holdsLong(DataType type, long value) {
    return value == (int) value;
  }

  @Override
  int compareCells(DataType type, byte[] left, int leftOffset, byte[] right, int rightOffset) {
    return Integer.compare(Bytes.getInt(left, leftOffset), Bytes.getInt(right, rightOffset));
  }

  @Override
  void writeSum(
      DataType type,
      byte[] left,
      int leftOffset,
      byte[] right,
      int rightOffset,
      ByteWriter output) {
    output.writeInt(
        Math.addExact(Bytes.getInt(left, leftOffset), Bytes.getInt(right, rightOffset)));
  }

  @Override
  boolean convertCell(
      DataType type, DataType sourceType, byte[] array, int offset, ByteWriter output) {
    long value = Bytes.getLong(array, offset);
    if (!holdsLong(type, value)) {
      return false;
    }
    output.writeInt((int) value);
    return true;
  }
}
