package io.lodestar.storage.index;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;

/**
 * A multimap from 32-bit hashes to record addresses, with linear probing. The hash's top bits
 * select one of many segments that grow independently, so that no single resize stalls the event
 * loop.
 *
 * <p>One thread writes. Others may read under the sequence lock of the hash's segment: what they
 * read between {@link #beginRead} and a successful {@link #endRead} is consistent.
 */
final class AddressTable {
  static final int NOT_FOUND = -1;

  /** The cache capacity per segment. Rehashing that many typical rows takes about 0.1 ms. */
  private static final long SEGMENT_CAPACITY_BYTES = 2 << 20;

  private static final int MIN_SEGMENT_COUNT = 16;
  private static final int INITIAL_SLOT_COUNT = 8;
  private static final int TOUCHED_SLOT_COUNT = 5;
  private static final long EMPTY = 0;

  /** Replaces the hash's top bit in a slot, which the segment implies. */
  private static final long REFERENCED = Long.MIN_VALUE;

  private static final int STORED_HASH_MASK = Integer.MAX_VALUE;
  private static final VarHandle SEQUENCES = MethodHandles.arrayElementVarHandle(int[].class);
  private static final VarHandle SLOTS = MethodHandles.arrayElementVarHandle(long[].class);

  /** Each is odd while its segment, or a record that it points to, is being changed. */
  private final int[] sequences;

  /** A slot holds the hash above the address. No address is zero. */
  private final long[][] segments;

  private final int[] entryCounts;
  private final int segmentShift;
  private long slotCount;

  AddressTable(long cacheCapacityBytes) {
    int segmentCount =
        (int)
            Long.highestOneBit(
                Math.max(MIN_SEGMENT_COUNT, cacheCapacityBytes / SEGMENT_CAPACITY_BYTES));
    segments = new long[segmentCount][INITIAL_SLOT_COUNT];
    entryCounts = new int[segmentCount];
    sequences = new int[segmentCount];
    segmentShift = Integer.SIZE - Integer.numberOfTrailingZeros(segmentCount);
    slotCount = (long) segmentCount * INITIAL_SLOT_COUNT;
  }

  long getMemoryBytes() {
    return slotCount * Long.BYTES;
  }

  /** Loads the slots that a typical probe reads into the CPU cache, and returns a sum of them. */
  long touchSlot(int hash) {
    long[] segment = getSegment(hash);
    int mask = segment.length - 1;
    return segment[hash & mask] + segment[(hash + TOUCHED_SLOT_COUNT - 1) & mask];
  }

  /** Returns the first slot with {@code hash}, or {@link #NOT_FOUND}. */
  int findFirstSlot(int hash) {
    return findSlot(hash, hash);
  }

  int findNextSlot(int hash, int previousSlot) {
    return findSlot(hash, previousSlot + 1);
  }

  /** Returns the slot of an entry that must exist. */
  int getSlot(int hash, int address) {
    int slot = findFirstSlot(hash);
    while (getAddress(hash, slot) != address) {
      slot = findNextSlot(hash, slot);
    }
    return slot;
  }

  int getAddress(int hash, int slot) {
    return (int) getSegment(hash)[slot];
  }

  /** Returns whether the record has been read since its entry was added or last moved. */
  boolean isReferenced(int hash, int slot) {
    return (getSegment(hash)[slot] & REFERENCED) != 0;
  }

  /** Safe on any thread: the mark is lost if the writer changes the slot meanwhile. */
  void markReferenced(int hash, int slot) {
    long[] segment = getSegment(hash);
    long entry = segment[slot];
    if (entry != EMPTY && (entry & REFERENCED) == 0) {
      boolean unused = SLOTS.compareAndSet(segment, slot, entry, entry | REFERENCED);
    }
  }

  void setAddress(int hash, int slot, int address, boolean isReferenced) {
    beginWrite(hash);
    getSegment(hash)[slot] = packEntry(hash, address) | (isReferenced ? REFERENCED : 0);
    endWrite(hash);
  }

  /** Precedes the change of a record in place. The other methods lock their own changes. */
  void beginWrite(int hash) {
    int index = hash >>> segmentShift;
    SEQUENCES.setOpaque(sequences, index, sequences[index] + 1);
    VarHandle.storeStoreFence();
  }

  void endWrite(int hash) {
    int index = hash >>> segmentShift;
    SEQUENCES.setRelease(sequences, index, sequences[index] + 1);
  }

  int beginRead(int hash) {
    return (int) SEQUENCES.getAcquire(sequences, hash >>> segmentShift);
  }

  /** Returns whether no write has overlapped the read that began at {@code sequence}. */
  boolean endRead(int hash, int sequence) {
    VarHandle.loadLoadFence();
    return sequence % 2 == 0 && beginRead(hash) == sequence;
  }

  void addEntry(int hash, int address) {
    beginWrite(hash);
    int segmentIndex = hash >>> segmentShift;
    long[] segment = segments[segmentIndex];
    if (++entryCounts[segmentIndex] > segment.length - segment.length / 4) {
      slotCount += segment.length;
      long[] oldSegment = segment;
      segment = new long[2 * oldSegment.length];
      segments[segmentIndex] = segment;
      for (long entry : oldSegment) {
        if (entry != EMPTY) {
          insertEntry(segment, entry);
        }
      }
    }
    insertEntry(segment, packEntry(hash, address));
    endWrite(hash);
  }

  /** Empties a slot, and moves later entries back so that no probe sequence is interrupted. */
  void removeSlot(int hash, int slot) {
    long[] segment = getSegment(hash);
    int mask = segment.length - 1;
    int gap = slot;
    beginWrite(hash);
    for (int next = (slot + 1) & mask; segment[next] != EMPTY; next = (next + 1) & mask) {
      if (((next - getHash(segment[next])) & mask) >= ((next - gap) & mask)) {
        segment[gap] = segment[next];
        gap = next;
      }
    }
    segment[gap] = EMPTY;
    endWrite(hash);
    entryCounts[hash >>> segmentShift]--;
  }

  private long[] getSegment(int hash) {
    return segments[hash >>> segmentShift];
  }

  private int findSlot(int hash, int start) {
    long[] segment = getSegment(hash);
    int mask = segment.length - 1;
    for (int slot = start & mask; segment[slot] != EMPTY; slot = (slot + 1) & mask) {
      if (getHash(segment[slot]) == (hash & STORED_HASH_MASK)) {
        return slot;
      }
    }
    return NOT_FOUND;
  }

  private static void insertEntry(long[] segment, long entry) {
    int mask = segment.length - 1;
    int slot = getHash(entry) & mask;
    while (segment[slot] != EMPTY) {
      slot = (slot + 1) & mask;
    }
    segment[slot] = entry;
  }

  private static long packEntry(int hash, int address) {
    return (long) (hash & STORED_HASH_MASK) << 32 | Integer.toUnsignedLong(address);
  }

  private static int getHash(long entry) {
    return (int) (entry >>> 32) & STORED_HASH_MASK;
  }
}
