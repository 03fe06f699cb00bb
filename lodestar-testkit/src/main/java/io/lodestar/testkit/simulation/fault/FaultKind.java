package io.lodestar.testkit.simulation.fault;

/** The faults that a {@link FaultSchedule} can inject. */
public enum FaultKind {
  KILL,
  GRACEFUL_STOP,
  PAUSE,
  POWER_LOSS,
  CLUSTER_POWER_LOSS,
  /** A kill or power loss between two operations of one disk task, such as a write and its sync. */
  CRASH_DURING_DISK_TASK,
  ISOLATION,
  /** Isolation from the other nodes, while clients still reach the node. */
  NODE_PARTITION,
  ONE_WAY_PARTITION,
  CLIENT_PARTITION,
  CONNECTION_RESET,
  PACKET_LOSS,
  CLOCK_JUMP,
  SLOW_DISK,
  FAILED_SYNC,
  FULL_DISK,
  WIPED_DISK,
  RESTORED_DISK,
  /** A flipped bit in, or the truncation of, a WAL or index file. */
  DAMAGED_FILE,
  /** The same while the node runs, so that it may read the damage at any time. */
  SILENT_CORRUPTION,
  BLOB_ERRORS,
  BLOB_OUTAGE,
  DRAIN,
  NEW_NODE,
  LOST_NODE,
  LEADERSHIP_TRANSFER,
  NEW_COLUMN,
  /** The creation of another table, which is dropped again half of the time. */
  NEW_TABLE,
  /** One direction of some of a node's connections delivers nothing for a while. */
  STALLED_CONNECTION,
  /** The same permanently and without a reset, as when a firewall forgets a connection. */
  DEAD_CONNECTION,
  CLIENT_PAUSE,
  /** A shard or a network thread stops, while the rest of its node runs. */
  LOOP_PAUSE
}
