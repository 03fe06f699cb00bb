package io.lodestar.storage.index;

import static org.assertj.core.api.Assertions.assertThat;

import io.lodestar.core.bytes.Bytes;
import io.lodestar.storage.disk.MemoryDisk;
import io.lodestar.storage.index.BucketIndex.ProbeResult;
import io.lodestar.storage.index.ModelBucket.RowKey;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PublishedRowsTest {
  private static final int MIN_PAIR_WRITE_COUNT = 300_000;
  private static final int MIN_ANSWER_COUNT = 300_000;
  private static final int HOT_PAIR_COUNT = 2;
  private static final long NO_ANSWER = -1;

  private final IndexHarness harness =
      new IndexHarness(
          new MemoryDisk(), Path.of("/index"), new IndexOptions(2 << 20), new SplittableRandom(1));
  private final BucketIndex index = new ModelBucket(1, harness.getIndex()).index;
  private final AtomicLong answerCount = new AtomicLong();
  private volatile boolean isWriting = true;

  PublishedRowsTest() throws IOException {}

  @Test
  void answersNothingBetweenPutAndPublication() {
    PublishedRows rows = index.publishRows();
    putRow(0, 5);
    assertThat(copyRow(rows, 0, new byte[1000], new IndexRow())).isEqualTo(ProbeResult.NEEDS_IO);

    assertThat(index.publishRows()).isSameAs(rows);
    assertThat(readVersion(rows, 0, new byte[1000])).isEqualTo(5);
    assertThat(copyRow(rows, 1, new byte[1000], new IndexRow())).isEqualTo(ProbeResult.ABSENT);
  }

  @Test
  void answersNothingAfterClear() {
    putRow(0, 5);
    PublishedRows rows = index.publishRows();

    index.clear();

    assertThat(copyRow(rows, 0, new byte[1000], new IndexRow())).isEqualTo(ProbeResult.NEEDS_IO);
    assertThat(index.publishRows()).isNotSameAs(rows);
  }

  @Test
  void leavesRowAboveBufferLengthToTheShard() {
    putRow(0, 5);

    assertThat(copyRow(index.publishRows(), 0, new byte[40], new IndexRow()))
        .isEqualTo(ProbeResult.NEEDS_IO);
  }

  /** The larger count exceeds the cache, so that rows are evicted and their memory is reused. */
  @ParameterizedTest
  @ValueSource(ints = {300, 20_000})
  void concurrentReadersSeeWholeCurrentRowsAndWholeEntries(int pairCount) {
    PublishedRows rows = index.publishRows();
    var versions = new AtomicLongArray(pairCount);
    List<CompletableFuture<Void>> readers =
        List.of(startReader(rows, versions, 1), startReader(rows, versions, 2));
    var random = new SplittableRandom(3);
    try {
      for (long version = 1;
          (version < MIN_PAIR_WRITE_COUNT || answerCount.get() < MIN_ANSWER_COUNT)
              && readers.stream().noneMatch(CompletableFuture::isDone);
          version++) {
        int pair = drawPair(random, pairCount);
        putRow(2 * pair, version);
        // A probe applies the first put alone.
        var unused = index.probe(new byte[8], 0, 8, 0, new IndexRow());
        putRow(2 * pair + 1, version);
        assertThat(index.publishRows()).isSameAs(rows);
        versions.set(pair, version);
        harness.runTasks(1);
      }
    } finally {
      isWriting = false;
    }
    readers.forEach(CompletableFuture::join);
    assertThat(index.isResident()).isEqualTo(pairCount < 1000);
  }

  /** A batch may change a row twice. Only its last state ever existed. */
  @Test
  void concurrentReaderSeesNoIntermediateRowOfAnEntry() {
    PublishedRows rows = index.publishRows();
    CompletableFuture<Void> reader =
        CompletableFuture.runAsync(
            () -> {
              var buffer = new byte[1000];
              while (isWriting) {
                long version = readVersion(rows, 0, buffer);
                assertThat(version == NO_ANSWER || version % 2 == 0).as("%d", version).isTrue();
              }
            },
            task -> Thread.ofPlatform().start(task));
    try {
      for (long version = 1; version < 1_000_000 && !reader.isDone(); version++) {
        putRow(0, version);
        var unused = index.probe(new byte[8], 0, 8, 0, new IndexRow());
        if (version % 2 == 0) {
          assertThat(index.publishRows()).isSameAs(rows);
          harness.runTasks(1);
        }
      }
    } finally {
      isWriting = false;
    }
    reader.join();
  }

  private CompletableFuture<Void> startReader(
      PublishedRows rows, AtomicLongArray versions, int seed) {
    return CompletableFuture.runAsync(
        () -> {
          var random = new SplittableRandom(seed);
          var buffer = new byte[1000];
          while (isWriting) {
            int pair = drawPair(random, versions.length());
            long minVersion = versions.get(pair);
            for (int id = 2 * pair; id < 2 * pair + 2; id++) {
              long version = readVersion(rows, id, buffer);
              if (version != NO_ANSWER) {
                assertThat(version).isGreaterThanOrEqualTo(minVersion);
                minVersion = version;
                answerCount.incrementAndGet();
              }
            }
          }
        },
        task -> Thread.ofPlatform().start(task));
  }

  private static int drawPair(SplittableRandom random, int pairCount) {
    return random.nextInt(random.nextBoolean() ? HOT_PAIR_COUNT : pairCount);
  }

  /** Returns 0 for an absent row, after checking that a present one is whole. */
  private static long readVersion(PublishedRows rows, int id, byte[] buffer) {
    var row = new IndexRow();
    return switch (copyRow(rows, id, buffer, row)) {
      case NEEDS_IO -> NO_ANSWER;
      case ABSENT -> 0;
      case FOUND -> {
        int offset = row.getValueOffset();
        assertThat(Arrays.copyOfRange(buffer, offset, offset + row.getValueLength()))
            .isEqualTo(createValue(id, row.getVersion()));
        yield row.getVersion();
      }
    };
  }

  private static ProbeResult copyRow(PublishedRows rows, int id, byte[] buffer, IndexRow row) {
    var key = new RowKey(id, id);
    int hash = rows.computeHash(key.encode(), key.hashBucketKey());
    long unused = rows.touchRecord(hash);
    return rows.copyRow(hash, key.encode(), buffer, row);
  }

  private void putRow(int id, long version) {
    var key = new RowKey(id, id);
    byte[] value = createValue(id, version);
    index.put(key.encode(), 0, 8, key.hashBucketKey(), value, 0, value.length, version);
  }

  /** The length varies, so that some puts overwrite their record and others move it. */
  private static byte[] createValue(int id, long version) {
    var value = new byte[100 + (int) (version * 37 % 300)];
    Arrays.fill(value, (byte) version);
    Bytes.putInt(value, 0, id);
    return value;
  }
}
