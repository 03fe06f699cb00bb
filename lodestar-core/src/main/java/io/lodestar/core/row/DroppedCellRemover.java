package io.lodestar.core.row;

import static com.google.common.base.Preconditions.checkState;

import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.bytes.Bytes;
import io.lodestar.core.schema.DataType;
import io.lodestar.core.schema.Schema;
import io.lodestar.core.schema.SchemaChange;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Sets the cells of a schema's dropped columns to null. Immutable. */
public final class DroppedCellRemover {
  private final Schema schema;
  private final int[] droppedSlots;

  private DroppedCellRemover(Schema schema) {
    this.schema = schema;
    droppedSlots =
        IntStream.range(0, schema.getValueColumnCount())
            .filter(slot -> schema.isDropped(schema.getValueColumn(slot)))
            .toArray();
  }

  /** Returns null if {@code schema} has no dropped column. */
  public static @Nullable DroppedCellRemover tryCreate(Schema schema) {
    return schema.hasDroppedColumns() ? new DroppedCellRemover(schema) : null;
  }

  /** Returns the version that the last drop of a column has created, or 0. */
  public static int findDropVersion(Schema schema) {
    List<SchemaChange> changes = schema.hasDroppedColumns() ? schema.listChanges(0) : List.of();
    int version = changes.size();
    while (version > 0 && !(changes.get(version - 1) instanceof SchemaChange.DropColumn)) {
      version--;
    }
    return version;
  }

  /**
   * Appends the value at {@code offset} without those cells. It gets the schema's version, by which
   * an older reader learns of the drop instead of reading null. Returns false, having appended
   * nothing, if the value has no such cell or is newer than the schema.
   */
  public boolean tryRemoveCells(byte[] array, int offset, ByteWriter output) {
    int slotCount = Bytes.getVarInt(array, offset);
    int newSlotCount = schema.getValueColumnCount();
    int nullsOffset = offset + Bytes.getVarIntLength(slotCount);
    if (slotCount > newSlotCount || !hasDroppedCell(array, nullsOffset, slotCount)) {
      return false;
    }
    int version = slotCount + schema.getKeyColumnCount();
    int position = nullsOffset + Bytes.getBitmapLength(slotCount);
    output.writeVarInt(newSlotCount);
    int newNullsOffset = output.writeZeros(Bytes.getBitmapLength(newSlotCount));
    for (int slot = 0; slot < newSlotCount; slot++) {
      int column = schema.getValueColumn(slot);
      boolean hasCell = slot < slotCount && !Bytes.getBit(array, nullsOffset, slot);
      if (!hasCell || schema.isDropped(column)) {
        Bytes.setBit(output.getArray(), newNullsOffset, slot);
      }
      if (hasCell) {
        DataType type = schema.getTypeAt(column, version);
        checkState(
            schema.isDropped(column)
                || Cells.convert(type, array, position, schema.getType(column), output),
            "a cell of column %s at version %s does not fit its later type",
            column,
            version);
        position += Cells.getLength(type, array, position);
      }
    }
    return true;
  }

  private boolean hasDroppedCell(byte[] array, int nullsOffset, int slotCount) {
    for (int slot : droppedSlots) {
      if (slot < slotCount && !Bytes.getBit(array, nullsOffset, slot)) {
        return true;
      }
    }
    return false;
  }
}
