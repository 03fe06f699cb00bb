package io.lodestar.cli.load;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.core.JsonFactoryBuilder;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.json.JsonReadFeature;
import io.lodestar.core.json.JsonValues;
import io.lodestar.core.schema.Column;
import io.lodestar.core.schema.Schema;
import java.io.IOException;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/** The rows of JSON Lines, or of one JSON array of objects. */
final class JsonSource implements FieldSource {
  private final TextInput input;
  private final Schema schema;
  private final ColumnMatcher matcher;
  private final BitSet presentColumns = new BitSet();
  private final JsonParser parser;
  private long line = 1;

  // The last resolved name and column by field index, because rows usually repeat their field
  // order.
  private final @Nullable String[] cachedNames;
  private final int[] cachedColumns;

  JsonSource(TextInput input, Schema schema, InputOptions options) throws IOException {
    this.input = input;
    this.schema = schema;
    matcher = new ColumnMatcher(schema, options);
    cachedNames = new String[schema.getColumnCount()];
    cachedColumns = new int[schema.getColumnCount()];
    parser =
        new JsonFactoryBuilder()
            .enable(JsonReadFeature.ALLOW_NON_NUMERIC_NUMBERS, JsonReadFeature.ALLOW_TRAILING_COMMA)
            .build()
            .createParser(input.getReader());
  }

  @Override
  public boolean readRow(Sink sink) throws IOException {
    JsonToken token;
    try {
      do {
        token = parser.nextToken();
      } while (token == JsonToken.END_ARRAY
          || (token == JsonToken.START_ARRAY && parser.getParsingContext().getNestingDepth() == 1));
    } finally {
      line = parser.currentLocation().getLineNr();
    }
    if (token == null) {
      return false;
    }
    checkArgument(token == JsonToken.START_OBJECT, "expected a JSON object with the row's columns");
    presentColumns.clear();
    int fieldIndex = 0;
    for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
      int index = resolveColumn(fieldIndex++, name);
      boolean isText = parser.nextToken() == JsonToken.VALUE_STRING;
      if (index == ColumnMatcher.NO_COLUMN) {
        parser.skipChildren();
        continue;
      }
      Column column = schema.getColumn(index);
      checkArgument(!presentColumns.get(index), "column '%s' appears twice", column.name());
      presentColumns.set(index);
      if (parser.hasToken(JsonToken.VALUE_NUMBER_FLOAT) && column.type().isNumeric()) {
        String text = parser.getText();
        NumberText.checkKeyNotation(schema, index, text);
        NumberText.checkNotation(column, text, text.contains("e") || text.contains("E"));
      }
      sink.acceptField(
          index,
          isText
              ? parser.getText()
              : parser.isNaN()
                  ? (Object) parser.getDoubleValue()
                  : JsonValues.read(parser, column));
    }
    matcher.checkMissingColumns(presentColumns, "row");
    return true;
  }

  @Override
  public long getPosition() {
    return line;
  }

  @Override
  public double getProgress() {
    return input.getProgress();
  }

  @Override
  public void close() throws IOException {
    input.close();
  }

  private int resolveColumn(int fieldIndex, String name) {
    if (fieldIndex >= cachedNames.length) {
      return matcher.resolveColumn(name);
    }
    if (!name.equals(cachedNames[fieldIndex])) {
      cachedColumns[fieldIndex] = matcher.resolveColumn(name);
      cachedNames[fieldIndex] = name;
    }
    return cachedColumns[fieldIndex];
  }
}
