package io.lodestar.cli.load;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import com.google.common.base.Strings;
import com.google.common.primitives.Ints;
import io.lodestar.core.schema.Schema;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Recognizes the headers of CSV files that were appended to the first. */
final class RepeatedHeaders {
  /** After a byte-order mark, the quotes of a field are part of its text. */
  private static final CharMatcher PADDING =
      CharMatcher.anyOf("\ufeff\"").or(CharMatcher.whitespace());

  private final CsvHeader header;
  private final Schema schema;
  private final ColumnMatcher matcher;
  private final int[] columns;
  private final long importedCount;

  /** The first characters of the column names, which save most fields a lookup. */
  private final CharMatcher initials;

  /** {@code columns} has the table column of each field of {@code header}. */
  RepeatedHeaders(CsvHeader header, Schema schema, ColumnMatcher matcher, int[] columns) {
    this.header = header;
    this.schema = schema;
    this.matcher = matcher;
    this.columns = columns;
    importedCount = countDistinctColumns(columns);
    initials =
        CharMatcher.anyOf(
            schema.getColumns().stream()
                .map(column -> Ascii.toLowerCase(column.name().substring(0, 1)))
                .distinct()
                .collect(Collectors.joining()));
  }

  /** Throws {@link IllegalArgumentException} for a header with other columns or another order. */
  boolean isHeader(List<@Nullable String> fields) {
    int[] recordColumns = new int[Math.max(fields.size(), columns.length)];
    int nameCount = 0;
    for (int index = 0; index < recordColumns.length; index++) {
      String field = getField(fields, index);
      recordColumns[index] =
          field.isEmpty() || !initials.matches(Character.toLowerCase(field.charAt(0)))
              ? ColumnMatcher.NO_COLUMN
              : matcher.findColumn(field);
      nameCount += recordColumns[index] == ColumnMatcher.NO_COLUMN ? 0 : 1;
    }
    if (nameCount == 0 || countDistinctColumns(recordColumns) < nameCount) {
      return false;
    }
    if (nameCount == 1) {
      // With one name, a value that equals it is more likely.
      Set<String> names = normalizeNames(header.names());
      if (names.size() == 1 || !names.equals(normalizeNames(fields))) {
        return false;
      }
    }
    boolean hasOtherColumn =
        IntStream.range(0, recordColumns.length)
            .filter(index -> recordColumns[index] != ColumnMatcher.NO_COLUMN)
            .anyMatch(index -> index >= columns.length || recordColumns[index] != columns[index]);
    if (!hasOtherColumn && nameCount == importedCount) {
      return true;
    }
    // A header can have a number too, such as a year, so that only outweighs two stray names.
    if (nameCount == 2
        && nameCount < importedCount
        && !hasNameInKeyField(recordColumns)
        && hasTypedValue(fields)) {
      return false;
    }
    boolean namesKey =
        IntStream.range(0, schema.getColumnCount())
            .filter(schema::isKeyColumn)
            .allMatch(column -> Ints.contains(recordColumns, column));
    checkArgument(
        !namesKey && !(hasOtherColumn && 2 * nameCount > normalizeNames(fields).size()),
        "the row %s looks like the header of a file with other columns or another order than %s; import each file separately, or pass --single-header if it is data",
        fields,
        header.names());
    return false;
  }

  /** Returns whether the current record is a header that differs from the first in its quotes. */
  boolean hasOtherQuoting(Records records, List<@Nullable String> fields) {
    boolean isQuoted =
        records.startsWithQuote() || Strings.nullToEmpty(fields.getFirst()).startsWith("\ufeff\"");
    return isQuoted != header.isQuoted()
        && streamImportedFields()
            .allMatch(index -> matcher.findColumn(getField(fields, index)) == columns[index]);
  }

  private boolean hasNameInKeyField(int[] recordColumns) {
    return streamImportedFields()
        .anyMatch(
            index ->
                schema.isKeyColumn(columns[index])
                    && recordColumns[index] != ColumnMatcher.NO_COLUMN);
  }

  /**
   * Returns whether a column that is no string has a number or a time that the first header lacks.
   */
  private boolean hasTypedValue(List<@Nullable String> fields) {
    Set<String> names = normalizeNames(header.names());
    return streamImportedFields()
        .filter(index -> !schema.getColumn(columns[index]).type().isText())
        .mapToObj(index -> getField(fields, index))
        .anyMatch(
            field ->
                startsLikeNumber(field) && !names.contains(ColumnMatcher.normalizeName(field)));
  }

  private IntStream streamImportedFields() {
    return IntStream.range(0, columns.length)
        .filter(index -> columns[index] != ColumnMatcher.NO_COLUMN);
  }

  private static boolean startsLikeNumber(String field) {
    return !field.isEmpty() && (Character.isDigit(field.charAt(0)) || field.charAt(0) == '-');
  }

  private static Set<String> normalizeNames(List<? extends @Nullable String> fields) {
    return IntStream.range(0, fields.size())
        .mapToObj(index -> ColumnMatcher.normalizeName(getField(fields, index)))
        .filter(name -> !name.isEmpty())
        .collect(Collectors.toSet());
  }

  private static String getField(List<? extends @Nullable String> fields, int index) {
    return index < fields.size() ? PADDING.trimFrom(Strings.nullToEmpty(fields.get(index))) : "";
  }

  private static long countDistinctColumns(int[] columns) {
    return Arrays.stream(columns)
        .filter(column -> column != ColumnMatcher.NO_COLUMN)
        .distinct()
        .count();
  }
}
