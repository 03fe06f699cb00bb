package io.lodestar.server.bucket;

import static java.util.Objects.requireNonNull;

import io.lodestar.core.memory.MemoryAccount;
import io.lodestar.core.protocol.Refusal;
import io.lodestar.core.protocol.Responses;
import io.lodestar.core.protocol.WriteFingerprints;
import io.lodestar.core.protocol.WriteRun;
import io.lodestar.core.protocol.WriteStatus;
import io.lodestar.core.schema.Schema;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A leader's view of the idempotency keys: the committed table, and its own unanswered runs. */
final class KeyOverlay {
  /** Bounds an entry. */
  private static final int MAX_ENTRY_RENEWAL_COUNT = 2048;

  private static final String UNKNOWN_OUTCOME_MESSAGE =
      "the outcome of this idempotency key is unknown: a node that was declared lost may have"
          + " held its result, or the call was delayed until the result may have expired. This attempt"
          + " had no effect, and repetitions get the same answer. After a loss, new keys work again"
          + " when session.timeout has passed";

  private record PendingKey(long fingerprint, int runCount) {}

  private final SessionTable table;
  private final MemoryAccount memory;
  private final Supplier<SessionLimits> limits;
  private final Long2ObjectOpenHashMap<PendingKey> pendingKeys = new Long2ObjectOpenHashMap<>(0);
  private final KeyExpiry expiry;

  /** The renewals that this leader has yet to log, by id. */
  private final Long2ObjectLinkedOpenHashMap<KeyResult> unloggedRenewals =
      new Long2ObjectLinkedOpenHashMap<>(0);

  /** The ids of those, and of the logged renewals that are not applied yet. */
  private final LongOpenHashSet unappliedRenewals = new LongOpenHashSet(0);

  private boolean hasUndatedUse;
  private long loggedCommitIndex;

  KeyOverlay(
      SessionTable table, MemoryAccount memory, Supplier<SessionLimits> limits, KeyExpiry expiry) {
    this.limits = limits;
    this.expiry = expiry;
    this.table = table;
    this.memory = memory;
  }

  KeyExpiry getExpiry() {
    return expiry;
  }

  /** Returns {@code run} with the id under which its key is stored, or will be. */
  WriteRun resolveKey(WriteRun run) {
    KeyResult stored = run.hasIdempotencyKey() ? table.getKeys().find(run.unscopedKeyId()) : null;
    return stored != null && WriteFingerprints.isLegacy(stored.fingerprint())
        ? run.withUnscopedKey()
        : run;
  }

  boolean isKnown(long id) {
    return pendingKeys.containsKey(id) || table.getKeys().find(id) != null;
  }

  /** Returns why a run with a key cannot be evaluated now, or null if it can. */
  @Nullable RunRefusal check(WriteRun run, Schema schema) {
    if (run.firstSequence() != 0 || run.confirmedSequence() != 0 || run.count() != 1) {
      return new RunRefusal(
          Refusal.INVALID, "a run with an idempotency key must be one write with sequence 0");
    }
    PendingKey pending = pendingKeys.get(run.sessionId());
    KeyResult committed = table.getKeys().find(run.sessionId());
    if (pending != null || committed != null) {
      long fingerprint =
          pending != null ? pending.fingerprint() : requireNonNull(committed).fingerprint();
      return switch (WriteFingerprints.compareRun(schema, run, fingerprint)) {
        case SAME -> null;
        case DIFFERENT ->
            new RunRefusal(
                Refusal.INVALID, "the idempotency key was already used for a different write");
        case UNKNOWN ->
            new RunRefusal(
                Refusal.OUTCOME_UNKNOWN,
                "the idempotency key was used before the upgrade, for this write or a different one."
                    + " This attempt had no effect");
      };
    }
    return checkSpace(
        expiry.mayHaveExpired(run) || table.mayLackSessions() ? 0 : Refusal.NEW_KEY_DETAIL);
  }

  /**
   * Makes a known key count as used although its repetition gets no record. Returns whether {@link
   * #logRenewals} must follow.
   */
  boolean renewKey(WriteRun run) {
    long id = resolveKey(run).sessionId();
    KeyResult committed = table.getKeys().find(id);
    if (committed == null
        || table.getKeyAges().getRenewedIds().contains(id)
        || !unappliedRenewals.add(id)) {
      return false;
    }
    unloggedRenewals.put(id, committed.markCommitted());
    return true;
  }

