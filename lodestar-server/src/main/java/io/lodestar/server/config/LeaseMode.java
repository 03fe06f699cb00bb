package io.lodestar.server.config;

/**
 * Whether a leader may prove its leadership by a clock instead of a round trip.
 *
 * <p>A lease saves each lookup one round trip between nodes. It is off by default because a leader
 * whose monotonic clock stops, as in a suspended VM, then returns stale rows. Turn it on only where
 * clocks never stop and the round trip matters. See journal/proof-of-leadership.md.
 */
public enum LeaseMode {
  OFF,
  /** A new leader waits until its predecessor's lease has ended, but uses none itself. */
  HONOR,
  /** Requires {@link #HONOR} or this mode on every node. */
  USE
}
