package io.lodestar.parquet.column;

import static com.google.common.base.Preconditions.checkState;

import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.bytes.RetentionLimit;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.format.DataPageHeader;
import org.apache.parquet.format.DictionaryPageHeader;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.Statistics;
import org.apache.parquet.format.Type;
import org.apache.parquet.format.Util;
import org.jspecify.annotations.Nullable;

/** Encodes the pages of one column, and keeps them until their row group is complete. */
public final class ChunkWriter {
  /**
   * The number of chunks for which a dictionary is not tried again after it did not reduce the size
   * enough.
   */
  private static final int BACKOFF_CHUNK_COUNT = 16;

  private final LeafColumn leaf;
  private final Type type;
  private final PageCompressor compressor;
  private final ColumnBuffer page;
  private final LevelWriter repetitionLevels;
  private final LevelWriter definitionLevels;
  private final @Nullable DictionaryEncoder dictionary;
  private final ByteWriter dataPages = new ByteWriter();
  private final Set<Encoding> encodings = EnumSet.noneOf(Encoding.class);
  private @Nullable ChunkReader sourceReader;
  private int dictionaryBackoff;

  /** The rows of a flat column, and the levels of a nested leaf. */
  private long entryCount;

  private long nullCount;
  private long uncompressedLength;
  private long minValue = Long.MAX_VALUE;
  private long maxValue = Long.MIN_VALUE;

  public ChunkWriter(LeafColumn leaf, int maxDictionaryBytes, PageCompressor compressor) {
    this.leaf = leaf;
    this.compressor = compressor;
    type = PhysicalTypes.getPhysicalType(leaf.type());
    page = new ColumnBuffer(leaf.type());
    repetitionLevels = new LevelWriter(leaf.maxRepetitionLevel());
    definitionLevels = new LevelWriter(leaf.maxDefinitionLevel());
    dictionary = type == Type.BYTE_ARRAY ? new DictionaryEncoder(maxDictionaryBytes) : null;
  }

  public ColumnBuffer getBuffer() {
    return page;
  }

  /** Returns the compressed length of the chunk's finished pages. */
  public int getLength() {
    return dataPages.getLength();
  }

  /** Adds the levels of a value, a null or an empty collection to the page of a nested leaf. */
  void addLevels(int repetitionLevel, int definitionLevel) {
    repetitionLevels.addLevel(repetitionLevel);
    definitionLevels.addLevel(definitionLevel);
  }

  int getLevelCount() {
    return definitionLevels.getCount();
  }

  /** Encodes the buffer as a page of {@code pageRowCount} rows, and clears it. */
  public void finishPage(int pageRowCount) throws IOException {
    ByteWriter body = compressor.body;
    body.clear();
    int pageEntryCount = leaf.isNested() ? getLevelCount() : pageRowCount;
    if (leaf.isNested()) {
      repetitionLevels.finishPage(body);
      definitionLevels.finishPage(body);
    } else if (leaf.maxDefinitionLevel() == 0) {
      checkState(
          page.valueCount == pageRowCount,
          "required column '%s' has %s values in %s rows",
          leaf.path().get(0),
          page.valueCount,
          pageRowCount);
    } else {
      DefinitionLevels.encode(page.presence, pageRowCount, page.valueCount, body);
    }
    Encoding encoding = encodeValues(body);
    encodings.add(encoding);
    PageHeader header =
        new PageHeader()
            .setData_page_header(
                new DataPageHeader(pageEntryCount, encoding, Encoding.RLE, Encoding.RLE));
    uncompressedLength += compressor.writePage(header, body, dataPages);
    entryCount += pageEntryCount;
    nullCount += pageEntryCount - page.valueCount;
    page.clear();
  }

  /**
   * Appends the pages of a chunk of the same column, which is at {@code offset} of {@code array}.
   * The buffer must be empty. A page is copied as it is, unless it is uncompressed, or refers to a
   * dictionary that differs from this chunk's.
   */
  public void appendChunk(ChunkInfo source, byte[] array, int offset) throws IOException {
    if (sourceReader == null) {
      sourceReader = new ChunkReader(leaf, compressor.getDecompressor());
    }
    sourceReader.wrap(source, array, offset);
    int pageIndex = 0;
    long totalNullCount = nullCount + source.nullCount();
    int end = offset + source.length();
    ByteArrayInputStream input = new ByteArrayInputStream(array, offset, source.length());
    boolean sharesDictionary = false;
    while (input.available() > 0) {
      int headerOffset = end - input.available();
      PageHeader header = Util.readPageHeader(input);
      int headerLength = end - input.available() - headerOffset;
      input.skipNBytes(header.getCompressed_page_size());
      if (!header.isSetData_page_header()) {
        sharesDictionary =
            dictionary != null
                && dictionaryBackoff == 0
                && dictionary.tryAdoptEntries(
                    sourceReader.readDictionaryBody(header, headerOffset + headerLength));
        continue;
      }
      int pageEntryCount = header.getData_page_header().getNum_values();
      Encoding encoding = header.getData_page_header().getEncoding();
      boolean usesDictionary = encoding == Encoding.RLE_DICTIONARY;
      if ((usesDictionary && !sharesDictionary) || !source.isCompressed()) {
        sourceReader.seekToPageIndex(pageIndex);
        copyPage(sourceReader);
        finishPage(pageEntryCount);
      } else {
        dataPages.writeBytes(array, headerOffset, headerLength + header.getCompressed_page_size());
        encodings.add(encoding);
        uncompressedLength += headerLength + header.getUncompressed_page_size();
        entryCount += pageEntryCount;
        if (!usesDictionary) {
          // Other readers may expect a chunk's dictionary-encoded pages to come first.
          dictionaryBackoff = Math.max(dictionaryBackoff, 1);
        }
      }
      pageIndex++;
    }
    nullCount = totalNullCount;
    minValue = Math.min(minValue, source.minValue());
    maxValue = Math.max(maxValue, source.maxValue());
  }

