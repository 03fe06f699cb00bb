package io.lodestar.server.history.cut;

/**
 * The state of history's cuts on the controller's leader.
 *
 * @param tableCount the tables that have had transactions
 * @param blockedTableCount those whose last request for a cut has failed
 * @param maxAgeNanos the published cut has every write that is older than this. A new leader counts
 *     from its election.
 */
public record CutStatistics(int tableCount, int blockedTableCount, long maxAgeNanos) {
  public static final CutStatistics EMPTY = new CutStatistics(0, 0, 0);
}
