package io.lodestar.raft;

import static com.google.common.base.Preconditions.checkState;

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
import org.jspecify.annotations.Nullable;

/** Routes a replica's messages and ticks to its roles, and owns the transitions between them. */
final class Roles {
  private final ReplicaState state;
  private final Recovery recovery;
  private final Follower follower;
  private final ReadIndexQueue reads;
  private final Election election;
  private @Nullable Leader leader;

  /** For how long the leader has been known from its messages but not from its heartbeats. */
  private int unannouncedLeaderTicks;

  /** Whether the last tick found the leader in its heartbeats. Valid while a leader is followed. */
  private boolean leaderAnnounced;

  Roles(ReplicaState state, Recovery recovery, Follower follower, ReadIndexQueue reads) {
    this.state = state;
    this.recovery = recovery;
    this.follower = follower;
    this.reads = reads;
    election = new Election(state, recovery);
  }

  /** Returns the leader role, or null unless this replica has won the current term's election. */
  @Nullable Leader getLeader() {
    return leader;
  }

  void start() {
    recovery.start();
    election.start(NodeInfo.NO_NODE);
  }

  void receive(int senderId, Message message) {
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

  boolean tick() {
    boolean active = true;
    leaderAnnounced = false;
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
      leaderAnnounced = true;
      active = state.recovering;
    } else if (++unannouncedLeaderTicks >= state.options.retryTicks()) {
      loseLeader();
    }
    recovery.tick();
    return active;
  }

  /** The follower of an announced leader has no timeout, since a withdrawal is reported to it. */
  boolean needsTicks() {
    return !leaderAnnounced
        || leader != null
        || state.leaderId == NodeInfo.NO_NODE
        || state.recovering;
  }

  void onLeaderAnnounced(int nodeId, long term) {
    if (acceptTerm(nodeId, term, true)) {
      followLeader(nodeId);
    }
  }

  void onPeerReset(int nodeId) {
    if (leader != null) {
      leader.resetProgress(nodeId, /* awaitsRecovery= */ false);
    }
  }

  /** Delivers a message that waited for a sync. One to this node is its own vote. */
  void sendSyncedMessage(int nodeId, Message message) {
    if (nodeId != state.selfId) {
      state.send(nodeId, message);
      if (message instanceof RecoveryResponse) {
        // The follower has ignored all appends before this answer.
        onPeerReset(nodeId);
      }
    } else if (message instanceof VoteResponse ownVote) {
      countVote(nodeId, ownVote);
    }
  }

  /** Steps down or forgets the leader, and starts the election timeout. */
  void loseLeader() {
    int formerLeaderId = state.leaderId;
    stepDown();
    election.start(formerLeaderId);
  }

  void stepDown() {
    state.leaderId = NodeInfo.NO_NODE;
    if (leader != null) {
      leader.getReplicator().close();
      leader = null;
      reads.refuseAll();
    }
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
      case TimeoutNow timeout when state.getReadiness().isAtLeast(timeout.minReadiness()) ->
          election.startVote();
      case TimeoutNow _ -> follower.requestAcknowledgment();
      default -> {}
    }
  }

  private void onRecoveryRequest(int senderId, RecoveryRequest request) {
    discardUnelectableLog();
    recovery.onRequest(senderId, request);
    if (request.firstRound() && leader != null) {
      leader.resetProgress(senderId, /* awaitsRecovery= */ true);
    }
  }

  /**
   * A new replica's log names it only once it has nearly caught up. If the majority is lost before
   * that, it cannot be elected, and the next leader may replace entries that it holds as committed.
   * That leader needs this replica's answer first, so the log is gone by then.
   */
  private void discardUnelectableLog() {
    boolean hasLeader =
        state.leaderId != NodeInfo.NO_NODE
            && !state.context.getLostNodes().contains(state.leaderId);
    if (!hasLeader
        && state.log.getLastIndex() > 0
        && !state.membership.getLatest().isMember(state.selfId)
        && state.membership.isQuorumReduced()) {
      discardLog();
    }
  }

  private void discardLog() {
    state.replaceLog(Configuration.UNKNOWN);
    follower.forgetMatch();
    recovery.restart();
  }

  /** Stops taking part until a recovery, because a later disk of this node has taken part. */
  void markDataLost() {
    stepDown();
    election.stop();
    follower.forgetMatch();
    recovery.markDataLost();
  }

  private void onRecoveryResponse(int senderId, RecoveryResponse response) {
    if (recovery.showsLaterIncarnation(response)) {
      state.mergeIncarnations(response.incarnations());
      markDataLost();
      state.context.onSuperseded();
      return;
    }
    state.mergeIncarnations(response.incarnations());
    if (recovery.showsMissedEpoch(response)) {
      discardLog();
      return;
    }
    long previousTerm = state.term;
    boolean participated = recovery.canParticipate();
    recovery.onResponse(senderId, response);
    if (state.term != previousTerm || participated != recovery.canParticipate()) {
      state.leaderId = NodeInfo.NO_NODE;
      election.start(NodeInfo.NO_NODE);
    }
  }

  private void countVote(int voterId, VoteResponse response) {
    if (election.onVoteResponse(voterId, response)) {
      election.onLeaderFound();
      state.leaderId = state.selfId;
      state.lacksCommittedEntries = false;
      leader = new Leader(state, election.provesCompleteLog());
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
      leaderAnnounced = false;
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
}
