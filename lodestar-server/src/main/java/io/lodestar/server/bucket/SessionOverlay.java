package io.lodestar.server.bucket;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import io.lodestar.core.protocol.Refusal;
import io.lodestar.core.protocol.Responses;
import io.lodestar.core.protocol.WriteRun;
import io.lodestar.core.schema.Limits;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.concurrent.TimeUnit;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A leader's view of the sessions: the committed table, and the effects of its own unapplied
 * entries.
 */
final class SessionOverlay {
  static final int MAX_SESSION_COUNT = 100_000;

  private static final int MAX_EXPIRY_COUNT = 4096;

  /**
   * Stamps further ahead are refused, because one would raise the floor above every correct clock.
   */
  private static final long MAX_STAMP_LEAD_MICROS = TimeUnit.DAYS.toMicros(1);

  /** A session with runs that are evaluated, or being evaluated, but not yet applied. */
  static final class ActiveSession {
    private int runCount;
    private long fingerprint;
    long nextSequence;
  }

  private final SessionTable table;
  private final IntSupplier maxSessionCount;
  private final Long2ObjectOpenHashMap<ActiveSession> activeSessions =
      new Long2ObjectOpenHashMap<>();
  private final LongOpenHashSet expiringIds = new LongOpenHashSet();
  private boolean mayLackSessions;
  private long loggedCommitIndex;

  SessionOverlay(SessionTable table, IntSupplier maxSessionCount) {
    this.maxSessionCount = maxSessionCount;
    this.table = table;
    mayLackSessions = table.mayLackSessions();
  }

  /** Returns why {@code run} cannot be evaluated now, or null if it can. */
  @Nullable Refusal check(WriteRun run, long nowMicros) {
    if (!expiringIds.isEmpty() && expiringIds.contains(run.sessionId())) {
      return Refusal.NOT_READY;
    }
    ActiveSession active = activeSessions.get(run.sessionId());
    Session committed = active == null ? table.find(run.sessionId()) : null;

    if (active == null && committed == null) {
      // A lost session can have any stamp, since its client's clock may be ahead.
      long maxLeadMicros = mayLackSessions && !run.hasIdempotencyKey() ? 0 : MAX_STAMP_LEAD_MICROS;
      if (run.sessionStamp() <= table.getStampFloor()
          || run.sessionStamp() > getNewStamp(nowMicros) + maxLeadMicros) {
        return Refusal.SESSION_EXPIRED;
      }
      if (table.getSessions().size() + activeSessions.size()
          >= Math.min(MAX_SESSION_COUNT, maxSessionCount.getAsInt())) {
        return Refusal.OVERLOADED;
      }
    } else if (run.fingerprint()
        != (active != null ? active.fingerprint : requireNonNull(committed).getFingerprint())) {
      return Refusal.INVALID;
    }
    long nextSequence =
        active != null ? active.nextSequence : committed != null ? committed.getNextSequence() : 0;
    if (run.firstSequence() > Math.max(nextSequence, run.confirmedSequence())) {
      return Refusal.SEQUENCE_GAP;
    }
    return run.getEndSequence() - run.confirmedSequence() > Limits.MAX_UNCONFIRMED_WRITE_COUNT
        ? Refusal.OVERLOADED
        : null;
  }

  /** Returns the message for a refusal that concerns a session. */
  static String describe(Refusal refusal) {
    return switch (refusal) {
      case SESSION_EXPIRED, NOT_READY -> "the session has expired";
      case INVALID -> "the idempotency key was already used for a different write";
      case OUTCOME_UNKNOWN ->
          "the outcome of this idempotency key is unknown: a node that was declared lost may have"
              + " held its result. This attempt had no effect, and repetitions get the same answer."
              + " New keys work again when session.timeout has passed since the loss";
      case SEQUENCE_GAP -> "an earlier write of the session is missing";
      default ->
          "the bucket has "
              + MAX_SESSION_COUNT
              + " sessions or its share of memory.budget, or the session has "
              + Limits.MAX_UNCONFIRMED_WRITE_COUNT
              + " unconfirmed writes";
    };
  }

