package io.lodestar.raft;

import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * Linearizable reads (ReadIndex). A read waits until a quorum has confirmed the leader in a round
 * that started after the read arrived, and until the commit index at its arrival is applied.
 */
final class ReadIndexQueue {
  private record Read(long round, long commitIndex, long deadlineTick, ReadListener listener) {}

  private final ReplicaState state;
  private final ArrayDeque<Read> waitingReads = new ArrayDeque<>();
  private final ArrayDeque<Read> refusedReads = new ArrayDeque<>();
  private long tickCount;

  /** The size of both queues, which spares a replica without reads their cache misses. */
  private int readCount;

  ReadIndexQueue(ReplicaState state) {
    this.state = state;
  }

  void add(@Nullable Leader leader, ReadListener listener) {
    long round = state.context.getNextRound();
    long deadlineTick = tickCount + 2L * state.options.electionTicks();
    var read = new Read(round, state.commitIndex, deadlineTick, listener);
    readCount++;
    if (leader == null) {
      refusedReads.add(read);
      return;
    }
    if (waitingReads.isEmpty() || waitingReads.getLast().round < round) {
      requestConfirmations(leader, round, state.membership.getQuorumSize() - 1);
    }
    waitingReads.add(read);
  }

  /** Repeats lost requests and refuses expired reads. Returns true while reads wait. */
  boolean tick(Leader leader) {
    if (readCount == 0) {
      return false;
    }
    tickCount++;
    while (!waitingReads.isEmpty() && waitingReads.getFirst().deadlineTick <= tickCount) {
      refusedReads.add(waitingReads.remove());
    }
    if (waitingReads.isEmpty()) {
      return false;
    }
    requestConfirmations(leader, waitingReads.getLast().round, Integer.MAX_VALUE);
    return true;
  }

  void refuseAll() {
    refusedReads.addAll(waitingReads);
    waitingReads.clear();
  }

  /**
   * Runs the listeners of the reads that are decided. Reads that they add wait for a later call.
   */
  void deliver(@Nullable Leader leader) {
    if (readCount == 0) {
      return;
    }
    for (int remaining = refusedReads.size();
        remaining > 0 && !refusedReads.isEmpty();
        remaining--) {
      readCount--;
      refusedReads.remove().listener.onRefused();
    }
    if (leader == null || waitingReads.isEmpty()) {
      return;
    }
    long confirmedRound =
        leader.getReplicator().getQuorumValue(Long.MAX_VALUE, follower -> follower.confirmedRound);
    for (int remaining = waitingReads.size();
        remaining > 0 && !waitingReads.isEmpty();
        remaining--) {
      Read read = waitingReads.getFirst();
      long readIndex = Math.max(read.commitIndex, leader.getServingIndex());
      if (read.round > confirmedRound || readIndex > state.appliedIndex) {
        return;
      }
      readCount--;
      waitingReads.remove();
      read.listener.onConfirmed(readIndex);
    }
  }

  /** Asks every voter, and all but {@code neededCount} of them as spares. */
  private void requestConfirmations(Leader leader, long round, int neededCount) {
    Progress[] followers = leader.getReplicator().getFollowers();
    for (Progress follower : followers) {
      if (follower.voter && follower.confirmedRound < round) {
        state.context.requestConfirmation(
            follower.nodeId, countPreferredVoters(followers, follower) >= neededCount);
      }
    }
  }

  /**
   * Ranks by the ids that follow this node's, so that its groups agree and share their requests.
   */
  private int countPreferredVoters(Progress[] followers, Progress follower) {
    int count = 0;
    for (Progress other : followers) {
      if (other.voter
          && isResponsive(other)
          && (!isResponsive(follower)
              || Integer.compareUnsigned(
                      other.nodeId - state.selfId, follower.nodeId - state.selfId)
                  < 0)) {
        count++;
      }
    }
    return count;
  }

  /** A follower that receives or replays a backlog has a busy loop, and answers late. */
  private boolean isResponsive(Progress follower) {
    return !follower.probing
        && follower.readiness == Readiness.READY
        && !state.isCatchingUp(follower)
        && !state.context.isSlow(follower.nodeId);
  }
}
