package io.lodestar.testkit.event;

import io.lodestar.client.Row;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Some columns of a row, with their values in the text form of {@link CellValues}. */
public record ProjectedRow(Map<String, String> values, Set<String> nullColumns) {
  public static ProjectedRow copyOf(Row row) {
    return selectColumns(row, row.getColumnNames());
  }

  /** A column that {@code row} lacks is null, as an added column is. */
  public static ProjectedRow selectColumns(Row row, List<String> columns) {
    Map<String, @Nullable Object> allValues = row.toMap();
    Map<String, String> values = new HashMap<>();
    Set<String> nullColumns = new HashSet<>();
    for (String column : columns) {
      Object value = allValues.get(column);
      if (value == null) {
        nullColumns.add(column);
      } else {
        values.put(column, CellValues.formatValue(value));
      }
    }
    return new ProjectedRow(values, nullColumns);
  }
}
