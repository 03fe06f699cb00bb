package io.lodestar.core.admin;

/** A node's membership state. Whether its process is running is not part of the metadata. */
public enum NodeState {
  /** Receives replicas. */
  ACTIVE,
  /** Runs history tasks, and never receives replicas. */
  WORKER,
  /** Its replicas are being moved to other nodes. */
  DRAINING,
  /** Left the cluster after all its replicas were moved. */
  REMOVED,
  /** Declared lost by an operator. No replica waits for it or accepts its messages. */
  LOST;

  /** Returns false once the node has left the cluster permanently. */
  public boolean isMember() {
    return this != REMOVED && this != LOST;
  }
}
