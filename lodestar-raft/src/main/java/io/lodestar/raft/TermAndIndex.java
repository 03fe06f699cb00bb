package io.lodestar.raft;

/** The term and index of a log's last entry, ordered by how up to date the log is. */
public record TermAndIndex(long term, long index) {
  public static final TermAndIndex EMPTY = new TermAndIndex(0, 0);

  public boolean isAtLeast(TermAndIndex other) {
    return term != other.term ? term > other.term : index >= other.index;
  }
}
