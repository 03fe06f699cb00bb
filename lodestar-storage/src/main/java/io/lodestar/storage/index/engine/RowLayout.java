package io.lodestar.storage.index.engine;

import io.lodestar.core.bytes.Bytes;
import io.lodestar.core.schema.SortKeys;
import java.util.Arrays;

/**
 * The encoding of a row, which is the same in the cache, in run files and in batches, so that rows
 * move between them with one copy.
 *
 * <pre>
 * 0 sort key (8) | 8 version (8) | 16 value length (4) | 20 key length (2) | 22 key | value
 * </pre>
 *
 * A tombstone has the version {@link #TOMBSTONE_VERSION} and an empty value.
 */
public final class RowLayout {
  public static final int HEADER_LENGTH = 22;
  public static final long TOMBSTONE_VERSION = -1;

  private static final int VERSION_OFFSET = 8;
  private static final int VALUE_LENGTH_OFFSET = 16;
  private static final int KEY_LENGTH_OFFSET = 20;

  private RowLayout() {}

  /** Returns 32 bits of the bucket key's hash above 32 bits of the whole key's hash. */
  public static long computeSortKey(byte[] key, int keyOffset, int keyLength, long bucketKeyHash) {
    return getMinSortKey(bucketKeyHash) | hashKey(key, keyOffset, keyLength);
  }

  /** Returns the low half of a key's sort key. */
  public static long hashKey(byte[] key, int keyOffset, int keyLength) {
    return SortKeys.hashKey(key, keyOffset, keyLength);
  }

  /** Returns {@code sortKey} with only its high half, which the rows of a bucket key share. */
  public static long getBucketKeyPart(long sortKey) {
    return sortKey & ~SortKeys.KEY_HASH_MASK;
  }

  /** Returns the lowest sort key that a row with this bucket key can have. */
  public static long getMinSortKey(long bucketKeyHash) {
    return SortKeys.getMinSortKey(bucketKeyHash);
  }

  public static long getMaxSortKey(long bucketKeyHash) {
    return getMinSortKey(bucketKeyHash) | SortKeys.KEY_HASH_MASK;
  }

  public static void writeHeader(
      byte[] array, int offset, long sortKey, long version, int keyLength, int valueLength) {
    Bytes.putLong(array, offset, sortKey);
    Bytes.putLong(array, offset + VERSION_OFFSET, version);
    Bytes.putInt(array, offset + VALUE_LENGTH_OFFSET, valueLength);
    array[offset + KEY_LENGTH_OFFSET] = (byte) keyLength;
    array[offset + KEY_LENGTH_OFFSET + 1] = (byte) (keyLength >>> 8);
  }

  public static long getSortKey(byte[] array, int offset) {
    return Bytes.getLong(array, offset);
  }

  public static long getVersion(byte[] array, int offset) {
    return Bytes.getLong(array, offset + VERSION_OFFSET);
  }

  public static boolean isTombstone(byte[] array, int offset) {
    return getVersion(array, offset) == TOMBSTONE_VERSION;
  }

  public static int getKeyLength(byte[] array, int offset) {
    return (array[offset + KEY_LENGTH_OFFSET] & 0xff)
        | (array[offset + KEY_LENGTH_OFFSET + 1] & 0xff) << 8;
  }

  public static int getValueLength(byte[] array, int offset) {
    return Bytes.getInt(array, offset + VALUE_LENGTH_OFFSET);
  }

  static void setValueLength(byte[] array, int offset, int length) {
    Bytes.putInt(array, offset + VALUE_LENGTH_OFFSET, length);
  }

  /** Returns the length of the whole row, header included. */
  public static int getLength(byte[] array, int offset) {
    return HEADER_LENGTH + getKeyLength(array, offset) + getValueLength(array, offset);
  }

  public static boolean hasKey(byte[] array, int offset, byte[] key, int keyOffset, int keyLength) {
    int start = offset + HEADER_LENGTH;
    int end = start + getKeyLength(array, offset);
    return Arrays.equals(array, start, end, key, keyOffset, keyOffset + keyLength);
  }

  /** Orders two rows that have the same sort key. */
  public static int compareKeys(byte[] left, int leftOffset, byte[] right, int rightOffset) {
    int leftStart = leftOffset + HEADER_LENGTH;
    int rightStart = rightOffset + HEADER_LENGTH;
    return Arrays.compareUnsigned(
        left,
        leftStart,
        leftStart + getKeyLength(left, leftOffset),
        right,
        rightStart,
        rightStart + getKeyLength(right, rightOffset));
  }
}
