package io.lodestar.cli.output;

import com.google.common.base.CharMatcher;
import java.io.BufferedWriter;
import java.io.IOException;
import java.io.OutputStream;
import java.io.OutputStreamWriter;
import java.io.Writer;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** CSV with a header line. Null is an empty cell, and the empty string is {@code ""}. */
final class CsvPrinter extends ResultPrinter {
  private static final CharMatcher NEEDS_QUOTES = CharMatcher.anyOf(",;\"\t\r\n");

  private final Writer writer;
  private final boolean verbatim;
  private @Nullable List<String> unwrittenHeader;

  CsvPrinter(OutputStream out, List<String> fieldNames, boolean verbatim) {
    writer = new BufferedWriter(new OutputStreamWriter(out, StandardCharsets.UTF_8), 64 << 10);
    this.verbatim = verbatim;
    unwrittenHeader = fieldNames;
  }

  @Override
  void writeResult(@Nullable Object[] values) throws IOException {
    writeHeader();
    for (int i = 0; i < values.length; i++) {
      if (i > 0) {
        writer.write(',');
      }
      writeCell(values[i]);
    }
    writer.write('\n');
  }

  @Override
  void flushResults() throws IOException {
    writeHeader();
    writer.flush();
  }

  private void writeHeader() throws IOException {
    if (unwrittenHeader != null) {
      Object[] names = unwrittenHeader.toArray();
      unwrittenHeader = null;
      writeResult(names);
    }
  }

  private void writeCell(@Nullable Object value) throws IOException {
    String text = formatCell(value);
    if (value instanceof String && !verbatim) {
      text = SpreadsheetFormulas.escapeText(text);
    }
    boolean isBlankValue = text.isBlank() && value != null && !ABSENT.equals(value);
    // Without quotes, \N is the null of PostgreSQL's text format.
    writer.write(
        isBlankValue || text.equals("\\N") || NEEDS_QUOTES.matchesAnyOf(text)
            ? '"' + text.replace("\"", "\"\"") + '"'
            : text);
  }
}
