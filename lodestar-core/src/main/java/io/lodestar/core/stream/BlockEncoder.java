package io.lodestar.core.stream;

import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.bytes.RetentionLimit;
import io.lodestar.core.change.ChangeBatch;
import io.lodestar.core.change.ChangeConverter;
import io.lodestar.core.change.ChangeReader;
import io.lodestar.core.change.ChangeType;
import io.lodestar.core.history.OffsetRange;
import io.lodestar.core.protocol.FrameType;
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

  private final Schema schema;
  private final Compression compression;
  private final ColumnSections[] allColumns;
  private final ChangeReader change = new ChangeReader();
  private final ChangeTransposer transposer;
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
    converter = new ChangeConverter(schema);
    allColumns = new ColumnSections[schema.getColumnCount()];
    Arrays.setAll(allColumns, column -> new ColumnSections(column, schema.getWidth(column)));
    transposer = new ChangeTransposer(schema, allColumns);
  }

  public Schema getSchema() {
    return schema;
  }

  /**
   * Encodes the columns of {@code projection}. The batches have all columns, and those of each
   * bucket should be adjacent.
   */
  public List<ChangeBlock> encodeBlocks(List<ChangeBatch> batches, BitSet projection) {
    ColumnSections[] columns =
        Arrays.stream(allColumns)
            .filter(sections -> projection.get(sections.column))
            .filter(
                sections -> schema.hasColumn(sections.column) || schema.isDropped(sections.column))
            .toArray(ColumnSections[]::new);
    int maxChangeCount =
        Math.min(
            ChangeBlock.MAX_CHANGE_COUNT, ChangeBlock.MAX_CELL_COUNT / Math.max(1, columns.length));
    List<ChangeBlock> blocks = new ArrayList<>();
    var encodedColumns = new BitSet();
    Arrays.stream(columns).forEach(sections -> encodedColumns.set(sections.column));
    transposer.setProjection(encodedColumns);
    prefetchBatches(batches);
    int byteCount = 0;
    for (ChangeBatch batch : batches) {
      long startOffset = batch.baseOffset();
      for (change.wrap(converter.convertBatch(batch)); change.next(); ) {
        addChange(batch.timestampMicros());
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
    return blocks;
  }

  /**
   * Another core wrote the changes, and these loads miss the cache together, whereas those of the
   * parser would miss it one after another.
   */
  private void prefetchBatches(List<ChangeBatch> batches) {
    int sum = 0;
    for (ChangeBatch batch : batches) {
      byte[] array = batch.array();
      int endOffset = batch.arrayOffset() + batch.byteCount();
      for (int offset = batch.arrayOffset(); offset < endOffset; offset += CACHE_LINE_BYTES) {
        sum += array[offset];
      }
    }
    prefetchedSum = sum;
  }

  private void addChange(long timestampMicros) {
    ChangeType type = change.getType();
    types.writeByte(change.getTypeCode());
    timestamps.writeLong(timestampMicros);
    distances.writeLong(
        type == ChangeType.INSERT ? 0 : change.getOffset() - change.getPreviousOffset());
    transposer.addChange(change);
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

  private ChangeBlock finishBlock(ColumnSections[] columns) {
    transposer.flush();
    output.writeByte(FrameType.STREAM_CHANGES);
    ChangeBlock.writeRanges(ranges, output);
    List<OffsetRange> blockRanges = List.copyOf(ranges);
    ranges.clear();
    moveSection(types, 1);
    moveSection(timestamps, Long.BYTES);
    moveSection(distances, Long.BYTES);
    byte[] header = takeOutput();
    byte[] @Nullable [] encodedColumns = new byte[allColumns.length][];
    for (ColumnSections sections : columns) {
      output.writeVarInt(schema.getReference(sections.column));
      moveSection(sections.states, 1);
      moveSection(sections.cells, sections.width);
      moveSection(sections.oldCells, sections.width);
      encodedColumns[sections.column] = takeOutput();
    }
    trimColumnBuffers();
    return new ChangeBlock(blockRanges, header, encodedColumns);
  }

  /** Includes the columns of earlier projections. */
  private void trimColumnBuffers() {
    var retention = new RetentionLimit(MAX_IDLE_COLUMN_BYTES);
    for (ColumnSections sections : allColumns) {
      retention.trimBuffer(sections.states);
      retention.trimBuffer(sections.cells);
      retention.trimBuffer(sections.oldCells);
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
