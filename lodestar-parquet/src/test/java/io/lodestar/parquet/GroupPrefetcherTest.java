package io.lodestar.parquet;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class GroupPrefetcherTest {
  private final RandomTable table = new RandomTable(11, 3, 100);
  private final Executor executor = RangeSource.newReadExecutor(64);
  private final AtomicInteger footerReadCount = new AtomicInteger();
  private final AtomicInteger chunkReadCount = new AtomicInteger();

  /** Runs before each read of column chunks. */
  private interface ReadHook {
    void beforeRead(String location) throws IOException;
  }

  @Test
  void keepsRequestsForManyFilesInFlight() throws IOException {
    List<FileSlice> slices = appendFiles(20);
    var concurrentReads = new CountDownLatch(20);
    FileOpener opener =
        createOpener(
            location -> {
              concurrentReads.countDown();
              assertThat(
                      Uninterruptibles.awaitUninterruptibly(concurrentReads, 1, TimeUnit.MINUTES))
                  .isTrue();
            });
    assertThat(RandomTable.decodeChanges(new ChangelogReader(opener, null, slices)))
        .isEqualTo(table.getChanges(slices));
    assertThat(chunkReadCount).hasValue(20);
  }

  @Test
  void boundsTheRequestsAheadOfTheConsumer() throws IOException {
    List<FileSlice> slices = appendFiles(100);
    var requestCount = new AtomicInteger();
    Executor countingExecutor =
        task -> {
          requestCount.incrementAndGet();
          task.run();
        };
    FileOpener opener =
        (location, length) ->
            RangeSource.withExecutor(RangeSource.wrap(table.getFile(location)), countingExecutor);
    try (var reader = new ChangelogReader(opener, null, slices)) {
      assertThat(reader.readBatch()).isNotNull();
      // 64 footers and 32 row groups.
      assertThat(requestCount).hasValue(96);
    }
  }

  @Test
  void adjacentRowGroupsShareLongRequests() throws IOException {
    var wideTable = new RandomTable(11, 24, 100);
    List<FileSlice> slices = wideTable.appendFile(10_000, IntStream.range(0, 24).toArray());
    byte[] file = wideTable.getFile(slices.get(0).location());

    FileOpener opener =
        (location, fileLength) ->
            RangeSource.withExecutor(
                (position, array, offset, length) -> {
                  if (position + length < fileLength) {
                    chunkReadCount.incrementAndGet();
                  }
                  RangeSource.wrap(file).readFully(position, array, offset, length);
                },
                executor);

    assertThat(RandomTable.decodeChanges(new ChangelogReader(opener, null, slices)))
        .isEqualTo(wideTable.getChanges(slices));
    assertThat(file.length).isGreaterThan(8 << 20);
    assertThat(chunkReadCount.get()).isLessThanOrEqualTo(1 + file.length / (3 << 20));
  }

  @Test
  void readsAcrossASchemaChangeAndBackwardsInAFile() throws IOException {
    List<FileSlice> slices = new ArrayList<>();
    for (int file = 0; file < 6; file++) {
      if (file == 3) {
        table.addColumn();
      }
      List<FileSlice> fileSlices = table.appendFile(6000, 0, 1, 2);
      slices.addAll(List.of(fileSlices.get(2), fileSlices.get(0), fileSlices.get(1)));
    }
    assertThat(
            RandomTable.decodeChanges(
                new ChangelogReader(createOpener(location -> {}), null, slices)))
        .isEqualTo(RandomTable.decodeChanges(new ChangelogReader(table.getOpener(), null, slices)))
        .hasSize(6 * 3 * 6000);
  }

  @Test
  void reportsAFailureOnlyAfterTheEarlierFiles() throws IOException {
    List<FileSlice> slices = appendFiles(10);
    String failedLocation = slices.get(3 * 7).location();
    FileOpener opener =
        createOpener(
            location -> {
              if (location.equals(failedLocation)) {
                throw new FileNotFoundException(location);
              }
            });
    var changeCount = new AtomicInteger();
    try (var reader = new ChangelogReader(opener, null, slices)) {
      assertThatThrownBy(
              () -> {
                while (true) {
                  changeCount.addAndGet(reader.readBatch().changeCount());
                }
              })
          .isExactlyInstanceOf(UnreadableFileException.class)
          .hasCauseInstanceOf(FileNotFoundException.class);
    }
    assertThat(changeCount).hasValue(7 * 3 * 10);
  }

  @Test
  void readsEachFooterOnceForBothPassesOfAScan() throws IOException {
    List<FileSlice> slices = appendFiles(50).stream().filter(slice -> slice.bucket() == 1).toList();
    List<BucketHistory> histories = List.of(new BucketHistory(1, List.of(), 0, slices, 500));
    assertThat(listVersions(createOpener(location -> {}), histories))
        .isNotEmpty()
        .isEqualTo(listVersions(table.getOpener(), histories));
    assertThat(footerReadCount).hasValue(50);
  }

  private List<FileSlice> appendFiles(int fileCount) throws IOException {
    List<FileSlice> slices = new ArrayList<>();
    for (int file = 0; file < fileCount; file++) {
      slices.addAll(table.appendFile(10, 0, 1, 2));
    }
    return slices;
  }

  private FileOpener createOpener(ReadHook hook) {
    return (location, fileLength) ->
        RangeSource.withExecutor(
            (position, array, offset, length) -> {
              if (position + length == fileLength) {
                footerReadCount.incrementAndGet();
              } else {
                chunkReadCount.incrementAndGet();
                hook.beforeRead(location);
              }
              RangeSource.wrap(table.getFile(location)).readFully(position, array, offset, length);
            },
            executor);
  }

  private static List<Long> listVersions(FileOpener opener, List<BucketHistory> histories)
      throws IOException {
    List<Long> versions = new ArrayList<>();
    try (var rows = new AsOfReader(opener, RandomTable.SCHEMA, histories)) {
      while (rows.next()) {
        versions.add(rows.getVersion());
      }
    }
    return versions;
  }
}
