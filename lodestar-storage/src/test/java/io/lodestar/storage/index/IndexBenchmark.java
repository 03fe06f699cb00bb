package io.lodestar.storage.index;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import io.lodestar.core.bytes.Bytes;
import io.lodestar.core.metadata.GroupIds;
import io.lodestar.core.net.NettyEnvironment;
import io.lodestar.core.net.TransportConfig;
import io.lodestar.core.runtime.EventLoop;
import io.lodestar.core.schema.Schema;
import io.lodestar.core.units.Units;
import io.lodestar.storage.disk.DiskScheduler;
import io.lodestar.storage.disk.LocalDisk;
import io.lodestar.storage.index.engine.EngineOptions;
import it.unimi.dsi.fastutil.HashCommon;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.HdrHistogram.Histogram;

/**
 * Drives one shard's index open-loop with Zipf 0.75 puts and reads of rows that average 200 bytes,
 * whose hot set changes every minute, and checks every read. It loads the directory first if that
 * is empty. See docs/reference/performance.md for the properties.
 */
final class IndexBenchmark implements BucketIndex.Listener {
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();
  private static final int KEY_LENGTH = 16;
  private static final long HOT_SET_NANOS = TimeUnit.MINUTES.toNanos(1);
  private static final byte UNKNOWN_VERSION = 0;
  private static final int BATCH_SIZE = 64;
  private static final int MAX_PENDING_READ_COUNT = 4096;

  private final int keyCount = Integer.getInteger("keys", 10_000_000);
  private final int putRate = Integer.getInteger("puts", 300_000);
  private final int readRate = Integer.getInteger("reads", 160_000);
  private final BucketIndex[] buckets = new BucketIndex[Integer.getInteger("buckets", 100)];
  private final RandomGenerator random = new SplittableRandom();
  private final Histogram latencies = new Histogram(2);
  private final byte[] key = new byte[KEY_LENGTH];
  private final List<byte[]> values = InventoryValues.generateValues(4096);
  private final Histogram stepDurations = new Histogram(2);

  /** By key, the low byte of the last version that this process put. */
  private final byte[] versions = new byte[keyCount];

  private final byte[] batchVersions = new byte[BATCH_SIZE];
  private final long[] batchIds = new long[BATCH_SIZE];
  private final IndexRow row = new IndexRow();
  private final EventLoop loop;
  private final ShardIndex index;
  private long putCount;
  private long readCount;
  private long putNanos;
  private long probeNanos;
  private int pendingReadCount;
  private long hotSetOffset;

  private IndexBenchmark(EventLoop loop, ShardIndex index) {
    this.loop = loop;
    this.index = index;
    Arrays.setAll(buckets, bucket -> index.openBucket(GroupIds.of(1, bucket), this));
  }

  static void main() throws IOException {
    var options =
        new IndexOptions(
            Units.parseSize(System.getProperty("memory", "4GiB")),
            new EngineOptions(
                Boolean.getBoolean("direct") ? 0 : Long.MAX_VALUE,
                !Boolean.getBoolean("uncompressed")));
    try (NettyEnvironment environment = NettyEnvironment.forServer(TransportConfig.DEFAULT)) {
      EventLoop loop = environment.newEventLoop("shard");
      long startNanos = System.nanoTime();
      ShardIndex index =
          new IndexFactory(environment, new DiskScheduler(environment, new LocalDisk()), options)
              .open(loop, Path.of(requireNonNull(System.getProperty("directory"))));
      System.out.printf("opened in %.2f s%n", (System.nanoTime() - startNanos) / 1e9);
      IndexBenchmark benchmark = new IndexBenchmark(loop, index);
      if (benchmark.buckets[0].getDurableState() == null) {
        benchmark.runPhase("load", done -> benchmark.loadRows(done));
      }
      for (String seconds : System.getProperty("seconds", "20,40").split(",", -1)) {
        long durationNanos = TimeUnit.SECONDS.toNanos(Integer.parseInt(seconds));
        benchmark.runPhase(
            "run", done -> benchmark.runTick(loop.getNanoTime(), durationNanos, done));
      }
      index.close();
    }
  }

