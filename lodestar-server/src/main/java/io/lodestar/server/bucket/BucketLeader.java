package io.lodestar.server.bucket;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.lodestar.core.bytes.ByteReader;
import io.lodestar.core.history.TermLog;
import io.lodestar.core.metadata.TableInfo;
import io.lodestar.core.protocol.Refusal;
import io.lodestar.core.protocol.WriteRequestBatch;
import io.lodestar.core.protocol.WriteStatus;
import io.lodestar.core.rpc.RpcError;
import io.lodestar.core.rpc.RpcException;
import io.lodestar.core.schema.Schema;
import io.lodestar.core.trace.RequestStage;
import io.lodestar.core.trace.RequestTrace;
import io.lodestar.server.bucket.evaluation.Evaluator;
import io.lodestar.server.bucket.evaluation.Overlay;
import io.lodestar.server.bucket.idempotency.KeyOverlay;
import io.lodestar.server.bucket.idempotency.KeyStore;
import io.lodestar.server.bucket.log.EntryBuilder;
import io.lodestar.server.bucket.request.RequestRefusal;
import io.lodestar.server.bucket.request.Responder;
import io.lodestar.server.bucket.session.SessionOverlay;
import io.lodestar.server.bucket.transaction.LeaderTransactions;
import io.lodestar.server.bucket.writer.WriterFence;
import io.lodestar.server.replication.Replica;
import io.lodestar.server.replication.StateMachine;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The write path of a bucket during one term of leadership. Request batches wait for the shard's
 * next round, in which they are evaluated together, in arrival order. They are answered from the
 * committed session table, so that a first attempt and a retry take the same path. All of the
 * leader's state is discarded when the term ends.
 */
final class BucketLeader implements Proposer.RequestBatchListener {
  /** Lookups wait for at most this many writes. */
  private static final int MAX_ENTRY_WRITE_COUNT = 128;

  /** Why the evaluation of a request batch ended. */
  private enum Outcome {
    EVALUATED,
    ENTRY_FULL,
    AWAITS_ROW
  }

  private final BucketContext context;
  private final EvaluationWorkspace workspace;
  private final Replica replica;
  private final LogState state;
  private final EntryBuilder entry;
  private final Timestamper timestamper;
  private final Proposer proposer;
  private final SessionOverlay sessions;
  private final KeyOverlay keys;
  private final WriterFence writerFence;
  private final ExpiryScheduler expiry;
  private final BacklogLimit backlogLimit;
  private final BucketRows rows;
  private final RowLoader loader;
  private final RowWaitTimer rowWait = new RowWaitTimer();
  private final RequestBatchQueue queue;

  /** The request batches that left the queue until their idempotency keys can be decided. */
  private final Set<PendingRequestBatch> waitingBatches = new LinkedHashSet<>();

  /** Null until this leader meets a transaction. */
  private @Nullable TransactionAdapter adapter;

  /** Null unless the table has had a TTL. */
  private @Nullable RowExpirer expirer;

  private Evaluator.Target target;
  private Evaluator evaluator;
  private final int initialColumnCount;
  private int loggedSchemaVersion;
  private int entryWriteCount;
  private long ineffectiveWriteCount;
  private boolean isDropped;

  BucketLeader(
      BucketContext context,
      Replica replica,
      LogState state,
      KeyStore keyStore,
      BucketRows rows,
      TableInfo table,
      int bucket) {
    this.context = context;
    this.replica = replica;
    this.state = state;
    this.rows = rows;
    workspace = context.workspace();
    backlogLimit = new BacklogLimit(context.loop()::getNanoTime);
    var overlay = new Overlay();
    entry = new EntryBuilder(state.getPosition(), workspace.changes, workspace.records);
    timestamper = new Timestamper(context.clock(), entry, state.getUnreliableTimes());
    proposer =
        new Proposer(
            replica, TermLog.drawId(context.loop().getRandom()), timestamper, entry, overlay, this);
    sessions = new SessionOverlay(state.getSessions(), context.sessionLimits());
    keys = new KeyOverlay(keyStore, context.loop(), context.clock(), entry);
    writerFence = new WriterFence(state.getWriters(), entry);
    loader = new RowLoader(context.evaluationMemory(), rows, overlay, table, bucket, this::resume);
    queue = new RequestBatchQueue(context.loop(), workspace, rows, loader);
    target = new Evaluator.Target(overlay, loader, entry);
    evaluator = workspace.getEvaluator(table.schema());
    initialColumnCount = table.initialColumnCount();
    loggedSchemaVersion = state.getSchemaLog().getVersion(table);
    expiry = new ExpiryScheduler(context, state, sessions, keys, entry, proposer);
    if (state.getTransactions().hasUnfinishedAttempts()
        || state.getTransactions().hasIncompleteAttempts()) {
      openAdapter();
    }
  }

