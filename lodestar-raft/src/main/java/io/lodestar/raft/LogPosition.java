package io.lodestar.raft;

/** The term and index of a log's last entry, ordered by how up to date the log is. */
public record LogPosition(long term, long index) {
  public static final LogPosition EMPTY = new LogPosition(0, 0);

  public boolean isAtLeast(LogPosition other) {
    return term != other.term ? term > other.term : index >= other.index;
  }
}
