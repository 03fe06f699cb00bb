package io.lodestar.server.node;

/** How far a server process has come, in order. */
public enum StartupPhase {
  /** It is shutting down, and so has none of the following any more. */
  STOPPING,
  /** It accepts connections. */
  LISTENING,
  /** It has reached the controller, and each of its buckets has a leader. */
  READY,
  /** It exits, because it is no longer a member of its cluster. */
  REMOVED
}