  @Override
  public Supplier<byte[]> captureState() {
    byte[] capturedState = new byte[2000];
    return () -> capturedState;
  }

  @Override
  public void onStateDurable(byte[] state) {}

  @Override
  public void onCorruption(Throwable cause) {
    throw new AssertionError(cause);
  }

  private void runPhase(String name, Consumer<Runnable> phase) throws IOException {
    IndexStatistics before = CompletableFuture.supplyAsync(index::getStatistics, loop).join();
    ProcessUsage startUsage = ProcessUsage.read();
    long startNanos = System.nanoTime();
    putCount = readCount = putNanos = probeNanos = 0;
    latencies.reset();
    stepDurations.reset();
    var result = new CompletableFuture<IndexStatistics>();
    loop.execute(() -> phase.accept(() -> result.complete(index.getStatistics())));
    IndexStatistics after = result.join();
    double seconds = (System.nanoTime() - startNanos) / 1e9;
    ProcessUsage usage = ProcessUsage.read().subtract(startUsage);
    long missCount = after.missCount() - before.missCount();
    System.out.printf(
        "%s %.0f s: %.0f puts/s, %.0f reads/s | ns/put: loop %.0f, flush %.0f, merge %.0f, other %.0f"
            + " | ns/read: loop %.0f | step p99.99 %.2f, max %.1f ms"
            + " | misses %.1f%%, each %.2f blocks, %.1f us | device B/put: written %.0f, read %.0f"
            + " | B/key: disk %.0f, metadata %.2f | read p50 %.2f, p99 %.2f, p99.9 %.2f, max %.0f ms%n",
        name,
        seconds,
        putCount / seconds,
        readCount / seconds,
        (double) putNanos / putCount,
        (double) usage.flushNanos() / putCount,
        (double) usage.mergeNanos() / putCount,
        (double) usage.otherNanos() / putCount,
        (double) probeNanos / readCount,
        stepDurations.getValueAtPercentile(99.99) / 1e6,
        stepDurations.getMaxValue() / 1e6,
        100.0 * missCount / readCount,
        (double) (after.blockReadCount() - before.blockReadCount()) / missCount,
        usage.readNanos() / 1e3 / missCount,
        (double) usage.writtenBytes() / putCount,
        (double) usage.readBytes() / putCount,
        (double) after.diskBytes() / keyCount,
        (double) after.metadataBytes() / keyCount,
        latencies.getValueAtPercentile(50) / 1e6,
        latencies.getValueAtPercentile(99) / 1e6,
        latencies.getValueAtPercentile(99.9) / 1e6,
        latencies.getMaxValue() / 1e6);
  }

  private void loadRows(Runnable onDone) {
    long startNanos = THREADS.getCurrentThreadCpuTime();
    for (int i = 0; i < 10_000 && putCount < keyCount; i++) {
      versions[(int) putCount] = (byte) putCount;
      putRow(putCount);
    }
    putNanos += THREADS.getCurrentThreadCpuTime() - startNanos;
    if (putCount < keyCount) {
      index.whenNotFull(() -> loadRows(onDone));
    } else {
      index.flush(onDone);
    }
  }

  /**
   * Issues what is due, or a part of it. A read's latency counts from the time at which it was due.
   */
  private void runTick(long startNanos, long durationNanos, Runnable onDone) {
    long elapsedNanos = loop.getNanoTime() - startNanos;
    if (elapsedNanos > durationNanos && pendingReadCount == 0) {
      onDone.run();
      return;
    }
    hotSetOffset = loop.getNanoTime() / HOT_SET_NANOS * 7_654_321L & Integer.MAX_VALUE;
    boolean isBehind = false;
    if (elapsedNanos <= durationNanos) {
      if (putCount + BATCH_SIZE <= elapsedNanos * 1e-9 * putRate && !index.isFull()) {
        putBatch();
        isBehind = true;
      }
      if (readCount + BATCH_SIZE <= elapsedNanos * 1e-9 * readRate
          && pendingReadCount < MAX_PENDING_READ_COUNT) {
        readBatch(startNanos + (long) ((readCount + BATCH_SIZE) * 1e9 / readRate));
        isBehind = true;
      }
    }
    Runnable next = () -> runTick(startNanos, durationNanos, onDone);
    if (isBehind) {
      loop.execute(next);
    } else {
      loop.schedule(1_000_000, next);
    }
  }

