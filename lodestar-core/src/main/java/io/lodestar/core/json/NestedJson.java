package io.lodestar.core.json;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import io.lodestar.core.bytes.Bytes;
import io.lodestar.core.row.Cells;
import io.lodestar.core.row.NestedBuilder;
import io.lodestar.core.row.NestedCursor;
import io.lodestar.core.row.NestedValue;
import io.lodestar.core.row.Values;
import io.lodestar.core.schema.Column;
import io.lodestar.core.schema.DataType;
import java.io.IOException;
import java.util.function.UnaryOperator;

/** The nested part of {@link JsonValues}. */
final class NestedJson {
  private NestedJson() {}

  /** Returns whether the current token opens a value of the nested {@code type}. */
  static boolean startsValue(JsonParser parser, DataType type) {
    return type.isNested()
        && parser.hasToken(
            type.kind() == DataType.Kind.ARRAY ? JsonToken.START_ARRAY : JsonToken.START_OBJECT);
  }

  /** Encodes the value that {@link #startsValue} has found, without building its lists and maps. */
  static NestedValue readValue(JsonParser parser, Column column) throws IOException {
    var builder = new NestedBuilder(column);
    readItems(parser, builder);
    return builder.build();
  }

  static void writeCell(
      JsonGenerator generator,
      DataType type,
      byte[] array,
      int offset,
      UnaryOperator<Object> mapper)
      throws IOException {
    if (type.isText()) {
      generator.writeUTF8String(
          array, Cells.getContentOffset(array, offset), Bytes.getVarInt(array, offset));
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

  private static void readItems(JsonParser parser, NestedBuilder builder) throws IOException {
    Column column = builder.getColumn();
    while (!parser.nextValue().isStructEnd()) {
      switch (column.type().kind()) {
        case ARRAY -> builder.addElement();
        case MAP -> builder.addEntry(parseKey(column, parser.currentName()));
        default -> builder.addField(parser.currentName());
      }
      try {
        if (startsValue(parser, builder.getItemColumn().type())) {
          readItems(parser, builder.beginNestedValue());
          builder.endNestedValue();
        } else if (!parser.hasToken(JsonToken.VALUE_NULL)) {
          builder.setValue(requireNonNull(JsonValues.read(parser, builder.getItemColumn())));
        }
      } catch (IllegalArgumentException e) {
        throw builder.addPath(e);
      }
    }
  }

  private static Object parseKey(Column map, String text) {
    Column key = map.type().children().get(0);
    try {
      return Values.parse(key, text);
    } catch (IllegalArgumentException e) {
      throw Values.addParent(e, map, key, null);
    }
  }
}
