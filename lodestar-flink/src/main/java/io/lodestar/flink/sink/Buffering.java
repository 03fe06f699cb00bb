package io.lodestar.flink.sink;

/** Which changes a sink holds in Flink's keyed state before it writes them. */
public enum Buffering {
  /** The least buffering with which the operators before the sink give a correct table. */
  AUTO,
  /**
   * Retractions, and then every change until a checkpoint that contains it is complete. A replay
   * after a failure then cannot contradict what was written.
   */
  CHECKPOINTS,
  /**
   * Only retractions, until no new value can follow. Results appear without waiting for a
   * checkpoint. It is refused for updates that pass a shuffle, because a failure could leave a
   * transient row.
   */
  RETRACTIONS,
  /**
   * Nothing, and the sink adds no operator. For inserts, and for upserts and final deletes that
   * pass no shuffle.
   */
  NONE
}
