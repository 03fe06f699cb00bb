package io.lodestar.modeltest.format;

import com.google.common.collect.Maps;
import io.lodestar.client.Assignment;
import io.lodestar.client.Guard;
import io.lodestar.client.Row;
import io.lodestar.client.Write;
import io.lodestar.client.stream.Change;
import io.lodestar.core.row.Comparison;
import io.lodestar.modeltest.model.ByteString;
import io.lodestar.modeltest.model.FilterTerm;
import io.lodestar.modeltest.model.ModelChange;
import io.lodestar.modeltest.model.Operation;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Converts between the model's objects and those of the Java client. */
public final class ClientObjects {
  private ClientObjects() {}

  public static Row toClientRow(Map<String, Object> row) {
    return Row.copyOf(Maps.transformValues(row, ByteString::unwrapValue));
  }

  /** Returns null for a null {@code row}. */
  public static Map<String, Object> toModelRow(Row row) {
    return row == null
        ? null
        : new LinkedHashMap<>(Maps.transformValues(row.toMap(), ByteString::wrapIfArray));
  }

  public static ModelChange toModelChange(Change change) {
    return new ModelChange(
        change.bucket(),
        change.offset(),
        change.timestamp(),
        change.type().getLabel(),
        toModelRow(change.before()),
        toModelRow(change.after()),
        change.expired());
  }

  public static Comparison.Operator toClientOperator(FilterTerm term) {
    return Comparison.Operator.valueOf(term.operator().name());
  }

  public static Write toClientWrite(List<Operation> operations) {
    List<Write> writes = operations.stream().map(ClientObjects::toGuardedWrite).toList();
    return writes.size() == 1 ? writes.getFirst() : Write.batch(writes);
  }

  private static Write toGuardedWrite(Operation operation) {
    List<Assignment> assignments = new ArrayList<>();
    operation
        .values()
        .forEach(
            (name, value) ->
                assignments.add(Assignment.setValue(name, ByteString.unwrapValue(value))));
    operation
        .increments()
        .forEach((name, amount) -> assignments.add(Assignment.addValue(name, (Number) amount)));
    operation
        .maxima()
        .forEach(
            (name, bound) ->
                assignments.add(Assignment.keepMaximum(name, ByteString.unwrapValue(bound))));
    operation
        .minima()
        .forEach(
            (name, bound) ->
                assignments.add(Assignment.keepMinimum(name, ByteString.unwrapValue(bound))));
    Write write =
        switch (operation.type()) {
          case UPSERT -> Write.upsert(toClientRow(operation.toRow()));
          case UPDATE -> Write.update(toClientRow(operation.key()), assignments);
          case DELETE -> Write.delete(toClientRow(operation.key()));
        };
    Operation.Conditions conditions = operation.conditions();
    if (conditions.exists() != null) {
      write = write.withGuard(conditions.exists() ? Guard.rowExists() : Guard.rowIsAbsent());
    }
    if (conditions.version() != null) {
      write = write.withGuard(Guard.versionEquals(conditions.version()));
    }
    for (FilterTerm term : conditions.terms()) {
      write =
          write.withGuard(
              Guard.compare(
                  term.column().name(),
                  toClientOperator(term),
                  ByteString.unwrapValue(term.operand())));
    }
    return write;
  }
}
