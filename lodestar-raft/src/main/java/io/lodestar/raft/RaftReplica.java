package io.lodestar.raft;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import io.lodestar.core.metadata.NodeInfo;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * One replica of one Raft group, as its driver sees it. {@link Roles} handles its messages and
 * timeouts. It sends no heartbeats: the driver tracks liveness for all groups at once.
 *
 * <p>After any call the driver must, sooner or later:
 *
 * <ul>
 *   <li>call {@link #flush} if {@link #needsFlush};
 *   <li>sync the log between {@link #beginSync} and {@link #completeSync} if {@link #needsSync};
 *   <li>install {@link #takeSnapshot}, apply up to {@link #getApplicableIndex} and call {@link
 *       #deliverReads};
 *   <li>call {@link #tick} at regular intervals until it returns false, if {@link #needsTicks}.
 * </ul>
 */
public final class RaftReplica {
  private final ReplicaState state;
  private final Recovery recovery;
  private final Follower follower;
  private final ReadIndexQueue reads;
  private final Roles roles;
  private final BiConsumer<Integer, Message> syncedMessageSender;
  private final boolean wasEmptyAtOpen;

  /** False if the replica started without a log, or with one that ends before its state machine. */
  private boolean hadCompleteLog;

  /**
   * Loads a replica from {@code log}, which must be durable. It is passive until {@link #start}.
   */
  public RaftReplica(
      int selfId,
      long groupId,
      Placement placement,
      RaftOptions options,
      RaftLog log,
      RaftContext context) {
    if (placement.bootstrap()
        && log.getLastIndex() == 0
        && log.getStart().configuration().voters().isEmpty()) {
      HardState stored = log.getHardState();
      log.setHardState(
          new HardState(
              stored.term(),
              stored.votedFor(),
              true,
              false,
              false,
              0,
              stored.incarnations(),
              stored.awaitsHistory()));
      var initial =
          new Configuration(0, 0, placement.voters(), List.of(), placement.version(), 0, 0);
      log.reset(LogStart.createInitial(initial));
    }
    wasEmptyAtOpen = log.getLastIndex() == 0;
    state = new ReplicaState(selfId, groupId, placement, options, log, context);
    recovery = new Recovery(state);
    follower = new Follower(state);
    reads = new ReadIndexQueue(state);
    roles = new Roles(state, recovery, follower, reads);
    syncedMessageSender = roles::sendSyncedMessage;
  }

  /** Starts the replica, whose state machine reflects the entries up to {@code appliedIndex}. */
  public void start(long appliedIndex) {
    hadCompleteLog = !wasEmptyAtOpen && appliedIndex <= state.log.getLastIndex();
    if (state.unproven && appliedIndex > state.log.getLastIndex()) {
      // The state machine never overtakes the disk, so this log is an old one.
      state.unproven = false;
      state.dataLost = true;
      state.saveHardState();
    }
    if (appliedIndex < state.log.getStartIndex() || appliedIndex > state.log.getLastIndex()) {
      state.requireSnapshot();
    } else {
      state.appliedIndex = appliedIndex;
      if (!state.recovering) {
        state.advanceCommitIndex(appliedIndex);
      }
    }
    roles.start();
  }

  /**
   * Reports, right after {@link #start}, that this node provably never had a replica of the group.
   * The replica then waits only one election timeout for members that do not answer.
   */
  public void markFirstIncarnation() {
    recovery.markFirstIncarnation();
  }

  /** Like {@link #markFirstIncarnation}, but the proof holds only after {@link #confirmDisk}. */
  public void markUnprovenFirstIncarnation() {
    if (state.recovering) {
      state.unproven = true;
      clearKnownDataLoss();
    }
  }

  /**
   * Reports, right after {@link #start}, that this empty replica is no sign of a lost disk. It
   * still recovers, but does not count toward a majority that has lost data.
   */
  public void clearKnownDataLoss() {
    state.dataLost = false;
    state.saveHardState();
  }

  /**
   * Reports that some hosts of the group are lost, and that {@code nodeIds} are all the others.
   * Other members no longer count toward a reduced quorum.
   *
   * @return true if the replica has something to do as a result
   */
  public boolean setSurvivors(List<Integer> nodeIds) {
    boolean changesVoters = state.membership.setSurvivors(nodeIds, state.placement.version());
    if (changesVoters) {
      if (isLeader()) {
        roles.loseLeader();
      }
      recovery.onLostNodesChanged();
    }
    return changesVoters;
  }

  /**
   * Takes an operator's word that the disk is the original. A replica that was recovering only for
   * lack of that proof goes on as in plain Raft; any other is unaffected.
   */
  public void confirmDisk() {
    state.setAwaitsHistory(false);
    if (state.unproven) {
      state.advanceCommitIndex(state.appliedIndex);
      recovery.confirmDisk();
    }
  }

  public RaftLogSummary summarizeLog() {
    return new RaftLogSummary(
        state.getLogEnd().term(),
        state.log.getLastIndex(),
        state.dataLost || state.unproven,
        state.leaderId != NodeInfo.NO_NODE,
        getCommittedConfiguration(),
        getLatestConfiguration());
  }

  /**
   * Starts an empty log in a new epoch, with this replica as its only voter. The caller has found
   * that no surviving host of the placement with {@code placementVersion} has a log. It does
   * nothing if this replica has another placement, knows of no lost node or can be elected.
   */
  public void startNewLog(long placementVersion) {
    if (state.placement.version() == placementVersion
        && !state.membership.getSurvivors().isEmpty()
        && !state.context.getLostNodes().isEmpty()
        && !getLatestConfiguration().isMember(state.selfId)) {
      roles.stepDown();
      follower.forgetMatch();
      recovery.startNewLog();
    }
  }

  /** Reports that a later disk of this node has run. The replica recovers like an old one. */
  public void markSuperseded() {
    if (!state.dataLost) {
      roles.markDataLost();
    }
  }

  /** See {@link HardState#awaitsHistory}. A leader must not serve meanwhile. */
  public boolean awaitsHistory() {
    return state.awaitsHistory;
  }

  /** Reports that the log continues the history that was read after the recovery. */
  public void markComparedWithHistory() {
    state.setAwaitsHistory(false);
  }

  /** Returns whether the replica counts as old only by its mark, which an operator may override. */
  public boolean canOverrideDataLoss() {
    return state.dataLost && hadCompleteLog;
  }

  /** Makes such a replica merely unproven, so that {@link #confirmDisk} applies to it. */
  public void overrideDataLoss() {
    if (canOverrideDataLoss()) {
      state.unproven = true;
      clearKnownDataLoss();
    }
  }

  /**
   * Returns what this replica shows about its node's disk. If {@code isGroupMoving}, a log that
   * started empty shows nothing, because the node may have stopped before it stored a replica that
   * it was to gain.
   */
  public DiskState getDiskState(boolean isGroupMoving) {
    if (!state.recovering) {
      return DiskState.CURRENT;
    }
    if (state.dataLost && !(isGroupMoving && wasEmptyAtOpen)) {
      return DiskState.DATA_LOST;
    }
    return state.unproven ? DiskState.UNPROVEN : DiskState.NEW;
  }

  public void receive(int senderId, Message message) {
    roles.receive(senderId, message);
  }

  public boolean needsTicks() {
    return roles.needsTicks();
  }

  /** Advances the timeouts. Returns false if the replica is idle until another call. */
  public boolean tick() {
    return roles.tick();
  }

  /** Reports that the heartbeats of {@code nodeId} have begun to say that it leads. */
  public void onLeaderAnnounced(int nodeId, long term) {
    roles.onLeaderAnnounced(nodeId, term);
  }

  /** Reports that {@code nodeId} is silent, disconnected or no longer leads in {@code term}. */
  public void onLeaderWithdrawn(int nodeId, long term) {
    if (state.leaderId == nodeId && state.term == term) {
      roles.loseLeader();
    }
  }

  /** Reports that {@code nodeId} has reconnected, so it may have restarted or missed messages. */
  public void onPeerReset(int nodeId) {
    roles.onPeerReset(nodeId);
  }

  /** Reports that {@link RaftContext#isPlacementCurrent} has become true. */
  public void onPlacementCurrent() {
    recovery.onPlacementCurrent();
  }

  /** Reports a change of {@link RaftContext#getLostNodes}. */
  public void onLostNodesChanged() {
    state.membership.updateQuorum();
    if (isLeader() && hasLostMember()) {
      // Only a new term can start a new epoch.
      roles.loseLeader();
    }
    recovery.onLostNodesChanged();
  }

  /**
   * Returns true if this replica knows of no term after {@code term}, and cannot have forgotten
   * one.
   */
  public boolean confirmsLeader(long term) {
    return term >= getMinConfirmedTerm();
  }

  /** Returns the lowest term for which {@link #confirmsLeader} holds, or the greatest long. */
  public long getMinConfirmedTerm() {
    return recovery.canParticipate() ? state.term : Long.MAX_VALUE;
  }

  /** Returns the nodes whose votes count now. The list is replaced whenever the quorum changes. */
  public List<Integer> getEffectiveVoters() {
    return state.membership.getVoters();
  }

  public int getQuorumSize() {
    return state.membership.getQuorumSize();
  }

  public void onLeadershipConfirmed(int nodeId, long term, long round) {
    Leader leader = roles.getLeader();
    if (leader != null && term == state.term) {
      Progress progress = leader.getReplicator().findFollower(nodeId);
      if (progress != null) {
        progress.confirmedRound = Math.max(progress.confirmedRound, round);
      }
    }
  }

  /** Appends a command and returns its index. Requires {@link #isServing}. */
  public long propose(byte[] payload) {
    checkState(isServing(), "group=%s is not led by node=%s", state.groupId, state.selfId);
    return requireNonNull(roles.getLeader()).propose(payload);
  }

  /** Queues a linearizable read, whose outcome {@link #deliverReads} reports. */
  public void requestRead(ReadListener listener) {
    reads.add(roles.getLeader(), listener);
  }

  public void deliverReads() {
    reads.deliver(roles.getLeader());
  }

  /** Gives up leadership, after which only {@link #deliverReads} may be called, to refuse reads. */
  public void stop() {
    roles.stepDown();
  }

  /** Returns true if this replica leads and another voter is reachable. */
  public boolean canHandOver() {
    Leader leader = roles.getLeader();
    return leader != null
        && Arrays.stream(leader.getReplicator().getFollowers())
            .anyMatch(progress -> progress.voter && state.context.isReachable(progress.nodeId));
  }

  /** Returns true if this replica leads and {@code nodeId} is a reachable, ready voter. */
  public boolean canTransferLeadership(int nodeId) {
    Leader leader = roles.getLeader();
    return leader != null && leader.canTakeOver(nodeId);
  }

  /**
   * Returns the reachable voters whose state machines can serve; none unless this replica leads.
   */
  public List<Integer> listServableVoters() {
    Leader leader = roles.getLeader();
    return leader == null ? List.of() : leader.listServableVoters();
  }

  /** Returns false if this replica does not lead or {@code nodeId} cannot take over. */
  public boolean transferLeadership(int nodeId) {
    Leader leader = roles.getLeader();
    return leader != null && leader.startHandover(nodeId);
  }

  /** Hands over to any follower that is ready, if this replica leads. */
  public void handOverLeadership() {
    Leader leader = roles.getLeader();
    if (leader != null) {
      leader.handOverToBestFollower();
    }
  }

  public void setPlacement(Placement placement) {
    if (placement.version() >= state.placement.version()) {
      state.placement = placement;
    }
  }

  public boolean needsFlush() {
    return isLeader() ? state.flushNeeded : follower.needsAcknowledgment();
  }

  /** Sends the appends or the acknowledgment that have accumulated. */
  public void flush() {
    state.flushNeeded = false;
    Leader leader = roles.getLeader();
    if (leader != null) {
      leader.getReplicator().flush();
    } else {
      follower.flush();
    }
  }

  public boolean needsSync() {
    return state.needsSync();
  }

  /** Marks the start of a sync that covers every change so far. Syncs must not overlap. */
  public void beginSync() {
    state.beginSync();
  }

  public void completeSync() {
    state.completeSync(syncedMessageSender);
    Leader leader = roles.getLeader();
    if (leader != null) {
      leader.onSyncCompleted();
    }
    recovery.clearMarkIfCaughtUp();
  }

  /** Returns, once, the durable snapshot that must replace the state machine's state. */
  public @Nullable Snapshot takeSnapshot() {
    if (!state.snapshotPending || state.durableIndex < state.log.getStartIndex()) {
      return null;
    }
    state.snapshotPending = false;
    return state.log.getStart().snapshot();
  }

  /** Returns the last entry that may be applied. The state machine never overtakes the disk. */
  public long getApplicableIndex() {
    return state.snapshotPending
        ? state.appliedIndex
        : Math.min(state.commitIndex, state.durableIndex);
  }

  public void onApplied(long index) {
    checkState(
        index == state.appliedIndex + 1 && index <= state.commitIndex,
        "index=%s does not follow appliedIndex=%s within commitIndex=%s",
        index,
        state.appliedIndex,
        state.commitIndex);
    state.appliedIndex = index;
  }

  /** Discards the applied entries up to the snapshot, unless they are not known to be committed. */
  public void compactLog(Snapshot snapshot) {
    long index = snapshot.index();
    if (index <= state.log.getStartIndex() || index > state.commitIndex || state.snapshotPending) {
      return;
    }
    checkArgument(
        index <= state.appliedIndex, "index=%s exceeds appliedIndex=%s", index, state.appliedIndex);
    state.log.compact(
        new LogStart(state.log.getTerm(index), state.membership.getAt(index), snapshot));
    state.membership.compact(index);
    state.saveHardState();
  }

  /** Returns true if this replica has won the current term's election. */
  public boolean isLeader() {
    return roles.getLeader() != null;
  }

  /** Returns true if this replica leads and has applied every entry of earlier terms. */
  public boolean isServing() {
    Leader leader = roles.getLeader();
    return leader != null && state.appliedIndex >= leader.getServingIndex();
  }

  /**
   * If this replica leads, it stops serving until it has committed a configuration with a new epoch
   * of at least {@code minEpoch}. The driver calls this if the log has lost committed entries.
   */
  public void requestEpoch(int minEpoch) {
    Leader leader = roles.getLeader();
    if (leader != null) {
      leader.requestEpoch(minEpoch);
    }
  }

  public int getLeaderId() {
    return state.leaderId;
  }

  public long getTerm() {
    return state.term;
  }

  /** Returns the end of the entries that are known to have committed before a member was lost. */
  public long getIntactCommitIndex() {
    // A departure may have reduced the quorum before this replica saw the placement that shows it.
    return state.membership.hasDepartedMember(state.commitIndex) ? 0 : state.intactCommitIndex;
  }

  public long getDurableIndex() {
    return state.durableIndex;
  }

  public long getCommitIndex() {
    return state.commitIndex;
  }

  public long getAppliedIndex() {
    return state.appliedIndex;
  }

  /** Returns the last applied index that every reachable follower has, as far as is known here. */
  public long getReplicatedIndex() {
    long index = state.appliedIndex;
    Leader leader = roles.getLeader();
    if (leader != null) {
      for (Progress progress : leader.getReplicator().getFollowers()) {
        if (state.context.isReachable(progress.nodeId)) {
          index = Math.min(index, progress.matchIndex);
        }
      }
    }
    return index;
  }

  /** Returns whether this replica leads, and cannot reach one of its followers. */
  public boolean hasUnreachableFollower() {
    Leader leader = roles.getLeader();
    return leader != null
        && Arrays.stream(leader.getReplicator().getFollowers())
            .anyMatch(progress -> !state.context.isReachable(progress.nodeId));
  }

  public Configuration getLatestConfiguration() {
    return state.membership.getLatest();
  }

  public long getLatestConfigurationIndex() {
    return state.membership.getLatestIndex();
  }

  public Configuration getCommittedConfiguration() {
    return state.membership.getCommitted(state.commitIndex);
  }

  /** Returns true until the removal of every lost member is known to be committed. */
  public boolean hasLostMember() {
    return state.membership.hasLostMember(state.commitIndex);
  }

  /** Returns true until a restart would no longer find the recovering mark. */
  public boolean isRecovering() {
    return state.hasRecoveringMark();
  }

  /** Returns true while this replica is recovering, or is not known to have the committed log. */
  public boolean isCatchingUp() {
    return isRecovering() || state.lacksCommittedEntries;
  }

  /** Returns the commit index that a leader last sent, which may be beyond this log's end. */
  public long getLeaderCommitIndex() {
    return state.leaderCommitIndex;
  }

  public boolean hasLostOnlyCopy() {
    return state.dataLost
        && state.placement.voters().size() + state.placement.leaving().size() == 1;
  }

  /** Returns the nodes without whose answers this recovering replica cannot take part. */
  public List<Integer> listAwaitedNodes() {
    return recovery.canParticipate() ? List.of() : recovery.listAwaitedNodes();
  }
}
