package io.lodestar.server.bucket.transaction;

import io.lodestar.core.bytes.ByteReader;
import io.lodestar.core.bytes.ByteWriter;

/**
 * Orders the transactions and writes that compete for a row. It outlasts a transaction's attempts.
 *
 * @param startMicros when a leader first saw it. A wrong clock only affects fairness.
 * @param ownerId the id of its idempotency key or session
 */
public record Seniority(long startMicros, long ownerId) {
  static Seniority read(ByteReader input) {
    return new Seniority(input.readLong(), input.readLong());
  }

  void write(ByteWriter output) {
    output.writeLong(startMicros);
    output.writeLong(ownerId);
  }

  boolean isOlderThan(Seniority other) {
    return startMicros != other.startMicros
        ? startMicros < other.startMicros
        : ownerId < other.ownerId;
  }
}
