package io.lodestar.parquet;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.lodestar.core.bytes.Bytes;
import io.lodestar.core.schema.Schema;
import io.lodestar.parquet.column.ColumnBuffer;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Distributes the cells of encoded rows to column buffers, and tracks the bucket ranges of a file.
 */
final class RowSplitter {
  private final RowGroupWriter file;
  private final ColumnBuffer buckets;
  private final ColumnBuffer offsets;
  private final ColumnBuffer timestamps;
  private final ColumnBuffer[] keyColumns;
  private final ColumnBuffer[] valueColumns;
  private final List<BucketRange> ranges = new ArrayList<>();
  private int bucket = -1;
  private long startOffset;
  private long firstRow;
  private long minTimestampMicros;
  private long maxTimestampMicros;

  RowSplitter(FileLayout layout, RowGroupWriter file) {
    this.file = file;
    Schema schema = layout.getSchema();
    buckets = file.getBuffer(FileLayout.BUCKET_INDEX);
    offsets = file.getBuffer(FileLayout.OFFSET_INDEX);
    timestamps = file.getBuffer(FileLayout.TIMESTAMP_INDEX);
    keyColumns = new ColumnBuffer[schema.getKeyColumnCount()];
    Arrays.setAll(
        keyColumns, slot -> file.getBuffer(layout.getColumnField(schema.getKeyColumn(slot))));
    valueColumns = new ColumnBuffer[schema.getValueColumnCount()];
    Arrays.setAll(
        valueColumns, slot -> file.getBuffer(layout.getColumnField(schema.getValueColumn(slot))));
  }

  /** Returns the bucket of the open range, or -1 if there is none. */
  int getBucket() {
    return bucket;
  }

  List<BucketRange> getRanges() {
    return ranges;
  }

  void beginRange(int newBucket, long newStartOffset) {
    checkState(bucket < 0, "the range of bucket %s is still open", bucket);
    if (!ranges.isEmpty()) {
      BucketRange last = ranges.get(ranges.size() - 1);
      checkArgument(
          newBucket > last.bucket()
              || (newBucket == last.bucket() && newStartOffset >= last.endOffset()),
          "offset %s of bucket %s is out of order after offset %s of bucket %s",
          newStartOffset,
          newBucket,
          last.endOffset() - 1,
          last.bucket());
    }
    bucket = newBucket;
    startOffset = newStartOffset;
    firstRow = file.getRowCount();
    minTimestampMicros = Long.MAX_VALUE;
    maxTimestampMicros = Long.MIN_VALUE;
  }

  void endRange(long endOffset) throws IOException {
    checkState(bucket >= 0, "no range is open");
    long rowCount = file.getRowCount() - firstRow;
    ranges.add(
        new BucketRange(
            bucket,
            startOffset,
            endOffset,
            rowCount == 0 ? 0 : minTimestampMicros,
            rowCount == 0 ? 0 : maxTimestampMicros,
            firstRow,
            rowCount,
            0));
    bucket = -1;
    file.endBucket();
  }

  /** Adds the fields that changelogs and bases share, and returns the value's slot count. */
  @CanIgnoreReturnValue
  int addRow(long offset, long timestampMicros, byte[] array, int keyOffset, int valueOffset) {
    int slotCount = Bytes.getVarInt(array, valueOffset);
    if (slotCount > valueColumns.length) {
      throw new IllegalArgumentException(
          "offset "
              + offset
              + " of bucket "
              + bucket
              + " has "
              + slotCount
              + " value columns; the file's schema has "
              + valueColumns.length);
    }
    int row = file.getPageRow();
    buckets.addLong(row, bucket);
    offsets.addLong(row, offset);
    timestamps.addLong(row, timestampMicros);
    minTimestampMicros = Math.min(minTimestampMicros, timestampMicros);
    maxTimestampMicros = Math.max(maxTimestampMicros, timestampMicros);
    int position = keyOffset;
    for (ColumnBuffer column : keyColumns) {
      position = column.addCell(row, array, position);
    }
    int nullsOffset = valueOffset + Bytes.getVarIntLength(slotCount);
    position = nullsOffset + Bytes.getBitmapLength(slotCount);
    for (int slot = 0; slot < slotCount; slot++) {
      if (!Bytes.getBit(array, nullsOffset, slot)) {
        position = valueColumns[slot].addCell(row, array, position);
      }
    }
    return slotCount;
  }
}
