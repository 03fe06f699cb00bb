package io.lodestar.storage.wal;

import static com.google.common.base.Preconditions.checkArgument;

import io.lodestar.core.memory.MemoryAccount;
import java.nio.file.Path;

/**
 * The settings of one shard's WAL. Sizes are in bytes.
 *
 * @param directory holds the segments and nothing else
 * @param segmentSize reduced to an eighth of {@code maxSize}, since only whole segments are freed
 * @param maxSize the size above which {@link Wal#isFull} is true
 * @param cacheMemory the memory for recent entries
 * @param isCompressed whether new entries may be compressed
 */
public record WalConfig(
    Path directory,
    int segmentSize,
    long maxSize,
    MemoryAccount cacheMemory,
    boolean isCompressed) {
  private static final int MIN_SEGMENT_SIZE = 4096;
  private static final int MAX_SEGMENT_SIZE = 1 << 30;

  public WalConfig {
    checkArgument(
        segmentSize >= MIN_SEGMENT_SIZE && segmentSize <= MAX_SEGMENT_SIZE,
        "segmentSize=%s is outside %s..%s",
        segmentSize,
        MIN_SEGMENT_SIZE,
        MAX_SEGMENT_SIZE);
    checkArgument(
        maxSize >= 8 * MIN_SEGMENT_SIZE, "maxSize=%s is below %s", maxSize, 8 * MIN_SEGMENT_SIZE);

    segmentSize = (int) Math.min(segmentSize, maxSize / 8);
  }

  public WalConfig(Path directory, int segmentSize, long maxSize, long cacheSize) {
    this(
        directory,
        segmentSize,
        maxSize,
        MemoryAccount.withFixedLimit(cacheSize),
        /* isCompressed= */ false);
  }
}
