package io.lodestar.raft;

import static com.google.common.base.Preconditions.checkArgument;

/**
 * What a replica must remember besides its log.
 *
 * @param votedFor the node voted for in {@code term}, {@link #NO_VOTE} or {@link #UNKNOWN_VOTE}
 * @param recovering true while the disk may lack something that the replica once acknowledged
 * @param dataLost true while a recovering replica is known to lack what it may have acknowledged
 * @param unproven true if the replica is recovering only because its disk could not be proven
 * @param commitIndex a lower bound, stored from the append of a configuration until its commit
 * @param awaitsHistory true if a majority recovered from disks that may all be backups, and this
 *     log has not been compared with history since
 */
public record HardState(
    long term,
    int votedFor,
    boolean recovering,
    boolean dataLost,
    boolean unproven,
    long commitIndex,
    Incarnations incarnations,
    boolean awaitsHistory) {
  public static final int NO_VOTE = 0;

  /** A vote that may have been cast and forgotten. */
  public static final int UNKNOWN_VOTE = -1;

  /** The state of a new replica, which cannot tell whether it replaces a lost one. */
  public static final HardState INITIAL = new HardState(0, NO_VOTE, true, true, false, 0);

  public HardState {
    checkArgument(
        recovering ? !(dataLost && unproven) : !(dataLost || unproven),
        "recovering=%s, dataLost=%s and unproven=%s contradict each other",
        recovering,
        dataLost,
        unproven);
  }

  /** Creates the state of a replica whose group has never recovered. */
  public HardState(
      long term,
      int votedFor,
      boolean recovering,
      boolean dataLost,
      boolean unproven,
      long commitIndex) {
    this(term, votedFor, recovering, dataLost, unproven, commitIndex, Incarnations.NONE, false);
  }

  /** Returns whether the term has not fallen, and no vote in the same term has changed. */
  boolean canFollow(HardState previous) {
    return term == previous.term
        ? previous.votedFor == NO_VOTE || votedFor == previous.votedFor || votedFor == UNKNOWN_VOTE
        : term > previous.term;
  }

  /** Returns this state for a disk that is not proven current, or known not to be. */
  public HardState markRecovering(boolean knownLoss) {
    boolean isOnlyUnproven = !knownLoss && (unproven || !recovering);
    return new HardState(
        term,
        votedFor,
        true,
        dataLost || knownLoss,
        isOnlyUnproven,
        commitIndex,
        incarnations,
        awaitsHistory);
  }
}
