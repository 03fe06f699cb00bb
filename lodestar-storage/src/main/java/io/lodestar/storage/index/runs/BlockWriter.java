package io.lodestar.storage.index.runs;

import static com.google.common.base.Preconditions.checkState;
import static io.lodestar.storage.index.runs.PagedBlockIndex.BLOCK_LENGTH;
import static io.lodestar.storage.index.runs.PagedBlockIndex.TRAILER_LENGTH;

import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.bytes.Bytes;
import io.lodestar.core.runtime.IdleThreads;
import io.lodestar.storage.index.engine.RowLayout;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Writes the blocks and the block index of one run. Rows continue from one block into the next, so
 * only the last block of an index page has padding, which starts with a zero byte.
 *
 * <pre>
 * block  bytes of rows, short offset of the first row that starts here or else 0xffff, checksum
 * row    varint length of the rest, varint bucket key part, varint version + 1, sized key, value
 * </pre>
 *
 * The second field holds the high half of the sort key, shifted left by one bit. With the low bit
 * set, as in each block's first row, it is the distance from the lowest one, and otherwise that
 * from the previous row's. The low half is a hash of the key, and is not stored.
 */
final class BlockWriter {
  /** From this many blocks on, a page ends before the first row that does not fit in its block. */
  private static final int PAGE_BLOCK_COUNT = 512;

  private static final int NO_ROW_START = 0xffff;
  private static final int MAX_HEADER_LENGTH = 24;

  private final SectionWriter output;
  private final ByteWriter buffer;
  private final long position;
  private final byte[] header = new byte[MAX_HEADER_LENGTH];
  private final LongArrayList blockKeys = new LongArrayList();
  private final List<byte[]> pages = new ArrayList<>();
  private final ByteWriter pageEntries = new ByteWriter(0);

  private long rowCount;
  private long rowLength;
  private int maxRowLength;
  private long minSortKey;
  private long lastSortKey;
  private int blockCapacity;
  private int blockLength;
  private int firstRowOffset;
  private long dataLength;

  BlockWriter(SectionWriter output) {
    this.output = output;
    buffer = output.getBuffer();
    int remainingLength = (int) (-output.getPosition() & (BLOCK_LENGTH - 1));
    if (remainingLength <= TRAILER_LENGTH) {
      output.skipBytes(remainingLength);
    }
    position = output.getPosition();
    beginBlock();
  }

  long getPosition() {
    return position;
  }

  long getRowCount() {
    return rowCount;
  }

  /** Valid after {@link #finish}. */
  long getDataLength() {
    return dataLength;
  }

  /**
   * Appends the header and the key of a row in {@link RowLayout}, with a value in its stored form.
   *
   * @param decodedLength the length of the value once it is decoded
   */
  void addRow(
      byte[] row, int offset, byte[] value, int valueOffset, int valueLength, int decodedLength)
      throws IOException {
    long sortKey = RowLayout.getSortKey(row, offset);
    checkState(
        rowCount == 0 || sortKey >= lastSortKey,
        "sortKey=%s follows lastSortKey=%s",
        sortKey,
        lastSortKey);
    int keyLength = RowLayout.getKeyLength(row, offset);
    if (sortKey != lastSortKey && endsPageBefore(MAX_HEADER_LENGTH + keyLength + valueLength)) {
      buffer.writeZeros(blockCapacity - blockLength);
      endBlock();
      endPage();
    } else if (blockLength == blockCapacity) {
      endBlock();
    }
    long bucketKeyPart = RowLayout.getBucketKeyPart(sortKey);
    long field = (bucketKeyPart - RowLayout.getBucketKeyPart(lastSortKey)) >>> 31;
    if (firstRowOffset == NO_ROW_START) {
      firstRowOffset = blockLength;
      field = (bucketKeyPart - Long.MIN_VALUE) >>> 31 | 1;
    }
    minSortKey = rowCount++ == 0 ? sortKey : minSortKey;
    lastSortKey = sortKey;
    int decodedRowLength = RowLayout.HEADER_LENGTH + keyLength + decodedLength;
    rowLength += decodedRowLength;
    maxRowLength = Math.max(maxRowLength, decodedRowLength);

    long versionField = RowLayout.getVersion(row, offset) + 1;
    int bodyLength =
        getVarLongLength(field)
            + getVarLongLength(versionField)
            + Bytes.getVarIntLength(keyLength)
            + keyLength
            + valueLength;
    int headerLength = Bytes.putVarLong(header, 0, bodyLength);
    headerLength = Bytes.putVarLong(header, headerLength, field);
    headerLength = Bytes.putVarLong(header, headerLength, versionField);
    appendBytes(header, 0, Bytes.putVarLong(header, headerLength, keyLength));
    appendBytes(row, offset + RowLayout.HEADER_LENGTH, keyLength);
    appendBytes(value, valueOffset, valueLength);
  }

  /** Writes the last block and the block index. */
  RunDescriptor.PagedLayout finish(long symbolFileId) throws IOException {
    if (rowCount > 0) {
      endBlock();
      endPage();
    }
    dataLength = output.getPosition() - position;
    for (byte[] page : pages) {
      output.writeSection(page);
    }
    long pagesLength = output.getPosition() - position - dataLength;
    byte[] directory = encodeDirectory();
    output.writeSection(directory);
    return new RunDescriptor.PagedLayout(rowLength, pagesLength, directory.length, symbolFileId);
  }

  /** Returns the finished index, with all pages in memory. */
  BlockIndex createIndex(RunDescriptor descriptor) {
    var index = PagedBlockIndex.decodeDirectory(output.getFile(), descriptor, encodeDirectory());
    index.keepPages(
        IntStream.range(0, pages.size()).mapToObj(i -> index.createPage(i, pages.get(i))).toList());
    return index;
  }

  private boolean endsPageBefore(int length) {
    return blockKeys.size() + 1 >= PAGE_BLOCK_COUNT && length > blockCapacity - blockLength;
  }

  private void appendBytes(byte[] source, int offset, int length) throws IOException {
    int start = offset;
    while (offset + length - start > blockCapacity - blockLength) {
      int count = blockCapacity - blockLength;
      buffer.writeBytes(source, start, count);
      start += count;
      endBlock();
    }
    buffer.writeBytes(source, start, offset + length - start);
    blockLength += offset + length - start;
  }

  private void beginBlock() {
    blockCapacity = BLOCK_LENGTH - (int) (output.getPosition() % BLOCK_LENGTH) - TRAILER_LENGTH;
    blockLength = 0;
    firstRowOffset = NO_ROW_START;
  }

  private void endBlock() throws IOException {
    buffer.writeByte(firstRowOffset);
    buffer.writeByte(firstRowOffset >>> Byte.SIZE);
    output.endSection();
    blockKeys.add(lastSortKey);
    beginBlock();
    IdleThreads.yieldIfDue();
  }

  private void endPage() {
    pages.add(BlockBoundaries.encodeKeys(blockKeys.elements(), blockKeys.size()));
    pageEntries.writeLong(lastSortKey);
    pageEntries.writeVarInt(blockKeys.size());
    pageEntries.writeVarInt(pages.getLast().length);
    blockKeys.clear();
  }

  private byte[] encodeDirectory() {
    var directory = new ByteWriter(pageEntries.getLength() + 32);
    directory.writeLong(minSortKey);
    directory.writeVarInt(maxRowLength);
    directory.writeVarInt(pages.size());
    directory.writeBytes(pageEntries);
    return directory.toByteArray();
  }

  private static int getVarLongLength(long value) {
    return (70 - Long.numberOfLeadingZeros(value | 1)) / 7;
  }
}
