package io.lodestar.core.protocol;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.bytes.Bytes;
import io.lodestar.core.row.Cells;
import io.lodestar.core.row.Comparison;
import io.lodestar.core.row.Condition;
import io.lodestar.core.row.RowBuilder;
import io.lodestar.core.schema.Limits;
import io.lodestar.core.schema.Schema;
import io.lodestar.core.schema.SchemaMismatchException;
import java.util.List;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Encodes write operations.
 *
 * <pre>
 * operation   byte kind, varint keyLength, key, varint conditionCount, conditions, body
 *   UPSERT    body: varint valueLength, value
 *   UPDATE    body: varint count, assignments in ascending column order
 *   DELETE    no body
 * batch       byte BATCH, varint count, operations
 * assignment  varint column, byte action, cell (none for SET_NULL)
 * condition   byte IF_EXISTS | byte IF_ABSENT | byte IF_VERSION, varlong version
 *             | byte IF_COLUMN, varint column, byte operator, cell (none for the null tests)
 * </pre>
 *
 * A column is written as its {@linkplain Schema#getReference reference}, and a value has its slot
 * count, so every later version of the schema can decode an operation.
 *
 * <p>Every method throws {@link IllegalArgumentException} on invalid input, and may then leave part
 * of an operation in {@code output}.
 */
public final class OperationWriter {
  public static final int UPSERT = 1;
  public static final int UPDATE = 2;
  public static final int DELETE = 3;
  public static final int BATCH = 4;

  public static final int SET = 1;
  public static final int SET_NULL = 2;
  public static final int ADD = 3;
  public static final int MAX = 4;
  public static final int MIN = 5;

  public static final int IF_EXISTS = 1;
  public static final int IF_ABSENT = 2;
  public static final int IF_VERSION = 3;
  public static final int IF_COLUMN = 4;

  private OperationWriter() {}

  /** Replaces the whole row. Unassigned columns become null. */
  public static void writeUpsert(
      ByteWriter output, RowBuilder row, List<? extends Condition> conditions) {
    int keyLength = writeHeader(output, UPSERT, row, conditions);
    int lengthOffset = output.reserve(1);
    row.writeValue(output);
    checkRowLength(keyLength + output.getLength() - lengthOffset - 1);
    output.finishSizedSection(lengthOffset);
  }

  /**
   * Sets the value columns that are assigned in {@code row}, and adds those assigned in {@code
   * increments}.
   */
  public static void writeUpdate(
      ByteWriter output,
      RowBuilder row,
      @Nullable RowBuilder increments,
      List<? extends Condition> conditions) {
    writeAssignments(output, row, increments, column -> ADD, conditions);
  }

  /** Sets the value columns that are assigned in {@code row}, and applies {@code operands}. */
  public static void writeUpdateWithOperands(
      ByteWriter output,
      RowBuilder row,
      UpdateOperands operands,
      List<? extends Condition> conditions) {
    writeAssignments(output, row, operands.getValues(), operands::getAction, conditions);
  }

  private static void writeAssignments(
      ByteWriter output,
      RowBuilder row,
      @Nullable RowBuilder operands,
      IntUnaryOperator actionByColumn,
      List<? extends Condition> conditions) {
    Schema schema = row.getSchema();
    int start = output.getLength();
    writeHeader(output, UPDATE, row, conditions);
    int count = 0;
    for (int column = 0; column < schema.getColumnCount(); column++) {
      if (operands != null && operands.isAssigned(column)) {
        if (actionByColumn.applyAsInt(column) == ADD) {
          checkIncrement(row, operands, column);
        }
        checkArgument(
            !row.isAssigned(column),
            "column '%s' is assigned twice",
            schema.getColumn(column).name());
        count++;
      } else if (row.isAssigned(column) && !schema.isKeyColumn(column)) {
        count++;
      }
    }
    output.writeVarInt(count);
    for (int slot = 0; slot < schema.getValueColumnCount(); slot++) {
      int column = schema.getValueColumn(slot);
      if (operands != null && operands.isAssigned(column)) {
        writeAssignment(output, column, actionByColumn.applyAsInt(column), operands);
      } else if (row.isAssigned(column)) {
        writeAssignment(output, column, row.isNull(column) ? SET_NULL : SET, row);
      }
    }
    checkOperationLength(output.getLength() - start);
  }

  public static void writeDelete(
      ByteWriter output, RowBuilder key, List<? extends Condition> conditions) {
    writeHeader(output, DELETE, key, conditions);
  }

  /** Starts an atomic batch. Exactly {@code count} operations on one bucket key must follow. */
  public static void writeBatchHeader(ByteWriter output, int count) {
    checkBatchSize(count);
    output.writeByte(BATCH);
    output.writeVarInt(count);
  }

  /**
   * Returns the hash of the bucket key of a valid operation, or of the first operation of a batch.
   */
  public static long hashBucketKey(Schema schema, byte[] operation, int offset) {
    if (operation[offset] == BATCH) {
      offset += 1 + Bytes.getVarIntLength(Bytes.getVarInt(operation, offset + 1));
    }
    return schema.hashBucketKey(
        operation,
        Cells.getContentOffset(operation, offset + 1),
        Bytes.getVarInt(operation, offset + 1));
  }

  public static void checkBatchSize(int count) {
    checkArgument(
        count >= 1 && count <= Limits.MAX_BATCH_OPERATION_COUNT,
        "the batch has %s operations; expected 1 to %s",
        count,
        Limits.MAX_BATCH_OPERATION_COUNT);
  }

  public static void checkRowLength(int byteCount) {
    checkArgument(
        byteCount <= Limits.MAX_ROW_BYTES,
        "the row is too large: it has %s bytes, and the limit is %s",
        byteCount,
        Limits.MAX_ROW_BYTES);
  }

  public static void checkOperationLength(int byteCount) {
    checkArgument(
        byteCount <= Limits.MAX_OPERATION_BYTES,
        "the write is too large: it has %s bytes, and the limit is %s",
        byteCount,
        Limits.MAX_OPERATION_BYTES);
  }

  @CanIgnoreReturnValue
  private static int writeHeader(
      ByteWriter output, int kind, RowBuilder row, List<? extends Condition> conditions) {
    int keyLength = row.getKeyLength(row.getSchema().getKeyColumnCount());
    output.writeByte(kind);
    output.writeVarInt(keyLength);
    row.writeKey(output);
    output.writeVarInt(conditions.size());
    for (int index = 0; index < conditions.size(); index++) {
      writeCondition(output, row.getSchema(), conditions.get(index));
    }
    return keyLength;
  }

  private static void writeCondition(ByteWriter output, Schema schema, Condition condition) {
    if (condition instanceof Condition.Existence existence) {
      output.writeByte(existence.exists() ? IF_EXISTS : IF_ABSENT);
    } else if (condition instanceof Condition.VersionEquals versionEquals) {
      output.writeByte(IF_VERSION);
      output.writeVarLong(versionEquals.version());
    } else {
      Comparison comparison = (Comparison) condition;
      output.writeByte(IF_COLUMN);
      output.writeVarInt(schema.getReference(comparison.column()));
      output.writeByte(comparison.operator().getCode());
      output.writeBytes(comparison.cell());
    }
  }

  private static void writeAssignment(
      ByteWriter output, int column, int action, RowBuilder source) {
    output.writeVarInt(source.getSchema().getReference(column));
    output.writeByte(action);
    if (action != SET_NULL) {
      source.copyCell(column, output);
    }
  }

  private static void checkIncrement(RowBuilder row, RowBuilder increments, int column) {
    Schema schema = row.getSchema();
    String name = schema.getColumn(column).name();
    checkArgument(!schema.isKeyColumn(column), "key column '%s' cannot be incremented", name);
    if (!schema.getType(column).isNumeric()) {
      throw new SchemaMismatchException(
          "column '%s' has type %s and cannot be incremented"
              .formatted(name, schema.getType(column)),
          null);
    }
    checkArgument(!increments.isNull(column), "the increment of column '%s' is null", name);
    checkArgument(!row.isAssigned(column), "column '%s' is both set and incremented", name);
  }
}
