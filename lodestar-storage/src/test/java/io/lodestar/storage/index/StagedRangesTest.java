package io.lodestar.storage.index;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lodestar.storage.disk.MemoryDisk;
import io.lodestar.storage.index.ModelBucket.RowKey;
import io.lodestar.storage.index.engine.KeyRange;
import io.lodestar.storage.index.engine.StagingArea;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Installs snapshots of key ranges, and compares the index with a model. */
final class StagedRangesTest {
  private final MemoryDisk disk = new MemoryDisk();
  private RandomGenerator random;
  private IndexHarness harness;
  private List<ModelBucket> buckets;
  private ModelBucket bucket;

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void matchesModelAcrossInstallationsRepairsAndCrashes(long seed) throws IOException {
    openIndex(seed, IndexContract.MEMORY_BYTES << (seed % 2 * 3));
    for (int round = 0; round < 40; round++) {
      for (int i = random.nextInt(3000); i > 0; i--) {
        IndexContract.runRandomOperation(harness, buckets, random);
      }
      bucket = buckets.get(random.nextInt(buckets.size()));
      if (random.nextInt(3) == 0) {
        Map<RowKey, ModelBucket.Row> snapshot =
            new HashMap<>(buckets.get(random.nextInt(buckets.size())).rows);
        stageMissingRanges(snapshot, Integer.MAX_VALUE);
        installSnapshot(snapshot);
      } else {
        bucket.stageRange(
            new KeyRange(random.nextLong(), Long.MAX_VALUE).getFirstPart(3), bucket.rows);
        runUntilDone(bucket.index::repairRanges);
      }
      if (random.nextInt(4) == 0) {
        crashAndRecover();
      }
      if (random.nextBoolean()) {
        IndexContract.checkAllRows(harness, buckets);
      }
    }
    IndexContract.checkAllRows(harness, buckets);
    buckets.forEach(each -> assertThat(each.corruption).isNull());
  }

  @Test
  void keepsStagedRangesInvisibleAcrossCrashUntilInstalled() throws IOException {
    openIndex(1, IndexContract.MEMORY_BYTES);
    putRows(buckets.get(1), 3000);
    bucket.putRow(new RowKey(-1, 0), 10);
    harness.flush();
    Map<RowKey, ModelBucket.Row> snapshot = buckets.get(1).rows;
    stageMissingRanges(snapshot, 3);

    crashAndRecover();
    assertThat(bucket.index.getStagingArea().listRanges())
        .hasSize(3)
        .allSatisfy(staged -> assertThat(staged.tag()).containsExactly(7));
    IndexContract.checkAllRows(harness, buckets);
    assertThatThrownBy(() -> bucket.index.installSnapshot(() -> {}))
        .hasMessageContaining("the snapshot lacks");
    assertThatThrownBy(() -> bucket.stageRange(KeyRange.ALL, snapshot))
        .hasMessageContaining("overlaps");

    stageMissingRanges(snapshot, Integer.MAX_VALUE);
    installSnapshot(snapshot);
    crashAndRecover();
    assertThat(bucket.rows).isEqualTo(snapshot);
    IndexContract.checkAllRows(harness, buckets);
    assertThat(harness.getIndex().getStatistics().mergedBytes()).isZero();
  }

