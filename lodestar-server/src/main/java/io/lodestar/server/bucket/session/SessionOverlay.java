package io.lodestar.server.bucket.session;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import io.lodestar.core.protocol.Refusal;
import io.lodestar.core.protocol.Responses;
import io.lodestar.core.protocol.WriteRequestBatch;
import io.lodestar.core.protocol.WriteStatus;
import io.lodestar.core.schema.Limits;
import io.lodestar.server.bucket.log.EntryBuilder;
import io.lodestar.server.bucket.request.RequestRefusal;
import io.lodestar.server.bucket.request.Responder;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A leader's view of the sessions: the committed table, and the effects of its own unapplied
 * entries.
 */
public final class SessionOverlay {

  private static final int MAX_EXPIRY_COUNT = 4096;
  private static final String EXPIRY_MESSAGE = "the session has expired";
  private static final String OMITTED_MESSAGE =
      "the write was rejected as invalid; the reason is omitted until the bucket's unconfirmed"
          + " results have expired, after session.timeout";

  /**
   * Stamps further ahead are refused, because one would raise the floor above every correct clock.
   */
  private static final long MAX_STAMP_LEAD_MICROS = TimeUnit.DAYS.toMicros(1);

  /** A session that this leader has served. It stays until the session expires. */
  public static final class ActiveSession {
    /** The admitted request batches that are not answered. */
    private int batchCount;

    /** Null until the entry that opens the session is applied. */
    private @Nullable Session committed;

    /** The stamp when this leader first served the session. */
    private long firstStamp;

    public long nextSequence;
  }

  private final SessionTable table;
  private final Supplier<SessionLimits> limits;
  private final Long2ObjectOpenHashMap<ActiveSession> activeSessions =
      new Long2ObjectOpenHashMap<>(4, 0.5f);
  private final LongOpenHashSet expiringIds = new LongOpenHashSet(0);
  private int openingCount;
  private boolean mayLackSessions;

  /** No session has been idle since before this time. Null until the first search. */
  private @Nullable Long minActiveNanos;

  public SessionOverlay(SessionTable table, Supplier<SessionLimits> limits) {
    this.table = table;
    this.limits = limits;
    mayLackSessions = table.mayLackSessions();
  }

  /** Loads a session into the CPU cache, and returns a value of it. */
  public long touchSession(long id) {
    ActiveSession active = activeSessions.get(id);
    return active == null ? 0 : active.nextSequence;
  }

  /** Returns why {@code batch} cannot be evaluated now, or null if it can. */
  public @Nullable RequestRefusal check(WriteRequestBatch batch, long nowMicros) {
    long id = batch.sessionId();
    if (!expiringIds.isEmpty() && expiringIds.contains(id)) {
      return new RequestRefusal(Refusal.NOT_READY, EXPIRY_MESSAGE);
    }
    ActiveSession active = activeSessions.get(id);
    Session committed = active == null ? table.find(id) : null;
    if (active == null && committed == null) {
      RequestRefusal refusal = checkStamp(batch, nowMicros);
      if (refusal != null) {
        return refusal;
      }
      int limit = limits.get().maxSessionCount();
      if (table.getSessions().size() + openingCount >= limit) {
        return new RequestRefusal(
            Refusal.OVERLOADED,
            "the bucket has reached its limit of %d sessions, which is %d or its share of memory.budget"
                .formatted(limit, SessionLimits.MAX.maxSessionCount()));
      }
    } else {
      long firstStamp = active != null ? active.firstStamp : requireNonNull(committed).getStamp();
      if (batch.sessionStamp() > Math.max(firstStamp, nowMicros) + MAX_STAMP_LEAD_MICROS) {
        return new RequestRefusal(Refusal.SESSION_EXPIRED, getNewStamp(nowMicros), EXPIRY_MESSAGE);
      }
    }
    long nextSequence =
        active != null ? active.nextSequence : committed != null ? committed.getNextSequence() : 0;
    if (batch.firstSequence() > Math.max(nextSequence, batch.confirmedSequence())) {
      return new RequestRefusal(Refusal.SEQUENCE_GAP, "an earlier write of the session is missing");
    }
    return checkWindow(batch, nextSequence);
  }

  private @Nullable RequestRefusal checkWindow(WriteRequestBatch batch, long nextSequence) {
    int limit = Limits.MAX_UNCONFIRMED_WRITE_COUNT;
    long detail = 0;
    long maxWindowBytes = limits.get().maxWindowBytes();
    if (batch.getEndSequence() > nextSequence && table.getResultBytes() >= maxWindowBytes) {
      limit = Limits.getProportionalWindow(batch.confirmedSequence());
      detail = Refusal.PROPORTIONAL_WINDOW_DETAIL;
      Session session = table.find(batch.sessionId());
      if (table.getResultBytes() >= 2 * maxWindowBytes
          || (session != null && session.hasMessagesLargerThan(limit))) {
        limit = Limits.SMALL_WINDOW_WRITE_COUNT;
        detail = Refusal.SMALL_WINDOW_DETAIL;
      }
    }
    long unconfirmedCount = batch.getEndSequence() - batch.confirmedSequence();
    return unconfirmedCount > limit
        ? new RequestRefusal(
            Refusal.OVERLOADED,
            detail,
            "the session has %d unconfirmed writes; the limit is %d while the bucket's results take %d bytes"
                .formatted(unconfirmedCount, limit, table.getResultBytes()))
        : null;
  }

