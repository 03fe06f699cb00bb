package io.lodestar.history;

import static org.assertj.core.api.Assertions.assertThat;

import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.bytes.Bytes;
import io.lodestar.core.change.ChangeBatch;
import io.lodestar.core.change.ChangeReader;
import io.lodestar.core.change.ChangeWriter;
import io.lodestar.core.row.RowBuilder;
import io.lodestar.core.schema.Limits;
import io.lodestar.core.schema.Schema;
import io.lodestar.history.blob.BlobStore;
import io.lodestar.history.commit.HistoryUpdate;
import io.lodestar.history.maintenance.BaseTask;
import io.lodestar.history.maintenance.CompactionPolicy;
import io.lodestar.history.metadata.Base;
import io.lodestar.history.metadata.ChangelogFile;
import io.lodestar.history.metadata.ObjectNames;
import io.lodestar.parquet.RowCursor;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Compaction and bases of a table with the most columns, the longest names and large rows. */
class WideTableHistoryTest {
  private static final int MAX_FOOTER_BYTES = 8 << 20;
  private static final Schema SCHEMA =
      Schema.parse(
          IntStream.range(2, Limits.MAX_COLUMN_COUNT)
              .mapToObj(column -> "c%0127d BYTES".formatted(column))
              .collect(Collectors.joining(",", "id INT, amount BIGINT,", "")),
          "id");

  @TempDir Path directory;
  private TestTable table;
  private boolean isCompressible;

  @Test
  void compactionOfManyBucketsEndsFilesByTheirFootersAndIsFinal() throws IOException {
    isCompressible = true;
    tierRows(1200, 1);

    List<ChangelogFile> files = compactFiles();

    assertThat(files)
        .hasSizeBetween(4, 6)
        .allSatisfy(file -> checkFooter(file.name(), file.length()));
    assertThat(CompactionPolicy.selectCompactions(table.getHead(), table.options, table.nowMicros))
        .isEmpty();
    for (ChangelogFile file : files) {
      checkRows(file.ranges().getFirst().bucket(), 1);
      checkRows(file.ranges().getLast().bucket(), 1);
    }
  }

  @Test
  void bucketContinuesInNextCompactedFileAndBaseFile() throws IOException {
    tierRows(1, 360);

    assertThat(compactFiles())
        .hasSizeGreaterThan(1)
        .allSatisfy(file -> checkFooter(file.name(), file.length()));

    var task = new BaseTask(table.info, table.getHead().sequence(), List.of(0), Long.MAX_VALUE);
    List<Base> bases = table.runTask(task).bases();
    assertThat(bases.getFirst().files())
        .hasSize(2)
        .allSatisfy(file -> checkFooter(file.name(), file.length()));
    table.commitUpdate(new HistoryUpdate.AddBases(bases));
    checkRows(0, 360);
  }

  /** Publishes one file, however long its footer becomes. */
  private void tierRows(int bucketCount, int rowCount) throws IOException {
    table = new TestTable(BlobStore.openDirectory(directory), bucketCount, 1, Map.of());
    table.info = table.info.withSchema(SCHEMA);
    table.options = HistoryOptions.DEFAULT;
    String name = new ObjectNames(0, 0).newChangelogName();
    try (var writer = new ChangelogFileWriter(table.store, SCHEMA, name)) {
      for (int bucket = 0; bucket < bucketCount; bucket++) {
        for (int offset = 0; offset < rowCount; offset++) {
          RowBuilder row = createRow(bucket + offset);
          ByteWriter change = new ByteWriter();
          ChangeWriter.writeChange(
              change, SCHEMA, ChangeReader.NO_OFFSET, row.toKey(), null, row.toValue());
          writer.append(
              new ChangeBatch(
                  bucket, offset, table.nowMicros, 1, change.getArray(), 0, change.getLength()));
        }
      }
      table.commitUpdate(new HistoryUpdate.AppendFiles(List.of(writer.finish())));
    }
  }

  private List<ChangelogFile> compactFiles() throws IOException {
    table.nowMicros += TimeUnit.DAYS.toMicros(1);
    HistoryUpdate.ReplaceSegments update = table.prepareCompaction();
    table.commitUpdate(update);
    return update.files();
  }

  private RowBuilder createRow(int id) {
    byte[] value = new byte[1_000_000];
    if (!isCompressible) {
      new SplittableRandom(id).nextBytes(value);
    }
    return new RowBuilder(SCHEMA).set(0, id).set(2 + id % (Limits.MAX_COLUMN_COUNT - 2), value);
  }

  private void checkFooter(String name, long fileLength) {
    byte[] trailer = new byte[2 * Integer.BYTES];
    table
        .store
        .getBlobStore()
        .readRange(
            table.store.getBlobName(name), fileLength - trailer.length, trailer, 0, trailer.length);
    assertThat(Bytes.getInt(trailer, 0)).isLessThan(MAX_FOOTER_BYTES);
  }

  private void checkRows(int bucket, int rowCount) throws IOException {
    try (RowCursor rows = table.openIndex().openRows(SCHEMA, bucket, rowCount)) {
      for (int offset = 0; offset < rowCount; offset++) {
        assertThat(rows.next()).isTrue();
        byte[] value =
            Arrays.copyOfRange(
                rows.getArray(),
                rows.getValueOffset(),
                rows.getValueOffset() + rows.getValueLength());
        assertThat(Arrays.mismatch(value, createRow(bucket + offset).toValue())).isEqualTo(-1);
      }
      assertThat(rows.next()).isFalse();
    }
  }
}
