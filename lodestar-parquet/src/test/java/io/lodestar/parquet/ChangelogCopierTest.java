package io.lodestar.parquet;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lodestar.core.change.ChangeBatch;
import io.lodestar.core.history.OffsetRange;
import io.lodestar.core.schema.Schema;
import io.lodestar.parquet.column.ChunkInfo;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ChangelogCopierTest {
  private final RandomTable table = new RandomTable(4, 4, 2000);

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void copiesAnyMixOfRowGroupsAndKeepsTheStatistics(long seed) throws IOException {
    SplittableRandom random = new SplittableRandom(seed);
    List<FileSlice> slices = new ArrayList<>();
    for (int file = 0; file < 8; file++) {
      if (file == 2) {
        table.addColumn();
      }
      List<OffsetRange> ranges = new ArrayList<>();
      for (int bucket = 0; bucket < 3; bucket++) {
        int startOffset = table.getChanges(bucket).size();
        table.appendChanges(bucket, 1 + random.nextInt(random.nextInt(3) == 0 ? 100 : 9000));
        ranges.add(new OffsetRange(bucket, startOffset, table.getChanges(bucket).size()));
      }
      slices.addAll(table.writeFile(ranges));
    }
    slices.sort(Comparator.comparingInt(FileSlice::bucket));
    FileSlice last = slices.remove(slices.size() - 1);
    slices.add(last.withOffsets(last.startOffset(), last.endOffset() - 1));

    ByteArrayOutputStream output = new ByteArrayOutputStream();
    FileSummary copied = copySlices(slices, RandomTable.EXTENDED_SCHEMA, output);
    List<FileSlice> copiedSlices = table.storeFile(copied, output);
    assertThat(
            RandomTable.decodeChanges(new ChangelogReader(table.getOpener(), null, copiedSlices)))
        .isEqualTo(table.getChanges(slices));

    ChangelogWriter writer =
        new ChangelogWriter(RandomTable.EXTENDED_SCHEMA, OutputStream.nullOutputStream());
    for (FileSlice slice : copiedSlices) {
      for (ChangeBatch batch :
          table.getBatches(new OffsetRange(slice.bucket(), 0, slice.endOffset()))) {
        writer.append(batch);
      }
    }
    assertThat(copied)
        .usingRecursiveComparison()
        .ignoringFields("length", "rowGroupOffsets", "ranges.byteCount", "columns.byteCount")
        .isEqualTo(writer.finish());
  }

  @Test
  void joinsRowGroupsAndKeepsTheirCompressedPages() throws IOException {
    List<FileSlice> slices = new ArrayList<>(table.appendFile(3000, 0));
    slices.addAll(table.appendFile(3000, 0));
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    assertThat(copySlices(slices, RandomTable.SCHEMA, output).rowGroupOffsets()).hasSize(1);

    // Encoding would move the page boundary from row 3,000 to row 4,096.
    FileSlice second = slices.get(1);
    byte[] source = table.getFile(second.location());
    FileFooter footer = FileFooter.read(RangeSource.wrap(source), "source", source.length, 1024);
    int field = footer.layout().getColumnField(RandomTable.SCHEMA.getColumnIndex("note"));
    ChunkInfo chunk = footer.groups().get(0).chunks().get(field);
    int start = (int) chunk.position();
    assertThat(output.toString(StandardCharsets.ISO_8859_1))
        .contains(new String(source, start, chunk.length(), StandardCharsets.ISO_8859_1));
  }

  @Test
  void refusesADamagedRowGroup() throws IOException {
    List<FileSlice> slices = table.appendFile(5000, 0);
    table.getFile(slices.get(0).location())[100_000] ^= 1;
    assertThatThrownBy(() -> copySlices(slices, RandomTable.SCHEMA, new ByteArrayOutputStream()))
        .isInstanceOf(CorruptFileException.class)
        .hasMessageContaining("fails the checksum");
  }

  private FileSummary copySlices(List<FileSlice> slices, Schema schema, OutputStream output)
      throws IOException {
    try (ChangelogWriter writer = new ChangelogWriter(schema, output)) {
      new ChangelogCopier(table.getOpener(), writer).copySlices(slices);
      return writer.finish();
    }
  }
}
