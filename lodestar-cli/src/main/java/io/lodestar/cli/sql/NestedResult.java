package io.lodestar.cli.sql;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonFactoryBuilder;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.json.JsonReadFeature;
import io.lodestar.core.row.Timestamps;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Fetches a nested column of a DuckDB result as JSON, and decodes it to the objects of {@link
 * ResultRows}. The driver would build several objects for each struct, for 2,048 rows at a time.
 * See journal/nested-types.md.
 */
public final class NestedResult {
  private interface Reader {
    /** Reads the value that starts at the current token, which is not null. */
    Object readValue(JsonParser parser) throws IOException;
  }

  /**
   * {@code encoder} maps a SQL expression to one whose JSON is exact, and is what {@code reader}
   * reads.
   */
  private record Codec(UnaryOperator<String> encoder, Reader reader) {
    String encode(String expression) {
      return encoder.apply(expression);
    }

    @Nullable Object decode(JsonParser parser) throws IOException {
      return parser.hasToken(JsonToken.VALUE_NULL) ? null : reader.readValue(parser);
    }

    /** Reads the value of an object's next field. */
    @Nullable Object decodeField(JsonParser parser) throws IOException {
      parser.nextValue();
      return decode(parser);
    }
  }

  /** Deeper types than any table has could exceed DuckDB's limit on expressions. */
  private static final int MAX_DEPTH = 40;

  private static final Pattern FIELD_NAME = Pattern.compile("\"((?:[^\"]|\"\")++)\" |(\\w+) ");
  private static final Pattern SCALAR_TYPE = Pattern.compile("(DECIMAL)\\(\\d+,\\d+\\)|([A-Z ]+)");

  private static final JsonFactory FACTORY =
      new JsonFactoryBuilder()
          .enable(JsonReadFeature.ALLOW_NON_NUMERIC_NUMBERS)
          .streamReadConstraints(
              StreamReadConstraints.builder().maxStringLength(Integer.MAX_VALUE).build())
          .build();

  private static final Codec INT_CODEC =
      new Codec(UnaryOperator.identity(), JsonParser::getIntValue);

  private static final Codec TIMESTAMP_CODEC =
      new Codec(
          time -> formatCount(time, "epoch_us(" + time + ")", Long.MAX_VALUE),
          parser -> Timestamps.toInstant(parser.getLongValue()));

  private static final Map<String, Codec> SCALAR_CODECS =
      Map.ofEntries(
          Map.entry("BOOLEAN", new Codec(UnaryOperator.identity(), JsonParser::getBooleanValue)),
          Map.entry("TINYINT", INT_CODEC),
          Map.entry("SMALLINT", INT_CODEC),
          Map.entry("INTEGER", INT_CODEC),
          Map.entry("BIGINT", new Codec(UnaryOperator.identity(), JsonParser::getLongValue)),
          Map.entry(
              "FLOAT",
              new Codec(UnaryOperator.identity(), parser -> (float) parser.getDoubleValue())),
          Map.entry("DOUBLE", new Codec(UnaryOperator.identity(), JsonParser::getDoubleValue)),
          Map.entry("VARCHAR", new Codec(UnaryOperator.identity(), JsonParser::getText)),
          Map.entry(
              "UUID",
              new Codec(UnaryOperator.identity(), parser -> UUID.fromString(parser.getText()))),
          Map.entry(
              "BLOB", new Codec(bytes -> "base64(" + bytes + ")", JsonParser::getBinaryValue)),
          Map.entry(
              "DECIMAL",
              new Codec(
                  number -> number + "::VARCHAR", parser -> new BigDecimal(parser.getText()))),
          Map.entry(
              "DATE",
              new Codec(
                  date -> formatCount(date, date + " - DATE 'epoch'", Integer.MAX_VALUE),
                  parser -> LocalDate.ofEpochDay(parser.getLongValue()))),
          Map.entry("TIMESTAMP", TIMESTAMP_CODEC),
          Map.entry("TIMESTAMP WITH TIME ZONE", TIMESTAMP_CODEC));

  private final Codec codec;

  private NestedResult(Codec codec) {
    this.codec = codec;
  }

  public static boolean isNested(String typeName) {
    return typeName.endsWith("[]") || typeName.startsWith("STRUCT(") || typeName.startsWith("MAP(");
  }

  /** Returns null for a scalar type, and for one with a part that only the driver can convert. */
  public static @Nullable NestedResult forType(String typeName) {
    if (!isNested(typeName)) {
      return null;
    }
    var parser = new TypeParser(typeName);
    Codec codec = parser.parseType(0);
    return codec == null || parser.position < typeName.length() ? null : new NestedResult(codec);
  }

  /** Returns the SQL expression whose values {@link #decodeValue} takes. */
  public String formatExpression(String column) {
    return "to_json(" + codec.encode(column) + ")::VARCHAR";
  }

