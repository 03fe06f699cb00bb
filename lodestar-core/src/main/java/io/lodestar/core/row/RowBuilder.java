package io.lodestar.core.row;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.bytes.Bytes;
import io.lodestar.core.schema.DataType;
import io.lodestar.core.schema.Limits;
import io.lodestar.core.schema.Schema;
import io.lodestar.core.schema.SchemaMismatchException;
import java.util.Arrays;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A reusable set of column assignments, which it encodes as a key and a value (see {@link
 * RowReader}). A column is unassigned, null or a cell. Every method throws {@link
 * IllegalArgumentException}, naming the column, on a value that the column cannot hold.
 */
public final class RowBuilder {
  private static final int UNASSIGNED = -2;
  private static final int NULL = -1;

  private final Schema schema;
  private final ByteWriter cells = new ByteWriter();
  private final int[] starts;
  private final int[] ends;

  public RowBuilder(Schema schema) {
    this.schema = schema;
    starts = new int[schema.getColumnCount()];
    ends = new int[schema.getColumnCount()];
    Arrays.fill(starts, UNASSIGNED);
  }

  public Schema getSchema() {
    return schema;
  }

  /** Unassigns every column. */
  @CanIgnoreReturnValue
  public RowBuilder clear() {
    cells.clear();
    Arrays.fill(starts, UNASSIGNED);
    return this;
  }

  @CanIgnoreReturnValue
  public RowBuilder set(String columnName, @Nullable Object value) {
    return set(schema.getColumnIndex(columnName), value);
  }

  /** Assigns null, or an object that {@link Values#convert} accepts. */
  @CanIgnoreReturnValue
  public RowBuilder set(int column, @Nullable Object value) {
    if (value == null) {
      checkNullable(column);
      starts[column] = NULL;
      return this;
    }
    int start = cells.getLength();
    Cells.write(
        schema.getColumn(column),
        schema.isKeyColumn(column) ? normalizeKey(column, value) : value,
        cells);
    return finishCell(column, start);
  }

  /**
   * Assigns an INT, a BIGINT, an epoch day, epoch microseconds, or an unscaled DECIMAL with p ≤ 18.
   */
  @CanIgnoreReturnValue
  public RowBuilder setLong(int column, long value) {
    DataType type = schema.getType(column);
    if (!TypeCodec.of(type).holdsLong(type, value)) {
      throw new IllegalArgumentException(
          "column '" + getName(column) + "' has type " + type + " and cannot hold " + value);
    }
    int start = cells.getLength();
    if (schema.getWidth(column) == Integer.BYTES) {
      cells.writeInt((int) value);
    } else {
      cells.writeLong(value);
    }
    return finishCell(column, start);
  }

  /** Assigns BYTES, or the UTF-8 of a STRING, which the server validates. */
  @CanIgnoreReturnValue
  public RowBuilder setBytes(int column, byte[] source, int offset, int length) {
    checkArgument(
        schema.getWidth(column) == DataType.VARIABLE_WIDTH && !schema.getType(column).isNested(),
        "column '%s' has type %s and cannot hold bytes",
        getName(column),
        schema.getType(column));
    int start = cells.getLength();
    cells.writeSizedBytes(source, offset, length);
    return finishCell(column, start);
  }

  /** Assigns a cell that is already encoded for {@code column}. */
  @CanIgnoreReturnValue
  public RowBuilder setCell(int column, byte[] source, int offset, int length) {
    int start = cells.getLength();
    cells.writeBytes(source, offset, length);
    return finishCell(column, start);
  }

  /** Returns whether {@code column} was assigned a value or null. */
  public boolean isAssigned(int column) {
    return starts[column] != UNASSIGNED;
  }

  /** Returns whether {@code column} is null or unassigned. */
  public boolean isNull(int column) {
    return starts[column] < 0;
  }

  /** Appends the encoded cell of a non-null column. */
  public void copyCell(int column, ByteWriter output) {
    output.writeBytes(cells.getArray(), starts[column], ends[column] - starts[column]);
  }

  /**
   * Returns the encoded length of the first {@code slotCount} key columns, which must be assigned.
   */
  public int getKeyLength(int slotCount) {
    int length = 0;
    for (int slot = 0; slot < slotCount; slot++) {
      int column = schema.getKeyColumn(slot);
      if (isNull(column)) {
        throw new IllegalArgumentException("key column '" + getName(column) + "' is missing");
      }
      length += ends[column] - starts[column];
    }
    checkArgument(
        length <= Limits.MAX_KEY_BYTES,
        "the key has %s bytes; the limit is %s",
        length,
        Limits.MAX_KEY_BYTES);
    return length;
  }

  public void writeKey(ByteWriter output) {
    writeKeyPrefix(schema.getKeyColumnCount(), output);
  }

  public void writeBucketKey(ByteWriter output) {
    writeKeyPrefix(schema.getBucketKeyColumnCount(), output);
  }

  /** Appends the value, in which unassigned columns are null. */
  public void writeValue(ByteWriter output) {
    int slotCount = schema.getValueColumnCount();
    output.writeVarInt(slotCount);
    int bitmapOffset = output.writeZeros(Bytes.getBitmapLength(slotCount));
    for (int slot = 0; slot < slotCount; slot++) {
      int column = schema.getValueColumn(slot);
      if (isNull(column)) {
        checkNullable(column);
        Bytes.setBit(output.getArray(), bitmapOffset, slot);
      } else {
        copyCell(column, output);
      }
    }
  }

  /** Returns the encoded length of the key and the value, in which unassigned columns are null. */
  public int getRowLength() {
    int slotCount = schema.getValueColumnCount();
    int length = Bytes.getVarIntLength(slotCount) + Bytes.getBitmapLength(slotCount);
    for (int column = 0; column < schema.getColumnCount(); column++) {
      length += isNull(column) ? 0 : ends[column] - starts[column];
    }
    return length;
  }

  public byte[] toKey() {
    return encode(this::writeKey);
  }

  public byte[] toBucketKey() {
    return encode(this::writeBucketKey);
  }

  public byte[] toValue() {
    return encode(this::writeValue);
  }

  private byte[] encode(Consumer<ByteWriter> encoder) {
    ByteWriter output = new ByteWriter(cells.getLength() + 16);
    encoder.accept(output);
    return output.toByteArray();
  }

  private void writeKeyPrefix(int slotCount, ByteWriter output) {
    int unused = getKeyLength(slotCount);
    for (int slot = 0; slot < slotCount; slot++) {
      copyCell(schema.getKeyColumn(slot), output);
    }
  }

  private RowBuilder finishCell(int column, int start) {
    starts[column] = start;
    ends[column] = cells.getLength();
    return this;
  }

  private Object normalizeKey(int column, Object value) {
    return TypeCodec.of(schema.getType(column)).normalizeKey(schema.getColumn(column), value);
  }

  private void checkNullable(int column) {
    if (!schema.getColumn(column).nullable()) {
      String message = describeNullViolation(schema, column);
      throw schema.isKeyColumn(column)
          ? new IllegalArgumentException(message)
          : new SchemaMismatchException(message, null);
    }
  }

  /** Returns the message for a null in a key or {@code NOT NULL} column. */
  public static String describeNullViolation(Schema schema, int column) {
    String name = schema.getColumn(column).name();
    return schema.isKeyColumn(column)
        ? "key column '" + name + "' cannot be null"
        : "column '" + name + "' is NOT NULL and has no value";
  }

  private String getName(int column) {
    return schema.getColumn(column).name();
  }
}
