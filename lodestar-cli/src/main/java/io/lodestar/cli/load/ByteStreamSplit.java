package io.lodestar.cli.load;

import static com.google.common.base.Preconditions.checkArgument;

import com.github.luben.zstd.ZstdInputStream;
import com.google.common.io.CountingOutputStream;
import com.google.common.primitives.Bytes;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.zip.GZIPInputStream;
import org.apache.commons.compress.compressors.lz4.BlockLZ4CompressorInputStream;
import org.apache.commons.compress.compressors.snappy.SnappyCompressorInputStream;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.format.DataPageHeader;
import org.apache.parquet.format.DataPageHeaderV2;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.FieldRepetitionType;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Type;
import org.apache.parquet.format.Util;
import org.brotli.dec.BrotliInputStream;

/** Converts BYTE_STREAM_SPLIT, which DuckDB decodes only for floating-point columns, to PLAIN. */
final class ByteStreamSplit {
  private static final int SNAPPY_WINDOW_BYTES = 64 << 10;

  private ByteStreamSplit() {}

  static boolean needsTranscoding(SchemaElement field, ColumnMetaData chunk) {
    return chunk.getEncodings().contains(Encoding.BYTE_STREAM_SPLIT)
        && chunk.getType() != Type.FLOAT
        && chunk.getType() != Type.DOUBLE
        && field.getRepetition_type() != FieldRepetitionType.REPEATED;
  }

  /** Writes the pages of a flat column uncompressed, and points {@code chunk} at them. */
  static void transcodeChunk(
      SchemaElement field, ColumnMetaData chunk, InputStream input, CountingOutputStream output)
      throws IOException {
    long startPosition = output.getCount();
    chunk.setData_page_offset(startPosition).unsetDictionary_page_offset();
    for (long valueCount = 0; valueCount < chunk.getNum_values(); ) {
      PageHeader header = Util.readPageHeader(input);
      byte[] page = readPage(chunk.getCodec(), header, input);
      checkIntact(page.length == header.getUncompressed_page_size(), field);
      if (header.isSetData_page_header()) {
        DataPageHeader data = header.getData_page_header();
        valueCount += data.getNum_values();
        if (data.getEncoding() == Encoding.BYTE_STREAM_SPLIT) {
          data.setEncoding(Encoding.PLAIN);
          interleaveValues(field, page, findValueOffset(field, data, page));
        }
      } else if (header.isSetData_page_header_v2()) {
        DataPageHeaderV2 data = header.getData_page_header_v2().setIs_compressed(false);
        valueCount += data.getNum_values();
        if (data.getEncoding() == Encoding.BYTE_STREAM_SPLIT) {
          data.setEncoding(Encoding.PLAIN);
          interleaveValues(
              field,
              page,
              data.getRepetition_levels_byte_length() + data.getDefinition_levels_byte_length());
        }
      }
      header.setCompressed_page_size(page.length).unsetCrc();
      Util.writePageHeader(header, output);
      output.write(page);
      if (header.isSetDictionary_page_header()) {
        chunk.setDictionary_page_offset(startPosition).setData_page_offset(output.getCount());
      }
    }
    chunk
        .setCodec(CompressionCodec.UNCOMPRESSED)
        .setTotal_compressed_size(output.getCount() - startPosition);
  }

  private static byte[] readPage(CompressionCodec codec, PageHeader header, InputStream input)
      throws IOException {
    DataPageHeaderV2 data = header.getData_page_header_v2();
    // Version 2 stores the levels uncompressed.
    byte[] levels =
        input.readNBytes(
            data == null
                ? 0
                : data.getRepetition_levels_byte_length()
                    + data.getDefinition_levels_byte_length());
    byte[] stored = input.readNBytes(header.getCompressed_page_size() - levels.length);
    boolean isCompressed = stored.length > 0 && (data == null || data.isIs_compressed());
    try (InputStream content =
        openDecompressor(
            isCompressed ? codec : CompressionCodec.UNCOMPRESSED,
            new ByteArrayInputStream(stored))) {
      return Bytes.concat(
          levels, content.readNBytes(header.getUncompressed_page_size() - levels.length));
    }
  }

  private static InputStream openDecompressor(CompressionCodec codec, InputStream input)
      throws IOException {
    return switch (codec) {
      case UNCOMPRESSED -> input;
      case SNAPPY -> new SnappyCompressorInputStream(input, SNAPPY_WINDOW_BYTES);
      case GZIP -> new GZIPInputStream(input);
      case BROTLI -> new BrotliInputStream(input);
      case ZSTD -> new ZstdInputStream(input);
      case LZ4_RAW -> new BlockLZ4CompressorInputStream(input);
      case LZ4, LZO ->
          throw new IllegalArgumentException(
              "the compression codec " + codec + " is not supported");
    };
  }

  /** In version 1, the definition levels of an optional column follow their length. */
  private static int findValueOffset(SchemaElement field, DataPageHeader data, byte[] page) {
    if (field.getRepetition_type() != FieldRepetitionType.OPTIONAL) {
      return 0;
    }
    checkIntact(
        data.getDefinition_level_encoding() == Encoding.RLE && page.length >= Integer.BYTES, field);
    return Integer.BYTES + ByteBuffer.wrap(page).order(ByteOrder.LITTLE_ENDIAN).getInt();
  }

  /** From {@code valueOffset} on, the page has the first byte of all values, then the second. */
  private static void interleaveValues(SchemaElement field, byte[] page, int valueOffset) {
    int width =
        switch (field.getType()) {
          case INT32 -> Integer.BYTES;
          case INT64 -> Long.BYTES;
          default -> field.getType_length();
        };
    checkIntact(
        width > 0
            && valueOffset >= 0
            && valueOffset <= page.length
            && (page.length - valueOffset) % width == 0,
        field);
    byte[] streams = Arrays.copyOfRange(page, valueOffset, page.length);
    int valueCount = streams.length / width;
    for (int stream = 0; stream < width; stream++) {
      for (int value = 0; value < valueCount; value++) {
        page[valueOffset + value * width + stream] = streams[stream * valueCount + value];
      }
    }
  }

  private static void checkIntact(boolean condition, SchemaElement field) {
    checkArgument(
        condition, "the file is damaged: a page of column '%s' is malformed", field.getName());
  }
}
