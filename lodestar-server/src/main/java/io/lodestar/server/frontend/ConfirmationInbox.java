package io.lodestar.server.frontend;

import io.lodestar.core.bytes.MalformedDataException;
import io.lodestar.core.protocol.ConfirmationAddress;
import io.lodestar.core.protocol.LookupNonce;
import io.lodestar.server.replication.PublishedReplica.Leadership;
import it.unimi.dsi.fastutil.ints.IntArraySet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMaps;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayDeque;
import java.util.Iterator;
import org.jspecify.annotations.Nullable;

/**
 * Matches the lookup frames of one client connection with the terms that the client has asked
 * followers to send. A follower learns a nonce only after the frame's lookups have begun, so its
 * terms count like an answer to ReadIndex, whether they arrive before the frame or after it. Time
 * decides only when ReadIndex takes over. See journal/proof-of-leadership.md.
 */
final class ConfirmationInbox {
  // Beyond these limits the oldest entry is dropped, and its lookups use ReadIndex.
  private static final int MAX_EXPECTED_COUNT = 256;
  private static final int MAX_EARLY_COUNT = 64;
  private static final int MAX_EARLY_GROUP_COUNT = 2048;

  private static final int[] NO_FOLLOWERS = {};

  /** {@code proofs} are those of the nonce's frame, by group id. */
  private record ExpectedTerms(
      int followerId, long nonce, long startNanos, Long2ObjectMap<Proof> proofs) {}

  private record EarlyTerms(int followerId, FollowerTerms terms) {}

  private final LeadershipProver prover;
  private final ConfirmationAddress address;

  // Oldest first.
  private final ArrayDeque<ExpectedTerms> expectedTerms = new ArrayDeque<>(4);
  private final ArrayDeque<EarlyTerms> earlyTerms = new ArrayDeque<>(4);

  /** No lookup waits for these, until their terms arrive in time again. */
  private final IntSet lateFollowerIds = new IntArraySet();

  private int earlyGroupCount;
  private long nonce = -1;

  // These belong to the frame of the newest nonce, and are empty once that has been served.
  private int[] followerIds = NO_FOLLOWERS;
  private Long2ObjectMap<Proof> proofs = Long2ObjectMaps.emptyMap();

  ConfirmationInbox(LeadershipProver prover, ConfirmationAddress address) {
    this.prover = prover;
    this.address = address;
  }

  ConfirmationAddress getAddress() {
    return address;
  }

  /** Precedes a lookup frame. */
  void startFrame(LookupNonce announcement, long nowNanos) {
    if (announcement.nonce() <= nonce) {
      throw new MalformedDataException(
          "nonce=" + announcement.nonce() + " does not exceed the previous nonce=" + nonce);
    }
    nonce = announcement.nonce();
    followerIds = announcement.followerIds();
    proofs = new Long2ObjectOpenHashMap<>(4);
    while (!expectedTerms.isEmpty()
        && nowNanos - expectedTerms.getFirst().startNanos() >= prover.getLateNanos()) {
      int followerId = expectedTerms.remove().followerId();
      if (prover.hasLink(followerId)) {
        lateFollowerIds.add(followerId);
      }
    }
  }

  /** Like {@link LeadershipProver#requestProof}, which it uses unless it expects a quorum. */
  @SuppressWarnings("ReferenceEquality")
  @Nullable Proof requestProof(long groupId, Leadership leadership, long nowNanos) {
    Proof proof = proofs.get(groupId);
    if (proof == null && expectsQuorum(leadership, nowNanos)) {
      proof = prover.startDeferredProof(groupId, leadership, nowNanos);
      proofs.put(groupId, proof);
    }
    return proof != null && proof.leadership == leadership
        ? proof
        : prover.requestProof(groupId, leadership, nowNanos);
  }

  /** Follows each lookup frame, once all of its lookups have joined their proofs. */
  void finishFrame(long startNanos) {
    for (int followerId : followerIds) {
      FollowerTerms terms = takeEarlyTerms(followerId);
      if (terms != null) {
        lateFollowerIds.remove(followerId);
        applyTerms(followerId, terms, proofs, startNanos);
      } else {
        if (expectedTerms.size() == MAX_EXPECTED_COUNT) {
          expectedTerms.remove();
        }
        expectedTerms.add(new ExpectedTerms(followerId, nonce, startNanos, proofs));
      }
    }
    if (!proofs.isEmpty()) {
      prover.scheduleLateCheck();
    }
    followerIds = NO_FOLLOWERS;
    proofs = Long2ObjectMaps.emptyMap();
  }

  void handleTerms(int followerId, FollowerTerms terms, long nowNanos) {
    if (terms.nonce() > nonce || (terms.nonce() == nonce && followerIds.length > 0)) {
      addEarlyTerms(new EarlyTerms(followerId, terms));
      return;
    }
    for (Iterator<ExpectedTerms> iterator = expectedTerms.iterator(); iterator.hasNext(); ) {
      ExpectedTerms expected = iterator.next();
      if (expected.nonce() == terms.nonce() && expected.followerId() == followerId) {
        iterator.remove();
        if (nowNanos - expected.startNanos() >= prover.getMaxWaitNanos(followerId)) {
          lateFollowerIds.add(followerId);
        } else {
          lateFollowerIds.remove(followerId);
        }
        applyTerms(followerId, terms, expected.proofs(), nowNanos);
        return;
      }
    }
  }

  private boolean expectsQuorum(Leadership leadership, long nowNanos) {
    int voterCount = 0;
    for (int followerId : followerIds) {
      if (leadership.findPeerIndex(followerId) >= 0
          && !lateFollowerIds.contains(followerId)
          && prover.isPeerAnswering(followerId, nowNanos)) {
        voterCount++;
      }
    }
    return voterCount >= leadership.neededCount();
  }

  private void applyTerms(
      int followerId, FollowerTerms terms, Long2ObjectMap<Proof> frameProofs, long nowNanos) {
    for (int i = 0; i < terms.groupIds().length; i++) {
      Proof proof = frameProofs.get(terms.groupIds()[i]);
      if (proof == null || proof.isFinished()) {
        continue;
      }
      if (terms.minTerms()[i] <= proof.leadership.term()) {
        proof.recordConfirmation(followerId);
      } else {
        prover.askForQuorum(proof, nowNanos);
      }
    }
  }

  private void addEarlyTerms(EarlyTerms early) {
    earlyTerms.add(early);
    earlyGroupCount += early.terms().groupIds().length;
    while (earlyTerms.size() > MAX_EARLY_COUNT || earlyGroupCount > MAX_EARLY_GROUP_COUNT) {
      earlyGroupCount -= earlyTerms.remove().terms().groupIds().length;
    }
  }

  /** Also drops the terms of earlier nonces that it passes. */
  private @Nullable FollowerTerms takeEarlyTerms(int followerId) {
    for (Iterator<EarlyTerms> iterator = earlyTerms.iterator(); iterator.hasNext(); ) {
      EarlyTerms early = iterator.next();
      boolean isMatch = early.terms().nonce() == nonce && early.followerId() == followerId;
      if (isMatch || early.terms().nonce() < nonce) {
        iterator.remove();
        earlyGroupCount -= early.terms().groupIds().length;
      }
      if (isMatch) {
        return early.terms();
      }
    }
    return null;
  }
}
