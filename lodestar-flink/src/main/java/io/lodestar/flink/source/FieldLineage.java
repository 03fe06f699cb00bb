package io.lodestar.flink.source;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import io.lodestar.flink.plan.OperatorDescription;
import io.lodestar.flink.plan.TrackedColumns;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Follows a source's fields through projections and filters.
 *
 * @param dependents by the index of a field, the columns that depend on it
 * @param filteredFields those on which a filter depends
 */
record FieldLineage(Map<Integer, TrackedColumns> dependents, Set<Integer> filteredFields) {
  /** Follows the fields that {@code metadata} does not track. */
  static FieldLineage forSource(TrackedColumns metadata) {
    Map<Integer, TrackedColumns> dependents = new HashMap<>();
    for (int field = 0; field < metadata.names().size(); field++) {
      if (!metadata.indexes().contains(field)) {
        dependents.put(field, new TrackedColumns(metadata.names(), Set.of(field)));
      }
    }
    return new FieldLineage(dependents, Set.of());
  }

  FieldLineage applyCalc(OperatorDescription calc) {
    List<String> expressions = calc.getExpressions();
    List<String> names = calc.getColumnNames();
    return new FieldLineage(
        Map.copyOf(
            Maps.transformValues(
                dependents,
                input ->
                    TrackedColumns.of(
                        names, index -> input.isReferencedBy(expressions.get(index))))),
        findGroupingFields(calc.getAttribute("where")));
  }

  /** Returns the fields on which {@code expression} or a filter depends. */
  Set<Integer> findGroupingFields(String expression) {
    return Sets.union(
            filteredFields,
            Maps.filterValues(dependents, columns -> columns.isReferencedBy(expression)).keySet())
        .immutableCopy();
  }
}
