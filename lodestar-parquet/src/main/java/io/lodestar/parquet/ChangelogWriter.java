package io.lodestar.parquet;

import static com.google.common.base.Preconditions.checkArgument;

import io.lodestar.core.bytes.Bytes;
import io.lodestar.core.change.ChangeBatch;
import io.lodestar.core.change.ChangeReader;
import io.lodestar.core.change.ChangeType;
import io.lodestar.core.schema.Schema;
import io.lodestar.parquet.column.ColumnBuffer;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/**
 * Writes a changelog file, column-wise and straight from encoded changes. It buffers one row group.
 * After an exception the file must be discarded. The caller closes the output stream.
 */
public final class ChangelogWriter implements AutoCloseable {
  private static final byte[] INSERT_LABEL = encodeLabel(ChangeType.INSERT);
  private static final byte[] UPDATE_LABEL = encodeLabel(ChangeType.UPDATE);
  private static final byte[] DELETE_LABEL = encodeLabel(ChangeType.DELETE);

  private final RowGroupWriter file;
  private final RowSplitter splitter;
  private final ColumnBuffer operations;
  private final ColumnBuffer previousOffsets;
  private final ColumnBuffer changedMasks;
  private final ColumnBuffer[] oldValues;
  private final ChangeReader change = new ChangeReader();
  private long nextOffset;

  /** {@code schema} must be at least as new as every change. */
  public ChangelogWriter(Schema schema, OutputStream output) {
    FileLayout layout = new FileLayout(schema, /* isBase= */ false);
    file = new RowGroupWriter(layout, output);
    splitter = new RowSplitter(layout, file);
    operations = file.getBuffer(FileLayout.OPERATION_INDEX);
    previousOffsets = file.getBuffer(FileLayout.PREVIOUS_OFFSET_INDEX);
    changedMasks = file.getBuffer(FileLayout.CHANGED_INDEX);
    oldValues = new ColumnBuffer[schema.getValueColumnCount()];
    Arrays.setAll(oldValues, slot -> file.getBuffer(layout.getOldValueField(slot)));
  }

  /**
   * Appends changes with all their columns. Buckets must ascend, and the batches of one bucket must
   * be contiguous.
   *
   * @throws IllegalArgumentException if they are not, or if a change is newer than the schema
   */
  public void append(ChangeBatch batch) throws IOException {
    if (batch.changeCount() == 0) {
      return;
    }
    if (batch.bucket() == splitter.getBucket()) {
      checkArgument(
          batch.baseOffset() == nextOffset,
          "the batch starts at offset %s; expected %s",
          batch.baseOffset(),
          nextOffset);
    } else {
      endOpenRange();
      splitter.beginRange(batch.bucket(), batch.baseOffset());
    }
    nextOffset = batch.getEndOffset();
    change.wrap(batch);
    while (change.next()) {
      appendChange(batch.timestampMicros());
    }
  }

  /** Returns the approximate length of the file so far. */
  public long getLength() {
    return file.getLength();
  }

  public long getRowCount() {
    return file.getRowCount();
  }

  /** Writes the remaining rows and the footer, and closes this writer. */
  public FileSummary finish() throws IOException {
    try (file) {
      endOpenRange();
      return file.finish(splitter.getRanges());
    }
  }

  /** Frees the compressor's native memory. */
  @Override
  public void close() {
    file.close();
  }

  private void endOpenRange() throws IOException {
    if (splitter.getBucket() >= 0) {
      splitter.endRange(nextOffset);
    }
  }

  private void appendChange(long timestampMicros) throws IOException {
    int slotCount =
        splitter.addRow(
            change.getOffset(),
            timestampMicros,
            change.getArray(),
            change.getKeyOffset(),
            change.getValueOffset());
    int row = file.getPageRow();
    ChangeType type = change.getType();
    byte[] label =
        type == ChangeType.UPDATE
            ? UPDATE_LABEL
            : type == ChangeType.INSERT ? INSERT_LABEL : DELETE_LABEL;
    operations.addBytes(row, label, 0, label.length);
    if (type != ChangeType.INSERT) {
      previousOffsets.addLong(row, change.getPreviousOffset());
    }
    if (type == ChangeType.UPDATE) {
      appendOldValues(row, slotCount);
    }
    file.endRow(change.getKeyLength() + change.getValueLength() + change.getUndoLength());
  }

  private void appendOldValues(int row, int slotCount) {
    byte[] array = change.getArray();
    int changedOffset = change.getUndoOffset();
    int bitmapLength = Bytes.getBitmapLength(slotCount);
    changedMasks.addBytes(row, array, changedOffset, bitmapLength);
    int position = changedOffset + 2 * bitmapLength;
    for (int index = 0; index < bitmapLength; index++) {
      int bits = array[changedOffset + index] & ~array[changedOffset + bitmapLength + index] & 0xff;
      for (; bits != 0; bits &= bits - 1) {
        position =
            oldValues[index * Byte.SIZE + Integer.numberOfTrailingZeros(bits)].addCell(
                row, array, position);
      }
    }
  }

  private static byte[] encodeLabel(ChangeType type) {
    return type.getLabel().getBytes(StandardCharsets.UTF_8);
  }
}