  /** Uses a later schema from now on. It enters the log before the first write that uses it. */
  void setSchema(Schema schema) {
    evaluator = workspace.getEvaluator(schema);
    if (adapter != null) {
      adapter.getTransactions().onSchemaChanged();
    }
  }

  Evaluator getEvaluator() {
    return evaluator;
  }

  RowExpirer openRowExpirer() {
    if (expirer == null) {
      expirer = new RowExpirer(this, context, state, entry, proposer, loader);
    }
    return expirer;
  }

  LeaderTransactions openTransactions() {
    return openAdapter().getTransactions();
  }

  /** Returns null until this leader meets a transaction. */
  @Nullable LeaderTransactions findTransactions() {
    return adapter == null ? null : adapter.getTransactions();
  }

  void submit(Responder responder, WriteRequestBatch batch) {
    var pending = new PendingRequestBatch(responder, batch);
    if (responder.getTrace() != null) {
      pending.rowWaitNanosAtArrival = rowWait.getTotalNanos(context.loop().getNanoTime());
    }
    if (batch.isTransaction()) {
      openAdapter().submitTransaction(pending);
      return;
    }
    queue.add(pending, evaluator, target);
    proposer.requestSeal();
  }

  /**
   * Commits an entry with the current time, then gives that entry's timestamp or {@code
   * NOT_LEADER}.
   */
  void commitTimestamp(LongConsumer callback) {
    proposer.awaitEntry(
        isApplied ->
            callback.accept(
                isApplied ? state.getPosition().timestampMicros() : Changelog.NOT_LEADER));
  }

  /** See {@link Bucket#commitKeyHorizon}. */
  CompletableFuture<Long> commitKeyHorizon(boolean isReset) {
    if (isReset && !keys.logHorizonReset()) {
      return CompletableFuture.failedFuture(
          new RpcException(RpcError.UNAVAILABLE, "the leader has no verified cluster time"));
    }
    var horizonMillis = new CompletableFuture<Long>();
    proposer.awaitEntry(
        isApplied -> {
          if (isApplied) {
            horizonMillis.complete(state.getKeys().getHorizonMillis());
          } else {
            horizonMillis.completeExceptionally(
                new RpcException(RpcError.NOT_LEADER, "the leader stepped down"));
          }
        });
    proposer.seal(List.of());
    return horizonMillis;
  }

  /** Returns how many writes have made no change, such as those whose condition failed. */
  long getIneffectiveWriteCount() {
    return ineffectiveWriteCount;
  }

  boolean hasUnappliedProposals() {
    return proposer.hasUnappliedProposals();
  }

  Timestamper getTimestamper() {
    return timestamper;
  }

  /** See {@link StateMachine#prepareEntry}. */
  int prepareEntry() {
    int count = queue.prefetchWrites(MAX_ENTRY_WRITE_COUNT, evaluator, sessions);
    if (adapter != null && !rows.isClosed()) {
      count +=
          adapter
              .getTransactions()
              .visitQueuedParts(
                  write ->
                      workspace.prefetcher.prefetchPart(
                          evaluator.getSchema(), write, rows.getIndex()));
    }
    return count;
  }

  /** See {@link StateMachine#sealEntry}. */
  boolean sealEntry() {
    checkState(entry.getLength() == 0, "another leader has left an entry unsealed");
    List<PendingRequestBatch> evaluatedBatches =
        new ArrayList<>(Math.min(queue.size(), MAX_ENTRY_WRITE_COUNT));
    boolean hasMore =
        hasWork()
            && !backlogLimit.isExceeded()
            && context.evaluationMemory().checkSpace(this)
            && evaluateQueue(evaluatedBatches);
    keys.logCommit(state.getPosition().index());
    proposer.seal(evaluatedBatches);
    traceProposal(evaluatedBatches);
    reportUnappliedBytes();
    return hasMore;
  }

  /** Reports that something for which the queued request batches may have waited is available. */
  void resume() {
    if (hasWork()) {
      queue.startReads(evaluator, target);
      proposer.requestSeal();
    }
  }

  /** Called after the state and the index have applied one of this leader's entries. */
  void onApplied() {
    proposer.onApplied(state.getPosition());
    expiry.scheduleTimers();
    reportUnappliedBytes();
    resume();
  }

