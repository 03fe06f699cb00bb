package io.lodestar.cli.load;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import io.lodestar.core.schema.Column;
import io.lodestar.core.schema.Limits;
import io.lodestar.core.schema.Schema;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Consumer;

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
  private final Map<String, Integer> columns = new HashMap<>();

  ColumnMatcher(Schema schema, InputOptions options) {
    this.schema = schema;
    ignoresUnknownColumns = options.ignoresUnknownColumns;
    for (int column = 0; column < schema.getColumnCount(); column++) {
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

  /**
   * Resolves a header, in which a blank name has no column. {@code notes} is notified of columns
   * that will be null.
   */
  int[] resolveHeader(List<String> names, Consumer<String> notes) {
    int[] resolved =
        names.stream().mapToInt(name -> name.isBlank() ? NO_COLUMN : resolveColumn(name)).toArray();
    List<String> missing = new ArrayList<>();
    for (int index = 0; index < schema.getColumnCount(); index++) {
      int column = index;
      String name = schema.getColumn(column).name();
      long count = Arrays.stream(resolved).filter(other -> other == column).count();
      checkArgument(count <= 1, "column '%s' appears %s times", name, count);
      if (count == 0) {
        checkArgument(
            schema.getColumn(column).nullable(), "the file lacks the required column '%s'", name);
        missing.add(name);
      }
    }
    if (!missing.isEmpty()) {
      notes.accept(
          "the file lacks the columns " + missing + ", which will be null in every imported row");
    }
    return resolved;
  }

  private static String normalizeName(String name) {
    return WORD_SEPARATOR.trimAndCollapseFrom(name, '_').toLowerCase(Locale.ROOT);
  }
}
