package io.lodestar.raft;

import io.lodestar.core.metadata.NodeInfo;
import java.util.List;
import java.util.stream.Stream;

/** Chooses the single-node change that brings a configuration closer to its {@link Placement}. */
final class MembershipPlanner {
  sealed interface Step {}

  record Change(List<Integer> voters, List<Integer> learners) implements Step {}

  enum Action implements Step {
    /** The placement is reached or outdated. */
    NONE,
    /** A new member has to become reachable or catch up. */
    WAIT,
    /** Only the leader is left to remove, which its successor will do. */
    HAND_OVER
  }

  /** The election timeouts that a surplus voter has to restart, if no other voter can serve. */
  private static final int RESTART_TIMEOUTS = 20;

  private MembershipPlanner() {}

  static Step planStep(ReplicaState state, Leader leader, long catchUpIndex) {
    Replicator replicator = leader.getReplicator();
    Configuration current = state.membership.getLatest();
    Placement placement = state.placement;
    List<Integer> voters = current.voters();
    List<Integer> learners = current.learners();
    if (placement.version() < current.placementVersion()) {
      return Action.NONE;
    }
    if (current.matches(placement)) {
      // Recording the version keeps a leader with an older placement from acting on it.
      return placement.version() > current.placementVersion()
          ? new Change(voters, learners)
          : Action.NONE;
    }
    // A new replica needs an answer from every member, so dead members go first.
    for (Progress follower : replicator.getFollowers()) {
      boolean surplus = !placement.voters().contains(follower.nodeId);
      int timeoutCount = follower.unreachableTicks / state.options.electionTicks();
      boolean dead =
          timeoutCount > 0
              && (!follower.voter
                  || timeoutCount >= RESTART_TIMEOUTS
                  || !leader.listServableVoters().isEmpty());
      // An answer to a new replica waits for a sync.
      boolean hasStalledDisk =
          follower.readiness == Readiness.NONE
              && follower.stalledTicks >= RESTART_TIMEOUTS * state.options.electionTicks();
      if (follower.voter
          ? surplus && (dead || hasStalledDisk) && voters.size() > 2
          : surplus || dead) {
        return new Change(without(voters, follower.nodeId), without(learners, follower.nodeId));
      }
    }
    // A missing voter is replaced from the log alone. An additional one would only raise the quorum
    // until it can serve, since the voter that it replaces stays until then.
    Readiness minReadiness =
        voters.size() < placement.voters().size() ? Readiness.LOG_ONLY : Readiness.READY;
    for (Progress follower : replicator.getFollowers()) {
      if (!follower.voter && isCaughtUp(follower, minReadiness, catchUpIndex)) {
        return new Change(with(voters, follower.nodeId), without(learners, follower.nodeId));
      }
    }
    for (int nodeId : state.membership.removeLostNodes(placement.voters())) {
      if (!current.isMember(nodeId) && state.context.isReachable(nodeId)) {
        return new Change(voters, with(learners, nodeId));
      }
    }
    int caughtUpCount = placement.voters().contains(state.selfId) ? 1 : 0;
    int surplusNodeId = NodeInfo.NO_NODE;
    for (Progress follower : replicator.getFollowers()) {
      if (!placement.voters().contains(follower.nodeId)) {
        surplusNodeId = follower.nodeId;
      } else if (follower.voter && isCaughtUp(follower, Readiness.READY, catchUpIndex)) {
        caughtUpCount++;
      }
    }
    if (caughtUpCount < placement.voters().size()) {
      return Action.WAIT;
    }
    return surplusNodeId == NodeInfo.NO_NODE
        ? Action.HAND_OVER
        : new Change(without(voters, surplusNodeId), learners);
  }

  private static boolean isCaughtUp(Progress follower, Readiness minReadiness, long catchUpIndex) {
    return follower.readiness.isAtLeast(minReadiness)
        && follower.unreachableTicks == 0
        && follower.matchIndex >= catchUpIndex;
  }

  private static List<Integer> with(List<Integer> nodeIds, int added) {
    return Stream.concat(nodeIds.stream(), Stream.of(added)).toList();
  }

  private static List<Integer> without(List<Integer> nodeIds, int removed) {
    return nodeIds.stream().filter(nodeId -> nodeId != removed).toList();
  }
}
