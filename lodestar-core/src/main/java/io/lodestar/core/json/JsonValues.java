package io.lodestar.core.json;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonFactoryBuilder;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.core.StreamWriteFeature;
import com.fasterxml.jackson.core.json.JsonWriteFeature;
import io.lodestar.core.row.NestedValue;
import io.lodestar.core.row.RowReader;
import io.lodestar.core.row.TypeCodec;
import io.lodestar.core.row.Values;
import io.lodestar.core.schema.Column;
import io.lodestar.core.schema.DataType;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.util.Collection;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Converts column values to and from JSON. Decimals, dates, timestamps, UUIDs, NaN and the
 * infinities are strings, and bytes are base64. An {@code ARRAY} is an array. A {@code ROW} is an
 * object, and so is a {@code MAP}, with the text forms of its keys.
 */
public final class JsonValues {
  /** Chosen columns of a row, which are written as an object without being decoded first. */
  public record Projection(RowReader row, int[] columns) {}

  private static final JsonFactory FACTORY =
      new JsonFactoryBuilder()
          .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          .enable(JsonWriteFeature.COMBINE_UNICODE_SURROGATES_IN_UTF8)
          .disable(StreamWriteFeature.AUTO_CLOSE_TARGET)
          .rootValueSeparator((String) null)
          .build();

  private JsonValues() {}

  public static JsonParser newParser(byte[] json, int offset, int length) throws IOException {
    return FACTORY.createParser(json, offset, length);
  }

  /** Returns a generator that writes nothing between root values and leaves {@code out} open. */
  public static JsonGenerator newGenerator(OutputStream out) {
    try {
      return FACTORY.createGenerator(out);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns whether {@code value} is written as an object or an array. */
  public static boolean isNested(Object value) {
    return value instanceof Projection || value instanceof Map || value instanceof Collection;
  }

  /** Writes null, a column value, a {@link Projection}, a map, a collection, or else its text. */
  public static void write(JsonGenerator generator, @Nullable Object value) throws IOException {
    if (value == null) {
      generator.writeNull();
    } else if (value instanceof String text) {
      generator.writeString(text);
    } else if (value instanceof Long
        || value instanceof Integer
        || value instanceof Short
        || value instanceof Byte) {
      generator.writeNumber(((Number) value).longValue());
    } else if (value instanceof Projection projection) {
      writeProjection(generator, projection);
    } else if (value instanceof Boolean flag) {
      generator.writeBoolean(flag);
    } else if (value instanceof Float number) {
      generator.writeNumber(number.floatValue());
    } else if (value instanceof Double number) {
      generator.writeNumber(number.doubleValue());
    } else if (value instanceof BigInteger number) {
      generator.writeNumber(number);
    } else if (value instanceof NestedValue nested) {
      writeNested(generator, nested, UnaryOperator.identity());
    } else if (value instanceof Map<?, ?> fields) {
      generator.writeStartObject();
      for (Map.Entry<?, ?> field : fields.entrySet()) {
        generator.writeFieldName(Values.format(field.getKey()));
        write(generator, field.getValue());
      }
      generator.writeEndObject();
    } else if (value instanceof Collection<?> elements) {
      generator.writeStartArray();
      for (Object element : elements) {
        write(generator, element);
      }
      generator.writeEndArray();
    } else {
      generator.writeString(Values.format(value));
    }
  }

  /**
   * Writes a nested value from its cell. {@code mapper} replaces its scalars, and must keep
   * strings.
   */
  public static void writeNested(
      JsonGenerator generator, NestedValue value, UnaryOperator<Object> mapper) throws IOException {
    NestedJson.writeCell(
        generator, value.getType(), value.getArray(), value.getCellOffset(), mapper);
  }

  /** Returns what {@link #write} writes. */
  public static String format(@Nullable Object value) {
    var out = new ByteArrayOutputStream();
    try (JsonGenerator generator = newGenerator(out)) {
      write(generator, value);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return out.toString(StandardCharsets.UTF_8);
  }

  /**
   * Reads the parser's current token as a value of {@code column}.
   *
   * @throws IllegalArgumentException naming the column, if the token has another type
   */
  public static @Nullable Object read(JsonParser parser, Column column) throws IOException {
    JsonToken token = parser.currentToken();
    DataType.Kind kind = column.type().kind();
    boolean floating = kind == DataType.Kind.FLOAT || kind == DataType.Kind.DOUBLE;
    if (token == JsonToken.VALUE_NULL) {
      return null;
    } else if (token == JsonToken.VALUE_STRING) {
      String text = parser.getText();
      return TypeCodec.of(column.type()).isTextForm(text)
          ? Values.parse(column, text)
          : Values.convert(column, text);
    } else if (token == JsonToken.VALUE_NUMBER_INT && !floating) {
      return Values.convert(column, parser.getNumberValue());
    } else if (token.isNumeric()) {
      if (parser.isNaN()) {
        return Values.convert(column, parser.getDoubleValue());
      }
      // BigDecimal has no negative zero, and a double has too few digits for a decimal.
      boolean isZero = floating && parser.getDecimalValue().signum() == 0;
      return Values.convert(
          column, isZero ? (Object) Double.valueOf(parser.getText()) : parser.getDecimalValue());
    } else if (token.isBoolean()) {
      return Values.convert(column, parser.getBooleanValue());
    } else if (NestedJson.startsValue(parser, column.type())) {
      return NestedJson.readValue(parser, column);
    }
    throw new IllegalArgumentException(
        String.format(
            kind == DataType.Kind.JSON
                ? "column '%s' has type %s and takes a string with the text of the %s"
                : "column '%s' has type %s and cannot hold a JSON %s",
            column.name(),
            column.type(),
            token == JsonToken.START_ARRAY ? "array" : "object"));
  }

  /**
   * Parses a JSON document as a value of {@code column}, such as a nested value in a CSV field.
   *
   * @throws IllegalArgumentException naming the column, if it is not such a value
   */
  public static @Nullable Object parse(Column column, String json) {
    try (JsonParser parser = FACTORY.createParser(json)) {
      checkArgument(parser.nextToken() != null, "column '%s' has no JSON value", column.name());
      Object value = read(parser, column);
      checkArgument(
          parser.nextToken() == null, "column '%s' has more than one JSON value", column.name());
      return value;
    } catch (IOException e) {
      throw new IllegalArgumentException(
          "column '%s' has type %s, and its text is %s"
              .formatted(column.name(), column.type(), describeSyntaxError(e)),
          e);
    }
  }

  static String describeSyntaxError(IOException failure) {
    return "invalid JSON: "
        + (failure instanceof JsonProcessingException e
            ? e.getOriginalMessage().replaceFirst("\\s*\\([^(]*\\[Source:.*", "")
            : failure.getMessage());
  }

  private static void writeProjection(JsonGenerator generator, Projection projection)
      throws IOException {
    RowReader row = projection.row();
    generator.writeStartObject();
    for (int column : projection.columns()) {
      generator.writeFieldName(row.getSchema().getColumn(column).name());
      write(generator, row.getObject(column));
    }
    generator.writeEndObject();
  }
}
