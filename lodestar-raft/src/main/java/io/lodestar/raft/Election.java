package io.lodestar.raft;

import io.lodestar.core.metadata.NodeInfo;
import io.lodestar.raft.Message.VoteRequest;
import io.lodestar.raft.Message.VoteResponse;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.IntArraySet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Pre-votes, votes and their timer, which runs only while no leader is known. Voters campaign in
 * the order of their rank, so that the first usually wins unopposed.
 *
 * <p>A replica neither times out nor answers pre-votes while its vote waits for a sync. A pre-vote
 * needs no sync, so on slow disks each would start a new term before the last one's votes are sent.
 */
final class Election {
  /** The delay for each rank. Two ticks are at least one full tick interval. */
  private static final int RANK_TICKS = 2;

  /** Attempts slow down to let the votes of slow voters arrive, up to this factor. */
  private static final int MAX_BACKOFF = 8;

  private final ReplicaState state;
  private final Recovery recovery;
  private final IntSet preVotes = new IntArraySet();
  private final IntSet votes = new IntArraySet();

  /**
   * The term in which this replica is a candidate, or -1. Its votes count during a new pre-vote.
   */
  private long voteTerm = -1;

  private boolean votersIntact;
  private boolean preVoting;
  private int remainingTicks;
  private int attemptCount;

  /** True once this replica has postponed its attempt for another's, which it does only once. */
  private boolean yielded;

  /** A pre-vote that arrived just before this replica could grant it, and its sender. */
  private @Nullable VoteRequest earlyRequest;

  private int earlyCandidateId;

  Election(ReplicaState state, Recovery recovery) {
    this.state = state;
    this.recovery = recovery;
  }

  /** Returns a position that differs between groups, to spread their leaders. */
  static int getRotation(long groupId, int count) {
    return Math.floorMod(HashCommon.mix(groupId), count);
  }

  /** Ends any campaign, because a leader is known or the term has changed. */
  void stop() {
    preVoting = false;
    voteTerm = -1;
    remainingTicks = drawTimeout();
  }

  void onLeaderFound() {
    attemptCount = 0;
    yielded = false;
    earlyRequest = null;
    stop();
  }

  /** Starts the timer after the loss of {@code formerLeaderId}, or at the start if it is none. */
  void start(int formerLeaderId) {
    List<Integer> successors = new ArrayList<>(state.membership.getVoters());
    if (formerLeaderId == NodeInfo.NO_NODE) {
      // Replicas are not created at the same moment, so the preferred leader gets more time.
      remainingTicks = successors.indexOf(state.selfId) * 2 * state.options.retryTicks();
    } else {
      successors.removeIf(nodeId -> nodeId == formerLeaderId);
      if (!successors.isEmpty()) {
        Collections.rotate(successors, getRotation(state.groupId, successors.size()));
      }
      successors.add(formerLeaderId);
      remainingTicks = successors.indexOf(state.selfId) * RANK_TICKS;
    }
    if (!state.canServePromptly(state.commitIndex)) {
      remainingTicks += successors.size() * RANK_TICKS;
    }
    VoteRequest request = earlyRequest;
    earlyRequest = null;
    if (request != null) {
      onPreVoteRequest(earlyCandidateId, request);
    }
    if (remainingTicks <= 0) {
      startPreVote();
    }
  }

  void tick() {
    if (!state.hasUnsyncedVote() && --remainingTicks <= 0) {
      startPreVote();
    }
  }

