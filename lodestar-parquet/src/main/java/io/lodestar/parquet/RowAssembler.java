package io.lodestar.parquet;

import io.lodestar.core.bytes.Bytes;
import io.lodestar.core.row.Projection;
import io.lodestar.core.schema.Schema;
import io.lodestar.parquet.column.ColumnVector;
import java.io.IOException;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * Encodes a {@link Projection} of the rows of a page as keys, values and undo sections, in the
 * schema of their file.
 */
final class RowAssembler {
  private final FileLayout layout;
  private final int slotCount;
  private final int bitmapLength;
  private final int[] keyColumns;

  /** The projected value slots. */
  private final int[] slots;

  /** The null bitmap of a row whose projected columns all have a value. */
  private final byte[] excludedSlots;

  private final ColumnVector[] keys;
  private final ColumnVector[] values;

  /** Indexed by slot, unlike {@link #values}. */
  private final ColumnVector[] oldValues;

  private int maxRowLength;

  RowAssembler(FileLayout layout, Projection projection) {
    this.layout = layout;
    Schema schema = layout.getSchema();
    slotCount = schema.getValueColumnCount();
    bitmapLength = Bytes.getBitmapLength(slotCount);
    excludedSlots = new byte[bitmapLength];
    for (int slot = 0; slot < slotCount; slot++) {
      if (!projection.contains(schema.getValueColumn(slot))) {
        Bytes.setBit(excludedSlots, 0, slot);
      }
    }
    slots = projection.listValueSlots(schema);
    keyColumns = projection.listKeyColumns(schema);
    keys = new ColumnVector[keyColumns.length];
    values = new ColumnVector[slots.length];
    oldValues = new ColumnVector[slotCount];
  }

  boolean hasValueColumns() {
    return slots.length > 0;
  }

  /** Adds the fields that {@link #loadRows} reads. */
  void addRowFields(BitSet fields) {
    for (int slot = 0; slot < keys.length; slot++) {
      fields.set(getKeyField(slot));
    }
    for (int slot : slots) {
      fields.set(getValueField(slot));
    }
  }

  /** Adds the fields that {@link #loadOldValues} reads. */
  void addOldValueFields(BitSet fields) {
    for (int slot : slots) {
      fields.set(layout.getOldValueField(slot));
    }
  }

  /**
   * Returns the bytes that the key, value and undo section of any loaded row need, padding
   * included.
   */
  int getMaxRowLength() {
    return maxRowLength;
  }

  void loadRows(PageScanner scanner) throws IOException {
    maxRowLength = Bytes.getVarIntLength(slotCount) + 3 * bitmapLength + ColumnVector.PADDING;
    for (int slot = 0; slot < keys.length; slot++) {
      keys[slot] = loadField(scanner, getKeyField(slot));
    }
    for (int index = 0; index < slots.length; index++) {
      values[index] = loadField(scanner, getValueField(slots[index]));
    }
  }

  void loadOldValues(PageScanner scanner) throws IOException {
    for (int slot : slots) {
      oldValues[slot] = loadField(scanner, layout.getOldValueField(slot));
    }
  }

  /** Writes at {@code position} and returns the end, as do the two methods below. */
  int writeKey(int row, byte[] target, int position) {
    for (ColumnVector key : keys) {
      position = key.copyCell(row, target, position);
    }
    return position;
  }

  int writeValue(int row, byte[] target, int position) {
    int nullsOffset = Bytes.putVarLong(target, position, slotCount);
    for (int index = 0; index < bitmapLength; index++) {
      target[nullsOffset + index] = excludedSlots[index];
    }
    position = nullsOffset + bitmapLength;
    for (int index = 0; index < values.length; index++) {
      ColumnVector column = values[index];
      if (column.isNull(row)) {
        Bytes.setBit(target, nullsOffset, slots[index]);
      } else {
        position = column.copyCell(row, target, position);
      }
    }
    return position;
  }

  /**
   * Writes the undo section of an update. {@code masks} is null if no value column is projected.
   */
  int writeUndo(int row, @Nullable ColumnVector masks, byte[] target, int changedOffset) {
    int nullsOffset = changedOffset + bitmapLength;
    int position = nullsOffset + bitmapLength;
    // The mask of a change that predates an added column can be shorter than the file's.
    int maskLength = masks == null ? 0 : masks.getContentLength(row);
    for (int index = 0; index < bitmapLength; index++) {
      int changed =
          masks != null && index < maskLength
              ? masks.getContents()[masks.getContentOffset(row) + index]
                  & ~excludedSlots[index]
                  & 0xff
              : 0;
      int nulls = 0;
      for (int bits = changed; bits != 0; bits &= bits - 1) {
        ColumnVector column = oldValues[index * Byte.SIZE + Integer.numberOfTrailingZeros(bits)];
        if (column.isNull(row)) {
          nulls |= Integer.lowestOneBit(bits);
        } else {
          position = column.copyCell(row, target, position);
        }
      }
      target[changedOffset + index] = (byte) changed;
      target[nullsOffset + index] = (byte) nulls;
    }
    return position;
  }

  private ColumnVector loadField(PageScanner scanner, int field) throws IOException {
    ColumnVector column = scanner.readField(field);
    maxRowLength += column.getMaxCellLength();
    return column;
  }

  private int getKeyField(int slot) {
    return layout.getColumnField(keyColumns[slot]);
  }

  private int getValueField(int slot) {
    return layout.getColumnField(layout.getSchema().getValueColumn(slot));
  }
}
