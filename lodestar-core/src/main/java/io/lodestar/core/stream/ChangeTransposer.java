package io.lodestar.core.stream;

import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.bytes.Bytes;
import io.lodestar.core.change.ChangeReader;
import io.lodestar.core.change.ChangeType;
import io.lodestar.core.schema.Schema;
import java.util.BitSet;

/**
 * Distributes the cells of changes to {@link ColumnSections}. It stages up to 64 changes in one
 * array, and then splits them one column at a time.
 */
final class ChangeTransposer {
  private static final int MAX_STAGED_BYTES = 64 << 10;

  private final Schema schema;
  private final ColumnSections[] columns;
  private final int valueColumnCount;
  private final ByteWriter staged = new ByteWriter();
  private BitSet projection = new BitSet();
  private int stagedCount;

  // By staged change.
  private final int[] keyPositions = new int[SlotMatrix.ROW_COUNT];
  private final int[] cellPositions = new int[SlotMatrix.ROW_COUNT];
  private final int[] oldCellPositions = new int[SlotMatrix.ROW_COUNT];
  private final SlotMatrix presentSlots;
  private final SlotMatrix changedSlots;
  private final SlotMatrix oldNullSlots;

  /** {@code columns} has the sections of each column of {@code schema}. */
  ChangeTransposer(Schema schema, ColumnSections[] columns) {
    this.schema = schema;
    this.columns = columns;
    valueColumnCount = schema.getValueColumnCount();
    presentSlots = new SlotMatrix(valueColumnCount);
    changedSlots = new SlotMatrix(valueColumnCount);
    oldNullSlots = new SlotMatrix(valueColumnCount);
  }

  /** Only the sections of these columns get cells. No change may be staged. */
  void setProjection(BitSet newProjection) {
    projection = newProjection;
  }

  /** Adds the current change, which has all key columns and the types of the schema. */
  void addChange(ChangeReader change) {
    byte[] array = change.getArray();
    int keyOffset = change.getKeyOffset();
    int undoOffset = change.getUndoOffset();
    int shift = staged.getLength() - keyOffset;
    staged.writeBytes(array, keyOffset, undoOffset + change.getUndoLength() - keyOffset);

    int row = stagedCount++;
    int slotCount = change.getSlotCount();
    int bitmapLength = Bytes.getBitmapLength(slotCount);
    int nullsOffset = change.getValueOffset() + Bytes.getVarIntLength(slotCount);
    // Columns that are newer than the schema are ignored.
    int knownSlotCount = Math.min(slotCount, valueColumnCount);
    keyPositions[row] = keyOffset + shift;
    cellPositions[row] = nullsOffset + bitmapLength + shift;
    presentSlots.setNonNullSlots(row, knownSlotCount, array, nullsOffset);
    if (change.getType() == ChangeType.UPDATE) {
      oldCellPositions[row] = undoOffset + 2 * bitmapLength + shift;
      for (int index = 0; index * Byte.SIZE < knownSlotCount; index++) {
        changedSlots.setByte(row, index, array[undoOffset + index]);
        oldNullSlots.setByte(row, index, array[undoOffset + bitmapLength + index]);
      }
    }
    if (stagedCount == SlotMatrix.ROW_COUNT || staged.getLength() >= MAX_STAGED_BYTES) {
      flush();
    }
  }

  /** Moves the staged changes to the sections. */
  void flush() {
    if (stagedCount == 0) {
      return;
    }
    staged.reserve(ColumnSections.PADDING);
    long rows = -1L >>> (Long.SIZE - stagedCount);
    for (int slot = 0; slot < schema.getKeyColumnCount(); slot++) {
      splitColumn(schema.getKeyColumn(slot), keyPositions, rows, 0, 0);
    }
    for (int slot = 0; slot < valueColumnCount; slot++) {
      long changedRows = changedSlots.getRows(slot);
      splitColumn(
          schema.getValueColumn(slot),
          cellPositions,
          presentSlots.getRows(slot),
          changedRows,
          oldNullSlots.getRows(slot) & changedRows);
    }
    presentSlots.clear();
    changedSlots.clear();
    oldNullSlots.clear();
    staged.clearAndTrim(4 * MAX_STAGED_BYTES);
    stagedCount = 0;
  }

  private void splitColumn(
      int column, int[] positions, long presentRows, long changedRows, long oldNullRows) {
    long oldRows = changedRows & ~oldNullRows;
    if (projection.get(column)) {
      ColumnSections sections = columns[column];
      sections.addStates(stagedCount, ~presentRows, changedRows, oldNullRows);
      sections.copyCells(presentRows, staged.getArray(), positions, sections.cells);
      sections.copyCells(oldRows, staged.getArray(), oldCellPositions, sections.oldCells);
    } else {
      skipCells(column, presentRows, positions);
      skipCells(column, oldRows, oldCellPositions);
    }
  }

  private void skipCells(int column, long rows, int[] positions) {
    for (long bits = rows; bits != 0; bits &= bits - 1) {
      int row = Long.numberOfTrailingZeros(bits);
      positions[row] = schema.skipCell(column, staged.getArray(), positions[row]);
    }
  }
}
