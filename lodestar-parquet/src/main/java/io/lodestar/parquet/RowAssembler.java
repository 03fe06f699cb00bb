package io.lodestar.parquet;

import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.bytes.Bytes;
import io.lodestar.core.schema.Schema;
import io.lodestar.parquet.column.ColumnVector;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.io.IOException;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * Encodes rows of a page as keys, values and undo sections, in the schema of their file. Columns
 * outside the projection are null, and the key ends with its last projected column.
 */
final class RowAssembler {
  private final FileLayout layout;
  private final int slotCount;
  private final int bitmapLength;

  /** The projected value slots. */
  private final int[] slots;

  /** The null bitmap of a row whose projected columns all have a value. */
  private final byte[] excludedSlots;

  private final ColumnVector[] keys;
  private final ColumnVector[] values;
  private final ColumnVector[] oldValues;

  /** {@code columns} is null for all columns of the file. */
  RowAssembler(FileLayout layout, @Nullable BitSet columns) {
    this.layout = layout;
    Schema schema = layout.getSchema();
    slotCount = schema.getValueColumnCount();
    bitmapLength = Bytes.getBitmapLength(slotCount);
    excludedSlots = new byte[bitmapLength];
    IntArrayList projectedSlots = new IntArrayList();
    for (int slot = 0; slot < slotCount; slot++) {
      if (columns == null || columns.get(schema.getValueColumn(slot))) {
        projectedSlots.add(slot);
      } else {
        Bytes.setBit(excludedSlots, 0, slot);
      }
    }
    slots = projectedSlots.toIntArray();
    int keyCount = schema.getKeyColumnCount();
    while (columns != null && keyCount > 0 && !columns.get(schema.getKeyColumn(keyCount - 1))) {
      keyCount--;
    }
    keys = new ColumnVector[keyCount];
    values = new ColumnVector[slots.length];
    oldValues = new ColumnVector[slots.length];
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

  void loadRows(PageScanner scanner) throws IOException {
    for (int slot = 0; slot < keys.length; slot++) {
      keys[slot] = scanner.readField(getKeyField(slot));
    }
    for (int index = 0; index < slots.length; index++) {
      values[index] = scanner.readField(getValueField(slots[index]));
    }
  }

  void loadOldValues(PageScanner scanner) throws IOException {
    for (int index = 0; index < slots.length; index++) {
      oldValues[index] = scanner.readField(layout.getOldValueField(slots[index]));
    }
  }

  void writeKey(int row, ByteWriter output) {
    for (ColumnVector key : keys) {
      key.copyCell(row, output);
    }
  }

  void writeValue(int row, ByteWriter output) {
    output.writeVarInt(slotCount);
    int nullsOffset = output.reserve(bitmapLength);
    for (int index = 0; index < bitmapLength; index++) {
      output.getArray()[nullsOffset + index] = excludedSlots[index];
    }
    for (int index = 0; index < values.length; index++) {
      ColumnVector column = values[index];
      if (column.isNull(row)) {
        Bytes.setBit(output.getArray(), nullsOffset, slots[index]);
      } else {
        column.copyCell(row, output);
      }
    }
  }

  /**
   * Writes the undo section of an update. {@code masks} is null if no value column is projected.
   */
  void writeUndo(int row, @Nullable ColumnVector masks, ByteWriter output) {
    int changedOffset = output.writeZeros(2 * bitmapLength);
    if (masks == null) {
      return;
    }
    byte[] contents = masks.getContents();
    int maskOffset = masks.getContentOffset(row);
    // The mask of a change that predates an added column can be shorter than the file's.
    int maskBitCount = masks.getContentLength(row) * Byte.SIZE;
    for (int index = 0; index < slots.length && slots[index] < maskBitCount; index++) {
      int slot = slots[index];
      if (Bytes.getBit(contents, maskOffset, slot)) {
        Bytes.setBit(output.getArray(), changedOffset, slot);
        if (oldValues[index].isNull(row)) {
          Bytes.setBit(output.getArray(), changedOffset + bitmapLength, slot);
        } else {
          oldValues[index].copyCell(row, output);
        }
      }
    }
  }

  private int getKeyField(int slot) {
    return layout.getColumnField(layout.getSchema().getKeyColumn(slot));
  }

  private int getValueField(int slot) {
    return layout.getColumnField(layout.getSchema().getValueColumn(slot));
  }
}
