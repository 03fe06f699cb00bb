package io.lodestar.server.bucket.transaction;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Sets;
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
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs two-phase commit with presumed abort on a bucket's leader. A transaction holds its
 * idempotency key from its admission until its result is in the key table, across leaders too once
 * it is decided, so a repetition waits for it.
 */
final class TransactionCoordinator {
  private static final Logger LOG = LoggerFactory.getLogger(TransactionCoordinator.class);

  /** The interval doubles, so that a slow participant gets few repetitions. */
  private static final long MIN_REPETITION_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  private static final long MAX_REPETITION_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** A transaction that has left the queue frees its credit at this age. */
  private static final long DETACHMENT_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  private static final long MIN_BACKOFF_NANOS = TimeUnit.MILLISECONDS.toNanos(3);
  private static final long BACKOFF_NANOS_PER_RANK = TimeUnit.MILLISECONDS.toNanos(6);

  /** Well below the timeout of a claim, which each retry renews. */
  private static final long MAX_BACKOFF_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private static final long MAX_UNCLAIMED_BACKOFF_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** A transaction that has been queued starts only if this much of its timeout is left. */
  private static final long MIN_REMAINING_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  /** Above this count, only every {@link #SWEEPS_PER_WAITER_SWEEP}th sweep checks the waiters. */
  private static final int MAX_SWEPT_WAITER_COUNT = 100;

  private static final int SWEEPS_PER_WAITER_SWEEP = 10;

  private final LeaderScope scope;
  private final AttemptLimiter limiter;
  private final SilentBuckets silentBuckets;

  /** Those that wait for a message or an entry. The limiter bounds their number. */
  private final Set<CoordinatedTransaction> transactions = new LinkedHashSet<>();

