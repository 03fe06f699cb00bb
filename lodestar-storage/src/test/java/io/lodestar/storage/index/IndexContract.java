package io.lodestar.storage.index;

import static org.assertj.core.api.Assertions.assertThat;

import io.lodestar.core.metadata.GroupIds;
import io.lodestar.storage.disk.Disk;
import io.lodestar.storage.disk.DiskFile;
import io.lodestar.storage.index.ModelBucket.RowKey;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The model-based, crash and corruption tests that do not depend on the engine's formats. */
abstract class IndexContract {
  static final long MEMORY_BYTES = IndexOptions.MIN_MEMORY_BYTES;

  @TempDir Path directory;

  abstract Disk getDisk();

  /** Stops the index without a flush, and loses what a crash may lose. */
  abstract void crash(IndexHarness harness, RandomGenerator random);

  /** Returns the files whose damage the engine must detect or tolerate. */
  abstract List<Path> listDataFiles() throws IOException;

  IndexHarness openHarness(long memoryBytes, RandomGenerator random) throws IOException {
    return new IndexHarness(getDisk(), directory, new IndexOptions(memoryBytes), random);
  }

  static List<ModelBucket> openBuckets(IndexHarness harness, int count) {
    return IntStream.range(0, count)
        .mapToObj(i -> new ModelBucket(GroupIds.of(1, i), harness.getIndex()))
        .toList();
  }

  static void checkAllRows(IndexHarness harness, List<ModelBucket> buckets) {
    for (ModelBucket bucket : buckets) {
      bucket.checkSnapshot(8192);
      List.copyOf(bucket.rows.keySet()).forEach(bucket::checkKey);
    }
    harness
        .getEnvironment()
        .runUntilIdle(() -> buckets.stream().allMatch(bucket -> bucket.pendingReadCount == 0));
    buckets.forEach(bucket -> assertThat(bucket.pendingReadCount).isZero());
  }

