package io.lodestar.parquet.column;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.runtime.IdleThreads;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.zip.CRC32;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.PageType;
import org.apache.parquet.format.Util;
import org.jspecify.annotations.Nullable;

/** The Zstandard contexts and the scratch space that all columns of one file share. */
public final class PageCompressor implements AutoCloseable {
  private static final int LEVEL = 1;

  // On text, fewer and longer matches from a larger table are both faster and smaller than the
  // level's defaults.
  private static final int MIN_MATCH_LENGTH = 6;
  private static final int HASH_BITS = 15;

  final ByteWriter body = new ByteWriter();
  final long[] scratchValues = new long[ColumnBuffer.MAX_ROW_COUNT];

  // Iceberg verifies no page checksum on S3, but every Zstandard decoder verifies that of a frame.
  private final ZstdCompressCtx context =
      new ZstdCompressCtx()
          .setLevel(LEVEL)
          .setMinMatch(MIN_MATCH_LENGTH)
          .setHashLog(HASH_BITS)
          .setChecksum(true);
  private final ByteWriter compressed = new ByteWriter();
  private final ByteArrayOutputStream headerBytes = new ByteArrayOutputStream();
  private final CRC32 checksum = new CRC32();
  private @Nullable ZstdDecompressCtx decompressor;

  ZstdDecompressCtx getDecompressor() {
    if (decompressor == null) {
      decompressor = new ZstdDecompressCtx();
    }
    return decompressor;
  }

  /** Completes {@code header}, appends it and the body, and returns their uncompressed length. */
  int writePage(PageHeader header, ByteWriter pageBody, ByteWriter output) throws IOException {
    IdleThreads.yieldIfDue();
    ByteWriter stored = compress(pageBody);
    IdleThreads.yieldIfDue();
    int length = stored.getLength();
    checksum.reset();
    checksum.update(stored.getArray(), 0, length);
    header
        .setType(header.isSetData_page_header() ? PageType.DATA_PAGE : PageType.DICTIONARY_PAGE)
        .setUncompressed_page_size(pageBody.getLength())
        .setCompressed_page_size(length)
        .setCrc((int) checksum.getValue());
    headerBytes.reset();
    Util.writePageHeader(header, headerBytes);
    output.writeBytes(headerBytes.toByteArray());
    output.writeBytes(stored);
    return headerBytes.size() + pageBody.getLength();
  }

  @Override
  public void close() {
    context.close();
    if (decompressor != null) {
      decompressor.close();
    }
  }

  private ByteWriter compress(ByteWriter input) {
    int bound = (int) Zstd.compressBound(input.getLength());
    compressed.clear();
    compressed.reserve(bound);
    compressed.truncate(
        context.compressByteArray(
            compressed.getArray(), 0, bound, input.getArray(), 0, input.getLength()));
    return compressed;
  }
}
