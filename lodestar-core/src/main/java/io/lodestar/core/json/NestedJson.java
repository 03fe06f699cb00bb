package io.lodestar.core.json;

import java.util.function.UnaryOperator;
import io.lodestar.core.bytes.Bytes;
import io.lodestar.core.row.NestedCursor;
import io.lodestar.core.row.Cells;
import io.lodestar.core.schema.DataType;
import com.fasterxml.jackson.core.JsonGenerator;
import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import io.lodestar.core.row.Values;
import io.lodestar.core.schema.Column;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The nested part of {@link JsonValues}. Each method that reads starts at the opening bracket. */
final class NestedJson {
  private NestedJson() {}

  static List<@Nullable Object> readArray(JsonParser parser, Column column) throws IOException {
    Column element = column.type().children().get(0);
    List<@Nullable Object> elements = new ArrayList<>();
    while (parser.nextToken() != JsonToken.END_ARRAY) {
      try {
        elements.add(JsonValues.read(parser, element));
      } catch (IllegalArgumentException e) {
        throw Values.addParent(e, column, element, elements.size());
      }
    }
    return elements;
  }

  static Map<Object, @Nullable Object> readMap(JsonParser parser, Column column)
      throws IOException {
    Map<Object, @Nullable Object> entries = new LinkedHashMap<>();
    for (String name; (name = parser.nextFieldName()) != null; ) {
      Object key = parseKey(column, name);
      // Different texts, such as 1 and 1.0, can be one key.
      if (entries.containsKey(key)) {
        throw Values.newDuplicateKeyException(column, key);
      }
      entries.put(key, readValue(parser, column, column.type().children().get(1), key));
    }
    return entries;
  }

  static Map<String, @Nullable Object> readRow(JsonParser parser, Column column)
      throws IOException {
    List<Column> fields = column.type().children();
    Map<String, @Nullable Object> values = new LinkedHashMap<>();
    int index = -1;
    for (String name; (name = parser.nextFieldName()) != null; ) {
      index = findField(column, name, index + 1);
      checkArgument(
          !values.containsKey(name), "column '%s' has the field '%s' twice", column.name(), name);
      values.put(name, readValue(parser, column, fields.get(index), null));
    }
    return values;
  }

  static void writeCell(JsonGenerator generator, DataType type, byte[] array, int offset, UnaryOperator<Object> mapper)
      throws IOException {
    if (type.isText()) {
      generator.writeUTF8String(array, Cells.getContentOffset(array, offset), Bytes.getVarInt(array, offset));
      return;
    }
    if (!type.isNested()) {
      JsonValues.write(generator, mapper.apply(Cells.read(type, array, offset)));
      return;
    }
    boolean isArray = type.kind() == DataType.Kind.ARRAY;
    if (isArray) {
      generator.writeStartArray();
    } else {
      generator.writeStartObject();
    }
    for (var cursor = new NestedCursor(type, array, offset); cursor.next(); ) {
      if (type.kind() == DataType.Kind.ROW) {
        generator.writeFieldName(type.children().get(cursor.getIndex()).name());
      } else if (!isArray) {
        Object key = Cells.read(cursor.getKeyType(), array, cursor.getKeyOffset());
        generator.writeFieldName(Values.format(mapper.apply(key)));
      }
      if (cursor.isNull()) {
        generator.writeNull();
      } else {
        writeCell(generator, cursor.getValueType(), array, cursor.getValueOffset(), mapper);
      }
    }
    if (isArray) {
      generator.writeEndArray();
    } else {
      generator.writeEndObject();
    }
  }

  /** Searches from {@code startIndex}, since fields usually come in the order of their type. */
  private static int findField(Column column, String name, int startIndex) {
    List<Column> fields = column.type().children();
    for (int step = 0; step < fields.size(); step++) {
      int index = (startIndex + step) % fields.size();
      if (fields.get(index).name().equals(name)) {
        return index;
      }
    }
    throw Values.newUnknownFieldException(column, name);
  }

  private static Object parseKey(Column map, String text) {
    Column key = map.type().children().get(0);
    try {
      return Values.parse(key, text);
    } catch (IllegalArgumentException e) {
      throw Values.addParent(e, map, key, null);
    }
  }

  private static @Nullable Object readValue(
      JsonParser parser, Column parent, Column child, @Nullable Object key) throws IOException {
    parser.nextToken();
    try {
      return JsonValues.read(parser, child);
    } catch (IllegalArgumentException e) {
      throw Values.addParent(e, parent, child, key);
    }
  }
}
