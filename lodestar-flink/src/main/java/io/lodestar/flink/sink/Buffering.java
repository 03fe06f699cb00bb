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
   * checkpoint, but a failure can leave a transient result of a join or an aggregate in the table
   * (journal/flink-sink-buffering.md). Choose it if every key is soon written again.
   */
  RETRACTIONS,
  /** Nothing, and the sink adds no operator. For an input of inserts, upserts and final deletes. */
  NONE
}
