package io.lodestar.bench.check;

import java.util.concurrent.atomic.AtomicLongArray;

/**
 * Joins lookup results with the stream on (bucket, offset), in a ring of recent offsets per bucket.
 * Whichever side arrives first stores its row digest, and the other compares. Lock-free.
 *
 * <pre>
 * slot: offset + 1: 32 | row digest: 31 | seen in the stream: 1
 * </pre>
 */
final class RecentVersions {
  /** The outcome of offering a row digest. */
  enum Result {
    CONSISTENT,
    DIFFERENT,
    /** A lookup result left the ring, or could not enter it, before it was compared. */
    EXPIRED
  }

  private final AtomicLongArray slots;
  private final int slotsPerBucket;

  RecentVersions(int bucketCount, long slotCount) {
    slotsPerBucket = Integer.highestOneBit((int) Math.max(1024, slotCount / bucketCount));
    slots = new AtomicLongArray(bucketCount * slotsPerBucket);
  }

  Result offerDigest(int bucket, long offset, int shortDigest, boolean fromStream) {
    int index = bucket * slotsPerBucket + (int) (offset & (slotsPerBucket - 1));
    long offered =
        (offset + 1) << 32 | Integer.toUnsignedLong(shortDigest & ~1) | (fromStream ? 1 : 0);
    while (true) {
      long current = slots.get(index);
      if (current >>> 32 > offset + 1) {
        return fromStream ? Result.CONSISTENT : Result.EXPIRED;
      }
      if (current >>> 32 == offset + 1) {
        if (fromStream) {
          slots.compareAndSet(index, current, offered);
        }
        return current >>> 1 == offered >>> 1 ? Result.CONSISTENT : Result.DIFFERENT;
      }
      if (slots.compareAndSet(index, current, offered)) {
        return isUnconfirmed(current) ? Result.EXPIRED : Result.CONSISTENT;
      }
    }
  }

  /** Returns a version in {@code bucket} that a lookup returned but the stream did not, or -1. */
  long findUnconfirmedVersion(int bucket) {
    for (int i = bucket * slotsPerBucket; i < (bucket + 1) * slotsPerBucket; i++) {
      if (isUnconfirmed(slots.get(i))) {
        return (slots.get(i) >>> 32) - 1;
      }
    }
    return -1;
  }

  private static boolean isUnconfirmed(long slot) {
    return slot != 0 && (slot & 1) == 0;
  }
}
