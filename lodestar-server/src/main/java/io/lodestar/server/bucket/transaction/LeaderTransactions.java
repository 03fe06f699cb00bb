package io.lodestar.server.bucket.transaction;

import io.lodestar.core.admin.ClusterMetadata;
import io.lodestar.core.admin.TransactionRpcs;
import io.lodestar.core.metadata.GroupIds;
import io.lodestar.core.protocol.EncodedTransaction;
import io.lodestar.core.protocol.Refusal;
import io.lodestar.core.protocol.TransactionPart;
import io.lodestar.core.protocol.WriteRequestBatch;
import io.lodestar.server.bucket.evaluation.ChangeGate;
import io.lodestar.server.bucket.request.Responder;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The transactions of a bucket during one term of leadership. A leader creates it at its first
 * transaction, so other buckets pay one null check.
 */
public final class LeaderTransactions {
  private final LeaderScope scope;
  private final ReservationTable reservations;
  private final TransactionParticipant participant;
  private final TransactionCoordinator coordinator;
  private final List<AttemptId> unloggedDismissals = new ArrayList<>(0);

  /** Set while a drop waits for the unfinished transactions. */
  private @Nullable Runnable onDrained;

  private boolean isEntryDue;
  private boolean isSweeping;
  private boolean isStopped;

  /** Continues the transactions of earlier leaders. */
  public LeaderTransactions(LeaderScope scope) {
    this.scope = scope;
    reservations = new ReservationTable(scope);
    participant = new TransactionParticipant(scope, reservations);
    coordinator = new TransactionCoordinator(scope);
    startSweeping();
  }

  /** Returns the gate for plain writes, and for transactions within this bucket. */
  public ChangeGate getGate() {
    return reservations;
  }

  /** Returns whether the gate has ended the last evaluation. {@link #blockWrite} must follow. */
  public boolean hasRefusedChange() {
    return reservations.hasRefusedChange();
  }

  /** Calls {@link LeaderScope.Leader#resumeWrites} once the refused change's row is released. */
  public void blockWrite(Seniority seniority) {
    reservations.awaitBlockingRow(seniority, scope.getNanoTime());
  }

  /** Removes the claims of a write that waited. */
  public void unblockWrite(Seniority seniority) {
    reservations.removeClaims(seniority.ownerId());
  }

  /** Coordinates a transaction of several parts, whose key the caller has admitted as new. */
  public void startTransaction(
      Responder responder, WriteRequestBatch batch, List<TransactionPart> parts) {
    coordinator.startTransaction(responder, batch, parts);
    startSweeping();
  }

  /** {@code canWrite} is false while the bucket refuses writes. */
  public void handleMessage(TransactionMessage message, boolean canWrite) {
    switch (message) {
      case TransactionMessage.Command command -> participant.handleCommand(command, canWrite);
      case TransactionMessage.Report report -> coordinator.handleReport(report);
    }
    if (message instanceof TransactionMessage.Release && participant.hasCutWork()) {
      requestEntry();
    }
    startSweeping();
  }

  /** Moves the bucket past cut {@code cutNumber}, and gives its end offset in that cut. */
  public void recordCut(long cutNumber, Consumer<CutOutcome> callback) {
    participant.getCuts().addRequest(cutNumber, callback);
    requestEntry();
    startSweeping();
  }

  /** See {@link TransactionRpcs.ResolveTransactions}. */
  public void forceOutcome(AttemptId attempt, boolean isCommit, long cutNumber) {
    participant.forceOutcome(attempt, isCommit, cutNumber);
    if (!isCommit && scope.table().getIncompleteAttempts().containsKey(attempt)) {
      unloggedDismissals.add(attempt);
    }
    if (!unloggedDismissals.isEmpty() || participant.hasDelayedWork()) {
      requestEntry();
    }
  }

  public TransactionInspector getInspector() {
    return new TransactionInspector(scope, participant.getParticipations(), coordinator);
  }

  /** Follows a change of the leader's evaluator. */
  public void onSchemaChanged() {
    participant.onSchemaChanged();
  }

  /** Returns whether {@link #fillEntry} has work that should not wait for another entry. */
  public boolean needsEntry() {
    return isEntryDue || participant.hasQueuedParts() || coordinator.hasUrgentRecord();
  }

  /**
   * Passes the operations of the next entry's parts to {@code visitor}, and returns their number.
   */
  public int visitQueuedParts(Consumer<byte[]> visitor) {
    return participant.visitQueuedParts(visitor);
  }

  /** Precedes the writes of each entry. Returns whether another entry could follow at once. */
  public boolean fillEntry() {
    isEntryDue = false;
    coordinator.fillEntry();
    unloggedDismissals.forEach(
        attempt -> TransactionTable.logDismissal(scope.entry().getRecords(), attempt));
    unloggedDismissals.clear();
    return participant.fillEntry();
  }

  /** Takes no further transaction, and runs {@code callback} once the others have finished. */
  public void drainForDrop(Runnable callback) {
    onDrained = callback;
    participant.markDropped();
    coordinator.refuseUndecided(Refusal.UNKNOWN_BUCKET, 0, EncodedTransaction.DROPPED_ERROR);
    startSweeping();
    finishDrain();
  }

  /** Returns whether this bucket's removal would lose a decision that a live table still needs. */
  public boolean holdsDecisionForLiveTable() {
    ClusterMetadata metadata = scope.getRouter().getMetadata();
    return coordinator.getTransactions().stream()
        .filter(transaction -> transaction.decision != null)
        .flatMapToLong(
            transaction ->
                transaction.awaitedParts.stream().mapToLong(part -> transaction.groupIds[part]))
        .anyMatch(groupId -> !metadata.isTableDropped(GroupIds.getTableId(groupId)));
  }

  public void stop(int leaderId) {
    isStopped = true;
    coordinator.stop(leaderId);
    participant.getCuts().abandonRequests();
  }

  private void startSweeping() {
    if (!isSweeping) {
      isSweeping = true;
      scope.context().startSweeping(this);
    }
  }

  /** Returns whether another sweep is needed. */
  boolean sweep(long nowNanos) {
    if (isStopped) {
      return false;
    }
    reservations.expireClaims(nowNanos);
    participant.sweep(nowNanos);
    coordinator.sweep(nowNanos);
    scope.leader().sweepWaitingWrites();
    if (participant.hasDelayedWork() || coordinator.hasUnloggedRecord()) {
      requestEntry();
    }
    finishDrain();
    isSweeping = !isIdle() || !reservations.isEmpty();
    return isSweeping;
  }

  private boolean isIdle() {
    return participant.isIdle() && coordinator.isIdle();
  }

  private void finishDrain() {
    Runnable callback = onDrained;
    if (callback != null && isIdle()) {
      onDrained = null;
      callback.run();
    }
  }

  private void requestEntry() {
    isEntryDue = true;
    scope.leader().requestSeal();
  }
}
