package io.lodestar.cli.load;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.dataformat.csv.CsvParser;
import com.fasterxml.jackson.dataformat.csv.CsvSchema;
import java.io.IOException;
import java.io.Reader;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Splits CSV into records. An empty field without quotes is null. */
final class CsvRecords implements Records {
  private final QuoteAwareParser parser;
  private final List<@Nullable String> fields = new ArrayList<>();
  private long line = 1;
  private boolean hasQuotedField;
  private boolean startsWithQuote;

  CsvRecords(Reader reader, char delimiter, boolean trimsSpaces) throws IOException {
    parser =
        (QuoteAwareParser)
            new QuoteAwareParser.ParserFactory()
                .configure(CsvParser.Feature.EMPTY_UNQUOTED_STRING_AS_NULL, true)
                .configure(CsvParser.Feature.TRIM_SPACES, trimsSpaces)
                .createParser(reader);
    parser.setSchema(CsvSchema.emptySchema().withColumnSeparator(delimiter));
  }

  @Override
  public @Nullable List<@Nullable String> readRecord() throws IOException {
    fields.clear();
    hasQuotedField = false;
    line = parser.currentLocation().getLineNr();
    if (parser.nextToken() == null) {
      return null;
    }
    for (JsonToken token = parser.nextToken();
        token != JsonToken.END_ARRAY;
        token = parser.nextToken()) {
      checkArgument(
          fields.size() < MAX_FIELD_COUNT, "the record has more than %s fields", MAX_FIELD_COUNT);
      fields.add(token == JsonToken.VALUE_NULL ? null : parser.getText());
      hasQuotedField |= token != JsonToken.VALUE_NULL && parser.isFieldQuoted();
      if (fields.size() == 1) {
        startsWithQuote = hasQuotedField;
      }
    }
    return fields;
  }

  @Override
  public boolean hasQuotedField() {
    return hasQuotedField;
  }

  @Override
  public boolean startsWithQuote() {
    return startsWithQuote;
  }

  @Override
  public long getLine() {
    return line;
  }
}
