package io.lodestar.raft;

import java.util.List;

/** A message between two replicas of one group. */
public sealed interface Message {
  /** Returns the sender's term. */
  long term();

  /** Carries the entries after {@code previousIndex}; without entries it is a probe. */
  record Append(
      long term, long previousIndex, long previousTerm, long commitIndex, List<Entry> entries)
      implements Message {}

  /**
   * Reports a follower's progress.
   *
   * @param verifiedIndex the end of the prefix that equals the leader's log
   * @param durableIndex the end of the fsynced part of that prefix
   */
  record AppendAccepted(
      long term, long verifiedIndex, long durableIndex, long commitIndex, Readiness readiness)
      implements Message {}

  /** Reports a mismatch at {@code previousIndex}. No entry after {@code hint} can match. */
  record AppendRejected(long term, long previousIndex, TermAndIndex hint) implements Message {}

  /** Resets a follower that needs entries which the leader has discarded. */
  record InstallSnapshot(long term, LogStart start) implements Message {}

  /** Asks for a vote in {@code term}, or for a pre-vote for the term after it. */
  record VoteRequest(long term, boolean preVote, TermAndIndex logEnd) implements Message {}

  /**
   * Answers the {@link VoteRequest} of {@code requestTerm}.
   *
   * @param intact true if the candidate's log covers every entry that this voter helped to commit
   * @param dropped whether the voter knows that the group is being deleted. The host sets and reads
   *     it.
   * @param awaitsHistory see {@link HardState#awaitsHistory}
   */
  record VoteResponse(
      long term,
      long requestTerm,
      boolean preVote,
      boolean granted,
      boolean intact,
      boolean dropped,
      boolean awaitsHistory)
      implements Message {
    /** Creates a refusal, or the answer to a pre-vote. */
    public VoteResponse(long term, long requestTerm, boolean preVote, boolean granted) {
      this(term, requestTerm, preVote, granted, false, false, false);
    }

    public VoteResponse withDrop() {
      return new VoteResponse(
          term, requestTerm, preVote, granted, intact, /* dropped= */ true, awaitsHistory);
    }
  }

  /**
   * Tells the target of a handover to campaign without a pre-vote, if it has {@code minReadiness}.
   */
  record TimeoutNow(long term, Readiness minReadiness) implements Message {}

  /**
   * Asks what a recovering replica may have forgotten.
   *
   * @param firstRound true if the sender has completed no round since it started
   * @param incarnation the sender's new incarnation, which it has fsynced, or 0
   */
  record RecoveryRequest(long term, long nonce, boolean firstRound, long incarnation)
      implements Message {}

  /**
   * Answers a {@link RecoveryRequest} with fsynced state.
   *
   * @param dataLost see {@link HardState#dataLost}
   * @param committed the newest configuration known to be committed
   * @param latest the newest configuration in the log
   * @param lostNodes the nodes that the sender knows to be declared lost
   * @param recreatedVersion the version of the sender's placement if its replica has lost or
   *     deleted a log and is still recovering, so that it may have forgotten configurations; else 0
   * @param knowsIncarnations true if {@code incarnations} has all that have taken part in the group
   * @param mayBeBackup true if the sender's disk is unproven, or awaits the comparison with history
   */
  record RecoveryResponse(
      long term,
      long nonce,
      TermAndIndex logEnd,
      boolean dataLost,
      Configuration committed,
      Configuration latest,
      List<Integer> lostNodes,
      long recreatedVersion,
      Incarnations incarnations,
      boolean knowsIncarnations,
      boolean mayBeBackup)
      implements Message {}
}
