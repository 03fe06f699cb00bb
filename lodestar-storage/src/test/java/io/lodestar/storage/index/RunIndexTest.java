package io.lodestar.storage.index;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lodestar.core.memory.MemoryBudget;
import io.lodestar.core.memory.MemoryPool;
import io.lodestar.storage.disk.Disk;
import io.lodestar.storage.disk.LocalDisk;
import io.lodestar.storage.disk.MemoryDisk;
import io.lodestar.storage.index.ModelBucket.RowKey;
import io.lodestar.storage.index.engine.EngineOptions;
import io.lodestar.storage.wal.SteppedEnvironment;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class RunIndexTest extends IndexContract {
  private final MemoryDisk disk = new MemoryDisk();

  @Override
  Disk getDisk() {
    return disk;
  }

  @Override
  void crash(IndexHarness harness, RandomGenerator random) {
    if (random.nextInt(4) > 0) {
      disk.losePower(random);
    }
  }

  @Override
  List<Path> listDataFiles() {
    return disk.listAllFiles();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void survivesPowerLossAtAnyDiskOperation(long seed) throws IOException {
    RandomGenerator random = new SplittableRandom(seed);
    IndexHarness harness = openHarness(MEMORY_BYTES, random);
    List<ModelBucket> buckets = openBuckets(harness, 3);
    for (int round = 0; round < 60; round++) {
      int[] remainingOperationCount = {random.nextInt(50)};
      disk.setFaultInjector(
          (operation, path) -> {
            if (operation != MemoryDisk.Operation.READ && remainingOperationCount[0]-- <= 0) {
              throw new PowerLoss();
            }
          });
      assertThatThrownBy(
              () -> {
                while (true) {
                  runRandomOperation(harness, buckets, random);
                }
              })
          .isInstanceOf(PowerLoss.class);
      disk.setFaultInjector((operation, path) -> {});
      crash(harness, random);
      harness.open();
      buckets.forEach(bucket -> bucket.recover(harness.getIndex(), false));
      buckets.forEach(bucket -> bucket.checkSnapshot(1 << 20));
      harness.getEnvironment().runUntilIdle();
      buckets.forEach(bucket -> assertThat(bucket.corruption).isNull());
    }
  }

  @Test
  void snapshotChargesItsCopyOfUnflushedRowsUntilItCloses() throws IOException {
    var budget = new MemoryBudget(64 << 20);
    var harness =
        new IndexHarness(
            disk,
            directory,
            new IndexOptions(budget, 1, 32 << 20, EngineOptions.BUFFERED),
            new SplittableRandom(1));
    ModelBucket bucket = openBuckets(harness, 1).getFirst();
    bucket.putRow(new RowKey(1, 1), 20_000);

    IndexCursor cursor = bucket.index.openSnapshot(Long.MIN_VALUE);
    bucket.index.openSnapshot(Long.MIN_VALUE).close();
    harness.getEnvironment().runUntilIdle();
    assertThat(budget.getUsedBytes(MemoryPool.SNAPSHOT_ROWS)).isBetween(20_000L, 21_000L);

    cursor.close();
    assertThat(budget.getUsedBytes(MemoryPool.SNAPSHOT_ROWS)).isZero();
  }

  @Test
  void detectsFlipOfAnyStoredByte() throws IOException {
    IndexHarness harness = openHarness(MEMORY_BYTES, new SplittableRandom(1));
    List<ModelBucket> buckets = openBuckets(harness, 1);
    buckets.getFirst().putRow(new RowKey(1, 1), 20);
    harness.flush();
    harness.close();
    for (Path file : disk.listAllFiles()) {
      for (int position = 0; position < disk.readFile(file).length; position++) {
        MemoryDisk damagedDisk = disk.copy();
        damagedDisk.flipBit(file, 8L * position + position % 8);
        IndexOptions options = new IndexOptions(MEMORY_BYTES);
        IndexHarness damaged =
            new IndexHarness(damagedDisk, directory, options, new SplittableRandom(1));
        ModelBucket bucket = openBuckets(damaged, 1).getFirst();
        if (bucket.index.getDurableState() != null) {
          bucket.checkSnapshot(1000);
          damaged.getEnvironment().runUntilIdle();
          assertThat(bucket.corruption)
              .as("corruption at byte %s of %s", position, file)
              .isNotNull();
        }
      }
    }
  }

  @Test
  void resumesFlushAfterDiskWasFull() throws IOException {
    IndexHarness harness = openHarness(MEMORY_BYTES, new SplittableRandom(1));
    List<ModelBucket> buckets = openBuckets(harness, 2);
    disk.setCapacityBytes(10_000);
    for (int id = 0; !harness.getIndex().isFull(); id++) {
      buckets.get(id % 2).putRow(new RowKey(id, id), 200);
      harness.runTasks(1);
    }
    harness.getEnvironment().runOneSecond();
    assertThat(disk.getUsedBytes()).as("bytes left by failed flushes").isZero();
    checkAllRows(harness, buckets);

    disk.setCapacityBytes(Long.MAX_VALUE);
    harness.flush();
    assertThat(harness.getIndex().isFull()).isFalse();
    disk.losePower(new SplittableRandom(1), 0);
    harness.open();
    buckets.forEach(bucket -> bucket.recover(harness.getIndex(), false));
    checkAllRows(harness, buckets);
  }

  @Test
  void acceptsPutsUntilTheDiskIsFullAlthoughMergesDoNotFit() throws IOException {
    IndexHarness harness = openHarness(MEMORY_BYTES, new SplittableRandom(1));
    List<ModelBucket> buckets = openBuckets(harness, 1);
    disk.setCapacityBytes(32 << 20);
    for (int id = 0; !harness.getIndex().isFlushFailing(); id++) {
      assertThat(harness.getIndex().isFull())
          .as("isFull with %s bytes free", disk.getFreeBytes(directory))
          .isFalse();
      buckets.getFirst().putRow(new RowKey(id, id), 10_000);
      harness.getEnvironment().runUntilIdle();
    }
    assertThat(disk.getFreeBytes(directory)).isLessThan(1 << 20);
    checkAllRows(harness, buckets);
  }

  @Test
  void matchesModelWithDirectIo() throws IOException {
    Assumptions.assumeTrue(Set.of("ext4", "xfs").contains(Files.getFileStore(directory).type()));
    RandomGenerator random = new SplittableRandom(1);
    IndexOptions options = new IndexOptions(MEMORY_BYTES, EngineOptions.DIRECT);
    try (IndexHarness harness = new IndexHarness(new LocalDisk(), directory, options, random)) {
      List<ModelBucket> buckets = openBuckets(harness, 4);
      for (int i = 0; i < 15_000; i++) {
        runRandomOperation(harness, buckets, random);
      }
      harness.close();
      harness.open();
      buckets.forEach(bucket -> bucket.recover(harness.getIndex(), false));
      checkAllRows(harness, buckets);
      buckets.forEach(bucket -> assertThat(bucket.corruption).isNull());
    }
  }

  @Test
  void haltsWhenManifestMayBeReplaced() throws IOException {
    IndexHarness harness = openHarness(MEMORY_BYTES, new SplittableRandom(1));
    openBuckets(harness, 1).getFirst().putRow(new RowKey(1, 1), 20);
    disk.setFaultInjector(
        (operation, path) -> {
          if (operation == MemoryDisk.Operation.SYNC_DIRECTORY) {
            throw new IOException("injected failure");
          }
        });
    assertThatThrownBy(harness::flush).isInstanceOf(SteppedEnvironment.HaltError.class);
  }

  @Test
  void boundsSpaceAndReadsPerMiss() throws IOException {
    RandomGenerator random = new SplittableRandom(1);
    IndexHarness harness = openHarness(1 << 20, random);
    List<ModelBucket> buckets = openBuckets(harness, 2);
    int rowCount = 10_000;
    fillBuckets(harness, buckets, rowCount);
    long loadedBytes = disk.getUsedBytes();
    for (int i = 0; i < 6 * rowCount; i++) {
      int id = random.nextInt(rowCount);
      buckets.get(i % 2).putRow(new RowKey(id, id), 200);
      harness.runTasks(1);
    }
    harness.flush();
    assertThat(disk.getUsedBytes()).isLessThan(3 * loadedBytes);

    checkAllRows(harness, buckets);
    IndexStatistics statistics = harness.getIndex().getStatistics();
    assertThat(statistics.missCount()).isGreaterThan(rowCount);
    assertThat((double) statistics.blockReadCount() / statistics.missCount()).isBetween(1.0, 1.1);

    for (int id = 0; id < rowCount; id++) {
      buckets.get(0).deleteRow(new RowKey(id, id));
      harness.runTasks(1);
    }
    harness.getIndex().dropBucket(buckets.get(1).groupId);
    harness.flush();
    assertThat(disk.getUsedBytes()).isLessThan(loadedBytes);
    harness.getIndex().dropBucket(buckets.get(0).groupId);
    harness.flush();
    assertThat(disk.listAllFiles()).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void deletesSupersededRunsOfCachedBucketsWithoutMerging(long seed) throws IOException {
    RandomGenerator random = new SplittableRandom(seed);
    IndexHarness harness = openHarness(4 << 20, random);
    List<ModelBucket> buckets = openBuckets(harness, 2);
    int rowCount = 3500;
    fillBuckets(harness, buckets, rowCount);
    long loadedBytes = disk.getUsedBytes();
    updateLowerHalf(harness, buckets, rowCount, 120_000, random);
    IndexStatistics statistics = harness.getIndex().getStatistics();
    assertThat(statistics.flushedBytes()).isGreaterThan(5 * loadedBytes);
    assertThat(statistics.mergedBytes()).isZero();
    assertThat(disk.getUsedBytes()).isLessThan(3 * loadedBytes);

    // The upper half survives only if its rows are stored again before their runs are deleted.
    for (int round = 0; round < 8; round++) {
      crash(harness, random);
      harness.open();
      buckets.forEach(bucket -> bucket.recover(harness.getIndex(), false));
      buckets.forEach(bucket -> bucket.checkSnapshot(1 << 20));
      updateLowerHalf(harness, buckets, rowCount, random.nextInt(60_000), random);
    }
    checkAllRows(harness, buckets);
    assertThat(harness.getIndex().getStatistics().missCount()).isZero();
  }

  @Test
  void mergesCachedBucketsEarlyWhenSpaceIsScarce() throws IOException {
    RandomGenerator random = new SplittableRandom(1);
    IndexHarness harness = openHarness(64 << 20, random);
    List<ModelBucket> buckets = openBuckets(harness, 8);
    int rowCount = 1000;
    fillBuckets(harness, buckets, rowCount);
    long loadedBytes = disk.getUsedBytes();
    disk.setCapacityBytes(7 * loadedBytes / 2);

    for (int round = 0; round < 20; round++) {
      updateLowerHalf(harness, buckets, rowCount, 4 * rowCount, random);
      harness.flush();
      assertThat(disk.getUsedBytes()).isLessThan(5 * loadedBytes / 2);
    }
    checkAllRows(harness, buckets);
  }

  @Test
  void keepsRowsOfBucketThatOutgrowsCache() throws IOException {
    RandomGenerator random = new SplittableRandom(1);
    IndexHarness harness = openHarness(2 << 20, random);
    List<ModelBucket> buckets = openBuckets(harness, 2);
    for (int id = 0; id < 8000; id++) {
      buckets.forEach(bucket -> bucket.checkKey(new RowKey(0, 0)));
      for (ModelBucket bucket : buckets) {
        bucket.putRow(new RowKey(id, id), 200);
      }
      updateLowerHalf(harness, buckets, id + 2, 10, random);
    }
    checkAllRows(harness, buckets);
    assertThat(harness.getIndex().getStatistics().missCount()).isPositive();
    harness.flush();
    crash(harness, random);
    harness.open();
    buckets.forEach(bucket -> bucket.recover(harness.getIndex(), false));
    checkAllRows(harness, buckets);
  }

  @Test
  void evictsRowsOfFollowerBeforeThoseOfLeader() throws IOException {
    IndexHarness harness = openHarness(8 << 20, new SplittableRandom(1));
    List<ModelBucket> buckets = openBuckets(harness, 2);
    fillBuckets(harness, buckets, 30_000);
    buckets.getLast().index.setFollower(true);
    fillBuckets(harness, buckets.subList(1, 2), 30_000);
    int hotRowCount = 2000;
    fillBuckets(harness, buckets.subList(0, 1), hotRowCount);

    fillBuckets(harness, buckets.subList(1, 2), 100_000);
    for (int id = 0; id < hotRowCount; id++) {
      buckets.getFirst().checkKey(new RowKey(id, id));
    }
    assertThat(harness.getIndex().getStatistics().missCount()).isZero();
    checkAllRows(harness, buckets);
  }

  @Test
  void evictionOfFollowerDeletesNoRunOfResidentBucket() throws IOException {
    RandomGenerator random = new SplittableRandom(1);
    IndexHarness harness = openHarness(2 << 20, random);
    var follower = new ModelBucket(1, harness.getIndex());
    follower.index.setFollower(true);
    fillBuckets(harness, List.of(follower), 20_000);
    var resident = new ModelBucket(2, harness.getIndex());
    fillBuckets(harness, List.of(resident), 300);

    fillBuckets(harness, List.of(follower), 20_000);
    fillBuckets(harness, List.of(resident), 1);
    assertThat(resident.index.isResident()).isTrue();
    harness.open();
    resident.recover(harness.getIndex(), false);
    checkAllRows(harness, List.of(resident));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void dropsTombstonesThatScansKeepSkipping(boolean flushesRows) throws IOException {
    RandomGenerator random = new SplittableRandom(1);
    IndexHarness harness = openHarness(64 << 20, random);
    ModelBucket bucket = openBuckets(harness, 1).getFirst();
    int rowCount = 20_000;
    // The rows of another bucket key keep the tombstones too few to start a merge by their share.
    for (int id = 0; id < 5 * rowCount; id++) {
      bucket.putRow(new ModelBucket.RowKey(id < rowCount ? 1 : 2, id), 8);
      harness.runTasks(2);
    }
    if (flushesRows) {
      harness.flush();
    }
    for (int id = 5; id < rowCount; id++) {
      bucket.deleteRow(new ModelBucket.RowKey(1, id));
      harness.runTasks(2);
    }
    bucket.checkScan(1, Long.MIN_VALUE, 4096);
    harness.getEnvironment().runOneSecond();
    assertThat(bucket.index.estimateRowCount())
        .as("rows after one scan")
        .isGreaterThan(5 * rowCount - 1);

    for (int i = 0; i < 20; i++) {
      bucket.checkScan(1, Long.MIN_VALUE, 4096);
      harness.getEnvironment().runOneSecond();
    }

    assertThat(bucket.index.estimateRowCount()).isEqualTo(4 * rowCount + 5);
    crash(harness, random);
    harness.open();
    bucket.recover(harness.getIndex(), false);
    bucket.checkSnapshot(1 << 20);
  }

  @Test
  void flushesThousandsOfBucketsIntoFewFiles() throws IOException {
    IndexHarness harness = openHarness(16 << 20, new SplittableRandom(1));
    List<ModelBucket> buckets = openBuckets(harness, 4000);
    for (int round = 0; round < 10; round++) {
      fillBuckets(harness, buckets, 1);
    }
    assertThat(disk.listAllFiles()).hasSizeLessThan(30);
    checkAllRows(harness, buckets);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsRowsWhileFlushIsInProgress(boolean losesPower) throws IOException {
    RandomGenerator random = new SplittableRandom(1);
    IndexHarness harness = openHarness(1 << 20, random);
    List<ModelBucket> buckets = openBuckets(harness, 2);
    fillBuckets(harness, buckets, 5000);
    long flushCount = harness.getIndex().getStatistics().flushCount();
    for (int id = 0; id < 1000; id++) {
      buckets.get(id % 2).putRow(new RowKey(id, id), 200);
    }
    buckets.getFirst().index.requestFlush();
    harness.runTasks(4);
    assertThat(harness.getIndex().getStatistics().flushCount()).isEqualTo(flushCount);

    if (losesPower) {
      disk.losePower(random);
      harness.open();
      buckets.forEach(bucket -> bucket.recover(harness.getIndex(), false));
    }
    checkAllRows(harness, buckets);
  }

  @Test
  void admitsWritesAsTheFlushAdvances() throws IOException {
    IndexHarness harness = openHarness(32 << 20, new SplittableRandom(1));
    ModelBucket bucket = openBuckets(harness, 1).getFirst();
    ShardIndex index = harness.getIndex();
    int waitCount = 0;
    for (int id = 0; index.getStatistics().flushCount() == 0; id++) {
      bucket.putRow(new RowKey(id, id), 1000);
      harness.getEnvironment().runDueTasks();
      waitCount += index.isFull() ? 1 : 0;
      while (index.isFull()) {
        assertThat(harness.getEnvironment().runTask()).isTrue();
      }
    }
    assertThat(waitCount).as("waits during one flush").isGreaterThan(10);
  }

  @Test
  void admitsWritesAsMergesAdvanceWhenRunsHaveAccumulated() throws IOException {
    IndexHarness harness = openHarness(1 << 20, new SplittableRandom(1));
    List<ModelBucket> buckets = openBuckets(harness, 1);
    fillBuckets(harness, buckets, 20_000);
    ShardIndex index = harness.getIndex();
    for (int id = 0; id < 100; id++) {
      // The free space suffices for a flush, but for no merge.
      disk.setCapacityBytes(disk.getUsedBytes() + 60_000);
      buckets.getFirst().putRow(new RowKey(id, id), 20_000);
      harness.flush();
    }

    disk.setCapacityBytes(Long.MAX_VALUE);
    buckets.getFirst().putRow(new RowKey(0, 0), 200);
    index.flush(() -> {});
    while (!index.isFull()) {
      assertThat(harness.getEnvironment().runTask()).isTrue();
    }
    long mergedBytes = index.getStatistics().mergedBytes();
    long[] mergedBytesAtAdmission = {-1};
    index.whenNotFull(() -> mergedBytesAtAdmission[0] = index.getStatistics().mergedBytes());
    while (harness.getEnvironment().runTask()) {
      harness.getEnvironment().runDueTasks();
    }
    assertThat(mergedBytesAtAdmission[0]).as("bytes of completed merges").isEqualTo(mergedBytes);
    checkAllRows(harness, buckets);
  }

  private static void updateLowerHalf(
      IndexHarness harness,
      List<ModelBucket> buckets,
      int rowCount,
      int updateCount,
      RandomGenerator random) {
    for (int i = 0; i < updateCount; i++) {
      int id = random.nextInt(rowCount / 2);
      ModelBucket bucket = buckets.get(i % buckets.size());
      if (random.nextInt(10) == 0) {
        bucket.deleteRow(new RowKey(id, id));
      } else {
        bucket.putRow(new RowKey(id, id), random.nextInt(150, 250));
      }
      harness.runTasks(1);
    }
  }

  private static final class PowerLoss extends Error {
    private static final long serialVersionUID = 1L;
  }
}
