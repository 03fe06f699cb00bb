package io.lodestar.storage.index;

import io.lodestar.storage.index.BucketIndex.ProbeResult;
import io.lodestar.storage.index.engine.RowLayout;

/**
 * The cached rows of a bucket, as other threads than its shard's may read them. A reader takes no
 * lock and never delays the shard. It sees the puts between two calls of {@link
 * BucketIndex#publishRows} all at once, and nothing once the index has been cleared.
 */
public final class PublishedRows {
  /** About 20 microseconds, which is the time that the puts of a typical entry take. */
  private static final int MAX_ATTEMPT_COUNT = 256;

  private final RowCache cache;
  private final AddressTable table;
  private final RecordOwner owner;

  PublishedRows(RowCache cache, RecordOwner owner) {
    this.cache = cache;
    this.owner = owner;
    table = cache.getTable();
  }

  /** Returns the {@code hash} that the other methods take. */
  public int computeHash(byte[] key, long bucketKeyHash) {
    return RecordLayout.computeHash(
        owner.id, RowLayout.computeSortKey(key, 0, key.length, bucketKeyHash));
  }

  /** Starts to load a key's slot into the CPU cache. The caller must store the result. */
  public long touchSlot(int hash) {
    return table.touchSlot(hash);
  }

  /** Like {@link #touchSlot}, for the record to which that slot points. */
  public long touchRecord(int hash) {
    int slot = table.findFirstSlot(hash);
    try {
      return slot == AddressTable.NOT_FOUND
          ? 0
          : cache.getLog().getMemory().touchRecord(table.getAddress(hash, slot));
    } catch (IndexOutOfBoundsException staleAddress) {
      return 0;
    }
  }

  /**
   * Copies a key's row to {@code buffer}, and points {@code row} at it. Returns {@code NEEDS_IO} if
   * only the shard can answer: the row may be on disk, exceeds the buffer, or keeps changing.
   */
  public ProbeResult copyRow(int hash, byte[] key, byte[] buffer, IndexRow row) {
    for (int attempt = 0; attempt < MAX_ATTEMPT_COUNT && !owner.isAbandoned; attempt++) {
      int sequence = table.beginRead(hash);
      ProbeResult result = copyUnvalidatedRow(hash, key, buffer);
      // In this order the row was current at a moment without unpublished puts.
      if (!owner.hasUnpublishedPuts && table.endRead(hash, sequence) && !owner.isAbandoned) {
        row.wrap(buffer, 0);
        return result;
      }
      Thread.onSpinWait();
    }
    return ProbeResult.NEEDS_IO;
  }

  private ProbeResult copyUnvalidatedRow(int hash, byte[] key, byte[] buffer) {
    try {
      int slot = cache.findSlot(hash, owner.id, key, 0, key.length);
      if (slot == AddressTable.NOT_FOUND) {
        return owner.isResident() ? ProbeResult.ABSENT : ProbeResult.NEEDS_IO;
      }
      table.markReferenced(hash, slot);
      int address = table.getAddress(hash, slot);
      RecordMemory memory = cache.getLog().getMemory();
      byte[] array = memory.getArray(address);
      int offset = memory.getOffset(address) + RecordLayout.ROW_OFFSET;
      int length = RowLayout.getLength(array, offset);
      if (length > buffer.length) {
        return ProbeResult.NEEDS_IO;
      }
      System.arraycopy(array, offset, buffer, 0, length);
      return RowLayout.isTombstone(buffer, 0) ? ProbeResult.ABSENT : ProbeResult.FOUND;
    } catch (IndexOutOfBoundsException tornRead) {
      // A concurrent write makes addresses and lengths arbitrary.
      return ProbeResult.NEEDS_IO;
    }
  }
}
