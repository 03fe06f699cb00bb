package io.lodestar.parquet;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import io.lodestar.core.change.ChangeBatch;
import io.lodestar.core.history.OffsetRange;
import io.lodestar.core.history.VersionRange;
import io.lodestar.core.row.InList;
import io.lodestar.core.row.RowReader;
import io.lodestar.core.schema.Schema;
import java.io.ByteArrayOutputStream;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Scans some keys of two buckets in 12 files, whose key columns have no useful bounds. */
class KeyProbeTest {
  private static final Schema SCHEMA = InventoryGenerator.SCHEMA;
  private static final int FILE_COUNT = 12;
  private static final int SLICE_LENGTH = 8000;
  private static final long END_OFFSET = FILE_COUNT * SLICE_LENGTH;
  private static final long BASE_END_OFFSET = END_OFFSET / 2;

  private record LiveRow(int bucket, long version, long store, String sku) {}

  private static final Map<String, byte[]> FILES = new HashMap<>();
  private static final List<BucketHistory> REPLAYS = new ArrayList<>();
  private static final List<BucketHistory> WITH_BASES = new ArrayList<>();

  private long readBytes;
  private int remainingReadCount = Integer.MAX_VALUE;

  @BeforeAll
  static void writeHistory() throws IOException {
    List<InventoryGenerator> generators =
        List.of(new InventoryGenerator(0, 50_000), new InventoryGenerator(1, 50_000));
    for (int file = 0; file < FILE_COUNT; file++) {
      var output = new ByteArrayOutputStream();
      try (var writer = new ChangelogWriter(SCHEMA, output)) {
        for (InventoryGenerator generator : generators) {
          for (ChangeBatch batch : generator.generateBatches(SLICE_LENGTH)) {
            writer.append(batch);
          }
        }
        writer.finish();
      }
      FILES.put("changes" + file, output.toByteArray());
    }
    for (int bucket = 0; bucket < 2; bucket++) {
      List<FileSlice> slices = new ArrayList<>();
      for (int file = 0; file < FILE_COUNT; file++) {
        slices.add(
            new FileSlice(
                "changes" + file,
                FILES.get("changes" + file).length,
                bucket,
                file * (long) SLICE_LENGTH,
                (file + 1L) * SLICE_LENGTH));
      }
      REPLAYS.add(new BucketHistory(bucket, List.of(), 0, slices, END_OFFSET));
      FileSlice base =
          writeBase(
              new BucketHistory(
                  bucket, List.of(), 0, slices.subList(0, FILE_COUNT / 2), BASE_END_OFFSET));
      WITH_BASES.add(
          new BucketHistory(
              bucket,
              List.of(base),
              BASE_END_OFFSET,
              slices.subList(FILE_COUNT / 2, FILE_COUNT),
              END_OFFSET));
    }
  }

  @Test
  void fetchesOtherColumnsOnlyWhereTheKeyIs() throws IOException {
    List<LiveRow> all = scanRows(List.of(), listAllRows(), ScanSource.ofHistories(REPLAYS));
    long allBytes = readBytes;
    LiveRow oldest = all.get(0);
    readBytes = 0;

    assertThat(
            scanRows(createFilter(List.of(oldest)), listAllRows(), ScanSource.ofHistories(REPLAYS)))
        .containsExactly(oldest);
    assertThat(readBytes).isLessThan(allBytes / 4);
  }

