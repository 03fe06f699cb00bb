package io.lodestar.parquet;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import io.lodestar.core.bytes.ByteWriter;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.List;
import org.apache.parquet.format.RowGroup;

/** Decides where the row groups of a file end, tracks its bucket ranges, and writes the file. */
final class RowGroupWriter implements AutoCloseable {
  private static final int MAX_GROUP_BYTES = 8 << 20;
  private static final int MAX_GROUP_ROW_COUNT = 1 << 20;

  /**
   * A row group whose rows had this many bytes before encoding ends with its bucket, so that a
   * reader of one bucket fetches little of the others.
   */
  private static final int MIN_GROUP_INPUT_BYTES = 1 << 20;

  /** Raises that size for a wide table, whose row groups would be smaller than their metadata. */
  private static final int MIN_GROUP_INPUT_BYTES_PER_FIELD = 8 << 10;

  private final FileLayout layout;
  private final int minGroupInputBytes;
  private final OutputStream output;
  private final RowGroupBuilder builder;
  private final ByteWriter pending = new ByteWriter();
  private final List<RowGroup> groups = new ArrayList<>();
  private final IntArrayList chunkChecksums = new IntArrayList();
  private final List<BucketRange> ranges = new ArrayList<>();
  private long writtenLength;
  private long writtenRowCount;

  /** The calls of {@link #appendPages} for the open row group. */
  private int appendCount;

  // The open range.
  private int bucket = -1;
  private long startOffset;
  private long firstRow;
  private long minTimestampMicros;
  private long maxTimestampMicros;

  RowGroupWriter(FileLayout layout, OutputStream output) {
    this.layout = layout;
    this.output = output;
    minGroupInputBytes =
        Math.max(
            MIN_GROUP_INPUT_BYTES, MIN_GROUP_INPUT_BYTES_PER_FIELD * layout.getLeaves().size());
    builder = new RowGroupBuilder(layout, 2 * MAX_GROUP_BYTES);
    pending.writeInt(FileFooter.MAGIC);
  }

  /**
   * Returns an upper bound on the row groups of some ranges. One can end before and after each
   * range, and any other exceeds a limit together with its successor.
   */
  static long getMaxGroupCount(long rangeCount, long rowCount, long byteCount) {
    return 2 * (rangeCount + rowCount / MAX_GROUP_ROW_COUNT + byteCount / MAX_GROUP_BYTES);
  }

  /** Returns whether the file must end, because its footer allows no further row group. */
  boolean isFull() {
    return (groups.size() + 1L) * layout.getLeaves().size() > FileLayout.MAX_CHUNK_COUNT;
  }

  RowGroupBuilder getBuilder() {
    return builder;
  }

  /** Returns the length of the file so far, without the current page and the footer. */
  long getLength() {
    return writtenLength + builder.getLength();
  }

  /** Returns the bucket of the open range, or -1 if there is none. */
  int getBucket() {
    return bucket;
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
    firstRow = getRowCount();
    minTimestampMicros = Long.MAX_VALUE;
    maxTimestampMicros = Long.MIN_VALUE;
  }

  /** Widens the time span of the open range. */
  void addTimestamp(long timestampMicros) {
    minTimestampMicros = Math.min(minTimestampMicros, timestampMicros);
    maxTimestampMicros = Math.max(maxTimestampMicros, timestampMicros);
  }

  /** Called after each row. A row group becomes full only at the end of a page. */
  void writeGroupIfFull() throws IOException {
    if (builder.getPageRow() == 0
        && (builder.getLength() >= MAX_GROUP_BYTES
            || builder.getRowCount() >= MAX_GROUP_ROW_COUNT)) {
      writeGroup();
    }
  }

  /** Appends {@code changes} to the open range, whose earlier rows have all reached the builder. */
  void appendPages(EncodedChanges changes) throws IOException {
    checkArgument(
        layout.hasSameFields(changes.layout),
        "the changes have %s columns; the file's schema has %s",
        changes.getSchema().getColumnCount(),
        layout.getSchema().getColumnCount());
    boolean hasOtherBucket = writtenRowCount < firstRow;
    if ((hasOtherBucket && minGroupInputBytes == MIN_GROUP_INPUT_BYTES)
        || builder.getLength() + changes.getLength() > MAX_GROUP_BYTES
        || builder.getRowCount() + changes.group.rowCount() > MAX_GROUP_ROW_COUNT) {
      writeGroup();
    }
    builder.appendPages(changes);
    addTimestamp(changes.getMinTimestampMicros());
    addTimestamp(changes.getMaxTimestampMicros());
    appendCount++;
  }

  /** Ends the open range, whose rows have all reached the builder. */
  void endRange(long endOffset) throws IOException {
    checkState(bucket >= 0, "no range is open");
    long rowCount = getRowCount() - firstRow;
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
    // The input size of appended pages is unknown, and at least that of one page is assumed.
    long appendedBytes = (long) appendCount * RowGroupBuilder.MAX_PAGE_INPUT_BYTES;
    if (builder.getInputBytes() + appendedBytes >= minGroupInputBytes) {
      writeGroup();
    }
  }

  FileSummary finish() throws IOException {
    checkState(bucket < 0, "bucket %s was not ended", bucket);
    writeGroup();
    List<BucketRange> sizedRanges = FileStatistics.addByteCounts(ranges, groups);
    FileFooter.write(layout, sizedRanges, groups, chunkChecksums, pending);
    writePending();
    output.flush();
    return new FileSummary(
        writtenLength,
        writtenRowCount,
        groups.stream().map(RowGroup::getFile_offset).toList(),
        sizedRanges,
        FileStatistics.summarizeColumns(layout.getLeaves(), groups));
  }

  @Override
  public void close() {
    builder.close();
  }

  private long getRowCount() {
    return writtenRowCount + builder.getRowCount();
  }

  private void writeGroup() throws IOException {
    appendCount = 0;
    if (builder.getRowCount() > 0) {
      writtenRowCount += builder.getRowCount();
      groups.add(builder.finishGroup(writtenLength, pending, chunkChecksums));
      writePending();
    }
  }

  private void writePending() throws IOException {
    output.write(pending.getArray(), 0, pending.getLength());
    writtenLength += pending.getLength();
    pending.clear();
  }
}
