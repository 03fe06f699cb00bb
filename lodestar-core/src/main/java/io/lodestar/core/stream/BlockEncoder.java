package io.lodestar.core.stream;

import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.bytes.Bytes;
import io.lodestar.core.bytes.RetentionLimit;
import io.lodestar.core.change.ChangeBatch;
import io.lodestar.core.change.ChangeConverter;
import io.lodestar.core.change.ChangeReader;
import io.lodestar.core.change.ChangeType;
import io.lodestar.core.history.OffsetRange;
import io.lodestar.core.protocol.FrameType;
import io.lodestar.core.row.RowReader;
import io.lodestar.core.schema.Schema;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Turns row-wise changes into {@link ChangeBlock}s. It is reusable, and not thread-safe. */
public final class BlockEncoder {
  /** A block ends with the change that takes its row-wise size past this. */
  public static final int TARGET_BLOCK_BYTES = 1 << 20;

  private static final int MAX_IDLE_BUFFER_BYTES = 256 << 10;

  /** For the buffers of all columns together. */
  private static final int MAX_IDLE_COLUMN_BYTES = 2 * TARGET_BLOCK_BYTES;

  private static final int CACHE_LINE_BYTES = 64;

  /** A copy of a fixed length has no mispredicted branch, which costs more than the excess. */
  private static final int SHORT_CELL_BYTES = 64;

  private record ColumnBuffers(
      int column, int slot, int width, ByteWriter states, ByteWriter cells, ByteWriter oldCells) {}

  private final Schema schema;
  private final Compression compression;
  private final ColumnBuffers[] allColumns;
  private final ChangeReader change = new ChangeReader();
  private final RowReader row;
  private final ChangeConverter converter;
  private final List<OffsetRange> ranges = new ArrayList<>();
  private final ByteWriter types = new ByteWriter();
  private final ByteWriter timestamps = new ByteWriter();
  private final ByteWriter distances = new ByteWriter();
  private final ByteWriter output = new ByteWriter();

  /** Keeps the compiler from removing the loads of {@link #prefetchBatches}. */
  @SuppressWarnings("unused")
  private int prefetchedSum;

  public BlockEncoder(Schema schema) {
    this(schema, Compression.LZ4);
  }

  public BlockEncoder(Schema schema, Compression compression) {
    this.compression = compression;
    this.schema = schema;
    row = new RowReader(schema);
    converter = new ChangeConverter(schema);
    int[] slots = new int[schema.getColumnCount()];
    Arrays.fill(slots, -1);
    for (int slot = 0; slot < schema.getValueColumnCount(); slot++) {
      slots[schema.getValueColumn(slot)] = slot;
    }
    allColumns = new ColumnBuffers[slots.length];
    Arrays.setAll(
        allColumns,
        i ->
            new ColumnBuffers(
                i,
                slots[i],
                schema.getWidth(i),
                new ByteWriter(),
                new ByteWriter(),
                new ByteWriter()));
  }

  public Schema getSchema() {
    return schema;
  }

  /** Encodes the columns of {@code projection}. Each bucket's batches should be adjacent. */
  public List<ChangeBlock> encodeBlocks(List<ChangeBatch> batches, BitSet projection) {
    ColumnBuffers[] columns =
        Arrays.stream(allColumns)
            .filter(buffers -> projection.get(buffers.column()))
            .filter(
                buffers -> schema.hasColumn(buffers.column()) || schema.isDropped(buffers.column()))
            .toArray(ColumnBuffers[]::new);
    int maxChangeCount =
        Math.min(
            ChangeBlock.MAX_CHANGE_COUNT, ChangeBlock.MAX_CELL_COUNT / Math.max(1, columns.length));
    List<ChangeBlock> blocks = new ArrayList<>();
    long remainingCount = prefetchBatches(batches);
    int byteCount = 0;
    for (ChangeBatch batch : batches) {
      long startOffset = batch.baseOffset();
      for (change.wrap(converter.convertBatch(batch)); change.next(); ) {
        if (types.getLength() == 0) {
          // Nearly all states are 0, so only the others are written.
          for (ColumnBuffers buffers : columns) {
            buffers.states().writeZeros((int) Math.min(remainingCount, maxChangeCount));
          }
        }
        remainingCount--;
        addChange(batch.timestampMicros(), columns);
        byteCount += change.getKeyLength() + change.getValueLength() + change.getUndoLength();
        if (byteCount >= TARGET_BLOCK_BYTES || types.getLength() == maxChangeCount) {
          addRange(batch.bucket(), startOffset, change.getOffset() + 1);
          blocks.add(finishBlock(columns));
          startOffset = change.getOffset() + 1;
          byteCount = 0;
        }
      }
      addRange(batch.bucket(), startOffset, batch.getEndOffset());
    }
    if (!ranges.isEmpty()) {
      blocks.add(finishBlock(columns));
    }
    change.releaseInput();
    row.releaseArrays();
    return blocks;
  }

