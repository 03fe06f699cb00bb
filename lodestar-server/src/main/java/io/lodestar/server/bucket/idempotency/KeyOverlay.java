package io.lodestar.server.bucket.idempotency;

import static java.util.Objects.requireNonNull;

import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.protocol.KeyIdentity;
import io.lodestar.core.protocol.Refusal;
import io.lodestar.core.protocol.RepetitionProbes;
import io.lodestar.core.protocol.Responses;
import io.lodestar.core.protocol.WriteRequestBatch;
import io.lodestar.core.protocol.WriteStatus;
import io.lodestar.core.runtime.EventLoop;
import io.lodestar.server.bucket.log.Entries;
import io.lodestar.server.bucket.log.EntryBuilder;
import io.lodestar.server.bucket.request.RequestRefusal;
import io.lodestar.server.bucket.request.Responder;
import io.lodestar.server.clock.ClusterClock;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * A leader's view of the idempotency keys: the committed table, and the keys of its own unapplied
 * entries. Only a new key enters the log. A committed result never changes, and a refusal promises
 * nothing about other attempts, so both are answered without an entry.
 */
public final class KeyOverlay {
  /** What {@link #admitKey} has done with a request batch. */
  public enum Admission {
    /** The key is new. {@link #startResult}, the evaluation and {@link #answerKey} must follow. */
    NEW,
    ANSWERED,
    /** It waits for the disk, or for an earlier attempt with the same key. */
    WAITING
  }

  private final KeyStore store;
  private final IdempotencyTable table;
  private final EventLoop loop;
  private final ClusterClock clock;
  private final EntryBuilder entry;

  /** By the id of each admitted key that is not applied, the attempts that wait for it. */
  private final Long2ObjectOpenHashMap<List<Runnable>> waitersById =
      new Long2ObjectOpenHashMap<>(0);

  private long loggedCommitIndex;

  public KeyOverlay(KeyStore store, EventLoop loop, ClusterClock clock, EntryBuilder entry) {
    this.store = store;
    this.loop = loop;
    this.clock = clock;
    this.entry = entry;
    table = store.getTable();
  }

  /**
   * Decides on a request batch with an idempotency key.
   *
   * @param search the same one for each call with this {@code batch}
   * @param onReady runs after {@link Admission#WAITING}, when the call can be repeated
   */
  public Admission admitKey(
      WriteRequestBatch batch, Responder responder, KeySearch search, Runnable onReady) {
    if (batch.firstSequence() != 0 || batch.confirmedSequence() != 0 || batch.count() != 1) {
      responder.refuseBatch(
          batch,
          Refusal.INVALID,
          0,
          "a request batch with an idempotency key must be one write with sequence 0");
      return Admission.ANSWERED;
    }
    long id = batch.sessionId();
    List<Runnable> waiters = waitersById.get(id);
    if (waiters != null) {
      waiters.add(onReady);
      return Admission.WAITING;
    }
    if (!search.resumeSearch(store, onReady)) {
      return Admission.WAITING;
    }
    KeyResult result = search.findResult(table);
    RequestRefusal refusal =
        result == null ? checkUnknownKey(batch.sessionStamp()) : checkRepetition(batch, result);
    String probeMessage =
        result == null && refusal == null ? RepetitionProbes.findMessage(batch) : null;
    if (probeMessage != null) {
      responder.refuseBatch(batch, Refusal.INVALID, 0, probeMessage);
    } else if (refusal != null) {
      responder.refuseBatch(batch, refusal.refusal(), refusal.detail(), refusal.message());
    } else if (result != null) {
      writeResult(responder.getFrame(), batch, result);
      responder.finishBatch(batch);
    } else {
      holdKey(id);
      return Admission.NEW;
    }
    return Admission.ANSWERED;
  }

  /** Logs the record that the result of a new key follows. */
  public void startResult(WriteRequestBatch batch) {
    entry.setOmitsMessages(false);
    entry.startKey(batch);
  }

  /** Writes the result of a new key whose entry is being applied, and resumes its repetitions. */
  public void answerKey(WriteRequestBatch batch, Responder responder) {
    writeResult(
        responder.getResultFrame(),
        batch,
        requireNonNull(table.findRecentResult(batch.sessionId())));
    releaseKey(batch.sessionId());
  }

  /** Makes the attempts with key {@code id} wait until {@link #releaseKey}. */
  public void holdKey(long id) {
    waitersById.put(id, new ArrayList<>(0));
  }

  /** Resumes the attempts that wait for a key, which either has its result now or stays unused. */
  public void releaseKey(long id) {
    requireNonNull(waitersById.remove(id)).forEach(Runnable::run);
  }

  /** Logs the result of a held key whose transaction has several parts. */
  public void logTransactionResult(KeyResult result, long creationMillis) {
    entry.getRecords().writeByte(Entries.TRANSACTION_KEY);
    entry.getRecords().writeVarLong(creationMillis);
    result.write(entry.getRecords());
  }

  /** Lets a survivor keep the results of the applied keys even if history replaces its log. */
  public void logCommit(long appliedIndex) {
    if (entry.getLength() > 0 && hasKeyWithoutCommitRecord()) {
      addCommit(appliedIndex);
    }
  }