  private void putBatch() {
    Arrays.setAll(batchIds, _ -> chooseId());
    for (int i = 0; i < BATCH_SIZE; i++) {
      versions[(int) batchIds[i]] = (byte) (putCount + i);
    }
    long startNanos = THREADS.getCurrentThreadCpuTime();
    for (long id : batchIds) {
      putRow(id);
    }
    long durationNanos = THREADS.getCurrentThreadCpuTime() - startNanos;
    putNanos += durationNanos;
    stepDurations.recordValue(durationNanos);
  }

  private void readBatch(long dueNanos) {
    Arrays.setAll(batchIds, _ -> chooseId());
    for (int i = 0; i < BATCH_SIZE; i++) {
      batchVersions[i] = versions[(int) batchIds[i]];
    }
    long startNanos = THREADS.getCurrentThreadCpuTime();
    for (long id : batchIds) {
      getBucket(id).prefetch(encodeKey(id), 0, KEY_LENGTH, hashId(id));
    }
    int foundCount = 0;
    for (int i = 0; i < BATCH_SIZE; i++) {
      long id = batchIds[i];
      switch (getBucket(id).probe(encodeKey(id), 0, KEY_LENGTH, hashId(id), row)) {
        case FOUND -> {
          checkRow(id, batchVersions[i], row);
          foundCount++;
        }
        case ABSENT -> throw new AssertionError("key " + id + " is absent");
        case NEEDS_IO -> readFromDisk(id, dueNanos);
      }
    }
    probeNanos += THREADS.getCurrentThreadCpuTime() - startNanos;
    latencies.recordValueWithCount(Math.max(0, loop.getNanoTime() - dueNanos), foundCount);
    readCount += BATCH_SIZE;
  }

  private void readFromDisk(long id, long dueNanos) {
    pendingReadCount++;
    getBucket(id)
        .read(
            key,
            0,
            KEY_LENGTH,
            hashId(id),
            BucketIndex.ReadPurpose.LOOKUP,
            new BucketIndex.ReadCallback() {
              @Override
              public void onRow(IndexRow storedRow) {
                checkRow(id, versions[(int) id], storedRow);
                pendingReadCount--;
                latencies.recordValue(Math.max(0, loop.getNanoTime() - dueNanos));
              }

              @Override
              public void onFailure(Throwable cause) {
                throw new AssertionError(cause);
              }
            });
  }

  private static void checkRow(long id, byte expectedVersion, IndexRow actual) {
    checkState(
        Bytes.getLong(actual.getArray(), actual.getValueOffset() + InventoryValues.WRITE_ID_OFFSET)
                == hashId(id)
            && (expectedVersion == UNKNOWN_VERSION
                || expectedVersion == (byte) actual.getVersion()),
        "key %s has an outdated row or that of another key",
        id);
  }

  private void putRow(long id) {
    byte[] value = values.get(random.nextInt(values.size()));
    Bytes.putLong(value, InventoryValues.WRITE_ID_OFFSET, hashId(id));
    getBucket(id).put(encodeKey(id), 0, KEY_LENGTH, hashId(id), value, 0, value.length, putCount++);
  }

  /** Inverts the continuous Zipf distribution, and then scrambles the ranks. */
  private long chooseId() {
    double root = 1 + random.nextDouble() * (Math.sqrt(Math.sqrt(keyCount)) - 1);
    long rank = (long) (root * root * root * root);
    return (rank * 2_654_435_761L + hotSetOffset) % keyCount;
  }

  private byte[] encodeKey(long id) {
    Bytes.putLong(key, 0, id);
    return key;
  }

  private BucketIndex getBucket(long id) {
    return buckets[Schema.getBucket(hashId(id), buckets.length)];
  }

  private static long hashId(long id) {
    return HashCommon.murmurHash3(id);
  }
}
