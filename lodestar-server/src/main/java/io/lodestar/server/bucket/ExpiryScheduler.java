package io.lodestar.server.bucket;

import io.lodestar.core.runtime.EventLoop;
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

  private boolean restartsKeyAges;
  private boolean isKeyEntryPending;
  private boolean closed;

  /** {@code followsOutage} is true if repetitions may have failed for lack of a leader. */
  ExpiryScheduler(
      BucketContext context,
      SessionTable table,
      SessionOverlay sessions,
      EntryBuilder entry,
      Proposer proposer,
      boolean followsOutage) {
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
    if (followsOutage) {
      restartTimeouts();
    }
    scheduleTimers();
  }

  /** Must follow each applied entry. */
  void scheduleTimers() {
    if (closed) {
      return;
    }
    var unused = handleNewStall();
    if (sessionTimer == null && !table.getSessions().isEmpty()) {
      long delayNanos = timeoutNanos - sessions.getMaxIdleNanos(loop.getNanoTime());
      sessionTimer =
          loop.schedule(Math.max(MIN_SESSION_INTERVAL_NANOS, delayNanos), this::expireSessions);
    }
    KeyAges.Sample oldest = table.getKeyAges().getOldest();
    if (keyTimer == null && oldest != null) {
      keyTimer =
          loop.schedule(
              restartsKeyAges ? 0 : sessions.getKeys().getExpiry().getDelayNanos(oldest),
              this::expireKeys);
    }
  }

  void close() {
    closed = true;
    Stream.of(lostSessionTimer, sessionTimer, keyTimer)
        .filter(Objects::nonNull)
        .forEach(EventLoop.Timer::cancel);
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
    restartsKeyAges = !table.getKeys().isEmpty();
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
    proposeExpiry(
        logsRestart || sessions.getKeys().logExpiry(entry),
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
