package io.lodestar.server.bucket;

import io.lodestar.core.change.ChangeBatch;

/** Observes the replicas of one shard, on its loop. */
public interface ChangelogListener {
  /** Called for each replica that opens, and for those already open when the listener is added. */
  default void onOpen(Changelog changelog) {}

  /**
   * Called for each committed entry that has changes, on leaders and followers. Batches are in
   * offset order, and contiguous unless a follower's log was reset. The listener may retain them.
   */
  default void onChanges(Changelog changelog, ChangeBatch batch) {}

  /** Called for each committed configuration in which this replica is a learner. */
  default void onLearnerCommitted(Changelog changelog) {}

  /** Called after {@link Changelog#isLeader} changed. */
  default void onLeadershipChange(Changelog changelog) {}

  /** Called after each comparison that leaves {@link Changelog#isBlockedByHistory} true. */
  default void onHistoryConflict(Changelog changelog) {}

  /** Called after {@link Changelog#isDropped} became true, possibly before {@link #onOpen}. */
  default void onDrop(Changelog changelog) {}

  /** Called when the replica is deleted or moved away, or the shard stops. */
  default void onClose(Changelog changelog) {}
}
