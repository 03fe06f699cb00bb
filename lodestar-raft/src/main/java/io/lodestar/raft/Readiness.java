package io.lodestar.raft;

/** The roles that a replica could take. Each level includes the lower ones. */
public enum Readiness {
  /** It is recovering or stopping, or its disk is stalled or out of space. */
  NONE,
  /**
   * It keeps a log, so it can vote. It lacks committed entries, or its state machine cannot serve.
   */
  LOG_ONLY,
  /** It could serve, but its disk is slow or nearly full, or it has many entries to apply. */
  DEGRADED,
  /** It could lead without delaying requests. */
  READY;

  boolean isAtLeast(Readiness level) {
    return compareTo(level) >= 0;
  }
}
