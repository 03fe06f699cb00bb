package io.lodestar.storage.index;

import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.storage.index.engine.RowLayout;

/**
 * Collects puts and prefetches of all buckets of a shard. Each access to the cache misses the CPU
 * cache twice, and a batch lets those misses overlap.
 */
final class AccessBatch {
  private static final int MAX_PUT_COUNT = 64;
  private static final int MAX_PROBE_COUNT = 64;
  private static final int MAX_ROWS_LENGTH = 24 << 10;

  private final RowCache cache;

  private final ByteWriter rows = new ByteWriter(2 * MAX_ROWS_LENGTH);
  private final RecordOwner[] putOwners = new RecordOwner[MAX_PUT_COUNT];
  private final int[] putHashes = new int[MAX_PUT_COUNT];
  private final int[] probeHashes = new int[MAX_PROBE_COUNT];
  private int putCount;
  private int probeCount;
  private long totalPutBytes;

  AccessBatch(RowCache cache) {
    this.cache = cache;
  }

  /** Returns the length of all rows that were ever put, coalesced or not. */
  long getTotalPutBytes() {
    return totalPutBytes;
  }

  void addPut(
      RecordOwner owner,
      long sortKey,
      long version,
      byte[] key,
      int keyOffset,
      int keyLength,
      byte[] value,
      int valueOffset,
      int valueLength) {
    if (!owner.hasUnpublishedPuts) {
      owner.hasUnpublishedPuts = true;
    }
    int offset = rows.reserve(RowLayout.HEADER_LENGTH);
    RowLayout.writeHeader(rows.getArray(), offset, sortKey, version, keyLength, valueLength);
    rows.writeBytes(key, keyOffset, keyLength);
    rows.writeBytes(value, valueOffset, valueLength);
    putOwners[putCount] = owner;
    putHashes[putCount++] = RecordLayout.computeHash(owner.id, sortKey);
    if (putCount == MAX_PUT_COUNT || rows.getLength() >= MAX_ROWS_LENGTH) {
      applyPuts();
    }
  }

  void addProbe(int ownerId, long sortKey) {
    probeHashes[probeCount++] = RecordLayout.computeHash(ownerId, sortKey);
    if (probeCount == MAX_PROBE_COUNT) {
      touchProbes();
    }
  }

  /** Brings the cache up to date. Must precede every other use of it. */
  void drain() {
    if (putCount > 0) {
      applyPuts();
    }
    if (probeCount > 0) {
      touchProbes();
    }
  }

  private void touchProbes() {
    cache.touchRecords(probeHashes, probeCount);
    probeCount = 0;
  }

  private void applyPuts() {
    cache.touchKeys(putHashes, putCount);
    byte[] array = rows.getArray();
    for (int i = 0, offset = 0; i < putCount; i++, offset += RowLayout.getLength(array, offset)) {
      cache.putDirtyRow(putOwners[i], array, offset);
    }
    totalPutBytes += rows.getLength();
    putCount = 0;
    rows.clear();
    cache.evictIfNeeded();
  }
}
