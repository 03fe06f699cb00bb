package io.lodestar.server.frontend;

import static com.google.common.base.Preconditions.checkState;

import io.lodestar.server.replication.PublishedReplica.Leadership;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * One attempt to have a quorum confirm a bucket's leader. Waiters can join only until its first
 * request is sent, so each confirmation is younger than their lookups.
 */
final class Proof {
  /** Gets one call from each proof that it has joined. */
  interface Waiter {
    void onProved();

    void onUnproved();
  }

  final long groupId;
  final Leadership leadership;
  final long startNanos;
  private final List<Waiter> waiters = new ArrayList<>(2);

  // One bit for each of the leadership's peers, so that none counts twice.
  private long askedPeers;
  private long pendingPeers;
  private long confirmedPeers;

  private boolean isSent;
  private boolean isFinished;

  Proof(long groupId, Leadership leadership, long startNanos) {
    this.groupId = groupId;
    this.leadership = leadership;
    this.startNanos = startNanos;
  }

  boolean isOpen() {
    return !isSent && !isFinished;
  }

  boolean isFinished() {
    return isFinished;
  }

  /** Returns false if {@code waiter} was the last to join. */
  boolean addWaiter(Waiter waiter) {
    checkState(isOpen(), "the proof of groupId=%s has begun", groupId);
    return (waiters.isEmpty() || !waiters.getLast().equals(waiter)) && waiters.add(waiter);
  }

  boolean canAsk(int peerIndex) {
    return ((askedPeers | confirmedPeers) & 1L << peerIndex) == 0;
  }

  void recordAsked(int peerIndex) {
    askedPeers |= 1L << peerIndex;
    pendingPeers |= 1L << peerIndex;
  }

  void recordSent() {
    isSent = true;
  }

  /** Returns whether those that were asked can still make a quorum. */
  boolean hasEnoughPeers() {
    return Long.bitCount(confirmedPeers | pendingPeers) >= leadership.neededCount();
  }

  /** Takes the answer of a peer that was asked. */
  void recordAnswer(int nodeId, boolean isConfirmed) {
    pendingPeers &= ~(1L << leadership.findPeerIndex(nodeId));
    if (isConfirmed) {
      recordConfirmation(nodeId);
    }
  }

  /** Does nothing unless {@code nodeId} is a voter. */
  void recordConfirmation(int nodeId) {
    int peerIndex = leadership.findPeerIndex(nodeId);
    if (peerIndex >= 0) {
      confirmedPeers |= 1L << peerIndex;
      if (Long.bitCount(confirmedPeers) >= leadership.neededCount()) {
        finish(Waiter::onProved);
      }
    }
  }

  void fail() {
    finish(Waiter::onUnproved);
  }

  private void finish(Consumer<Waiter> notification) {
    if (!isFinished) {
      isFinished = true;
      waiters.forEach(notification);
      waiters.clear();
    }
  }
}
