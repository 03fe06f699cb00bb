package io.lodestar.cli.load;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import io.lodestar.core.schema.Column;
import io.lodestar.core.schema.Limits;
import io.lodestar.core.schema.Schema;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Finds the table column that a name in a file means, ignoring letter case, padding, and spaces or
 * hyphens for underscores.
 */
final class ColumnMatcher {
  static final int NO_COLUMN = -1;

  private static final CharMatcher WORD_SEPARATOR =
      CharMatcher.whitespace().or(CharMatcher.is('-'));

  private final Schema schema;
  private final boolean ignoresUnknownColumns;
  private final InputOptions.@Nullable MissingColumns missingColumns;
  private final Map<String, Integer> columns = new HashMap<>();

  ColumnMatcher(Schema schema, InputOptions options) {
    this.schema = schema;
    ignoresUnknownColumns = options.ignoresUnknownColumns;
    missingColumns = options.missingColumns;
    for (int column : schema.getColumnIndexes()) {
      columns.put(schema.getColumn(column).name(), column);
      columns.put(normalizeName(schema.getColumn(column).name()), column);
    }
  }

  int findColumn(String name) {
    Integer exact = columns.get(name);
    return exact != null ? exact : columns.getOrDefault(normalizeName(name), NO_COLUMN);
  }

  /** Like {@link #findColumn}, but an unknown name fails unless the user chose to ignore it. */
  int resolveColumn(String name) {
    int column = findColumn(name);
    if (column == NO_COLUMN && !ignoresUnknownColumns) {
      throw new IllegalArgumentException(
          "unknown column '"
              + Ascii.truncate(name, Limits.MAX_NAME_LENGTH, "...")
              + "'; the table has "
              + schema.getColumns().stream().map(Column::name).toList()
              + ". Rename it or pass --ignore-unknown-columns");
    }
    return column;
  }

  /** Resolves a header, in which a blank name has no column. */
  int[] resolveHeader(List<String> names) {
    int[] resolved =
        names.stream().mapToInt(name -> name.isBlank() ? NO_COLUMN : resolveColumn(name)).toArray();
    BitSet presentColumns = new BitSet();
    for (int index = 0; index < schema.getColumnCount(); index++) {
      int column = index;
      long count = Arrays.stream(resolved).filter(other -> other == column).count();
      checkArgument(
          count <= 1, "column '%s' appears %s times", schema.getColumn(column).name(), count);
      presentColumns.set(column, count == 1);
    }
    checkMissingColumns(presentColumns, "file");
    return resolved;
  }

  /**
   * Refuses a {@code subject}, the file or a row, whose missing columns are required or ambiguous.
   */
  void checkMissingColumns(BitSet presentColumns, String subject) {
    if (presentColumns.cardinality() == schema.getColumns().size()) {
      return;
    }
    List<String> missingNames = new ArrayList<>();
    for (int index = presentColumns.nextClearBit(0);
        index < schema.getColumnCount();
        index = presentColumns.nextClearBit(index + 1)) {
      if (!schema.hasColumn(index)) {
        continue;
      }
      Column column = schema.getColumn(index);
      checkArgument(
          !schema.isKeyColumn(index)
              && (column.nullable() || missingColumns != InputOptions.MissingColumns.NULL),
          "the %s lacks the required column '%s'",
          subject,
          column.name());
      missingNames.add(column.name());
    }
    checkArgument(
        missingNames.isEmpty() || missingColumns != null,
        "the %s lacks the columns %s; pass --missing-columns keep to update existing rows and keep"
            + " those values, or --missing-columns null to replace the rows",
        subject,
        missingNames);
  }

  static String normalizeName(String name) {
    return WORD_SEPARATOR.trimAndCollapseFrom(name, '_').toLowerCase(Locale.ROOT);
  }
}
