package io.lodestar.storage.index;

import static com.google.common.base.Preconditions.checkState;

import io.lodestar.storage.index.engine.CacheCoverage;
import io.lodestar.storage.index.engine.IndexMemory;
import io.lodestar.storage.index.engine.RowLayout;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.concurrent.Executor;

/**
 * The write buffer and the row cache of a shard in one structure, with no object per row. A put
 * overwrites the key's record if that is still mutable, and otherwise appends one. A flushed record
 * stays as a cache entry until eviction reaches it.
 *
 * <p>Invariant: a record in the address table is the current row or tombstone of its key.
 */
final class RowCache {

  /**
   * Eviction starts at least this far below the capacity, because it moves rows before it frees.
   */
  private static final int MIN_HEADROOM_CHUNK_COUNT = 4;

  /**
   * Eviction scans this many bytes per appended byte when the headroom is used up, and
   * proportionally fewer before. A constant high rate would work in bursts that saturate the event
   * loop.
   */
  private static final int MAX_SCAN_RATIO = 32;

  private static final int EVICTION_BATCH_SIZE = 64;
  private static final int EVICTION_BATCH_LENGTH = 16 << 10;

  private final AddressTable table;
  private final RecordLog log;
  private final IndexMemory limits;
  private final Runnable onDirtyBytesAdded;
  private final Int2ObjectMap<RecordOwner> owners = new Int2ObjectOpenHashMap<>();
  private final int[] evictionOffsets = new int[EVICTION_BATCH_SIZE];
  private final int[] evictionHashes = new int[EVICTION_BATCH_SIZE];
  private long capacityBytes;
  private int lastOwnerId;

  /** The length of the registered owners' records in the address table. */
  private long liveBytes;

  private long activeDirtyBytes;
  private long appendedBytesSinceEviction;

  /** The bytes that eviction may still scan. Negative after a batch that exceeded them. */
  private long scanCredit;

  /** The bytes that eviction has scanned since the memory was last within its limit. */
  private long excessScanBytes;

  @SuppressWarnings("UnusedVariable") // See RecordMemory.touchRecord.
  private long touchSum;

  RowCache(IndexMemory limits, Executor executor, Runnable onDirtyBytesAdded) {
    this.onDirtyBytesAdded = onDirtyBytesAdded;
    this.limits = limits;
    capacityBytes = limits.getCacheBytes();
    table = new AddressTable(capacityBytes);
    log = new RecordLog(capacityBytes, executor);
  }

  RecordLog getLog() {
    return log;
  }

  AddressTable getTable() {
    return table;
  }

  long getMemoryBytes() {
    return log.getUsedBytes() + table.getMemoryBytes();
  }

  long getActiveDirtyBytes() {
    return activeDirtyBytes;
  }

  /** Returns whether all rows in the cache can stay there. */
  boolean hasSpareCapacity() {
    return liveBytes + table.getMemoryBytes() < limits.getCacheBytes() / 4 * 3;
  }

  RecordOwner registerOwner(RecordOwner.Residency residency) {
    RecordOwner owner = new RecordOwner(++lastOwnerId, residency, new DirtyRows(log));
    owners.put(owner.id, owner);
    return owner;
  }

  /** Abandons the owner's records, which eviction then discards. */
  void unregisterOwner(RecordOwner owner) {
    owner.isAbandoned = true;
    if (owners.remove(owner.id) != null) {
      liveBytes -= owner.liveBytes;
    }
  }

  /** Returns what a flush of {@code owner} that starts now may assume. */
  CacheCoverage getCoverage(RecordOwner owner) {
    return switch (owner.residency) {
      case LOADING -> CacheCoverage.LOADING;
      case PARTIAL -> CacheCoverage.PARTIAL;
      case RESIDENT ->
          new CacheCoverage(
              owner.liveBytes,
              owner.cleanRecordCount == 0
                  ? log.getSupersededGeneration()
                  : CacheCoverage.NO_GENERATION);
    };
  }

  void freezeGeneration() {
    log.freezeGeneration();
    activeDirtyBytes = 0;
  }

  /** Loads the slots and then the records of {@code hashes} into the CPU cache. Overwrites them. */
  void touchRecords(int[] hashes, int count) {
    int addressCount = resolveAddresses(hashes, count);
    RecordMemory memory = log.getMemory();
    int sum = 0;
    for (int i = 0; i < addressCount; i++) {
      sum += memory.touchRecord(hashes[i]);
    }
    touchSum += sum;
  }

  /** Like {@link #touchRecords}, but omits the values. */
  void touchKeys(int[] hashes, int count) {
    int addressCount = resolveAddresses(hashes, count);
    RecordMemory memory = log.getMemory();
    int sum = 0;
    for (int i = 0; i < addressCount; i++) {
      sum += memory.touchKey(hashes[i]);
    }
    touchSum += sum;
  }

  /** Replaces hashes with the addresses of their first records, and returns the number of those. */
  private int resolveAddresses(int[] hashes, int count) {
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
    touchSum += sum;
    return addressCount;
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
    table.markReferenced(hash, slot);
    row.wrap(array, offset + RecordLayout.ROW_OFFSET);
    return true;
  }

