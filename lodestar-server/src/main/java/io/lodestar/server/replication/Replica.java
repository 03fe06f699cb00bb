package io.lodestar.server.replication;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.lodestar.core.trace.RequestTrace;
import io.lodestar.raft.Configuration;
import io.lodestar.raft.Placement;
import io.lodestar.raft.RaftLogSummary;
import io.lodestar.raft.RaftReplica;
import io.lodestar.raft.ReadListener;
import io.lodestar.raft.Snapshot;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * This node's replica of one Raft group, used only on the shard's loop. No method calls the {@link
 * StateMachine} or a callback before it returns.
 */
public interface Replica {
  /** Reserves space for the headers within a WAL entry and a frame. */
  int MAX_COMMAND_BYTES = 30 << 20;

  /** The limit on a snapshot for a follower, which must fit into a connection's send queue. */
  int MAX_SNAPSHOT_BYTES = 240 << 20;

  /** Leaves space for what {@link StateMachine#exportSnapshot} adds. */
  int MAX_STORED_SNAPSHOT_BYTES = 200 << 20;

  /** A proposed payload and its index. */
  record Command(long index, byte[] payload) {}

  /** The commands in a range of the log that ends just before {@code nextIndex}. */
  record CommandBatch(List<Command> commands, long nextIndex) {}

  long getGroupId();

  PublishedReplica getPublished();

  /** Returns the id of the node that hosts this replica. */
  int getNodeId();

  /** Returns true between {@link StateMachine#onLeadershipGained} and its loss. */
  boolean isLeader();

  /**
   * Returns whether this replica has won an election, and its log holds no uncommitted new epoch.
   * It may not serve yet.
   */
  boolean isElectedInCommittedEpoch();

  /** Returns the last known leader, or {@code NodeInfo.NO_NODE}. */
  int getLeaderId();

  long getTerm();

  /**
   * Returns the term of which {@link #isLeader} holds, or 0. Until the shard's next cycle, {@link
   * #getTerm} of a deposed leader is already its successor's.
   */
  long getServingTerm();

  /** Appends {@code payload} and returns its index. Requires {@link #isLeader}. */
  long propose(byte[] payload);

  /** Ends the stages of {@code trace} up to the commit of the entry that was proposed last. */
  void traceLastProposal(RequestTrace trace);

  /** Asks for a call of {@link StateMachine#sealEntry}: at once if few groups are busy. */
  void requestSeal();

  /** Returns the bytes that this leader has proposed and not yet applied, for backpressure. */
  long getBacklogBytes();

  /** Returns an upper bound on the length of the entries in the log. */
  int getMaxEntryBytes();

  /**
   * Proves with a majority, after this call, that this replica leads (ReadIndex), and waits until
   * everything that was committed before this call is applied. A replica that has been elected but
   * has not yet applied its term's first entry holds the callback until it has.
   */
  void confirmLeadership(ReadListener callback);

  /** Returns the index of the last applied entry, counting those that Raft itself appended. */
  long getAppliedIndex();

  long getCommitIndex();

  /** See {@link RaftReplica#getIntactCommitIndex}. */
  long getIntactCommitIndex();

  long getLastIndex();

  /** Returns the index of {@link #getLogStart}; the log holds the entries after it. */
  long getLogStartIndex();

  /** Returns the snapshot that replaces the discarded prefix of the log. */
  Snapshot getLogStart();

  /**
   * Reads the entries from {@code fromIndex} to {@code toIndex} inclusive, stopping early after
   * about {@code maxBytes} but not before the first entry. The callback gets null if {@code
   * fromIndex} is no longer in the log.
   */
  void readEntries(
      long fromIndex, long toIndex, int maxBytes, Consumer<@Nullable CommandBatch> callback);

  /**
   * Discards the entries up to {@code index}, which must be applied, and stores {@code
   * snapshotPayload} in their place. Does nothing if the log already starts at or after it.
   *
   * @return false if the log stays because the payload exceeds {@link #MAX_STORED_SNAPSHOT_BYTES},
   *     or because the disk is too full for a snapshot of the controller
   */
  @CanIgnoreReturnValue
  boolean compactLog(long index, byte[] snapshotPayload);

  /**
   * Returns the highest index that compaction can discard without forcing a reachable follower to
   * install a snapshot.
   */
  long getReplicatedIndex();

  /** Returns whether this replica leads, and cannot reach one of its followers. */
  boolean hasUnreachableFollower();

  /** Reports that {@link StateMachine#canApply} or {@link StateMachine#isReady} has changed. */
  void onStateMachineChanged();

  /** Returns the newest configuration that this replica knows to be committed. */
  Configuration getCommittedConfiguration();

  /**
   * Sets the voters that the group should have. Call it on every replica; whichever leads acts on
   * it. The move is complete when the leader's {@link #getCommittedConfiguration} {@linkplain
   * Configuration#matches matches} it, and only then may a former member's replica be removed.
   */
  void setPlacement(Placement placement);

  /**
   * Starts to hand over leadership to {@code nodeId}. Proposals are still accepted meanwhile.
   * Returns false if this replica does not lead or that node is not a reachable, ready voter.
   */
  boolean transferLeadership(int nodeId);

  /** Returns true if this replica leads and {@code nodeId} is a reachable, ready voter. */
  boolean canTransferLeadership(int nodeId);

  /**
   * Returns how many groups a member's node leads, if all its shards lead as many as the one with
   * this group; 0 if that is unknown.
   */
  int estimateLeaderCount(int nodeId);

  /**
   * Returns the reachable voters whose state machines can serve; none unless this replica leads.
   */
  List<Integer> listServableVoters();

  /** Returns whether this replica is a voter of its committed configuration. */
  boolean isVoter();

  /**
   * Reports, in the task that opened this replica, that its node provably never had one of this
   * group. Such a replica has forgotten nothing, so it does not wait for members that are down.
   */
  void markFirstIncarnation();

  /** Like {@link #markFirstIncarnation}, once an operator has confirmed the disk. */
  void markUnprovenFirstIncarnation();

  /** Reports, in the task that created this replica, that its empty log is no sign of data loss. */
  void clearKnownDataLoss();

  /** See {@link RaftReplica#setSurvivors}. */
  void setSurvivors(List<Integer> nodeIds);

  /** Returns true while a member has been declared lost and the epoch has yet to grow. */
  boolean hasLostMember();

  /** See {@link RaftReplica#requestEpoch}. */
  void requestEpoch(int minEpoch);

  /** Returns true while this replica's disk is not proven current. */
  boolean isRecovering();

  /** Returns true while this replica is recovering, or is not known to have the committed log. */
  boolean isCatchingUp();

  /**
   * Returns whether this replica follows a live leader, and has applied what that had committed
   * about a second ago. It measures between calls, which must therefore be frequent.
   */
  boolean isCurrentFollower();

  RaftLogSummary summarizeLog();

  /** See {@link RaftReplica#startNewLog}. */
  void startNewLog(long placementVersion);

  /** See {@link RaftReplica#awaitsHistory}. */
  boolean awaitsHistory();

  /** See {@link RaftReplica#markComparedWithHistory}. */
  void markComparedWithHistory();

  /** Returns true if this is the group's only replica, and it is known to have lost data. */
  boolean hasLostOnlyCopy();

  /**
   * Returns the nodes whose answers this recovering replica lacks before it may take part. If one
   * of them is gone permanently and the group has no leader, it must be declared lost.
   */
  List<Integer> listAwaitedNodes();
}
