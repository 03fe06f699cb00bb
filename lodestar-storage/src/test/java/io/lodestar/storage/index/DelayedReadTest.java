package io.lodestar.storage.index;

import static org.assertj.core.api.Assertions.assertThat;

import io.lodestar.storage.disk.DiskScheduler;
import io.lodestar.storage.disk.MemoryDisk;
import io.lodestar.storage.index.ModelBucket.RowKey;
import io.lodestar.storage.index.engine.EngineOptions;
import io.lodestar.storage.index.runs.RunEngine;
import io.lodestar.storage.wal.SteppedEnvironment;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Executor;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Suspends disk reads at each of their steps, for several flushes and merges. */
final class DelayedReadTest {
  private final SteppedEnvironment environment = new SteppedEnvironment(new SplittableRandom(1));
  private final SteppedEnvironment readEnvironment =
      new SteppedEnvironment(new SplittableRandom(1));

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3})
  void readReflectsTheWritesThatOvertookIt(int completedStepCount) throws IOException {
    var bucket = new ModelBucket(1, openIndex());
    List<RowKey> keys = IntStream.range(0, 10).mapToObj(id -> new RowKey(-1, id)).toList();
    keys.forEach(key -> bucket.putRow(key, 100));
    evictRows(bucket);
    keys.forEach(bucket::checkKey);
    assertThat(bucket.pendingReadCount).isEqualTo(keys.size());
    for (int step = 0; step < completedStepCount; step++) {
      readEnvironment.runTask();
    }

    keys.subList(0, 5).forEach(bucket::deleteRow);
    keys.subList(5, 10).forEach(key -> bucket.putRow(key, 50));
    // The merges of these rounds drop the tombstones.
    for (int round = 0; round < 5; round++) {
      evictRows(bucket);
    }
    readEnvironment.runUntilIdle();
    keys.forEach(bucket::checkKey);
    readEnvironment.runUntilIdle();

    assertThat(bucket.pendingReadCount).isZero();
  }

  @Test
  void readThatExpiresInTheQueueIsSkipped() throws IOException {
    var bucket = new ModelBucket(1, openIndex());
    var key = new RowKey(-1, 0);
    bucket.putRow(key, 100);
    evictRows(bucket);
    var callback = new ExpiringCallback();
    byte[] encodedKey = key.encode();
    bucket.index.read(
        encodedKey,
        0,
        encodedKey.length,
        key.hashBucketKey(),
        BucketIndex.ReadPurpose.LOOKUP,
        callback);

    callback.hasDeadlinePassed = true;
    readEnvironment.runUntilIdle();
    assertThat(callback.outcomes).containsExactly("expired");
  }

  private static final class ExpiringCallback implements BucketIndex.ReadCallback {
    final List<String> outcomes = new ArrayList<>();
    boolean hasDeadlinePassed;

    @Override
    public void onRow(IndexRow row) {
      outcomes.add("row");
    }

    @Override
    public void onFailure(Throwable cause) {
      outcomes.add(cause.toString());
    }

    @Override
    public boolean isExpired() {
      return hasDeadlinePassed;
    }

    @Override
    public void onExpired() {
      outcomes.add("expired");
    }
  }

  private ShardIndex openIndex() throws IOException {
    var memory = new IndexOptions(IndexOptions.MIN_MEMORY_BYTES).openMemory();
    var scheduler = new DiskScheduler(environment, new MemoryDisk());
    var engine =
        new RunEngine(environment, scheduler, Path.of("/runs"), memory, EngineOptions.BUFFERED);
    var reads =
        new ReadQueue(
            readEnvironment,
            engine,
            memory.openReadGate(),
            readEnvironment.newBlockingExecutor("read", 1),
            new ReadDepth(16, 16),
            /* minBatchSize= */ 1,
            () -> {});
    Executor executor = environment.newBlockingExecutor("scan", 1);
    return new CachedShardIndex(environment, engine, memory, reads, reads, executor, scheduler);
  }

  private void evictRows(ModelBucket bucket) {
    int valueLength = 500;
    for (int id = 0; id < 3 * IndexOptions.MIN_MEMORY_BYTES / valueLength; id++) {
      bucket.putRow(new RowKey(id, id), valueLength);
      if (id % 50 == 0) {
        environment.runOneSecond();
      }
    }
  }
}
