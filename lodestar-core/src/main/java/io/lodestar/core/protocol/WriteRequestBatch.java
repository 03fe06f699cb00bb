package io.lodestar.core.protocol;

import io.lodestar.core.bytes.ByteReader;
import io.lodestar.core.bytes.Bytes;
import io.lodestar.core.bytes.MalformedDataException;
import io.lodestar.core.security.Caller;
import java.util.concurrent.TimeUnit;

/**
 * A decoded request batch of {@link WriteRequestWriter}. Its length-prefixed operations, which are
 * not yet validated, are in {@code frame[operationsOffset, operationsOffset + operationsLength)}.
 * With an idempotency key, {@code sessionId} and {@code sessionStamp} are the scoped id and the
 * creation time of its {@link KeyIdentity}.
 */
public record WriteRequestBatch(
    long tag,
    long groupId,
    int schemaId,
    long sessionId,
    long sessionStamp,
    long fingerprint,
    long confirmedSequence,
    long firstSequence,
    int count,
    byte[] frame,
    int operationsOffset,
    int operationsLength,
    long arrivalNanos,
    long deadlineNanos,
    Caller caller) {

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
    if (fingerprint != WriteFingerprints.NONE && !(input.readBoolean() && caller.isNode())) {
      sessionId = KeyIdentity.computeScopedId(caller.name(), sessionId);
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
        confirmedSequence,
        firstSequence,
        count,
        input.getArray(),
        start,
        input.getPosition() - start,
        arrivalNanos,
        deadlineNanos,
        caller);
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

  /** Returns whether the first write is an {@link EncodedTransaction} with an idempotency key. */
  public boolean isTransaction() {
    if (!hasIdempotencyKey() || count == 0) {
      return false;
    }
    int length = Bytes.getVarInt(frame, operationsOffset);
    return length > 0
        && frame[operationsOffset + Bytes.getVarIntLength(length)] == EncodedTransaction.KIND;
  }
}
