package io.lodestar.kafka.log;

import java.util.ArrayDeque;

/** Limits the batches that all partitions keep, by evicting the oldest. Thread-safe. */
final class BatchCache {
  /** The objects that describe and index one batch. */
  private static final int OVERHEAD_BYTES = 192;

  private record Entry(PartitionLog partition, EncodedBatch batch) {}

  private final long capacityBytes;
  private final ArrayDeque<Entry> entries = new ArrayDeque<>();
  private long byteCount;

  BatchCache(long capacityBytes) {
    this.capacityBytes = capacityBytes;
  }

  static long measureBatch(EncodedBatch batch) {
    return (long) batch.bytes().length + OVERHEAD_BYTES;
  }

  synchronized long getByteCount() {
    return byteCount;
  }

  /** Makes a batch of {@code partition} evictable. */
  synchronized void addBatch(PartitionLog partition, EncodedBatch batch) {
    entries.add(new Entry(partition, batch));
    byteCount += measureBatch(batch);
    while (byteCount > capacityBytes) {
      Entry oldest = entries.remove();
      byteCount -= measureBatch(oldest.batch());
      oldest.partition().removeBatch(oldest.batch());
    }
  }
}
