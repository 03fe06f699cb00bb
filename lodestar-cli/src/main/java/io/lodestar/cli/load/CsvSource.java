package io.lodestar.cli.load;

import static com.google.common.base.Preconditions.checkArgument;

import io.lodestar.core.schema.Schema;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The rows of delimited text with a header. It skips empty rows and repetitions of the header. */
final class CsvSource implements FieldSource {
  private final TextInput input;
  private final Schema schema;
  private final InputOptions options;
  private final CsvHeader header;
  private final int[] columns;

  private final int requiredFieldCount;

  private final boolean isPostgres;
  private final Records records;
  private final CsvFields csvFields;
  private final JoinedRecords dataRecords;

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
    var repeatedHeaders = new RepeatedHeaders(header, schema, matcher, columns);
    csvFields = new CsvFields(file, header, repeatedHeaders, schema, columns, options);
    records =
        isPostgres
            ? new PostgresRecords(input.getReader(), header.delimiter())
            : new CsvRecords(input.getReader(), header.delimiter(), header.isPadded());
    dataRecords = new JoinedRecords(records, header, repeatedHeaders, options, this::isEmptyRecord);
  }

  InputOptions.Dialect getDialect() {
    return isPostgres ? InputOptions.Dialect.POSTGRES : InputOptions.Dialect.CSV;
  }

  @Override
  public boolean readRow(Sink sink) throws IOException {
    List<@Nullable String> fields = dataRecords.readRecord();
    if (fields == null) {
      return false;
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
    return header.lineIndex() + 1 + dataRecords.getLine();
  }

  @Override
  public long getSectionIndex() {
    return dataRecords.getSectionIndex();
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
      return csvFields.decodeField(schema.getColumn(column), field, dataRecords.hasOtherQuoting());
    }
    return Objects.equals(field, options.nullText) ? null : field;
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
