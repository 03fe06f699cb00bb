package io.lodestar.parquet.column;

import static com.google.common.base.Preconditions.checkState;

import com.github.luben.zstd.ZstdDecompressCtx;
import io.lodestar.core.bytes.ByteReader;
import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.bytes.MalformedDataException;
import io.lodestar.core.bytes.RetentionLimit;
import io.lodestar.core.runtime.IdleThreads;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.Arrays;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.Type;
import org.apache.parquet.format.Util;

/**
 * Decodes the pages that a {@link ChunkWriter} wrote, from bytes whose checksum was verified. It
 * decompresses only the pages that are requested.
 */
public final class ChunkReader {
  private final Type type;
  private final boolean required;
  private final boolean isNested;
  private final LevelReader repetitionLevels;
  private final LevelReader definitionLevels;
  private final ZstdDecompressCtx decompressor;
  private final ColumnVector vector;
  private final ByteWriter body = new ByteWriter();
  private final ByteWriter dictionaryBody = new ByteWriter();
  private final LongArrayList dictionary = new LongArrayList();
  private int maxEntryLength;
  private byte[] chunk = new byte[0];
  private boolean isCompressed;
  private int chunkStart;
  private int chunkEnd;
  private int nextHeaderOffset;
  private int pageHeaderOffset;
  private int pageStartRow;
  private int pageEndRow;

  // The current data page as a range of page indexes, which is empty whenever that of rows is.
  private int pageStartIndex;
  private int pageEndIndex;

  private int valueCount;
  private boolean isIndexedByRow;

  public ChunkReader(LeafColumn leaf, ZstdDecompressCtx decompressor) {
    required = leaf.maxDefinitionLevel() == 0;
    isNested = leaf.isNested();
    repetitionLevels = new LevelReader(leaf.maxRepetitionLevel());
    definitionLevels = new LevelReader(leaf.maxDefinitionLevel());
    this.decompressor = decompressor;
    type = PhysicalTypes.getPhysicalType(leaf.type());
    vector = new ColumnVector(leaf.type());
    Arrays.fill(vector.presence, -1L);
  }

  /** Switches to the chunk that was fetched to {@code offset} of {@code array}. */
  public void wrap(ChunkInfo info, byte[] array, int offset) {
    isCompressed = info.isCompressed();
    chunk = array;
    chunkStart = offset;
    chunkEnd = offset + info.length();
    rewind();
  }

  /** Returns the first row of the current page, counted from the start of the chunk. */
  public int getPageStartRow() {
    return pageStartRow;
  }

  public int getPageEndRow() {
    return pageEndRow;
  }

  /** Returns the number of data pages before the current one, which all columns share. */
  public int getPageIndex() {
    return pageStartIndex;
  }

  /** Returns the page that holds {@code row}. The result is valid until the next call. */
  public ColumnVector readPage(int row) throws IOException {
    seekToRow(row);
    if (!isIndexedByRow) {
      vector.indexByRow();
      isIndexedByRow = true;
    }
    return vector;
  }

  /**
   * Like {@link #readPage}, but the values are adjacent, with no gap for a null. The two methods
   * cannot be used for the same page.
   */
  public ColumnVector readDensePage(int row) throws IOException {
    seekToRow(row);
    checkState(
        !isIndexedByRow || valueCount == 0 || valueCount == pageEndRow - pageStartRow,
        "the page was already read by row");
    return vector;
  }

  /**
   * Releases the buffers of the current page unless they fit {@code limit}. Like a read, it
   * invalidates the last result.
   */
  public void trimPageBuffers(RetentionLimit limit) {
    if (!limit.tryRetain(getPageBufferBytes())) {
      body.clearAndTrim(0);
      vector.contents = body.getArray();
      vector.values = new long[0];
      // The page is decoded again if it is requested again.
      nextHeaderOffset = pageHeaderOffset;
      pageEndRow = pageStartRow;
      pageEndIndex = pageStartIndex;
      repetitionLevels.releaseArray();
      definitionLevels.releaseArray();
    }
  }

  /**
   * Decodes a page into {@link #getVector}, densely. The pages of a nested leaf are found only this
   * way, because their headers count levels and not rows.
   */
  void seekToPageIndex(int pageIndex) throws IOException {
    seekToPage(Integer.MAX_VALUE, pageIndex);
  }

  ColumnVector getVector() {
    return vector;
  }

  /** Returns the number of non-null values in the current page. */
  int getValueCount() {
    return valueCount;
  }

  /** Returns the number of values, nulls and empty collections in the current page. */
  int getLevelCount() {
    return pageEndRow - pageStartRow;
  }

  int getRepetitionLevel(int index) {
    return repetitionLevels.getLevel(index);
  }

  int getDefinitionLevel(int index) {
    return definitionLevels.getLevel(index);
  }

  /** Returns the capacity of the buffers for a page and the dictionary. */
  long getRetainedBytes() {
    return getPageBufferBytes()
        + dictionaryBody.getArray().length
        + (long) Long.BYTES * dictionary.elements().length;
  }

  private long getPageBufferBytes() {
    return body.getArray().length + (long) Long.BYTES * vector.values.length;
  }

  private void seekToRow(int row) throws IOException {
    if (row < pageStartRow || row >= pageEndRow) {
      seekToPage(row, Integer.MAX_VALUE);
    }
  }

