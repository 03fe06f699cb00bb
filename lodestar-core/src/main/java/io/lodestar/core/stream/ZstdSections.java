package io.lodestar.core.stream;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdException;
import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.bytes.MalformedDataException;

/**
 * The zstd calls of {@link SectionCodec}. A process that meets no such section never loads zstd.
 */
final class ZstdSections {
  private static final int LEVEL = 1;

  // Creating a context costs more than a typical section.
  private static final ThreadLocal<ZstdCompressCtx> COMPRESSOR =
      ThreadLocal.withInitial(() -> new ZstdCompressCtx().setLevel(LEVEL).setContentSize(false));
  private static final ThreadLocal<ZstdDecompressCtx> DECOMPRESSOR =
      ThreadLocal.withInitial(ZstdDecompressCtx::new);

  private ZstdSections() {}

  static int getMaxCompressedLength(int length) {
    return Math.toIntExact(Zstd.compressBound(length));
  }

  /** Returns the number of bytes written to {@code target}. */
  static int compress(ByteWriter values, byte[] target, int offset, int capacity) {
    return COMPRESSOR
        .get()
        .compressByteArray(target, offset, capacity, values.getArray(), 0, values.getLength());
  }

  /** Returns the number of bytes written to {@code target}. */
  static int decompress(
      byte[] source, int sourceOffset, int sourceLength, byte[] target, int offset, int capacity) {
    try {
      return DECOMPRESSOR
          .get()
          .decompressByteArray(target, offset, capacity, source, sourceOffset, sourceLength);
    } catch (ZstdException e) {
      throw new MalformedDataException("invalid zstd section", e);
    }
  }
}
