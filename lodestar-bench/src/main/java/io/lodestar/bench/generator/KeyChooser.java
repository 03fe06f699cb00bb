package io.lodestar.bench.generator;

import io.lodestar.bench.workload.WorkloadTable;
import io.lodestar.bench.workload.WorkloadTable.Distribution;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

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

  /** Returns the next key that this process preloads, or -1 after the last. */
  public long takePreloadKeyId() {
    long keyId = takeNextId(preloadCount);
    return keyId < keyCount ? keyId : -1;
  }

  public long takeNewKeyId() {
    return keyCount + takeNextId(insertCount);
  }

  private long takeNextId(AtomicLong counter) {
    return counter.getAndIncrement() * processCount + processIndex;
  }
}
