package io.lodestar.server.bucket.idempotency;

import io.lodestar.core.bytes.ByteReader;
import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.protocol.WriteStatus;
import org.jspecify.annotations.Nullable;

/**
 * What a bucket remembers of an idempotency key.
 *
 * @param status null if the outcome is unknown
 * @param isCommitted false unless the entry of the original write is known to be committed
 */
public record KeyResult(
    long id,
    long fingerprint,
    @Nullable WriteStatus status,
    long offset,
    String error,
    boolean isCommitted) {
  private static final int STATUS_MASK = 3;
  private static final int KNOWN_FLAG = 4;
  private static final int COMMITTED_FLAG = 8;
  private static final int OFFSET_SHIFT = 4;

  public static KeyResult ofUnknownOutcome(long id, long fingerprint) {
    return new KeyResult(id, fingerprint, null, 0, "", true);
  }

  public KeyResult markCommitted() {
    return new KeyResult(id, fingerprint, status, offset, error, true);
  }

  public boolean hasChangeFrom(long firstOffset) {
    return status == WriteStatus.APPLIED && offset >= firstOffset;
  }

  public void write(ByteWriter output) {
    output.writeLong(id);
    output.writeLong(fingerprint);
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
    WriteStatus status =
        (packed & KNOWN_FLAG) == 0 ? null : WriteStatus.fromCode((int) packed & STATUS_MASK);
    String error = status == WriteStatus.REJECTED ? input.readString() : "";
    return new KeyResult(
        id, fingerprint, status, packed >>> OFFSET_SHIFT, error, (packed & COMMITTED_FLAG) != 0);
  }
}
