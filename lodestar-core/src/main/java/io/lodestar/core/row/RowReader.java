package io.lodestar.core.row;

import static java.util.Objects.requireNonNull;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.bytes.Bytes;
import io.lodestar.core.schema.DataType;
import io.lodestar.core.schema.Schema;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A reusable view of one valid encoded row.
 *
 * <pre>
 * key    the primary-key cells, in primary-key order
 * value  varint slotCount, a bitmap of the null slots, the cells of the other slots
 * </pre>
 *
 * Columns beyond {@code slotCount} were added later, and are null. A row from before a widening is
 * read with the widened type. The typed getters do not check the column's type, and must not be
 * called on a null column. Those of a type that was widened still read the values that fit it, and
 * throw {@link ArithmeticException} for others.
 */
public final class RowReader {
  /** The copy of a row from before a widening, with the current types. */
  private static final class WidenedRow {
    final RowConverter converter;
    final ByteWriter buffer = new ByteWriter();
    byte[] source = EMPTY;

    WidenedRow(Schema schema) {
      converter = new RowConverter(schema);
    }
  }

  private static final int MAX_IDLE_BUFFER_BYTES = 16 << 10;
  private static final int NULL = -1;
  private static final byte[] EMPTY = new byte[0];

  private final Schema schema;
  private final int[] starts;
  private final int[] ends;
  private final int minCurrentSlotCount;
  private @Nullable WidenedRow widenedRow;
  private byte[] keyArray = EMPTY;
  private byte[] valueArray = EMPTY;

  /** Creates a reader in which every column is null. */
  public RowReader(Schema schema) {
    this.schema = schema;
    minCurrentSlotCount = schema.getMinCurrentSlotCount();
    starts = new int[schema.getColumnCount()];
    ends = new int[schema.getColumnCount()];
    Arrays.fill(starts, NULL);
  }

  public Schema getSchema() {
    return schema;
  }

  @CanIgnoreReturnValue
  public RowReader wrap(byte[] key, byte[] value) {
    wrapKey(key, 0, key.length);
    wrapValue(value, 0);
    return this;
  }

  /** Locates the key columns. Those beyond {@code length}, as in a bucket key, are null. */
  public void wrapKey(byte[] array, int offset, int length) {
    keyArray = array;
    int position = offset;
    for (int slot = 0; slot < schema.getKeyColumnCount(); slot++) {
      position =
          locateCell(schema.getKeyColumn(slot), array, position, position >= offset + length);
    }
  }

  /** Locates the cells of a projected key. The other key columns are null. */
  public void wrapProjectedKey(byte[] array, int offset, Projection projection) {
    keyArray = array;
    int position = offset;
    for (int slot = 0; slot < schema.getKeyColumnCount(); slot++) {
      int column = schema.getKeyColumn(slot);
      position = locateCell(column, array, position, !projection.contains(column));
    }
  }

  /**
   * Locates the value columns. Columns that are newer than this reader's schema are ignored, but
   * the schema must have every widening that the value has.
   */
  public void wrapValue(byte[] array, int offset) {
    int slotCount = Bytes.getVarInt(array, offset);
    if (slotCount < minCurrentSlotCount) {
      array = widenValue(array, offset);
      offset = 0;
      slotCount = schema.getValueColumnCount();
    }
    valueArray = array;
    int bitmapOffset = offset + Bytes.getVarIntLength(slotCount);
    int position = bitmapOffset + Bytes.getBitmapLength(slotCount);
    for (int slot = 0; slot < schema.getValueColumnCount(); slot++) {
      position =
          locateCell(
              schema.getValueColumn(slot),
              array,
              position,
              slot >= slotCount || Bytes.getBit(array, bitmapOffset, slot));
    }
  }

  /** Drops the references to the arrays. The row must be wrapped again before it is read. */
  public void releaseArrays() {
    keyArray = EMPTY;
    valueArray = EMPTY;
    if (widenedRow != null) {
      widenedRow.source = EMPTY;
      widenedRow.buffer.clearAndTrim(MAX_IDLE_BUFFER_BYTES);
    }
  }

  /**
   * Turns the wrapped after-image into the before-image, given the undo section of an update in the
   * same array. See {@link io.lodestar.core.change.ChangeReader}.
   */
  public void applyUndo(int undoOffset, int slotCount) {
    if (slotCount < minCurrentSlotCount) {
      undoOffset = widenUndo(undoOffset, slotCount);
      slotCount = schema.getValueColumnCount();
    }
    int nullsOffset = undoOffset + Bytes.getBitmapLength(slotCount);
    int position = nullsOffset + Bytes.getBitmapLength(slotCount);
    for (int slot = 0; slot < Math.min(slotCount, schema.getValueColumnCount()); slot++) {
      if (Bytes.getBit(valueArray, undoOffset, slot)) {
        position =
            locateCell(
                schema.getValueColumn(slot),
                valueArray,
                position,
                Bytes.getBit(valueArray, nullsOffset, slot));
      }
    }
  }

  /** Makes {@link #setCell} refer to {@code array}, for a row whose cells are not adjacent. */
  public void wrapCells(byte[] array) {
    keyArray = array;
    valueArray = array;
  }

