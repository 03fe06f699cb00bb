package io.lodestar.server.audit;

import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The progress and the results of one replica's continuous audit. Times are cluster times.
 *
 * @param createdMicros when the auditor first saw the replica
 * @param agreement the last comparison that found no difference
 * @param pending the checksum of the index, until it is compared with history
 * @param isDifferent whether a difference was found after {@code agreement}
 */
record ReplicaAudit(
    UUID tableUuid,
    long createdMicros,
    @Nullable Agreement agreement,
    @Nullable IndexChecksum pending,
    boolean isDifferent) {

  /**
   * The index after the changes below {@code endOffset}, which it had at {@code timeMicros}. The
   * checksum omits the columns that were dropped up to {@code dropVersion}.
   */
  record IndexChecksum(
      int epoch, long endOffset, long timeMicros, Checksum checksum, int dropVersion) {}

  /**
   * An index that was equal to history, so its checksum is that of history too.
   *
   * @param generation counts the reads of the bucket's base, by any replica, up to the one from
   *     which the checksum of history was derived
   */
  record Agreement(IndexChecksum index, long generation) {}

  /** Returns the time of the last agreement or, without one, {@link #createdMicros}. */
  long getReferenceMicros() {
    return agreement == null ? createdMicros : agreement.index().timeMicros();
  }

  /** A reference time after {@code nowMicros} is from a wrong clock, and counts as old too. */
  long getAgeMicros(long nowMicros) {
    return Math.abs(nowMicros - getReferenceMicros());
  }

  ReplicaAudit withPending(@Nullable IndexChecksum newPending) {
    return new ReplicaAudit(tableUuid, createdMicros, agreement, newPending, isDifferent);
  }

  ReplicaAudit withAgreement(Agreement newAgreement) {
    return new ReplicaAudit(tableUuid, createdMicros, newAgreement, null, false);
  }

  ReplicaAudit withDifference() {
    return new ReplicaAudit(tableUuid, createdMicros, agreement, null, true);
  }
}
