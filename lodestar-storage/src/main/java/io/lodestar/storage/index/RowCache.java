package io.lodestar.storage.index;

import io.lodestar.storage.index.engine.RowLayout;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.concurrent.Executor;

/**
 * The write buffer and the row cache of a shard in one structure, with no object per row. A put
 * overwrites the key's record if that is still mutable, and otherwise appends one. A flushed record
 * stays as a cache entry until eviction reaches it.
 *
 * <p>Invariant: a record in the address table is the current row or tombstone of its key.
 */
final class RowCache {

  /** Eviction starts this many chunks below the capacity, because it moves rows before it frees. */
  private static final int HEADROOM_CHUNK_COUNT = 4;

  /**
   * Eviction scans this many bytes per appended byte for each chunk by which memory exceeds its
   * target. A constant high rate would work in bursts that saturate the event loop.
   */
  private static final int SCAN_RATIO_PER_CHUNK = 4;

  private static final int MAX_SCAN_RATIO = 16;

  private static final int EVICTION_BATCH_SIZE = 32;

  private final AddressTable table = new AddressTable();
  private final RecordLog log;
  private final long capacityBytes;
  private final long writeBufferBytes;
  private final IntSet ownerIds = new IntOpenHashSet();
  private final int[] evictionOffsets = new int[EVICTION_BATCH_SIZE];
  private final int[] evictionHashes = new int[EVICTION_BATCH_SIZE];
  private int lastOwnerId;

  /** The length of the records in the address table. */
  private long liveBytes;

  private long activeDirtyBytes;
  private long appendedBytesSinceEviction;

  /** The next record to examine in the oldest evictable chunk. */
  private int scanOffset;

  @SuppressWarnings("UnusedVariable") // See RecordMemory.touchRecord.
  private long touchSum;

  RowCache(IndexOptions options, Executor executor) {
    capacityBytes = options.getCacheBytes();
    writeBufferBytes = options.getWriteBufferBytes();
    log = new RecordLog(capacityBytes, executor);
  }

  RecordLog getLog() {
    return log;
  }

  long getMemoryBytes() {
    return log.getUsedBytes() + table.getMemoryBytes();
  }

  long getActiveDirtyBytes() {
    return activeDirtyBytes;
  }

  /** Returns whether all rows in the cache can stay there. */
  boolean hasSpareCapacity() {
    return liveBytes + table.getMemoryBytes() < capacityBytes - capacityBytes / 4;
  }

  int registerOwner() {
    ownerIds.add(++lastOwnerId);
    return lastOwnerId;
  }

  /** Abandons the owner's records, which eviction then discards. */
  void unregisterOwner(int ownerId) {
    ownerIds.remove(ownerId);
  }

  void freezeGeneration() {
    log.freezeGeneration();
    activeDirtyBytes = 0;
  }

  /** Loads the slots and then the records of {@code hashes} into the CPU cache. Overwrites them. */
  void touchRecords(int[] hashes, int count) {
    long sum = 0;
    for (int i = 0; i < count; i++) {
      sum += table.touchSlot(hashes[i]);
    }
    // The hashes become addresses in a pass of their own, so that the last pass has no branch to
    // mispredict and keeps many loads in flight.
    int addressCount = 0;
    for (int i = 0; i < count; i++) {
      int slot = table.findFirstSlot(hashes[i]);
      if (slot != AddressTable.NOT_FOUND) {
        hashes[addressCount++] = table.getAddress(hashes[i], slot);
      }
    }
    RecordMemory memory = log.getMemory();
    for (int i = 0; i < addressCount; i++) {
      sum += memory.touchRecord(hashes[i]);
    }
    touchSum = sum;
  }

