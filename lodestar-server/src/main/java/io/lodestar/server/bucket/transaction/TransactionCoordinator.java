package io.lodestar.server.bucket.transaction;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Sets;
import io.lodestar.core.admin.ClusterMetadata;
import io.lodestar.core.metadata.GroupIds;
import io.lodestar.core.protocol.EncodedTransaction;
import io.lodestar.core.protocol.Refusal;
import io.lodestar.core.protocol.Responses;
import io.lodestar.core.protocol.TransactionPart;
import io.lodestar.core.protocol.WriteRequestBatch;
import io.lodestar.core.protocol.WriteStatus;
import io.lodestar.core.runtime.EventLoop;
import io.lodestar.core.trace.RequestStage;
import io.lodestar.server.bucket.evaluation.PartEvaluator;
import io.lodestar.server.bucket.idempotency.KeyResult;
import io.lodestar.server.bucket.request.Responder;
import io.lodestar.server.bucket.transaction.CoordinatedTransaction.Phase;
import io.lodestar.server.bucket.transaction.CoordinatedTransaction.Request;
import io.lodestar.server.bucket.transaction.TransactionMessage.Commit;
import io.lodestar.server.bucket.transaction.TransactionMessage.Conflict;
import io.lodestar.server.bucket.transaction.TransactionMessage.InDoubt;
import io.lodestar.server.bucket.transaction.TransactionMessage.Prepare;
import io.lodestar.server.bucket.transaction.TransactionMessage.Query;
import io.lodestar.server.bucket.transaction.TransactionMessage.Release;
import io.lodestar.server.bucket.transaction.TransactionMessage.Resolved;
import io.lodestar.server.bucket.transaction.TransactionMessage.Veto;
import io.lodestar.server.bucket.transaction.TransactionMessage.Vote;
import io.lodestar.server.bucket.transaction.TransactionMetrics.Event;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs two-phase commit with presumed abort on a bucket's leader. A transaction holds its
 * idempotency key from its admission until its result is in the key table, across leaders too once
 * it is decided, so a repetition waits for it.
 */
final class TransactionCoordinator {
  private static final Logger LOG = LoggerFactory.getLogger(TransactionCoordinator.class);

  private static final long REPETITION_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  /** The other buckets' rows stay reserved this long. It doubles, in case a bucket is only slow. */
  private static final long MIN_ATTEMPT_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private static final int MAX_TIMEOUT_DOUBLING_COUNT = 4;

  private static final long MIN_BACKOFF_NANOS = TimeUnit.MILLISECONDS.toNanos(3);
  private static final long BACKOFF_NANOS_PER_RANK = TimeUnit.MILLISECONDS.toNanos(6);

  /** Well below the timeout of a claim, which each retry renews. */
  private static final long MAX_BACKOFF_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private static final long MAX_UNCLAIMED_BACKOFF_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** A transaction that has been queued starts only if this much of its timeout is left. */
  private static final long MIN_REMAINING_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  private static final int SWEEPS_PER_QUEUE_SWEEP = 10;

  private final LeaderScope scope;
  private final AttemptLimiter limiter;
  private final Set<CoordinatedTransaction> transactions = new LinkedHashSet<>();

  /** Those that wait for the limiter. An overload makes them too many for every sweep. */
  private final Set<CoordinatedTransaction> queuedTransactions = new LinkedHashSet<>();

  /** The attempts that may still commit, and the decided ones until their completion applies. */
  private final Map<AttemptId, CoordinatedTransaction> attempts = new HashMap<>();

  /** Each appends records to the entry, and returns what follows once that applies. */
  private final List<Supplier<Runnable>> unloggedRecords = new ArrayList<>();

  /** Random at first, so that no id repeats even if a lost disk repeats a term. */
  private long nextCounter;

  private boolean hasUrgentRecord;
  private long sweepCount;

  TransactionCoordinator(LeaderScope scope) {
    this.scope = scope;
    limiter = scope.context().getLimiter();
    nextCounter = scope.context().getLoop().getRandom().nextLong(1L << 34);
    scope.table().getDecisions().forEach(this::adoptDecision);
  }

  Collection<CoordinatedTransaction> getTransactions() {
    return transactions;
  }

  int getQueuedCount() {
    return queuedTransactions.size();
  }

