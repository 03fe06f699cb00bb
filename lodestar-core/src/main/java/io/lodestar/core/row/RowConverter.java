package io.lodestar.core.row;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.bytes.Bytes;
import io.lodestar.core.schema.DataType;
import io.lodestar.core.schema.Schema;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Converts values and undo sections between the versions of a schema. Only a widening changes an
 * encoding. A value's slot count identifies its version. It is not thread-safe.
 */
public final class RowConverter {
  private final Schema schema;

  /** By the number of widenings that a version has, its types by slot. */
  private final DataType[] @Nullable [] slotTypes;

  /** {@code schema} must be at least as new as every source and target. */
  public RowConverter(Schema schema) {
    this.schema = schema;
    slotTypes = new DataType[schema.getWidenings().size() + 1][];
  }

  /** Returns whether a column has different types in values with these slot counts. */
  public boolean needsConversion(int slotCount, int newSlotCount) {
    return countWidenings(slotCount) != countWidenings(newSlotCount);
  }

  /**
   * Appends the value at {@code offset} with {@code newSlotCount} slots. Returns false, having
   * appended a part of it, if that version cannot hold the value. A later one always can.
   */
  @CanIgnoreReturnValue
  public boolean convertValue(byte[] array, int offset, int newSlotCount, ByteWriter output) {
    int slotCount = Bytes.getVarInt(array, offset);
    int nullsOffset = offset + Bytes.getVarIntLength(slotCount);
    int position = nullsOffset + Bytes.getBitmapLength(slotCount);
    DataType[] types = getSlotTypes(slotCount);
    DataType[] newTypes = getSlotTypes(newSlotCount);
    output.writeVarInt(newSlotCount);
    int newNullsOffset = output.writeZeros(Bytes.getBitmapLength(newSlotCount));
    for (int slot = 0; slot < Math.max(slotCount, newSlotCount); slot++) {
      if (slot < slotCount && !Bytes.getBit(array, nullsOffset, slot)) {
        if (slot >= newSlotCount
            || !Cells.convert(types[slot], array, position, newTypes[slot], output)) {
          return false;
        }
        position += Cells.getLength(types[slot], array, position);
      } else if (slot < newSlotCount) {
        Bytes.setBit(output.getArray(), newNullsOffset, slot);
      }
    }
    return true;
  }

  /** Like {@link #convertValue}, for the undo section of a value with {@code slotCount} slots. */
  @CanIgnoreReturnValue
  public boolean convertUndo(
      byte[] array, int offset, int slotCount, int newSlotCount, ByteWriter output) {
    int nullsOffset = offset + Bytes.getBitmapLength(slotCount);
    int position = nullsOffset + Bytes.getBitmapLength(slotCount);
    DataType[] types = getSlotTypes(slotCount);
    DataType[] newTypes = getSlotTypes(newSlotCount);
    int newOffset = output.writeZeros(Bytes.getBitmapLength(newSlotCount));
    int newNullsOffset = output.writeZeros(Bytes.getBitmapLength(newSlotCount));
    for (int slot = 0; slot < slotCount; slot++) {
      if (!Bytes.getBit(array, offset, slot)) {
        continue;
      }
      if (slot >= newSlotCount) {
        return false;
      }
      Bytes.setBit(output.getArray(), newOffset, slot);
      if (Bytes.getBit(array, nullsOffset, slot)) {
        Bytes.setBit(output.getArray(), newNullsOffset, slot);
      } else if (Cells.convert(types[slot], array, position, newTypes[slot], output)) {
        position += Cells.getLength(types[slot], array, position);
      } else {
        return false;
      }
    }
    return true;
  }

  private DataType[] getSlotTypes(int slotCount) {
    int wideningCount = countWidenings(slotCount);
    DataType[] types = slotTypes[wideningCount];
    if (types == null) {
      int version = slotCount + schema.getKeyColumnCount();
      types = new DataType[schema.getValueColumnCount()];
      Arrays.setAll(types, slot -> schema.getTypeAt(schema.getValueColumn(slot), version));
      slotTypes[wideningCount] = types;
    }
    return types;
  }

  private int countWidenings(int slotCount) {
    List<Schema.Widening> widenings = schema.getWidenings();
    int count = widenings.size();
    while (count > 0
        && widenings.get(count - 1).index() >= slotCount + schema.getKeyColumnCount()) {
      count--;
    }
    return count;
  }
}
