package io.lodestar.core.row;

import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.schema.DataType;

/** {@code DOUBLE}: eight bytes, little-endian. */
final class DoubleCodec extends FloatingPointCodec {

  @Override
  Number roundNumber(Number number) {
    return number instanceof Double ? number : Double.valueOf(number.doubleValue());
  }

  @Override
  Object readCell(DataType type, byte[] array, int offset) {
    return Cells.getDouble(array, offset);
  }

  @Override
  void writeCell(DataType type, Object value, ByteWriter output) {
    output.writeLong(Double.doubleToLongBits((Double) value));
  }

  @Override
  int compareCells(DataType type, byte[] left, int leftOffset, byte[] right, int rightOffset) {
    return Double.compare(
        Cells.getDouble(left, leftOffset) + 0d, Cells.getDouble(right, rightOffset) + 0d);
  }

  @Override
  void writeSum(
      DataType type,
      byte[] left,
      int leftOffset,
      byte[] right,
      int rightOffset,
      ByteWriter output) {
    double sum = Cells.getDouble(left, leftOffset) + Cells.getDouble(right, rightOffset);
    checkNoOverflow(Double.isFinite(sum));
    output.writeLong(Double.doubleToLongBits(sum));
  }

  @Override
  boolean convertCell(
      DataType type, DataType sourceType, byte[] array, int offset, ByteWriter output) {
    output.writeLong(Double.doubleToLongBits(Cells.getFloat(array, offset)));
    return true;
  }
}