  boolean isIdle() {
    return transactions.isEmpty() && queuedTransactions.isEmpty();
  }

  boolean hasUrgentRecord() {
    return hasUrgentRecord;
  }

  boolean hasUnloggedRecord() {
    return !unloggedRecords.isEmpty();
  }

  /** Starts a transaction of several parts, whose key the caller has admitted as new. */
  void startTransaction(Responder responder, WriteRequestBatch batch, List<TransactionPart> parts) {
    var transaction =
        new CoordinatedTransaction(
            createAttemptId(),
            parts.stream().mapToLong(TransactionPart::groupId).toArray(),
            scope.getNanoTime());
    transaction.request =
        new Request(responder, batch, parts, scope.context().createSeniority(batch.sessionId()));
    queuedTransactions.add(transaction);
    limiter.enter(transaction, () -> startFirstAttempt(transaction));
  }

  void handleReport(TransactionMessage.Report report) {
    CoordinatedTransaction transaction = attempts.get(report.attempt());
    if (transaction == null) {
      if (report instanceof Query query) {
        scope.leader().runAfterConfirmation(() -> answerQuery(query));
      }
      return;
    }
    int part = transaction.findAwaitedPart(report.groupId());
    boolean isCommitting = transaction.phase == Phase.COMMITTING;
    if (part < 0) {
      return;
    }
    switch (report) {
      case Resolved resolved when isCommitting ->
          recordOffset(transaction, part, resolved.offset());
      case Query _ when isCommitting ->
          scope.getRouter().sendMessage(createCommand(transaction, part));
      case Vote vote when !isCommitting -> recordVote(transaction, part, vote);
      case Conflict conflict when !isCommitting ->
          handleConflict(transaction, part, conflict.rank());
      case Veto veto when !isCommitting ->
          failTransaction(transaction, part, veto.status(), veto.operationIndex(), veto.error());
      default -> {}
    }
  }

  void fillEntry() {
    hasUrgentRecord = false;
    if (!unloggedRecords.isEmpty()) {
      List<Runnable> tasks = unloggedRecords.stream().map(Supplier::get).toList();
      unloggedRecords.clear();
      scope.leader().runAfterEntry(() -> tasks.forEach(Runnable::run));
    }
  }

  /** Repeats unanswered messages, and ends attempts and requests that have waited too long. */
  void sweep(long nowNanos) {
    if (++sweepCount % SWEEPS_PER_QUEUE_SWEEP == 0) {
      queuedTransactions.stream()
          .filter(transaction -> transaction.getRequest().batch.isExpired(nowNanos))
          .toList()
          .forEach(this::expireTransaction);
    }
    for (CoordinatedTransaction transaction : List.copyOf(transactions)) {
      Request request = transaction.request;
      // A repetition without an answer indicates a fault.
      if (transaction.isLimited
          && nowNanos - transaction.phaseStartNanos > 2 * REPETITION_INTERVAL_NANOS) {
        limiter.leave(transaction);
      }
      if (request != null
          && !transaction.isLimited
          && nowNanos - transaction.startNanos > REPETITION_INTERVAL_NANOS) {
        request.responder = scope.context().detachRequest(request.responder, request.batch);
      }
      if (transaction.isUndecided() && transaction.getRequest().batch.isExpired(nowNanos)) {
        expireTransaction(transaction);
      } else if (!transaction.awaitedParts.isEmpty()) {
        checkTimeouts(transaction, nowNanos);
      }
    }
  }

  /** Refuses the transactions that have no decision, and releases their rows. */
  void refuseUndecided(Refusal refusal, long detail, String message) {
    for (CoordinatedTransaction transaction :
        List.copyOf(Sets.union(transactions, queuedTransactions))) {
      if (transaction.isUndecided()) {
        refuseTransaction(transaction, refusal, detail, message);
      }
    }
  }

  /** Leaves the decided transactions to the next leader. */
  void stop(int leaderId) {
    String message = "the leader stepped down";
    refuseUndecided(Refusal.NOT_LEADER, leaderId, message);
    for (CoordinatedTransaction transaction : transactions) {
      limiter.leave(transaction);
      Request request = transaction.request;
      if (request != null) {
        request.responder.refuseBatch(request.batch, Refusal.LEADERSHIP_LOST, leaderId, message);
      }
    }
    transactions.clear();
  }

