package io.lodestar.cli.load;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.common.primitives.Longs;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.RandomAccessFile;
import java.nio.channels.Channels;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Util;

/**
 * A Parquet file's footer. DuckDB's {@code parquet_metadata} also formats the statistics, and fails
 * on the least timestamps, which it can read as values.
 */
record ParquetFooter(FileMetaData metadata, long startPosition) {
  /** The footer's length and the magic bytes. */
  private static final int TRAILER_BYTES = 8;

  private static final long FILE_BOUNDARY = Longs.fromByteArray("PAR1PAR1".getBytes(US_ASCII));

  /** Reads a footer that is known to be valid. */
  static ParquetFooter read(Path file) throws IOException {
    try (var input = new RandomAccessFile(file.toFile(), "r")) {
      long footerEnd = input.length() - TRAILER_BYTES;
      input.seek(footerEnd);
      long startPosition = footerEnd - Integer.reverseBytes(input.readInt());
      var footer =
          new ParquetFooter(Util.readFileMetaData(openStream(input, startPosition)), startPosition);
      footer.checkSingleFile(input);
      return footer;
    }
  }

  /** The footer of an appended file would select pages of the first, which ends after those. */
  private void checkSingleFile(RandomAccessFile file) throws IOException {
    long dataEnd =
        listChunks().stream()
            .mapToLong(chunk -> getStartPosition(chunk) + chunk.getTotal_compressed_size())
            .max()
            .orElse(0);
    InputStream gap = openStream(file, Math.max(0, dataEnd));
    long lastBytes = 0;
    for (long position = Math.max(0, dataEnd); position < startPosition; position++) {
      lastBytes = lastBytes << Byte.SIZE | gap.read();
      checkArgument(
          lastBytes != FILE_BOUNDARY, "it consists of several Parquet files; read each separately");
    }
  }

  private static InputStream openStream(RandomAccessFile file, long position) throws IOException {
    return new BufferedInputStream(Channels.newInputStream(file.getChannel().position(position)));
  }

  List<ColumnMetaData> listChunks() {
    return metadata.getRow_groups().stream()
        .flatMap(rowGroup -> rowGroup.getColumns().stream())
        .filter(ColumnChunk::isSetMeta_data)
        .map(ColumnChunk::getMeta_data)
        .toList();
  }

  static long getStartPosition(ColumnMetaData chunk) {
    // Some writers give 0 for a dictionary that does not exist.
    return chunk.getDictionary_page_offset() > 0
        ? Math.min(chunk.getDictionary_page_offset(), chunk.getData_page_offset())
        : chunk.getData_page_offset();
  }

  /** Returns the children of the schema's root. */
  List<SchemaElement> listFields() {
    return listSubtrees().stream().map(List::getFirst).toList();
  }

  /** Returns each child of the root, followed by its descendants, depth first as in the footer. */
  List<List<SchemaElement>> listSubtrees() {
    List<List<SchemaElement>> subtrees = new ArrayList<>();
    int remainingCount = 0;
    for (SchemaElement element : metadata.getSchema().subList(1, metadata.getSchemaSize())) {
      if (remainingCount == 0) {
        subtrees.add(new ArrayList<>());
        remainingCount = 1;
      }
      subtrees.getLast().add(element);
      remainingCount += element.getNum_children() - 1;
    }
    return subtrees;
  }
}