  /** Returns a stamp with which a new session can open. */
  public long getNewStamp(long nowMicros) {
    long minStamp = table.getStampFloor() + 1;
    return mayLackSessions ? minStamp : Math.max(nowMicros, minStamp);
  }

  /** Logs that the sessions of lost entries have timed out. */
  public void expireLostSessions(EntryBuilder entry) {
    mayLackSessions = false;
    entry.addLostSessionExpiry();
  }

  /** Admits a request batch that passed {@link #check}, until {@link #answerBatch}. */
  public ActiveSession admit(WriteRequestBatch batch, EntryBuilder entry) {
    ActiveSession active = activeSessions.get(batch.sessionId());
    if (active == null) {
      active = new ActiveSession();
      active.committed = table.find(batch.sessionId());
      if (active.committed == null) {
        openingCount++;
        active.firstStamp = batch.sessionStamp();
      } else {
        active.nextSequence = active.committed.getNextSequence();
        active.firstStamp = active.committed.getStamp();
      }
      activeSessions.put(batch.sessionId(), active);
    }
    active.batchCount++;
    active.nextSequence = Math.max(active.nextSequence, batch.confirmedSequence());
    return active;
  }

  /** Logs the record that the next results of an admitted request batch follow. */
  public void startResults(WriteRequestBatch batch, ActiveSession active, EntryBuilder entry) {
    entry.setOmitsMessages(table.getResultBytes() >= limits.get().maxMessageBytes());
    if (active.committed != null && batch.sessionStamp() <= active.committed.getStamp()) {
      entry.continueSession(batch, active.nextSequence);
    } else {
      entry.startSession(batch, active.nextSequence);
    }
  }

  /**
   * Writes the committed results of an admitted request batch whose entries are applied, and
   * releases it.
   */
  public void answerBatch(WriteRequestBatch batch, ActiveSession active, Responder responder) {
    checkState(
        active.batchCount > 0,
        "session=%s has batchCount=%s",
        batch.sessionId(),
        active.batchCount);
    active.batchCount--;
    Session committed = active.committed;
    if (committed == null) {
      committed = requireNonNull(table.find(batch.sessionId()));
      active.committed = committed;
      openingCount--;
    }
    checkState(
        batch.getEndSequence() <= committed.getNextSequence(),
        "a request batch ends at sequence=%s, but its committed results at %s",
        batch.getEndSequence(),
        committed.getNextSequence());
    for (long answered = Math.max(batch.firstSequence(), committed.getConfirmedSequence());
        answered < batch.getEndSequence();
        answered++) {
      WriteStatus status = committed.getStatus(answered);
      String error = committed.getError(answered);
      Responses.writeWriteResult(
          responder.getResultFrame(),
          batch.tag(),
          answered,
          status,
          committed.getOffset(answered),
          status == WriteStatus.REJECTED && error.isEmpty() ? OMITTED_MESSAGE : error);
    }
  }

  /**
   * Logs the expiry of sessions that have been idle since before {@code cutoffNanos}. If it returns
   * true, {@link #finishExpiry} must follow once the entry is applied.
   */
  public boolean startExpiry(long cutoffNanos, long nowNanos, EntryBuilder entry) {
    if (!expiringIds.isEmpty() || (minActiveNanos != null && minActiveNanos - cutoffNanos >= 0)) {
      return false;
    }
    long oldestNanos = nowNanos;
    for (Session session : table.getSessions()) {
      long activeNanos = session.getLastActiveNanos();
      if (activeNanos - cutoffNanos < 0 && tryExpire(session.getId())) {
        entry.addExpiry(session.getId());
      } else if (activeNanos - oldestNanos < 0) {
        oldestNanos = activeNanos;
      }
    }
    minActiveNanos = oldestNanos;
    return !expiringIds.isEmpty();
  }

  /** Returns an upper bound of the time for which any session has been idle. */
  public long getMaxIdleNanos(long nowNanos) {
    return minActiveNanos == null ? Long.MAX_VALUE : nowNanos - minActiveNanos;
  }

  public void finishExpiry() {
    expiringIds.clear();
  }

  private boolean tryExpire(long id) {
    ActiveSession active = activeSessions.get(id);
    if (expiringIds.size() == MAX_EXPIRY_COUNT || (active != null && active.batchCount > 0)) {
      return false;
    }
    activeSessions.remove(id);
    return expiringIds.add(id);
  }

  private @Nullable RequestRefusal checkStamp(WriteRequestBatch batch, long nowMicros) {
    // A lost session can have any stamp, since its client's clock may be ahead.
    long maxLeadMicros = mayLackSessions ? 0 : MAX_STAMP_LEAD_MICROS;
    long newStamp = getNewStamp(nowMicros);
    return batch.sessionStamp() <= table.getStampFloor()
            || batch.sessionStamp() > newStamp + maxLeadMicros
        ? new RequestRefusal(Refusal.SESSION_EXPIRED, newStamp, EXPIRY_MESSAGE)
        : null;
  }
}
