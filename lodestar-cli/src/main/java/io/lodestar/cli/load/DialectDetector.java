package io.lodestar.cli.load;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import io.lodestar.cli.load.InputOptions.Dialect;
import io.lodestar.core.schema.Column;
import io.lodestar.core.schema.DataType;
import io.lodestar.core.schema.Schema;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Tells CSV from the text format of PostgreSQL's {@code COPY}, by the whole file. */
final class DialectDetector {
  private static final int MAX_QUOTED_LENGTH = 40;
  private static final List<String> BACKSLASH = List.of("\\");
  private static final List<String> BACKSLASH_OR_QUOTE = List.of("\\", "\"");
  private static final List<String> BACKSLASH_QUOTE_OR_EMPTY_FIELD =
      List.of("\\", "\"", "\t\t", "\t\n", "\t\r", "\n\t");

  /** Characters that {@code COPY TO} does not write in a number, a boolean or an ISO date. */
  private static final CharMatcher LOCALIZED_CHARACTER = CharMatcher.anyOf(",/(");

  private final CsvHeader header;
  private final Schema schema;
  private final int[] columns;

  /** Whether a field is {@code \N} or escaped hexadecimal bytes. */
  private boolean hasPostgresSyntax;

  /** Whether the file has something that {@code COPY TO} never writes. */
  private boolean hasCsvSyntax;

  /** Whether a record is short or has an empty number or date, as in a damaged file of either. */
  private boolean hasIncompleteRecord;

  /** Whether a value is formatted as by a spreadsheet. */
  private boolean hasLocalizedValue;

  // The locations of the first fields that the two dialects read differently.
  private @Nullable String firstNullMarker;
  private @Nullable String firstEscape;
  private @Nullable String firstQuotedField;
  private @Nullable String firstEmptyField;

  /** The location of a quote that CSV closes on a later line, although each line is a record. */
  private @Nullable String firstQuoteAcrossRecords;

  /** The line of a quote that has been open for complete records only, or 0. */
  private long openQuoteLine;

  /** {@code columns} has the table column of each field. */
  DialectDetector(CsvHeader header, Schema schema, int[] columns) {
    this.header = header;
    this.schema = schema;
    this.columns = columns;
    hasCsvSyntax = header.isQuoted();
  }

  /** Throws {@link IllegalArgumentException} if the dialect is ambiguous and changes a value. */
  Dialect detectDialect(Path file, InputOptions options) throws IOException {
    boolean hasTabs = header.delimiter() == '\t';
    boolean mayLackQuoting = hasTabs || header.delimiter() == '|';
    try (TextInput input = TextInput.open(file, options.encoding)) {
      if (!input.skipPast(
          hasTabs
              ? BACKSLASH_QUOTE_OR_EMPTY_FIELD
              : mayLackQuoting ? BACKSLASH_OR_QUOTE : BACKSLASH)) {
        return Dialect.CSV;
      }
    }
    try (TextInput input = TextInput.open(file, options.encoding)) {
      input.skipLines(header.lineIndex() + 1);
      inspectRecords(new PostgresRecords(input.getReader(), header.delimiter()));
    }

    if (hasTabs
        && hasPostgresSyntax
        && !hasCsvSyntax
        && !hasIncompleteRecord
        && firstQuotedField == null) {
      return Dialect.POSTGRES;
    }
    if (mayLackQuoting && !header.isQuoted()) {
      refuseField(firstQuoteAcrossRecords);
    }
    if (options.nullText == null) {
      refuseField(firstNullMarker);
    }
    if (hasPostgresSyntax || (!hasCsvSyntax && mayLackQuoting)) {
      refuseField(firstEscape);
    }
    if (hasPostgresSyntax && !hasCsvSyntax) {
      refuseField(firstQuotedField);
      refuseField(firstEmptyField);
    }
    // The output of COPY for a table without nulls has no signature.
    if (hasTabs
        && options.nullText == null
        && header.lineIndex() == 0
        && !hasCsvSyntax
        && !hasIncompleteRecord
        && !hasLocalizedValue
        && firstQuotedField == null) {
      refuseField(firstEmptyField);
    }
    return Dialect.CSV;
  }

