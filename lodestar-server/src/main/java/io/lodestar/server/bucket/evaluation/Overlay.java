package io.lodestar.server.bucket.evaluation;

import io.lodestar.core.bytes.Bytes;
import io.lodestar.server.bucket.log.Entries;
import java.util.Arrays;

/**
 * The rows of a leader's own unapplied changes. It belongs to the leader role and is discarded with
 * it, so a write that is later truncated reaches no index and no before-image.
 *
 * <p>The changes are a ring indexed by offset, and point into their encoding. Each hash slot chains
 * its changes from the newest down to the first applied offset, so applying unlinks nothing.
 */
public final class Overlay {
  private static final int MIN_CAPACITY = 16;
  private static final int MAX_RETAINED_CAPACITY = 1024;
  private static final int SLOTS_PER_CHANGE = 2;
  private static final long NO_OFFSET = -1;
  private static final byte[] EMPTY = new byte[0];

  // The fields of a change.
  private static final int KEY_HASH = 0;
  private static final int OLDER_OFFSET = 1;

  /** Twice the position of the sized key in the change's array, plus one for a delete. */
  private static final int LOCATION = 2;

  private static final int FIELD_COUNT = 3;

  private long[] newestOffsets = new long[0];
  private long[] fields = new long[0];
  private byte[][] arrays = new byte[0][];
  private long startOffset;
  private long endOffset;

  public Overlay() {
    resize(MIN_CAPACITY);
  }

  /** Points {@code result} at the key's newest unapplied state, or returns false if it has none. */
  public boolean find(long keyHash, byte[] key, int keyOffset, int keyLength, RowImage result) {
    for (long offset = newestOffsets[getSlot(keyHash)];
        offset >= startOffset;
        offset = getField(offset, OLDER_OFFSET)) {
      if (getField(offset, KEY_HASH) == keyHash
          && readIfKeyMatches(offset, key, keyOffset, keyLength, result)) {
        return true;
      }
    }
    return false;
  }

  /**
   * Adds the change at {@code offset}, which follows the previous one. Its sized key, then its
   * sized value, start at {@code sizedKeyOffset}.
   */
  public void add(long keyHash, long offset, boolean isDelete, byte[] array, int sizedKeyOffset) {
    if (startOffset == endOffset) {
      startOffset = offset;
    } else if (endOffset - startOffset == arrays.length) {
      resize(2 * arrays.length);
    }
    endOffset = offset + 1;
    link(offset, keyHash, 2L * sizedKeyOffset + (isDelete ? 1 : 0), array);
  }

  /** Moves the changes of a newly sealed entry from the reusable buffer to its payload. */
  public void relocate(byte[] payload) {
    for (long offset = endOffset - Entries.getChangeCount(payload); offset < endOffset; offset++) {
      int index = getIndex(offset);
      arrays[index] = payload;
      fields[index * FIELD_COUNT + LOCATION] += 2 * Entries.HEADER_LENGTH;
    }
  }

  /** Removes the changes from {@code offset} on, those of a batch that failed halfway. */
  void rollBack(long offset) {
    while (endOffset > Math.max(offset, startOffset)) {
      endOffset--;
      newestOffsets[getSlot(getField(endOffset, KEY_HASH))] = getField(endOffset, OLDER_OFFSET);
      arrays[getIndex(endOffset)] = EMPTY;
    }
  }

  /** Removes the changes below {@code appliedEndOffset}, which the index now has. */
  public void removeApplied(long appliedEndOffset) {
    while (startOffset < Math.min(appliedEndOffset, endOffset)) {
      arrays[getIndex(startOffset++)] = EMPTY;
    }
    if (startOffset == endOffset && arrays.length > MAX_RETAINED_CAPACITY) {
      resize(MAX_RETAINED_CAPACITY);
    }
  }

  private boolean readIfKeyMatches(
      long offset, byte[] key, int keyOffset, int keyLength, RowImage result) {
    byte[] array = arrays[getIndex(offset)];
    long location = getField(offset, LOCATION);
    int ownKeyLength = Bytes.getVarInt(array, (int) (location >>> 1));
    int keyStart = (int) (location >>> 1) + Bytes.getVarIntLength(ownKeyLength);
    int keyEnd = keyStart + ownKeyLength;
    if (!Arrays.equals(array, keyStart, keyEnd, key, keyOffset, keyOffset + keyLength)) {
      return false;
    }
    int valueLength = Bytes.getVarInt(array, keyEnd);
    result.set(
        (location & 1) == 0 ? offset : RowImage.ABSENT,
        array,
        keyEnd + Bytes.getVarIntLength(valueLength),
        valueLength);
    return true;
  }

  private void link(long offset, long keyHash, long location, byte[] array) {
    int index = getIndex(offset);
    int slot = getSlot(keyHash);
    arrays[index] = array;
    fields[index * FIELD_COUNT + KEY_HASH] = keyHash;
    fields[index * FIELD_COUNT + OLDER_OFFSET] = newestOffsets[slot];
    fields[index * FIELD_COUNT + LOCATION] = location;
    newestOffsets[slot] = offset;
  }

  private void resize(int capacity) {
    long[] oldFields = fields;
    byte[][] oldArrays = arrays;
    fields = new long[capacity * FIELD_COUNT];
    arrays = new byte[capacity][];
    newestOffsets = new long[capacity * SLOTS_PER_CHANGE];
    Arrays.fill(newestOffsets, NO_OFFSET);
    for (long offset = startOffset; offset < endOffset; offset++) {
      int index = (int) offset & (oldArrays.length - 1);
      int start = index * FIELD_COUNT;
      link(offset, oldFields[start + KEY_HASH], oldFields[start + LOCATION], oldArrays[index]);
    }
  }

  private long getField(long offset, int field) {
    return fields[getIndex(offset) * FIELD_COUNT + field];
  }

  private int getIndex(long offset) {
    return (int) offset & (arrays.length - 1);
  }

  /** Uses the middle bits, since a bucket's keys can agree in the bits that selected the bucket. */
  private int getSlot(long keyHash) {
    return (int) (keyHash >>> 20) & (newestOffsets.length - 1);
  }
}
