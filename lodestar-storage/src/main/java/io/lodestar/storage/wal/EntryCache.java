package io.lodestar.storage.wal;

import io.lodestar.core.memory.MemoryAccount;
import it.unimi.dsi.fastutil.longs.LongArrayFIFOQueue;
import java.util.ArrayDeque;

/** Bounds the payloads that the groups hold in memory, by evicting the oldest durable ones. */
final class EntryCache {
  /** The array header and this queue's slots. */
  private static final int OVERHEAD_BYTES = 40;

  private final MemoryAccount memory;
  private final ArrayDeque<EntryIndex> owners = new ArrayDeque<>();

  /** Per element of {@link #owners}: the entry's index, then its size. */
  private final LongArrayFIFOQueue indexesAndSizes = new LongArrayFIFOQueue();

  EntryCache(MemoryAccount memory) {
    this.memory = memory;
    // An account that is used again belonged to a WAL that is closed.
    memory.reportUsage(0);
  }

  void addPayload(EntryIndex entries, long index, byte[] payload) {
    entries.setPayload(index, payload);
    if (entries.getType(index) == GroupLog.DATA_TYPE) {
      owners.add(entries);
      indexesAndSizes.enqueue(index);
      indexesAndSizes.enqueue(payload.length + OVERHEAD_BYTES);
      memory.acquire(payload.length + OVERHEAD_BYTES);
    }
  }

  void evictPayloads(long syncedPosition) {
    while (memory.getUsedBytes() > memory.getLimitBytes()) {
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
      memory.release(indexesAndSizes.dequeueLong());
    }
  }
}
