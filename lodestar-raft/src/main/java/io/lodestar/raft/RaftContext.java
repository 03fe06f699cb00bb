package io.lodestar.raft;

import java.util.Set;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** What a replica needs from its surroundings. No method may call back into the replica. */
public interface RaftContext {
  /** Sends a message, which may be lost, duplicated or reordered. */
  void send(int nodeId, Message message);

  /** Returns false while entries for {@code nodeId} would only accumulate in a send queue. */
  boolean canSendEntries(int nodeId);

  /**
   * Asks {@code nodeId} for {@link RaftReplica#confirmsLeader} in a round that starts after this
   * call. A positive answer goes to {@link RaftReplica#onLeadershipConfirmed}.
   *
   * @param isSpare whether the other nodes that are asked make a quorum. The request may then wait
   *     until one of those is late or declines.
   */
  void requestConfirmation(int nodeId, boolean isSpare);

  /** Returns a number above that of every confirmation round that has started. */
  long getNextRound();

  /** Returns false if {@code nodeId} has stopped answering heartbeats. */
  boolean isReachable(int nodeId);

  /** Returns true if the node answers heartbeats much later than others do. */
  boolean isSlow(int nodeId);

  /** Returns about how many groups {@code nodeId} leads. */
  default int estimateLeaderCount(int nodeId) {
    return 0;
  }

  /** Returns true if the node has answered nothing for an election timeout. */
  boolean isSilent(int nodeId);

  /** Returns true if the current heartbeats of {@code nodeId} say that it leads in {@code term}. */
  boolean isLeaderAlive(int nodeId, long term);

  /** Returns the nodes that an operator has declared lost. */
  Set<Integer> getLostNodes();

  /** Returns whether the placement is known to have every change from before this process. */
  boolean isPlacementCurrent();

  /** Returns false while the state machine cannot serve requests, as during an index rebuild. */
  boolean canServe();

  /** Returns true while the state machine would delay writes if this replica became the leader. */
  default boolean wouldDelayWrites() {
    return false;
  }

  /**
   * Returns false while the node or its disk is slow, or the disk is nearly full. Another replica
   * should then lead.
   */
  boolean isDiskHealthy();

  /** Returns true while the log's remaining space is needed to compact it. */
  boolean isOutOfSpace();

  /** Returns whether the log can take {@code byteCount} more bytes although it is out of space. */
  boolean hasReserveFor(int byteCount);

  /** Returns whether {@code command} is the one with which the state machine enters an epoch. */
  default boolean startsEpoch(byte[] command) {
    return false;
  }

  /** Returns false while this node is stopping or its disk is stalled. */
  boolean canLead();

  /**
   * Returns a snapshot from the log start to the applied index, or null for the log start's. It
   * goes to a follower that is empty or behind the log start.
   */
  @Nullable Snapshot createSnapshot();

  /**
   * Returns the snapshot {@code stored} at the log start, with all that it leaves on this disk, or
   * null while that is being read. The follower then asks again.
   */
  default byte @Nullable [] exportSnapshot(byte[] stored) {
    return stored;
  }

  /** Reports that peers know a later disk of this node, so its other replicas may be old too. */
  default void onSuperseded() {}

  RandomGenerator getRandom();
}
