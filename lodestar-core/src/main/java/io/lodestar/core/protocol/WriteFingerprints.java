package io.lodestar.core.protocol;

import com.google.common.hash.Hashing;
import io.lodestar.core.bytes.ByteReader;
import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.bytes.Bytes;
import io.lodestar.core.row.Cells;
import io.lodestar.core.row.RowReader;
import io.lodestar.core.row.Values;
import io.lodestar.core.schema.Column;
import io.lodestar.core.schema.DataType;
import io.lodestar.core.schema.Schema;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Tells the repetition of a write from another write that reuses its idempotency key. */
public final class WriteFingerprints {
  /** The fingerprint of a session that has no idempotency key. */
  public static final long NONE = 0;

  private WriteFingerprints() {}

  /**
   * Returns a positive, even hash of an encoded write. It depends neither on the order of the
   * conditions nor on a schema change between two attempts: a name is hashed as the first column
   * that had it, and a value with that column's first type.
   */
  public static long computeFingerprint(Schema schema, byte[] write) {
    return RepetitionProbes.isProbe(write, 0, write.length)
        ? RepetitionProbes.getFingerprint(write)
        : (hashWrite(schema, write) & ~1L) | 2;
  }

  private static long hashWrite(Schema schema, byte[] write) {
    var output = new ByteWriter(write.length + 64);
    var operation = new OperationReader(schema);
    int count = operation.wrap(write, 0, write.length);
    if (write[0] == OperationWriter.BATCH) {
      OperationWriter.writeBatchHeader(output, count);
    }
    while (operation.next()) {
      output.writeByte(operation.getKind());
      output.writeSizedBytes(
          operation.getArray(), operation.getKeyOffset(), operation.getKeyLength());
      List<byte[]> conditions = operation.listConditions();
      conditions.replaceAll(condition -> normalizeCondition(schema, condition));
      conditions.sort(Arrays::compare);
      output.writeVarInt(conditions.size());
      conditions.forEach(output::writeBytes);
      if (operation.getKind() == OperationWriter.UPSERT) {
        writeValue(schema, operation, output);
      } else if (operation.getKind() == OperationWriter.UPDATE) {
        writeAssignments(schema, operation, output);
      }
    }
    return Hashing.sha256().hashBytes(output.getArray(), 0, output.getLength()).asLong() >>> 1;
  }

  private static byte[] normalizeCondition(Schema schema, byte[] condition) {
    var input = new ByteReader(condition);
    if (input.readByte() != OperationWriter.IF_COLUMN) {
      return condition;
    }
    int column = schema.resolveReference(input.readVarInt());
    var output = new ByteWriter();
    output.writeByte(OperationWriter.IF_COLUMN);
    output.writeVarInt(schema.getFirstNameHolder(column));
    output.writeByte(input.readByte());
    if (input.hasRemaining()) {
      writeCell(schema, column, condition, input.getPosition(), output);
    }
    return output.toByteArray();
  }

  /** Writes only the slots that are not null. */
  private static void writeValue(Schema schema, OperationReader operation, ByteWriter output) {
    var row = new RowReader(schema);
    row.wrapValue(operation.getArray(), operation.getValueOffset());
    var cells = new ByteWriter(operation.getValueLength());
    for (int column :
        sortColumns(
            schema,
            IntStream.range(0, schema.getColumnCount()).filter(index -> !row.isNull(index)))) {
      output.writeInt(schema.getValueSlot(schema.getFirstNameHolder(column)));
      writeCell(schema, column, row.getArray(column), row.getCellOffset(column), cells);
    }
    output.writeInt(~cells.getLength());
    output.writeBytes(cells);
  }

  private static void writeAssignments(
      Schema schema, OperationReader operation, ByteWriter output) {
    output.writeVarInt(operation.getAssignmentCount());
    for (int column :
        sortColumns(
            schema,
            IntStream.range(0, operation.getAssignmentCount()).map(operation::getAssignedColumn))) {
      output.writeVarInt(schema.getFirstNameHolder(column));
      output.writeByte(operation.getAction(column));
      if (operation.getOperandLength(column) > 0) {
        writeCell(schema, column, operation.getArray(), operation.getOperandOffset(column), output);
      }
    }
  }

  private static int[] sortColumns(Schema schema, IntStream ascendingColumns) {
    if (!schema.isAltered()) {
      return ascendingColumns.toArray();
    }
    return ascendingColumns
        .boxed()
        .sorted(
            Comparator.comparingInt(schema::getFirstNameHolder)
                .thenComparing(column -> schema.getColumn(column).name()))
        .mapToInt(Integer::intValue)
        .toArray();
  }

  private static void writeCell(
      Schema schema, int column, byte[] array, int offset, ByteWriter output) {
    DataType type = schema.getType(column);
    DataType firstType = schema.getTypeAt(schema.getFirstNameHolder(column), 0);
    if (firstType.equals(DataType.FLOAT) && type.equals(DataType.DOUBLE)) {
      // An attempt from before the widening has rounded the number.
      output.writeInt(
          Float.floatToIntBits((float) Double.longBitsToDouble(Bytes.getLong(array, offset))));
    } else if (!(firstType.widensTo(type) || type.widensTo(firstType))
        || !Cells.convert(type, array, offset, firstType, output)) {
      int length = Cells.getLength(type, array, offset);
      byte[] firstCell =
          type.equals(firstType) ? null : findEqualCell(type, array, offset, firstType);
      if (firstCell == null) {
        output.writeBytes(array, offset, length);
      } else {
        output.writeBytes(firstCell);
      }
    }
  }

  /**
   * Returns the cell of {@code firstType} that a caller gets for the same value, or null unless
   * that converts back exactly. A name can pass to a column of any type.
   */
  private static byte @Nullable [] findEqualCell(
      DataType type, byte[] array, int offset, DataType firstType) {
    try {
      byte[] firstCell = encodeValue(Cells.read(type, array, offset), firstType);
      byte[] cell = encodeValue(Cells.read(firstType, firstCell, 0), type);
      int endOffset = offset + Cells.getLength(type, array, offset);
      return Arrays.equals(cell, 0, cell.length, array, offset, endOffset) ? firstCell : null;
    } catch (IllegalArgumentException e) {
      return null;
    }
  }

  /** In JSON, one text can be a string, a date, a UUID or the like. */
  private static byte[] encodeValue(Object value, DataType type) {
    var column = new Column("value", type, /* nullable= */ true);
    boolean isText = !(value instanceof Number) && !type.isNested();
    var cell = new ByteWriter();
    Cells.write(column, isText ? Values.parse(column, Values.format(value)) : value, cell);
    return cell.toByteArray();
  }
}
