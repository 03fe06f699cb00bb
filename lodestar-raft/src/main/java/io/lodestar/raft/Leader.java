package io.lodestar.raft;

import static com.google.common.base.Preconditions.checkState;

import io.lodestar.core.metadata.NodeInfo;
import io.lodestar.raft.Message.AppendAccepted;
import io.lodestar.raft.Message.AppendRejected;
import io.lodestar.raft.Message.TimeoutNow;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;

/** The leader role of one term: proposals, commitment, membership changes and handover. */
final class Leader {
  /** How long a handover waits for the last entries to commit, so that they are answered here. */
  private static final int HANDOVER_COMMIT_TICKS = 2;

  private final ReplicaState state;
  private final Replicator replicator;
  private final long termStartIndex;

  /** The epoch of which this log had every committed entry at the election, or -1. */
  private int completeEpoch;

  private int minEpoch;

  /** The entry that must be applied before this leader serves; unknown until lost nodes are out. */
  private long servingIndex;

  private int handoverTarget = NodeInfo.NO_NODE;
  private int handoverTicks;
  private boolean timeoutSent;

  /** Proposals made during a handover, which would keep its target from catching up. */
  private final List<byte[]> deferredPayloads = new ArrayList<>();

  private int ticksWithoutQuorum;

  /** A follower that has reached the commit index of the previous tick counts as caught up. */
  private long catchUpIndex;

  Leader(ReplicaState state, boolean hasCompleteLog) {
    checkState(
        !state.recovering
            && state.votedFor != HardState.NO_VOTE
            && state.getLogEnd().term() < state.term,
        "group=%s cannot lead term=%s with recovering=%s, votedFor=%s and logEnd=%s",
        state.groupId,
        state.term,
        state.recovering,
        state.votedFor,
        state.getLogEnd());
    this.state = state;
    completeEpoch = hasCompleteLog ? state.membership.getLatest().epoch() : -1;
    replicator = new Replicator(state);
    termStartIndex = state.log.getLastIndex() + 1;
    catchUpIndex = termStartIndex;
    servingIndex =
        state.membership.hasLostMember(state.commitIndex) ? Long.MAX_VALUE : termStartIndex;
    Configuration latest = state.membership.getLatest();
    if (latest.index() == 0) {
      // A replica that joins later learns the initial members from the first entry.
      appendConfiguration(
          latest.voters(), latest.learners(), latest.placementVersion(), latest.epoch(), 0);
    } else {
      appendEntry(new Entry(state.term, Entry.NO_OP, new byte[0]));
    }
  }

  Replicator getReplicator() {
    return replicator;
  }

  long getServingIndex() {
    return servingIndex;
  }

  void requestEpoch(int newMinEpoch) {
    minEpoch = newMinEpoch;
    completeEpoch = -1;
    servingIndex = Long.MAX_VALUE;
  }

  long propose(byte[] payload) {
    if (handoverTarget == NodeInfo.NO_NODE) {
      appendEntry(new Entry(state.term, Entry.COMMAND, payload));
    } else {
      deferredPayloads.add(payload);
    }
    return state.log.getLastIndex() + deferredPayloads.size();
  }

  void onAccepted(int nodeId, AppendAccepted accepted) {
    Progress follower = replicator.findFollower(nodeId);
    if (follower != null) {
      replicator.onAccepted(follower, accepted);
      if (accepted.readiness() == Readiness.NONE
          && !state.membership.hasLostMember(state.commitIndex)) {
        // A full follower may take this term's first entry only after the committed ones are
        // tiered, and this replica's commit index may date from before a restart.
        state.advanceCommitIndex(Math.min(accepted.commitIndex(), accepted.verifiedIndex()));
      }
      advanceCommitIndex();
    }
  }

  void onRejected(int nodeId, AppendRejected rejected) {
    Progress follower = replicator.findFollower(nodeId);
    if (follower != null) {
      replicator.onRejected(follower, rejected);
    }
  }

