package io.lodestar.bench.check;

import java.util.concurrent.atomic.AtomicLongArray;

/**
 * What this process knows about each tracked key, in 24 bytes. Thread-safe, provided that one
 * thread at a time records the changes of a key. Offsets are stored plus one, so that zero is the
 * state before the first change, in which the key is absent.
 *
 * <pre>
 * word 0: the greatest offset that a client has seen in an acknowledgment or a lookup
 * word 1: offset of the last change in the stream: 32 | digest of its row, 0 if deleted: 32
 * word 2: offset of the last delete: 32 | last offset at which the write condition was false: 32
 * </pre>
 */
final class KeyStates {
  private static final int WORDS_PER_KEY = 3;

  private final AtomicLongArray words;
  private final long keyCapacity;
  private final int strideBits;

  /** Tracks every key, or every second, fourth and so on if they exceed {@code maxTrackedKeys}. */
  KeyStates(long keyCapacity, long maxTrackedKeys) {
    int bits = 0;
    while (keyCapacity >> bits > maxTrackedKeys) {
      bits++;
    }
    this.keyCapacity = keyCapacity;
    strideBits = bits;
    words = new AtomicLongArray(Math.toIntExact(((keyCapacity >> bits) + 1) * WORDS_PER_KEY));
  }

  boolean isTracked(long keyId) {
    return keyId >= 0 && keyId < keyCapacity && Long.numberOfTrailingZeros(keyId) >= strideBits;
  }

  /** Returns the greatest offset of the key that any client or the stream has seen, or -1. */
  long getKnownOffset(long keyId) {
    int index = getIndex(keyId);
    return Math.max(words.get(index) - 1, getStateOffset(words.get(index + 1)));
  }

  void raiseKnownOffset(long keyId, long offset) {
    int index = getIndex(keyId);
    long current = words.get(index);
    while (current <= offset && !words.weakCompareAndSetVolatile(index, current, offset + 1)) {
      current = words.get(index);
    }
  }

  /** Returns the key's last change in the stream, for {@link #getStateOffset} and its sibling. */
  long getStreamState(long keyId) {
    return words.get(getIndex(keyId) + 1);
  }

  static long getStateOffset(long state) {
    return (state >>> 32) - 1;
  }

  static int getStateDigest(long state) {
    return (int) state;
  }

  /** Shortens a row digest to 32 bits. It is never 0, which stands for an absent row. */
  static int shortenDigest(long digest) {
    return (int) digest | 1;
  }

  void recordChange(long keyId, long offset, int shortDigest, boolean conditionHolds) {
    int index = getIndex(keyId);
    long stored = Math.toIntExact(offset + 1);
    if (shortDigest == 0) {
      words.setRelease(index + 2, stored << 32 | stored);
    } else if (!conditionHolds) {
      words.setRelease(index + 2, words.getPlain(index + 2) >>> 32 << 32 | stored);
    }
    words.setRelease(index + 1, stored << 32 | Integer.toUnsignedLong(shortDigest));
  }

  long getLastAbsentOffset(long keyId) {
    return (words.get(getIndex(keyId) + 2) >>> 32) - 1;
  }

  long getLastConditionFalseOffset(long keyId) {
    return (int) words.get(getIndex(keyId) + 2) - 1L;
  }

  private int getIndex(long keyId) {
    return (int) (keyId >> strideBits) * WORDS_PER_KEY;
  }
}