  @Test
  void deletesStagedRangesOfDroppedBucket() throws IOException {
    openIndex(1, IndexContract.MEMORY_BYTES);
    stageMissingRanges(Map.of(new RowKey(0, 0), new ModelBucket.Row(0, 10)), 3);
    bucket.dropAndCreate(harness.getIndex());
    harness.flush();
    assertThat(disk.listAllFiles()).noneMatch(file -> file.toString().endsWith(".run"));
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void repairOfDamagedTombstonesResurrectsNoRow(long seed) throws IOException {
    openIndex(seed, 16 << 20);
    // The tombstones of a quarter of them fill more than 18 blocks.
    putRows(bucket, 22_000);
    harness.flush();
    List<RowKey> deletedKeys =
        bucket.rows.keySet().stream().filter(key -> key.id() % 4 == 0).toList();
    deletedKeys.forEach(bucket::deleteRow);
    harness.flush();
    harness.close();
    Path tombstones =
        disk.listAllFiles().stream()
            .filter(file -> file.toString().endsWith(".run"))
            .max(Comparator.naturalOrder())
            .orElseThrow();
    disk.flipBit(tombstones, 8L * (4096L * random.nextInt(18) + 100));

    harness =
        new IndexHarness(
            disk, Path.of("/index"), new IndexOptions(IndexContract.MEMORY_BYTES), random);
    buckets.forEach(each -> each.recover(harness.getIndex(), false));
    bucket.damagedRanges = new ArrayList<>();
    if (seed % 2 == 0) {
      bucket.checkSnapshot(8192);
    } else {
      deletedKeys.forEach(bucket::checkKey);
    }
    harness.getEnvironment().runUntilIdle();
    assertThat(bucket.damagedRanges)
        .singleElement()
        .satisfies(range -> assertThat(range.getFraction()).isLessThan(0.1));

    bucket.stageRange(bucket.damagedRanges.removeFirst(), bucket.rows);
    runUntilDone(bucket.index::repairRanges);
    crashAndRecover();
    deletedKeys.forEach(bucket::checkKey);
    IndexContract.checkAllRows(harness, buckets);

    // Overwriting the remaining rows merges the damaged run into the base.
    for (int round = 0; round < 3; round++) {
      for (RowKey key : List.copyOf(bucket.rows.keySet())) {
        putRow(bucket, key);
      }
    }
    harness.flush();
    assertThat(disk.listAllFiles()).doesNotContain(tombstones);
    deletedKeys.forEach(bucket::checkKey);
    IndexContract.checkAllRows(harness, buckets);
    assertThat(bucket.damagedRanges).isEmpty();
  }

  private void openIndex(long seed, long memoryBytes) throws IOException {
    random = new SplittableRandom(seed);
    harness = new IndexHarness(disk, Path.of("/index"), new IndexOptions(memoryBytes), random);
    buckets = IndexContract.openBuckets(harness, 2);
    bucket = buckets.getFirst();
  }

  private void putRows(ModelBucket target, int rowCount) {
    for (int id = 0; id < rowCount; id++) {
      putRow(target, new RowKey(id, id));
    }
  }

  private void putRow(ModelBucket target, RowKey key) {
    target.putRow(key, 100);
    harness.getEnvironment().runUntilIdle();
  }

  private void stageMissingRanges(Map<RowKey, ModelBucket.Row> snapshot, int maxRangeCount)
      throws IOException {
    for (int i = 0; i < maxRangeCount; i++) {
      List<KeyRange> missing =
          KeyRange.ALL.subtractAll(
              bucket.index.getStagingArea().listRanges().stream()
                  .map(StagingArea.StagedRange::range)
                  .toList());
      if (missing.isEmpty()) {
        return;
      }
      bucket.stageRange(missing.getFirst().getFirstPart(7), snapshot);
    }
  }

  private void installSnapshot(Map<RowKey, ModelBucket.Row> snapshot) {
    runUntilDone(
        onDone -> {
          bucket.index.installSnapshot(onDone);
          bucket.clearModel();
          bucket.rows.putAll(snapshot);
          // These must not cache the rows' absence.
          snapshot.keySet().forEach(key -> bucket.index.preload(key.encode(), key.hashBucketKey()));
        });
  }

  private void runUntilDone(Consumer<Runnable> operation) {
    boolean[] isDone = {false};
    operation.accept(() -> isDone[0] = true);
    for (int i = 0; i < 100_000 && !isDone[0]; i++) {
      harness.runTasks(1);
    }
    if (!isDone[0]) {
      harness.flush();
    }
    assertThat(isDone[0]).isTrue();
  }

  private void crashAndRecover() throws IOException {
    harness.close();
    disk.losePower(random);
    harness.open();
    buckets.forEach(each -> each.recover(harness.getIndex(), false));
  }
}
