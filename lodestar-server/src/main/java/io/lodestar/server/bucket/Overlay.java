package io.lodestar.server.bucket;

import io.lodestar.core.bytes.Bytes;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Iterator;
import org.jspecify.annotations.Nullable;

/**
 * The rows of a leader's own unapplied changes. It belongs to the leader role and is discarded with
 * it, so a write that is later truncated reaches no index and no before-image.
 *
 * <p>Rows point into the encoded changes, and so cost no copy.
 */
final class Overlay {
  /** An unapplied change, in a chain of those whose keys have the same hash. */
  private static final class Change {
    long keyHash;
    long offset;
    boolean isDelete;
    byte[] array;
    int keyOffset;
    int keyLength;
    int valueOffset;
    int valueLength;
    @Nullable Change older;
    @Nullable Change newer;

    Change(byte[] array) {
      this.array = array;
    }
  }

  private final Long2ObjectOpenHashMap<Change> newestByHash = new Long2ObjectOpenHashMap<>();
  private final ArrayDeque<Change> changes = new ArrayDeque<>();

  /** Points {@code result} at the key's newest unapplied state, or returns false if it has none. */
  boolean find(long keyHash, byte[] key, int keyOffset, int keyLength, RowImage result) {
    for (Change change = newestByHash.get(keyHash); change != null; change = change.older) {
      if (Arrays.equals(
          change.array,
          change.keyOffset,
          change.keyOffset + change.keyLength,
          key,
          keyOffset,
          keyOffset + keyLength)) {
        result.set(
            change.isDelete ? RowImage.ABSENT : change.offset,
            change.array,
            change.valueOffset,
            change.valueLength);
        return true;
      }
    }
    return false;
  }

  /**
   * Adds the change at {@code offset}, whose sized key, then sized value, start at {@code
   * sizedKeyOffset}.
   */
  void add(long keyHash, long offset, boolean isDelete, byte[] array, int sizedKeyOffset) {
    Change change = new Change(array);
    change.keyHash = keyHash;
    change.offset = offset;
    change.isDelete = isDelete;
    change.keyLength = Bytes.getVarInt(array, sizedKeyOffset);
    change.keyOffset = sizedKeyOffset + Bytes.getVarIntLength(change.keyLength);
    int sizedValueOffset = change.keyOffset + change.keyLength;
    change.valueLength = Bytes.getVarInt(array, sizedValueOffset);
    change.valueOffset = sizedValueOffset + Bytes.getVarIntLength(change.valueLength);
    change.older = newestByHash.put(keyHash, change);
    if (change.older != null) {
      change.older.newer = change;
    }
    changes.addLast(change);
  }

  /** Moves the changes of a newly sealed entry from the reusable buffer to its payload. */
  void relocate(byte[] payload) {
    Iterator<Change> iterator = changes.descendingIterator();
    for (int remaining = Entries.getChangeCount(payload); remaining > 0; remaining--) {
      Change change = iterator.next();
      change.array = payload;
      change.keyOffset += Entries.HEADER_LENGTH;
      change.valueOffset += Entries.HEADER_LENGTH;
    }
  }

  /** Removes the changes from {@code offset} on, those of a batch that failed halfway. */
  void rollBack(long offset) {
    while (!changes.isEmpty() && changes.getLast().offset >= offset) {
      Change change = changes.removeLast();
      if (change.older == null) {
        newestByHash.remove(change.keyHash);
      } else {
        change.older.newer = null;
        newestByHash.put(change.keyHash, change.older);
      }
    }
  }

  /** Removes the changes below {@code endOffset}, which the index now has. */
  void removeApplied(long endOffset) {
    while (!changes.isEmpty() && changes.getFirst().offset < endOffset) {
      Change change = changes.removeFirst();
      if (change.newer == null) {
        newestByHash.remove(change.keyHash);
      } else {
        change.newer.older = null;
      }
    }
  }
}
