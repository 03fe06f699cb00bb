package io.lodestar.server.bucket;

import static com.google.common.base.Preconditions.checkState;

import io.lodestar.core.history.TermLog;
import io.lodestar.server.bucket.evaluation.Overlay;
import io.lodestar.server.bucket.log.EntryBuilder;
import io.lodestar.server.bucket.log.LogPosition;
import io.lodestar.server.replication.Replica;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;

/** Proposes a leader's entries, and tells those who wait for one when it is applied. */
final class Proposer {
  /** Receives the request batches of each entry, in order. */
  interface RequestBatchListener {
    void onApplied(List<PendingRequestBatch> batches);

    /** The leader stepped down; the entry may still commit. */
    void onAbandoned(PendingRequestBatch batch);
  }

  /** Waits for the next entry. */
  interface Waiter {
    /** {@code isApplied} is false if the leader stepped down; the entry may then still commit. */
    void onFinished(boolean isApplied);
  }

  /** An entry is cut at this size, which keeps the pipeline to the followers full. */
  private static final int TARGET_ENTRY_BYTES = 256 << 10;

  private record Proposal(long index, List<PendingRequestBatch> batches, List<Waiter> waiters) {}

  private final Replica replica;
  private final Timestamper timestamper;
  private final EntryBuilder entry;
  private final Overlay overlay;
  private final RequestBatchListener listener;
  private final ArrayDeque<Proposal> proposals = new ArrayDeque<>(2);
  private List<Waiter> unsealedWaiters = List.of();
  private boolean sealRequested;

  /** The id of this leader's term, until an entry has it. */
  private int unloggedTermId;

  Proposer(
      Replica replica,
      int termId,
      Timestamper timestamper,
      EntryBuilder entry,
      Overlay overlay,
      RequestBatchListener listener) {
    this.replica = replica;
    unloggedTermId = termId;
    this.timestamper = timestamper;
    this.entry = entry;
    this.overlay = overlay;
    this.listener = listener;
  }

  /** Makes sure that this leader takes part in the next round. */
  void requestSeal() {
    if (!sealRequested) {
      sealRequested = true;
      replica.requestSeal();
    }
  }

  /** Makes sure that an entry is proposed, even an empty one. */
  void awaitEntry(Waiter waiter) {
    if (unsealedWaiters.isEmpty()) {
      unsealedWaiters = new ArrayList<>();
    }
    unsealedWaiters.add(waiter);
    requestSeal();
  }

  boolean hasUnappliedProposals() {
    return !proposals.isEmpty();
  }

  boolean isEntryFull() {
    return entry.getLength() >= TARGET_ENTRY_BYTES;
  }

  /**
   * Proposes the entry, which holds the last results of {@code batches}, unless it has no purpose.
   */
  void seal(List<PendingRequestBatch> batches) {
    sealRequested = false;
    if (entry.getLength() == 0 && batches.isEmpty() && unsealedWaiters.isEmpty()) {
      return;
    }
    if (unloggedTermId != TermLog.UNKNOWN && entry.hasChanges()) {
      entry.addTerm(unloggedTermId);
      unloggedTermId = TermLog.UNKNOWN;
    }
    byte[] payload = timestamper.sealEntry();
    overlay.relocate(payload);
    proposals.addLast(new Proposal(replica.propose(payload), batches, unsealedWaiters));
    unsealedWaiters = List.of();
  }

  void onApplied(LogPosition position) {
    Proposal proposal = proposals.removeFirst();
    checkState(
        proposal.index() == position.index(),
        "applied index=%s, but the oldest proposal has index=%s",
        position.index(),
        proposal.index());
    overlay.removeApplied(position.endOffset());
    listener.onApplied(proposal.batches());
    proposal.waiters().forEach(waiter -> waiter.onFinished(true));
  }

  void abandon() {
    proposals.addLast(new Proposal(0, List.of(), unsealedWaiters));
    unsealedWaiters = List.of();
    while (!proposals.isEmpty()) {
      Proposal proposal = proposals.removeFirst();
      proposal.batches().forEach(listener::onAbandoned);
      proposal.waiters().forEach(waiter -> waiter.onFinished(false));
    }
  }
}