  /** Logs the renewals of {@link #renewKey}, and returns whether more remain. */
  boolean logRenewals(EntryBuilder entry, Consumer<Proposer.Waiter> awaitEntry) {
    if (unloggedRenewals.isEmpty()) {
      return false;
    }
    var ids = new LongArrayList();
    while (!unloggedRenewals.isEmpty() && ids.size() < MAX_ENTRY_RENEWAL_COUNT) {
      KeyResult result = unloggedRenewals.removeFirst();
      entry.addKeyRenewal(result, table.getKeyAges().getMaxStamp());
      ids.add(result.id());
    }
    hasUndatedUse = true;
    awaitEntry.accept(_ -> ids.forEach(unappliedRenewals::remove));
    return !unloggedRenewals.isEmpty();
  }

  /** Notes that the entry has a use of a key, which {@link #logCommit} then dates. */
  void recordUse() {
    hasUndatedUse = true;
  }

  /**
   * Admits a run that passed {@link #check}, until {@link #answerRun}, and returns whether its
   * write must be evaluated.
   *
   * @param mayBeLost whether a lost entry or an expired record may have held the key. It is then
   *     logged without a result, so that its outcome stays unknown for as long as it is repeated.
   */
  boolean admit(WriteRun run, boolean mayBeLost, EntryBuilder entry) {
    long id = run.sessionId();
    PendingKey pending = pendingKeys.get(id);
    pendingKeys.put(
        id, new PendingKey(run.fingerprint(), pending == null ? 1 : pending.runCount() + 1));
    KeyResult committed = table.getKeys().find(id);
    if (committed != null) {
      // The record is complete, because an unapplied expiry may precede it.
      if (table.getKeys().getByteCount() < KeyTable.MAX_BYTES) {
        entry.addKeyResult(committed.markCommitted(), run.sessionStamp());
      } else {
        entry.addKeyRenewal(committed.markCommitted(), run.sessionStamp());
      }
    } else if (pending != null) {
      // The original write precedes this record, and may have been waiting for its commit for long.
      entry.addKeyRenewal(KeyResult.ofUnknownOutcome(id, run.fingerprint()), run.sessionStamp());
    } else if (mayBeLost) {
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

  /**
   * Dates the entry's keys, and lets a survivor keep the results of the applied ones even if
   * history replaces its log.
   */
  void logCommit(long appliedIndex, EntryBuilder entry) {
    if (hasUndatedUse && entry.getLength() > 0) {
      expiry.logClock(entry);
    }
    hasUndatedUse = false;
    if (entry.getLength() > 0 && table.hasKeyAfter(loggedCommitIndex)) {
      loggedCommitIndex = appliedIndex;
      entry.addCommit(appliedIndex);
    }
  }

  /** See {@link KeyExpiry#logExpiry}. */
  boolean logExpiry(EntryBuilder entry) {
    return expiry.logExpiry(
        entry,
        id ->
            table.getKeyAges().getRenewedIds().contains(id)
                || unappliedRenewals.contains(id)
                || pendingKeys.containsKey(id));
  }

  /** New keys leave some space to repetitions, each of which also adds a record. */
  private @Nullable RunRefusal checkSpace(long detail) {
    long byteCount = table.getKeys().getByteCount();
    if (byteCount >= KeyTable.MAX_BYTES - (1 << 20)) {
      return new RunRefusal(
          Refusal.OVERLOADED,
          detail,
          "the bucket's idempotency keys take %d of at most %d bytes; they expire after session.timeout"
              .formatted(byteCount, KeyTable.MAX_BYTES));
    }
    long walLimitBytes = limits.get().maxShardKeyBytes();
    if (memory.isFull() || memory.getUsedBytes() >= walLimitBytes) {
      return new RunRefusal(
          Refusal.OVERLOADED,
          detail,
          "the shard's idempotency keys take %d of at most %d bytes; they expire after session.timeout"
              .formatted(memory.getUsedBytes(), Math.min(walLimitBytes, memory.getLimitBytes())));
    }
    return null;
  }
}
