package io.lodestar.parquet;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lodestar.core.change.ChangeBatch;
import io.lodestar.core.history.OffsetRange;
import io.lodestar.parquet.RandomTable.Change;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ChangelogFileTest {
  interface SliceReader {
    List<Change> readChanges(BitSet columns, List<FileSlice> slices) throws IOException;
  }

  private final RandomTable table = new RandomTable(1, 8, 2000);

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 33, 129, 130, 4096, 4097, 45_000})
  void readsBackEveryChange(int changeCount) throws IOException {
    List<FileSlice> slices = table.appendFile(changeCount, 1, 5);
    assertThat(readChanges(null, slices)).isEqualTo(table.getChanges(slices));
  }

  @Test
  void readsRandomRangesAndProjectionsAcrossAnAddedColumn() throws IOException {
    checkRandomRanges(table, 2, this::readChanges);
  }

  static void checkRandomRanges(RandomTable table, long seed, SliceReader reader)
      throws IOException {
    List<FileSlice> slices = new ArrayList<>(table.appendFile(5000, 0, 1));
    table.addColumn();
    slices.addAll(table.appendFile(5000, 0, 1));
    SplittableRandom random = new SplittableRandom(seed);
    for (int round = 0; round < 20; round++) {
      BitSet columns = BitSet.valueOf(new long[] {round == 0 ? 0 : random.nextLong(1 << 19)});
      long startOffset = random.nextInt(5000);
      long endOffset = random.nextInt(5000, 10_001);
      List<FileSlice> selected = RandomTable.clipSlices(slices, startOffset, endOffset);
      assertThat(project(reader.readChanges(columns, selected), columns))
          .isEqualTo(project(table.getChanges(selected), columns));
    }
  }

  @Test
  void storesOlderChangesUnderANewerSchema() throws IOException {
    table.appendChanges(0, 3000);
    table.addColumn();
    table.appendChanges(0, 3000);
    List<ChangeBatch> batches = table.getBatches(new OffsetRange(0, 0, 6000));
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    ChangelogWriter writer = new ChangelogWriter(RandomTable.EXTENDED_SCHEMA, output);
    for (ChangeBatch batch : batches) {
      writer.append(batch);
    }
    assertThat(readChanges(null, table.storeFile(writer.finish(), output)))
        .isEqualTo(table.getChanges(0));

    try (ChangelogWriter outdated =
        new ChangelogWriter(RandomTable.SCHEMA, OutputStream.nullOutputStream())) {
      assertThatThrownBy(() -> outdated.append(batches.get(batches.size() - 1)))
          .hasMessageContaining("17 value columns; the file's schema has 16");
    }
  }

  @Test
  void fetchesEachByteOnceAndOnlyTheRequestedBucketsAndColumns() throws IOException {
    List<FileSlice> slices = new ArrayList<>(table.appendFile(5000, 0, 1, 2, 3, 4, 5, 6, 7));
    slices.addAll(table.appendFile(50, 0, 1, 2, 3, 4, 5, 6, 7));
    long fileLength = slices.get(0).fileLength();
    slices.sort(Comparator.comparingInt(FileSlice::bucket));
    readChanges(null, SliceOrder.groupByFile(slices));
    assertThat(table.readByteCount).isLessThan(fileLength * 11 / 10);

    table.readByteCount = 0;
    readChanges(null, List.of(slices.get(6)));
    assertThat(table.readByteCount).isLessThan(fileLength / 5);

    table.readByteCount = 0;
    readChanges(new BitSet(), SliceOrder.groupByFile(slices));
    assertThat(table.readByteCount).isLessThan(fileLength / 10);
  }

  @Test
  void keepsBucketOrderWhenBucketsDisagreeOnFileOrder() {
    List<FileSlice> slices =
        List.of(
            new FileSlice("a", 1, 0, 0, 5),
            new FileSlice("b", 1, 0, 5, 9),
            new FileSlice("b", 1, 1, 0, 5),
            new FileSlice("a", 1, 1, 5, 9));
    assertThat(SliceOrder.groupByFile(slices)).containsExactlyElementsOf(slices);
  }

  @Test
  void summarizesRangesAndBounds() throws IOException {
    table.appendChanges(3, 100);
    ChangelogWriter writer =
        new ChangelogWriter(RandomTable.SCHEMA, OutputStream.nullOutputStream());
    for (ChangeBatch batch : table.getBatches(new OffsetRange(3, 10, 100))) {
      writer.append(batch);
    }
    FileSummary summary = writer.finish();
    List<Change> changes = table.getChanges(3).subList(10, 100);
    long byteCount = summary.columns().stream().mapToLong(ColumnSummary::byteCount).sum();
    assertThat(summary.ranges())
        .containsExactly(
            new BucketRange(
                3,
                10,
                100,
                changes.get(0).timestampMicros(),
                changes.get(89).timestampMicros(),
                0,
                90,
                byteCount));
    assertThat(summary.columns().get(0).lowerBound()).containsExactly(3, 0, 0, 0);
    assertThat(summary.columns().get(1).upperBound()).containsExactly(99, 0, 0, 0, 0, 0, 0, 0);
    int column = RandomTable.SCHEMA.getColumnIndex("cents");
    List<BigDecimal> cents =
        changes.stream()
            .map(change -> (BigDecimal) change.getRow().get(column))
            .filter(Objects::nonNull)
            .sorted()
            .toList();
    ColumnSummary decimals = summary.columns().get(6 + column);
    assertThat(decimals.fieldId()).isEqualTo(100 + 2 * column);
    assertThat(decimals.nullCount()).isEqualTo(90 - cents.size());
    assertThat(new BigInteger(decimals.lowerBound())).isEqualTo(cents.get(0).unscaledValue());
  }

  @Test
  void findsTheFirstOffsetAtATime() throws IOException {
    FileSlice slice = table.appendFile(9000, 0, 1).get(1);
    List<Change> changes = table.getChanges(1);
    for (int index : new int[] {0, 17, 4096, 8999}) {
      for (long time = changes.get(index).timestampMicros() - 1;
          time <= changes.get(index).timestampMicros() + 1;
          time++) {
        long limit = time;
        assertThat(TimeSearch.findOffset(table.getOpener(), slice, time))
            .isEqualTo(changes.stream().filter(change -> change.timestampMicros() < limit).count());
      }
    }
  }

  @Test
  void detectsAFlippedBitAnywhereOrReadsTheSameChanges() throws IOException {
    List<FileSlice> slices = table.appendFile(20, 0);
    byte[] file = table.getFile(slices.get(0).location());
    int detectedCount = 0;
    for (int position = 0; position < file.length; position += 3) {
      file[position] ^= (byte) (1 << position % 8);
      try {
        assertThat(readChanges(null, slices)).isEqualTo(table.getChanges(0));
      } catch (CorruptFileException e) {
        detectedCount++;
      }
      file[position] ^= (byte) (1 << position % 8);
    }
    // The leading magic number and the _bucket column are never read.
    assertThat(detectedCount).isGreaterThan(file.length / 3 - 30);
  }

  @Test
  void rejectsGapsAndSlicesThatAFileDoesNotHold() throws IOException {
    FileSlice first = table.appendFile(10, 2).get(0);
    table.appendChanges(2, 1);
    FileSlice second = table.appendFile(10, 2).get(0);
    assertThatThrownBy(() -> readChanges(null, List.of(first, second)))
        .hasMessageContaining("do not start at offset 10");
    assertThatThrownBy(
            () ->
                readChanges(
                    null, List.of(new FileSlice(first.location(), first.fileLength(), 2, 0, 11))))
        .isInstanceOf(CorruptFileException.class)
        .hasMessageContaining("does not hold offsets [0, 11) of bucket 2");
    try (ChangelogWriter writer =
        new ChangelogWriter(RandomTable.SCHEMA, OutputStream.nullOutputStream())) {
      writer.append(table.getBatches(new OffsetRange(2, 0, 1)).get(0));
      assertThatThrownBy(() -> writer.append(table.getBatches(new OffsetRange(2, 2, 3)).get(0)))
          .hasMessageContaining("starts at offset 2; expected 1");
    }
  }

  private List<Change> readChanges(BitSet columns, List<FileSlice> slices) throws IOException {
    return RandomTable.decodeChanges(new ChangelogReader(table.getOpener(), columns, slices));
  }

  static List<Change> project(List<Change> changes, BitSet columns) {
    return changes.stream()
        .map(
            change ->
                new Change(
                    change.bucket(),
                    change.offset(),
                    change.timestampMicros(),
                    change.type(),
                    change.previousOffset(),
                    projectRow(change.before(), columns),
                    projectRow(change.after(), columns)))
        .toList();
  }

  static List<Object> projectRow(List<Object> row, BitSet columns) {
    return row == null
        ? null
        : columns.stream().filter(column -> column < row.size()).mapToObj(row::get).toList();
  }
}
