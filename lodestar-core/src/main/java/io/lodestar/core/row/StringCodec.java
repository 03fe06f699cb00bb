package io.lodestar.core.row;

import com.google.common.base.Utf8;
import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.bytes.Bytes;
import io.lodestar.core.schema.DataType;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/** {@code STRING}: UTF-8. */
class StringCodec extends SizedCodec {

  @Override
  public boolean isTextForm(String text) {
    return false;
  }

  @Override
  @Nullable Object convertValue(DataType type, Object value) {
    return value instanceof String text && !hasUnpairedSurrogate(text) ? value : null;
  }

  @Override
  Object parseText(String text) {
    return text;
  }

  @Override
  Object readCell(DataType type, byte[] array, int offset) {
    return new String(
        array,
        Cells.getContentOffset(array, offset),
        Bytes.getVarInt(array, offset),
        StandardCharsets.UTF_8);
  }

  @Override
  void writeCell(DataType type, Object value, ByteWriter output) {
    output.writeString((String) value);
  }

  static boolean isUtf8(byte[] array, int offset, int length) {
    return isAscii(array, offset, length) || Utf8.isWellFormed(array, offset, length);
  }

  /** UTF-8 encoding would replace such a character silently, and merge distinct keys. */
  private static boolean hasUnpairedSurrogate(String text) {
    for (int index = 0; index < text.length(); index++) {
      if (Character.isSurrogate(text.charAt(index))) {
        return !StandardCharsets.UTF_8.newEncoder().canEncode(text);
      }
    }
    return false;
  }

  /** Tests eight bytes at a time. It returns false for fewer, which are left to the caller. */
  private static boolean isAscii(byte[] array, int offset, int length) {
    if (length < Long.BYTES) {
      return false;
    }
    int lastOffset = offset + length - Long.BYTES;
    long bits = Bytes.getLong(array, lastOffset);
    for (int position = offset; position < lastOffset; position += Long.BYTES) {
      bits |= Bytes.getLong(array, position);
    }
    return (bits & 0x8080808080808080L) == 0;
  }
}
