package io.lodestar.server.bucket;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import io.lodestar.core.bytes.ByteReader;
import io.lodestar.core.metadata.TableInfo;
import io.lodestar.core.protocol.Refusal;
import io.lodestar.core.protocol.Responses;
import io.lodestar.core.protocol.WriteRun;
import io.lodestar.core.runtime.EventLoop;
import io.lodestar.core.schema.Schema;
import io.lodestar.server.replication.Replica;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The write path of a bucket during one term of leadership. It evaluates runs in arrival order, and
 * answers them from the committed session table, so that a first attempt and a retry take the same
 * path. All of its state is discarded when the term ends.
 */
final class Leader {
  /**
   * Evaluation pauses above this many unapplied bytes, since a small write can change a large row.
   */
  private static final long MAX_BACKLOG_BYTES = 4 << 20;

  private static final long EXPIRY_INTERVAL_NANOS = 1_000_000_000;

  /** A run between its arrival and its response. */
  private final class PendingRun implements Proposer.Waiter {
    final Responder responder;
    WriteRun run;
    final long startNanos = context.writeMetrics().startRequest();
    SessionOverlay.@Nullable ActiveSession session;
    long sequence;
    int position;
    int prefetchPosition;

    PendingRun(Responder responder, WriteRun run) {
      this.responder = responder;
      this.run = run;
      sequence = run.firstSequence();
      position = run.operationsOffset();
    }

    @Override
    public long prefetch() {
      return run.tag()
          + run.firstSequence()
          + run.operationsLength()
          + startNanos
          + (session == null ? 0 : session.nextSequence);
    }

    @Override
    public void onApplied() {
      Session committed = requireNonNull(state.getSessions().find(run.sessionId()));
      checkState(
          run.getEndSequence() <= committed.getNextSequence(),
          "a run ends at sequence=%s, but its committed results at %s",
          run.getEndSequence(),
          committed.getNextSequence());
      if (run.hasIdempotencyKey() && run.firstSequence() < committed.getConfirmedSequence()) {
        Refusal refusal = Refusal.OUTCOME_UNKNOWN;
        Responses.writeWriteRefusal(
            responder.getFrame(), run, refusal, 0, SessionOverlay.describe(refusal));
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
      context.writeMetrics().finishRequest(startNanos, run.count());
      sessions.release(run, requireNonNull(session));
      responder.finishRun(run);
    }

    @Override
    public void onAbandoned() {
      refuse(
          session == null ? Refusal.NOT_LEADER : Refusal.LEADERSHIP_LOST,
          replica.getLeaderId(),
          "the leader stepped down");
    }

    void refuse(Refusal refusal, long detail, String message) {
      responder.refuseRun(run, refusal, detail, message);
    }
  }

  private final BucketContext context;
  private final Replica replica;
  private final LogState state;
  private final Overlay overlay = new Overlay();
  private final EntryBuilder entry;
  private final Timestamper timestamper;
  private final Proposer proposer;
  private final SessionOverlay sessions;
  private final RowLoader loader;
  private final ArrayDeque<PendingRun> queue = new ArrayDeque<>();

  /** The runs of {@link #queue} whose disk reads have not all been started. */
  private final ArrayDeque<PendingRun> prefetchQueue = new ArrayDeque<>();

  private final ByteReader input = new ByteReader();
  private Evaluator evaluator;
  private int loggedColumnCount;
  private long unappliedBytes;
  private long lastExpiryNanos;
  private EventLoop.@Nullable Timer lostSessionTimer;

