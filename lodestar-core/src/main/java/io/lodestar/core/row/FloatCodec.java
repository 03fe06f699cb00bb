package io.lodestar.core.row;

import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.schema.DataType;

/** {@code FLOAT}: four bytes, little-endian. */
final class FloatCodec extends FloatingPointCodec {

  @Override
  Number roundNumber(Number number) {
    return number instanceof Float ? number : Float.valueOf(number.floatValue());
  }

  @Override
  Object readCell(DataType type, byte[] array, int offset) {
    return Cells.getFloat(array, offset);
  }

  @Override
  void writeCell(DataType type, Object value, ByteWriter output) {
    output.writeInt(Float.floatToIntBits((Float) value));
  }

  @Override
  int compareCells(DataType type, byte[] left, int leftOffset, byte[] right, int rightOffset) {
    return Float.compare(
        Cells.getFloat(left, leftOffset) + 0f, Cells.getFloat(right, rightOffset) + 0f);
  }

  @Override
  void writeSum(
      DataType type,
      byte[] left,
      int leftOffset,
      byte[] right,
      int rightOffset,
      ByteWriter output) {
    float sum = Cells.getFloat(left, leftOffset) + Cells.getFloat(right, rightOffset);
    checkNoOverflow(Float.isFinite(sum));
    output.writeInt(Float.floatToIntBits(sum));
  }

  @Override
  boolean convertCell(
      DataType type, DataType sourceType, byte[] array, int offset, ByteWriter output) {
    double value = Cells.getDouble(array, offset);
    if (Double.compare(value, (float) value) != 0) {
      return false;
    }
    output.writeInt(Float.floatToIntBits((float) value));
    return true;
  }
}
