package io.lodestar.core.row;

import com.google.common.collect.Maps;
import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.schema.DataType;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * {@code ARRAY}, {@code MAP} and {@code ROW}, whose cells {@link NestedCursor} describes. {@link
 * NestedWriter} converts and encodes their values in one pass. They have no order, and their text
 * is JSON.
 */
final class NestedCodec extends TypeCodec {
  @Override
  public boolean isTextForm(String text) {
    return false;
  }

  @Override
  Object readCell(DataType type, byte[] array, int offset) {
    var cursor = new NestedCursor(type, array, offset);
    if (type.kind() == DataType.Kind.ARRAY) {
      List<@Nullable Object> elements = new ArrayList<>(cursor.getCount());
      while (cursor.next()) {
        elements.add(readValue(cursor, array));
      }
      return Collections.unmodifiableList(elements);
    }
    Map<Object, @Nullable Object> entries =
        Maps.newLinkedHashMapWithExpectedSize(cursor.getCount());
    while (cursor.next()) {
      Object key =
          type.kind() == DataType.Kind.ROW
              ? type.children().get(cursor.getIndex()).name()
              : Cells.read(cursor.getKeyType(), array, cursor.getKeyOffset());
      entries.put(key, readValue(cursor, array));
    }
    return Collections.unmodifiableMap(entries);
  }

  @Override
  Object convertValue(DataType type, Object value) {
    throw newScalarOnlyException(type);
  }

  @Override
  Object parseText(String text) {
    throw new IllegalArgumentException("the text of a nested value must be parsed as JSON");
  }

  @Override
  void writeCell(DataType type, Object value, ByteWriter output) {
    throw newScalarOnlyException(type);
  }

  @Override
  int compareCells(DataType type, byte[] left, int leftOffset, byte[] right, int rightOffset) {
    throw newScalarOnlyException(type);
  }

  private static @Nullable Object readValue(NestedCursor cursor, byte[] array) {
    return cursor.isNull()
        ? null
        : Cells.read(cursor.getValueType(), array, cursor.getValueOffset());
  }

  private static IllegalArgumentException newScalarOnlyException(DataType type) {
    return new IllegalArgumentException(type + " is not a scalar type");
  }
}
