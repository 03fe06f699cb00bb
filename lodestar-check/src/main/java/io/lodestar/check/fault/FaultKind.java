package io.lodestar.check.fault;

/** The faults. Each is undone before the next starts. */
public enum FaultKind {
  KILL,
  STOP,
  PAUSE,
  /** No traffic to or from other nodes; clients still reach the node. */
  ISOLATE,
  /** Two nodes reach only each other and the clients. */
  ISOLATE_PAIR,
  /** One direction of one link, between nodes or with the clients. */
  BLOCK_ONE_WAY,
  /** A paused node resumes while it is isolated, and gets the requests that waited. */
  PAUSE_AND_ISOLATE,
  /** A kill that also deletes the witnesses. */
  REBOOT,
  KILL_MAJORITY,
  KILL_ALL,
  /** All nodes reboot, and again during their recovery. */
  REBOOT_ALL,
  WIPE_DISK,
  RESTORE_DISK,
  /** A node with an old disk and a node that missed the same writes run without the third. */
  RESTORE_BESIDE_STALE_NODE,
  /** A bit is flipped in a WAL or index file, or the file is shortened. */
  DAMAGE_FILE,
  /** Replicas move off a node while another is killed. It needs more than three nodes. */
  DRAIN,
  STOP_BLOB_STORE,
  /** Each link between two nodes in turn, until history has caught up. */
  CUT_NODE_LINKS,
  /** The link from each node to the controller's current leader, likewise. */
  CUT_CONTROLLER_LINKS,
  /** The link from each node to the blob store, likewise. */
  CUT_BLOB_LINKS,
  /** A minority of wall clocks is weeks ahead or behind, sometimes across a restart. */
  SHIFT_CLOCKS,
  /** All wall clocks are weeks ahead, then behind. It comes last, since times are then refused. */
  SHIFT_ALL_CLOCKS,
  /** One node is down, the others reboot, and must serve after {@code node confirm-disk}. */
  CONFIRM_DISK,
  /** The same, but the node is declared lost, which starts epochs, and replaced. Once per run. */
  LOSE_NODE
}
