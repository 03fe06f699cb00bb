package io.lodestar.client;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.protocol.OperationErrors;
import io.lodestar.core.protocol.OperationWriter;
import io.lodestar.core.protocol.UpdateOperands;
import io.lodestar.core.row.Condition;
import io.lodestar.core.row.RowBuilder;
import io.lodestar.core.schema.Schema;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An immutable operation on one row, or an atomic batch of them, for {@link Table#write}. */
public final class Write {
  private enum Kind {
    UPSERT,
    UPDATE,
    DELETE
  }

  private record Operation(
      Kind kind, Row row, List<Assignment> assignments, @Nullable Guard guard) {}

  private final List<Operation> operations;

  private Write(List<Operation> operations) {
    this.operations = operations;
  }

  /** Inserts or replaces a whole row. Columns that {@code row} lacks become null. */
  public static Write upsert(Row row) {
    return new Write(List.of(new Operation(Kind.UPSERT, row, List.of(), null)));
  }

  /** Changes some columns. An absent key is inserted, with the other columns null. */
  public static Write update(Row key, Assignment... assignments) {
    return update(key, List.of(assignments));
  }

  public static Write update(Row key, List<Assignment> assignments) {
    return new Write(List.of(new Operation(Kind.UPDATE, key, List.copyOf(assignments), null)));
  }

  public static Write delete(Row key) {
    return new Write(List.of(new Operation(Kind.DELETE, key, List.of(), null)));
  }

  /** Applies all of {@code writes} in order, or none. Their keys must share a bucket key. */
  public static Write batch(List<Write> writes) {
    return new Write(writes.stream().flatMap(write -> write.operations.stream()).toList());
  }

  public static Write batch(Write... writes) {
    return batch(List.of(writes));
  }

  /** Returns this operation with one more guard. */
  public Write withGuard(Guard guard) {
    checkState(operations.size() == 1, "a batch takes no guard; guard its operations instead");
    Operation only = operations.get(0);
    Guard combined = only.guard() == null ? guard : only.guard().and(guard);
    return new Write(List.of(new Operation(only.kind(), only.row(), only.assignments(), combined)));
  }

  /** Returns each operation as a write of its own. */
  List<Write> splitBatch() {
    return operations.size() == 1
        ? List.of(this)
        : operations.stream().map(operation -> new Write(List.of(operation))).toList();
  }

  boolean leavesOneRow() {
    return operations.size() == 1 && operations.get(0).kind() != Kind.DELETE;
  }

  /** Returns the first operation's primary key, or null if its columns have been renamed. */
  byte @Nullable [] encodeKey(Schema schema) {
    var key = new RowBuilder(schema);
    try {
      schema.getPrimaryKey().forEach(name -> key.set(name, operations.get(0).row().getValue(name)));
      return key.toKey();
    } catch (IllegalArgumentException e) {
      return null;
    }
  }

  /** Encodes this write, or throws {@link IllegalArgumentException}. */
  byte[] encode(Schema schema) {
    var output = new ByteWriter(256);
    var row = new RowBuilder(schema);
    if (operations.size() != 1) {
      OperationWriter.writeBatchHeader(output, operations.size());
    }
    for (int index = 0; index < operations.size(); index++) {
      try {
        encodeOperation(operations.get(index), row.clear(), output);
      } catch (IllegalArgumentException e) {
        throw operations.size() == 1 ? e : OperationErrors.addIndex("ops", index, e);
      }
      OperationWriter.checkOperationLength(output.getLength());
    }
    return output.toByteArray();
  }

  private static void encodeOperation(Operation operation, RowBuilder row, ByteWriter output) {
    Schema schema = row.getSchema();
    List<? extends Condition> conditions =
        operation.guard() == null ? List.of() : operation.guard().bind(schema);
    if (operation.kind() == Kind.UPSERT) {
      operation.row().assignTo(row);
      OperationWriter.writeUpsert(output, row, conditions);
      return;
    }
    operation.row().assignKeyTo(row, schema.getPrimaryKey());
    if (operation.kind() == Kind.DELETE) {
      OperationWriter.writeDelete(output, row, conditions);
      return;
    }
    var operands = new UpdateOperands(schema);
    for (Assignment assignment : operation.assignments()) {
      int column = schema.getColumnIndex(assignment.column());
      checkArgument(
          !schema.isKeyColumn(column), "key column '%s' cannot be updated", assignment.column());
      switch (assignment.kind()) {
        case SET -> {
          checkArgument(
              !row.isAssigned(column), "column '%s' is assigned twice", assignment.column());
          row.set(column, assignment.value());
        }
        case ADD -> operands.setOperand(column, OperationWriter.ADD, assignment.value());
        case MAX -> operands.setOperand(column, OperationWriter.MAX, assignment.value());
        case MIN -> operands.setOperand(column, OperationWriter.MIN, assignment.value());
      }
    }
    OperationWriter.writeUpdateWithOperands(output, row, operands, conditions);
  }
}