  /** Returns whether an applied key is covered by no commit record. */
  public boolean hasKeyWithoutCommitRecord() {
    return table.hasKeyAfter(loggedCommitIndex);
  }

  /**
   * Logs a commit record, even in an empty entry, unless an earlier one covers {@code minIndex}.
   * Returns whether it did.
   */
  public boolean logOverdueCommit(long minIndex, long appliedIndex) {
    boolean isOverdue = loggedCommitIndex < minIndex && hasKeyWithoutCommitRecord();
    if (isOverdue) {
      addCommit(appliedIndex);
    }
    return isOverdue;
  }

  /** Returns whether {@link #logExpiry} will have something to log. */
  public boolean hasUnexpiredKeys() {
    return table.getMaxMillis() > table.getExpiredMillis();
  }

  public long getExpiryIntervalNanos() {
    return store.getRetention().getIntervalNanos();
  }

  /** Logs the expiry of the keys that are old enough, and returns whether there are any. */
  public boolean logExpiry() {
    long expiredMillis =
        store.getRetention().computeExpiredMillis(readClockMillis(), loop.getNanoTime());
    if (expiredMillis <= table.getExpiredMillis()) {
      return false;
    }
    entry.addKeyHorizon(expiredMillis, /* isReset= */ false);
    return true;
  }

  /** Logs that no horizon is in the future. Returns false if the cluster time is not verified. */
  public boolean logHorizonReset() {
    ClusterClock.Reading now = clock.readTime();
    if (now.verified()) {
      entry.addKeyHorizon(TimeUnit.MICROSECONDS.toMillis(now.micros()), /* isReset= */ true);
    }
    return now.verified();
  }

  private void addCommit(long appliedIndex) {
    loggedCommitIndex = appliedIndex;
    entry.addCommit(appliedIndex);
  }

  private static @Nullable RequestRefusal checkRepetition(
      WriteRequestBatch batch, KeyResult result) {
    if (result.fingerprint() != batch.fingerprint()) {
      return new RequestRefusal(
          Refusal.INVALID, "the idempotency key was already used for a different write");
    }
    return result.status() == null
        ? refuseAsUnknown(0, "a node that was declared lost may have held its result")
        : null;
  }

  private @Nullable RequestRefusal checkUnknownKey(long creationMillis) {
    if (creationMillis <= KeyIdentity.UNTIMED) {
      return new RequestRefusal(Refusal.INVALID, KeyIdentity.UNTIMED_MESSAGE);
    }
    long nowMillis = readClockMillis();
    long horizonMillis = table.getHorizonMillis();
    long acceptableMillis =
        horizonMillis >= nowMillis + KeyIdentity.MAX_LEAD_MILLIS
            ? 0
            : Math.max(nowMillis, horizonMillis + 1);
    if (creationMillis <= horizonMillis) {
      return refuseAsUnknown(
          acceptableMillis,
          "it was created at %s, and the bucket may lack the results of keys up to its horizon of %s, %s"
              .formatted(
                  Instant.ofEpochMilli(creationMillis),
                  Instant.ofEpochMilli(horizonMillis),
                  horizonMillis > nowMillis + KeyIdentity.MAX_LEAD_MILLIS
                      ? "which a wrong clock has raised; an operator can run 'lodestar table key-horizon NAME --reset'"
                      : "because they have expired, a node was declared lost or the table was restored"));
    }
    if (creationMillis - nowMillis <= KeyIdentity.MAX_LEAD_MILLIS) {
      return null;
    }
    // Until the leader's own clock is verified, it may be the wrong one.
    return new RequestRefusal(
        clock.readTime().verified() ? Refusal.INVALID : Refusal.NOT_READY,
        acceptableMillis,
        "the idempotency key was created at %s, which is over a minute ahead of the cluster time %s; check the clock that created it"
            .formatted(Instant.ofEpochMilli(creationMillis), Instant.ofEpochMilli(nowMillis)));
  }

  private static RequestRefusal refuseAsUnknown(long acceptableMillis, String cause) {
    return new RequestRefusal(
        Refusal.OUTCOME_UNKNOWN,
        acceptableMillis,
        "the outcome of this idempotency key is unknown: "
            + cause
            + ". This attempt had no effect; read the row before you write again with a new key");
  }

  /** Writes do not wait for a cluster time. Without one, only the wall clock can judge a key. */
  private long readClockMillis() {
    long micros = clock.readTime().micros();
    return TimeUnit.MICROSECONDS.toMillis(micros != 0 ? micros : loop.getCurrentTimeMicros());
  }

  private static void writeResult(ByteWriter frame, WriteRequestBatch batch, KeyResult result) {
    if (result.status() == WriteStatus.APPLIED
        && (batch.isTransaction() || result.partOffsets() != null)) {
      Responses.writeTransactionResult(
          frame,
          batch.tag(),
          Objects.requireNonNullElseGet(result.partOffsets(), () -> new long[] {result.offset()}));
      return;
    }
    Responses.writeWriteResult(
        frame, batch.tag(), 0, requireNonNull(result.status()), result.offset(), result.error());
  }
}