  /** Stores an encoded row or tombstone as a dirty record. */
  void putDirtyRow(RecordOwner owner, byte[] row, int rowOffset) {
    long sortKey = RowLayout.getSortKey(row, rowOffset);
    int rowLength = RowLayout.getLength(row, rowOffset);
    int length = RecordLayout.computeLength(rowLength);
    int hash = RecordLayout.computeHash(owner.id, sortKey);
    int slot = findSlotOfRow(hash, owner.id, row, rowOffset);

    if (slot != AddressTable.NOT_FOUND) {
      int oldAddress = table.getAddress(hash, slot);
      byte[] array = log.getMemory().getArray(oldAddress);
      int offset = log.getMemory().getOffset(oldAddress);
      int oldLength = RecordLayout.getLength(array, offset);
      if (length <= oldLength
          && oldLength - length <= RecordLayout.MAX_SLACK_LENGTH
          && owner.dirtyRows.isMutable(log.getDirtyPosition(oldAddress))) {
        table.beginWrite(hash);
        System.arraycopy(row, rowOffset, array, offset + RecordLayout.ROW_OFFSET, rowLength);
        table.endWrite(hash);
        RecordLayout.setSlackLength(array, offset, oldLength - length);
        return;
      }

      RecordLayout.setStatus(array, offset, RecordLayout.DEAD);
      subtractRecord(owner, oldAddress, oldLength);
    }
    int address = appendDirtyRecord(owner, row, rowOffset);
    appendedBytesSinceEviction += length;
    if (slot == AddressTable.NOT_FOUND) {
      table.addEntry(hash, address);
    } else {
      table.setAddress(hash, slot, address, table.isReferenced(hash, slot));
    }
  }

  /**
   * Caches an encoded row or tombstone that was read from disk, unless its key is cached.
   *
   * @param expectsPut whether a put will probably replace the row soon
   */
  void putCleanRowIfAbsent(RecordOwner owner, byte[] row, int rowOffset, boolean expectsPut) {
    int hash = RecordLayout.computeHash(owner.id, RowLayout.getSortKey(row, rowOffset));
    if (findSlotOfRow(hash, owner.id, row, rowOffset) == AddressTable.NOT_FOUND) {
      table.addEntry(
          hash, appendCleanRecord(owner, row, rowOffset, expectsPut && owner.isPartial()));
      appendedBytesSinceEviction += RowLayout.getLength(row, rowOffset);
    }
  }

  /** Frees memory in proportion to what was appended since the last call. Moves records. */
  void evictIfNeeded() {
    long limitBytes = limits.getCacheBytes();
    long headroomBytes =
        Math.max((long) MIN_HEADROOM_CHUNK_COUNT * log.getChunkLength(), limitBytes / 16);
    // The capacity follows a falling limit only as memory is freed. Exceeding it evicts live rows.
    capacityBytes = Math.max(limitBytes, Math.min(capacityBytes, getMemoryBytes() + headroomBytes));
    // A small index does not take the whole budget just to hold overwritten records.
    long targetBytes =
        Math.min(
            limitBytes - headroomBytes,
            2 * liveBytes + limits.getWriteBufferBytes() + headroomBytes);
    double scanRatio =
        MAX_SCAN_RATIO * Math.min(1, (double) (getMemoryBytes() - targetBytes) / headroomBytes);
    scanCredit = scanRatio > 0 ? scanCredit + (long) (scanRatio * appendedBytesSinceEviction) : 0;
    appendedBytesSinceEviction = 0;
    while (scanCredit > 0) {
      RecordLog.Chunk chunk = log.getNextEvictableChunk();
      if (chunk == null) {
        scanCredit = 0;
        break;
      }
      int scannedBytes = scanBatch(chunk);
      scanCredit -= scannedBytes;
      excessScanBytes += scannedBytes;
      if (chunk.scanOffset == chunk.length) {
        log.freeChunk(chunk);
      }
    }
    if (getMemoryBytes() <= limitBytes) {
      excessScanBytes = 0;
    } else if (excessScanBytes > getMemoryBytes()) {
      // Moving every row has not freed enough, as when large rows fill their chunks only in part.
      capacityBytes = limitBytes;
    }
    limits.reportCacheUsage(getMemoryBytes());
    onDirtyBytesAdded.run();
  }

  /** Takes one step toward a limit that has fallen, and returns whether another one is due. */
  boolean evictExcess() {
    if (getMemoryBytes() <= limits.getCacheBytes() || log.getNextEvictableChunk() == null) {
      return false;
    }
    appendedBytesSinceEviction += EVICTION_BATCH_LENGTH / 4;
    evictIfNeeded();
    return true;
  }