  void onPreVoteRequest(int candidateId, VoteRequest request) {
    if (state.hasUnsyncedVote()) {
      return;
    }
    boolean hasLeader =
        state.leaderId == state.selfId
            || (state.leaderId != NodeInfo.NO_NODE
                && state.leaderId != candidateId
                && state.context.isLeaderAlive(state.leaderId, state.term));
    if (hasLeader || !recovery.canParticipate()) {
      earlyRequest = request;
      earlyCandidateId = candidateId;
      if (request.term() < state.term) {
        state.send(candidateId, new VoteResponse(state.term, request.term(), true, false));
      }
      return;
    }
    boolean granted = request.term() >= state.term && isUpToDate(request.logEnd());
    state.send(
        candidateId,
        new VoteResponse(Math.max(state.term, request.term()), request.term(), true, granted));
    if (yielded || state.leaderId != NodeInfo.NO_NODE) {
      return;
    }
    if (granted) {
      // Of two simultaneous candidates with equal logs, the lower id continues.
      if (!preVoting || candidateId < state.selfId || !state.getLogEnd().equals(request.logEnd())) {
        yielded = true;
        preVoting = false;
        remainingTicks = drawTimeout();
      }
    } else if (attemptCount == 0 && !isUpToDate(request.logEnd())) {
      startPreVote();
    }
  }

  /** Handles a request of the current term. */
  void onVoteRequest(int candidateId, VoteRequest request) {
    if ((state.votedFor == HardState.NO_VOTE || state.votedFor == candidateId)
        && isUpToDate(request.logEnd())) {
      state.votedFor = candidateId;
      state.saveHardState();
      preVoting = false;
      remainingTicks = drawTimeout();
      state.sendAfterSync(candidateId, createVote());
    }
  }

  /** Returns true if this response wins the election. */
  boolean onVoteResponse(int voterId, VoteResponse response) {
    if (!response.granted()
        || response.requestTerm() != state.term
        || !state.membership.getVoters().contains(voterId)) {
      return false;
    }
    int quorumSize = state.membership.getQuorumSize();
    if (response.preVote()) {
      if (preVoting && preVotes.add(voterId) && preVotes.size() >= quorumSize) {
        startVote();
      }
      return false;
    }
    votersIntact &= response.intact();
    if (response.awaitsHistory() && voterId != state.selfId) {
      state.setAwaitsHistory(true);
    }
    return voteTerm == state.term
        && votes.add(voterId)
        && votes.contains(state.selfId)
        && votes.size() >= quorumSize
        // A node may have been declared lost since the vote started.
        && !state.recovering
        && recovery.trustsQuorum();
  }

  /** Returns true if the election just won proves that this log has every committed entry. */
  boolean provesCompleteLog() {
    return votersIntact && !state.membership.isQuorumReduced();
  }

  void startVote() {
    if (!canCampaign()) {
      return;
    }
    state.term++;
    state.votedFor = state.selfId;
    state.leaderId = NodeInfo.NO_NODE;
    state.saveHardState();
    stop();
    voteTerm = state.term;
    votes.clear();
    votersIntact = true;
    for (int voterId : state.membership.getVoters()) {
      // The candidate's own vote counts only once it is durable, like any other.
      state.sendAfterSync(
          voterId,
          voterId == state.selfId
              ? createVote()
              : new VoteRequest(state.term, false, state.getLogEnd()));
    }
  }

  private void startPreVote() {
    if (!canCampaign()) {
      remainingTicks = state.options.retryTicks();
      return;
    }
    attemptCount++;
    remainingTicks = drawTimeout();
    preVoting = true;
    preVotes.clear();
    for (int voterId : state.membership.getVoters()) {
      if (voterId != state.selfId) {
        state.send(voterId, new VoteRequest(state.term, true, state.getLogEnd()));
      }
    }
    onVoteResponse(state.selfId, new VoteResponse(state.term, state.term, true, true));
  }

  private VoteResponse createVote() {
    return new VoteResponse(
        state.term,
        state.term,
        false,
        true,
        recovery.isIntact(),
        /* dropped= */ false,
        state.awaitsHistory);
  }

  private boolean canCampaign() {
    return !state.recovering
        && recovery.canParticipate()
        && recovery.trustsQuorum()
        && state.membership.getVoters().contains(state.selfId)
        && state.context.canLead();
  }

  private boolean isUpToDate(TermAndIndex logEnd) {
    return logEnd.isAtLeast(state.getLogEnd()) && recovery.reachesBound(logEnd);
  }

  private int drawTimeout() {
    int ticks = state.options.retryTicks() * Math.clamp(attemptCount / 2, 1, MAX_BACKOFF);
    return ticks + state.context.getRandom().nextInt(ticks);
  }
}