  private static void refuseField(@Nullable String location) {
    checkArgument(
        location == null,
        "%s, which CSV and PostgreSQL's COPY text format read differently; pass --dialect postgres or"
            + " --dialect csv (with --null '\\N' if that means null)",
        location);
  }

  private void inspectRecords(PostgresRecords records) throws IOException {
    for (List<String> fields = records.readEscapedRecord();
        !fields.isEmpty();
        fields = records.readEscapedRecord()) {
      if (PostgresRecords.isEndMarker(fields)) {
        hasPostgresSyntax = true;
      } else if (!fields.equals(List.of(""))) {
        long line = header.lineIndex() + 1 + records.getLine();
        for (int index = 0; index < Math.min(fields.size(), columns.length); index++) {
          hasPostgresSyntax |= fields.get(index).equals(PostgresRecords.NULL_MARKER);
          if (columns[index] != ColumnMatcher.NO_COLUMN) {
            inspectField(schema.getColumn(columns[index]), fields.get(index), line);
          }
        }
        inspectQuotes(fields, line);
        hasIncompleteRecord |= fields.size() < columns.length;
        // A delimiter within quotes shifts the fields, so a marker may belong to any column.
        if (fields.size() > columns.length) {
          hasCsvSyntax = true;
          if (firstNullMarker == null && fields.contains(PostgresRecords.NULL_MARKER)) {
            firstNullMarker = "line " + line + " has '\\N'";
          }
        }
      }
    }
  }

  private void inspectQuotes(List<String> fields, long line) {
    if (fields.size() < header.countRequiredFields()
        || !fields.stream().skip(columns.length).allMatch(String::isBlank)) {
      openQuoteLine = 0;
      return;
    }
    for (String field : fields) {
      if (CharMatcher.is('"').countIn(field) % 2 == 0) {
        continue;
      }
      if (openQuoteLine > 0 && firstQuoteAcrossRecords == null) {
        firstQuoteAcrossRecords =
            "line %s has a quote that line %s closes".formatted(openQuoteLine, line);
      }
      openQuoteLine = field.startsWith("\"") ? line : 0;
    }
  }

  private void inspectField(Column column, String text, long line) {
    if (column.type().getWidth() != DataType.VARIABLE_WIDTH) {
      hasIncompleteRecord |= text.isEmpty();
      hasCsvSyntax |= text.startsWith("\"");
      hasLocalizedValue |=
          LOCALIZED_CHARACTER.matchesAnyOf(text)
              || (column.type().equals(DataType.BOOLEAN) && text.length() > 1);
    } else if (text.isEmpty()) {
      if (!CsvFields.requiresString(schema, column)) {
        firstEmptyField = keepFirst(firstEmptyField, column, text, line);
      }
    } else if (text.equals(PostgresRecords.NULL_MARKER)) {
      firstNullMarker = keepFirst(firstNullMarker, column, text, line);
    } else {
      hasPostgresSyntax |= column.type().equals(DataType.BYTES) && text.startsWith("\\\\x");
      if (text.startsWith("\"") && text.endsWith("\"")) {
        firstQuotedField = keepFirst(firstQuotedField, column, text, line);
      }
      for (int index = text.indexOf('\\'); index >= 0; index = text.indexOf('\\', index + 2)) {
        char escaped = index + 1 < text.length() ? text.charAt(index + 1) : '\0';
        if (escaped == header.delimiter() ? escaped != '\t' : "\\bfnrtv".indexOf(escaped) >= 0) {
          firstEscape = keepFirst(firstEscape, column, text, line);
        } else {
          hasCsvSyntax = true;
        }
      }
    }
  }

  private static String keepFirst(@Nullable String first, Column column, String text, long line) {
    return first != null
        ? first
        : "line %s: column '%s' has '%s'"
            .formatted(line, column.name(), Ascii.truncate(text, MAX_QUOTED_LENGTH, "..."));
  }
}
