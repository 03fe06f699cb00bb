package io.lodestar.server.bucket.session;

import static java.util.Objects.requireNonNull;

import io.lodestar.core.memory.MemoryAccount;
import io.lodestar.core.protocol.Refusal;
import io.lodestar.core.protocol.Responses;
import io.lodestar.core.protocol.WriteFingerprints;
import io.lodestar.core.protocol.WriteRequestBatch;
import io.lodestar.core.protocol.WriteStatus;
import io.lodestar.core.schema.Schema;
import io.lodestar.server.bucket.idempotency.IdempotencyTable;
import io.lodestar.server.bucket.idempotency.KeyRecords;
import io.lodestar.server.bucket.idempotency.KeyResult;
import io.lodestar.server.bucket.log.EntryBuilder;
import io.lodestar.server.bucket.request.RequestRefusal;
import io.lodestar.server.bucket.request.Responder;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A leader's view of the idempotency keys: the committed table, and its own unanswered requests.
 */
public final class KeyOverlay {
  /** Bounds an entry. */
  private static final int MAX_ENTRY_RENEWAL_COUNT = 2048;

  private static final String UNKNOWN_OUTCOME_MESSAGE =
      "the outcome of this idempotency key is unknown: a node that was declared lost may have"
          + " held its result, or the call was delayed until the result may have expired. This attempt"
          + " had no effect, and repetitions get the same answer. After a loss, new keys work again"
          + " when session.timeout has passed";

  private record PendingKey(long fingerprint, int batchCount) {}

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

  public KeyExpiry getExpiry() {
    return expiry;
  }

  /** Returns {@code batch} with the id under which its key is stored, or will be. */
  public WriteRequestBatch resolveKey(WriteRequestBatch batch) {
    KeyResult stored =
        batch.hasIdempotencyKey() ? table.getKeys().find(batch.unscopedKeyId()) : null;
    return stored != null && WriteFingerprints.isLegacy(stored.fingerprint())
        ? batch.withUnscopedKey()
        : batch;
  }

  boolean isKnown(long id) {
    return pendingKeys.containsKey(id) || table.getKeys().find(id) != null;
  }

  /** Returns why a request batch with a key cannot be evaluated now, or null if it can. */
  public @Nullable RequestRefusal check(WriteRequestBatch batch, Schema schema) {
    if (batch.firstSequence() != 0 || batch.confirmedSequence() != 0 || batch.count() != 1) {
      return new RequestRefusal(
          Refusal.INVALID,
          "a request batch with an idempotency key must be one write with sequence 0");
    }
    PendingKey pending = pendingKeys.get(batch.sessionId());
    KeyResult committed = table.getKeys().find(batch.sessionId());
    if (pending != null || committed != null) {
      long fingerprint =
          pending != null ? pending.fingerprint() : requireNonNull(committed).fingerprint();
      return switch (WriteFingerprints.compareBatch(schema, batch, fingerprint)) {
        case SAME -> null;
        case DIFFERENT ->
            new RequestRefusal(
                Refusal.INVALID, "the idempotency key was already used for a different write");
        case UNKNOWN ->
            new RequestRefusal(
                Refusal.OUTCOME_UNKNOWN,
                "the idempotency key was used before the upgrade, for this write or a different one."
                    + " This attempt had no effect");
      };
    }
    return checkSpace(
        expiry.mayHaveExpired(batch) || table.mayLackSessions() ? 0 : Refusal.NEW_KEY_DETAIL);
  }

