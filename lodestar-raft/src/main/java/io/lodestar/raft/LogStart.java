package io.lodestar.raft;

/** What replaces the discarded prefix of a log, which ended with an entry of {@code term}. */
public record LogStart(long term, Configuration configuration, Snapshot snapshot) {
  /** Returns the start of a log that has no entries yet. */
  static LogStart createInitial(Configuration configuration) {
    return new LogStart(0, configuration, new Snapshot(0, new byte[0]));
  }
}
