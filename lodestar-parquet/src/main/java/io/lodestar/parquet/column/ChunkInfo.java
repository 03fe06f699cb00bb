package io.lodestar.parquet.column;

import io.lodestar.core.bytes.Bytes;
import java.util.Arrays;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.format.Statistics;

/**
 * The location and statistics of one column in one row group.
 *
 * @param checksum the CRC-32 of all its bytes, page headers included
 * @param minValue the least value of an integer column; above {@code maxValue} if there are no
 *     bounds
 */
public record ChunkInfo(
    long position,
    int length,
    int checksum,
    boolean isCompressed,
    long nullCount,
    long minValue,
    long maxValue) {
  public static ChunkInfo fromFooter(ColumnChunk chunk, int checksum) {
    ColumnMetaData metadata = chunk.getMeta_data();
    Statistics statistics = metadata.getStatistics();
    boolean hasBounds = statistics.isSetMin_value();
    return new ChunkInfo(
        metadata.isSetDictionary_page_offset()
            ? metadata.getDictionary_page_offset()
            : metadata.getData_page_offset(),
        Math.toIntExact(metadata.getTotal_compressed_size()),
        checksum,
        metadata.getCodec() == CompressionCodec.ZSTD,
        statistics.getNull_count(),
        hasBounds ? decodeBound(statistics.getMin_value()) : Long.MAX_VALUE,
        hasBounds ? decodeBound(statistics.getMax_value()) : Long.MIN_VALUE);
  }

  /** Returns the little-endian integer of 4 or 8 bytes. */
  public static long decodeBound(byte[] bound) {
    return bound.length == Integer.BYTES ? Bytes.getInt(bound, 0) : Bytes.getLong(bound, 0);
  }

  /** Returns the first {@code length} little-endian bytes of {@code value}. */
  public static byte[] encodeBound(long value, int length) {
    byte[] bound = new byte[Long.BYTES];
    Bytes.putLong(bound, 0, value);
    return Arrays.copyOf(bound, length);
  }
}
