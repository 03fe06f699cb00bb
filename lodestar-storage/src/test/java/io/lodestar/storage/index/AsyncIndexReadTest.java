package io.lodestar.storage.index;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.lodestar.core.memory.MemoryBudget;
import io.lodestar.core.net.NettyEnvironment;
import io.lodestar.core.net.TransportConfig;
import io.lodestar.core.runtime.EventLoop;
import io.lodestar.storage.disk.DiskFile;
import io.lodestar.storage.disk.DiskScheduler;
import io.lodestar.storage.disk.LocalDisk;
import io.lodestar.storage.index.ModelBucket.RowKey;
import io.lodestar.storage.index.engine.EngineOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Reads real files with direct I/O from a real event loop, and compares the rows with a model. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
final class AsyncIndexReadTest {
  private static final int ROW_COUNT = 6000;

  private final NettyEnvironment environment = NettyEnvironment.forClient(TransportConfig.DEFAULT);
  private final EventLoop loop = environment.newEventLoop("shard");
  private final List<RowKey> keys = new ArrayList<>();
  @TempDir private Path directory;
  private ModelBucket bucket;
  private ShardIndex index;

  @BeforeEach
  void writeRows() throws IOException {
    assumeTrue(Set.of("ext4", "xfs").contains(Files.getFileStore(directory).type()));
    var random = new SplittableRandom(1);
    try (var harness =
        new IndexHarness(new LocalDisk(), directory, new IndexOptions(16 << 20), random)) {
      bucket = IndexContract.openBuckets(harness, 1).getFirst();
      bucket.vocabulary = 1;
      for (int id = 0; id < ROW_COUNT; id++) {
        keys.add(new RowKey(id % 500, id));
        // The longest rows exceed the buffer of an asynchronous read.
        bucket.putRow(keys.get(id), id % 1000 == 0 ? 100_000 : random.nextInt(600));
      }
      harness.flush();
      for (int id = 0; id < ROW_COUNT; id += 10) {
        bucket.putRow(keys.get(id), 100);
        bucket.deleteRow(keys.get(id + 1));
        keys.add(new RowKey(id % 500, -1 - id));
      }
      harness.flush();
    }
  }

  @AfterEach
  void closeAll() {
    if (index != null) {
      CompletableFuture.runAsync(index::close, loop).join();
    }
    environment.close();
  }

  /** Without a budget, no filter and no page of a block index is in memory. */
  @ParameterizedTest
  @ValueSource(ints = {0, 512 << 10})
  void readsPresentDeletedAndAbsentKeys(int budgetBytes) throws IOException {
    openIndex(budgetBytes);
    Collections.shuffle(keys, new Random(1));
    readKeys();
    assertThat(bucket.corruption).isNull();
    assertThat(bucket.failedReadCount).isZero();
  }

  @Test
  void keysInSortKeyOrderShareReads() throws IOException {
    openIndex(512 << 10);
    keys.sort(Comparator.comparingLong(ModelBucket::getSortKey));
    IndexStatistics statistics = readKeys();
    assertThat(statistics.missCount()).isGreaterThan(ROW_COUNT);
    assertThat(statistics.blockReadCount()).isLessThan(statistics.missCount() / 3);
  }

  @Test
  void confinesDamagedBlockToItsKeyRange() throws IOException {
    try (Stream<Path> files = Files.list(directory.resolve("runs"));
        DiskFile base = new LocalDisk().openFile(files.sorted().findFirst().orElseThrow())) {
      IndexContract.flipBit(base, 5000, 0);
    }
    openIndex(512 << 10);
    bucket.damagedRanges = new ArrayList<>();
    readKeys();
    assertThat(bucket.damagedRanges)
        .singleElement()
        .satisfies(range -> assertThat(range.getFraction()).isLessThan(0.1));
  }

  private void openIndex(int budgetBytes) throws IOException {
    var options =
        new IndexOptions(new MemoryBudget(budgetBytes), 1, Long.MAX_VALUE, EngineOptions.DIRECT);
    index =
        new IndexFactory(environment, new DiskScheduler(environment, new LocalDisk()), options)
            .open(loop, directory);
    CompletableFuture.runAsync(() -> bucket.recover(index, false), loop).join();
  }

  /** A read with a wrong row stays pending, and the loop logs the difference. */
  private IndexStatistics readKeys() {
    var statistics = new CompletableFuture<IndexStatistics>();
    Runnable readAll =
        () -> {
          keys.forEach(bucket::checkKeyAsynchronously);
          pollUntilReadsEnd(statistics);
        };
    loop.execute(() -> pollUntilLoaded(readAll));
    return statistics.join();
  }

  private void pollUntilLoaded(Runnable task) {
    if (index.isLoadingMetadata()) {
      loop.schedule(1_000_000, () -> pollUntilLoaded(task));
    } else {
      task.run();
    }
  }

  private void pollUntilReadsEnd(CompletableFuture<IndexStatistics> statistics) {
    if (bucket.pendingReadCount > 0) {
      loop.schedule(1_000_000, () -> pollUntilReadsEnd(statistics));
    } else {
      statistics.complete(index.getStatistics());
    }
  }
}
