package io.lodestar.storage.wal;

import static com.google.common.base.Preconditions.checkState;

import org.jspecify.annotations.Nullable;

/**
 * The location, term and type of a range of entries, in a ring buffer: 20 bytes and one reference
 * to the cached payload per entry.
 */
final class EntryIndex {
  private static final int MIN_CAPACITY = 8;
  private static final int MAX_ENTRY_COUNT = 1 << 29;
  private static final int LENGTH_BITS = 25;
  private static final int TERM_SHIFT = LENGTH_BITS + Byte.SIZE;

  /** Per slot: the position, then {@code term << 33 | type << 25 | payloadLength}. */
  private long[] fields = new long[2 * MIN_CAPACITY];

  /** The length of each record, which compression makes less than its header and payload. */
  private int[] storedLengths = new int[MIN_CAPACITY];

  private byte[] @Nullable [] payloads = new byte[MIN_CAPACITY][];
  private long firstIndex;
  private long endIndex;

  long getFirstIndex() {
    return firstIndex;
  }

  /** Returns the exclusive end of the range. */
  long getEndIndex() {
    return endIndex;
  }

  boolean isEmpty() {
    return firstIndex == endIndex;
  }

  boolean contains(long index) {
    return index >= firstIndex && index < endIndex;
  }

  long getPosition(long index) {
    return fields[2 * toSlot(index)];
  }

  int getTerm(long index) {
    return (int) (fields[2 * toSlot(index) + 1] >>> TERM_SHIFT);
  }

  byte getType(long index) {
    return (byte) (fields[2 * toSlot(index) + 1] >>> LENGTH_BITS);
  }

  int getStoredLength(long index) {
    return storedLengths[toSlot(index)];
  }

  /** Returns the length that the record has without compression. */
  int getRecordLength(long index) {
    int payloadLength = (int) fields[2 * toSlot(index) + 1] & ((1 << LENGTH_BITS) - 1);
    return RecordFormat.INDEXED_HEADER_SIZE + payloadLength;
  }

  byte @Nullable [] getPayload(long index) {
    return payloads[toSlot(index)];
  }

  void setPayload(long index, byte @Nullable [] payload) {
    payloads[toSlot(index)] = payload;
  }

  /** Sets an entry, and extends the range to include it. */
  void put(long index, long position, int term, byte type, int payloadLength, int storedLength) {
    long newFirstIndex = isEmpty() ? index : Math.min(firstIndex, index);
    long newEndIndex = isEmpty() ? index + 1 : Math.max(endIndex, index + 1);
    if (newEndIndex - newFirstIndex > payloads.length) {
      resize(newEndIndex - newFirstIndex);
    }
    firstIndex = newFirstIndex;
    endIndex = newEndIndex;
    int slot = toSlot(index);
    storedLengths[slot] = storedLength;
    fields[2 * slot] = position;
    fields[2 * slot + 1] =
        (long) term << TERM_SHIFT | (type & 0xffL) << LENGTH_BITS | payloadLength;
  }

  /** Removes the entries before {@code index}. */
  void removeBefore(long index) {
    while (firstIndex < Math.min(index, endIndex)) {
      clearSlot(firstIndex++);
    }
    if (payloads.length > MIN_CAPACITY && endIndex - firstIndex < payloads.length / 16) {
      resize(4 * (endIndex - firstIndex));
    }
  }

  /** Removes the entries from {@code index} on. */
  void removeFrom(long index) {
    while (endIndex > Math.max(index, firstIndex)) {
      clearSlot(--endIndex);
    }
  }

  private void clearSlot(long index) {
    fields[2 * toSlot(index)] = 0;
    payloads[toSlot(index)] = null;
  }

  private int toSlot(long index) {
    return (int) index & (payloads.length - 1);
  }

  private void resize(long entryCount) {
    checkState(
        entryCount <= MAX_ENTRY_COUNT,
        "entryCount=%s exceeds the limit of %s",
        entryCount,
        MAX_ENTRY_COUNT);
    int capacity = Integer.highestOneBit((int) Math.max(entryCount, MIN_CAPACITY) * 2 - 1);
    long[] newFields = new long[2 * capacity];
    int[] newStoredLengths = new int[capacity];
    byte[] @Nullable [] newPayloads = new byte[capacity][];
    for (long index = firstIndex; index < endIndex; index++) {
      int slot = (int) index & (capacity - 1);
      newFields[2 * slot] = fields[2 * toSlot(index)];
      newFields[2 * slot + 1] = fields[2 * toSlot(index) + 1];
      newPayloads[slot] = payloads[toSlot(index)];
      newStoredLengths[slot] = storedLengths[toSlot(index)];
    }
    fields = newFields;
    storedLengths = newStoredLengths;
    payloads = newPayloads;
  }
}
