package io.lodestar.core.schema;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;

/**
 * Computes the signed number by which the key index orders a bucket's rows, and in whose order a
 * bulk load sends them. docs/reference/formats/index.md defines it.
 */
public final class SortKeys {
  /** Selects the half that depends on the whole key. The other depends only on the bucket key. */
  public static final long KEY_HASH_MASK = 0xffff_ffffL;

  private static final long GOLDEN_RATIO = 0x9e37_79b9_7f4a_7c15L;
  private static final Hasher64 KEY_HASHER = Hashing.komihash5_0();

  private SortKeys() {}

  public static long computeSortKey(Schema schema, byte[] key, int offset, int length) {
    return getMinSortKey(schema.hashBucketKey(key, offset, length)) | hashKey(key, offset, length);
  }

  /** Returns the lowest sort key that a row with this bucket key can have. */
  public static long getMinSortKey(long bucketKeyHash) {
    // The high bits chose the bucket, so they barely vary within it. The product uses all bits.
    return (bucketKeyHash * GOLDEN_RATIO) & ~KEY_HASH_MASK;
  }

  /** Returns the low half of a key's sort key. */
  public static long hashKey(byte[] key, int offset, int length) {
    return KEY_HASHER.hashBytesToLong(key, offset, length) & KEY_HASH_MASK;
  }
}
