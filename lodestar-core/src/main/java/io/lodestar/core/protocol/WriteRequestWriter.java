package io.lodestar.core.protocol;

import io.lodestar.core.bytes.ByteWriter;

/**
 * Encodes {@link FrameType#WRITE} frames: the type byte, then any number of <em>request
 * batches</em>. A request batch is consecutive writes of one session to one bucket.
 *
 * <pre>
 * varint timeoutMillis,
 * varlong tag, varlong groupId, varint schemaId, long sessionId, long sessionStamp,
 * varlong fingerprint, [byte isKeyScoped] if that is not 0,
 * varlong confirmedSequence, varlong firstSequence, varint count, count × (varint length, operation)
 * </pre>
 *
 * <p><b>Deadlines.</b> A write that is not evaluated within {@code timeoutMillis} of its arrival
 * gets the result {@link WriteStatus#EXPIRED}. That is logged like any other, so it is definite and
 * leaves no gap. A write with an idempotency key gets {@link Refusal#EXPIRED} instead, which leaves
 * the key unused.
 *
 * <p><b>Sessions.</b> A session belongs to one client and one bucket. The client draws a random
 * {@code sessionId}, takes its wall clock in microseconds as {@code sessionStamp}, and numbers its
 * writes from 0; an atomic batch is one write. The first request batch to commit opens the session.
 * The leader evaluates only the next sequence number, and answers a lower one with its original
 * result.
 *
 * <p>{@code confirmedSequence} is the lowest sequence whose result the client still awaits. The
 * bucket forgets the results below it, and never evaluates a write below it, so a write that passed
 * its deadline leaves no gap.
 *
 * <p>A bucket expires an idle session through its log, and raises its stamp floor to that session's
 * stamp. An unknown session whose stamp is not above the floor gets {@link
 * Refusal#SESSION_EXPIRED}, so its old writes never apply again, whatever the clocks do. A write
 * may move to a new session only if each of its transmissions was refused with no effect. Any other
 * write of that session has an unknown outcome. While a client awaits no result it may advance the
 * stamp, so that the session reopens if it has expired. The bucket keeps the greatest one.
 *
 * <p>A write with an idempotency key is a request batch of its own, with sequence 0. Its {@link
 * KeyIdentity} takes the fields of the session's id and stamp, and its {@code fingerprint} comes
 * from {@link WriteFingerprints}. It gets {@link Refusal#INVALID} if the key is stored with another
 * fingerprint, or if it is unknown and has no time or one too far ahead. An unknown key whose time
 * is not above the bucket's horizon gets {@link Refusal#OUTCOME_UNKNOWN}.
 *
 * <p>Each write gets one result, unless its request batch is refused or its sequence is confirmed
 * first. Both echo {@code tag}, which the server does not interpret.
 */
public final class WriteRequestWriter {
  private WriteRequestWriter() {}

  /**
   * Starts a request batch. {@code count} calls of {@link ByteWriter#writeSizedBytes} must follow.
   */
  public static void writeBatchHeader(
      ByteWriter frame,
      int timeoutMillis,
      long tag,
      long groupId,
      int schemaId,
      long sessionId,
      long sessionStamp,
      long fingerprint,
      boolean isKeyScoped,
      long confirmedSequence,
      long firstSequence,
      int count) {
    frame.writeVarInt(timeoutMillis);
    frame.writeVarLong(tag);
    frame.writeVarLong(groupId);
    frame.writeVarInt(schemaId);
    frame.writeLong(sessionId);
    frame.writeLong(sessionStamp);
    frame.writeVarLong(fingerprint);
    if (fingerprint != WriteFingerprints.NONE) {
      frame.writeBoolean(isKeyScoped);
    }
    frame.writeVarLong(confirmedSequence);
    frame.writeVarLong(firstSequence);
    frame.writeVarInt(count);
  }
}
