package io.lodestar.server.bucket.log;

import io.lodestar.core.bytes.ByteReader;
import io.lodestar.core.bytes.ByteWriter;

/**
 * The state of a bucket's log just after the entry at {@code index}.
 *
 * @param endOffset the exclusive end of the changes so far
 * @param checksum the running checksum of the entries so far
 * @param byteCount the total size of the changes so far
 */
public record LogPosition(
    long index, long endOffset, long timestampMicros, long checksum, long byteCount) {
  public static final LogPosition EMPTY_LOG = new LogPosition(0, 0, 0, 0, 0);

  public static LogPosition read(ByteReader input) {
    return new LogPosition(
        input.readVarLong(),
        input.readVarLong(),
        input.readLong(),
        input.readLong(),
        input.readVarLong());
  }

  public void write(ByteWriter output) {
    output.writeVarLong(index);
    output.writeVarLong(endOffset);
    output.writeLong(timestampMicros);
    output.writeLong(checksum);
    output.writeVarLong(byteCount);
  }

  /** Returns the position after the entry {@code payload} at {@code entryIndex}. */
  public LogPosition advance(long entryIndex, byte[] payload) {
    return new LogPosition(
        entryIndex,
        endOffset + Entries.getChangeCount(payload),
        Entries.getTimestampMicros(payload),
        Entries.getChecksum(payload),
        byteCount + Entries.getChangesLength(payload));
  }
}
