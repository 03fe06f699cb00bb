package io.lodestar.core.protocol;

import io.lodestar.core.bytes.ByteReader;
import io.lodestar.core.bytes.MalformedDataException;
import io.lodestar.core.security.Caller;
import java.util.concurrent.TimeUnit;

/**
 * A decoded request batch of {@link WriteRequestWriter}. Its length-prefixed operations, which are
 * not yet validated, are in {@code frame[operationsOffset, operationsOffset + operationsLength)}.
 * With an idempotency key, {@code sessionId} is the scoped one of its {@link KeyIds}.
 */
public record WriteRequestBatch(
    long tag,
    long groupId,
    int schemaId,
    long sessionId,
    long sessionStamp,
    long fingerprint,
    long unscopedKeyId,
    long ageMillis,
    long sentMillis,
    long confirmedSequence,
    long firstSequence,
    int count,
    byte[] frame,
    int operationsOffset,
    int operationsLength,
    long deadlineNanos) {
  /** The {@code ageMillis} of a write that may get a stored result, but must not be evaluated. */
  public static final long REPETITION_ONLY_AGE = Long.MAX_VALUE;

  private static final long MAX_SEQUENCE = Long.MAX_VALUE / 2;

  /** Decodes the next request batch, or throws {@link MalformedDataException}. */
  public static WriteRequestBatch read(ByteReader input, Caller caller, long arrivalNanos) {
    long deadlineNanos = arrivalNanos + TimeUnit.MILLISECONDS.toNanos(input.readVarInt());
    long tag = input.readVarLong();
    long groupId = input.readVarLong();
    int schemaId = input.readVarInt();
    long sessionId = input.readLong();
    long sessionStamp = input.readLong();
    long fingerprint = input.readVarLong();
    long unscopedKeyId = sessionId;
    long ageMillis = 0;
    long sentMillis = 0;
    if (fingerprint != WriteFingerprints.NONE) {
      long scopedId = input.readLong();
      sessionId =
          scopedId != KeyIds.DERIVED && caller.isNode()
              ? scopedId
              : KeyIds.computeScopedId(caller.name(), unscopedKeyId);
      ageMillis = input.readVarLong();
      sentMillis = input.readLong();
    }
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
    return new WriteRequestBatch(
        tag,
        groupId,
        schemaId,
        sessionId,
        sessionStamp,
        fingerprint,
        unscopedKeyId,
        ageMillis,
        sentMillis,
        confirmedSequence,
        firstSequence,
        count,
        input.getArray(),
        start,
        input.getPosition() - start,
        deadlineNanos);
  }

  /** Returns this request batch for a key that an earlier release has stored. */
  public WriteRequestBatch withUnscopedKey() {
    return new WriteRequestBatch(
        tag,
        groupId,
        schemaId,
        unscopedKeyId,
        sessionStamp,
        fingerprint,
        unscopedKeyId,
        ageMillis,
        sentMillis,
        confirmedSequence,
        firstSequence,
        count,
        frame,
        operationsOffset,
        operationsLength,
        deadlineNanos);
  }

  public boolean isExpired(long nowNanos) {
    return nowNanos - deadlineNanos >= 0;
  }

  public long getEndSequence() {
    return firstSequence + count;
  }

  /** Returns the credit that this request batch takes. See {@link CreditRequest}. */
  public int getCost() {
    return operationsLength + CreditRequest.OVERHEAD_BYTES;
  }

  public boolean hasIdempotencyKey() {
    return fingerprint != WriteFingerprints.NONE;
  }
}