  Leader(
      BucketContext context,
      Replica replica,
      LogState state,
      BucketRows rows,
      TableInfo table,
      int bucket) {
    this.context = context;
    this.replica = replica;
    this.state = state;
    entry = new EntryBuilder(state.getPosition());
    timestamper = new Timestamper(context.clock(), entry, state.getUnreliableTimes());
    proposer = new Proposer(replica, timestamper, entry, overlay);
    sessions = new SessionOverlay(state.getSessions(), context.maxSessionCount());
    loader =
        new RowLoader(context.evaluationMemory(), rows, overlay, table, bucket, this::drainQueue);
    evaluator = new Evaluator(table.schema(), overlay, loader, entry);
    loggedColumnCount = state.getColumns().size();
    if (state.getSessions().mayLackSessions()) {
      long elapsedNanos = context.loop().getNanoTime() - state.getSessions().getLossNanos();
      lostSessionTimer =
          context
              .loop()
              .schedule(
                  Math.max(0, getSessionTimeoutNanos() - elapsedNanos), this::expireLostSessions);
    }
  }

  /** Uses a wider schema from now on. It enters the log before the first write that uses it. */
  void setSchema(Schema schema) {
    evaluator = new Evaluator(schema, overlay, loader, entry);
  }

  void submit(Responder responder, WriteRun run) {

    PendingRun pending = new PendingRun(responder, run);
    queue.addLast(pending);
    prefetchQueue.addLast(pending);

    drainQueue();
  }

  /**
   * Commits an entry with the current time, then gives that entry's timestamp or {@code
   * NOT_LEADER}.
   */
  void commitTimestamp(LongConsumer callback) {
    awaitEntry(
        () -> callback.accept(state.getPosition().timestampMicros()),
        () -> callback.accept(Changelog.NOT_LEADER));
  }

  Timestamper getTimestamper() {
    return timestamper;
  }

  void seal() {
    sessions.logCommit(state.getPosition().index(), entry);
    proposer.seal();
  }

  /** Called after the state and the index have applied one of this leader's entries. */
  void onApplied() {
    proposer.onApplied(state.getPosition());
    reportUnappliedBytes();
    if (!queue.isEmpty()) {
      drainQueue();
    }
  }

  /** Refuses the queued writes, and proposes the fence behind those that it has evaluated. */
  void proposeFence() {
    abandonQueue();
    entry.addFence();
    proposer.requestSeal();
  }

  void stop() {
    proposer.abandon();
    abandonQueue();
    context.evaluationMemory().addChangeBytes(-unappliedBytes);
    unappliedBytes = 0;
  }

  private void abandonQueue() {
    if (lostSessionTimer != null) {
      lostSessionTimer.cancel();
    }
    loader.close();
    prefetchQueue.clear();
    while (!queue.isEmpty()) {
      queue.removeFirst().onAbandoned();
    }
  }

  /** Evaluates the queued runs until one has to wait. */
  void drainQueue() {
    while (!queue.isEmpty()) {
      PendingRun head = queue.getFirst();
      if (head.session != null || admitRun(head)) {
        long readCount = loader.getStartedReadCount();
        if (!evaluateRun(head, requireNonNull(head.session))) {
          if (loader.getStartedReadCount() > readCount && head.position < head.prefetchPosition) {
            restartPrefetch();
          }
          prefetchRows();
          releaseInput();
          return;
        }
        proposer.awaitEntry(head);
      }
      queue.removeFirst();
      if (!prefetchQueue.isEmpty() && prefetchQueue.getFirst().equals(head)) {
        prefetchQueue.removeFirst();
      }
    }
    loader.discardLoadedRows();
    releaseInput();
  }

  private void releaseInput() {
    input.clear();
    evaluator.releaseInput();
    loader.releaseInput();
  }

  private void reportUnappliedBytes() {
    long byteCount = replica.getBacklogBytes() + entry.getLength();
    context.evaluationMemory().addChangeBytes(byteCount - unappliedBytes);
    unappliedBytes = byteCount;
  }

  private boolean admitRun(PendingRun pending) {
    long nowMicros = context.loop().getCurrentTimeMicros();
    Refusal refusal = sessions.check(pending.run, nowMicros);
    if (refusal == null) {
      pending.run = sessions.skipIfPossiblyLost(pending.run);
      pending.session = sessions.admit(pending.run);
    }
    expireSessions();
    if (refusal != null) {
      pending.refuse(
          refusal,
          refusal == Refusal.SESSION_EXPIRED ? sessions.getNewStamp(nowMicros) : 0,
          SessionOverlay.describe(refusal));
    }
    return refusal == null;
  }