  /**
   * Points {@code row} at the cached row or tombstone of a key, and returns false if there is none.
   */
  boolean findRow(
      int ownerId, long sortKey, byte[] key, int keyOffset, int keyLength, IndexRow row) {
    int hash = RecordLayout.computeHash(ownerId, sortKey);
    int slot = findSlot(hash, ownerId, key, keyOffset, keyLength);
    if (slot == AddressTable.NOT_FOUND) {
      return false;
    }
    int address = table.getAddress(hash, slot);
    byte[] array = log.getMemory().getArray(address);
    int offset = log.getMemory().getOffset(address);
    if (RecordLayout.getStatus(array, offset) != RecordLayout.REFERENCED) {
      RecordLayout.setStatus(array, offset, RecordLayout.REFERENCED);
    }
    row.wrap(array, offset + RecordLayout.ROW_OFFSET);
    return true;
  }

  /** Stores an encoded row or tombstone as a dirty record. */
  void putDirtyRow(int ownerId, DirtyRows dirtyRows, byte[] row, int rowOffset) {
    long sortKey = RowLayout.getSortKey(row, rowOffset);
    int rowLength = RowLayout.getLength(row, rowOffset);
    int length = RecordLayout.computeLength(rowLength);
    int hash = RecordLayout.computeHash(ownerId, sortKey);
    int slot = findSlotOfRow(hash, ownerId, row, rowOffset);
    byte status = RecordLayout.LIVE;
    if (slot != AddressTable.NOT_FOUND) {
      int oldAddress = table.getAddress(hash, slot);
      byte[] array = log.getMemory().getArray(oldAddress);
      int offset = log.getMemory().getOffset(oldAddress);
      int oldLength = RecordLayout.getLength(array, offset);
      if (length <= oldLength
          && oldLength - length <= RecordLayout.MAX_SLACK_LENGTH
          && dirtyRows.isMutable(log.getDirtyPosition(oldAddress))) {
        System.arraycopy(row, rowOffset, array, offset + RecordLayout.ROW_OFFSET, rowLength);
        RecordLayout.setSlackLength(array, offset, oldLength - length);
        return;
      }
      status = RecordLayout.getStatus(array, offset);
      RecordLayout.setStatus(array, offset, RecordLayout.DEAD);
      liveBytes -= oldLength;
    }
    int address = log.allocateDirty(length);
    writeRecord(address, ownerId, status, row, rowOffset);
    dirtyRows.addRecord(sortKey, address, length);
    activeDirtyBytes += length;
    appendedBytesSinceEviction += length;
    if (slot == AddressTable.NOT_FOUND) {
      table.addEntry(hash, address);
    } else {
      table.setAddress(hash, slot, address);
    }
  }

  /** Caches an encoded row or tombstone that was read from disk, unless its key is cached. */
  void putCleanRowIfAbsent(int ownerId, byte[] row, int rowOffset) {
    int hash = RecordLayout.computeHash(ownerId, RowLayout.getSortKey(row, rowOffset));
    if (findSlotOfRow(hash, ownerId, row, rowOffset) == AddressTable.NOT_FOUND) {
      table.addEntry(hash, appendCleanRecord(ownerId, row, rowOffset));
      appendedBytesSinceEviction += RowLayout.getLength(row, rowOffset);
    }
  }

  /** Frees memory in proportion to what was appended since the last call. Moves records. */
  void evictIfNeeded() {
    long headroomBytes = (long) HEADROOM_CHUNK_COUNT * log.getChunkLength();
    // A small index does not take the whole budget just to hold overwritten records.
    long targetBytes =
        Math.min(capacityBytes - headroomBytes, 2 * liveBytes + writeBufferBytes + headroomBytes);
    long scanRatio =
        Math.ceilDiv(SCAN_RATIO_PER_CHUNK * (getMemoryBytes() - targetBytes), log.getChunkLength());
    long scanBudget = Math.min(scanRatio, MAX_SCAN_RATIO) * appendedBytesSinceEviction;
    appendedBytesSinceEviction = 0;
    while (getMemoryBytes() > targetBytes && scanBudget > 0) {
      RecordLog.Chunk chunk = log.getOldestEvictableChunk();
      if (chunk == null) {
        return;
      }
      scanBudget -= scanBatch(chunk);
      if (scanOffset == chunk.length) {
        log.freeOldestChunk();
        scanOffset = 0;
      }
    }
  }

