package io.lodestar.cli.load;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.io.ByteStreams;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.zip.CRC32;
import java.util.zip.CheckedInputStream;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.Util;

/** Verifies the optional checksums of Parquet pages, which DuckDB ignores. */
final class ParquetChecksums {
  private ParquetChecksums() {}

  /** Throws {@link IllegalArgumentException} for the first page that fails its checksum. */
  static void verifyPages(Path file, ParquetFooter footer) throws IOException {
    try (FileChannel channel = FileChannel.open(file)) {
      for (ColumnMetaData chunk : footer.listChunks()) {
        long position = ParquetFooter.getStartPosition(chunk);
        verifyChunk(
            new BufferedInputStream(Channels.newInputStream(channel.position(position))), chunk);
      }
    }
  }

  /** Counts values, because old writers omit the dictionary's header from the chunk's size. */
  private static void verifyChunk(InputStream input, ColumnMetaData chunk) throws IOException {
    for (long valueCount = 0; valueCount < chunk.getNum_values(); ) {
      PageHeader header = Util.readPageHeader(input);
      if (header.isSetCrc()) {
        var page =
            new CheckedInputStream(
                ByteStreams.limit(input, header.getCompressed_page_size()), new CRC32());
        ByteStreams.exhaust(page);
        checkArgument(
            (int) page.getChecksum().getValue() == header.getCrc(),
            "the file is damaged: a page of column '%s' fails its checksum",
            String.join(".", chunk.getPath_in_schema()));
      } else {
        input.skipNBytes(header.getCompressed_page_size());
      }
      if (header.isSetData_page_header()) {
        valueCount += header.getData_page_header().getNum_values();
      } else if (header.isSetData_page_header_v2()) {
        valueCount += header.getData_page_header_v2().getNum_values();
      }
    }
  }
}