  /**
   * Evaluates the rest of the run, or returns false when it has to wait for the disk or the
   * followers.
   */
  private boolean evaluateRun(PendingRun pending, SessionOverlay.ActiveSession session) {
    WriteRun run = pending.run;
    if (evaluator.getSchema().getColumnCount() > loggedColumnCount) {
      entry.addSchema(evaluator.getSchema());
      loggedColumnCount = evaluator.getSchema().getColumnCount();
    }
    if (replica.getBacklogBytes() > MAX_BACKLOG_BYTES) {
      return false;
    }
    entry.startSession(run, session.nextSequence);
    input.wrap(
        run.frame(),
        pending.position,
        run.operationsOffset() + run.operationsLength() - pending.position);
    while (input.hasRemaining()) {
      int length = input.readVarInt();
      int offset = input.skip(length);
      if (pending.sequence == session.nextSequence) {
        if (!context.evaluationMemory().checkSpace(this)
            || !evaluator.evaluate(run.frame(), offset, length)) {
          entry.discardEmptySession();
          if (entry.getLength() > 0) {
            proposer.requestSeal();
          }
          return false;
        }
        session.nextSequence++;
        reportUnappliedBytes();
        loader.discardExcessRows();
      }
      pending.sequence++;
      pending.position = input.getPosition();
      if (proposer.isEntryFull()) {
        proposer.seal();
        if (replica.getBacklogBytes() > MAX_BACKLOG_BYTES) {
          return false;
        }
        entry.startSession(run, session.nextSequence);
      }
    }
    return true;
  }

  private void prefetchRows() {
    while (!prefetchQueue.isEmpty()) {
      PendingRun pending = prefetchQueue.getFirst();
      WriteRun run = pending.run;
      int position = Math.max(pending.position, pending.prefetchPosition);
      input.wrap(run.frame(), position, run.operationsOffset() + run.operationsLength() - position);
      while (input.hasRemaining()) {
        if (loader.isFull()) {
          return;
        }
        int length = input.readVarInt();
        loader.setPrefetching(true);
        evaluator.prefetch(run.frame(), input.skip(length), length);
        loader.setPrefetching(false);
        pending.prefetchPosition = input.getPosition();
      }
      prefetchQueue.removeFirst();
    }
  }

  /**
   * A flush or an eviction can make a key need a read after its prefetch found that it did not.
   * Such keys would otherwise be read one at a time, each behind the prefetches of all other
   * buckets.
   */
  private void restartPrefetch() {
    queue.forEach(pending -> pending.prefetchPosition = 0);
    prefetchQueue.clear();
    prefetchQueue.addAll(queue);
  }

  private void expireSessions() {
    long nowNanos = context.loop().getNanoTime();
    if (Math.abs(nowNanos - lastExpiryNanos) < EXPIRY_INTERVAL_NANOS) {
      return;
    }
    lastExpiryNanos = nowNanos;
    if (sessions.startExpiry(nowNanos - getSessionTimeoutNanos(), entry)) {
      awaitEntry(sessions::finishExpiry, () -> {});
    }
  }

  private void expireLostSessions() {
    sessions.expireLostSessions(entry);
    proposer.requestSeal();
  }

  private long getSessionTimeoutNanos() {
    return TimeUnit.MICROSECONDS.toNanos(context.sessionTimeoutMicros());
  }

  private void awaitEntry(Runnable whenApplied, Runnable whenAbandoned) {
    proposer.awaitEntry(
        new Proposer.Waiter() {
          @Override
          public void onApplied() {
            whenApplied.run();
          }

          @Override
          public void onAbandoned() {
            whenAbandoned.run();
          }
        });
  }
}
