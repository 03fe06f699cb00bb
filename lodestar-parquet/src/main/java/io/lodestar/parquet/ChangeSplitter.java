package io.lodestar.parquet;

import static com.google.common.base.Preconditions.checkArgument;

import io.lodestar.core.bytes.Bytes;
import io.lodestar.core.change.ChangeBatch;
import io.lodestar.core.change.ChangeReader;
import io.lodestar.core.change.ChangeType;
import io.lodestar.core.stream.SlotMatrix;
import io.lodestar.parquet.column.ColumnBuffer;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Adds the columns that only a changelog has: the operation, its predecessor and the old values.
 */
final class ChangeSplitter extends RowSplitter {
  /** The label of each {@link ChangeType} in 8 bytes, by code. */
  private static final byte[] LABELS = new byte[(ChangeType.values().length + 1) * Long.BYTES];

  private static final int[] LABEL_LENGTHS = new int[ChangeType.values().length + 1];

  private static final long[] TRUE_VALUES =
      LongStream.generate(() -> 1).limit(MAX_STAGED_COUNT).toArray();

  static {
    for (ChangeType type : ChangeType.values()) {
      byte[] label = type.getLabel().getBytes(StandardCharsets.UTF_8);
      System.arraycopy(label, 0, LABELS, type.getCode() * Long.BYTES, label.length);
      LABEL_LENGTHS[type.getCode()] = label.length;
    }
  }

  private final ColumnBuffer operationColumn;
  private final ColumnBuffer previousOffsetColumn;
  private final ColumnBuffer maskColumn;
  private final @Nullable ColumnBuffer expiredColumn;
  private final ColumnBuffer[] oldValueColumns;

  // By staged row.
  private final int[] labelOffsets = new int[MAX_STAGED_COUNT];
  private final int[] labelLengths = new int[MAX_STAGED_COUNT];
  private final long[] previousOffsets = new long[MAX_STAGED_COUNT];
  private final int[] maskOffsets = new int[MAX_STAGED_COUNT];
  private final int[] maskLengths = new int[MAX_STAGED_COUNT];
  private final int[] oldCellPositions = new int[MAX_STAGED_COUNT];
  private final SlotMatrix oldSlots;
  private long insertRows;
  private long updateRows;
  private long expiredRows;

  ChangeSplitter(FileLayout layout, RowGroupBuilder builder) {
    super(layout, builder);
    operationColumn = builder.getBuffer(FileLayout.OPERATION_INDEX);
    previousOffsetColumn = builder.getBuffer(FileLayout.PREVIOUS_OFFSET_INDEX);
    maskColumn = builder.getBuffer(FileLayout.CHANGED_INDEX);
    expiredColumn = layout.hasExpiredField() ? builder.getBuffer(FileLayout.EXPIRED_INDEX) : null;
    oldValueColumns = new ColumnBuffer[layout.getSchema().getValueColumnCount()];
    Arrays.setAll(oldValueColumns, slot -> builder.getBuffer(layout.getOldValueField(slot)));
    oldSlots = new SlotMatrix(oldValueColumns.length);
  }

  /** Adds the current change of {@code change}, which reads {@code batch}. */
  void addChange(ChangeBatch batch, ChangeReader change) throws IOException {
    byte[] array = change.getArray();
    int keyOffset = change.getKeyOffset();
    int length = change.getUndoOffset() + change.getUndoLength() - keyOffset;
    int shift = stageBytes(array, keyOffset, length) - keyOffset;
    stageRow(
        batch.bucket(),
        change.getOffset(),
        batch.timestampMicros(),
        keyOffset + shift,
        change.getValueOffset() + shift);
    int row = getStagedCount();
    ChangeType type = change.getType();
    labelOffsets[row] = type.getCode() * Long.BYTES;
    labelLengths[row] = LABEL_LENGTHS[type.getCode()];
    previousOffsets[row] = change.getPreviousOffset();
    if (type == ChangeType.UPDATE) {
      int undoOffset = change.getUndoOffset();
      int bitmapLength = Bytes.getBitmapLength(change.getSlotCount());
      for (int index = 0; index < bitmapLength; index++) {
        oldSlots.setByte(
            row, index, array[undoOffset + index] & ~array[undoOffset + bitmapLength + index]);
      }
      maskOffsets[row] = undoOffset + shift;
      maskLengths[row] = bitmapLength;
      oldCellPositions[row] = undoOffset + shift + 2 * bitmapLength;
      updateRows |= 1L << row;
    } else if (type == ChangeType.INSERT) {
      insertRows |= 1L << row;
    } else if (change.isExpired()) {
      checkArgument(
          expiredColumn != null,
          "offset %s is an expiry, but the file's schema has no TTL",
          change.getOffset());
      expiredRows |= 1L << row;
    }
    endRow();
  }

  @Override
  void splitRows(int firstRow, long rows, byte[] array) {
    super.splitRows(firstRow, rows, array);
    operationColumn.addBytes(firstRow, rows, LABELS, labelOffsets, labelLengths);
    previousOffsetColumn.addLongs(firstRow, rows & ~insertRows, previousOffsets);
    maskColumn.addBytes(firstRow, updateRows, array, maskOffsets, maskLengths);
    addSlotCells(oldValueColumns, oldSlots, firstRow, array, oldCellPositions);
    if (expiredColumn != null) {
      expiredColumn.addLongs(firstRow, expiredRows, TRUE_VALUES);
    }
    expiredRows = 0;
    insertRows = 0;
    updateRows = 0;
  }
}