  public @Nullable Object decodeValue(@Nullable Object json) {
    if (json == null) {
      return null;
    }
    try (JsonParser parser = FACTORY.createParser((String) json)) {
      parser.nextToken();
      return codec.decode(parser);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** The text of a time depends on the time zone, and lacks the seconds of its offset. */
  private static String formatCount(String time, String count, long infinity) {
    return "CASE WHEN isfinite(%1$s) THEN %2$s WHEN %1$s > 'epoch' THEN %3$s WHEN %1$s < 'epoch' THEN -%3$s END"
        .formatted(time, count, infinity);
  }

  private static Codec createListCodec(Codec element, String variable) {
    return new Codec(
        list ->
            "list_transform(%s, lambda %s: %s)".formatted(list, variable, element.encode(variable)),
        parser -> {
          List<@Nullable Object> elements = new ArrayList<>();
          while (parser.nextToken() != JsonToken.END_ARRAY) {
            elements.add(element.decode(parser));
          }
          return elements;
        });
  }

  private static Codec createMapCodec(Codec key, Codec value, String variable) {
    return new Codec(
        map ->
            "list_transform(map_entries(%s), lambda %s: %s)"
                .formatted(map, variable, formatStruct(variable, List.of(key, value))),
        parser -> {
          Map<@Nullable Object, @Nullable Object> entries = new LinkedHashMap<>();
          while (parser.nextToken() != JsonToken.END_ARRAY) {
            ResultRows.addEntry(entries, key.decodeField(parser), value.decodeField(parser));
            parser.nextToken();
          }
          return entries;
        });
  }

  private static Codec createStructCodec(List<String> names, List<Codec> fields) {
    return new Codec(
        struct ->
            "CASE WHEN %s IS NOT NULL THEN %s END".formatted(struct, formatStruct(struct, fields)),
        parser -> {
          Map<String, @Nullable Object> values = LinkedHashMap.newLinkedHashMap(names.size());
          for (int index = 0; index < names.size(); index++) {
            values.put(names.get(index), fields.get(index).decodeField(parser));
          }
          parser.nextToken();
          return values;
        });
  }

  private static String formatStruct(String struct, List<Codec> fields) {
    return IntStream.range(0, fields.size())
        .mapToObj(
            index ->
                "f%s := %s"
                    .formatted(
                        index,
                        fields
                            .get(index)
                            .encode("struct_extract_at(%s, %s)".formatted(struct, index + 1))))
        .collect(Collectors.joining(", ", "struct_pack(", ")"));
  }

  /** Parses a type's name as DuckDB prints it. Each method returns null for an unsupported type. */
  private static final class TypeParser {
    private final String text;
    private int position;
    private int variableCount;

    TypeParser(String text) {
      this.text = text;
    }

    @Nullable Codec parseType(int depth) {
      Codec codec =
          depth > MAX_DEPTH
              ? null
              : skipText("STRUCT(")
                  ? parseStruct(depth)
                  : skipText("MAP(") ? parseMap(depth) : parseScalar();
      for (int listDepth = depth; codec != null && skipText("[]"); listDepth++) {
        codec = listDepth > MAX_DEPTH ? null : createListCodec(codec, createVariable());
      }
      return codec;
    }

    private @Nullable Codec parseStruct(int depth) {
      List<String> names = new ArrayList<>();
      List<Codec> fields = new ArrayList<>();
      do {
        Matcher name = skipMatch(FIELD_NAME);
        Codec field = name == null ? null : parseType(depth + 1);
        if (name == null || field == null) {
          return null;
        }
        names.add(name.group(1) == null ? name.group(2) : name.group(1).replace("\"\"", "\""));
        fields.add(field);
      } while (skipText(", "));
      return skipText(")") ? createStructCodec(names, fields) : null;
    }

    private @Nullable Codec parseMap(int depth) {
      Codec key = parseType(depth + 1);
      Codec value = skipText(", ") ? parseType(depth + 1) : null;
      return key != null && value != null && skipText(")")
          ? createMapCodec(key, value, createVariable())
          : null;
    }

    private @Nullable Codec parseScalar() {
      Matcher type = skipMatch(SCALAR_TYPE);
      return type == null ? null : SCALAR_CODECS.get(type.group(type.group(1) == null ? 2 : 1));
    }

    private String createVariable() {
      return "_part" + variableCount++;
    }

    private boolean skipText(String expected) {
      boolean matches = text.startsWith(expected, position);
      position += matches ? expected.length() : 0;
      return matches;
    }

    private @Nullable Matcher skipMatch(Pattern pattern) {
      Matcher matcher = pattern.matcher(text).region(position, text.length());
      if (!matcher.lookingAt()) {
        return null;
      }
      position = matcher.end();
      return matcher;
    }
  }
}
