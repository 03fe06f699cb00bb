package io.lodestar.server.bucket;

/** Fills indexes that have fallen behind their logs, from the hot log, cold history or a peer. */
public interface IndexRecovery {
  /**
   * Starts to fill {@code target}, and goes on until {@link IndexTarget#isActive} is false. Called
   * on the shard's loop, in a task of its own.
   */
  void startRecovery(IndexTarget target);
}
