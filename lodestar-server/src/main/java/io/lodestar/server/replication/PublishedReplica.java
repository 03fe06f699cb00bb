package io.lodestar.server.replication;

import com.google.common.primitives.Ints;
import io.lodestar.raft.RaftReplica;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What other threads may know of a replica, so that they can prove and confirm leadership without
 * its shard. The shard updates it before each message that the replica sends. It may thus lag
 * behind the replica, but never behind what another node has learned from it. See
 * journal/network-thread.md.
 */
public final class PublishedReplica {
  /**
   * A term in which the replica serves, under one configuration.
   *
   * @param peerIds the other voters, starting after this node, so that its groups ask the same ones
   * @param neededCount how many of them make a quorum with this node
   */
  public record Leadership(long term, int[] peerIds, int neededCount) {
    /** Returns -1 unless {@code nodeId} is in {@link #peerIds}. */
    public int findPeerIndex(int nodeId) {
      return Ints.indexOf(peerIds, nodeId);
    }
  }

  private final int nodeId;
  private volatile long minConfirmedTerm = Long.MAX_VALUE;
  private volatile @Nullable Leadership leadership;

  /** Whether a follower may know of a commit that this leader has not applied. */
  private volatile boolean isBehind;

  // Only the shard uses these.
  private List<Integer> voters = List.of();
  private long appliedIndex;
  private long sentCommitIndex;

  PublishedReplica(int nodeId) {
    this.nodeId = nodeId;
  }

  /**
   * Returns null unless the replica serves, and its state machine has applied every commit of which
   * it has told anyone. A read that follows is linearizable if a quorum confirms the term after the
   * client has begun the read.
   */
  public @Nullable Leadership findLeadership() {
    Leadership current = leadership;
    return isBehind ? null : current;
  }

  /** See {@link RaftReplica#getMinConfirmedTerm}. */
  long getMinConfirmedTerm() {
    return minConfirmedTerm;
  }

  /** Precedes a message. {@code isServing} is whether the state machine leads the current term. */
  void publishBeforeMessage(RaftReplica raft, boolean isServing) {
    if (isServing) {
      sentCommitIndex = raft.getCommitIndex();
    }
    publish(raft, isServing);
  }

  /** Called while the state machine has completely applied what {@code raft} counts as applied. */
  void publishAfterApplying(RaftReplica raft, boolean isServing) {
    appliedIndex = raft.getAppliedIndex();
    publish(raft, isServing);
  }

  void withdraw() {
    leadership = null;
    minConfirmedTerm = Long.MAX_VALUE;
  }

  @SuppressWarnings("ReferenceEquality") // A new list stands for any change of the quorum.
  private void publish(RaftReplica raft, boolean isServing) {
    // Each field is written only if it changes, since other cores keep reading them.
    if (minConfirmedTerm != raft.getMinConfirmedTerm()) {
      minConfirmedTerm = raft.getMinConfirmedTerm();
    }
    Leadership current = leadership;
    if (!isServing) {
      if (current != null) {
        leadership = null;
      }
      sentCommitIndex = 0;
      return;
    }
    if (isBehind != sentCommitIndex > appliedIndex) {
      isBehind = sentCommitIndex > appliedIndex;
    }
    if (current == null || current.term != raft.getTerm() || voters != raft.getEffectiveVoters()) {
      voters = raft.getEffectiveVoters();
      leadership = new Leadership(raft.getTerm(), listPeerIds(), raft.getQuorumSize() - 1);
    }
  }

  private int[] listPeerIds() {
    return voters.stream()
        .filter(voterId -> voterId != nodeId)
        .sorted(Comparator.comparingLong(voterId -> Integer.toUnsignedLong(voterId - nodeId)))
        .mapToInt(Integer::intValue)
        .toArray();
  }
}
