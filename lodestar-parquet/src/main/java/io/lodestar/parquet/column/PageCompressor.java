package io.lodestar.parquet.column;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import io.lodestar.core.bytes.ByteWriter;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.zip.CRC32;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.PageType;
import org.apache.parquet.format.Util;

/** The Zstandard context and the scratch space that all columns of one file share. */
public final class PageCompressor implements AutoCloseable {
  private static final int LEVEL = 1;

  final ByteWriter body = new ByteWriter();
  final long[] scratchValues = new long[ColumnBuffer.MAX_ROW_COUNT];

  private final ZstdCompressCtx context = new ZstdCompressCtx().setLevel(LEVEL);
  private final ByteWriter compressed = new ByteWriter();
  private final ByteArrayOutputStream headerBytes = new ByteArrayOutputStream();
  private final CRC32 checksum = new CRC32();

  /**
   * Completes {@code header}, appends it and the compressed body, and returns their uncompressed
   * length.
   */
  int writePage(PageHeader header, ByteWriter pageBody, ByteWriter output) throws IOException {
    int bound = (int) Zstd.compressBound(pageBody.getLength());
    compressed.clear();
    compressed.reserve(bound);
    int length =
        context.compressByteArray(
            compressed.getArray(), 0, bound, pageBody.getArray(), 0, pageBody.getLength());
    checksum.reset();
    checksum.update(compressed.getArray(), 0, length);
    header
        .setType(header.isSetData_page_header() ? PageType.DATA_PAGE : PageType.DICTIONARY_PAGE)
        .setUncompressed_page_size(pageBody.getLength())
        .setCompressed_page_size(length)
        .setCrc((int) checksum.getValue());
    headerBytes.reset();
    Util.writePageHeader(header, headerBytes);
    output.writeBytes(headerBytes.toByteArray());
    output.writeBytes(compressed.getArray(), 0, length);
    return headerBytes.size() + pageBody.getLength();
  }

  @Override
  public void close() {
    context.close();
  }
}
