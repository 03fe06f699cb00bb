package io.lodestar.core.row;

import static com.google.common.base.Preconditions.checkArgument;

import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.schema.DataType;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.UUID;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** {@code UUID}: 16 bytes, big-endian, which compare as unsigned. */
final class UuidCodec extends TypeCodec {
  private static final int LENGTH = 16;
  private static final Pattern SYNTAX =
      Pattern.compile("\\p{XDigit}{8}(-\\p{XDigit}{4}){3}-\\p{XDigit}{12}");

  @Override
  @Nullable Object convertValue(DataType type, Object value) {
    return value instanceof UUID ? value : null;
  }

  @Override
  Object parseText(String text) {
    checkArgument(SYNTAX.matcher(text).matches());
    return UUID.fromString(text);
  }

  @Override
  Object readCell(DataType type, byte[] array, int offset) {
    ByteBuffer buffer = ByteBuffer.wrap(array, offset, LENGTH);
    return new UUID(buffer.getLong(), buffer.getLong());
  }

  @Override
  void writeCell(DataType type, Object value, ByteWriter output) {
    output.writeLong(Long.reverseBytes(((UUID) value).getMostSignificantBits()));
    output.writeLong(Long.reverseBytes(((UUID) value).getLeastSignificantBits()));
  }

  @Override
  int compareCells(DataType type, byte[] left, int leftOffset, byte[] right, int rightOffset) {
    return Arrays.compareUnsigned(
        left, leftOffset, leftOffset + LENGTH, right, rightOffset, rightOffset + LENGTH);
  }
}
