package io.lodestar.server.bucket;

import static com.google.common.base.Preconditions.checkState;

import io.lodestar.server.replication.Replica;
import java.util.ArrayDeque;
import java.util.Iterator;

/** Proposes a leader's entries, and tells those who wait for one when it is applied. */
final class Proposer {
  /** Waits for the entry that is being built. Exactly one of its methods is called. */
  interface Waiter {
    void onApplied();

    /** The leader stepped down; the entry may still commit. */
    void onAbandoned();

    /**
     * Reads what {@link #onApplied} will, which has left the CPU cache, and returns any sum of it.
     */
    default long prefetch() {
      return 0;
    }
  }

  /** An entry is cut at this size, which keeps the pipeline to the followers full. */
  private static final int TARGET_ENTRY_BYTES = 256 << 10;

  private record Proposal(long index, int waiterCount) {}

  private final Replica replica;
  private final Timestamper timestamper;
  private final EntryBuilder entry;
  private final Overlay overlay;
  private final ArrayDeque<Proposal> proposals = new ArrayDeque<>();
  private final ArrayDeque<Waiter> waiters = new ArrayDeque<>();

  private int unsealedWaiterCount;
  private boolean sealRequested;

  @SuppressWarnings("unused") // Keeps the compiler from removing the reads.
  private long prefetchSum;

  Proposer(Replica replica, Timestamper timestamper, EntryBuilder entry, Overlay overlay) {
    this.replica = replica;
    this.timestamper = timestamper;
    this.entry = entry;
    this.overlay = overlay;
  }

  /** Makes sure that the current entry is proposed with the next flush, even if it is empty. */
  void requestSeal() {
    if (!sealRequested) {
      sealRequested = true;
      replica.requestSeal();
    }
  }

  void awaitEntry(Waiter waiter) {
    waiters.addLast(waiter);
    unsealedWaiterCount++;
    requestSeal();
  }

  boolean isEntryFull() {
    return entry.getLength() >= TARGET_ENTRY_BYTES;
  }

  void seal() {
    sealRequested = false;
    if (entry.getLength() == 0 && unsealedWaiterCount == 0) {
      return;
    }
    byte[] payload = timestamper.sealEntry();
    overlay.relocate(payload);
    proposals.addLast(new Proposal(replica.propose(payload), unsealedWaiterCount));
    unsealedWaiterCount = 0;
  }

  void onApplied(LogPosition position) {
    Proposal proposal = proposals.removeFirst();
    checkState(
        proposal.index() == position.index(),
        "applied index=%s, but the oldest proposal has index=%s",
        position.index(),
        proposal.index());
    Iterator<Waiter> iterator = waiters.iterator();
    for (int remaining = proposal.waiterCount(); remaining > 0; remaining--) {
      prefetchSum += iterator.next().prefetch();
    }
    overlay.removeApplied(position.endOffset());
    for (int remaining = proposal.waiterCount(); remaining > 0; remaining--) {
      waiters.removeFirst().onApplied();
    }
    if (proposals.isEmpty()) {
      entry.trimBuffers();
    }
  }

  void abandon() {
    while (!waiters.isEmpty()) {
      waiters.removeFirst().onAbandoned();
    }
  }
}
