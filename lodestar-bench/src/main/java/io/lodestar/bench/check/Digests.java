package io.lodestar.bench.check;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.lodestar.bench.store.Row;
import it.unimi.dsi.fastutil.HashCommon;

/**
 * Hashes of values. The digest of a set of columns is the sum of their hashes, so that the digest
 * of any projection follows from the hashes of a full row.
 */
final class Digests {
  private static final Hasher64 BYTES_HASHER = Hashing.wyhashFinal4();
  private static final long COLUMN_SALT = 0x9e3779b97f4a7c15L;
  private static final long NULL_VALUE = 0x6a09e667f3bcc909L;

  private Digests() {}

  static long hashColumn(Row row, int column) {
    long value;
    if (row.hasBytes(column)) {
      value =
          BYTES_HASHER.hashBytesToLong(
              row.getArray(column), row.getOffset(column), row.getLength(column));
    } else {
      value = row.isNull(column) ? NULL_VALUE : row.getLong(column);
    }
    return HashCommon.murmurHash3(value + (column + 1) * COLUMN_SALT);
  }

  static long digestColumns(Row row, int[] columns) {
    long digest = 0;
    for (int column : columns) {
      digest += hashColumn(row, column);
    }
    return digest;
  }

  static long sumHashes(long[] hashes, int[] columns) {
    long digest = 0;
    for (int column : columns) {
      digest += hashes[column];
    }
    return digest;
  }

  /** Binds a digest to an offset, so that a sum over changes depends on their order. */
  static long bindToOffset(long digest, long offset) {
    return HashCommon.murmurHash3(digest + offset * COLUMN_SALT);
  }
}
