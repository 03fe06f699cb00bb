package io.lodestar.raft;

/** What replaces the discarded prefix of a log, which ended with an entry of {@code term}. */
public record LogStart(long term, Configuration configuration, Snapshot snapshot) {}
