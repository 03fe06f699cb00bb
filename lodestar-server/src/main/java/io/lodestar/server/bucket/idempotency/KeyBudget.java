package io.lodestar.server.bucket.idempotency;

import io.lodestar.core.memory.MemoryAccount;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.Set;

/**
 * Shares a shard's memory and WAL among the idempotency keys of its buckets. Neither limit refuses
 * a key: filters are evicted, and the bucket with the most keys forgets its oldest.
 */
public final class KeyBudget {
  private final MemoryAccount memory;
  private final long maxWalBytes;
  private final Set<KeyStore> stores = new LinkedHashSet<>();

  /** The segments whose filters are cached, in the order of their loading. */
  private final SequencedSet<KeySegment> cachedSegments = new LinkedHashSet<>();

  private long walBytes;

  /** {@code maxWalBytes} is for the keys alone, which tiering cannot free. */
  public KeyBudget(MemoryAccount memory, long maxWalBytes) {
    this.memory = memory;
    this.maxWalBytes = maxWalBytes;
  }

  /** Small segments take less memory while they are open, but more to list in every state. */
  int getMaxSegmentBytes() {
    return IdempotencyTable.MAX_SEGMENT_BYTES
        / (memory.isFull() && cachedSegments.isEmpty() ? 8 : 1);
  }

  /**
   * Returns how many bytes of keys each bucket may include in a snapshot. All can be exported at
   * once, and stay in the follower's memory until its next log cut, so together they must fit the
   * account.
   */
  long computeExportLimit() {
    long[] sizes = stores.stream().mapToLong(KeyStore::getWalBytes).sorted().toArray();
    long remainingBytes = memory.getLimitBytes();
    for (int index = 0; index < sizes.length; index++) {
      long shareBytes = remainingBytes / (sizes.length - index);
      if (sizes[index] > shareBytes) {
        return shareBytes;
      }
      remainingBytes -= sizes[index];
    }
    return Long.MAX_VALUE;
  }

  void addStore(KeyStore store) {
    stores.add(store);
  }

  void removeStore(KeyStore store) {
    stores.remove(store);
  }

  /** Accounts for a change of a store's usage. */
  void addUsage(long memoryByteCount, long walByteCount) {
    memory.acquire(memoryByteCount);
    walBytes += walByteCount;
    while (memory.isFull() && !cachedSegments.isEmpty()) {
      evictFilter(cachedSegments.getFirst());
    }
  }

  void enforceWalLimit() {
    while (walBytes > maxWalBytes) {
      Collections.max(stores, Comparator.comparingLong(KeyStore::getWalBytes)).deleteOldestKeys();
    }
  }

  void cacheFilter(KeySegment segment, byte[] filter) {
    if (cachedSegments.add(segment)) {
      segment.cachedFilter = filter;
      addUsage(filter.length, 0);
    }
  }

  void evictFilter(KeySegment segment) {
    if (segment.cachedFilter != null) {
      cachedSegments.remove(segment);
      memory.release(segment.cachedFilter.length);
      segment.cachedFilter = null;
    }
  }
}