  /**
   * Returns the number of changes. Another core wrote them, and these loads miss the cache
   * together, whereas those of the parser would miss it one after another.
   */
  private long prefetchBatches(List<ChangeBatch> batches) {
    long changeCount = 0;
    int sum = 0;
    for (ChangeBatch batch : batches) {
      changeCount += batch.changeCount();
      byte[] array = batch.array();
      int endOffset = batch.arrayOffset() + batch.byteCount();
      for (int offset = batch.arrayOffset(); offset < endOffset; offset += CACHE_LINE_BYTES) {
        sum += array[offset];
      }
    }
    prefetchedSum = sum;
    return changeCount;
  }

  private void addChange(long timestampMicros, ColumnBuffers[] columns) {
    ChangeType type = change.getType();
    types.writeByte(type.getCode());
    timestamps.writeLong(timestampMicros);
    distances.writeLong(
        type == ChangeType.INSERT ? 0 : change.getOffset() - change.getPreviousOffset());
    change.readRow(row);
    for (ColumnBuffers buffers : columns) {
      if (row.isNull(buffers.column())) {
        buffers.states().getArray()[types.getLength() - 1] = ChangeBlock.STATE_NULL;
      } else {
        copyCell(buffers, buffers.cells());
      }
    }
    if (type == ChangeType.UPDATE) {
      addOldCells(columns);
    }
  }

  private void addOldCells(ColumnBuffers[] columns) {
    row.applyUndo(change.getUndoOffset(), change.getSlotCount());
    int changeIndex = types.getLength() - 1;
    for (ColumnBuffers buffers : columns) {
      if (buffers.slot() >= 0 && change.isSlotChanged(buffers.slot())) {
        int state = ChangeBlock.STATE_CHANGED;
        if (row.isNull(buffers.column())) {
          state |= ChangeBlock.STATE_OLD_NULL;
        } else {
          copyCell(buffers, buffers.oldCells());
        }
        buffers.states().getArray()[changeIndex] |= (byte) state;
      }
    }
  }

  private void copyCell(ColumnBuffers buffers, ByteWriter cells) {
    byte[] array = change.getArray();
    int offset = row.getCellOffset(buffers.column());
    if (buffers.width() == Long.BYTES) {
      cells.writeLong(Bytes.getLong(array, offset));
    } else if (buffers.width() == Integer.BYTES) {
      cells.writeInt(Bytes.getInt(array, offset));
    } else {
      int length = row.getCellLength(buffers.column());
      if (length <= SHORT_CELL_BYTES && offset <= array.length - SHORT_CELL_BYTES) {
        cells.writeBytes(array, offset, SHORT_CELL_BYTES);
        cells.truncate(cells.getLength() - SHORT_CELL_BYTES + length);
      } else {
        cells.writeBytes(array, offset, length);
      }
    }
  }

  private void addRange(int bucket, long startOffset, long endOffset) {
    int lastIndex = ranges.size() - 1;
    OffsetRange last = lastIndex < 0 ? null : ranges.get(lastIndex);
    if (last != null && last.bucket() == bucket && last.endOffset() == startOffset) {
      ranges.set(lastIndex, new OffsetRange(bucket, last.startOffset(), endOffset));
    } else if (startOffset < endOffset) {
      ranges.add(new OffsetRange(bucket, startOffset, endOffset));
    }
  }

  private ChangeBlock finishBlock(ColumnBuffers[] columns) {
    output.writeByte(FrameType.STREAM_CHANGES);
    ChangeBlock.writeRanges(ranges, output);
    List<OffsetRange> blockRanges = List.copyOf(ranges);
    ranges.clear();
    int changeCount = types.getLength();
    moveSection(types, 1);
    moveSection(timestamps, Long.BYTES);
    moveSection(distances, Long.BYTES);
    byte[] header = takeOutput();
    byte[] @Nullable [] encodedColumns = new byte[allColumns.length][];
    for (ColumnBuffers buffers : columns) {
      output.writeVarInt(schema.getReference(buffers.column()));
      buffers.states().truncate(changeCount);
      moveSection(buffers.states(), 1);
      moveSection(buffers.cells(), buffers.width());
      moveSection(buffers.oldCells(), buffers.width());
      encodedColumns[buffers.column()] = takeOutput();
    }
    trimColumnBuffers();
    return new ChangeBlock(blockRanges, header, encodedColumns);
  }

  /** Includes the columns of earlier projections. */
  private void trimColumnBuffers() {
    var retention = new RetentionLimit(MAX_IDLE_COLUMN_BYTES);
    for (ColumnBuffers buffers : allColumns) {
      retention.trimBuffer(buffers.states());
      retention.trimBuffer(buffers.cells());
      retention.trimBuffer(buffers.oldCells());
    }
  }

  private void moveSection(ByteWriter values, int width) {
    SectionCodec.encodeSection(values, width, compression, output);
    values.clearAndTrim(MAX_IDLE_BUFFER_BYTES);
  }

  private byte[] takeOutput() {
    byte[] bytes = output.toByteArray();
    output.clearAndTrim(MAX_IDLE_BUFFER_BYTES);
    return bytes;
  }
}
