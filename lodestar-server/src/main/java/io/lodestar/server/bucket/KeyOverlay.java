package io.lodestar.server.bucket;

import static java.util.Objects.requireNonNull;

import io.lodestar.core.memory.MemoryAccount;
import io.lodestar.core.protocol.Refusal;
import io.lodestar.core.protocol.Responses;
import io.lodestar.core.protocol.WriteRun;
import io.lodestar.core.protocol.WriteStatus;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import org.jspecify.annotations.Nullable;

/** A leader's view of the idempotency keys: the committed table, and its own unanswered runs. */
final class KeyOverlay {
  /** This many take about a millisecond on every replica. */
  private static final int MAX_EXPIRY_COUNT = 2048;

  private static final String UNKNOWN_OUTCOME_MESSAGE =
      "the outcome of this idempotency key is unknown: a node that was declared lost may have"
          + " held its result. This attempt had no effect, and repetitions get the same answer."
          + " New keys work again when session.timeout has passed since the loss";

  private record PendingKey(long fingerprint, int runCount) {}

  private final SessionTable table;
  private final MemoryAccount memory;
  private final Long2ObjectOpenHashMap<PendingKey> pendingKeys = new Long2ObjectOpenHashMap<>(0);
  private long loggedCommitIndex;

  KeyOverlay(SessionTable table, MemoryAccount memory) {
    this.table = table;
    this.memory = memory;
  }

  boolean isKnown(long id) {
    return pendingKeys.containsKey(id) || table.getKeys().find(id) != null;
  }

  /** Returns why a run with a key cannot be evaluated now, or null if it can. */
  @Nullable RunRefusal check(WriteRun run) {
    if (run.firstSequence() != 0 || run.confirmedSequence() != 0 || run.count() != 1) {
      return new RunRefusal(
          Refusal.INVALID, "a run with an idempotency key must be one write with sequence 0");
    }
    PendingKey pending = pendingKeys.get(run.sessionId());
    KeyResult committed = table.getKeys().find(run.sessionId());
    if (pending != null || committed != null) {
      long fingerprint =
          pending != null ? pending.fingerprint() : requireNonNull(committed).fingerprint();
      if (run.fingerprint() != fingerprint) {
        return new RunRefusal(
            Refusal.INVALID, "the idempotency key was already used for a different write");
      }
    }
    return checkSpace(/* isNewKey= */ pending == null && committed == null);
  }

  /**
   * Admits a run that passed {@link #check}, until {@link #answerRun}, and returns whether its
   * write must be evaluated.
   *
   * @param mayBeLost whether a lost entry may have held the key. It is then logged without a
   *     result, so that its outcome stays unknown for as long as it is repeated.
   */
  boolean admit(WriteRun run, boolean mayBeLost, EntryBuilder entry) {
    long id = run.sessionId();
    PendingKey pending = pendingKeys.get(id);
    pendingKeys.put(
        id, new PendingKey(run.fingerprint(), pending == null ? 1 : pending.runCount() + 1));
    KeyResult committed = table.getKeys().find(id);
    if (committed != null) {
      // The record is complete, because an unapplied expiry may precede it.
      entry.addKeyResult(committed.markCommitted(), run.sessionStamp());
    } else if (pending == null && mayBeLost) {
      entry.addKeyResult(KeyResult.ofUnknownOutcome(id, run.fingerprint()), run.sessionStamp());
    }
    return committed == null && pending == null && !mayBeLost;
  }

  /** Writes the committed result of an admitted run whose entry is applied, and releases it. */
  void answerRun(WriteRun run, Responder responder) {
    KeyResult result = requireNonNull(table.getKeys().find(run.sessionId()));
    WriteStatus status = result.status();
    if (status == null) {
      Responses.writeWriteRefusal(
          responder.getFrame(), run, Refusal.OUTCOME_UNKNOWN, 0, UNKNOWN_OUTCOME_MESSAGE);
    } else {
      Responses.writeWriteResult(
          responder.getResultFrame(), run.tag(), 0, status, result.offset(), result.error());
    }
    PendingKey pending = requireNonNull(pendingKeys.remove(run.sessionId()));
    if (pending.runCount() > 1) {
      pendingKeys.put(
          run.sessionId(), new PendingKey(pending.fingerprint(), pending.runCount() - 1));
    }
  }

  /** Lets a survivor keep the results of the applied keys even if history replaces its log. */
  void logCommit(long appliedIndex, EntryBuilder entry) {
    if (entry.getLength() > 0 && table.hasKeyAfter(loggedCommitIndex)) {
      loggedCommitIndex = appliedIndex;
      entry.addCommit(appliedIndex);
    }
  }

  /**
   * Logs the expiry of the oldest keys if they have been unused since {@code cutoffNanos}, and
   * returns whether it did.
   */
  boolean logExpiry(long cutoffNanos, EntryBuilder entry) {
    KeyAges.Sample oldest = table.getKeyAges().getOldest();
    if (oldest == null || oldest.nanos() - cutoffNanos > 0) {
      return false;
    }
    entry.addKeyExpiry(
        Math.min(oldest.lastIndex(), table.getKeys().findIndexAfter(MAX_EXPIRY_COUNT)),
        oldest.stamp());
    return true;
  }

  /** New keys leave some space to repetitions, each of which also adds a record. */
  private @Nullable RunRefusal checkSpace(boolean isNewKey) {
    long byteCount = table.getKeys().getByteCount();
    if (byteCount >= (isNewKey ? KeyTable.MAX_BYTES - (1 << 20) : KeyTable.MAX_BYTES)) {
      return new RunRefusal(
          Refusal.OVERLOADED,
          "the bucket's idempotency keys take %d of at most %d bytes; they expire after session.timeout"
              .formatted(byteCount, KeyTable.MAX_BYTES));
    }
    if (isNewKey && memory.isFull()) {
      return new RunRefusal(
          Refusal.OVERLOADED,
          "the shard's idempotency keys take %d of at most %d bytes; they expire after session.timeout"
              .formatted(memory.getUsedBytes(), memory.getLimitBytes()));
    }
    return null;
  }
}