  /**
   * Makes a known key count as used although its repetition gets no record. Returns whether {@link
   * #logRenewals} must follow.
   */
  public boolean renewKey(WriteRequestBatch batch) {
    long id = resolveKey(batch).sessionId();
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
  public boolean logRenewals(EntryBuilder entry, Consumer<Runnable> awaitEntry) {
    if (unloggedRenewals.isEmpty()) {
      return false;
    }
    var ids = new LongArrayList();
    while (!unloggedRenewals.isEmpty() && ids.size() < MAX_ENTRY_RENEWAL_COUNT) {
      KeyResult result = unloggedRenewals.removeFirst();
      KeyRecords.addKeyRenewal(entry, result, table.getKeyAges().getMaxStamp());
      ids.add(result.id());
    }
    hasUndatedUse = true;
    awaitEntry.accept(() -> ids.forEach(unappliedRenewals::remove));
    return !unloggedRenewals.isEmpty();
  }

  /** Notes that the entry has a use of a key, which {@link #logCommit} then dates. */
  void recordUse() {
    hasUndatedUse = true;
  }

  /**
   * Admits a request batch that passed {@link #check}, until {@link #answerBatch}, and returns
   * whether its write must be evaluated.
   *
   * @param mayBeLost whether a lost entry or an expired record may have held the key. It is then
   *     logged without a result, so that its outcome stays unknown for as long as it is repeated.
   */
  public boolean admit(WriteRequestBatch batch, boolean mayBeLost, EntryBuilder entry) {
    long id = batch.sessionId();
    PendingKey pending = pendingKeys.get(id);
    pendingKeys.put(
        id, new PendingKey(batch.fingerprint(), pending == null ? 1 : pending.batchCount() + 1));
    KeyResult committed = table.getKeys().find(id);
    if (committed != null) {
      // The record is complete, because an unapplied expiry may precede it.
      if (table.getKeys().getByteCount() < IdempotencyTable.MAX_BYTES) {
        KeyRecords.addKeyResult(entry, committed.markCommitted(), batch.sessionStamp());
      } else {
        KeyRecords.addKeyRenewal(entry, committed.markCommitted(), batch.sessionStamp());
      }
    } else if (pending != null) {
      // The original write precedes this record, and may have been waiting for its commit for long.
      KeyRecords.addKeyRenewal(
          entry, KeyResult.ofUnknownOutcome(id, batch.fingerprint()), batch.sessionStamp());
    } else if (mayBeLost) {
      KeyRecords.addKeyResult(
          entry, KeyResult.ofUnknownOutcome(id, batch.fingerprint()), batch.sessionStamp());
    }
    return committed == null && pending == null && !mayBeLost;
  }

  /**
   * Writes the committed result of an admitted request batch whose entry is applied, and releases
   * it.
   */
  public void answerBatch(WriteRequestBatch batch, Responder responder) {
    KeyResult result = requireNonNull(table.getKeys().find(batch.sessionId()));
    WriteStatus status = result.status();
    if (status == null) {
      Responses.writeWriteRefusal(
          responder.getFrame(), batch, Refusal.OUTCOME_UNKNOWN, 0, UNKNOWN_OUTCOME_MESSAGE);
    } else {
      Responses.writeWriteResult(
          responder.getResultFrame(), batch.tag(), 0, status, result.offset(), result.error());
    }
    PendingKey pending = requireNonNull(pendingKeys.remove(batch.sessionId()));
    if (pending.batchCount() > 1) {
      pendingKeys.put(
          batch.sessionId(), new PendingKey(pending.fingerprint(), pending.batchCount() - 1));
    }
  }

  /**
   * Dates the entry's keys, and lets a survivor keep the results of the applied ones even if
   * history replaces its log.
   */
  public void logCommit(long appliedIndex, EntryBuilder entry) {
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
  public boolean logExpiry(EntryBuilder entry) {
    return expiry.logExpiry(
        entry,
        id ->
            table.getKeyAges().getRenewedIds().contains(id)
                || unappliedRenewals.contains(id)
                || pendingKeys.containsKey(id));
  }

  /** New keys leave some space to repetitions, each of which also adds a record. */
  private @Nullable RequestRefusal checkSpace(long detail) {
    long byteCount = table.getKeys().getByteCount();
    if (byteCount >= IdempotencyTable.MAX_BYTES - (1 << 20)) {
      return new RequestRefusal(
          Refusal.OVERLOADED,
          detail,
          "the bucket's idempotency keys take %d of at most %d bytes; they expire after session.timeout"
              .formatted(byteCount, IdempotencyTable.MAX_BYTES));
    }
    long walLimitBytes = limits.get().maxShardKeyBytes();
    if (memory.isFull() || memory.getUsedBytes() >= walLimitBytes) {
      return new RequestRefusal(
          Refusal.OVERLOADED,
          detail,
          "the shard's idempotency keys take %d of at most %d bytes; they expire after session.timeout"
              .formatted(memory.getUsedBytes(), Math.min(walLimitBytes, memory.getLimitBytes())));
    }
    return null;
  }
}
