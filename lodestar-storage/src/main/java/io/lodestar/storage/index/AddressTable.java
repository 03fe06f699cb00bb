package io.lodestar.storage.index;

/**
 * A multimap from 32-bit hashes to record addresses, with linear probing. The hash's top bits
 * select one of many segments that grow independently, so that no single resize stalls the event
 * loop.
 */
public final class AddressTable {
  public static final int NOT_FOUND = -1;

  /** The cache capacity per segment. Rehashing that many typical rows takes about 0.1 ms. */
  private static final long SEGMENT_CAPACITY_BYTES = 2 << 20;

  private static final int MIN_SEGMENT_COUNT = 16;
  private static final int INITIAL_SLOT_COUNT = 8;
  private static final int TOUCHED_SLOT_COUNT = 5;
  private static final long EMPTY = 0;

  /** A slot holds the hash above the address. No address is zero. */
  private final long[][] segments;

  private final int[] entryCounts;
  private final int segmentShift;
  private long slotCount;

  public AddressTable(long cacheCapacityBytes) {
    int segmentCount =
        (int)
            Long.highestOneBit(
                Math.max(MIN_SEGMENT_COUNT, cacheCapacityBytes / SEGMENT_CAPACITY_BYTES));
    segments = new long[segmentCount][INITIAL_SLOT_COUNT];
    entryCounts = new int[segmentCount];
    segmentShift = Integer.SIZE - Integer.numberOfTrailingZeros(segmentCount);
    slotCount = (long) segmentCount * INITIAL_SLOT_COUNT;
  }

  public long getMemoryBytes() {
    return slotCount * Long.BYTES;
  }

  /** Loads the slots that a typical probe reads into the CPU cache, and returns a sum of them. */
  long touchSlot(int hash) {
    long[] segment = getSegment(hash);
    int mask = segment.length - 1;
    return segment[hash & mask] + segment[(hash + TOUCHED_SLOT_COUNT - 1) & mask];
  }

  /** Returns the first slot with {@code hash}, or {@link #NOT_FOUND}. */
  public int findFirstSlot(int hash) {
    return findSlot(hash, hash);
  }

  public int findNextSlot(int hash, int previousSlot) {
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

  public int getAddress(int hash, int slot) {
    return (int) getSegment(hash)[slot];
  }

  public void setAddress(int hash, int slot, int address) {
    getSegment(hash)[slot] = packEntry(hash, address);
  }

  public void addEntry(int hash, int address) {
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
  }

  /** Empties a slot, and moves later entries back so that no probe sequence is interrupted. */
  public void removeSlot(int hash, int slot) {
    long[] segment = getSegment(hash);
    int mask = segment.length - 1;
    int gap = slot;
    for (int next = (slot + 1) & mask; segment[next] != EMPTY; next = (next + 1) & mask) {
      if (((next - getHash(segment[next])) & mask) >= ((next - gap) & mask)) {
        segment[gap] = segment[next];
        gap = next;
      }
    }
    segment[gap] = EMPTY;
    entryCounts[hash >>> segmentShift]--;
  }

  private long[] getSegment(int hash) {
    return segments[hash >>> segmentShift];
  }

  private int findSlot(int hash, int start) {
    long[] segment = getSegment(hash);
    int mask = segment.length - 1;
    for (int slot = start & mask; segment[slot] != EMPTY; slot = (slot + 1) & mask) {
      if (getHash(segment[slot]) == hash) {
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
    return (long) hash << 32 | Integer.toUnsignedLong(address);
  }

  private static int getHash(long entry) {
    return (int) (entry >>> 32);
  }
}