  @Test
  void findsTheSameRowsWhileFailuresSwitchBetweenBases() throws IOException {
    List<LiveRow> all = scanRows(List.of(), listAllRows(), ScanSource.ofHistories(REPLAYS));
    var random = new SplittableRandom(1);
    for (int round = 0; round < 40; round++) {
      List<LiveRow> keys =
          random.ints(1 + random.nextInt(4), 0, all.size()).mapToObj(all::get).toList();
      List<InList> filter = createFilter(keys);
      long boundary = random.nextLong(END_OFFSET);
      var source =
          new ScanSource() {
            @Override
            public List<BucketHistory> planHistories(List<VersionRange> ranges) {
              remainingReadCount = 1 + random.nextInt(40);
              return ScanSource.ofHistories(random.nextBoolean() ? REPLAYS : WITH_BASES)
                  .planHistories(ranges);
            }

            @Override
            public void handleFailure(
                IOException failure, List<BucketHistory> histories, boolean hasProgressed) {
              assertThat(failure).hasMessageContaining("expired");
            }
          };

      List<LiveRow> rows =
          scanRows(
              filter,
              Lists.transform(listAllRows(), range -> range.withVersions(0, boundary)),
              source);
      rows.addAll(
          scanRows(
              filter,
              Lists.transform(listAllRows(), range -> range.withVersions(boundary, END_OFFSET)),
              source));

      assertThat(rows)
          .containsExactlyInAnyOrderElementsOf(
              all.stream()
                  .filter(
                      row ->
                          keys.stream().anyMatch(key -> key.store() == row.store())
                              && keys.stream().anyMatch(key -> key.sku().equals(row.sku())))
                  .toList());
    }
  }

  @Test
  void mergesCloseMatchesAndKeepsWhatIsNotProbed() {
    var matches = new KeyMatches(3, 5, /* maxGap= */ 10);
    matches.addMatches(10, 12);
    matches.addMatches(22, 30);
    matches.addMatches(41, 42);
    matches.recordProbed(50);

    assertThat(matches.listRanges(11, 60))
        .containsExactly(
            new OffsetRange(3, 11, 30), new OffsetRange(3, 41, 42), new OffsetRange(3, 50, 60));
    assertThat(matches.listRanges(30, 41)).isEmpty();
    assertThat(matches.mayMatch(30, 41)).isFalse();
    assertThat(matches.mayMatch(41, 42)).isTrue();
    assertThat(matches.mayMatch(42, 50)).isFalse();
    assertThat(matches.mayMatch(42, 51)).isTrue();
  }

  private static List<VersionRange> listAllRows() {
    return Lists.transform(REPLAYS, BucketHistory::getAllRows);
  }

  private static List<InList> createFilter(List<LiveRow> keys) {
    return List.of(
        InList.of(SCHEMA, "store_id", Lists.transform(keys, LiveRow::store)),
        InList.of(SCHEMA, "sku", Lists.transform(keys, LiveRow::sku)));
  }

  private List<LiveRow> scanRows(List<InList> filter, List<VersionRange> ranges, ScanSource source)
      throws IOException {
    FileOpener opener =
        (location, fileLength) ->
            (position, array, offset, length) -> {
              if (--remainingReadCount < 0) {
                throw new FileNotFoundException("the URL has expired");
              }
              readBytes += position + length == fileLength ? 0 : length;
              RangeSource.wrap(FILES.get(location)).readFully(position, array, offset, length);
            };
    List<LiveRow> rows = new ArrayList<>();
    var row = new RowReader(SCHEMA);
    try (var reader =
        new AsOfReader(
            opener, new RowSelection(SCHEMA, null, filter), ranges, source, ScanMemory.DEFAULT)) {
      while (reader.next()) {
        reader.readRow(row);
        rows.add(
            new LiveRow(
                reader.getBucket(), reader.getVersion(), row.getInt(0), (String) row.getObject(1)));
      }
    }
    return rows;
  }

  private static FileSlice writeBase(BucketHistory history) throws IOException {
    var output = new ByteArrayOutputStream();
    try (var writer = new BaseWriter(SCHEMA, output);
        var rows =
            new AsOfReader(
                (location, length) -> RangeSource.wrap(FILES.get(location)),
                SCHEMA,
                List.of(history))) {
      writer.beginBucket(history.bucket(), 0);
      while (rows.next()) {
        writer.append(rows);
      }
      writer.endBucket(history.endOffset());
      writer.finish();
    }
    FILES.put("base" + history.bucket(), output.toByteArray());
    return new FileSlice(
        "base" + history.bucket(), output.size(), history.bucket(), 0, history.endOffset());
  }
}
