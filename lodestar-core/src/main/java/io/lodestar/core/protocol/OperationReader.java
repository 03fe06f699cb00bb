package io.lodestar.core.protocol;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.lodestar.core.bytes.ByteReader;
import io.lodestar.core.bytes.Bytes;
import io.lodestar.core.bytes.MalformedDataException;
import io.lodestar.core.row.Cells;
import io.lodestar.core.row.Comparison;
import io.lodestar.core.row.Condition;
import io.lodestar.core.row.RowReader;
import io.lodestar.core.row.RowValidator;
import io.lodestar.core.schema.Column;
import io.lodestar.core.schema.Schema;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A reusable cursor that decodes and validates one untrusted write of {@link OperationWriter}: a
 * single operation, or those of a batch. Invalid input throws {@link MalformedDataException} or
 * {@link IllegalArgumentException}. A write from before a widening is converted first, so all
 * offsets point into {@link #getArray}.
 */
public final class OperationReader {
  /** The action on a column that an update does not assign. */
  private static final int KEEP = 0;

  private final Schema schema;
  private final ByteReader input = new ByteReader();
  private final ByteReader conditions = new ByteReader();
  private final RowValidator validator = new RowValidator();
  private final @Nullable OperationConverter converter;
  private final byte[] actions;
  private final int[] operandOffsets;
  private final int[] operandLengths;
  private final int[] assignedColumns;
  private int assignmentCount;
  private int remainingCount;
  private int kind;
  private int keyOffset;
  private int keyLength;
  private int conditionCount;
  private int conditionsOffset;
  private int conditionsLength;
  private int valueOffset;
  private int valueLength;

  public OperationReader(Schema schema) {
    this.schema = schema;
    converter = schema.getWidenings().isEmpty() ? null : new OperationConverter(schema);
    actions = new byte[schema.getColumnCount()];
    operandOffsets = new int[schema.getColumnCount()];
    operandLengths = new int[schema.getColumnCount()];
    assignedColumns = new int[schema.getColumnCount()];
  }

  /** Positions the cursor before the first operation, and returns the number of operations. */
  @CanIgnoreReturnValue
  public int wrap(byte[] array, int offset, int length) {
    OperationWriter.checkOperationLength(length);
    input.wrap(array, offset, length);
    remainingCount = 1;
    if (length > 0 && array[offset] == OperationWriter.BATCH) {
      input.skip(1);
      remainingCount = input.readVarInt();
      OperationWriter.checkBatchSize(remainingCount);
    }
    if (converter != null) {
      int position = input.getPosition();
      byte[] converted = converter.convertOperations(input, remainingCount);
      if (converted == null) {
        input.wrap(array, position, offset + length - position);
      } else {
        input.wrap(converted, 0, converted.length);
      }
    }
    return remainingCount;
  }

  /** Advances to the next operation, or returns false after the last. */
  public boolean next() {
    if (remainingCount == 0) {
      return false;
    }
    kind = input.readByte();
    keyLength = input.readVarInt();
    keyOffset = input.skip(keyLength);
    validator.validateKey(schema, schema.getKeyColumnCount(), getArray(), keyOffset, keyLength);
    conditionCount = input.readCount();
    conditionsOffset = input.getPosition();
    for (int index = 0; index < conditionCount; index++) {
      validateCondition(input);
    }
    conditionsLength = input.getPosition() - conditionsOffset;
    switch (kind) {
      case OperationWriter.UPSERT -> {
        valueLength = input.readVarInt();
        valueOffset = input.skip(valueLength);
        validator.validateValue(schema, getArray(), valueOffset, valueLength);
      }
      case OperationWriter.UPDATE -> readAssignments();
      case OperationWriter.DELETE -> {}
      default -> throw new MalformedDataException("unknown operation kind " + kind);
    }
    remainingCount--;
    checkArgument(
        remainingCount > 0 || !input.hasRemaining(),
        "the write has %s bytes after its last operation",
        input.getRemaining());
    return true;
  }

  /** Returns {@code UPSERT}, {@code UPDATE} or {@code DELETE} of {@link OperationWriter}. */
  public int getKind() {
    return kind;
  }

  /** Drops the references to the last input. */
  public void releaseInput() {
    input.clear();
    conditions.clear();
    validator.releaseInput();
  }

  public byte[] getArray() {
    return input.getArray();
  }

  public int getKeyOffset() {
    return keyOffset;
  }

  public int getKeyLength() {
    return keyLength;
  }

  /** Returns the offset of an upsert's value. */
  public int getValueOffset() {
    return valueOffset;
  }

  public int getValueLength() {
    return valueLength;
  }

  /** Returns the encoding of each condition. */
  List<byte[]> listConditions() {
    List<byte[]> encodings = new ArrayList<>(conditionCount);
    conditions.wrap(getArray(), conditionsOffset, conditionsLength);
    while (conditions.hasRemaining()) {
      int start = conditions.getPosition();
      validateCondition(conditions);
      encodings.add(Arrays.copyOfRange(getArray(), start, conditions.getPosition()));
    }
    return encodings;
  }

  public List<Condition> decodeConditions() {
    List<Condition> decoded = new ArrayList<>(conditionCount);
    conditions.wrap(getArray(), conditionsOffset, conditionsLength);
    while (conditions.hasRemaining()) {
      decoded.add(
          switch (conditions.readByte()) {
            case OperationWriter.IF_EXISTS -> Condition.ROW_EXISTS;
            case OperationWriter.IF_ABSENT -> Condition.ROW_ABSENT;
            case OperationWriter.IF_VERSION ->
                new Condition.VersionEquals(conditions.readVarLong());
            default -> decodeComparison();
          });
    }
    return decoded;
  }

  private Comparison decodeComparison() {
    int column = readColumn(conditions);
    Comparison.Operator operator = Comparison.Operator.fromCode(conditions.readByte());
    int start = conditions.getPosition();
    int end = operator.hasOperand() ? schema.skipCell(column, getArray(), start) : start;
    return new Comparison(column, operator, conditions.readBytes(end - start));
  }

  public boolean hasConditions() {
    return conditionCount > 0;
  }

  /** Returns the number of columns that an update assigns. */
  public int getAssignmentCount() {
    return assignmentCount;
  }

  /** Returns the assigned columns in ascending order. */
  public int getAssignedColumn(int index) {
    return assignedColumns[index];
  }

  /** Returns the action of {@link OperationWriter} on an assigned column. */
  public int getAction(int column) {
    return actions[column];
  }

  /** Returns the offset of the cell that an update sets, adds or compares. */
  public int getOperandOffset(int column) {
    return operandOffsets[column];
  }

  /** Returns the length of that cell, which is 0 if the update sets null. */
  public int getOperandLength(int column) {
    return operandLengths[column];
  }

  /**
   * Returns whether all conditions hold for the current row, which is null if absent, and its
   * version.
   */
  public boolean testConditions(@Nullable RowReader row, long version) {
    conditions.wrap(getArray(), conditionsOffset, conditionsLength);
    for (int index = 0; index < conditionCount; index++) {
      boolean holds =
          switch (conditions.readByte()) {
            case OperationWriter.IF_EXISTS -> row != null;
            case OperationWriter.IF_ABSENT -> row == null;
            case OperationWriter.IF_VERSION -> row != null && conditions.readVarLong() == version;
            default -> row != null && testComparison(row);
          };
      if (!holds) {
        return false;
      }
    }
    return true;
  }

  /** Throws {@link IllegalArgumentException} if the operation tests or sets a dropped column. */
  public void checkNoDroppedColumn() {
    if (!schema.hasDroppedColumns()) {
      return;
    }
    for (conditions.wrap(getArray(), conditionsOffset, conditionsLength);
        conditions.hasRemaining(); ) {
      int start = conditions.getPosition();
      validateCondition(conditions);
      if (getArray()[start] == OperationWriter.IF_COLUMN) {
        checkNotDropped(schema.resolveReference(Bytes.getVarInt(getArray(), start + 1)));
      }
    }
    if (kind == OperationWriter.UPDATE) {
      for (int index = 0; index < assignmentCount; index++) {
        checkNotDropped(assignedColumns[index]);
      }
    } else if (kind == OperationWriter.UPSERT) {
      int slotCount = Bytes.getVarInt(getArray(), valueOffset);
      int nullsOffset = valueOffset + Bytes.getVarIntLength(slotCount);
      for (int slot = 0; slot < slotCount; slot++) {
        if (!Bytes.getBit(getArray(), nullsOffset, slot)) {
          checkNotDropped(schema.getValueColumn(slot));
        }
      }
    }
  }

  private void checkNotDropped(int column) {
    checkArgument(
        !schema.isDropped(column), "column '%s' was dropped", schema.getColumn(column).name());
  }

  private boolean testComparison(RowReader row) {
    int column = readColumn(conditions);
    Comparison.Operator operator = Comparison.Operator.fromCode(conditions.readByte());
    int cellOffset = conditions.getPosition();
    if (operator.hasOperand()) {
      conditions.skip(schema.skipCell(column, getArray(), cellOffset) - cellOffset);
    }
    return operator.test(row, column, getArray(), cellOffset);
  }

  private void validateCondition(ByteReader input) {
    int conditionKind = input.readByte();
    switch (conditionKind) {
      case OperationWriter.IF_EXISTS, OperationWriter.IF_ABSENT -> {}
      case OperationWriter.IF_VERSION -> input.readVarLong();
      case OperationWriter.IF_COLUMN -> {
        int column = readColumn(input);
        if (Comparison.Operator.fromCode(input.readByte()).hasOperand()) {
          Cells.checkComparable(schema.getColumn(column));
          Cells.validate(schema.getColumn(column), input);
        }
      }
      default -> throw new MalformedDataException("unknown condition kind " + conditionKind);
    }
  }

  private void readAssignments() {
    while (assignmentCount > 0) {
      actions[assignedColumns[--assignmentCount]] = KEEP;
    }
    boolean isSorted = true;
    for (int remaining = input.readCount(); remaining > 0; remaining--) {
      int index = readColumn(input);
      Column column = schema.getColumn(index);
      int action = input.readByte();
      checkArgument(!schema.isKeyColumn(index), "key column '%s' cannot be updated", column.name());
      checkArgument(actions[index] == KEEP, "column '%s' is assigned twice", column.name());
      checkArgument(
          action >= OperationWriter.SET && action <= OperationWriter.MIN,
          "unknown action %s",
          action);
      checkArgument(
          action != OperationWriter.ADD || column.type().isNumeric(),
          "column '%s' has type %s and cannot be incremented",
          column.name(),
          column.type());
      if (action == OperationWriter.MAX || action == OperationWriter.MIN) {
        Cells.checkComparable(column);
      }
      actions[index] = (byte) action;
      isSorted &= assignmentCount == 0 || assignedColumns[assignmentCount - 1] < index;
      assignedColumns[assignmentCount++] = index;
      operandOffsets[index] = input.getPosition();
      if (action != OperationWriter.SET_NULL) {
        Cells.validate(column, input);
      }
      operandLengths[index] = input.getPosition() - operandOffsets[index];
    }
    if (!isSorted) {
      Arrays.sort(assignedColumns, 0, assignmentCount);
    }
  }

  private int readColumn(ByteReader input) {
    int reference = readReference(schema, input);
    return converter == null ? reference : schema.resolveReference(reference);
  }

  static int readReference(Schema schema, ByteReader input) {
    int column = input.readVarInt();
    checkArgument(
        column < schema.getColumnCount(),
        "unknown column id %s; the table has %s columns",
        column,
        schema.getColumnCount());
    return column;
  }
}
