package io.lodestar.cli.load;

import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.channels.Channels;
import java.nio.file.Path;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.Util;

/**
 * Reads sizes from a Parquet footer. DuckDB's {@code parquet_metadata} also formats the statistics,
 * and fails on the least timestamps, which it can read as values.
 */
final class ParquetSize {
  /** The footer's length and the magic bytes. */
  private static final int TRAILER_BYTES = 8;

  private ParquetSize() {}

  /** Returns the uncompressed size of all columns of a file whose footer is valid. */
  static long readUncompressedBytes(Path file) throws IOException {
    try (var input = new RandomAccessFile(file.toFile(), "r")) {
      long footerEnd = input.length() - TRAILER_BYTES;
      input.seek(footerEnd);
      input.seek(footerEnd - Integer.reverseBytes(input.readInt()));
      var footer = new BufferedInputStream(Channels.newInputStream(input.getChannel()));
      return Util.readFileMetaData(footer).getRow_groups().stream()
          .flatMap(rowGroup -> rowGroup.getColumns().stream())
          .filter(ColumnChunk::isSetMeta_data)
          .mapToLong(chunk -> chunk.getMeta_data().getTotal_uncompressed_size())
          .sum();
    }
  }
}