  /** Appends the chunk, which will be at {@code position} in the file, and starts the next one. */
  public ColumnChunk finishChunk(long position, ByteWriter output) throws IOException {
    int start = output.getLength();
    ColumnMetaData metadata = new ColumnMetaData();
    if (dictionary != null) {
      if (encodings.contains(Encoding.RLE_DICTIONARY)) {
        PageHeader header =
            new PageHeader()
                .setDictionary_page_header(
                    new DictionaryPageHeader(dictionary.getEntryCount(), Encoding.PLAIN));
        uncompressedLength += compressor.writePage(header, dictionary.getEntries(), output);
        encodings.add(Encoding.PLAIN);
        metadata.setDictionary_page_offset(position);
      }
      dictionary.clear();
      dictionaryBackoff = Math.max(0, dictionaryBackoff - 1);
    }
    metadata.setData_page_offset(position + output.getLength() - start);
    output.writeBytes(dataPages);
    Statistics statistics = new Statistics().setNull_count(nullCount);
    if (minValue <= maxValue) {
      int length = type == Type.INT32 ? Integer.BYTES : Long.BYTES;
      statistics
          .setMin_value(ChunkInfo.encodeBound(minValue, length))
          .setMax_value(ChunkInfo.encodeBound(maxValue, length));
    }
    encodings.add(Encoding.RLE);
    metadata
        .setType(type)
        .setEncodings(List.copyOf(encodings))
        .setPath_in_schema(leaf.path())
        .setCodec(CompressionCodec.ZSTD)
        .setNum_values(entryCount)
        .setTotal_uncompressed_size(uncompressedLength)
        .setTotal_compressed_size(output.getLength() - start)
        .setStatistics(statistics);
    dataPages.clear();
    encodings.clear();
    entryCount = 0;
    nullCount = 0;
    uncompressedLength = 0;
    minValue = Long.MAX_VALUE;
    maxValue = Long.MIN_VALUE;
    return new ColumnChunk(0).setMeta_data(metadata);
  }

  /** Releases the buffers for one page unless they fit {@code limit}. The page must be empty. */
  public void trimPageBuffers(RetentionLimit limit) {
    page.trimBuffers(limit);
    if (sourceReader != null && !limit.tryRetain(sourceReader.getRetainedBytes())) {
      sourceReader = null;
    }
  }

  /** Releases the buffer of finished pages unless it fits {@code limit}. It must be empty. */
  public void trimChunkBuffer(RetentionLimit limit) {
    if (!limit.tryRetain(dataPages.getArray().length)) {
      dataPages.clearAndTrim(0);
    }
  }

  private void copyPage(ChunkReader source) {
    page.copyPage(source.getVector(), source.getValueCount());
    for (int index = 0; leaf.isNested() && index < source.getLevelCount(); index++) {
      addLevels(source.getRepetitionLevel(index), source.getDefinitionLevel(index));
    }
  }

  private Encoding encodeValues(ByteWriter body) {
    if (dictionary != null && dictionaryBackoff == 0) {
      // A page of a nested leaf can have more values than rows. Ids are packed eight at a time.
      long[] ids =
          page.valueCount <= ColumnBuffer.MAX_ROW_COUNT
              ? compressor.scratchValues
              : new long[page.valueCount + Byte.SIZE];
      if (dictionary.encode(page, ids, body)) {
        return Encoding.RLE_DICTIONARY;
      }
      dictionaryBackoff = BACKOFF_CHUNK_COUNT;
    }
    long[] values = page.values;
    int count = page.valueCount;
    if (count == 0) {
      return Encoding.PLAIN;
    }
    switch (type) {
      case INT32, INT64 -> {
        updateBounds(values, count);
        DeltaEncoding.encode(values, count, type == Type.INT32, compressor.scratchValues, body);
        return Encoding.DELTA_BINARY_PACKED;
      }
      case BYTE_ARRAY -> {
        DeltaEncoding.encode(values, count, /* isInt32= */ true, compressor.scratchValues, body);
        body.writeBytes(page.contents);
        return Encoding.DELTA_LENGTH_BYTE_ARRAY;
      }
      case BOOLEAN -> BitPacking.pack(values, 0, count, 1, body);
      case FLOAT -> {
        for (int index = 0; index < count; index++) {
          body.writeInt((int) values[index]);
        }
      }
      case DOUBLE -> BitPacking.pack(values, 0, count, Long.SIZE, body);
      default -> body.writeBytes(page.contents);
    }
    return Encoding.PLAIN;
  }

  private void updateBounds(long[] values, int count) {
    long min = minValue;
    long max = maxValue;
    for (int index = 0; index < count; index++) {
      min = Math.min(min, values[index]);
      max = Math.max(max, values[index]);
    }
    minValue = min;
    maxValue = max;
  }
}
