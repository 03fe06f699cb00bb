package io.lodestar.server.bucket;

import static java.util.Objects.requireNonNull;

import io.lodestar.core.bytes.MalformedDataException;
import io.lodestar.core.protocol.Refusal;
import io.lodestar.core.protocol.WriteRequestBatch;
import io.lodestar.core.protocol.WriteStatus;
import io.lodestar.raft.ReadListener;
import io.lodestar.server.bucket.evaluation.Evaluator;
import io.lodestar.server.bucket.evaluation.PartEvaluator;
import io.lodestar.server.bucket.idempotency.KeyOverlay;
import io.lodestar.server.bucket.request.RequestRefusal;
import io.lodestar.server.bucket.transaction.LeaderScope;
import io.lodestar.server.bucket.transaction.LeaderTransactions;
import io.lodestar.server.bucket.transaction.TransactionChecks;
import io.lodestar.server.bucket.transaction.TransactionContext;
import io.lodestar.server.bucket.transaction.TransactionMetrics;
import io.lodestar.server.bucket.transaction.TransactionTable;
import io.lodestar.server.replication.Replica;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** Connects the write path of a {@link BucketLeader} to its {@link LeaderTransactions}. */
final class TransactionAdapter implements LeaderScope.Leader {
  private final BucketLeader leader;
  private final TransactionContext context;
  private final Replica replica;
  private final Proposer proposer;
  private final KeyOverlay keys;
  private final BucketRows rows;
  private final RowLoader loader;
  private final RequestBatchQueue queue;
  private final BlockedBatches blocked;
  private final Evaluator.Target target;
  private final LeaderTransactions transactions;

  /** The transactions of several parts whose idempotency keys cannot be decided yet. */
  private final Set<PendingRequestBatch> waitingBatches = new LinkedHashSet<>();

  private boolean isStopped;

  TransactionAdapter(
      BucketLeader leader,
      TransactionContext context,
      Replica replica,
      TransactionTable table,
      Proposer proposer,
      KeyOverlay keys,
      BucketRows rows,
      RowLoader loader,
      RequestBatchQueue queue,
      Evaluator.Target target) {
    this.leader = leader;
    this.context = context;
    this.replica = replica;
    this.proposer = proposer;
    this.keys = keys;
    this.rows = rows;
    this.loader = loader;
    this.queue = queue;
    this.target = target;
    blocked = new BlockedBatches(queue);
    transactions =
        new LeaderTransactions(
            new LeaderScope(
                context,
                replica.getGroupId(),
                replica.getTerm(),
                table,
                target.entry(),
                target.overlay(),
                loader,
                keys,
                this));
  }

  LeaderTransactions getTransactions() {
    return transactions;
  }

  /** A transaction within this bucket is queued like any keyed write. Others start at once. */
  void submitTransaction(PendingRequestBatch pending) {
    WriteRequestBatch batch = pending.batch;
    RequestRefusal refusal;
    try {
      pending.parts = TransactionChecks.readParts(batch);
      refusal =
          TransactionChecks.checkTables(
              pending.parts, batch.caller(), context.getRouter().getMetadata());
    } catch (IllegalArgumentException | MalformedDataException e) {
      refusal = new RequestRefusal(Refusal.INVALID, String.valueOf(e.getMessage()));
    }
    if (refusal != null) {
      pending.responder.refuseBatch(batch, refusal.refusal(), refusal.detail(), refusal.message());
    } else if (pending.parts.size() > 1) {
      admitTransaction(pending);
    } else {
      boolean unused = prefetchRows(pending.parts.getFirst().write());
      pending.prefetchPosition = batch.operationsOffset() + batch.operationsLength();
      queue.add(pending, getEvaluator(), target);
      requestSeal();
    }
  }

  /** Like {@link Evaluator#evaluate}, for a transaction within this bucket. */
  boolean evaluateTransaction(PendingRequestBatch pending, Evaluator.Target gatedTarget) {
    long offset = target.entry().getEndOffset();
    PartEvaluator.Verdict verdict =
        PartEvaluator.evaluatePart(
            getEvaluator(),
            gatedTarget,
            pending.parts.getFirst().write(),
            PartEvaluator.Mode.APPLY);
    if (verdict == null) {
      return false;
    }
    int index = verdict.operationIndex();
    target
        .entry()
        .addResult(
            verdict.status(),
            offset,
            index,
            PartEvaluator.Verdict.formatError(index, verdict.error()));
    context
        .getMetrics()
        .countEvent(
            verdict.status() == WriteStatus.APPLIED
                ? TransactionMetrics.Event.APPLIED
                : TransactionMetrics.Event.FAILED);
    return true;
  }

