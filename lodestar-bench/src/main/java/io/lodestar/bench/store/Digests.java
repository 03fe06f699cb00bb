package io.lodestar.bench.store;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import it.unimi.dsi.fastutil.HashCommon;

/**
 * Hashes of values. The digest of a set of columns is the sum of their hashes, so that the digest
 * of any projection follows from the hashes of a full row.
 */
public final class Digests {
  private static final Hasher64 BYTES_HASHER = Hashing.wyhashFinal4();
  private static final long SALT = 0x9e3779b97f4a7c15L;
  private static final long NULL_VALUE = 0x6a09e667f3bcc909L;

  private Digests() {}

  public static long hashNull(int column) {
    return hashLong(column, NULL_VALUE);
  }

  public static long hashLong(int column, long value) {
    return HashCommon.murmurHash3(value + (column + 1) * SALT);
  }

  public static long hashBytes(int column, byte[] array, int offset, int length) {
    return hashLong(column, BYTES_HASHER.hashBytesToLong(array, offset, length));
  }

  public static long hashColumn(Row row, int column) {
    if (row.hasBytes(column)) {
      return hashBytes(column, row.getArray(column), row.getOffset(column), row.getLength(column));
    }
    return hashLong(column, row.isNull(column) ? NULL_VALUE : row.getLong(column));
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
