package io.lodestar.server.bucket.transaction;

import io.lodestar.core.bytes.ByteReader;
import io.lodestar.core.bytes.ByteWriter;

/**
 * A participant's committed prepare.
 *
 * @param logIndex the entry that holds it
 * @param timestampMicros that entry's timestamp
 */
@SuppressWarnings("ArrayRecordComponent")
record PreparedPart(long logIndex, long timestampMicros, long cutNumber, byte[] write) {
  static PreparedPart read(ByteReader input) {
    return new PreparedPart(
        input.readVarLong(), input.readLong(), input.readVarLong(), input.readSizedBytes());
  }

  void write(ByteWriter output) {
    output.writeVarLong(logIndex);
    output.writeLong(timestampMicros);
    output.writeVarLong(cutNumber);
    output.writeSizedBytes(write);
  }
}