  void resetProgress(int nodeId, boolean awaitsRecovery) {
    Progress follower = replicator.findFollower(nodeId);
    if (follower != null) {
      follower.awaitingRecovery |= awaitsRecovery;
      follower.resetAcknowledgments(state.log.getLastIndex());
      state.flushNeeded = true;
    }
  }

  /**
   * Commits what a quorum has fsynced, with two further limits that recovery relies on. The leader
   * has fsynced it too, so it survives the loss of a follower's disk. And it includes the latest
   * configuration, so no voter's acknowledgment counts before its own log says that it is one.
   */
  void advanceCommitIndex() {
    long index =
        Math.min(
            state.durableIndex,
            replicator.getQuorumValue(state.durableIndex, follower -> follower.matchIndex));
    if (index >= termStartIndex && index >= state.membership.getLatestIndex()) {
      state.advanceCommitIndex(index);
    }
    continueHandover();
  }

  /** Returns true while something is left to do. */
  boolean tick() {
    boolean active = replicator.tick();
    boolean hasQuorum =
        replicator.getQuorumValue(
                1, follower -> follower.unreachableTicks == 0 && !follower.awaitingRecovery ? 1 : 0)
            == 1;
    ticksWithoutQuorum = hasQuorum ? 0 : ticksWithoutQuorum + 1;
    if (handoverTarget != NodeInfo.NO_NODE) {
      if (++handoverTicks > state.options.electionTicks() || !canTakeOver(handoverTarget)) {
        abortHandover();
      }
      continueHandover();
      return true;
    }
    // A node that restarted may have a current log, but still be replaying it.
    if (!state.canServePromptly(termStartIndex) || !state.context.canLead()) {
      handOverToBestFollower();
      active = true;
    }
    active |= changeConfiguration();
    catchUpIndex = Math.max(termStartIndex, state.commitIndex);
    return active || !hasQuorum;
  }

  void onSyncCompleted() {
    advanceCommitIndex();
  }

  /**
   * A closed connection gets time to reopen. Voters that have been silent for an election timeout
   * are electing a successor already, and clients wait here until this leader steps down.
   */
  boolean hasLostQuorum() {
    return ticksWithoutQuorum > state.options.electionTicks() / 2
        || (ticksWithoutQuorum > 0
            && replicator.getQuorumValue(
                    1, follower -> state.context.isSilent(follower.nodeId) ? 0 : 1)
                == 0);
  }

  boolean startHandover(int nodeId) {
    if (handoverTarget != NodeInfo.NO_NODE || !canTakeOver(nodeId)) {
      return handoverTarget == nodeId;
    }
    handoverTarget = nodeId;
    handoverTicks = 0;
    timeoutSent = false;
    continueHandover();
    return true;
  }

  /** Prefers ready voters, then those that stay, and spreads a node's groups over its peers. */
  void handOverToBestFollower() {
    List<Progress> candidates = new ArrayList<>();
    for (Progress follower : replicator.getFollowers()) {
      if (canTakeOver(follower.nodeId) && follower.matchIndex >= catchUpIndex) {
        candidates.add(follower);
      }
    }
    retainIfAny(candidates, follower -> follower.readiness == Readiness.READY);
    retainIfAny(candidates, follower -> state.placement.voters().contains(follower.nodeId));
    if (!state.placement.voters().contains(state.selfId)) {
      // Only a few groups move at once, so the counts are current. A new node must not get them
      // all.
      ToIntFunction<Progress> countLeaders =
          follower -> state.context.estimateLeaderCount(follower.nodeId);
      int maxCount = candidates.stream().mapToInt(countLeaders).max().orElse(0);
      retainIfAny(candidates, follower -> countLeaders.applyAsInt(follower) < maxCount);
    }
    if (!candidates.isEmpty()) {
      startHandover(candidates.get(Election.getRotation(state.groupId, candidates.size())).nodeId);
    }
  }

  boolean canTakeOver(int nodeId) {
    Progress follower = replicator.findFollower(nodeId);
    return follower != null
        && follower.voter
        && follower.readiness.isAtLeast(getMinSuccessorReadiness())
        && !state.isCatchingUp(follower)
        && state.context.isReachable(nodeId);
  }

