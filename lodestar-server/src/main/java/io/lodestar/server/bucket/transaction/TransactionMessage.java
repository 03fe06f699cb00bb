package io.lodestar.server.bucket.transaction;

import io.lodestar.core.protocol.WriteStatus;

/**
 * A message between the leaders of an attempt's coordinator and of one participant. Any of them may
 * be lost, delayed or repeated.
 */
public sealed interface TransactionMessage {
  AttemptId attempt();

  /** Returns the participant's bucket. */
  long groupId();

  long getSourceGroupId();

  long getTargetGroupId();

  /** From the coordinator to the participant. */
  sealed interface Command extends TransactionMessage {
    @Override
    default long getSourceGroupId() {
      return attempt().groupId();
    }

    @Override
    default long getTargetGroupId() {
      return groupId();
    }
  }

  /** From the participant to the coordinator. */
  sealed interface Report extends TransactionMessage {
    @Override
    default long getSourceGroupId() {
      return groupId();
    }

    @Override
    default long getTargetGroupId() {
      return attempt().groupId();
    }
  }

  /**
   * Asks for a vote. A probe gets the same answers and renews claims, but reserves nothing.
   *
   * @param tableIds all tables of the transaction if it has more than two, else none
   */
  @SuppressWarnings("ArrayRecordComponent")
  record Prepare(
      AttemptId attempt,
      long groupId,
      boolean isProbe,
      Seniority seniority,
      int schemaId,
      byte[] write,
      long[] tableIds)
      implements Command {}

  /** Applies the prepare at {@code prepareIndex}, and no later copy of it. */
  record Commit(AttemptId attempt, long groupId, long prepareIndex, long cutNumber, long voteDigest)
      implements Command {}

  /**
   * The coordinator has no decision for the attempt and never will: it has aborted or completed.
   *
   * @param endedOwnerId the owner whose claims end too, or 0
   */
  record Release(AttemptId attempt, long groupId, long endedOwnerId) implements Command {}

  /** The coordinator has no decision, but a declared loss may have removed one. */
  record InDoubt(AttemptId attempt, long groupId) implements Command {}

  /** The prepare is committed in the participant's log, or a probe has found no conflict. */
  record Vote(AttemptId attempt, long groupId, long prepareIndex, long cutNumber)
      implements Report {}

  /**
   * The participant cannot prepare now.
   *
   * @param rank how many older claims are ahead, or {@link #STALLED}
   */
  record Conflict(AttemptId attempt, long groupId, int rank) implements Report {
    /** From this rank on, the transaction has no claim on the row to renew. */
    public static final int UNCLAIMED = 32;

    /** The wait may be long, so the transaction must not keep claims in other buckets. */
    public static final int STALLED = 1000;
  }

  /** The operation at {@code operationIndex} of the part ends the transaction. */
  record Veto(AttemptId attempt, long groupId, WriteStatus status, int operationIndex, String error)
      implements Report {}

  /** The part's changes are committed from {@code offset} on, unless that is {@link #LOST}. */
  record Resolved(AttemptId attempt, long groupId, long offset) implements Report {
    /** A declared loss or a drop has removed the prepare. */
    public static final long LOST = -1;
  }

  /** Answers a repeated command on which the participant is still working. */
  record Pending(AttemptId attempt, long groupId) implements Report {}

  /** The participant has waited long for a commit or a release. */
  record Query(AttemptId attempt, long groupId) implements Report {}
}
