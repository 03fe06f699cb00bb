package io.lodestar.server.bucket.log;

import io.lodestar.core.bytes.ByteReader;
import io.lodestar.core.bytes.Bytes;
import io.lodestar.core.bytes.MalformedDataException;
import io.lodestar.core.change.ChangeBatch;
import io.lodestar.core.row.Projection;
import java.util.zip.CRC32C;

/**
 * The layout of a bucket's log entry. It holds results, not commands.
 *
 * <pre>
 *  0 long checksum         of this entry from byte 8 on, chained to the previous entry's
 *  8 byte formatVersion
 *  9 long timestampMicros
 * 17 long baseOffset
 * 25 int  changeCount
 * 29 int  changesLength
 * 33 changes, then records, each a kind byte and:
 *      SESSION  long id, long stamp, varlong fingerprint, varlong confirmedSequence,
 *               varlong firstSequence
 *      OPEN_SESSION  long id, varlong firstSequence, varlong firstSequence - confirmedSequence;
 *               a SESSION that an earlier entry has opened
 *      RESULT   byte status, varint offset - baseOffset (APPLIED) or string (REJECTED);
 *               with OPERATION_FLAG added to an unmet condition, varint operation number;
 *               the result of the next sequence of the preceding SESSION
 *      EXPIRY   long id
 *      KEY      long id, long fingerprint, varlong creationMillis; a new idempotency key,
 *               which its RESULT follows
 *      KEY_HORIZON  varlong milliseconds, byte isReset. The keys created by then may be
 *               forgotten. A reset instead lowers a higher horizon to that time.
 *      SCHEMA   string of column definitions
 *      EPOCH    varint number, varlong historyEndOffset, byte keepsLog, byte mayLackEntries
 *               and the unreliable times of history (both from version 2); alone in its
 *               entry. Unless keepsLog is set, the bucket continues at historyEndOffset.
 *               From version 6, byte replacesChanges and the bucket's terms follow. In
 *               version 5, a varlong commonEndOffset does if it is below historyEndOffset.
 *      TERM     int id, random; in the first entry with changes of each leader term
 *      TABLE_DROPPED  no field. The table was dropped, and no write follows.
 *      COMMIT   varlong index of an entry that was committed before this one was proposed
 *      LOST_SESSION_EXPIRY  no field. The sessions that only lost entries held have timed out.
 *      UNRELIABLE_TIMES  all of the bucket's unreliable times
 *      WRITER_TOKEN, WRITER_CHANGES, WRITER_CHECKPOINT  a {@code WriterRecord}
 *      AGE, AGE_RESET  see {@code AgeLog}
 *      PREPARE to DISMISSAL  see docs/reference/formats/transactions.md
 * </pre>
 *
 * Only entries up to format version 5 have the kinds named LEGACY, which
 * docs/reference/formats/bucket.md lists.
 */
public final class Entries {
  static final int FORMAT_VERSION = 6;
  static final int MIN_FORMAT_VERSION = 1;
  public static final int HEADER_LENGTH = 33;

  /** Exceeds every record kind. */
  public static final int KIND_COUNT = 64;

  public static final int SESSION = 1;
  public static final int RESULT = 2;
  public static final int EXPIRY = 3;
  public static final int SCHEMA = 4;
  static final int EPOCH = 5;
  public static final int TABLE_DROPPED = 6;
  public static final int COMMIT = 7;
  public static final int LOST_SESSION_EXPIRY = 8;
  public static final int UNRELIABLE_TIMES = 9;
  public static final int OPEN_SESSION = 10;
  public static final int LEGACY_KEY_RESULT = 11;
  public static final int LEGACY_KEY_EXPIRY = 12;
  public static final int LEGACY_KEY_CLOCK = 13;
  public static final int LEGACY_KEY_RENEWAL = 14;
  public static final int LEGACY_KEY_HORIZON = 15;
  public static final int LEGACY_KEY_AGE_RESTART = 16;
  public static final int LEGACY_CLUSTER_TIME = 17;
  public static final int KEY = 18;
  public static final int KEY_HORIZON = 19;
  public static final int WRITER_TOKEN = 20;
  public static final int WRITER_CHANGES = 21;
  public static final int WRITER_CHECKPOINT = 22;
  public static final int TERM = 26;
  public static final int AGE = 27;
  public static final int AGE_RESET = 28;
  public static final int PREPARE = 32;
  public static final int RESOLUTION = 33;
  public static final int RELEASE = 34;
  public static final int DECISION = 35;
  public static final int COMPLETION = 36;
  public static final int TRANSACTION_KEY = 37;
  public static final int CUT_NUMBER = 38;
  public static final int DISMISSAL = 39;
  public static final int TABLE_LINK = 40;

