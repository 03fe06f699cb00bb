package io.lodestar.raft;

import java.util.List;

/**
 * What a replica can contribute to its group after a loss of nodes.
 *
 * @param mayLackEntries whether the disk has lost data, or is unproven and may be an older copy
 * @param committed the newest configuration known to be committed
 * @param latest the newest configuration in the log, which has no voters if the log is empty
 */
public record RaftLogSummary(
    long lastTerm,
    long lastIndex,
    boolean mayLackEntries,
    boolean hasLeader,
    Configuration committed,
    Configuration latest) {
  /** The summary of a replica that its node has not opened. */
  public static final RaftLogSummary EMPTY =
      new RaftLogSummary(0, 0, false, false, Configuration.UNKNOWN, Configuration.UNKNOWN);

  /** Returns the sets of voters of which a majority may have committed an entry. */
  public List<List<Integer>> listVoterSets() {
    return List.of(committed.voters(), latest.voters());
  }
}
