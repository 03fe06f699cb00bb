package io.lodestar.modeltest.model;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * An operation on one row. A write is a list of these, and a batch if it has several.
 *
 * @param values the non-key columns that an upsert or an update sets
 * @param increments the amounts that an update adds
 * @param maxima the values of which an update keeps the higher, and {@code minima} the lower
 */
public record Operation(
    Type type,
    Map<String, Object> key,
    Map<String, Object> values,
    Map<String, Object> increments,
    Map<String, Object> maxima,
    Map<String, Object> minima,
    Conditions conditions) {
  /** Creates an operation that only sets values. */
  public Operation(
      Type type, Map<String, Object> key, Map<String, Object> values, Conditions conditions) {
    this(type, key, values, Map.of(), Map.of(), Map.of(), conditions);
  }

  /** What the operation does. */
  public enum Type {
    UPSERT,
    UPDATE,
    DELETE
  }

  /** What must hold for the operation to apply. A null component is no condition. */
  public record Conditions(Boolean exists, Long version, List<FilterTerm> terms) {
    public static final Conditions NONE = new Conditions(null, null, List.of());

    /** {@code current} is the change that wrote the row, or null if the row is absent. */
    boolean areMetBy(ModelChange current) {
      if (current == null) {
        return !Boolean.TRUE.equals(exists) && version == null && terms.isEmpty();
      }
      return !Boolean.FALSE.equals(exists)
          && (version == null || version == current.offset())
          && FilterTerm.matchesAll(terms, current.after());
    }
  }

  /** Returns the key and the values as one row. */
  public Map<String, Object> toRow() {
    Map<String, Object> row = new LinkedHashMap<>(values);
    row.putAll(key);
    return row;
  }
}
