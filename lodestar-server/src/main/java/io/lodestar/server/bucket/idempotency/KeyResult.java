package io.lodestar.server.bucket.idempotency;

import static com.google.common.base.Preconditions.checkState;

import io.lodestar.core.bytes.ByteReader;
import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.protocol.WriteStatus;
import io.lodestar.server.bucket.log.AppliedEntry;
import io.lodestar.server.bucket.log.Entries;
import io.lodestar.server.bucket.log.ResultRecords;
import org.jspecify.annotations.Nullable;

/**
 * What a bucket remembers of an idempotency key.
 *
 * @param status null if the outcome is unknown
 * @param isCommitted whether the original write is known to be committed, whatever the record's
 *     entry index says. Only releases up to 0.3.0 set it for a known outcome.
 * @param partOffsets null unless it is an applied transaction of several parts: their first offsets
 */
@SuppressWarnings("ArrayRecordComponent")
public record KeyResult(
    long id,
    long fingerprint,
    @Nullable WriteStatus status,
    long offset,
    String error,
    boolean isCommitted,
    long @Nullable [] partOffsets) {
  private static final int STATUS_MASK = 3;
  private static final int KNOWN_FLAG = 4;
  private static final int COMMITTED_FLAG = 8;
  private static final int OFFSET_SHIFT = 4;

  /** In the place of the status and {@link #KNOWN_FLAG}: applied, and the parts' offsets follow. */
  private static final int TRANSACTION_CODE = 1;

  public KeyResult(
      long id,
      long fingerprint,
      @Nullable WriteStatus status,
      long offset,
      String error,
      boolean isCommitted) {
    this(id, fingerprint, status, offset, error, isCommitted, null);
  }

  /** {@code offset} is that of the part in the key's own bucket. */
  public static KeyResult ofTransaction(
      long id, long fingerprint, long offset, long[] partOffsets) {
    return new KeyResult(id, fingerprint, WriteStatus.APPLIED, offset, "", false, partOffsets);
  }

  public static KeyResult ofUnknownOutcome(long id, long fingerprint) {
    return new KeyResult(id, fingerprint, null, 0, "", true);
  }

  boolean hasChangeFrom(long firstOffset) {
    return status == WriteStatus.APPLIED && offset >= firstOffset;
  }

  public void write(ByteWriter output) {
    output.writeLong(id);
    output.writeLong(fingerprint);
    if (partOffsets != null) {
      output.writeVarLong(offset << OFFSET_SHIFT | TRANSACTION_CODE);
      output.writeVarLongs(partOffsets);
      return;
    }
    output.writeVarLong(
        offset << OFFSET_SHIFT
            | (isCommitted ? COMMITTED_FLAG : 0)
            | (status == null ? 0 : KNOWN_FLAG | status.getCode()));
    if (status == WriteStatus.REJECTED) {
      output.writeString(error);
    }
  }

  public static KeyResult read(ByteReader input) {
    long id = input.readLong();
    long fingerprint = input.readLong();
    long packed = input.readVarLong();
    if ((packed & (KNOWN_FLAG | STATUS_MASK)) == TRANSACTION_CODE) {
      return ofTransaction(id, fingerprint, packed >>> OFFSET_SHIFT, input.readVarLongs());
    }
    WriteStatus status =
        (packed & KNOWN_FLAG) == 0 ? null : WriteStatus.fromCode((int) packed & STATUS_MASK);
    String error = status == WriteStatus.REJECTED ? input.readString() : "";
    return new KeyResult(
        id, fingerprint, status, packed >>> OFFSET_SHIFT, error, (packed & COMMITTED_FLAG) != 0);
  }

  /** Reads the {@link Entries#RESULT} record that follows a key's own record. */
  static KeyResult readLogged(long id, long fingerprint, ByteReader input, AppliedEntry entry) {
    checkState(
        input.readByte() == Entries.RESULT, "entry %s lacks a key's result", entry.getIndex());
    int code = input.readByte();
    WriteStatus status = ResultRecords.decodeStatus(code);
    return new KeyResult(
        id,
        fingerprint,
        status,
        ResultRecords.readOffset(code, input, entry.baseOffset()),
        ResultRecords.readError(status, input),
        false);
  }
}