  /** Locates one cell, or makes it null, and returns the position that follows it. */
  @CanIgnoreReturnValue
  public int setCell(int column, int position, boolean isNull) {
    return locateCell(column, valueArray, position, isNull);
  }

  public boolean isNull(int column) {
    return starts[column] == NULL;
  }

  /** Returns the array that holds the cell of {@code column}. */
  public byte[] getArray(int column) {
    return schema.isKeyColumn(column) ? keyArray : valueArray;
  }

  /** Returns the start of the cell, which includes the length prefix of a string or bytes. */
  public int getCellOffset(int column) {
    return starts[column];
  }

  public int getCellLength(int column) {
    return ends[column] - starts[column];
  }

  /** Returns the total length of the non-null cells. */
  public int sumCellLengths() {
    int length = 0;
    for (int column = 0; column < starts.length; column++) {
      length += isNull(column) ? 0 : getCellLength(column);
    }
    return length;
  }

  /** Returns the start of the content of a string or bytes cell. */
  public int getContentOffset(int column) {
    return ends[column] - getContentLength(column);
  }

  public int getContentLength(int column) {
    return Bytes.getVarInt(getArray(column), starts[column]);
  }

  public boolean getBoolean(int column) {
    return getArray(column)[starts[column]] != 0;
  }

  /** Reads an INT, or the epoch day of a DATE. */
  public int getInt(int column) {
    return getCellLength(column) == Integer.BYTES
        ? Bytes.getInt(getArray(column), starts[column])
        : Bytes.getInt(narrowCell(column, DataType.INT), 0);
  }

  /** Reads a BIGINT, the microseconds of a TIMESTAMP, or an unscaled DECIMAL with p ≤ 18. */
  public long getLong(int column) {
    return getCellLength(column) == Long.BYTES
        ? Bytes.getLong(getArray(column), starts[column])
        : Bytes.getLong(
            narrowCell(
                column,
                DataType.ofDecimal(
                    DataType.MAX_COMPACT_PRECISION,
                    Math.min(DataType.MAX_COMPACT_PRECISION, schema.getType(column).scale()))),
            0);
  }

  public float getFloat(int column) {
    return getCellLength(column) == Float.BYTES
        ? Cells.getFloat(getArray(column), starts[column])
        : Cells.getFloat(narrowCell(column, DataType.FLOAT), 0);
  }

  public double getDouble(int column) {
    return Cells.getDouble(getArray(column), starts[column]);
  }

  public String getString(int column) {
    return new String(
        getArray(column),
        getContentOffset(column),
        getContentLength(column),
        StandardCharsets.UTF_8);
  }

  /** Decodes any column to the class that {@link Values} names for its type. */
  public @Nullable Object getObject(int column) {
    return isNull(column)
        ? null
        : Cells.read(schema.getType(column), getArray(column), starts[column]);
  }

  /** Appends the encoded cell of a non-null column. */
  public void copyCell(int column, ByteWriter output) {
    output.writeBytes(getArray(column), starts[column], getCellLength(column));
  }

  /**
   * Returns whether {@code column} is null in both rows, or is the very same cell, as a column that
   * an update did not change is in its two images. It compares no bytes.
   */
  @SuppressWarnings("ReferenceEquality")
  public boolean sharesCell(int column, RowReader other) {
    return starts[column] == other.starts[column]
        && (isNull(column) || getArray(column) == other.getArray(column));
  }

  /** Returns whether {@code column} is null in both rows, or has the same bytes in both. */
  public boolean hasSameCell(int column, RowReader other) {
    if (isNull(column) || other.isNull(column)) {
      return isNull(column) == other.isNull(column);
    }
    return Arrays.equals(
        getArray(column),
        starts[column],
        ends[column],
        other.getArray(column),
        other.starts[column],
        other.ends[column]);
  }

  private byte[] widenValue(byte[] array, int offset) {
    if (widenedRow == null) {
      widenedRow = new WidenedRow(schema);
    }
    widenedRow.source = array;
    widenedRow.buffer.clear();
    widenedRow.converter.convertValue(
        array, offset, schema.getValueColumnCount(), widenedRow.buffer);
    return widenedRow.buffer.getArray();
  }

  /** Returns the offset of the converted section, which follows the converted value. */
  private int widenUndo(int undoOffset, int slotCount) {
    WidenedRow row = requireNonNull(widenedRow);
    int newOffset = row.buffer.getLength();
    row.converter.convertUndo(
        row.source, undoOffset, slotCount, schema.getValueColumnCount(), row.buffer);
    valueArray = row.buffer.getArray();
    return newOffset;
  }

  private byte[] narrowCell(int column, DataType type) {
    var cell = new ByteWriter(Long.BYTES);
    if (!type.widensTo(schema.getType(column))
        || !Cells.convert(schema.getType(column), getArray(column), starts[column], type, cell)) {
      throw new ArithmeticException(
          "column '%s' has type %s, and its value %s cannot be read as %s"
              .formatted(
                  schema.getColumn(column).name(),
                  schema.getType(column),
                  getObject(column),
                  type));
    }
    return cell.getArray();
  }

  private int locateCell(int column, byte[] array, int position, boolean isNull) {
    if (isNull) {
      starts[column] = NULL;
      return position;
    }
    starts[column] = position;
    int end = schema.skipCell(column, array, position);
    ends[column] = end;
    return end;
  }
}
