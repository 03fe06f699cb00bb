package io.lodestar.raft;

/**
 * What a replica must remember besides its log.
 *
 * @param votedFor the node voted for in {@code term}, {@link #NO_VOTE} or {@link #SPENT_VOTE}
 * @param recovering true while the disk may lack something that the replica once acknowledged
 * @param dataLost true while a recovering replica is known to lack what it may have acknowledged
 * @param commitIndex a lower bound, stored when a configuration commits
 */
public record HardState(
    long term, int votedFor, boolean recovering, boolean dataLost, long commitIndex) {
  public static final int NO_VOTE = 0;

  /** A vote that may have been cast and forgotten. */
  public static final int SPENT_VOTE = -1;

  /** The state of a new replica, which cannot tell whether it replaces a lost one. */
  public static final HardState INITIAL = new HardState(0, NO_VOTE, true, true, 0);

  /** Returns this state for a disk that is not proven current, or known not to be. */
  public HardState markRecovering(boolean knownLoss) {
    return new HardState(term, votedFor, true, dataLost || knownLoss, commitIndex);
  }
}
