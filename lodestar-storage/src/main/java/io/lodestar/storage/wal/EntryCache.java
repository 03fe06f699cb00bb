package io.lodestar.storage.wal;

import it.unimi.dsi.fastutil.longs.LongArrayFIFOQueue;
import java.util.ArrayDeque;

/** Bounds the payloads that the groups hold in memory, by evicting the oldest durable ones. */
final class EntryCache {
  /** The array header and this queue's slots. */
  private static final int OVERHEAD_BYTES = 40;

  private final long capacityBytes;
  private final ArrayDeque<EntryIndex> owners = new ArrayDeque<>();

  /** Per element of {@link #owners}: the entry's index, then its size. */
  private final LongArrayFIFOQueue indexesAndSizes = new LongArrayFIFOQueue();

  private long sizeBytes;

  EntryCache(long capacityBytes) {
    this.capacityBytes = capacityBytes;
  }

  void addPayload(EntryIndex entries, long index, byte[] payload) {
    entries.setPayload(index, payload);
    if (entries.getType(index) == GroupLog.DATA_TYPE) {
      owners.add(entries);
      indexesAndSizes.enqueue(index);
      indexesAndSizes.enqueue(payload.length + OVERHEAD_BYTES);
      sizeBytes += payload.length + OVERHEAD_BYTES;
    }
  }

  void evictPayloads(long syncedPosition) {
    while (sizeBytes > capacityBytes) {
      EntryIndex entries = owners.getFirst();
      long index = indexesAndSizes.firstLong();
      // The entry may have been removed or replaced since it was queued.
      if (entries.contains(index) && entries.getType(index) == GroupLog.DATA_TYPE) {
        if (entries.getPosition(index) >= syncedPosition) {
          return;
        }
        entries.setPayload(index, null);
      }
      owners.removeFirst();
      indexesAndSizes.dequeueLong();
      sizeBytes -= indexesAndSizes.dequeueLong();
    }
  }
}
