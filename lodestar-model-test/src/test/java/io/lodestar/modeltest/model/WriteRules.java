package io.lodestar.modeltest.model;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BinaryOperator;

/** The effect of a write, from docs/guarantees.md. */
public final class WriteRules {
  private WriteRules() {}

  /** Applies all of {@code operations} to {@code model}, or none. */
  public static Outcome applyWrite(TableModel model, List<Operation> operations) {
    ModelSchema schema = model.getSchema();
    if (!isWellFormed(schema, operations)) {
      return Outcome.REJECTED;
    }
    int bucket = schema.computeBucket(operations.getFirst().key());
    long firstOffset = model.getEndOffsets().get(bucket);
    List<ModelChange> changes = new ArrayList<>();
    Map<Map<String, Object>, ModelChange> pendingRows = new HashMap<>();
    for (Operation operation : operations) {
      Map<String, Object> key = schema.extractKey(operation.key());
      ModelChange current = pendingRows.getOrDefault(key, model.findCurrent(key));
      if (!operation.conditions().areMetBy(current)) {
        return Outcome.ofFailedCondition(bucket);
      }
      boolean isDelete = operation.type() == Operation.Type.DELETE;
      if (isDelete && current == null) {
        return Outcome.ofMissingRow(bucket);
      }
      Map<String, Object> before = current == null ? null : current.after();
      Map<String, Object> after = isDelete ? null : computeRow(schema, operation, before);
      if (!isDelete && after == null) {
        return Outcome.REJECTED;
      }
      String op =
          isDelete ? ModelChange.DELETE : before == null ? ModelChange.INSERT : ModelChange.UPDATE;
      changes.add(new ModelChange(bucket, firstOffset + changes.size(), null, op, before, after));
      pendingRows.put(key, isDelete ? null : changes.getLast());
    }
    changes.forEach(model::appendChange);
    return Outcome.ofApplied(bucket, firstOffset);
  }

  /** Returns false for a write that is invalid whatever the table holds. */
  private static boolean isWellFormed(ModelSchema schema, List<Operation> operations) {
    for (Operation operation : operations) {
      for (ModelColumn column : schema.getValueColumns()) {
        boolean isSet =
            operation.type() == Operation.Type.UPSERT
                || operation.values().containsKey(column.name());
        if (isSet && !column.nullable() && operation.values().get(column.name()) == null) {
          return false;
        }
      }
    }
    return operations.stream()
            .map(operation -> schema.extractBucketKey(operation.key()))
            .distinct()
            .count()
        == 1;
  }

  /** Returns null on an overflow, or a null in a NOT NULL column. */
  private static Map<String, Object> computeRow(
      ModelSchema schema, Operation operation, Map<String, Object> before) {
    Map<String, Object> row = schema.extractKey(operation.key());
    if (operation.type() == Operation.Type.UPDATE && before != null) {
      row.putAll(before);
    }
    row.putAll(operation.values());
    Comparator<Object> order = ModelValues::compareValues;
    operation
        .maxima()
        .forEach((name, bound) -> row.merge(name, bound, BinaryOperator.maxBy(order)));
    operation
        .minima()
        .forEach((name, bound) -> row.merge(name, bound, BinaryOperator.minBy(order)));
    for (ModelColumn column : schema.columns()) {
      Object amount = operation.increments().get(column.name());
      if (amount != null) {
        try {
          row.put(column.name(), ModelValues.addValues(column, row.get(column.name()), amount));
        } catch (ArithmeticException overflow) {
          return null;
        }
      }
      if (!column.nullable() && row.get(column.name()) == null) {
        return null;
      }
    }
    return row;
  }
}
