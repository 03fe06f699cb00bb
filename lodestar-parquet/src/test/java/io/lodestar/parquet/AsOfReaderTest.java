package io.lodestar.parquet;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lodestar.core.change.ChangeBatch;
import io.lodestar.core.history.OffsetRange;
import io.lodestar.core.history.VersionRange;
import io.lodestar.core.row.ColumnPredicate;
import io.lodestar.core.row.Comparison;
import io.lodestar.core.row.ComparisonParser;
import io.lodestar.core.row.RowBuilder;
import io.lodestar.core.row.RowReader;
import io.lodestar.core.row.Timestamps;
import io.lodestar.core.schema.DataType;
import io.lodestar.core.schema.Schema;
import io.lodestar.parquet.RandomTable.Change;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AsOfReaderTest {
  private static final Schema SCHEMA = RandomTable.EXTENDED_SCHEMA;

  private record LiveRow(long version, long timestampMicros, List<Object> values) {}

  private final RandomTable table = new RandomTable(7, 3, 3000);

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "count > 0",
        "cents <= -5.25 AND state = 'open'",
        "added IS NULL AND flag = true",
        "added >= 0",
        "ratio > 0.5",
        "wide < 0 AND note IS NOT NULL",
        "id = 300",
        "id IN (5, 300, 1000000, 2.5) AND state IN ('open', 'x')",
        "unused != 'x'"
      })
  void matchesAReplayByKeyOverBasesFilesAndTheHotLog(String filterText) throws IOException {
    List<FileSlice> slices = new ArrayList<>(table.appendFile(5000, 0, 1, 2));
    List<FileSlice> bases = writeBases(slices, 4000);
    slices.addAll(table.appendFile(500, 0, 2));
    table.addColumn();
    slices.addAll(table.appendFile(500, 0, 1, 2));
    IntStream.range(0, 3).forEach(bucket -> table.appendChanges(bucket, 1000));
    List<ColumnPredicate> filter =
        filterText.isEmpty() ? List.of() : ComparisonParser.parseFilter(SCHEMA, filterText);
    SplittableRandom random = new SplittableRandom(filterText.hashCode());
    for (int round = 0; round < 8; round++) {
      BitSet columns = BitSet.valueOf(new long[] {round == 0 ? -1 : random.nextLong(1 << 19)});
      List<BucketHistory> histories = new ArrayList<>();
      List<VersionRange> ranges = new ArrayList<>();
      for (int bucket = 0; bucket < 3; bucket++) {
        long endOffset =
            table.getChanges(bucket).size() - random.nextLong(round % 2 == 0 ? 1200 : 6500);
        boolean usesBase = endOffset >= 4000 && random.nextBoolean();
        long baseEndOffset = usesBase ? 4000 : 0;
        histories.add(
            new BucketHistory(
                bucket,
                usesBase ? selectSlices(bases, bucket, 0, 4000) : List.of(),
                baseEndOffset,
                selectSlices(slices, bucket, baseEndOffset, endOffset),
                endOffset));
        long startVersion = round < 4 ? 0 : random.nextLong(endOffset + 1);
        ranges.add(
            new VersionRange(
                bucket,
                startVersion,
                round < 2 ? endOffset : random.nextLong(startVersion, endOffset + 1),
                endOffset));
      }
      Map<Integer, List<LiveRow>> rows =
          readRows(
              new AsOfReader(
                  table.getOpener(),
                  new RowSelection(SCHEMA, columns, filter),
                  ranges,
                  createSource(histories),
                  ScanMemory.DEFAULT),
              columns);
      for (BucketHistory history : histories) {
        VersionRange range = ranges.get(history.bucket());
        List<LiveRow> expected =
            table.replayChanges(history.bucket(), history.endOffset()).stream()
                .filter(
                    change ->
                        change.offset() >= range.startVersion()
                            && change.offset() < range.endVersion()
                            && matchesFilter(change, filter))
                .map(
                    change ->
                        new LiveRow(
                            change.offset(),
                            change.timestampMicros(),
                            ChangelogFileTest.projectRow(change.after(), columns)))
                .toList();
        assertThat(rows.getOrDefault(history.bucket(), List.of())).isEqualTo(expected);
      }
    }
  }

  @Test
  void skipsRowGroupsByTheirBounds() throws IOException {
    List<FileSlice> slices = table.appendFile(8000, 0, 1, 2);
    List<BucketHistory> histories =
        slices.stream()
            .map(slice -> new BucketHistory(slice.bucket(), List.of(), 0, List.of(slice), 8000))
            .toList();
    Instant time = Timestamps.toInstant(table.getChanges(2).get(100).timestampMicros());
    RowSelection selection =
        new RowSelection(
            SCHEMA,
            null,
            List.of(Comparison.of(SCHEMA, "seen", Comparison.Operator.GREATER, time)));
    assertThat(
            readRows(
                new AsOfReader(
                    table.getOpener(),
                    selection,
                    histories.stream().map(BucketHistory::getAllRows).toList(),
                    createSource(histories),
                    ScanMemory.DEFAULT),
                new BitSet()))
        .containsOnlyKeys(2);
    assertThat(table.readByteCount).isLessThan(slices.get(0).fileLength() / 2);
  }

  @Test
  void refusesAHistoryWithMissingChanges() throws IOException {
    List<FileSlice> slices = table.appendFile(10, 0);
    assertThatThrownBy(
            () ->
                new AsOfReader(
                        table.getOpener(),
                        SCHEMA,
                        List.of(new BucketHistory(0, List.of(), 0, slices, 11)))
                    .next())
        .hasMessageContaining("no file holds");
    assertThatThrownBy(() -> new BucketHistory(0, List.of(), 3, slices, 10))
        .hasMessageContaining("do not start at baseEndOffset=3");
  }

  /** Writes each bucket's base to two files, which divide it at half of {@code endOffset}. */
  private List<FileSlice> writeBases(List<FileSlice> slices, long endOffset) throws IOException {
    List<FileSlice> bases = new ArrayList<>();
    for (long startVersion = 0; startVersion < endOffset; startVersion += endOffset / 2) {
      ByteArrayOutputStream output = new ByteArrayOutputStream();
      BaseWriter writer = new BaseWriter(RandomTable.SCHEMA, output);
      for (int bucket = 0; bucket < 3; bucket++) {
        writer.beginBucket(bucket, startVersion);
        BucketHistory history =
            new BucketHistory(
                bucket, List.of(), 0, selectSlices(slices, bucket, 0, endOffset), endOffset);
        try (AsOfReader rows =
            new AsOfReader(
                table.getOpener(),
                RowSelection.selectAll(RandomTable.SCHEMA),
                List.of(
                    history.getAllRows().withVersions(startVersion, startVersion + endOffset / 2)),
                createSource(List.of(history)),
                ScanMemory.DEFAULT)) {
          while (rows.next()) {
            writer.append(rows);
          }
        }
        writer.endBucket(startVersion + endOffset / 2);
      }
      bases.addAll(table.storeFile(writer.finish(), output));
    }
    return bases;
  }

  private ScanSource createSource(List<BucketHistory> histories) {
    return new ScanSource() {
      @Override
      public List<BucketHistory> planHistories(List<VersionRange> ranges) {
        return ScanSource.ofHistories(histories).planHistories(ranges);
      }

      @Override
      public ChangeSource openHotLog(List<OffsetRange> ranges, BitSet columns) {
        return openChanges(ranges);
      }
    };
  }

  private ChangeSource openChanges(List<OffsetRange> ranges) {
    ArrayDeque<ChangeBatch> batches = new ArrayDeque<>();
    ranges.forEach(range -> batches.addAll(table.getBatches(range)));
    return new ChangeSource() {
      @Override
      public ChangeBatch readBatch() {
        return batches.poll();
      }

      @Override
      public void close() {}
    };
  }

  private static boolean matchesFilter(Change change, List<ColumnPredicate> filter) {
    RowBuilder builder = new RowBuilder(SCHEMA);
    for (int column = 0; column < SCHEMA.getColumnCount(); column++) {
      builder.set(
          column,
          SCHEMA.getType(column).equals(DataType.BYTES) ? null : change.after().get(column));
    }
    RowReader row = new RowReader(SCHEMA).wrap(builder.toKey(), builder.toValue());
    return filter.stream().allMatch(comparison -> comparison.test(row));
  }

  private static List<FileSlice> selectSlices(
      List<FileSlice> slices, int bucket, long startOffset, long endOffset) {
    return slices.stream()
        .filter(
            slice ->
                slice.bucket() == bucket
                    && slice.endOffset() > startOffset
                    && slice.startOffset() < endOffset)
        .map(
            slice ->
                new FileSlice(
                    slice.location(),
                    slice.fileLength(),
                    bucket,
                    Math.max(startOffset, slice.startOffset()),
                    Math.min(endOffset, slice.endOffset())))
        .toList();
  }

  private static Map<Integer, List<LiveRow>> readRows(RowCursor cursor, BitSet columns)
      throws IOException {
    Map<Integer, List<LiveRow>> rows = new TreeMap<>();
    RowReader row = new RowReader(SCHEMA);
    try (cursor) {
      while (cursor.next()) {
        cursor.readRow(row);
        rows.computeIfAbsent(cursor.getBucket(), bucket -> new ArrayList<>())
            .add(
                new LiveRow(
                    cursor.getVersion(),
                    cursor.getTimestampMicros(),
                    ChangelogFileTest.projectRow(RandomTable.decodeRow(row), columns)));
      }
    }
    return rows;
  }
}