  /** Takes the queue's head if an earlier request batch of its session waits for a row. */
  boolean tryBlockFollower() {
    boolean isBlocked = blocked.isBlocked(queue.getFirst().batch.sessionId());
    if (isBlocked) {
      blocked.addBatch(queue.removeFirst());
    }
    return isBlocked;
  }

  /** Takes the queue's head if its evaluation has just ended at a reserved row. */
  boolean tryBlockHead() {
    if (!transactions.hasRefusedChange()) {
      return false;
    }
    PendingRequestBatch pending = queue.removeFirst();
    if (pending.seniority == null || pending.blockedSequence != pending.sequence) {
      removeClaims(pending);
      pending.blockedSequence = pending.sequence;
      pending.seniority = context.createSeniority(pending.batch.sessionId());
      context.getMetrics().countEvent(TransactionMetrics.Event.BLOCKED_WRITE);
    }
    transactions.blockWrite(requireNonNull(pending.seniority));
    blocked.addBatch(pending);
    if (pending.batch.hasIdempotencyKey()) {
      // Only a key that is not admitted can expire.
      pending.session = null;
      keys.releaseKey(pending.batch.sessionId());
    }
    return true;
  }

  void removeClaims(PendingRequestBatch pending) {
    if (pending.seniority != null) {
      transactions.unblockWrite(pending.seniority);
    }
  }

  /** Refuses the waiting transactions, and returns the blocked writes to the queue. */
  void abandonRequests() {
    List<PendingRequestBatch> unused = blocked.resumeAll();
    List<PendingRequestBatch> waiting = List.copyOf(waitingBatches);
    waitingBatches.clear();
    waiting.forEach(leader::onAbandoned);
  }

  void stop() {
    isStopped = true;
    transactions.stop(replica.getLeaderId());
  }

  @Override
  public Evaluator getEvaluator() {
    return leader.getEvaluator();
  }

  @Override
  public void requestSeal() {
    proposer.requestSeal();
  }

  @Override
  public void runAfterEntry(Runnable task) {
    proposer.awaitEntry(
        isApplied -> {
          if (isApplied) {
            task.run();
          }
        });
  }

  @Override
  public void runAfterConfirmation(Runnable task) {
    replica.confirmLeadership(
        new ReadListener() {
          @Override
          public void onConfirmed(long readIndex) {
            if (!isStopped) {
              task.run();
            }
          }

          @Override
          public void onRefused() {}
        });
  }

  @Override
  public boolean prefetchRows(byte[] write) {
    if (areRowsClosed() || rows.getIndex().isResident()) {
      return true;
    } else if (loader.isFull()) {
      return false;
    }
    loader.setLowPriority(false);
    loader.setPrefetching(true);
    getEvaluator().prefetch(target, write, 0, write.length);
    loader.setPrefetching(false);
    return true;
  }

  @Override
  public boolean areRowsClosed() {
    return rows.isClosed();
  }

  @Override
  public void resumeWrites(long ownerId) {
    if (blocked.resumeSession(ownerId)) {
      requestSeal();
    }
  }

  @Override
  public void sweepWaitingWrites() {
    List<PendingRequestBatch> resumed = blocked.resumeAll();
    resumed.forEach(this::detachRequest);
    if (!resumed.isEmpty()) {
      requestSeal();
    }
    long nowNanos = context.getLoop().getNanoTime();
    for (PendingRequestBatch pending : List.copyOf(waitingBatches)) {
      if (pending.batch.isExpired(nowNanos)) {
        waitingBatches.remove(pending);
        // The transaction that holds the key may still commit.
        pending.responder.refuseBatch(
            pending.batch,
            Refusal.OUTCOME_UNKNOWN,
            0,
            "an earlier transaction with this idempotency key has not finished; repeat the request");
      } else {
        detachRequest(pending);
      }
    }
  }

  private void detachRequest(PendingRequestBatch pending) {
    pending.responder = context.detachRequest(pending.responder, pending.batch);
  }

  private void admitTransaction(PendingRequestBatch pending) {
    Runnable onReady =
        () -> {
          if (waitingBatches.remove(pending)) {
            admitTransaction(pending);
          }
        };
    switch (keys.admitKey(pending.batch, pending.responder, pending.getKeySearch(), onReady)) {
      case NEW -> transactions.startTransaction(pending.responder, pending.batch, pending.parts);
      case WAITING -> waitingBatches.add(pending);
      case ANSWERED -> {}
    }
  }
}