  /** Moves or evicts the next live records of {@code chunk}, and returns the length scanned. */
  private int scanBatch(RecordLog.Chunk chunk) {
    byte[] array = chunk.array;
    int startOffset = scanOffset;
    int count = 0;
    for (int i = 0;
        i < 4 * EVICTION_BATCH_SIZE && count < EVICTION_BATCH_SIZE && scanOffset < chunk.length;
        i++) {
      if (RecordLayout.getStatus(array, scanOffset) != RecordLayout.DEAD) {
        evictionOffsets[count] = scanOffset;
        evictionHashes[count++] = RecordLayout.getHash(array, scanOffset);
      }
      scanOffset += RecordLayout.getLength(array, scanOffset);
    }
    long sum = 0;
    for (int i = 0; i < count; i++) {
      sum += table.touchSlot(evictionHashes[i]);
    }
    touchSum = sum;
    boolean keepsAll = hasSpareCapacity();
    boolean isOverCapacity = getMemoryBytes() > capacityBytes;
    for (int i = 0; i < count; i++) {
      int offset = evictionOffsets[i];
      int hash = evictionHashes[i];
      int ownerId = RecordLayout.getOwnerId(array, offset);
      int slot = table.getSlot(hash, log.getMemory().getAddress(chunk.id, offset));
      liveBytes -= RecordLayout.getLength(array, offset);
      if (!ownerIds.contains(ownerId)) {
        table.removeSlot(hash, slot);
      } else if (!isOverCapacity && isWorthKeeping(array, offset, keepsAll)) {
        table.setAddress(
            hash, slot, appendCleanRecord(ownerId, array, offset + RecordLayout.ROW_OFFSET));
      } else {
        table.removeSlot(hash, slot);
      }
    }
    return scanOffset - startOffset;
  }

  private static boolean isWorthKeeping(byte[] array, int offset, boolean keepsAll) {
    return RecordLayout.getStatus(array, offset) == RecordLayout.REFERENCED
        || (keepsAll && !RowLayout.isTombstone(array, offset + RecordLayout.ROW_OFFSET));
  }

  private int appendCleanRecord(int ownerId, byte[] row, int rowOffset) {
    int address =
        log.allocateClean(RecordLayout.computeLength(RowLayout.getLength(row, rowOffset)));
    writeRecord(address, ownerId, RecordLayout.LIVE, row, rowOffset);
    return address;
  }

  private void writeRecord(int address, int ownerId, byte status, byte[] row, int rowOffset) {
    byte[] array = log.getMemory().getArray(address);
    int offset = log.getMemory().getOffset(address);
    int rowLength = RowLayout.getLength(row, rowOffset);
    RecordLayout.writeHeader(array, offset, ownerId, status);
    System.arraycopy(row, rowOffset, array, offset + RecordLayout.ROW_OFFSET, rowLength);
    liveBytes += RecordLayout.computeLength(rowLength);
  }

  private int findSlotOfRow(int hash, int ownerId, byte[] row, int rowOffset) {
    int keyLength = RowLayout.getKeyLength(row, rowOffset);
    return findSlot(hash, ownerId, row, rowOffset + RowLayout.HEADER_LENGTH, keyLength);
  }

  private int findSlot(int hash, int ownerId, byte[] key, int keyOffset, int keyLength) {
    RecordMemory memory = log.getMemory();
    int slot = table.findFirstSlot(hash);
    for (; slot != AddressTable.NOT_FOUND; slot = table.findNextSlot(hash, slot)) {
      int address = table.getAddress(hash, slot);
      byte[] array = memory.getArray(address);
      int offset = memory.getOffset(address);
      if (RecordLayout.getOwnerId(array, offset) == ownerId
          && RowLayout.hasKey(array, offset + RecordLayout.ROW_OFFSET, key, keyOffset, keyLength)) {
        break;
      }
    }
    return slot;
  }
}