  private void checkTimeouts(CoordinatedTransaction transaction, long nowNanos) {
    long timeoutNanos =
        MIN_ATTEMPT_TIMEOUT_NANOS << Math.min(transaction.timeoutCount, MAX_TIMEOUT_DOUBLING_COUNT);
    if (transaction.isUndecided() && nowNanos - transaction.phaseStartNanos > timeoutNanos) {
      scope.getMetrics().countEvent(Event.TIMEOUT);
      transaction.timeoutCount++;
      transaction.suspectParts.clear();
      transaction.suspectParts.or(transaction.awaitedParts);
      retryLater(transaction, 0);
    } else if (nowNanos - transaction.nextRepetitionNanos >= 0) {
      repeatCommands(transaction, nowNanos);
    }
  }

  private void adoptDecision(AttemptId attempt, CommitDecision decision) {
    var transaction = new CoordinatedTransaction(attempt, decision.groupIds(), scope.getNanoTime());
    transaction.setDecision(decision);
    transactions.add(transaction);
    attempts.put(attempt, transaction);
    scope.keys().holdKey(decision.keyId());
    startPhase(transaction, Phase.COMMITTING);
  }

  private AttemptId createAttemptId() {
    return new AttemptId(scope.groupId(), scope.table().getEpoch(), scope.term(), nextCounter++);
  }

  /** In an overload all transactions start late, and most would expire after their prepares. */
  private void startFirstAttempt(CoordinatedTransaction transaction) {
    long nowNanos = scope.getNanoTime();
    long reserveNanos = Math.min(nowNanos - transaction.startNanos, MIN_REMAINING_NANOS);
    if (transaction.getRequest().batch.isExpired(nowNanos + reserveNanos)) {
      expireTransaction(transaction);
    } else {
      queuedTransactions.remove(transaction);
      transactions.add(transaction);
      startAttempt(transaction, Phase.PREPARING);
    }
  }

  private void expireTransaction(CoordinatedTransaction transaction) {
    scope.getMetrics().countEvent(Event.EXPIRED);
    refuseTransaction(transaction, Refusal.EXPIRED, 0, "");
  }

  private void startAttempt(CoordinatedTransaction transaction, Phase phase) {
    transaction.attempt = createAttemptId();
    transaction.cutNumber = 0;
    ClusterMetadata metadata = scope.getRouter().getMetadata();
    for (int part = 0; part < transaction.groupIds.length; part++) {
      if (metadata.isTableDropped(GroupIds.getTableId(transaction.groupIds[part]))) {
        failTransaction(
            transaction, part, WriteStatus.REJECTED, 0, EncodedTransaction.DROPPED_ERROR);
        return;
      }
    }
    attempts.put(transaction.attempt, transaction);
    startPhase(transaction, phase);
  }

  private void startPhase(CoordinatedTransaction transaction, Phase phase) {
    transaction.phase = phase;
    transaction.phaseStartNanos = scope.getNanoTime();
    transaction.nextRepetitionNanos = transaction.phaseStartNanos + REPETITION_INTERVAL_NANOS;
    BitSet parts = transaction.awaitedParts;
    if (phase == Phase.PROBING) {
      parts.or(transaction.suspectParts);
    } else {
      parts.set(0, transaction.groupIds.length);
    }
    for (int part = parts.nextSetBit(0); part >= 0; part = parts.nextSetBit(part + 1)) {
      scope.getRouter().sendMessage(createCommand(transaction, part));
    }
  }

  private void repeatCommands(CoordinatedTransaction transaction, long nowNanos) {
    transaction.nextRepetitionNanos = nowNanos + REPETITION_INTERVAL_NANOS;
    for (int part : transaction.awaitedParts.stream().toArray()) {
      int tableId = GroupIds.getTableId(transaction.groupIds[part]);
      if (transaction.phase == Phase.COMMITTING
          && scope.getRouter().getMetadata().isTableRemoved(tableId)) {
        recordOffset(transaction, part, Resolved.LOST);
      } else {
        scope.getRouter().repeatMessage(createCommand(transaction, part));
      }
    }
  }

