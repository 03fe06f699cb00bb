package io.lodestar.raft;

/**
 * Chooses the numbers of new epochs. A saved position names its epoch by number, so none may be
 * used twice, even by a replica whose log has missed earlier epochs. Each epoch needs another lost
 * node, so the count of lost nodes bounds the numbers that were used, apart from those of {@link
 * RaftReplica#requestEpoch}. The driver requests another epoch if history knows the chosen number.
 */
final class EpochNumbers {
  private static final int NUMBERS_PER_LOG = 10_000;

  private EpochNumbers() {}

  /**
   * Returns a number above the unknown term and epoch of a lost log, and of every earlier
   * replacement.
   */
  static int chooseForNewLog(int lostNodeCount) {
    return NUMBERS_PER_LOG * lostNodeCount;
  }

  /** Returns the successor of {@code epoch}, the last one in a log that may lack later epochs. */
  static int chooseForIncompleteLog(int epoch, int lostNodeCount) {
    return Math.max(epoch + 1, epoch - epoch % NUMBERS_PER_LOG + lostNodeCount);
  }
}
