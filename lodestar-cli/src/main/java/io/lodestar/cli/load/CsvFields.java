package io.lodestar.cli.load;

import static com.google.common.base.Preconditions.checkArgument;

import io.lodestar.cli.load.InputOptions.Apostrophes;
import io.lodestar.cli.load.InputOptions.QuotedEmpty;
import io.lodestar.cli.output.SpreadsheetFormulas;
import io.lodestar.core.schema.Column;
import io.lodestar.core.schema.DataType;
import io.lodestar.core.schema.Schema;
import java.io.IOException;
import java.io.Reader;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Decides which CSV fields are null, and which have an apostrophe that is not part of the value.
 */
final class CsvFields {
  private final Path file;
  private final CsvHeader header;
  private final RepeatedHeaders repeatedHeaders;
  private final Schema schema;
  private final int[] columns;
  private final InputOptions options;

  /** Null until a value depends on it. */
  private @Nullable QuotedEmpty quotedEmpty;

  /** {@code columns} has the table column of each field. */
  CsvFields(
      Path file,
      CsvHeader header,
      RepeatedHeaders repeatedHeaders,
      Schema schema,
      int[] columns,
      InputOptions options) {
    this.file = file;
    this.header = header;
    this.repeatedHeaders = repeatedHeaders;
    this.schema = schema;
    this.columns = columns;
    this.options = options;
    quotedEmpty =
        options.quotedEmpty != null || header.isQuoted() ? options.quotedEmpty : QuotedEmpty.STRING;
  }

  /** Returns whether every empty field of {@code column} is an empty string. */
  static boolean requiresString(Schema schema, Column column) {
    return !column.nullable()
        && column.type().equals(DataType.STRING)
        && !schema.getPrimaryKey().contains(column.name());
  }

  /** Returns whether a blank record with quotes is a row with a blank key, not an empty row. */
  boolean canQuoteBlankKey() {
    boolean quotesMeanText =
        options.quotedEmpty == null
            ? !header.isQuoted()
            : options.quotedEmpty == QuotedEmpty.STRING;
    return quotesMeanText
        && schema.getPrimaryKey().stream()
            .allMatch(name -> canBeEmpty(schema.getColumn(schema.getColumnIndex(name))));
  }

  /**
   * {@code field} is null if it is empty and has no quotes. {@code hasOtherQuoting} marks the field
   * of an appended file from another writer.
   */
  @Nullable String decodeField(Column column, @Nullable String field, boolean hasOtherQuoting)
      throws IOException {
    if (field == null || field.isEmpty()) {
      return requiresString(schema, column)
              || (field != null && isQuotedEmptyString(column, hasOtherQuoting))
          ? ""
          : null;
    }
    if (field.equals(options.nullText)) {
      return null;
    }
    if (options.apostrophes == Apostrophes.KEEP
        || !SpreadsheetFormulas.isEscaped(field)
        || !column.type().isText()) {
      return field;
    }
    checkArgument(
        options.apostrophes != null,
        "column '%s' has an apostrophe before text that a spreadsheet would evaluate; pass --apostrophes strip if --format csv added it, or else --apostrophes keep",
        column.name());
    return field.substring(1);
  }

  private boolean isQuotedEmptyString(Column column, boolean hasOtherQuoting) throws IOException {
    if (!canBeEmpty(column) || "".equals(options.nullText)) {
      return false;
    }
    checkArgument(
        !hasOtherQuoting || options.quotedEmpty != null,
        "column '%s' has \"\" below a header that is quoted unlike the first; import each file separately, or pass --quoted-empty string or --quoted-empty null",
        column.name());
    if (quotedEmpty == null) {
      quotedEmpty = inferQuotedEmpty();
      checkArgument(
          quotedEmpty != null,
          "column '%s' has \"\", which some programs write for null; pass --quoted-empty string or --quoted-empty null",
          column.name());
    }
    return quotedEmpty == QuotedEmpty.STRING;
  }

  /** Finds how the file's writer, which quotes more than it must, writes null. */
  private @Nullable QuotedEmpty inferQuotedEmpty() throws IOException {
    boolean hasQuotedNull = false;
    try (TextInput input = openRecords()) {
      var records = new CsvRecords(input.getReader(), header.delimiter(), header.isPadded());
      for (List<@Nullable String> fields; (fields = records.readRecord()) != null; ) {
        if (fields.stream().allMatch(field -> field == null || field.isBlank())) {
          continue;
        }
        if (!options.hasSingleHeader && repeatedHeaders.hasOtherQuoting(records, fields)) {
          // Another writer's fields are no evidence.
          break;
        }
        for (int index = 0; index < Math.min(fields.size(), columns.length); index++) {
          if (columns[index] != ColumnMatcher.NO_COLUMN) {
            String field = fields.get(index);
            if (field == null) {
              return QuotedEmpty.STRING;
            }
            hasQuotedNull |= field.isEmpty() && !canBeEmpty(schema.getColumn(columns[index]));
          }
        }
      }
    }
    return hasQuotedNull || isEveryFieldQuoted() ? QuotedEmpty.NULL : null;
  }

  private boolean isEveryFieldQuoted() throws IOException {
    try (TextInput input = openRecords()) {
      Reader reader = input.getReader();
      char[] text = new char[8192];
      boolean isInQuotes = false;
      for (int count; (count = reader.read(text)) >= 0; ) {
        for (int index = 0; index < count; index++) {
          char next = text[index];
          if (next == '"') {
            isInQuotes = !isInQuotes;
          } else if (!isInQuotes && Character.isLetterOrDigit(next)) {
            return false;
          }
        }
      }
      return true;
    }
  }

  private TextInput openRecords() throws IOException {
    TextInput input = TextInput.open(file, options.encoding);
    input.skipLines(header.lineIndex() + 1);
    return input;
  }

  private static boolean canBeEmpty(Column column) {
    return column.type().equals(DataType.STRING) || column.type().equals(DataType.BYTES);
  }
}
