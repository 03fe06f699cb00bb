package io.lodestar.server.bucket.transaction;

import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.List;

/** One attempt at a participant's leader, from the arrival of its prepare until its release. */
final class Participation {
  enum Phase {
    /** The prepare or probe waits for its evaluation. */
    QUEUED,
    PREPARING,
    PREPARED,
    /** The commit has arrived, and waits for its evaluation. */
    COMMITTED,
    RESOLVING,
    RESOLVED,
    ENDED
  }

  private static final byte[] NO_WRITE = new byte[0];

  final AttemptId attempt;

  /** The owner is unknown, and 0, if an earlier leader has logged the prepare. */
  final Seniority seniority;

  final long startNanos;
  Phase phase;
  byte[] write;
  long[] tableIds = LongArrays.EMPTY_ARRAY;
  boolean isProbe;
  boolean isPrefetched;
  boolean isInDoubt;
  List<ReservationTable.Intent> intents = List.of();
  long sequence;
  long prepareIndex;
  long cutNumber;
  long offset;
  long voteDigest;
  long nextQueryNanos;

  Participation(
      AttemptId attempt, Seniority seniority, Phase phase, byte[] write, long startNanos) {
    this.attempt = attempt;
    this.seniority = seniority;
    this.phase = phase;
    this.write = write;
    this.startNanos = startNanos;
    nextQueryNanos = startNanos;
  }

  /** Continues the part of an earlier leader. */
  static Participation ofLoggedPart(LoggedPart part, long startNanos) {
    var participation =
        new Participation(
            part.attempt,
            new Seniority(0, 0),
            part.write == null ? Phase.RESOLVED : Phase.PREPARED,
            part.write == null ? NO_WRITE : part.write,
            startNanos);
    participation.sequence = part.sequence;
    participation.prepareIndex = part.prepareIndex;
    participation.cutNumber = part.cutNumber;
    participation.offset = part.offset;
    participation.voteDigest = part.voteDigest;
    return participation;
  }

  boolean holdsRows() {
    return phase == Phase.PREPARING || phase == Phase.PREPARED || phase == Phase.COMMITTED;
  }

  void discardWrite() {
    write = NO_WRITE;
    intents = List.of();
  }
}
