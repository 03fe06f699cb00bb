package io.lodestar.core.row;

import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.bytes.Bytes;
import io.lodestar.core.schema.DataType;
import java.time.LocalDate;
import org.jspecify.annotations.Nullable;

/** {@code DATE}: the days since the epoch in four bytes, little-endian. */
final class DateCodec extends TypeCodec {

  @Override
  @Nullable Object convertValue(DataType type, Object value) {
    return value instanceof LocalDate date && holdsLong(type, date.toEpochDay()) ? value : null;
  }

  @Override
  Object parseText(String text) {
    return LocalDate.parse(text);
  }

  @Override
  Object readCell(DataType type, byte[] array, int offset) {
    return LocalDate.ofEpochDay(Bytes.getInt(array, offset));
  }

  @Override
  void writeCell(DataType type, Object value, ByteWriter output) {
    output.writeInt((int) ((LocalDate) value).toEpochDay());
  }

  @Override
  boolean holdsLong(DataType type, long value) {
    return value == (int) value;
  }

  @Override
  int compareCells(DataType type, byte[] left, int leftOffset, byte[] right, int rightOffset) {
    return Integer.compare(Bytes.getInt(left, leftOffset), Bytes.getInt(right, rightOffset));
  }
}