  /** Returns a stamp with which a new session can open. */
  long getNewStamp(long nowMicros) {
    long minStamp = table.getStampFloor() + 1;
    return mayLackSessions ? minStamp : Math.max(nowMicros, minStamp);
  }

  /**
   * Returns {@code run}, with its writes confirmed if a lost entry may have held its idempotency
   * key. The key then opens without a result, so its outcome stays unknown while it is repeated.
   */
  WriteRun skipIfPossiblyLost(WriteRun run) {
    return mayLackSessions && run.hasIdempotencyKey() && table.find(run.sessionId()) == null
        ? run.withWritesConfirmed()
        : run;
  }

  /** Logs that the sessions of lost entries have timed out, so that unknown keys are new again. */
  void expireLostSessions(EntryBuilder entry) {
    mayLackSessions = false;
    entry.addLostSessionExpiry();
  }

  /** Lets a survivor keep the results of the applied keys even if history replaces its log. */
  void logCommit(long appliedIndex, EntryBuilder entry) {
    if (entry.getLength() > 0 && table.hasKeyAfter(loggedCommitIndex)) {
      loggedCommitIndex = appliedIndex;
      entry.addCommit(appliedIndex);
    }
  }

  /** Admits a run that passed {@link #check}, until {@link #release}. */
  ActiveSession admit(WriteRun run) {
    ActiveSession active = activeSessions.get(run.sessionId());
    if (active == null) {
      Session committed = table.find(run.sessionId());
      active = new ActiveSession();
      active.fingerprint = run.fingerprint();
      active.nextSequence = committed == null ? 0 : committed.getNextSequence();
      activeSessions.put(run.sessionId(), active);
    }
    active.runCount++;
    active.nextSequence = Math.max(active.nextSequence, run.confirmedSequence());
    return active;
  }

  /** Writes the committed results of an admitted run whose entries are applied, and releases it. */
  void answerRun(WriteRun run, ActiveSession active, Responder responder) {
    Session committed = requireNonNull(table.find(run.sessionId()));
    checkState(
        run.getEndSequence() <= committed.getNextSequence(),
        "a run ends at sequence=%s, but its committed results at %s",
        run.getEndSequence(),
        committed.getNextSequence());
    if (run.hasIdempotencyKey() && run.firstSequence() < committed.getConfirmedSequence()) {
      Refusal refusal = Refusal.OUTCOME_UNKNOWN;
      Responses.writeWriteRefusal(responder.getFrame(), run, refusal, 0, describe(refusal));
    }
    for (long answered = Math.max(run.firstSequence(), committed.getConfirmedSequence());
        answered < run.getEndSequence();
        answered++) {
      Responses.writeWriteResult(
          responder.getResultFrame(),
          run.tag(),
          answered,
          committed.getStatus(answered),
          committed.getOffset(answered),
          committed.getError(answered));
    }
    release(run, active);
  }

  /** Starts to load a session into the CPU cache, and returns a sum of it. */
  long touchSession(long id) {
    table.prefetch(id);
    return 0;
  }

  void release(WriteRun run, ActiveSession active) {
    checkState(active.runCount > 0, "session=%s has runCount=%s", run.sessionId(), active.runCount);
    if (--active.runCount == 0) {
      activeSessions.remove(run.sessionId());
    }
  }

  /**
   * Logs the expiry of sessions that have been idle since before {@code cutoffNanos}. If it returns
   * true, {@link #finishExpiry} must follow once the entry is applied.
   */
  boolean startExpiry(long cutoffNanos, EntryBuilder entry) {
    if (!expiringIds.isEmpty()) {
      return false;
    }
    for (Session session : table.getSessions()) {
      if (session.getLastActiveNanos() - cutoffNanos >= 0
          || expiringIds.size() == MAX_EXPIRY_COUNT) {
        break;
      }
      if (!activeSessions.containsKey(session.getId())) {
        expiringIds.add(session.getId());
        entry.addExpiry(session.getId());
      }
    }
    return !expiringIds.isEmpty();
  }

  void finishExpiry() {
    expiringIds.clear();
  }
}
