package io.lodestar.storage.index;

import io.lodestar.core.bytes.Bytes;
import io.lodestar.storage.index.engine.RowLayout;
import it.unimi.dsi.fastutil.HashCommon;

/**
 * The encoding of a row in the cache. Records are aligned to 16 bytes.
 *
 * <pre>
 * 0 owner id (4) | 4 status (1) | 5 slack (1) | 6 row
 * </pre>
 *
 * The owner id names one incarnation of a bucket. The slack counts the 16-byte units that a
 * shrunken row left unused.
 */
final class RecordLayout {
  static final int ALIGNMENT_SHIFT = 4;
  static final int ROW_OFFSET = 6;
  static final int MAX_SLACK_LENGTH = Byte.MAX_VALUE << ALIGNMENT_SHIFT;

  /** Replaced by a later record, and so no longer in the address table. */
  static final byte DEAD = 0;

  static final byte LIVE = 1;

  private static final int STATUS_OFFSET = 4;
  private static final int SLACK_OFFSET = 5;

  private RecordLayout() {}

  static int computeHash(int ownerId, long sortKey) {
    return (int) HashCommon.murmurHash3(sortKey + ((long) ownerId << 32));
  }

  /** Returns the length of a new record for a row of {@code rowLength} bytes. */
  static int computeLength(int rowLength) {
    return (ROW_OFFSET + rowLength + (1 << ALIGNMENT_SHIFT) - 1) & -(1 << ALIGNMENT_SHIFT);
  }

  static void writeHeader(byte[] array, int offset, int ownerId) {
    Bytes.putInt(array, offset, ownerId);

    setStatus(array, offset, LIVE);
    setSlackLength(array, offset, 0);
  }

  static int getOwnerId(byte[] array, int offset) {
    return Bytes.getInt(array, offset);
  }

  static int getHash(byte[] array, int offset) {
    return computeHash(getOwnerId(array, offset), RowLayout.getSortKey(array, offset + ROW_OFFSET));
  }

  static byte getStatus(byte[] array, int offset) {
    return array[offset + STATUS_OFFSET];
  }

  static void setStatus(byte[] array, int offset, byte status) {
    array[offset + STATUS_OFFSET] = status;
  }

  static void setSlackLength(byte[] array, int offset, int length) {
    array[offset + SLACK_OFFSET] = (byte) (length >> ALIGNMENT_SHIFT);
  }

  /** Returns the distance to the next record. */
  static int getLength(byte[] array, int offset) {
    return computeLength(RowLayout.getLength(array, offset + ROW_OFFSET))
        + (array[offset + SLACK_OFFSET] << ALIGNMENT_SHIFT);
  }
}
