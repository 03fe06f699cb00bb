package io.lodestar.cli.load;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.CharMatcher;
import com.google.common.base.Strings;
import com.google.common.primitives.Ints;
import io.lodestar.core.schema.Schema;
import java.util.Arrays;
import java.util.List;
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
  private final int[] recordColumns;

  /** {@code columns} has the table column of each field of {@code header}. */
  RepeatedHeaders(CsvHeader header, Schema schema, ColumnMatcher matcher, int[] columns) {
    this.header = header;
    this.schema = schema;
    this.matcher = matcher;
    this.columns = columns;
    importedCount = countDistinctColumns(columns);
    recordColumns = new int[columns.length];
  }

  /** Throws {@link IllegalArgumentException} for a header with other columns or another order. */
  boolean isHeader(List<@Nullable String> fields) {
    if (fields.size() != columns.length) {
      return false;
    }
    int unknownCount = 0;
    for (int index = 0; index < columns.length; index++) {
      recordColumns[index] = matcher.findColumn(trimField(fields.get(index)));
      if (recordColumns[index] == ColumnMatcher.NO_COLUMN
          && ++unknownCount > columns.length - importedCount) {
        return false;
      }
    }
    if (importedCount == 1) {
      // With one name, a value that equals it is more likely.
      return header.names().stream().filter(name -> !name.isBlank()).count() > 1
          && IntStream.range(0, columns.length)
              .allMatch(index -> hasHeaderName(index, fields.get(index)));
    }
    if (countDistinctColumns(recordColumns) < importedCount
        || !IntStream.range(0, schema.getColumnCount())
            .filter(schema::isKeyColumn)
            .allMatch(column -> Ints.contains(recordColumns, column))) {
      return false;
    }
    checkArgument(
        Arrays.equals(recordColumns, columns),
        "the row %s looks like the header of a file with other columns or another order than %s; import each file separately",
        fields,
        header.names());
    return true;
  }

  private boolean hasHeaderName(int index, @Nullable String field) {
    return ColumnMatcher.normalizeName(trimField(field))
        .equals(ColumnMatcher.normalizeName(header.names().get(index)));
  }

  private static String trimField(@Nullable String field) {
    return PADDING.trimFrom(Strings.nullToEmpty(field));
  }

  private static long countDistinctColumns(int[] columns) {
    return Arrays.stream(columns)
        .filter(column -> column != ColumnMatcher.NO_COLUMN)
        .distinct()
        .count();
  }
}
