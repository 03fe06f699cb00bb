package io.lodestar.client;

/**
 * How a leader learns that it still leads before it answers a client's key lookup. Lookups are
 * linearizable either way: the leader checks the proof, and no clock is trusted.
 */
public enum LeadershipProof {
  /**
   * The leader asks a follower once the lookup has arrived, so a lookup takes four hops. Many
   * lookups share that question, which saves up to a quarter of the packets of single lookups. It
   * is off by default because it adds 30 to 65% to the median latency. Choose it if packets are the
   * bottleneck. See journal/proof-of-leadership.md.
   */
  READ_INDEX,

  /**
   * The default. The client asks a follower to confirm the leader while the lookup is on its way.
   * If that confirmation is late, the leader uses {@link #READ_INDEX}.
   */
  THREE_HOP
}
