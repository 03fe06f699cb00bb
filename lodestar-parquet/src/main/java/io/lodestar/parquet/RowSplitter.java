package io.lodestar.parquet;

import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.bytes.Bytes;
import io.lodestar.core.row.RowConverter;
import io.lodestar.core.runtime.IdleThreads;
import io.lodestar.core.schema.Schema;
import io.lodestar.core.stream.SlotMatrix;
import io.lodestar.parquet.column.ColumnBuffer;
import io.lodestar.parquet.column.ColumnVector;
import java.io.IOException;
import java.util.Arrays;

/**
 * Distributes the cells of encoded rows to column buffers. It stages up to 64 rows in one array,
 * and then takes them apart one column at a time, with the rows that have a cell as a bitmap.
 */
sealed class RowSplitter permits ChangeSplitter {
  static final int MAX_STAGED_COUNT = SlotMatrix.ROW_COUNT;
  private static final int MAX_STAGED_BYTES = 64 << 10;

  private final RowGroupBuilder builder;
  private final ColumnBuffer[] keyColumns;
  private final ColumnBuffer[] valueColumns;
  private final ByteWriter staged = new ByteWriter();
  private final RowConverter converter;
  private final int minCurrentSlotCount;
  private int stagedCount;

  // By staged row.
  private final long[] buckets = new long[MAX_STAGED_COUNT];
  private final long[] offsets = new long[MAX_STAGED_COUNT];
  private final long[] timestamps = new long[MAX_STAGED_COUNT];
  private final int[] keyPositions = new int[MAX_STAGED_COUNT];
  private final int[] cellPositions = new int[MAX_STAGED_COUNT];
  private final SlotMatrix presentSlots;

  RowSplitter(FileLayout layout, RowGroupBuilder builder) {
    this.builder = builder;
    Schema schema = layout.getSchema();
    converter = new RowConverter(schema);
    minCurrentSlotCount = schema.getMinCurrentSlotCount();
    keyColumns = new ColumnBuffer[schema.getKeyColumnCount()];
    Arrays.setAll(
        keyColumns, slot -> builder.getBuffer(layout.getColumnField(schema.getKeyColumn(slot))));
    valueColumns = new ColumnBuffer[schema.getValueColumnCount()];
    Arrays.setAll(
        valueColumns,
        slot -> builder.getBuffer(layout.getColumnField(schema.getValueColumn(slot))));
    presentSlots = new SlotMatrix(valueColumns.length);
  }

  /** Adds the cursor's current row. */
  final void addRow(RowCursor row) throws IOException {
    int keyOffset = stageBytes(row.getArray(), row.getKeyOffset(), row.getKeyLength());
    int valueOffset = staged.getLength();
    if (minCurrentSlotCount > 0
        && Bytes.getVarInt(row.getArray(), row.getValueOffset()) < minCurrentSlotCount) {
      converter.convertValue(row.getArray(), row.getValueOffset(), valueColumns.length, staged);
    } else {
      staged.writeBytes(row.getArray(), row.getValueOffset(), row.getValueLength());
    }
    stageRow(row.getBucket(), row.getVersion(), row.getTimestampMicros(), keyOffset, valueOffset);
    endRow();
  }

  /** Moves the staged rows to the builder. */
  final void flush() throws IOException {
    if (stagedCount == 0) {
      return;
    }
    int byteCount = staged.getLength();
    staged.reserve(ColumnVector.PADDING);
    splitRows(builder.getPageRow(), -1L >>> (Long.SIZE - stagedCount), staged.getArray());
    builder.endRows(stagedCount, byteCount);
    staged.clear();
    stagedCount = 0;
    IdleThreads.yieldIfDue();
  }

  /** Returns the index of the row that is being staged. */
  final int getStagedCount() {
    return stagedCount;
  }

  /** Copies bytes of the next row, and returns their offset in the staging array. */
  final int stageBytes(byte[] array, int offset, int length) {
    int stagedOffset = staged.getLength();
    staged.writeBytes(array, offset, length);
    return stagedOffset;
  }

  /** Records the fields that changelogs and bases share. The offsets are in the staging array. */
  final void stageRow(
      int bucket, long offset, long timestampMicros, int keyOffset, int valueOffset) {
    byte[] array = staged.getArray();
    int slotCount = Bytes.getVarInt(array, valueOffset);
    if (slotCount > valueColumns.length) {
      throw new IllegalArgumentException(
          "offset %d of bucket %d has %d value columns; the file's schema has %d"
              .formatted(offset, bucket, slotCount, valueColumns.length));
    }
    int row = stagedCount;
    buckets[row] = bucket;
    offsets[row] = offset;
    timestamps[row] = timestampMicros;
    keyPositions[row] = keyOffset;
    int nullsOffset = valueOffset + Bytes.getVarIntLength(slotCount);
    cellPositions[row] = nullsOffset + Bytes.getBitmapLength(slotCount);
    presentSlots.setNonNullSlots(row, slotCount, array, nullsOffset);
  }

  /** Completes the staged row. Staged rows never straddle a multiple of 64 rows of their page. */
  final void endRow() throws IOException {
    stagedCount++;
    if ((builder.getPageRow() + stagedCount) % MAX_STAGED_COUNT == 0
        || staged.getLength() >= MAX_STAGED_BYTES) {
      flush();
    }
  }

  /** Adds the staged {@code rows}, a bitmap, to the column buffers from {@code firstRow}. */
  void splitRows(int firstRow, long rows, byte[] array) {
    builder.getBuffer(FileLayout.BUCKET_INDEX).addLongs(firstRow, rows, buckets);
    builder.getBuffer(FileLayout.OFFSET_INDEX).addLongs(firstRow, rows, offsets);
    builder.getBuffer(FileLayout.TIMESTAMP_INDEX).addLongs(firstRow, rows, timestamps);
    for (ColumnBuffer column : keyColumns) {
      column.addCells(firstRow, rows, array, keyPositions);
    }
    addSlotCells(valueColumns, presentSlots, firstRow, array, cellPositions);
  }

  /**
   * Adds each row's cells of {@code slots}, which start at {@code positions}, and clears {@code
   * slots}.
   */
  static void addSlotCells(
      ColumnBuffer[] columns, SlotMatrix slots, int firstRow, byte[] array, int[] positions) {
    for (int slot = 0; slot < columns.length; slot++) {
      columns[slot].addCells(firstRow, slots.getRows(slot), array, positions);
    }
    slots.clear();
  }
}
