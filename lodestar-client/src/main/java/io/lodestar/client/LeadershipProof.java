package io.lodestar.client;

/**
 * How a leader learns that it still leads before it answers a client's key lookup. Lookups are
 * linearizable either way: the leader checks the proof, and no clock is trusted.
 */
public enum LeadershipProof {
  /** The leader asks a follower once the lookup has arrived, so a lookup takes four hops. */
  READ_INDEX,

  /**
   * The client asks a follower to confirm the leader while the lookup is on its way. This saves one
   * hop between nodes. It is off by default because it costs more packets; turn it on if nodes are
   * in different zones. See journal/proof-of-leadership.md.
   */
  THREE_HOP
}
