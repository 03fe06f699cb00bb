package io.lodestar.core.row;

import static com.google.common.base.Preconditions.checkArgument;

import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.schema.DataType;
import org.jspecify.annotations.Nullable;

/** {@code BOOLEAN}: one byte, 0 or 1. */
final class BooleanCodec extends TypeCodec {

  @Override
  public boolean isTextForm(String text) {
    return false;
  }

  @Override
  @Nullable Object convertValue(DataType type, Object value) {
    return value instanceof Boolean ? value : null;
  }

  @Override
  Object parseText(String text) {
    checkArgument(text.equalsIgnoreCase("true") || text.equalsIgnoreCase("false"));
    return Boolean.valueOf(text);
  }

  @Override
  Object readCell(DataType type, byte[] array, int offset) {
    return array[offset] != 0;
  }

  @Override
  void writeCell(DataType type, Object value, ByteWriter output) {
    output.writeBoolean((Boolean) value);
  }

  static boolean isValid(byte[] array, int offset) {
    return (array[offset] & ~1) == 0;
  }

  @Override
  int compareCells(DataType type, byte[] left, int leftOffset, byte[] right, int rightOffset) {
    return left[leftOffset] - right[rightOffset];
  }
}
