package io.lodestar.bench.store;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.lodestar.core.bytes.Bytes;
import it.unimi.dsi.fastutil.HashCommon;

/**
 * Hashes of values. The digest of a set of columns is the sum of their hashes, so that the digest
 * of any projection follows from the hashes of a full row.
 */
public final class Digests {
  /** Stands for null among the numbers of {@link #hashNumbers}. */
  public static final long NULL_NUMBER = 0x6a09e667f3bcc909L;

  private static final Hasher64 BYTES_HASHER = Hashing.wyhashFinal4();
  private static final long SALT = 0x9e3779b97f4a7c15L;

  private Digests() {}

  public static long hashLong(int column, long value) {
    return HashCommon.murmurHash3(value + (column + 1) * SALT);
  }

  /**
   * Replaces the first {@code count} numbers by their hashes, in a loop that the JIT vectorizes.
   */
  public static void hashNumbers(int column, long[] numbers, int count) {
    for (int index = 0; index < count; index++) {
      numbers[index] = hashLong(column, numbers[index]);
    }
  }

  public static long hashBytes(int column, byte[] array, int offset, int length) {
    return hashLong(column, foldBytes(array, offset, length));
  }

  /**
   * Returns the number that stands for a value in {@link #hashLong} and {@link #hashNumbers}.
   *
   * <p>From 8 to 64 bytes, overlapping words cover the value. The library's branches on the length
   * are mispredicted for such strings, which costs more than the hashing.
   */
  public static long foldBytes(byte[] array, int offset, int length) {
    long hash;
    if (length >= 16 && length <= 64) {
      int last = offset + length - 16;
      int second = Math.min(offset + 16, last);
      int third = Math.min(offset + 32, last);
      hash =
          mixWords(array, offset, offset + 8, 1)
              + mixWords(array, second, second + 8, 3)
              + mixWords(array, third, third + 8, 5)
              + mixWords(array, last, last + 8, 7);
    } else if (length >= 8 && length < 16) {
      hash = mixWords(array, offset, offset + length - 8, 1);
    } else {
      hash = BYTES_HASHER.hashBytesToLong(array, offset, length);
    }
    return hash + length;
  }

  private static long mixWords(byte[] array, int firstOffset, int secondOffset, int seed) {
    long first = Bytes.getLong(array, firstOffset) ^ (seed * SALT);
    long second = Bytes.getLong(array, secondOffset) ^ (seed * NULL_NUMBER);
    return Math.multiplyHigh(first, second) ^ (first * second);
  }

  public static long hashColumn(Row row, int column) {
    if (row.hasBytes(column)) {
      return hashBytes(column, row.getArray(column), row.getOffset(column), row.getLength(column));
    }
    return hashLong(column, row.isNull(column) ? NULL_NUMBER : row.getLong(column));
  }

  public static long digestColumns(Row row, int[] columns) {
    long digest = 0;
    for (int column : columns) {
      digest += hashColumn(row, column);
    }
    return digest;
  }

  public static long sumHashes(long[] hashes, int[] columns) {
    long digest = 0;
    for (int column : columns) {
      digest += hashes[column];
    }
    return digest;
  }

  /** Returns the type's term of a change's digest. */
  public static long hashType(Change.Type type) {
    return switch (type) {
      case INSERT -> 1;
      case UPDATE -> 2;
      case DELETE -> 3;
    };
  }

  /** Returns a column's term of a change's digest. The hashes are equal unless it was updated. */
  public static long combineImages(long hash, long beforeHash) {
    return hash + Long.rotateLeft(beforeHash, 21);
  }

  /** Binds a digest to an offset, so that a sum over changes depends on their order. */
  public static long bindToOffset(long digest, long offset) {
    return HashCommon.murmurHash3(digest + offset * SALT);
  }
}