  @Override
  public void onApplied(List<PendingRequestBatch> batches) {
    long sum = 0;
    for (PendingRequestBatch pending : batches) {
      sum +=
          pending.batch.tag()
              + pending.batch.operationsLength()
              + requireNonNull(pending.session).nextSequence;
    }
    workspace.prefetchSum += sum;
    for (PendingRequestBatch pending : batches) {
      if (pending.batch.hasIdempotencyKey()) {
        keys.answerKey(pending.batch, pending.responder);
      } else {
        sessions.answerBatch(pending.batch, requireNonNull(pending.session), pending.responder);
      }
      context.writeMetrics().countOperations(pending.batch.groupId(), pending.batch.count());
      pending.responder.endStage(RequestStage.APPLY);
      pending.responder.finishBatch(pending.batch);
    }
  }

  @Override
  public void onAbandoned(PendingRequestBatch pending) {
    pending.responder.refuseBatch(
        pending.batch,
        pending.session == null ? Refusal.NOT_LEADER : Refusal.LEADERSHIP_LOST,
        replica.getLeaderId(),
        "the leader stepped down");
  }

  /**
   * Refuses the queued writes, and proposes the TABLE_DROPPED record behind those that it has
   * evaluated, once its transactions have finished.
   */
  void proposeTableDropped() {
    isDropped = true;
    abandonQueue();
    Runnable proposal =
        () -> {
          loader.close();
          entry.addTableDropped();
          proposer.seal(List.of());
        };
    if (adapter == null) {
      proposal.run();
    } else {
      adapter.getTransactions().drainForDrop(proposal);
    }
  }

  void stop() {
    proposer.abandon();
    abandonQueue();
    loader.close();
    if (adapter != null) {
      adapter.stop();
    }
    context.evaluationMemory().cancelWait(this);
    context.evaluationMemory().addChangeBytes(backlogLimit.updateBacklog(0));
  }

  @CanIgnoreReturnValue
  private TransactionAdapter openAdapter() {
    if (adapter == null) {
      adapter =
          new TransactionAdapter(
              this,
              context.transactions(),
              replica,
              state.getTransactions(),
              proposer,
              keys,
              rows,
              loader,
              queue,
              target);
      target =
          new Evaluator.Target(
              target.overlay(), loader, entry, adapter.getTransactions().getGate());
      if (isDropped || state.isDropCommitted()) {
        adapter.getTransactions().drainForDrop(() -> {});
      }
    }
    return adapter;
  }

  private boolean hasWork() {
    return !queue.isEmpty()
        || (adapter != null && adapter.getTransactions().needsEntry())
        || (expirer != null && expirer.needsEntry());
  }

  private void abandonQueue() {
    expiry.close();
    if (expirer != null) {
      expirer.close();
    }
    if (adapter != null) {
      adapter.abandonRequests();
    }
    List<PendingRequestBatch> waiting = List.copyOf(waitingBatches);
    waitingBatches.clear();
    waiting.forEach(this::onAbandoned);
    while (!queue.isEmpty()) {
      onAbandoned(queue.removeFirst());
    }
  }

  /** Fills one entry, and returns whether it ended only because it is full. */
  private boolean evaluateQueue(List<PendingRequestBatch> evaluatedBatches) {
    if (evaluator.getSchema().getVersion() > loggedSchemaVersion) {
      entry.addSchema(evaluator.getSchema().listChanges(initialColumnCount));
      loggedSchemaVersion = evaluator.getSchema().getVersion();
    }
    boolean hasMoreParts = adapter != null && adapter.getTransactions().fillEntry();
    entryWriteCount = 0;
    long nowMicros = context.loop().getCurrentTimeMicros();
    long nowNanos = context.loop().getNanoTime();
    queue.promoteExpired(nowNanos);
    Outcome outcome = Outcome.EVALUATED;
    while (outcome == Outcome.EVALUATED && !queue.isEmpty()) {
      PendingRequestBatch head = queue.getFirst();
      if (isEntryFull()) {
        outcome = Outcome.ENTRY_FULL;
      } else if (head.batch.hasIdempotencyKey() && head.isExpired(nowNanos)) {
        context.writeMetrics().countExpiry();
        head.responder.refuseBatch(queue.removeFirst().batch, Refusal.EXPIRED, 0, "");
      } else if (adapter != null && adapter.tryBlockFollower()) {
        entryWriteCount++;
      } else if (head.session == null && !admitBatch(head, nowMicros)) {
        PendingRequestBatch unused = queue.removeFirst();
      } else {
        outcome = evaluateBatch(head, requireNonNull(head.session), nowNanos);
        if (outcome == Outcome.EVALUATED) {
          evaluatedBatches.add(queue.removeFirst());
          if (adapter != null) {
            adapter.removeClaims(head);
          }
        } else if (adapter != null && adapter.tryBlockHead()) {
          entryWriteCount++;
          outcome = Outcome.EVALUATED;
        }
      }
    }
    rowWait.update(outcome == Outcome.AWAITS_ROW, nowNanos);
    writerFence.logChanges();
    hasMoreParts |= expirer != null && expirer.fillEntry(target);
    if (!hasWork()) {
      loader.discardLoadedRows();
    } else {
      queue.startReads(evaluator, target);
    }
    loader.releaseInput();
    evaluator.releaseInput();
    workspace.releaseInput();
    return outcome == Outcome.ENTRY_FULL || hasMoreParts;
  }