  static void runRandomOperation(
      IndexHarness harness, List<ModelBucket> buckets, RandomGenerator random) {
    ModelBucket bucket = buckets.get(random.nextInt(buckets.size()));
    // Skewed keys: bucket key 0 has many rows, and a few keys are hot.
    int bucketKey = random.nextBoolean() ? 0 : random.nextInt(40);
    RowKey key =
        new RowKey(bucketKey, random.nextInt(1 + random.nextInt(bucketKey == 0 ? 600 : 20)));
    int choice = random.nextInt(10_000);
    if (choice < 5000) {
      bucket.putRow(key, random.nextInt(300) == 0 ? random.nextInt(30_000) : random.nextInt(300));
    } else if (choice < 5800) {
      bucket.deleteRow(key);
    } else if (choice < 6400) {
      bucket.index.preload(key.encode(), key.hashBucketKey());
    } else if (choice < 6420) {
      bucket.index.setFollower(random.nextBoolean());
    } else if (choice < 9500) {
      bucket.checkKey(key);
    } else if (choice < 9900) {
      bucket.checkKeyAsynchronously(key);
    } else if (choice < 9970) {
      long startSortKey = random.nextBoolean() ? Long.MIN_VALUE : ModelBucket.getSortKey(key);
      bucket.checkScan(bucketKey, startSortKey, random.nextInt(8000));
    } else if (choice < 9980) {
      bucket.checkSnapshot(random.nextInt(20_000));
    } else if (choice < 9998) {
      bucket.index.requestFlush();
    } else if (choice == 9998) {
      bucket.clear();
    } else {
      bucket.dropAndCreate(harness.getIndex());
    }
    // Long pauses of the background tasks let reads and cursors overlap flushes and evictions.
    if (harness.getIndex().isFull() || random.nextInt(100) == 0) {
      harness.runTasks(random.nextInt(120));
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void matchesModelAcrossCrashes(long seed) throws IOException {
    RandomGenerator random = new SplittableRandom(seed);
    try (IndexHarness harness = openHarness(MEMORY_BYTES << (seed % 2 * 2), random)) {
      List<ModelBucket> buckets = openBuckets(harness, 4);
      for (int round = 0; round < 6; round++) {
        for (int i = random.nextInt(12_000); i > 0; i--) {
          runRandomOperation(harness, buckets, random);
        }
        if (random.nextBoolean()) {
          checkAllRows(harness, buckets);
        }
        buckets.forEach(bucket -> assertThat(bucket.corruption).isNull());
        crash(harness, random);
        harness.open();
        buckets.forEach(bucket -> bucket.recover(harness.getIndex(), false));
        if (random.nextBoolean()) {
          checkAllRows(harness, buckets);
        }
      }
      checkAllRows(harness, buckets);
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
  void neverReturnsDamagedRows(long seed) throws IOException {
    RandomGenerator random = new SplittableRandom(seed);
    try (IndexHarness harness = openHarness(MEMORY_BYTES, random)) {
      List<ModelBucket> buckets = openBuckets(harness, 3);
      fillBuckets(harness, buckets, 600);
      harness.close();
      List<Path> files = listDataFiles();
      damageFile(files.get(random.nextInt(files.size())), random, seed % 4);

      harness.open();
      buckets.forEach(bucket -> bucket.recover(harness.getIndex(), true));
      checkAllRows(harness, buckets);

      buckets.stream().filter(bucket -> bucket.corruption != null).forEach(ModelBucket::clear);
      fillBuckets(harness, buckets, 300);
      harness.close();
      harness.open();
      buckets.forEach(bucket -> bucket.recover(harness.getIndex(), false));
      checkAllRows(harness, buckets);
      buckets.forEach(bucket -> assertThat(bucket.corruption).isNull());
    }
  }

  @Test
  void reportsDamagedRowAndFailsReadsUntilCleared() throws IOException {
    try (IndexHarness harness = openHarness(16 << 20, new SplittableRandom(1))) {
      List<ModelBucket> buckets = openBuckets(harness, 1);
      ModelBucket bucket = buckets.getFirst();
      fillBuckets(harness, buckets, 2000);
      harness.close();
      for (Path file : listDataFiles()) {
        try (DiskFile content = getDisk().openFile(file)) {
          if (content.getSize() > 100_000) {
            flipBit(content, content.getSize() / 2, 0);
          }
        }
      }
      harness.open();
      bucket.recover(harness.getIndex(), false);
      checkAllRows(harness, buckets);
      assertThat(bucket.corruption).isNotNull();
      assertThat(bucket.index.getDurableState()).isNull();

      int failedReadCount = bucket.failedReadCount;
      bucket.putRow(new RowKey(1, 1), 10);
      bucket.checkKey(new RowKey(1, 1));
      harness.getEnvironment().runUntilIdle();
      assertThat(bucket.failedReadCount).isEqualTo(failedReadCount + 1);

      bucket.clear();
      fillBuckets(harness, buckets, 10);
      checkAllRows(harness, buckets);
      assertThat(bucket.failedReadCount).isEqualTo(failedReadCount + 1);
    }
  }

  @Test
  void separatesKeysWithEqualSortKeys() throws IOException {
    Map<Long, RowKey> keysBySortKey = new HashMap<>();
    List<RowKey> collidingKeys = new ArrayList<>();
    for (int id = 0; collidingKeys.size() < 6; id++) {
      RowKey key = new RowKey(0, id);
      RowKey other = keysBySortKey.put(ModelBucket.getSortKey(key), key);
      if (other != null) {
        collidingKeys.addAll(List.of(key, other));
      }
    }
    RandomGenerator random = new SplittableRandom(1);
    try (IndexHarness harness = openHarness(MEMORY_BYTES, random)) {
      List<ModelBucket> buckets = openBuckets(harness, 1);
      ModelBucket bucket = buckets.getFirst();
      for (int round = 0; round < 30; round++) {
        for (int i = 0; i < 5; i++) {
          bucket.putRow(collidingKeys.get(random.nextInt(6)), random.nextInt(9000));
        }
        bucket.deleteRow(collidingKeys.get(random.nextInt(6)));
        bucket.checkSnapshot(1);
        harness.flush();
        if (round % 5 == 4) {
          harness.close();
          harness.open();
          bucket.recover(harness.getIndex(), false);
        }
        collidingKeys.forEach(bucket::checkKey);
        checkAllRows(harness, buckets);
      }
    }
  }

  @Test
  void appliesBackpressureAndKeepsMemoryBounded() throws IOException {
    try (IndexHarness harness = openHarness(4 << 20, new SplittableRandom(1))) {
      ModelBucket bucket = openBuckets(harness, 1).getFirst();
      int waitCount = 0;
      for (int id = 0; id < 60_000; id++) {
        bucket.putRow(new RowKey(id, id), 200);
        if (id % 100 == 0) {
          harness.getEnvironment().runDueTasks();
        }
        if (harness.getIndex().isFull()) {
          boolean[] isResumed = {false};
          harness.getIndex().whenNotFull(() -> isResumed[0] = true);
          while (!isResumed[0]) {
            assertThat(harness.getEnvironment().runTask()).isTrue();
          }
          waitCount++;
          assertThat(harness.getIndex().getStatistics().cacheBytes()).isLessThan(4 << 20);
        }
      }
      assertThat(waitCount).isGreaterThan(3);
    }
  }

  @Test
  void warmsCacheAfterRestartWithoutUndoingWrites() throws IOException {
    RandomGenerator random = new SplittableRandom(1);
    try (IndexHarness harness = openHarness(8 << 20, random)) {
      List<ModelBucket> buckets = openBuckets(harness, 2);
      fillBuckets(harness, buckets, 4000);
      harness.close();
      harness.open();
      buckets.forEach(bucket -> bucket.recover(harness.getIndex(), false));
      for (int step = 0; step < 100; step++) {
        int id = random.nextInt(4000);
        buckets.get(0).putRow(new RowKey(id, id), 100);
        buckets.get(1).deleteRow(new RowKey(id, id));
        if (step % 10 == 0) {
          buckets.get(0).index.requestFlush();
        }
        harness.runTasks(1);
      }
      harness.flush();
      checkAllRows(harness, buckets);
      assertThat(harness.getIndex().getStatistics().missCount()).isZero();
    }
  }

  @Test
  void sharesDiskReadBetweenPreloadAndLookup() throws IOException {
    try (IndexHarness harness = openHarness(MEMORY_BYTES, new SplittableRandom(1))) {
      List<ModelBucket> buckets = openBuckets(harness, 1);
      fillBuckets(harness, buckets, 3000);
      ModelBucket bucket = buckets.getFirst();
      for (int id = 0; id < 3; id++) {
        bucket.index.preload(new RowKey(id, id).encode(), new RowKey(id, id).hashBucketKey());
      }
      bucket.checkKey(new RowKey(0, 0));
      bucket.checkKey(new RowKey(1, 1));
      bucket.putRow(new RowKey(1, 1), 10);
      harness.getEnvironment().runUntilIdle();
      bucket.checkKey(new RowKey(2, 2));
      assertThat(bucket.pendingReadCount).isZero();
      assertThat(harness.getIndex().getStatistics().missCount()).isEqualTo(3);
    }
  }

  @Test
  void copiesBucketThroughBatches() throws IOException {
    try (IndexHarness harness = openHarness(MEMORY_BYTES, new SplittableRandom(1))) {
      List<ModelBucket> buckets = openBuckets(harness, 2);
      fillBuckets(harness, buckets.subList(0, 1), 500);
      buckets.get(1).rows.putAll(buckets.get(0).rows);
      try (IndexCursor cursor = buckets.get(0).index.openSnapshot(Long.MIN_VALUE)) {
        cursor.readBatch(
            Integer.MAX_VALUE,
            new IndexCursor.Callback() {
              @Override
              public void onBatch(RowBatch rows, boolean isLast) {
                buckets.get(1).index.putAll(rows);
              }

              @Override
              public void onFailure(Throwable cause) {
                throw new AssertionError(cause);
              }
            });
        harness.getEnvironment().runUntilIdle();
      }
      checkAllRows(harness, buckets);
    }
  }

  @Test
  void forgetsDroppedBucket() throws IOException {
    try (IndexHarness harness = openHarness(MEMORY_BYTES, new SplittableRandom(1))) {
      List<ModelBucket> buckets = openBuckets(harness, 2);
      fillBuckets(harness, buckets, 10);
      harness.getIndex().dropBucket(buckets.get(1).groupId);
      harness.flush();
      harness.close();
      harness.open();
      assertThat(harness.getIndex().getGroupIds()).containsExactly(buckets.get(0).groupId);
      ModelBucket recreated = new ModelBucket(buckets.get(1).groupId, harness.getIndex());
      checkAllRows(harness, List.of(recreated));
    }
  }

  static void fillBuckets(IndexHarness harness, List<ModelBucket> buckets, int rowCount) {
    for (int id = 0; id < rowCount; id++) {
      for (ModelBucket bucket : buckets) {
        bucket.putRow(new RowKey(id, id), 200);
      }
      harness.runTasks(1);
    }
    harness.flush();
  }

  private void damageFile(Path file, RandomGenerator random, long kind) throws IOException {
    try (DiskFile content = getDisk().openFile(file)) {
      if (kind == 0) {
        getDisk().deleteFile(file);
      } else if (kind == 1) {
        content.truncate(random.nextLong(content.getSize()));
      } else {
        flipBit(content, random.nextLong(content.getSize()), random.nextInt(8));
      }
    }
  }

  static void flipBit(DiskFile file, long position, int bit) throws IOException {
    byte[] value = new byte[1];
    file.read(position, value, 0, 1);
    value[0] ^= (byte) (1 << bit);
    file.write(position, value, 0, 1);
  }
}
