package io.lodestar.client.internal.history;

import com.google.common.collect.ImmutableList;
import io.lodestar.client.history.TableScan;
import io.lodestar.core.row.InList;
import io.lodestar.core.schema.Schema;
import java.io.Serializable;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * What an engine's filter expression implies for key columns: a row can match only if each of these
 * columns has one of its values. The engine still evaluates the expression itself.
 */
public record KeyValues(Map<String, List<Object>> byColumn) implements Serializable {
  public static final KeyValues ANY = new KeyValues(Map.of());

  public static KeyValues of(String column, List<Object> values) {
    return new KeyValues(Map.of(column, List.copyOf(values)));
  }

  /** Returns what holds if both expressions do. Either list of a column would be correct. */
  public KeyValues and(KeyValues other) {
    Map<String, List<Object>> result = new TreeMap<>(byColumn);
    other.byColumn.forEach(
        (column, values) ->
            result.merge(
                column, values, (left, right) -> left.size() <= right.size() ? left : right));
    return new KeyValues(result);
  }

  /** Returns what holds if either expression does. */
  public KeyValues or(KeyValues other) {
    Map<String, List<Object>> result = new TreeMap<>();
    byColumn.forEach(
        (column, values) -> {
          List<Object> otherValues = other.byColumn.get(column);
          if (otherValues != null) {
            result.put(column, ImmutableList.builder().addAll(values).addAll(otherValues).build());
          }
        });
    return new KeyValues(result);
  }

  public List<InList> toFilter(Schema schema) {
    return byColumn.entrySet().stream()
        .map(entry -> InList.of(schema, entry.getKey(), entry.getValue()))
        .toList();
  }

  public TableScan applyTo(TableScan scan) {
    for (Map.Entry<String, List<Object>> entry : byColumn.entrySet()) {
      scan = scan.filterIn(entry.getKey(), entry.getValue());
    }
    return scan;
  }
}