  private static TransactionMessage createCommand(CoordinatedTransaction transaction, int part) {
    long groupId = transaction.groupIds[part];
    CommitDecision decision = transaction.decision;
    if (decision != null) {
      return new Commit(
          transaction.attempt,
          groupId,
          decision.prepareIndexes()[part],
          decision.cutNumber(),
          transaction.voteDigest);
    }
    Request request = transaction.getRequest();
    return new Prepare(
        transaction.attempt,
        groupId,
        transaction.phase == Phase.PROBING,
        request.seniority,
        request.parts.get(part).schemaId(),
        request.parts.get(part).write());
  }

  private void recordVote(CoordinatedTransaction transaction, int part, Vote vote) {
    transaction.awaitedParts.clear(part);
    transaction.prepareIndexes[part] = vote.prepareIndex();
    transaction.cutNumber = Math.max(transaction.cutNumber, vote.cutNumber());
    if (!transaction.awaitedParts.isEmpty()) {
      return;
    }
    if (transaction.phase == Phase.PROBING) {
      attempts.remove(transaction.attempt);
      startAttempt(transaction, Phase.PREPARING);
      return;
    }
    WriteRequestBatch batch = transaction.getRequest().batch;
    var decision =
        new CommitDecision(
            batch.sessionId(),
            batch.fingerprint(),
            batch.sessionStamp(),
            transaction.cutNumber,
            transaction.groupIds,
            transaction.prepareIndexes);
    transaction.setDecision(decision);
    transaction.phase = Phase.DECIDING;
    logUrgently(
        () -> {
          TransactionTable.logDecision(scope.entry().getRecords(), transaction.attempt, decision);
          return () -> startPhase(transaction, Phase.COMMITTING);
        });
  }

  private void handleConflict(CoordinatedTransaction transaction, int part, int rank) {
    scope.getMetrics().countEvent(Event.CONFLICT);
    if (rank >= Conflict.STALLED) {
      transaction.suspectParts.clear();
    }
    transaction.suspectParts.set(part);
    retryLater(transaction, rank);
  }

  private void retryLater(CoordinatedTransaction transaction, int rank) {
    abortAttempt(transaction, /* endsClaims= */ false);
    transaction.phase = Phase.BACKING_OFF;
    EventLoop loop = scope.context().getLoop();
    // Thousands may wait for one lock, so those without a claim ask ever more rarely.
    long limitNanos =
        rank < Conflict.UNCLAIMED
            ? Math.min(MIN_BACKOFF_NANOS + rank * BACKOFF_NANOS_PER_RANK, MAX_BACKOFF_NANOS)
            : Math.clamp(
                (scope.getNanoTime() - transaction.startNanos) / 4,
                MAX_BACKOFF_NANOS,
                MAX_UNCLAIMED_BACKOFF_NANOS);
    loop.schedule(
        loop.getRandom().nextLong(limitNanos / 2, limitNanos),
        () -> {
          if (transactions.contains(transaction)) {
            startAttempt(transaction, Phase.PROBING);
          }
        });
  }

  /** Needs no proof of leadership, because only this term could have committed the attempt. */
  private void abortAttempt(CoordinatedTransaction transaction, boolean endsClaims) {
    limiter.leave(transaction);
    attempts.remove(transaction.attempt);
    transaction.awaitedParts.clear();
    long endedOwnerId = endsClaims ? transaction.getRequest().seniority.ownerId() : 0;
    for (int part = 0; part < transaction.groupIds.length; part++) {
      if (transaction.phase == Phase.PREPARING
          || (endsClaims && transaction.suspectParts.get(part))) {
        scope
            .getRouter()
            .sendMessage(
                new Release(transaction.attempt, transaction.groupIds[part], endedOwnerId));
      }
    }
  }

  /** Ends an undecided transaction without a result, which leaves its key unused. */
  private void refuseTransaction(
      CoordinatedTransaction transaction, Refusal refusal, long detail, String message) {
    abortAttempt(transaction, /* endsClaims= */ true);
    transactions.remove(transaction);
    queuedTransactions.remove(transaction);
    Request request = transaction.getRequest();
    request.responder.refuseBatch(request.batch, refusal, detail, message);
    scope.keys().releaseKey(request.batch.sessionId());
  }