  private void traceProposal(List<PendingRequestBatch> batches) {
    for (PendingRequestBatch pending : batches) {
      RequestTrace trace = pending.responder.getTrace();
      if (trace != null) {
        long rowWaitNanos = rowWait.getTotalNanos(context.loop().getNanoTime());
        trace.addStage(RequestStage.DISK_READ, rowWaitNanos - pending.rowWaitNanosAtArrival);
        replica.traceLastProposal(trace);
      }
    }
  }

  private boolean isEntryFull() {
    return entryWriteCount >= MAX_ENTRY_WRITE_COUNT || proposer.isEntryFull();
  }

  private void reportUnappliedBytes() {
    context
        .evaluationMemory()
        .addChangeBytes(backlogLimit.updateBacklog(replica.getBacklogBytes()));
  }

  private boolean admitBatch(PendingRequestBatch pending, long nowMicros) {
    if (pending.batch.hasIdempotencyKey()) {
      return admitKey(pending);
    }
    RequestRefusal refusal = sessions.check(pending.batch, nowMicros);
    if (refusal != null) {
      pending.responder.refuseBatch(
          pending.batch, refusal.refusal(), refusal.detail(), refusal.message());
      return false;
    }
    pending.session = sessions.admit(pending.batch, entry);
    return true;
  }

  /** A new key gets a session that is not stored, for its one write. */
  private boolean admitKey(PendingRequestBatch pending) {
    KeyOverlay.Admission admission =
        keys.admitKey(
            pending.batch, pending.responder, pending.getKeySearch(), () -> requeueBatch(pending));
    switch (admission) {
      case NEW -> pending.session = new SessionOverlay.ActiveSession();
      case WAITING -> waitingBatches.add(pending);
      case ANSWERED -> context.writeMetrics().countOperations(pending.batch.groupId(), 1);
    }
    // A search takes about as long as a write, and so counts toward the length of the slice.
    entryWriteCount += admission == KeyOverlay.Admission.NEW ? 0 : 1;
    return admission == KeyOverlay.Admission.NEW;
  }

  private void requeueBatch(PendingRequestBatch pending) {
    if (waitingBatches.remove(pending)) {
      queue.add(pending, evaluator, target);
      proposer.requestSeal();
    }
  }

  /** Evaluates the rest of the request batch, as far as it can. */
  private Outcome evaluateBatch(
      PendingRequestBatch pending, SessionOverlay.ActiveSession session, long nowNanos) {
    WriteRequestBatch batch = pending.batch;
    ByteReader input = workspace.operations;
    long readCount = loader.getStartedReadCount();
    loader.setLowPriority(pending.responder.isLowPriority());
    if (batch.hasIdempotencyKey()) {
      keys.startResult(batch);
    } else {
      sessions.startResults(batch, session, entry);
    }
    pending.wrapWrites(input, pending.position);
    while (input.hasRemaining()) {
      int length = input.readVarInt();
      int offset = input.skip(length);
      if (pending.sequence == session.nextSequence && pending.isExpired(nowNanos)) {
        entry.addResult(WriteStatus.EXPIRED, 0, -1, "");
        session.nextSequence++;
        context.writeMetrics().countExpiry();
      } else if (pending.sequence == session.nextSequence) {
        long startOffset = entry.getEndOffset();
        boolean isEvaluated =
            pending.parts.isEmpty()
                ? writerFence.evaluate(evaluator, target, batch.frame(), offset, length)
                : openAdapter().evaluateTransaction(pending, target);
        if (!isEvaluated) {
          entry.discardEmptySession();
          if (loader.getStartedReadCount() > readCount) {
            pending.readEndPosition = Math.max(pending.readEndPosition, input.getPosition());
            if (queue.hasPrefetchedHead()) {
              queue.restartReads();
            }
          }
          return Outcome.AWAITS_ROW;
        }
        session.nextSequence++;
        entryWriteCount++;
        ineffectiveWriteCount += entry.getEndOffset() == startOffset ? 1 : 0;
        loader.discardExcessRows();
      }
      pending.sequence++;
      pending.position = input.getPosition();
      if (input.hasRemaining() && isEntryFull()) {
        return Outcome.ENTRY_FULL;
      }
    }
    return Outcome.EVALUATED;
  }
}