  /** Decodes the first page that holds {@code row} or has {@code pageIndex}. */
  private void seekToPage(int row, int pageIndex) throws IOException {
    if (row < pageStartRow || pageIndex < pageStartIndex) {
      rewind();
    }
    while (row >= pageEndRow && pageIndex >= pageEndIndex) {
      pageHeaderOffset = nextHeaderOffset;
      ByteArrayInputStream input =
          new ByteArrayInputStream(chunk, nextHeaderOffset, chunkEnd - nextHeaderOffset);
      PageHeader header = Util.readPageHeader(input);
      int bodyOffset = chunkEnd - input.available();
      nextHeaderOffset = bodyOffset + header.getCompressed_page_size();
      if (header.isSetDictionary_page_header()) {
        decodeDictionary(readDictionaryBody(header, bodyOffset));
        continue;
      }
      pageStartRow = pageEndRow;
      pageEndRow += header.getData_page_header().getNum_values();
      pageStartIndex = pageEndIndex++;
      if (row < pageEndRow || pageIndex < pageEndIndex) {
        decodePage(
            decompress(header, bodyOffset, body), header.getData_page_header().getEncoding());
      }
    }
  }

  private void rewind() {
    nextHeaderOffset = chunkStart;
    pageHeaderOffset = chunkStart;
    pageStartRow = 0;
    pageEndRow = 0;
    pageStartIndex = 0;
    pageEndIndex = 0;
  }

  /** Returns the body of the dictionary page at {@code bodyOffset} of the chunk's array. */
  ByteReader readDictionaryBody(PageHeader header, int bodyOffset) {
    return decompress(header, bodyOffset, dictionaryBody);
  }

  private ByteReader decompress(PageHeader header, int bodyOffset, ByteWriter output) {
    IdleThreads.yieldIfDue();
    int length = header.getUncompressed_page_size();
    output.clear();
    output.reserve(length + ColumnVector.PADDING);
    if (isCompressed) {
      decompressor.decompressByteArray(
          output.getArray(), 0, length, chunk, bodyOffset, header.getCompressed_page_size());
    } else {
      System.arraycopy(chunk, bodyOffset, output.getArray(), 0, length);
    }
    return new ByteReader(output.getArray(), 0, length);
  }

  private void decodeDictionary(ByteReader input) {
    dictionary.clear();
    maxEntryLength = 0;
    while (input.hasRemaining()) {
      int length = input.readInt();
      maxEntryLength = Math.max(maxEntryLength, length);
      dictionary.add(ColumnVector.toContentReference(input.skip(length), length));
    }
  }

  private void decodePage(ByteReader input, Encoding encoding) {
    int rowCount = pageEndRow - pageStartRow;
    if (isNested) {
      repetitionLevels.wrap(input);
      definitionLevels.wrap(input);
      valueCount = definitionLevels.countMaxLevels(rowCount);
    } else {
      valueCount = required ? rowCount : DefinitionLevels.decode(input, rowCount, vector.presence);
    }
    isIndexedByRow = valueCount == 0 || valueCount == rowCount;
    vector.indexByValue();
    if (valueCount == 0) {
      vector.maxContentLength = 0;
      return;
    }
    // A null row after the last value maps to the index valueCount.
    if (vector.values.length <= valueCount) {
      vector.values = new long[valueCount + valueCount / 8 + 1];
    }
    long[] values = vector.values;
    vector.contents = input.getArray();
    switch (encoding) {
      case DELTA_BINARY_PACKED -> decodeIntegers(input, values, valueCount);
      case DELTA_LENGTH_BYTE_ARRAY -> decodeByteArrays(input, values, valueCount);
      case RLE_DICTIONARY -> decodeDictionaryIds(input, values, valueCount);
      case PLAIN -> decodePlain(input, values, valueCount);
      default -> throw new MalformedDataException("unsupported page encoding " + encoding);
    }
  }

  private void decodeIntegers(ByteReader input, long[] values, int count) {
    DeltaEncoding.decode(input, values, count);
    if (type == Type.INT32) {
      for (int index = 0; index < count; index++) {
        values[index] = (int) values[index];
      }
    }
  }

  private void decodeByteArrays(ByteReader input, long[] values, int count) {
    int maxLength = 0;
    DeltaEncoding.decode(input, values, count);
    for (int index = 0, offset = input.getPosition(); index < count; index++) {
      int length = (int) values[index];
      values[index] = ColumnVector.toContentReference(offset, length);
      offset += length;
      maxLength = Math.max(maxLength, length);
    }
    vector.maxContentLength = maxLength;
  }

  private void decodeDictionaryIds(ByteReader input, long[] values, int count) {
    int width = input.readByte();
    int groupCount = input.readVarInt() >>> 1;
    BitPacking.unpack(input.getArray(), input.skip(groupCount * width), width, values, 0, count);
    long[] entries = dictionary.elements();
    for (int index = 0; index < count; index++) {
      values[index] = entries[(int) values[index]];
    }
    vector.contents = dictionaryBody.getArray();
    vector.maxContentLength = maxEntryLength;
  }

  private void decodePlain(ByteReader input, long[] values, int count) {
    int offset = input.getPosition();
    if (type == Type.FIXED_LEN_BYTE_ARRAY) {
      for (int index = 0; index < count; index++) {
        values[index] =
            ColumnVector.toContentReference(
                offset + index * PhysicalTypes.FIXED_LENGTH, PhysicalTypes.FIXED_LENGTH);
      }
    } else {
      int width = type == Type.BOOLEAN ? 1 : type == Type.FLOAT ? Float.SIZE : Double.SIZE;
      BitPacking.unpack(input.getArray(), offset, width, values, 0, count);
    }
  }
}
