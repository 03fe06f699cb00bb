package io.lodestar.bench.generator;

import io.lodestar.bench.workload.WorkloadTable;
import io.lodestar.bench.workload.WorkloadTable.Distribution;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the keys of one table in one process. Thread-safe. All processes of a run agree on the
 * hot set, and never preload or insert the same key.
 */
public final class KeyChooser {
  /** A prime whose product with any rank fits in 64 unsigned bits. */
  private static final long SCRAMBLE_MULTIPLIER = 2_654_435_761L;

  private final long keyCount;
  private final Distribution.Shape type;
  private final ZipfSampler zipf;
  private final long hotSetMicros;
  private final long seed;
  private final int processIndex;
  private final int processCount;
  private final AtomicLong sequentialCount = new AtomicLong();
  private final AtomicLong preloadCount = new AtomicLong();
  private final AtomicLong insertCount = new AtomicLong();

  /** The high half of each key's order above its id. Null if the preload is in order of the ids. */
  private volatile long @Nullable [] sortedPreloadKeys;

  /** {@code processIndex} and {@code processCount} refer to the processes that have clients. */
  public KeyChooser(WorkloadTable table, long seed, int processIndex, int processCount) {
    Distribution distribution = table.distribution();
    keyCount = table.keys();
    type = distribution.type();
    zipf = new ZipfSampler(keyCount, distribution.exponent());
    hotSetMicros =
        distribution.hotSetInterval().isZero()
            ? Long.MAX_VALUE
            : TimeUnit.MICROSECONDS.convert(distribution.hotSetInterval());
    this.seed = seed;
    this.processIndex = processIndex;
    this.processCount = processCount;
  }

  /** Returns a preloaded key for a request that is scheduled at {@code timeMicros}. */
  public long chooseKeyId(SplittableRandom random, long timeMicros) {
    return switch (type) {
      case UNIFORM -> random.nextLong(keyCount);
      case SEQUENTIAL -> takeNextId(sequentialCount) % keyCount;
      case ZIPF -> {
        long shift = HashCommon.murmurHash3(seed + timeMicros / hotSetMicros) >>> 32;
        yield Long.remainderUnsigned(zipf.drawRank(random) * SCRAMBLE_MULTIPLIER + shift, keyCount);
      }
    };
  }

  /** Orders this process's preload by the high half of {@code computeOrder} of each key id. */
  public void sortPreloadKeys(LongUnaryOperator computeOrder) {
    long[] keys = new long[Math.toIntExact(Math.ceilDiv(keyCount - processIndex, processCount))];
    for (int i = 0; i < keys.length; i++) {
      long keyId = (long) i * processCount + processIndex;
      keys[i] = computeOrder.applyAsLong(keyId) >> Integer.SIZE << Integer.SIZE | keyId;
    }
    Arrays.parallelSort(keys);
    sortedPreloadKeys = keys;
  }

  /** Returns the next key that this process preloads, or -1 after the last. */
  public long takePreloadKeyId() {
    long[] sortedKeys = sortedPreloadKeys;
    long keyId = takeNextId(preloadCount);
    if (keyId >= keyCount) {
      return -1;
    }
    return sortedKeys == null
        ? keyId
        : Integer.toUnsignedLong((int) sortedKeys[(int) (keyId / processCount)]);
  }

  public long takeNewKeyId() {
    return keyCount + takeNextId(insertCount);
  }

  private long takeNextId(AtomicLong counter) {
    return counter.getAndIncrement() * processCount + processIndex;
  }
}
