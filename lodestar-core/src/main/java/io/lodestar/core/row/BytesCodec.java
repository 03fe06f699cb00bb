package io.lodestar.core.row;

import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.schema.DataType;
import java.util.Arrays;
import java.util.Base64;
import org.jspecify.annotations.Nullable;

/** {@code BYTES}, whose text form is base64. */
final class BytesCodec extends SizedCodec {

  @Override
  @Nullable Object convertValue(DataType type, Object value) {
    return value instanceof byte[] ? value : null;
  }

  @Override
  Object parseText(String text) {
    return Base64.getDecoder().decode(text);
  }

  @Override
  Object readCell(DataType type, byte[] array, int offset) {
    return Arrays.copyOfRange(
        array, Cells.getContentOffset(array, offset), Cells.getContentEnd(array, offset));
  }

  @Override
  void writeCell(DataType type, Object value, ByteWriter output) {
    output.writeSizedBytes((byte[]) value);
  }
}