  /** Returns the reachable voters whose state machines can serve, this leader included. */
  List<Integer> listServableVoters() {
    List<Integer> nodeIds = new ArrayList<>();
    if (state.context.canServe()) {
      nodeIds.add(state.selfId);
    }
    for (Progress follower : replicator.getFollowers()) {
      if (follower.voter
          && follower.readiness.isAtLeast(Readiness.DEGRADED)
          && state.context.isReachable(follower.nodeId)) {
        nodeIds.add(follower.nodeId);
      }
    }
    return nodeIds;
  }

  /** A slow successor is better than a leader that cannot serve. */
  private Readiness getMinSuccessorReadiness() {
    return state.context.canServe() ? Readiness.READY : Readiness.DEGRADED;
  }

  private static void retainIfAny(List<Progress> candidates, Predicate<Progress> isPreferred) {
    if (candidates.stream().anyMatch(isPreferred)) {
      candidates.removeIf(isPreferred.negate());
    }
  }

  private void continueHandover() {
    if (handoverTarget == NodeInfo.NO_NODE || timeoutSent) {
      return;
    }
    Progress target = replicator.findFollower(handoverTarget);
    long lastIndex = state.log.getLastIndex();
    if (target != null
        && target.matchIndex == lastIndex
        && (state.commitIndex == lastIndex || handoverTicks >= HANDOVER_COMMIT_TICKS)) {
      state.send(handoverTarget, new TimeoutNow(state.term, getMinSuccessorReadiness()));
      timeoutSent = true;
    }
  }

  private void abortHandover() {
    handoverTarget = NodeInfo.NO_NODE;
    deferredPayloads.forEach(this::propose);
    deferredPayloads.clear();
  }

  /** Takes the next step toward the placement, and returns true unless it has been reached. */
  private boolean changeConfiguration() {
    Configuration current = state.membership.getLatest();
    if (handoverTarget != NodeInfo.NO_NODE
        || state.commitIndex < Math.max(termStartIndex, current.index())) {
      return true;
    }
    if (servingIndex == Long.MAX_VALUE) {
      List<Integer> voters = state.membership.getVoters();
      List<Integer> learners =
          new ArrayList<>(state.membership.removeLostNodes(current.learners()));
      learners.removeAll(voters);
      boolean isProven = completeEpoch == current.epoch();
      int epoch =
          isProven
              ? completeEpoch + 1
              : EpochNumbers.chooseForIncompleteLog(
                  current.epoch(), state.context.getLostNodes().size());
      appendConfiguration(
          voters,
          learners,
          current.placementVersion(),
          Math.max(epoch, minEpoch),
          isProven ? current.provenEpochCount() + 1 : 0);
      servingIndex = state.log.getLastIndex();
      return true;
    }
    switch (MembershipPlanner.planStep(state, this, catchUpIndex)) {
      case MembershipPlanner.Change(var voters, var learners) ->
          appendConfiguration(
              voters,
              learners,
              state.placement.version(),
              current.epoch(),
              current.provenEpochCount());
      case MembershipPlanner.Action.HAND_OVER -> handOverToBestFollower();
      case MembershipPlanner.Action.WAIT -> {}
      case MembershipPlanner.Action.NONE -> {
        return false;
      }
    }
    return true;
  }

  private void appendConfiguration(
      List<Integer> voters,
      List<Integer> learners,
      long placementVersion,
      int epoch,
      int provenEpochCount) {
    long index = state.log.getLastIndex() + 1;
    checkState(
        state.membership.getLatest().index() <= state.commitIndex,
        "group=%s would replace %s, which is beyond commitIndex=%s",
        state.groupId,
        state.membership.getLatest(),
        state.commitIndex);
    appendEntry(
        Entry.of(
            new Configuration(
                index, state.term, voters, learners, placementVersion, epoch, provenEpochCount)));
    replicator.updateMembers(index);
  }

  private void appendEntry(Entry entry) {
    state.append(state.log.getLastIndex() + 1, entry);
    state.flushNeeded = true;
  }
}
