package io.lodestar.server.bucket;

import io.lodestar.core.runtime.EventLoop;
import io.lodestar.server.bucket.idempotency.KeyOverlay;
import io.lodestar.server.bucket.log.EntryBuilder;
import io.lodestar.server.bucket.session.SessionOverlay;
import io.lodestar.server.bucket.session.SessionTable;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Proposes the expiry of a leader's sessions and idempotency keys. It uses timers, because those of
 * an idle bucket would keep memory and disk space from other buckets. It also proposes the commit
 * record of keys that no write follows.
 */
final class ExpiryScheduler {
  private static final long MIN_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** A key gets its commit record within twice this time. */
  private static final long COMMIT_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private final EventLoop loop;
  private final long timeoutNanos;
  private final LogState state;
  private final SessionTable table;
  private final SessionOverlay sessions;
  private final KeyOverlay keys;
  private final EntryBuilder entry;
  private final Proposer proposer;
  private EventLoop.@Nullable Timer lostSessionTimer;
  private EventLoop.@Nullable Timer commitTimer;

  // Each is set from the scheduling of an expiry until its entry is applied.
  private EventLoop.@Nullable Timer sessionTimer;
  private EventLoop.@Nullable Timer keyTimer;

  private boolean closed;

  ExpiryScheduler(
      BucketContext context,
      LogState state,
      SessionOverlay sessions,
      KeyOverlay keys,
      EntryBuilder entry,
      Proposer proposer) {
    loop = context.loop();
    timeoutNanos = TimeUnit.MICROSECONDS.toNanos(context.sessionTimeoutMicros());
    this.state = state;
    table = state.getSessions();
    this.sessions = sessions;
    this.keys = keys;
    this.entry = entry;
    this.proposer = proposer;
    if (table.mayLackSessions()) {
      // Each leader waits the whole timeout, since no client could reach one before it.
      lostSessionTimer = loop.schedule(timeoutNanos, this::expireLostSessions);
    }
    scheduleTimers();
  }

  /** Follows each applied entry. */
  void scheduleTimers() {
    if (closed) {
      return;
    }
    if (sessionTimer == null && !table.getSessions().isEmpty()) {
      long delayNanos = timeoutNanos - sessions.getMaxIdleNanos(loop.getNanoTime());
      sessionTimer = loop.schedule(Math.max(MIN_INTERVAL_NANOS, delayNanos), this::expireSessions);
    }
    if (keyTimer == null && keys.hasUnexpiredKeys()) {
      keyTimer =
          loop.schedule(
              Math.max(MIN_INTERVAL_NANOS, keys.getExpiryIntervalNanos()), this::expireKeys);
    }
    if (commitTimer == null && keys.hasKeyWithoutCommitRecord()) {
      long appliedIndex = state.getPosition().index();
      commitTimer = loop.schedule(COMMIT_DELAY_NANOS, () -> proposeOverdueCommit(appliedIndex));
    }
  }

  void close() {
    closed = true;
    Stream.of(lostSessionTimer, sessionTimer, keyTimer, commitTimer)
        .filter(Objects::nonNull)
        .forEach(EventLoop.Timer::cancel);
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
    proposeExpiry(
        keys.logExpiry(),
        () -> {
          keyTimer = null;
          scheduleTimers();
        });
  }

  private void proposeOverdueCommit(long minIndex) {
    if (keys.logOverdueCommit(minIndex, state.getPosition().index())) {
      proposer.seal(List.of());
    }
    commitTimer = null;
    scheduleTimers();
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
    lostSessionTimer = null;
    sessions.expireLostSessions(entry);
    proposer.seal(List.of());
  }
}
