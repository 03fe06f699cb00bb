package io.lodestar.modeltest.model;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/** Builds rows that have an entry for each of their columns, null ones included. */
public final class ModelRows {
  private ModelRows() {}

  public static Map<String, Object> buildRow(
      List<ModelColumn> columns, Function<ModelColumn, Object> getValue) {
    Map<String, Object> row = new LinkedHashMap<>();
    columns.forEach(column -> row.put(column.name(), getValue.apply(column)));
    return row;
  }

  /** Returns null for a null {@code row}. */
  public static Map<String, Object> projectRow(Map<String, Object> row, List<ModelColumn> columns) {
    return row == null ? null : buildRow(columns, column -> row.get(column.name()));
  }
}
