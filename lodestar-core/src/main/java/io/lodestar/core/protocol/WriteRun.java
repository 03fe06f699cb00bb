package io.lodestar.core.protocol;

import io.lodestar.core.bytes.ByteReader;
import io.lodestar.core.bytes.MalformedDataException;

/**
 * A decoded run of {@link WriteRequestWriter}. Its length-prefixed operations, which are not yet
 * validated, are in {@code frame[operationsOffset, operationsOffset + operationsLength)}.
 */
public record WriteRun(
    long tag,
    long groupId,
    int schemaId,
    long sessionId,
    long sessionStamp,
    long fingerprint,
    long ageMillis,
    long sentMillis,
    long confirmedSequence,
    long firstSequence,
    int count,
    byte[] frame,
    int operationsOffset,
    int operationsLength) {
  private static final long MAX_SEQUENCE = Long.MAX_VALUE / 2;

  /** Decodes the next run, or throws {@link MalformedDataException}. */
  public static WriteRun read(ByteReader input) {
    long tag = input.readVarLong();
    long groupId = input.readVarLong();
    int schemaId = input.readVarInt();
    long sessionId = input.readLong();
    long sessionStamp = input.readLong();
    long fingerprint = input.readVarLong();
    long ageMillis = fingerprint == WriteFingerprints.NONE ? 0 : input.readVarLong();
    long sentMillis = fingerprint == WriteFingerprints.NONE ? 0 : input.readLong();
    long confirmedSequence = input.readVarLong();
    long firstSequence = input.readVarLong();
    int count = input.readCount();
    if (confirmedSequence < 0
        || confirmedSequence > MAX_SEQUENCE
        || firstSequence < 0
        || firstSequence > MAX_SEQUENCE) {
      throw new MalformedDataException(
          "confirmedSequence="
              + confirmedSequence
              + " or firstSequence="
              + firstSequence
              + " is outside 0.."
              + MAX_SEQUENCE);
    }
    int start = input.getPosition();
    for (int index = 0; index < count; index++) {
      input.skip(input.readVarInt());
    }
    return new WriteRun(
        tag,
        groupId,
        schemaId,
        sessionId,
        sessionStamp,
        fingerprint,
        ageMillis,
        sentMillis,
        confirmedSequence,
        firstSequence,
        count,
        input.getArray(),
        start,
        input.getPosition() - start);
  }

  public long getEndSequence() {
    return firstSequence + count;
  }

  /** Returns the credit that this run takes. See {@link CreditRequest}. */
  public int getCost() {
    return operationsLength + CreditRequest.OVERHEAD_BYTES;
  }

  public boolean hasIdempotencyKey() {
    return fingerprint != WriteFingerprints.NONE;
  }
}