  /** Those that are queued, back off or wait for a silent bucket. They send nothing. */
  private final Set<CoordinatedTransaction> waitingTransactions = new LinkedHashSet<>();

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
    silentBuckets = scope.context().getSilentBuckets();
    nextCounter = scope.context().getLoop().getRandom().nextLong(1L << 34);
    scope.table().getDecisions().forEach(this::adoptDecision);
  }

  Collection<CoordinatedTransaction> getTransactions() {
    return Sets.union(transactions, waitingTransactions);
  }

  int getTransactionCount() {
    return transactions.size() + waitingTransactions.size();
  }

  boolean isIdle() {
    return getTransactionCount() == 0;
  }

  boolean hasUrgentRecord() {
    return hasUrgentRecord;
  }

  boolean hasUnloggedRecord() {
    return !unloggedRecords.isEmpty();
  }

  /** Starts a transaction of several parts, whose key the caller has admitted as new. */
  void startTransaction(Responder responder, WriteRequestBatch batch, List<TransactionPart> parts) {
    CoordinatedTransaction transaction =
        createTransaction(
            createAttemptId(), parts.stream().mapToLong(TransactionPart::groupId).toArray());
    transaction.request =
        new Request(responder, batch, parts, scope.context().createSeniority(batch.sessionId()));
    waitingTransactions.add(transaction);
    limiter.enter(transaction);
  }

  /** Follows the limiter's admission. */
  void startAdmitted(CoordinatedTransaction transaction) {
    long nowNanos = scope.getNanoTime();
    // In an overload all transactions start late, and most would expire after their prepares.
    long reserveNanos =
        Math.min(
            nowNanos - transaction.startNanos,
            Math.max(MIN_REMAINING_NANOS, 2 * limiter.getMeanDurationNanos()));
    int silentPart = silentBuckets.findSilentPart(transaction, /* isAwaitedOnly= */ false);
    if (transaction.getRequest().batch.isExpired(nowNanos + reserveNanos)) {
      expireTransaction(transaction);
    } else if (silentPart >= 0) {
      limiter.leave(transaction);
      silentBuckets.addWaiter(transaction, silentPart);
    } else {
      waitingTransactions.remove(transaction);
      transactions.add(transaction);
      startAttempt(
          transaction, transaction.suspectParts.isEmpty() ? Phase.PREPARING : Phase.PROBING);
    }
  }

  /** The probe belongs to no attempt. Whatever the bucket answers ends its silence. */
  void probeSilentBucket(CoordinatedTransaction transaction) {
    int part = transaction.suspectParts.nextSetBit(0);
    if (isDropped(transaction.groupIds[part])) {
      silentBuckets.recordAnswer(transaction.groupIds[part]);
    } else {
      transaction.attempt = createAttemptId();
      scope.getRouter().repeatMessage(createCommand(transaction, part));
    }
  }

  void handleReport(TransactionMessage.Report report) {
    // A query does not show that the bucket receives messages.
    if (!(report instanceof Query)) {
      silentBuckets.recordAnswer(report.groupId());
    }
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
    if (++sweepCount % SWEEPS_PER_WAITER_SWEEP == 0
        || waitingTransactions.size() <= MAX_SWEPT_WAITER_COUNT) {
      List.copyOf(waitingTransactions).forEach(transaction -> sweepRequest(transaction, nowNanos));
    }
    for (CoordinatedTransaction transaction : List.copyOf(transactions)) {
      sweepRequest(transaction, nowNanos);
      if (!transaction.awaitedParts.isEmpty()) {
        checkTimeouts(transaction, nowNanos);
      }
    }
  }

  /** Refuses the transactions that have no decision, and releases their rows. */
  void refuseUndecided(Refusal refusal, long detail, String message) {
    for (CoordinatedTransaction transaction : List.copyOf(getTransactions())) {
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

  private void sweepRequest(CoordinatedTransaction transaction, long nowNanos) {
    Request request = transaction.request;
    if (request == null) {
      return;
    }
    if (transaction.isUndecided() && request.batch.isExpired(nowNanos)) {
      expireTransaction(transaction);
    } else if (transaction.phase != Phase.QUEUED
        && nowNanos - transaction.startNanos > DETACHMENT_NANOS) {
      request.responder = scope.context().detachRequest(request.responder, request.batch);
    }
  }

  /** Only a silent bucket ends an attempt before its deadline. A slow one does not. */
  private void checkTimeouts(CoordinatedTransaction transaction, long nowNanos) {
    int silentPart =
        transaction.hasRepeated
            ? silentBuckets.findSilentPart(transaction, /* isAwaitedOnly= */ true)
            : -1;
    if (silentPart >= 0 && transaction.isUndecided()) {
      scope.getMetrics().countEvent(Event.TIMEOUT);
      transaction.timeoutCount++;
      suspendTransaction(transaction);
      silentBuckets.addWaiter(transaction, silentPart);
      return;
    }
    if (silentPart >= 0) {
      limiter.leave(transaction);
    }
    if (nowNanos - transaction.nextRepetitionNanos >= 0) {
      repeatCommands(transaction, nowNanos);
    }
  }

  private void adoptDecision(AttemptId attempt, CommitDecision decision) {
    CoordinatedTransaction transaction = createTransaction(attempt, decision.groupIds());
    transaction.setDecision(decision);
    transactions.add(transaction);
    attempts.put(attempt, transaction);
    scope.keys().holdKey(decision.keyId());
    startPhase(transaction, Phase.COMMITTING);
  }

  private CoordinatedTransaction createTransaction(AttemptId attempt, long[] groupIds) {
    return new CoordinatedTransaction(
        this, limiter.createSequence(), attempt, groupIds, scope.getNanoTime());
  }

  private AttemptId createAttemptId() {
    return new AttemptId(scope.groupId(), scope.table().getEpoch(), scope.term(), nextCounter++);
  }

  private boolean isDropped(long groupId) {
    return scope.getRouter().getMetadata().isTableDropped(GroupIds.getTableId(groupId));
  }

  private void expireTransaction(CoordinatedTransaction transaction) {
    scope.getMetrics().countEvent(Event.EXPIRED);
    refuseTransaction(transaction, Refusal.EXPIRED, 0, "");
  }

  private void startAttempt(CoordinatedTransaction transaction, Phase phase) {
    transaction.attempt = createAttemptId();
    transaction.cutNumber = 0;
    for (int part = 0; part < transaction.groupIds.length; part++) {
      if (isDropped(transaction.groupIds[part])) {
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
    transaction.nextRepetitionNanos = transaction.phaseStartNanos + MIN_REPETITION_INTERVAL_NANOS;
    transaction.hasRepeated = false;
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
    transaction.nextRepetitionNanos =
        nowNanos + Math.min(nowNanos - transaction.phaseStartNanos, MAX_REPETITION_INTERVAL_NANOS);
    transaction.hasRepeated = true;
    for (int part : transaction.awaitedParts.stream().toArray()) {
      int tableId = GroupIds.getTableId(transaction.groupIds[part]);
      if (transaction.phase == Phase.COMMITTING
          && scope.getRouter().getMetadata().isTableRemoved(tableId)) {
        recordOffset(transaction, part, Resolved.LOST);
      } else {
        silentBuckets.recordRepetition(transaction.groupIds[part]);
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
        transaction.phase != Phase.PREPARING,
        request.seniority,
        request.parts.get(part).schemaId(),
        request.parts.get(part).write(),
        transaction.tableIds);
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
    suspendTransaction(transaction);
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
          if (waitingTransactions.contains(transaction)) {
            limiter.enter(transaction);
          }
        });
  }

  private void suspendTransaction(CoordinatedTransaction transaction) {
    abortAttempt(transaction, /* endsClaims= */ false);
    transactions.remove(transaction);
    waitingTransactions.add(transaction);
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
    waitingTransactions.remove(transaction);
    silentBuckets.removeWaiter(transaction);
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
    limiter.finish(transaction);
    long[] lostGroupIds = transaction.listLostGroupIds();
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