  /** Set in a result's status if the 1-based number of a batch's failed operation follows. */
  public static final int OPERATION_FLAG = 4;

  private static final int VERSION_OFFSET = 8;
  private static final int TIMESTAMP_OFFSET = 9;
  private static final int BASE_OFFSET_OFFSET = 17;
  private static final int CHANGE_COUNT_OFFSET = 25;
  private static final int CHANGES_LENGTH_OFFSET = 29;
  private static final long CHECKSUM_MULTIPLIER = 0x9E3779B97F4A7C15L;

  private Entries() {}

  /** Fills the header of a payload whose changes and records are complete. */
  public static void writeHeader(
      byte[] payload,
      long previousChecksum,
      long timestampMicros,
      long baseOffset,
      int changeCount,
      int changesLength) {
    payload[VERSION_OFFSET] = FORMAT_VERSION;
    Bytes.putLong(payload, TIMESTAMP_OFFSET, timestampMicros);
    Bytes.putLong(payload, BASE_OFFSET_OFFSET, baseOffset);
    Bytes.putInt(payload, CHANGE_COUNT_OFFSET, changeCount);
    Bytes.putInt(payload, CHANGES_LENGTH_OFFSET, changesLength);
    Bytes.putLong(payload, 0, computeChecksum(previousChecksum, payload));
  }

  /** An epoch's entry has no changes, and the epoch as its first record. */
  public static boolean startsEpoch(byte[] payload) {
    return payload.length > HEADER_LENGTH
        && Bytes.getInt(payload, CHANGES_LENGTH_OFFSET) == 0
        && payload[HEADER_LENGTH] == EPOCH;
  }

  /**
   * Returns whether {@code payload} is intact, and was written after exactly the entries up to
   * {@code position}.
   */
  public static boolean isSuccessor(LogPosition position, byte[] payload) {
    if (payload.length < HEADER_LENGTH) {
      throw new MalformedDataException(
          "an entry has " + payload.length + " bytes; its header needs " + HEADER_LENGTH);
    }
    if (payload[VERSION_OFFSET] < MIN_FORMAT_VERSION || payload[VERSION_OFFSET] > FORMAT_VERSION) {
      throw new MalformedDataException(
          "entry format version "
              + payload[VERSION_OFFSET]
              + " is not supported; expected at most "
              + FORMAT_VERSION);
    }
    return getBaseOffset(payload) == position.endOffset()
        && getChecksum(payload) == computeChecksum(position.checksum(), payload);
  }

  public static int getFormatVersion(byte[] payload) {
    return payload[VERSION_OFFSET];
  }

  static long getChecksum(byte[] payload) {
    return Bytes.getLong(payload, 0);
  }

  static long getTimestampMicros(byte[] payload) {
    return Bytes.getLong(payload, TIMESTAMP_OFFSET);
  }

  public static long getBaseOffset(byte[] payload) {
    return Bytes.getLong(payload, BASE_OFFSET_OFFSET);
  }

  public static int getChangeCount(byte[] payload) {
    return Bytes.getInt(payload, CHANGE_COUNT_OFFSET);
  }

  static int getChangesLength(byte[] payload) {
    return Bytes.getInt(payload, CHANGES_LENGTH_OFFSET);
  }

  public static ChangeBatch getChanges(int bucket, byte[] payload) {
    return new ChangeBatch(
        bucket,
        getBaseOffset(payload),
        getTimestampMicros(payload),
        getChangeCount(payload),
        payload,
        HEADER_LENGTH,
        getChangesLength(payload),
        Projection.ALL,
        getChecksum(payload));
  }

  public static ByteReader getRecords(byte[] payload) {
    int offset = HEADER_LENGTH + getChangesLength(payload);
    return new ByteReader(payload, offset, payload.length - offset);
  }

  private static long computeChecksum(long previousChecksum, byte[] payload) {
    CRC32C crc = new CRC32C();
    crc.update(payload, VERSION_OFFSET, payload.length - VERSION_OFFSET);
    return previousChecksum * CHECKSUM_MULTIPLIER + crc.getValue();
  }
}
