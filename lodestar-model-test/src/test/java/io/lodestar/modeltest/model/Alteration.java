package io.lodestar.modeltest.model;

import java.util.LinkedHashMap;
import java.util.Map;

/** A drop, a renaming or a widening. Every read shows older rows with the altered columns too. */
public sealed interface Alteration {
  record Drop(String name) implements Alteration {}

  record Renaming(Map<String, String> newNames) implements Alteration {}

  record Widening(ModelColumn widened) implements Alteration {}

  /** Returns null for the dropped column. */
  default ModelColumn alterColumn(ModelColumn column) {
    return switch (this) {
      case Drop(String name) -> column.name().equals(name) ? null : column;
      case Renaming(var newNames) ->
          column.withName(newNames.getOrDefault(column.name(), column.name()));
      case Widening(var widened) -> column.name().equals(widened.name()) ? widened : column;
    };
  }

  /** Returns null for a null {@code row}. */
  default Map<String, Object> alterRow(Map<String, Object> row) {
    if (row == null) {
      return null;
    }
    Map<String, Object> altered = new LinkedHashMap<>(row);
    switch (this) {
      case Drop(String name) -> altered.remove(name);
      case Renaming(var newNames) -> {
        altered.clear();
        row.forEach((name, value) -> altered.put(newNames.getOrDefault(name, name), value));
      }
      case Widening(var widened) ->
          altered.computeIfPresent(widened.name(), (_, value) -> widenValue(value));
    }
    return altered;
  }

  private static Object widenValue(Object value) {
    return switch (value) {
      case Integer number -> (Object) number.longValue();
      case Float number -> number.doubleValue();
      default -> value;
    };
  }
}
