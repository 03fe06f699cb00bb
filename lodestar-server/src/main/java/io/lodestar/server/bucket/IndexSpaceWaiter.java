package io.lodestar.server.bucket;

import io.lodestar.server.replication.Replica;
import io.lodestar.storage.index.ShardIndex;

/** Holds a replica back while its shard's index is full, and wakes it when that has ended. */
final class IndexSpaceWaiter {
  private final ShardIndex index;
  private final Replica replica;
  private boolean isWaiting;

  IndexSpaceWaiter(ShardIndex index, Replica replica) {
    this.index = index;
    this.replica = replica;
  }

  /** Returns whether the index is full, and if so tells the replica when that has ended. */
  boolean checkIndexFull() {
    if (!index.isFull()) {
      return false;
    }
    if (!isWaiting) {
      isWaiting = true;
      index.whenNotFull(
          () -> {
            isWaiting = false;
            replica.onStateMachineChanged();
          });
    }
    return true;
  }
}
