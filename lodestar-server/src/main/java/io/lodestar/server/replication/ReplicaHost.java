package io.lodestar.server.replication;

import io.lodestar.core.runtime.Connection;
import io.lodestar.core.runtime.ConnectionListener;
import io.lodestar.core.runtime.EventLoop;
import io.lodestar.raft.DiskState;
import io.lodestar.raft.Placement;
import io.lodestar.raft.RaftReplica;
import io.lodestar.storage.index.ShardIndex;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongPredicate;

/** The Raft replicas of one shard and its connections to peer shards. Used only on its loop. */
public interface ReplicaHost {
  /**
   * Returns the groups that have a replica, open or not, or a tombstone in the WAL, in ascending
   * order.
   */
  List<Long> listStoredGroups();

  /** Returns the snapshot at the start of a group's stored log, which is empty if it has none. */
  byte[] readStoredLogStart(long groupId);

  /**
   * Opens the stored replica of a group, or creates one. A new replica starts recovering, so this
   * is equally safe for a new group, a new member and a node that has lost its disk.
   *
   * @param stateMachineFactory called once, before this returns, with a replica whose getters and
   *     {@link Replica#getLogStart} already work
   * @return the state machine, whose callbacks start in a later task
   */
  <S extends StateMachine> S openReplica(
      long groupId, Placement placement, Function<Replica, S> stateMachineFactory);

  /**
   * Deletes the replica, open or not, of a group that lives on elsewhere, leaving a tombstone that
   * answers recovering replicas. Waiting reads are refused; the state machine gets no further call.
   */
  void removeReplica(long groupId);

  /** Like {@link #removeReplica}, for a group that no longer exists: it leaves no tombstone. */
  void deleteGroup(long groupId);

  /** Advances the stall clock of {@code index} at each tick, and hands over while it stalls. */
  void monitorIndex(ShardIndex index);

  /** Makes the shard hand over its leaderships while one of {@code loops} runs no tasks. */
  void monitorLoops(List<EventLoop> loops);

  /**
   * Returns the lowest term in which a node may lead a group, or the greatest long. Thread-safe.
   */
  long getMinConfirmedTerm(int leaderId, long groupId);

  /** Returns whether writes wait for a timer of this host's loop, which is set. Thread-safe. */
  boolean isRoundScheduled();

  /**
   * Makes this shard judge its peers' speed, and passes each change of their verdict on it to
   * {@code verdictConsumer}. No round trip below {@code minDelayNanos} is slow.
   */
  void detectSlowPeers(long minDelayNanos, Consumer<Boolean> verdictConsumer);

  /** Returns whether this host leads only what no other replica can, because it is slow. */
  boolean isSlow();

  void setSlow(boolean isSlow);

  /** Returns the listener for an inbound connection whose first frame is {@code PEER_HELLO}. */
  ConnectionListener acceptPeer(Connection connection);

  /**
   * Sets the nodes that an operator has declared lost; the caller persists them. They are fenced,
   * and count for no quorum or recovery round. A group that still has such a voter elects a leader
   * among the others, which removes it and increments the configuration's epoch before {@link
   * StateMachine#onLeadershipGained}. Every surviving member must be told.
   */
  void setLostNodes(Set<Integer> nodeIds);

  /**
   * Reports that the replicas' placements have every change from before this process. Until then, a
   * group's only replica does not lead on an unproven disk.
   */
  void markPlacementsCurrent();

  /** Returns the worst state among the open replicas, or data loss if the WAL showed any. */
  DiskState getDiskState(LongPredicate isGroupMoving);

  /** Returns the worst state that the open replicas would have after {@link #overrideDataLoss}. */
  DiskState getOverriddenDiskState(LongPredicate isGroupMoving);

  /** Runs {@code listener} in its own task whenever peers show that a later disk has run. */
  void setSupersessionListener(Runnable listener);

  /** Calls {@link RaftReplica#markSuperseded} on each replica. */
  void markSuperseded();

  /** Calls {@link RaftReplica#overrideDataLoss} on each replica. */
  void overrideDataLoss();

  /** Calls {@link RaftReplica#confirmDisk} on each replica, and {@code onDurable} after a sync. */
  void confirmDisk(Runnable onDurable);

  /** Returns how often a replica here has become leader, by an election or a handover. */
  long getElectionCount();

  /** Returns the sum of {@link Replica#getBacklogBytes}. */
  long getBacklogBytes();

  /** Returns the typical round trip to the peers, or 0 if there are none. */
  long getRoundTripNanos();

  AdmissionSteps getAdmissionSteps();

  /**
   * Runs {@code task} after this call, once the leaders that are applying entries have each had
   * their turn.
   */
  void runAfterApplying(Runnable task);

  /**
   * Hands over every group that this shard leads, and stops campaigning. Runs {@code onDone} once
   * it leads no group that has another reachable voter, or after a few seconds.
   */
  void handOverLeadership(Runnable onDone);

  /** Closes the connections and stops the timers. The caller closes the WAL. */
  void close();
}
