package io.lodestar.parquet;

import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.parquet.column.ChunkWriter;
import io.lodestar.parquet.column.ColumnBuffer;
import io.lodestar.parquet.column.PageCompressor;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.List;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.RowGroup;

/**
 * Divides rows into pages and row groups, and writes them and the footer. All columns share page
 * boundaries.
 */
final class RowGroupWriter implements AutoCloseable {
  private static final int MAX_PAGE_INPUT_BYTES = 1 << 20;
  private static final int MAX_GROUP_BYTES = 8 << 20;
  private static final int MAX_GROUP_ROW_COUNT = 1 << 20;

  /**
   * A row group whose rows had this many bytes before encoding ends with its bucket, so that a
   * reader of one bucket fetches little of the others.
   */
  private static final int MIN_GROUP_INPUT_BYTES = 1 << 20;

  private final FileLayout layout;
  private final OutputStream output;
  private final PageCompressor compressor = new PageCompressor();
  private final ChunkWriter[] chunks;
  private final ByteWriter pending = new ByteWriter();
  private final List<RowGroup> groups = new ArrayList<>();
  private final IntArrayList chunkChecksums = new IntArrayList();
  private long writtenLength;
  private long rowCount;
  private int pageRowCount;
  private int pageInputBytes;
  private int groupRowCount;
  private long groupInputBytes;
  private int groupBytes;

  RowGroupWriter(FileLayout layout, OutputStream output) {
    this.layout = layout;
    this.output = output;
    chunks =
        layout.getFields().stream()
            .map(field -> new ChunkWriter(field.name(), field.type(), field.required(), compressor))
            .toArray(ChunkWriter[]::new);
    pending.writeInt(FileFooter.MAGIC);
  }

  ColumnBuffer getBuffer(int field) {
    return chunks[field].getBuffer();
  }

  /** Returns the index of the next row in its page. */
  int getPageRow() {
    return pageRowCount;
  }

  long getRowCount() {
    return rowCount;
  }

  /** Returns the length of the file so far, without the current page and the footer. */
  long getLength() {
    return writtenLength + groupBytes;
  }

  /**
   * Completes the row whose values were added to the buffers, from {@code inputBytes} encoded
   * bytes.
   */
  void endRow(int inputBytes) throws IOException {
    rowCount++;
    pageInputBytes += inputBytes;
    if (++pageRowCount == ColumnBuffer.MAX_ROW_COUNT || pageInputBytes >= MAX_PAGE_INPUT_BYTES) {
      finishPage();
      if (groupBytes >= MAX_GROUP_BYTES || groupRowCount >= MAX_GROUP_ROW_COUNT) {
        finishGroup();
      }
    }
  }

  void endBucket() throws IOException {
    if (groupInputBytes + pageInputBytes >= MIN_GROUP_INPUT_BYTES) {
      finishGroup();
    }
  }

  FileSummary finish(List<BucketRange> ranges) throws IOException {
    finishGroup();
    List<BucketRange> sizedRanges = FileStatistics.addByteCounts(ranges, groups);
    FileFooter.write(layout, sizedRanges, groups, chunkChecksums, pending);
    writePending();
    output.flush();
    return new FileSummary(
        writtenLength,
        rowCount,
        groups.stream().map(RowGroup::getFile_offset).toList(),
        sizedRanges,
        FileStatistics.summarizeColumns(layout.getFields(), groups));
  }

  @Override
  public void close() {
    compressor.close();
  }

  private void finishPage() throws IOException {
    groupBytes = 0;
    for (ChunkWriter chunk : chunks) {
      chunk.finishPage(pageRowCount);
      groupBytes += chunk.getLength();
    }
    groupRowCount += pageRowCount;
    groupInputBytes += pageInputBytes;
    pageRowCount = 0;
    pageInputBytes = 0;
  }

  private void finishGroup() throws IOException {
    if (pageRowCount > 0) {
      finishPage();
    }
    if (groupRowCount == 0) {
      return;
    }
    long position = writtenLength + pending.getLength();
    List<ColumnChunk> columns = new ArrayList<>(chunks.length);
    long uncompressedLength = 0;
    for (ChunkWriter chunk : chunks) {
      int start = pending.getLength();
      ColumnChunk column = chunk.finishChunk(writtenLength + start, pending);
      columns.add(column);
      uncompressedLength += column.getMeta_data().getTotal_uncompressed_size();
      chunkChecksums.add(
          FileFooter.computeChecksum(pending.getArray(), start, pending.getLength() - start));
    }
    writePending();
    groups.add(
        new RowGroup(columns, uncompressedLength, groupRowCount)
            .setFile_offset(position)
            .setTotal_compressed_size(writtenLength - position));
    groupRowCount = 0;
    groupInputBytes = 0;
    groupBytes = 0;
  }

  private void writePending() throws IOException {
    output.write(pending.getArray(), 0, pending.getLength());
    writtenLength += pending.getLength();
    pending.clear();
  }
}
