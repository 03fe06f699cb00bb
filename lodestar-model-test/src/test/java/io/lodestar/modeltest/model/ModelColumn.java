package io.lodestar.modeltest.model;

import java.util.List;

/** A column. Only a decimal has a precision and a scale. */
public record ModelColumn(String name, ValueKind kind, int precision, int scale, boolean nullable) {
  public static ModelColumn of(String name, ValueKind kind) {
    return new ModelColumn(name, kind, 0, 0, true);
  }

  public static List<String> getNames(List<ModelColumn> columns) {
    return columns.stream().map(ModelColumn::name).toList();
  }

  public static String joinNames(List<ModelColumn> columns) {
    return String.join(",", getNames(columns));
  }

  public ModelColumn withName(String newName) {
    return new ModelColumn(newName, kind, precision, scale, nullable);
  }

  public String formatType() {
    return kind + (kind == ValueKind.DECIMAL ? "(" + precision + "," + scale + ")" : "");
  }

  /** Returns the definition in the syntax of {@code table create}. */
  @Override
  public String toString() {
    return name + " " + formatType() + (nullable ? "" : " NOT NULL");
  }
}
