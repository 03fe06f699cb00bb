package io.lodestar.cli.load;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.common.io.ByteStreams;
import com.google.common.io.CountingOutputStream;
import com.google.common.io.LittleEndianDataOutputStream;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Type;
import org.apache.parquet.format.Util;

/** Makes a private copy of a Parquet file, in a form that DuckDB reads exactly. */
final class ParquetCopy {
  private static final int INT96_BYTES = 12;

  private ParquetCopy() {}

  /**
   * Returns {@code file} itself if DuckDB can read it as it is.
   *
   * @param isImported selects columns by name
   * @param isRaw selects the leaves of imported columns for which DuckDB must return the physical
   *     values
   */
  static InputFile createIfNeeded(
      Path file,
      ParquetFooter original,
      Predicate<String> isImported,
      Predicate<SchemaElement> isRaw)
      throws IOException {
    var footer = new ParquetFooter(original.metadata().deepCopy(), original.startPosition());
    Map<List<String>, SchemaElement> fieldsByPath = new HashMap<>();
    for (List<SchemaElement> elements : footer.listSubtrees()) {
      SchemaElement field = elements.getFirst();
      if (isImported.test(field.getName())) {
        fieldsByPath.put(List.of(field.getName()), field);
        ParquetNode.fromElements(elements)
            .streamLeaves()
            .filter(leaf -> isRaw.test(leaf.element()))
            .forEach(leaf -> declareAsRaw(leaf, footer));
      }
    }
    var splitChunks = new IdentityHashMap<ColumnMetaData, SchemaElement>();
    for (ColumnMetaData chunk : footer.listChunks()) {
      SchemaElement field = fieldsByPath.get(chunk.getPath_in_schema());
      if (field != null && ByteStreamSplit.needsTranscoding(field, chunk)) {
        splitChunks.put(chunk, field);
      }
    }
    if (splitChunks.isEmpty() && footer.equals(original)) {
      return new InputFile(file, false);
    }
    InputFile copy = InputFile.createTemporary();
    try (FileChannel input = FileChannel.open(file);
        var output =
            new CountingOutputStream(
                new BufferedOutputStream(Files.newOutputStream(copy.path())))) {
      ByteStreams.limit(Channels.newInputStream(input), footer.startPosition()).transferTo(output);
      for (ColumnMetaData chunk : footer.listChunks()) {
        SchemaElement field = splitChunks.get(chunk);
        if (field != null) {
          input.position(ParquetFooter.getStartPosition(chunk));
          ByteStreamSplit.transcodeChunk(
              field, chunk, new BufferedInputStream(Channels.newInputStream(input)), output);
        }
      }
      long footerPosition = output.getCount();
      Util.writeFileMetaData(footer.metadata(), output);
      new LittleEndianDataOutputStream(output)
          .writeInt(Math.toIntExact(output.getCount() - footerPosition));
      output.write("PAR1".getBytes(US_ASCII));
    } catch (IOException e) {
      throw copy.createCopyException(file, e);
    }
    return copy;
  }

  private static void declareAsRaw(ParquetNode leaf, ParquetFooter footer) {
    SchemaElement field = leaf.element();
    field.unsetLogicalType();
    field.unsetConverted_type();
    if (field.getType() == Type.INT96) {
      // Both types have the same plain and dictionary encodings.
      field.setType(Type.FIXED_LEN_BYTE_ARRAY).setType_length(INT96_BYTES);
      footer.listChunks().stream()
          .filter(chunk -> chunk.getPath_in_schema().equals(leaf.path()))
          .forEach(chunk -> chunk.setType(Type.FIXED_LEN_BYTE_ARRAY).unsetStatistics());
    }
  }
}
