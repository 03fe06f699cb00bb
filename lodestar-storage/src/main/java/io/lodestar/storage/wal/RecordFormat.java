package io.lodestar.storage.wal;

import io.lodestar.core.bytes.Bytes;
import io.lodestar.core.bytes.Checksums;

/**
 * The layout of a record, little-endian.
 *
 * <pre>
 *  0 tag       int32  low half of the segment's salt, XOR the record's offset
 *  4 checksum  int32  CRC-32C of bytes 8 to the end, XOR the high half of the salt
 *  8 length    int32  of the whole record
 * 12 type      int8   bit 7 is set on the first record of a flush, and bit 6 on a compressed entry
 * 13 groupId   int64
 * 21 sequence  int32  consecutive within a group, so that replay notices a lost record
 * 25 body             for entries and log starts: index int64, term int32, entry type int8, payload
 * </pre>
 *
 * The salt invalidates the old records of a recycled file, and imitations inside payloads.
 */
final class RecordFormat {
  static final int CREATE_GROUP = 1;
  static final int DROP_GROUP = 2;
  static final int HARD_STATE = 3;
  static final int ENTRY = 4;

  /** A copy of an entry from an old segment. Unlike {@link #ENTRY} it replaces no suffix. */
  static final int MOVED_ENTRY = 5;

  static final int TRUNCATE = 6;

  /** A log start. Its payload is the group's last index, then the snapshot. */
  static final int COMPACT = 7;

  /** Like {@link #COMPACT}, and removes all entries. */
  static final int RESET = 8;

  /** The sequence number of the oldest segment that is still needed. */
  static final int FIRST_SEGMENT = 9;

  /** The ranges of damage that a recovery has already accounted for. */
  static final int KNOWN_DAMAGE = 10;

  /** The symbols of the segment's {@link EntryCodec}. It is the segment's first record. */
  static final int SYMBOLS = 11;

  /** Added to {@link #ENTRY} or {@link #MOVED_ENTRY}. */
  static final int COMPRESSED_FLAG = 0x40;

  static final int HEADER_SIZE = 25;
  static final int INDEXED_HEADER_SIZE = 38;
  static final int LOG_START_HEADER_SIZE = INDEXED_HEADER_SIZE + Long.BYTES;
  static final int MAX_RECORD_SIZE = 512 << 20;

  private static final int CHECKSUM_OFFSET = 4;
  private static final int LENGTH_OFFSET = 8;
  private static final int TYPE_OFFSET = 12;
  private static final int GROUP_ID_OFFSET = 13;
  private static final int SEQUENCE_OFFSET = 21;
  private static final int INDEX_OFFSET = 25;
  private static final int TERM_OFFSET = 33;
  private static final int ENTRY_TYPE_OFFSET = 37;
  private static final int FLUSH_START_FLAG = 0x80;

  private RecordFormat() {}

  static void putHeader(byte[] array, int start, int length, int type, long groupId, int sequence) {
    Bytes.putInt(array, start + LENGTH_OFFSET, length);
    array[start + TYPE_OFFSET] = (byte) type;
    Bytes.putLong(array, start + GROUP_ID_OFFSET, groupId);
    Bytes.putInt(array, start + SEQUENCE_OFFSET, sequence);
  }

  static void putIndexedFields(byte[] array, int start, long index, int term, byte entryType) {
    Bytes.putLong(array, start + INDEX_OFFSET, index);
    Bytes.putInt(array, start + TERM_OFFSET, term);
    array[start + ENTRY_TYPE_OFFSET] = entryType;
  }

  /** Fills in the tags and checksums of one flush, which will be written at {@code fileOffset}. */
  static void sealRecords(byte[] array, int length, long salt, int fileOffset) {
    array[TYPE_OFFSET] |= (byte) FLUSH_START_FLAG;
    for (int start = 0; start < length; start += getLength(array, start)) {
      Bytes.putInt(array, start, (int) salt ^ (fileOffset + start));
      Bytes.putInt(array, start + CHECKSUM_OFFSET, computeChecksum(array, start, salt));
    }
  }

  static boolean hasValidTag(byte[] array, int start, long salt, int fileOffset) {
    return Bytes.getInt(array, start) == ((int) salt ^ fileOffset);
  }

  /** Requires that {@code array} holds the record's whole length. */
  static boolean hasValidChecksum(byte[] array, int start, long salt) {
    return Bytes.getInt(array, start + CHECKSUM_OFFSET) == computeChecksum(array, start, salt);
  }

  static int getLength(byte[] array, int start) {
    return Bytes.getInt(array, start + LENGTH_OFFSET);
  }

  static int getType(byte[] array, int start) {
    return array[start + TYPE_OFFSET] & (COMPRESSED_FLAG - 1);
  }

  static boolean isCompressed(byte[] array, int start) {
    return (array[start + TYPE_OFFSET] & COMPRESSED_FLAG) != 0;
  }

  static boolean isFlushStart(byte[] array, int start) {
    return (array[start + TYPE_OFFSET] & FLUSH_START_FLAG) != 0;
  }

  static long getGroupId(byte[] array, int start) {
    return Bytes.getLong(array, start + GROUP_ID_OFFSET);
  }

  static int getSequence(byte[] array, int start) {
    return Bytes.getInt(array, start + SEQUENCE_OFFSET);
  }

  static long getIndex(byte[] array, int start) {
    return Bytes.getLong(array, start + INDEX_OFFSET);
  }

  static int getTerm(byte[] array, int start) {
    return Bytes.getInt(array, start + TERM_OFFSET);
  }

  static byte getEntryType(byte[] array, int start) {
    return array[start + ENTRY_TYPE_OFFSET];
  }

  private static int computeChecksum(byte[] array, int start, long salt) {
    int length = getLength(array, start) - LENGTH_OFFSET;
    return Checksums.computeCrc32c(array, start + LENGTH_OFFSET, length) ^ (int) (salt >>> 32);
  }
}
