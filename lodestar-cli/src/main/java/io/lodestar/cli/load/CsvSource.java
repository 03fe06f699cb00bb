package io.lodestar.cli.load;

import static com.google.common.base.Preconditions.checkArgument;

import io.lodestar.core.schema.Schema;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The rows of delimited text with a header. It skips empty rows and repetitions of the header. */
final class CsvSource implements FieldSource {
  private static final Pattern TOTAL_LABEL =
      Pattern.compile("\\s*(grand )?(totals?|sum):?\\s*", Pattern.CASE_INSENSITIVE);

  private final TextInput input;
  private final Schema schema;
  private final InputOptions options;
  private final CsvHeader header;
  private final int[] columns;

  private final int requiredFieldCount;

  private final boolean isPostgres;
  private final Records records;
  private final CsvFields csvFields;
  private final RepeatedHeaders repeatedHeaders;

  /** A record that was read only to see whether its predecessor was the last. */
  private @Nullable List<@Nullable String> nextRecord;

  /** The line of that predecessor while it is the current row, else 0. */
  private long heldLine;

  /** If {@code knownDialect} is null, a pass over the file detects the dialect. */
  CsvSource(
      Path file,
      TextInput input,
      Schema schema,
      InputOptions options,
      InputOptions.@Nullable Dialect knownDialect,
      Consumer<String> notes)
      throws IOException {
    this.input = input;
    this.schema = schema;
    this.options = options;
    ColumnMatcher matcher = new ColumnMatcher(schema, options);
    header = CsvHeader.find(input, schema, matcher);
    try {
      columns = matcher.resolveHeader(header.names());
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(
          "line " + (header.lineIndex() + 1) + ": " + e.getMessage(), e);
    }
    requiredFieldCount = header.countRequiredFields();
    InputOptions.Dialect dialect =
        knownDialect != null
            ? knownDialect
            : new DialectDetector(header, schema, columns).detectDialect(file, options);
    isPostgres = dialect == InputOptions.Dialect.POSTGRES;
    if (isPostgres && options.dialect == null) {
      notes.accept("the file is read in PostgreSQL's COPY text format");
    }
    input.skipLines(header.lineIndex() + 1);
    if (header.lineIndex() > 0) {
      notes.accept(
          "the header is on line " + (header.lineIndex() + 1) + "; the lines above it are skipped");
    }
    repeatedHeaders = new RepeatedHeaders(header, schema, matcher, columns);
    csvFields = new CsvFields(file, header, schema, columns, options);
    records =
        isPostgres
            ? new PostgresRecords(input.getReader(), header.delimiter())
            : new CsvRecords(input.getReader(), header.delimiter(), header.isPadded());
  }

  InputOptions.Dialect getDialect() {
    return isPostgres ? InputOptions.Dialect.POSTGRES : InputOptions.Dialect.CSV;
  }

  @Override
  public boolean readRow(Sink sink) throws IOException {
    List<@Nullable String> fields = nextRecord != null ? nextRecord : readDataRecord();
    nextRecord = null;
    heldLine = 0;
    if (fields == null) {
      return false;
    }
    if (options.totalRow != InputOptions.TotalRow.IMPORT && hasTotalLabel(fields)) {
      fields = new ArrayList<>(fields);
      long line = records.getLine();
      nextRecord = readDataRecord();
      heldLine = line;
      if (nextRecord == null) {
        checkArgument(
            options.totalRow != null,
            "the last row looks like a total; pass --total-row skip or --total-row import");
        return false;
      }
    }
    checkArgument(
        fields.size() >= requiredFieldCount,
        "the row has %s fields; the header has %s",
        fields.size(),
        requiredFieldCount);
    for (int index = 0; index < fields.size(); index++) {
      String field = fields.get(index);
      if (index < columns.length && columns[index] != ColumnMatcher.NO_COLUMN) {
        sink.acceptField(columns[index], convertField(columns[index], field));
      } else if (field != null && !field.isBlank()) {
        checkArgument(
            index < columns.length,
            "the row has %s fields; the header has %s. A value that contains the delimiter needs quotes",
            fields.size(),
            requiredFieldCount);
        checkArgument(
            options.ignoresUnknownColumns,
            "field %s has a value, but no name in the header; pass --ignore-unknown-columns to skip it",
            index + 1);
      }
    }
    return true;
  }

  @Override
  public boolean suggestsDecimalComma() {
    return header.delimiter() == ';';
  }

  @Override
  public boolean mayHaveDecimalComma() throws IOException {
    return DecimalCommaFilter.mayHaveDecimalComma(input.getReader(), header.delimiter());
  }

  @Override
  public long getPosition() {
    return header.lineIndex() + 1 + (heldLine > 0 ? heldLine : records.getLine());
  }

  @Override
  public double getProgress() {
    return input.getProgress();
  }

  @Override
  public void close() throws IOException {
    input.close();
  }

  private @Nullable String convertField(int column, @Nullable String field) throws IOException {
    if (!isPostgres) {
      return csvFields.decodeField(schema.getColumn(column), field);
    }
    return Objects.equals(field, options.nullText) ? null : field;
  }

  private @Nullable List<@Nullable String> readDataRecord() throws IOException {
    List<@Nullable String> fields;
    do {
      fields = records.readRecord();
    } while (fields != null
        && (isEmptyRecord(fields)
            || (!options.hasSingleHeader && repeatedHeaders.isHeader(fields))));
    return fields;
  }

  private static boolean hasTotalLabel(List<@Nullable String> fields) {
    for (String field : fields) {
      if (field != null && !field.isBlank()) {
        // Testing the first and last character avoids the regular expression for most rows.
        String label = field.strip();
        return "GSTgst".indexOf(label.charAt(0)) >= 0
            && "LMSlms:".indexOf(label.charAt(label.length() - 1)) >= 0
            && TOTAL_LABEL.matcher(field).matches();
      }
    }
    return false;
  }

  private boolean isEmptyRecord(List<@Nullable String> fields) {
    // In COPY's format, a full record of blank fields has a blank string as its key.
    if (isPostgres && fields.size() == columns.length) {
      return false;
    }
    for (String field : fields) {
      if (field != null && !field.isBlank()) {
        return false;
      }
    }
    return !(records.hasQuotedField() && csvFields.canQuoteBlankKey());
  }
}
