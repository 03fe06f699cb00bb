package io.lodestar.modeltest.model;

import java.util.List;
import java.util.stream.Collectors;

/**
 * A column, or a part of a nested one. Only a decimal has a precision and a scale.
 *
 * @param children the element of an array, the key and the value of a map, or the fields of a row
 */
public record ModelColumn(
    String name,
    ValueKind kind,
    int precision,
    int scale,
    boolean nullable,
    List<ModelColumn> children) {
  public ModelColumn(String name, ValueKind kind, int precision, int scale, boolean nullable) {
    this(name, kind, precision, scale, nullable, List.of());
  }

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
    return new ModelColumn(newName, kind, precision, scale, nullable, children);
  }

  public String formatType() {
    return switch (kind) {
      case DECIMAL -> "DECIMAL(" + precision + "," + scale + ")";
      case ARRAY, MAP, ROW ->
          children.stream()
              .map(child -> (kind == ValueKind.ROW ? child.name + " " : "") + child.formatType())
              .collect(Collectors.joining(",", kind + "<", ">"));
      default -> kind.name();
    };
  }

  /** Returns the definition in the syntax of {@code table create}. */
  @Override
  public String toString() {
    return name + " " + formatType() + (nullable ? "" : " NOT NULL");
  }
}
