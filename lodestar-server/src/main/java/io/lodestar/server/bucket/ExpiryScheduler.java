package io.lodestar.server.bucket;

import io.lodestar.core.runtime.EventLoop;
import io.lodestar.server.bucket.idempotency.KeyAges;
import io.lodestar.server.bucket.log.EntryBuilder;
import io.lodestar.server.bucket.session.SessionOverlay;
import io.lodestar.server.bucket.session.SessionTable;
import io.lodestar.server.concurrent.StallDetector;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Proposes the expiry of a leader's sessions and idempotency keys. It uses timers, because those of
 * an idle bucket would keep memory from other buckets.
 */
final class ExpiryScheduler {
  private static final long MIN_SESSION_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  /**
   * Clients retry through a shorter time without a leader, unless their timeout is below the
   * default.
   */
  private static final long MIN_OUTAGE_NANOS = TimeUnit.SECONDS.toNanos(20);

  /**
   * While keys can expire, a leader logs an entry at least this often, so that a longer gap in the
   * log is an outage. Elections are no evidence, because their winner may never serve.
   */
  private static final long MAX_ENTRY_INTERVAL_NANOS = MIN_OUTAGE_NANOS / 2;

  /** Includes a margin, because entries can be applied before a stall is detected. */
  private static final long RECENT_GAP_NANOS = MIN_OUTAGE_NANOS + TimeUnit.SECONDS.toNanos(10);

  private final EventLoop loop;
  private final StallDetector stalls;
  private final long timeoutNanos;
  private final SessionTable table;
  private final SessionOverlay sessions;
  private final EntryBuilder entry;
  private final Proposer proposer;
  private EventLoop.@Nullable Timer lostSessionTimer;

  // Each is set from the scheduling of an expiry until its entry is applied.
  private EventLoop.@Nullable Timer sessionTimer;
  private EventLoop.@Nullable Timer keyTimer;

  /** The long stalls for which this leader has restarted the timeouts. */
  private int handledStallCount;

  private long lastEntryNanos;
  private boolean restartsKeyAges;
  private boolean isKeyEntryPending;
  private boolean closed;

  ExpiryScheduler(
      BucketContext context,
      SessionTable table,
      SessionOverlay sessions,
      EntryBuilder entry,
      Proposer proposer) {
    loop = context.loop();
    timeoutNanos = TimeUnit.MICROSECONDS.toNanos(context.sessionTimeoutMicros());
    this.table = table;
    this.sessions = sessions;
    this.entry = entry;
    this.proposer = proposer;
    stalls = context.stalls();
    handledStallCount = stalls.countLongStalls();
    if (table.mayLackSessions()) {
      long elapsedNanos = loop.getNanoTime() - table.getLossNanos();
      lostSessionTimer =
          loop.schedule(Math.max(0, timeoutNanos - elapsedNanos), this::expireLostSessions);
    }
  }

  /**
   * Restarts the timeouts if calls may have failed for lack of a leader. A recent entry shows that
   * they did not, except just after a stall: a leader that stalled too may have logged it before it
   * could restart them. Such a stall leaves a gap in the log, unlike one of this replica alone.
   */
  void start(long entryAgeNanos, EntryGaps gaps) {
    lastEntryNanos = loop.getNanoTime() - Math.min(entryAgeNanos, MIN_OUTAGE_NANOS);
    boolean hasRecentGap =
        entryAgeNanos >= EntryGaps.MIN_GAP_NANOS
            || gaps.hasGapSince(loop.getNanoTime() - RECENT_GAP_NANOS);
    if (entryAgeNanos >= MIN_OUTAGE_NANOS
        || (hasRecentGap && stalls.hasLongStallWithin(MIN_OUTAGE_NANOS))) {
      restartTimeouts();
    }
    if (restartsKeyAges) {
      // Any earlier entry would hide the outage from the next leader.
      expireKeys();
    }
    scheduleTimers();
  }

  void onEntryApplied() {
    lastEntryNanos = loop.getNanoTime();
    scheduleTimers();
  }

  private void scheduleTimers() {
    if (closed) {
      return;
    }
    var unused = handleNewStall();
    if (sessionTimer == null && !table.getSessions().isEmpty()) {
      long delayNanos = timeoutNanos - sessions.getMaxIdleNanos(loop.getNanoTime());
      sessionTimer =
          loop.schedule(Math.max(MIN_SESSION_INTERVAL_NANOS, delayNanos), this::expireSessions);
    }
    if (keyTimer == null && !isKeyEntryPending && canKeysExpire()) {
      KeyAges.Sample oldest = table.getKeyAges().getOldest();
      long delayNanos = restartsKeyAges ? 0 : getEntryDelayNanos();
      if (oldest != null) {
        delayNanos = Math.min(delayNanos, sessions.getKeys().getExpiry().getDelayNanos(oldest));
      }
      keyTimer = loop.schedule(delayNanos, this::expireKeys);
    }
  }

  void close() {
    closed = true;
    Stream.of(lostSessionTimer, sessionTimer, keyTimer)
        .filter(Objects::nonNull)
        .forEach(EventLoop.Timer::cancel);
  }

  private boolean canKeysExpire() {
    return table.getKeyAges().getOldest() != null || table.mayLackSessions();
  }

  private long getEntryDelayNanos() {
    return Math.max(0, lastEntryNanos + MAX_ENTRY_INTERVAL_NANOS - loop.getNanoTime());
  }

  /** Restarts the timeouts if this leader has stalled since the last call, and returns whether. */
  private boolean handleNewStall() {
    int stallCount = stalls.countLongStalls();
    if (stallCount == handledStallCount) {
      return false;
    }
    handledStallCount = stallCount;
    restartTimeouts();
    return true;
  }

  /** Makes all keys, including lost ones, count as used now, since repetitions may have failed. */
  private void restartTimeouts() {
    restartsKeyAges = canKeysExpire();
    if (keyTimer != null && !isKeyEntryPending) {
      keyTimer.cancel();
      keyTimer = loop.schedule(0, this::expireKeys);
    }
    if (lostSessionTimer != null) {
      lostSessionTimer.cancel();
      lostSessionTimer = loop.schedule(timeoutNanos, this::expireLostSessions);
    }
  }

  private void expireSessions() {
    long nowNanos = loop.getNanoTime();
    proposeExpiry(
        sessions.startExpiry(nowNanos - timeoutNanos, nowNanos, entry),
        () -> {
          sessions.finishExpiry();
          sessionTimer = null;
          scheduleTimers();
        });
  }

  private void expireKeys() {
    isKeyEntryPending = true;
    var unused = handleNewStall();
    boolean logsRestart = restartsKeyAges;
    restartsKeyAges = false;
    if (logsRestart) {
      entry.addKeyAgeRestart();
    }
    boolean hasRecords = logsRestart || sessions.getKeys().logExpiry(entry);
    if (!hasRecords && canKeysExpire() && getEntryDelayNanos() == 0) {
      sessions.getKeys().getExpiry().logClock(entry);
      hasRecords = true;
    }
    proposeExpiry(
        hasRecords,
        () -> {
          isKeyEntryPending = false;
          keyTimer = null;
          scheduleTimers();
        });
  }

  private void proposeExpiry(boolean hasRecords, Runnable onFinished) {
    if (hasRecords) {
      proposer.awaitEntry(_ -> onFinished.run());
      proposer.seal(List.of());
    } else {
      onFinished.run();
    }
  }

  private void expireLostSessions() {
    if (handleNewStall()) {
      return;
    }
    lostSessionTimer = null;
    sessions.expireLostSessions(entry);
    proposer.seal(List.of());
  }
}
