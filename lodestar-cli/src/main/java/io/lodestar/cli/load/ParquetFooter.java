package io.lodestar.cli.load;

import java.io.BufferedInputStream;
import java.io.IOException;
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

  /** Reads a footer that is known to be valid. */
  static ParquetFooter read(Path file) throws IOException {
    try (var input = new RandomAccessFile(file.toFile(), "r")) {
      long footerEnd = input.length() - TRAILER_BYTES;
      input.seek(footerEnd);
      long startPosition = footerEnd - Integer.reverseBytes(input.readInt());
      input.seek(startPosition);
      var footer = new BufferedInputStream(Channels.newInputStream(input.getChannel()));
      return new ParquetFooter(Util.readFileMetaData(footer), startPosition);
    }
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
