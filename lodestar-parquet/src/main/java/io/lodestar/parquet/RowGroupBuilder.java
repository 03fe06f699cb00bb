package io.lodestar.parquet;

import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.bytes.RetentionLimit;
import io.lodestar.core.schema.DataType;
import io.lodestar.parquet.column.ChunkWriter;
import io.lodestar.parquet.column.ColumnBuffer;
import io.lodestar.parquet.column.NestedSplitter;
import io.lodestar.parquet.column.PageCompressor;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.RowGroup;

/** Encodes the pages of one row group at a time. All columns share page boundaries. */
final class RowGroupBuilder implements AutoCloseable {
  static final int MAX_PAGE_INPUT_BYTES = 1 << 20;

  /** Nulls in nested values take few bytes, but a level in each of their leaves. */
  private static final int MAX_PAGE_LEVEL_COUNT = 1 << 20;

  /** For all columns together. A reader holds the dictionaries of a row group uncompressed. */
  private static final int MAX_DICTIONARY_BYTES = 4 << 20;

  private final int maxRetainedChunkBytes;
  private final PageCompressor compressor = new PageCompressor();
  private final ChunkWriter[] chunks;

  /** By field index. */
  private final Map<Integer, NestedSplitter> nestedFields = new HashMap<>();

  private int pageRowCount;
  private int pageInputBytes;
  private int rowCount;
  private long inputBytes;
  private int length;

  /** The buffers of finished pages keep {@code maxRetainedChunkBytes} for the next row group. */
  RowGroupBuilder(FileLayout layout, int maxRetainedChunkBytes) {
    this.maxRetainedChunkBytes = maxRetainedChunkBytes;
    long dictionaryCount =
        layout.getLeaves().stream()
            .filter(leaf -> leaf.type().getWidth() == DataType.VARIABLE_WIDTH)
            .count();
    int dictionaryBytes = (int) (MAX_DICTIONARY_BYTES / Math.max(1, dictionaryCount));
    chunks =
        layout.getLeaves().stream()
            .map(leaf -> new ChunkWriter(leaf, dictionaryBytes, compressor))
            .toArray(ChunkWriter[]::new);
    layout.forEachNestedField(
        (type, field) ->
            nestedFields.put(
                field,
                new NestedSplitter(
                    type, Arrays.copyOfRange(chunks, field, field + type.countLeaves()))));
  }

  ColumnBuffer getBuffer(int field) {
    NestedSplitter nested = nestedFields.isEmpty() ? null : nestedFields.get(field);
    return nested == null ? chunks[field].getBuffer() : nested.getBuffer();
  }

  /** Returns the index of the next row in its page. */
  int getPageRow() {
    return pageRowCount;
  }

  int getRowCount() {
    return rowCount;
  }

  /** Returns the size before encoding of the rows that were not appended as pages. */
  long getInputBytes() {
    return inputBytes;
  }

  /** Returns the compressed length of the finished pages. */
  int getLength() {
    return length;
  }

  /** Completes the rows whose values were added to the buffers, and the page if it is full. */
  void endRows(int addedRowCount, int addedInputBytes) throws IOException {
    long levelCount = 0;
    for (NestedSplitter nested : nestedFields.values()) {
      levelCount += nested.splitRows(pageRowCount, addedRowCount);
    }
    pageRowCount += addedRowCount;
    pageInputBytes += addedInputBytes;
    rowCount += addedRowCount;
    inputBytes += addedInputBytes;
    if (pageRowCount == ColumnBuffer.MAX_ROW_COUNT
        || pageInputBytes >= MAX_PAGE_INPUT_BYTES
        || levelCount >= MAX_PAGE_LEVEL_COUNT) {
      finishPage();
    }
  }

  /** Ends the current page, and appends those of {@code changes}, which has the same layout. */
  void appendPages(EncodedChanges changes) throws IOException {
    finishPage();
    length = 0;
    RetentionLimit retention = RetentionLimit.forPages();
    for (int field = 0; field < chunks.length; field++) {
      chunks[field].appendChunk(
          changes.getChunk(field), changes.array, changes.chunkOffsets[field]);
      chunks[field].trimPageBuffers(retention);
      length += chunks[field].getLength();
    }
    rowCount += changes.group.rowCount();
  }

  /**
   * Appends the row group to {@code output}, whose start is at {@code outputPosition} in the file,
   * and starts the next one. It adds the checksum of each chunk to {@code checksums}.
   */
  RowGroup finishGroup(long outputPosition, ByteWriter output, IntArrayList checksums)
      throws IOException {
    finishPage();
    int groupStart = output.getLength();
    List<ColumnChunk> columns = new ArrayList<>(chunks.length);
    long uncompressedLength = 0;
    var retention = new RetentionLimit(maxRetainedChunkBytes);
    for (ChunkWriter chunk : chunks) {
      int start = output.getLength();
      ColumnChunk column = chunk.finishChunk(outputPosition + start, output);
      chunk.trimChunkBuffer(retention);
      columns.add(column);
      uncompressedLength += column.getMeta_data().getTotal_uncompressed_size();
      checksums.add(
          FileFooter.computeChecksum(output.getArray(), start, output.getLength() - start));
    }
    RowGroup group =
        new RowGroup(columns, uncompressedLength, rowCount)
            .setFile_offset(outputPosition + groupStart)
            .setTotal_compressed_size(output.getLength() - groupStart);
    rowCount = 0;
    inputBytes = 0;
    length = 0;
    return group;
  }

  @Override
  public void close() {
    compressor.close();
  }

  private void finishPage() throws IOException {
    if (pageRowCount == 0) {
      return;
    }
    length = 0;
    RetentionLimit retention = RetentionLimit.forPages();
    for (ChunkWriter chunk : chunks) {
      chunk.finishPage(pageRowCount);
      chunk.trimPageBuffers(retention);
      length += chunk.getLength();
    }
    nestedFields.values().forEach(nested -> nested.trimBuffers(retention));
    pageRowCount = 0;
    pageInputBytes = 0;
  }
}
