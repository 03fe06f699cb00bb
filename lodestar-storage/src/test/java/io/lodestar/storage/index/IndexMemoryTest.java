package io.lodestar.storage.index;

import static io.lodestar.storage.index.IndexContract.checkAllRows;
import static io.lodestar.storage.index.IndexContract.fillBuckets;
import static io.lodestar.storage.index.IndexContract.openBuckets;
import static org.assertj.core.api.Assertions.assertThat;

import io.lodestar.core.memory.MemoryBudget;
import io.lodestar.core.memory.MemoryPool;
import io.lodestar.storage.disk.MemoryDisk;
import io.lodestar.storage.index.ModelBucket.RowKey;
import io.lodestar.storage.index.engine.EngineOptions;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class IndexMemoryTest {
  private static final int ROW_COUNT = 30_000;

  private final MemoryDisk disk = new MemoryDisk();

  @Test
  void readsPerMissRiseGraduallyAsTheBudgetFalls() throws IOException {
    IndexHarness harness = openHarness(new MemoryBudget(2 << 20));
    List<ModelBucket> buckets = openBuckets(harness, 1);
    fillBuckets(harness, buckets, ROW_COUNT);
    double previousReadCount = 0;
    for (int budgetBytes : new int[] {512 << 10, 24 << 10, 12 << 10, 0}) {
      harness.close();
      var budget = new MemoryBudget(budgetBytes);
      harness = openHarness(budget);
      ModelBucket bucket = buckets.getFirst();
      bucket.recover(harness.getIndex(), false);
      harness.getEnvironment().runOneSecond();

      checkAllRows(harness, buckets);
      for (int id = 0; id < ROW_COUNT; id += 97) {
        bucket.checkScan(id, Long.MIN_VALUE, 1000);
      }

      IndexStatistics statistics = harness.getIndex().getStatistics();
      double readCount = (double) statistics.blockReadCount() / (double) statistics.missCount();
      assertThat(readCount).isGreaterThan(previousReadCount);
      if (previousReadCount == 0) {
        assertThat(readCount).isLessThan(1.2);
      }
      previousReadCount = readCount;
      // Only the directories of the block indexes stay in any case.
      assertThat(statistics.metadataBytes())
          .isEqualTo(
              budget.getUsedBytes(MemoryPool.BLOCK_INDEXES)
                  + budget.getUsedBytes(MemoryPool.FILTERS))
          .isLessThan(Math.max(6000, budgetBytes * 3 / 4));
    }
  }

  @Test
  void idleRowCacheYieldsToHigherPools() throws IOException {
    var budget = new MemoryBudget(8 << 20);
    IndexHarness harness = openHarness(budget);
    List<ModelBucket> buckets = openBuckets(harness, 1);
    fillBuckets(harness, buckets, ROW_COUNT);
    assertThat(harness.getIndex().getStatistics().cacheBytes()).isGreaterThan(4 << 20);

    budget.openAccount(MemoryPool.SESSIONS, 1).reportUsage(3 << 20);
    harness.getIndex().evictExcessRows();
    harness.flush();
    harness.getIndex().evictExcessRows();
    harness.getEnvironment().runOneSecond();

    assertThat(harness.getIndex().getStatistics().cacheBytes()).isLessThan(3 << 20);
    checkAllRows(harness, buckets);
  }

  @Test
  void evictsRowsThatFitTheLimitWhileTheirChunksExceedIt() throws IOException {
    var budget = new MemoryBudget(16 << 20);
    IndexHarness harness = openHarness(budget);
    List<ModelBucket> buckets = openBuckets(harness, 1);
    // Two rows fill two thirds of a chunk of 128 KiB.
    for (int id = 0; id < 600; id++) {
      buckets.getFirst().putRow(new RowKey(id, id), 43_700);
      harness.getEnvironment().runUntilIdle();
    }
    harness.flush();
    var sessions = budget.openAccount(MemoryPool.SESSIONS, 1);

    for (int usedBytes = 0; usedBytes < 3 << 20; usedBytes += 256 << 10) {
      sessions.reportUsage(usedBytes);
      harness.getIndex().evictExcessRows();
      harness.getEnvironment().runUntilIdle();
      assertThat(harness.getIndex().getStatistics().cacheBytes())
          .isLessThanOrEqualTo(
              budget.getLimitBytes(MemoryPool.ROWS)
                  + budget.getLimitBytes(MemoryPool.WRITE_BUFFERS));
    }
    checkAllRows(harness, buckets);
  }

  @Test
  void readsOfLargeRowsWaitForMemory() throws IOException {
    var budget = new MemoryBudget(1 << 20);
    IndexHarness harness = openHarness(budget);
    ModelBucket bucket = openBuckets(harness, 1).getFirst();
    for (int id = 0; id < 40; id++) {
      bucket.putRow(new RowKey(id, id), 300_000);
      harness.flush();
    }

    List.copyOf(bucket.rows.keySet()).forEach(bucket::checkKeyAsynchronously);

    assertThat(budget.getUsedBytes(MemoryPool.INDEX_READS)).isBetween(2L << 20, 6L << 20);
    harness.getEnvironment().runOneSecond();
    assertThat(bucket.pendingReadCount).isZero();
    assertThat(budget.getUsedBytes(MemoryPool.INDEX_READS)).isZero();
  }

  private IndexHarness openHarness(MemoryBudget budget) throws IOException {
    var options = new IndexOptions(budget, 1, Long.MAX_VALUE, EngineOptions.BUFFERED);
    return new IndexHarness(disk, Path.of("/index"), options, new SplittableRandom(1));
  }
}