  /** Moves or evicts the next live records of {@code chunk}, and returns the length scanned. */
  private int scanBatch(RecordLog.Chunk chunk) {
    byte[] array = chunk.array;
    int startOffset = chunk.scanOffset;
    int scanOffset = startOffset;
    int count = 0;
    int endOffset = Math.min(startOffset + EVICTION_BATCH_LENGTH, chunk.length);
    // Each record's header locates the next one, so the scan alone would miss one line at a time.
    touchSum += RecordMemory.touchRange(array, startOffset, endOffset);
    while (count < EVICTION_BATCH_SIZE && scanOffset < endOffset) {
      if (RecordLayout.getStatus(array, scanOffset) != RecordLayout.DEAD) {
        evictionOffsets[count] = scanOffset;
        evictionHashes[count++] = RecordLayout.getHash(array, scanOffset);
      }
      scanOffset += RecordLayout.getLength(array, scanOffset);
    }
    chunk.scanOffset = scanOffset;
    long sum = 0;
    for (int i = 0; i < count; i++) {
      sum += table.touchSlot(evictionHashes[i]);
    }
    touchSum += sum;
    boolean isOverCapacity = getMemoryBytes() > capacityBytes;
    boolean keepsAll = hasSpareCapacity() && !isOverCapacity;
    for (int i = 0; i < count; i++) {
      int offset = evictionOffsets[i];
      int hash = evictionHashes[i];
      int address = log.getMemory().getAddress(chunk.id, offset);
      int slot = table.getSlot(hash, address);
      RecordOwner owner = owners.get(RecordLayout.getOwnerId(array, offset));
      if (owner == null) {
        table.removeSlot(hash, slot);
        continue;
      }
      subtractRecord(owner, address, RecordLayout.getLength(array, offset));
      int rowOffset = offset + RecordLayout.ROW_OFFSET;
      boolean isRow = !RowLayout.isTombstone(array, rowOffset);
      boolean isReferenced = table.isReferenced(hash, slot);
      if (owner.isWriteOnly()) {
        table.removeSlot(hash, slot);
      } else if (isRow && keepsAll && owner.isResident()) {
        int newAddress =
            chunk.holdsFlushedRecords()
                ? appendSurvivor(owner, array, rowOffset)
                : appendDirtyRecord(owner, array, rowOffset);
        table.setAddress(hash, slot, newAddress, /* isReferenced= */ false);
      } else if ((isRow && keepsAll)
          || (isReferenced && !isOverCapacity && (isRow || !owner.isResident()))) {
        table.setAddress(
            hash,
            slot,
            appendCleanRecord(owner, array, rowOffset, /* isTransient= */ false),
            /* isReferenced= */ false);
      } else {
        // First, or another thread could take the missing row for an absent one.
        if (isRow && !owner.isPartial()) {
          owner.residency = RecordOwner.Residency.PARTIAL;
        }
        table.removeSlot(hash, slot);
      }
    }
    return scanOffset - startOffset;
  }

  private void subtractRecord(RecordOwner owner, int address, int length) {
    liveBytes -= length;
    owner.liveBytes -= length;
    if (log.isClean(address)) {
      owner.cleanRecordCount--;
    }
    // A wrong count would let a flush delete runs that hold the only copy of a row.
    checkState(
        owner.liveBytes >= 0 && owner.cleanRecordCount >= 0,
        "liveBytes=%s or cleanRecordCount=%s is negative",
        owner.liveBytes,
        owner.cleanRecordCount);
  }

  private int appendDirtyRecord(RecordOwner owner, byte[] row, int rowOffset) {
    int length = RecordLayout.computeLength(RowLayout.getLength(row, rowOffset));
    int address = log.allocateDirty(length, owner.isWriteOnly());
    writeRecord(address, owner, row, rowOffset);
    owner.dirtyRows.addRecord(RowLayout.getSortKey(row, rowOffset), address, length);
    activeDirtyBytes += length;
    return address;
  }

  private int appendSurvivor(RecordOwner owner, byte[] row, int rowOffset) {
    int address =
        log.allocateSurvivor(RecordLayout.computeLength(RowLayout.getLength(row, rowOffset)));
    writeRecord(address, owner, row, rowOffset);
    return address;
  }

  private int appendCleanRecord(RecordOwner owner, byte[] row, int rowOffset, boolean isTransient) {
    int address =
        log.allocateClean(
            RecordLayout.computeLength(RowLayout.getLength(row, rowOffset)), isTransient);
    writeRecord(address, owner, row, rowOffset);
    owner.cleanRecordCount++;
    return address;
  }

  private void writeRecord(int address, RecordOwner owner, byte[] row, int rowOffset) {
    byte[] array = log.getMemory().getArray(address);
    int offset = log.getMemory().getOffset(address);
    int rowLength = RowLayout.getLength(row, rowOffset);
    RecordLayout.writeHeader(array, offset, owner.id);
    System.arraycopy(row, rowOffset, array, offset + RecordLayout.ROW_OFFSET, rowLength);
    liveBytes += RecordLayout.computeLength(rowLength);
    owner.liveBytes += RecordLayout.computeLength(rowLength);
  }

  private int findSlotOfRow(int hash, int ownerId, byte[] row, int rowOffset) {
    int keyLength = RowLayout.getKeyLength(row, rowOffset);
    return findSlot(hash, ownerId, row, rowOffset + RowLayout.HEADER_LENGTH, keyLength);
  }

  int findSlot(int hash, int ownerId, byte[] key, int keyOffset, int keyLength) {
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