  /** Logs the failure under the key first, so that no repetition succeeds after it. */
  private void failTransaction(
      CoordinatedTransaction transaction,
      int part,
      WriteStatus status,
      int indexInPart,
      String error) {
    abortAttempt(transaction, /* endsClaims= */ true);
    transaction.phase = Phase.ENDING;
    Request request = transaction.getRequest();
    byte[] indexes = request.parts.get(part).operationIndexes();
    int index = indexes[Math.min(indexInPart, indexes.length - 1)];
    logUrgently(
        () -> {
          scope.keys().startResult(request.batch);
          scope
              .entry()
              .addResult(status, 0, index, PartEvaluator.Verdict.formatError(index, error));
          return () -> {
            scope.getMetrics().countEvent(Event.FAILED);
            transactions.remove(transaction);
            scope.keys().answerKey(request.batch, request.responder);
            finishRequest(transaction);
          };
        });
  }

  private void recordOffset(CoordinatedTransaction transaction, int part, long offset) {
    transaction.awaitedParts.clear(part);
    transaction.offsets[part] = offset;
    if (!transaction.awaitedParts.isEmpty()) {
      return;
    }
    transaction.phase = Phase.ENDING;
    limiter.leave(transaction);
    long[] lostGroupIds =
        IntStream.range(0, transaction.offsets.length)
            .filter(index -> transaction.offsets[index] == Resolved.LOST)
            .mapToLong(index -> transaction.groupIds[index])
            .toArray();
    // Every later leader would collect the same offsets, so the client need not wait for the log.
    Request request = transaction.request;
    if (request != null && lostGroupIds.length == 0) {
      Responses.writeTransactionResult(
          request.responder.getResultFrame(), request.batch.tag(), transaction.offsets);
      finishRequest(transaction);
    }
    unloggedRecords.add(() -> logCompletion(transaction, lostGroupIds));
  }

  private Runnable logCompletion(CoordinatedTransaction transaction, long[] lostGroupIds) {
    CommitDecision decision = requireNonNull(transaction.decision);
    long ownOffset =
        transaction.offsets[Arrays.binarySearch(transaction.groupIds, scope.groupId())];
    scope
        .keys()
        .logTransactionResult(
            lostGroupIds.length == 0
                ? KeyResult.ofTransaction(
                    decision.keyId(), decision.fingerprint(), ownOffset, transaction.offsets)
                : KeyResult.ofUnknownOutcome(decision.keyId(), decision.fingerprint()),
            decision.keyCreationMillis());
    TransactionTable.logCompletion(scope.entry().getRecords(), transaction.attempt, lostGroupIds);
    return () -> {
      transactions.remove(transaction);
      attempts.remove(transaction.attempt);
      for (long groupId : transaction.groupIds) {
        scope.getRouter().sendMessage(new Release(transaction.attempt, groupId, 0));
      }
      if (lostGroupIds.length == 0) {
        scope.getMetrics().countEvent(Event.APPLIED);
      } else {
        reportLostParts(transaction, lostGroupIds);
      }
      scope.keys().releaseKey(decision.keyId());
    };
  }

  private void reportLostParts(CoordinatedTransaction transaction, long[] lostGroupIds) {
    scope.getMetrics().countEvent(Event.INCOMPLETE);
    String message =
        "transaction %s was committed, but after a declared loss or a drop its part may be missing in the buckets %s"
            .formatted(
                transaction.attempt,
                Arrays.stream(lostGroupIds)
                    .mapToObj(
                        groupId ->
                            TransactionInspector.formatBucket(
                                scope.getRouter().getMetadata(), groupId))
                    .toList());
    LOG.warn("The {}", message);
    Request request = transaction.request;
    if (request != null) {
      request.responder.refuseBatch(request.batch, Refusal.OUTCOME_UNKNOWN, 0, message);
    }
  }

  private static void finishRequest(CoordinatedTransaction transaction) {
    Request request = transaction.getRequest();
    transaction.request = null;
    request.responder.endStage(RequestStage.APPLY);
    request.responder.finishBatch(request.batch);
  }

  /** As the confirmed leader, this one has every decision that an earlier one has committed. */
  private void answerQuery(Query query) {
    if (!attempts.containsKey(query.attempt())) {
      scope
          .getRouter()
          .sendMessage(
              scope.table().mayLackDecision(query.attempt())
                  ? new InDoubt(query.attempt(), query.groupId())
                  : new Release(query.attempt(), query.groupId(), 0));
    }
  }

  private void logUrgently(Supplier<Runnable> record) {
    unloggedRecords.add(record);
    hasUrgentRecord = true;
    scope.leader().requestSeal();
  }
}
