package io.lodestar.parquet.column;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.schema.DataType;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.apache.parquet.format.ColumnChunk;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class ChunkWriterTest {
  private static final LeafColumn LEAF =
      LeafColumn.ofFlatField(1, "state", DataType.STRING, /* required= */ true);

  /** {@code dataPages} are the stored bytes that follow the dictionary. */
  private record Chunk(ChunkInfo info, ByteWriter bytes, String dataPages) {}

  @AutoClose private final PageCompressor compressor = new PageCompressor();

  @Test
  void copiesThePagesOfChunksWithTheSameValuesInAnotherOrder() throws IOException {
    Chunk first = writeChunk("open", "paid", "delivered", "open");
    Chunk second = writeChunk("delivered", "paid", "open");
    Chunk joined = joinChunks(first, second);
    assertThat(joined.dataPages()).isEqualTo(first.dataPages() + second.dataPages());
    assertThat(readValues(joined, 7))
        .containsExactly("open", "paid", "delivered", "open", "delivered", "paid", "open");
  }

  @Test
  void joinsChunksWhoseDictionariesAreShorterLongerOrDifferent() throws IOException {
    Chunk joined =
        joinChunks(
            writeChunk("b", "a"),
            writeChunk("a"),
            writeChunk("e", "d", "c", "b", "a"),
            writeChunk("f", "", "c"),
            writeChunk("b", "a"));
    assertThat(readValues(joined, 13))
        .containsExactly("b", "a", "a", "e", "d", "c", "b", "a", "f", "", "c", "b", "a");
  }

  private ChunkWriter createWriter() {
    return new ChunkWriter(LEAF, 1 << 20, compressor);
  }

  private Chunk writeChunk(String... values) throws IOException {
    ChunkWriter writer = createWriter();
    for (int row = 0; row < values.length; row++) {
      byte[] padded = Arrays.copyOf(values[row].getBytes(ISO_8859_1), 2 * ColumnVector.PADDING);
      writer.getBuffer().addBytes(row, 1, padded, new int[] {0}, new int[] {values[row].length()});
    }
    writer.finishPage(values.length);
    return finishChunk(writer);
  }

  private Chunk joinChunks(Chunk... chunks) throws IOException {
    ChunkWriter writer = createWriter();
    for (Chunk chunk : chunks) {
      writer.appendChunk(chunk.info(), chunk.bytes().getArray(), 0);
    }
    return finishChunk(writer);
  }

  private static Chunk finishChunk(ChunkWriter writer) throws IOException {
    var bytes = new ByteWriter();
    ColumnChunk column = writer.finishChunk(0, bytes);
    return new Chunk(
        ChunkInfo.fromFooter(column, /* checksum= */ 0),
        bytes,
        new String(bytes.toByteArray(), ISO_8859_1)
            .substring((int) column.getMeta_data().getData_page_offset()));
  }

  private List<String> readValues(Chunk chunk, int rowCount) throws IOException {
    var reader = new ChunkReader(LEAF, compressor.getDecompressor());
    reader.wrap(chunk.info(), chunk.bytes().getArray(), 0);
    List<String> values = new ArrayList<>();
    for (int row = 0; row < rowCount; row++) {
      ColumnVector page = reader.readPage(row);
      int index = row - reader.getPageStartRow();
      values.add(
          new String(
              page.getContents(),
              page.getContentOffset(index),
              page.getContentLength(index),
              ISO_8859_1));
    }
    return values;
  }
}
