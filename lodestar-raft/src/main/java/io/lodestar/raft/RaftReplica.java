package io.lodestar.raft;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import io.lodestar.core.metadata.NodeInfo;
import io.lodestar.raft.Message.Append;
import io.lodestar.raft.Message.AppendAccepted;
import io.lodestar.raft.Message.AppendRejected;
import io.lodestar.raft.Message.InstallSnapshot;
import io.lodestar.raft.Message.RecoveryRequest;
import io.lodestar.raft.Message.RecoveryResponse;
import io.lodestar.raft.Message.TimeoutNow;
import io.lodestar.raft.Message.VoteRequest;
import io.lodestar.raft.Message.VoteResponse;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * One replica of one Raft group. It routes events to the roles and owns the transitions between
 * them. It sends no heartbeats: the driver tracks liveness for all groups at once.
 *
 * <p>After any call the driver must, sooner or later:
 *
 * <ul>
 *   <li>call {@link #flush} if {@link #needsFlush};
 *   <li>sync the log between {@link #beginSync} and {@link #completeSync} if {@link #needsSync};
 *   <li>install {@link #takeSnapshot}, apply up to {@link #getApplicableIndex} and call {@link
 *       #deliverReads};
 *   <li>call {@link #tick} at regular intervals until it returns false.
 * </ul>
 */
public final class RaftReplica {
  private final ReplicaState state;
  private final Recovery recovery;
  private final Election election;
  private final Follower follower;
  private final ReadQueue reads;
  private final BiConsumer<Integer, Message> syncedMessageSender = this::sendSyncedMessage;
  private @Nullable Leader leader;

  /** For how long the leader has been known from its messages but not from its heartbeats. */
  private int unannouncedLeaderTicks;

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
      log.setHardState(new HardState(stored.term(), stored.votedFor(), true, false, 0));
      var initial = new Configuration(0, 0, placement.voters(), List.of(), placement.version(), 0);
      log.reset(LogStart.createInitial(initial));
    }
    state = new ReplicaState(selfId, groupId, placement, options, log, context);
    recovery = new Recovery(state);
    election = new Election(state, recovery);
    follower = new Follower(state);
    reads = new ReadQueue(state);
  }

  /** Starts the replica, whose state machine reflects the entries up to {@code appliedIndex}. */
  public void start(long appliedIndex) {
    if (appliedIndex < state.log.getStartIndex() || appliedIndex > state.log.getLastIndex()) {
      state.requireSnapshot();
    } else {
      state.appliedIndex = appliedIndex;
      if (!state.recovering) {
        state.advanceCommitIndex(appliedIndex);
      }
    }
    if (state.recovering) {
      recovery.startRound();
    }
    election.start(NodeInfo.NO_NODE);
  }

  /**
   * Reports, right after {@link #start}, that this node provably never had a replica of the group.
   * The replica then waits only one election timeout for members that do not answer.
   */
  public void markFirstIncarnation() {
    recovery.markFirstIncarnation();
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
   * Other members no longer count toward a reduced quorum. If no survivor ever had a log, one
   * starts a new log in a new epoch; after {@link #clearKnownDataLoss}, the placement must
   * therefore be at least as new as this process.
   *
   * @return true if the replica has something to do as a result
   */
  public boolean setSurvivors(List<Integer> nodeIds) {
    boolean changesVoters = state.membership.setSurvivors(nodeIds, state.placement.version());
    if (changesVoters) {
      if (leader != null) {
        loseLeader();
      }
      recovery.onLostNodesChanged();
    }
    return changesVoters;
  }

  public void receive(int senderId, Message message) {
    switch (message) {
      case RecoveryRequest request -> onRecoveryRequest(senderId, request);
      case RecoveryResponse response -> onRecoveryResponse(senderId, response);
      case VoteRequest request when request.preVote() -> {
        if (leader != null && request.term() > state.term) {
          // An idle leader would otherwise never learn that this follower has left its term.
          enterTerm(request.term());
        }
        election.onPreVoteRequest(senderId, request);
      }
      default -> {
        if (acceptTerm(senderId, message.term(), message instanceof Append)) {
          receiveInCurrentTerm(senderId, message);
        }
      }
    }
    recovery.onContact(senderId);
  }

  /** Advances the timeouts. Returns false if the replica is idle until another call. */
  public boolean tick() {
    boolean active = true;
    if (leader != null) {
      active = leader.tick();
      active |= reads.tick(leader);
      if (leader.hasLostQuorum()) {
        loseLeader();
      }
    } else if (state.leaderId == NodeInfo.NO_NODE) {
      recovery.checkReducedQuorum();
      election.tick();
    } else if (state.context.isLeaderAlive(state.leaderId, state.term)) {
      unannouncedLeaderTicks = 0;
      active = state.recovering;
    } else if (++unannouncedLeaderTicks >= state.options.retryTicks()) {
      loseLeader();
    }
    if (state.recovering) {
      recovery.tick();
    }
    return active;
  }

  /** Reports that the heartbeats of {@code nodeId} have begun to say that it leads. */
  public void onLeaderAnnounced(int nodeId, long term) {
    if (acceptTerm(nodeId, term, true)) {
      followLeader(nodeId);
    }
  }

  /** Reports that {@code nodeId} is silent, disconnected or no longer leads in {@code term}. */
  public void onLeaderWithdrawn(int nodeId, long term) {
    if (state.leaderId == nodeId && state.term == term) {
      loseLeader();
    }
  }

  /** Reports that {@code nodeId} has reconnected, so it may have restarted or missed messages. */
  public void onPeerReset(int nodeId) {
    if (leader != null) {
      leader.resetProgress(nodeId);
    }
  }

  /** Reports a change of {@link RaftContext#getLostNodes}. */
  public void onLostNodesChanged() {
    state.membership.updateQuorum();
    if (leader != null && hasLostMember()) {
      // Only a new term can start a new epoch.
      loseLeader();
    }
    recovery.onLostNodesChanged();
  }

  /**
   * Returns true if this replica knows of no term after {@code term}, and cannot have forgotten
   * one.
   */
  public boolean confirmsLeader(long term) {
    return recovery.canParticipate() && term >= state.term;
  }

  public void onLeadershipConfirmed(int nodeId, long term, long round) {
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
    return requireNonNull(leader).propose(payload);
  }

  /** Queues a linearizable read, whose outcome {@link #deliverReads} reports. */
  public void requestRead(ReadListener listener) {
    reads.add(leader, listener);
  }

  public void deliverReads() {
    reads.deliver(leader);
  }

  /** Gives up leadership, after which only {@link #deliverReads} may be called, to refuse reads. */
  public void stop() {
    stepDown();
  }

  /** Returns true if this replica leads and another voter is reachable. */
  public boolean canHandOver() {
    return leader != null
        && Arrays.stream(leader.getReplicator().getFollowers())
            .anyMatch(progress -> progress.voter && state.context.isReachable(progress.nodeId));
  }

  /** Returns true if this replica leads and {@code nodeId} is a reachable, ready voter. */
  public boolean canTransferLeadership(int nodeId) {
    return leader != null && leader.canTakeOver(nodeId);
  }

  /** Returns false if this replica does not lead or {@code nodeId} cannot take over. */
  public boolean transferLeadership(int nodeId) {
    return leader != null && leader.startHandover(nodeId);
  }

  /** Hands over to any follower that is ready, if this replica leads. */
  public void handOverLeadership() {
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
    return leader != null ? state.flushNeeded : follower.needsAcknowledgment();
  }

  /** Sends the appends or the acknowledgment that have accumulated. */
  public void flush() {
    state.flushNeeded = false;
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
    if (leader != null) {
      leader.onSyncCompleted();
    }
    recovery.clearMarkIfCaughtUp();
  }

  /** Returns true if a follower has completed several syncs since this leader completed one. */
  public boolean isDiskOutpaced() {
    return leader != null && leader.isDiskOutpaced();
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
    return leader != null;
  }

  /** Returns true if this replica leads and has applied every entry of earlier terms. */
  public boolean isServing() {
    return leader != null && state.appliedIndex >= leader.getServingIndex();
  }

  public int getLeaderId() {
    return state.leaderId;
  }

  public long getTerm() {
    return state.term;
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
    if (leader != null) {
      for (Progress progress : leader.getReplicator().getFollowers()) {
        if (state.context.isReachable(progress.nodeId)) {
          index = Math.min(index, progress.matchIndex);
        }
      }
    }
    return index;
  }

  public Configuration getLatestConfiguration() {
    return state.membership.getLatest();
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

  /** Returns the nodes without whose answers this recovering replica cannot take part. */
  public List<Integer> listAwaitedNodes() {
    return recovery.canParticipate() ? List.of() : recovery.listAwaitedNodes();
  }

  /** Adopts a newer term, tells a stale leader of the current one, and returns true if current. */
  private boolean acceptTerm(int senderId, long term, boolean fromLeader) {
    if (!recovery.canParticipate()) {
      return false;
    }
    if (term > state.term) {
      enterTerm(term);
    } else if (term < state.term && fromLeader) {
      state.send(senderId, new VoteResponse(state.term, term, false, false));
    }
    return term == state.term;
  }

  private void receiveInCurrentTerm(int senderId, Message message) {
    switch (message) {
      case Append append -> {
        followLeader(senderId);
        follower.onAppend(senderId, append);
      }
      case InstallSnapshot install -> {
        followLeader(senderId);
        follower.onSnapshot(install.start());
      }
      case AppendAccepted accepted when leader != null -> leader.onAccepted(senderId, accepted);
      case AppendRejected rejected when leader != null -> leader.onRejected(senderId, rejected);
      case VoteRequest request -> election.onVoteRequest(senderId, request);
      case VoteResponse response when leader == null -> countVote(senderId, response);
      case TimeoutNow _ when follower.isReady() -> election.startVote();
      case TimeoutNow _ -> follower.requestAcknowledgment();
      default -> {}
    }
  }

  private void onRecoveryRequest(int senderId, RecoveryRequest request) {
    recovery.onRequest(senderId, request);
    if (request.firstRound()) {
      onPeerReset(senderId);
    }
  }

  private void onRecoveryResponse(int senderId, RecoveryResponse response) {
    long previousTerm = state.term;
    boolean participated = recovery.canParticipate();
    recovery.onResponse(senderId, response);
    if (state.term != previousTerm || participated != recovery.canParticipate()) {
      state.leaderId = NodeInfo.NO_NODE;
      election.start(NodeInfo.NO_NODE);
    }
  }

  private void sendSyncedMessage(int nodeId, Message message) {
    if (nodeId != state.selfId) {
      state.send(nodeId, message);
    } else if (message instanceof VoteResponse ownVote) {
      countVote(nodeId, ownVote);
    }
  }

  private void countVote(int voterId, VoteResponse response) {
    if (election.onVoteResponse(voterId, response)) {
      election.onLeaderFound();
      state.leaderId = state.selfId;
      leader = new Leader(state);
    }
  }

  private void followLeader(int nodeId) {
    if (state.leaderId != nodeId) {
      checkState(
          leader == null,
          "group=%s has two leaders in term=%s: nodes %s and %s",
          state.groupId,
          state.term,
          state.selfId,
          nodeId);
      state.leaderId = nodeId;
      unannouncedLeaderTicks = 0;
      election.onLeaderFound();
    }
  }

  private void enterTerm(long term) {
    stepDown();
    state.term = term;
    state.votedFor = HardState.NO_VOTE;
    state.saveHardState();
    election.stop();
  }

  private void loseLeader() {
    int formerLeaderId = state.leaderId;
    stepDown();
    election.start(formerLeaderId);
  }

  private void stepDown() {
    state.leaderId = NodeInfo.NO_NODE;
    if (leader != null) {
      leader.getReplicator().close();
      leader = null;
      reads.refuseAll();
    }
  }
}
