package io.lodestar.modeltest.model;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BinaryOperator;

/** The effect of a write, from docs/guides/data-modeling.md. */
public final class WriteRules {
  private WriteRules() {}

  /** The changes of one bucket's operations, up to the first that fails. */
  private static final class BucketEvaluation {
    final TableModel model;
    final int bucket;
    final List<ModelChange> changes = new ArrayList<>();
    final Map<Map<String, Object>, ModelChange> pendingRows = new HashMap<>();
    boolean hasFailed;

    BucketEvaluation(TableModel model, int bucket) {
      this.model = model;
      this.bucket = bucket;
    }

    Outcome evaluateOperation(Operation operation) {
      Outcome outcome = addChange(operation);
      hasFailed = outcome.offset() == null;
      return outcome;
    }

    private Outcome addChange(Operation operation) {
      ModelSchema schema = model.getSchema();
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
      long offset = model.getEndOffsets().get(bucket) + changes.size();
      changes.add(new ModelChange(bucket, offset, null, op, before, after));
      pendingRows.put(key, isDelete ? null : changes.getLast());
      return Outcome.ofApplied(bucket, offset);
    }
  }

  /** Applies all of {@code operations} to {@code model}, or none. */
  public static Outcome applyWrite(TableModel model, List<Operation> operations) {
    ModelSchema schema = model.getSchema();
    long bucketKeyCount =
        operations.stream().map(Operation::key).map(schema::extractBucketKey).distinct().count();
    if (bucketKeyCount > 1 || findMalformedIndex(schema, operations) >= 0) {
      return Outcome.REJECTED;
    }
    var evaluation = new BucketEvaluation(model, schema.computeBucket(operations.getFirst().key()));
    for (Operation operation : operations) {
      Outcome outcome = evaluation.evaluateOperation(operation);
      if (evaluation.hasFailed) {
        return outcome;
      }
    }
    evaluation.changes.forEach(model::appendChange);
    return Outcome.ofApplied(evaluation.bucket, evaluation.changes.getFirst().offset());
  }

  /** Applies all or none, and returns the possible results: each bucket may report its failure. */
  public static Set<TransactionVerdict> applyTransaction(
      TableModel model, List<Operation> operations) {
    int malformedIndex = findMalformedIndex(model.getSchema(), operations);
    if (malformedIndex >= 0) {
      return Set.of(TransactionVerdict.ofFailure(Outcome.REJECTED.status(), malformedIndex));
    }
    Map<Integer, BucketEvaluation> evaluations = new HashMap<>();
    Set<TransactionVerdict> failures = new HashSet<>();
    List<Outcome> results = new ArrayList<>();
    for (int index = 0; index < operations.size(); index++) {
      BucketEvaluation evaluation =
          evaluations.computeIfAbsent(
              model.getSchema().computeBucket(operations.get(index).key()),
              bucket -> new BucketEvaluation(model, bucket));
      if (!evaluation.hasFailed) {
        results.add(evaluation.evaluateOperation(operations.get(index)));
        if (evaluation.hasFailed) {
          failures.add(TransactionVerdict.ofFailure(results.getLast().status(), index));
        }
      }
    }
    if (!failures.isEmpty()) {
      return failures;
    }
    evaluations.values().forEach(evaluation -> evaluation.changes.forEach(model::appendChange));
    return Set.of(TransactionVerdict.ofApplied(results));
  }

  /** Returns the first operation that is invalid whatever the table holds, or -1. */
  private static int findMalformedIndex(ModelSchema schema, List<Operation> operations) {
    for (int index = 0; index < operations.size(); index++) {
      Operation operation = operations.get(index);
      for (ModelColumn column : schema.getValueColumns()) {
        boolean isSet =
            operation.type() == Operation.Type.UPSERT
                || operation.values().containsKey(column.name());
        if (isSet && !column.nullable() && operation.values().get(column.name()) == null) {
          return index;
        }
      }
    }
    return -1;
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
