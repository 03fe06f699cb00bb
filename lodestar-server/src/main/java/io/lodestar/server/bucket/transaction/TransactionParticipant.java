package io.lodestar.server.bucket.transaction;

import io.lodestar.core.admin.NodeState;
import io.lodestar.core.metadata.GroupIds;
import io.lodestar.core.protocol.EncodedTransaction;
import io.lodestar.core.protocol.WriteStatus;
import io.lodestar.core.schema.Schema;
import io.lodestar.server.bucket.evaluation.Evaluator;
import io.lodestar.server.bucket.evaluation.PartEvaluator;
import io.lodestar.server.bucket.evaluation.RowImage;
import io.lodestar.server.bucket.evaluation.RowSource;
import io.lodestar.server.bucket.transaction.Participation.Phase;
import io.lodestar.server.bucket.transaction.TransactionMessage.Commit;
import io.lodestar.server.bucket.transaction.TransactionMessage.Conflict;
import io.lodestar.server.bucket.transaction.TransactionMessage.InDoubt;
import io.lodestar.server.bucket.transaction.TransactionMessage.Pending;
import io.lodestar.server.bucket.transaction.TransactionMessage.Prepare;
import io.lodestar.server.bucket.transaction.TransactionMessage.Query;
import io.lodestar.server.bucket.transaction.TransactionMessage.Release;
import io.lodestar.server.bucket.transaction.TransactionMessage.Resolved;
import io.lodestar.server.bucket.transaction.TransactionMessage.Veto;
import io.lodestar.server.bucket.transaction.TransactionMessage.Vote;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Prepares and resolves the parts of transactions on a bucket's leader. A prepare never waits for
 * another one, and only its coordinator or an operator ends it.
 */
final class TransactionParticipant {
  private static final Logger LOG = LoggerFactory.getLogger(TransactionParticipant.class);

  private static final long QUERY_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  /** For an attempt that delays nobody, or that waits for an operator. */
  private static final long SLOW_QUERY_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** Bounds the stored state, and the resolutions that a full WAL must still take. */
  private static final int MAX_PREPARED_BYTES = 16 << 20;

  private static final int BYTES_PER_PREPARE = 256;

  /** Plain writes get the rest of an entry, and lookups wait for no more than this. */
  private static final int MAX_ENTRY_PART_COUNT = 128;

  private static final int MAX_ENTRY_BYTES = 128 << 10;

  private final LeaderScope scope;
  private final ReservationTable reservations;
  private final CutRecorder cuts;
  private final Evaluator.Target checkTarget;
  private final Evaluator.Target resolutionTarget;
  private final Map<AttemptId, Participation> participations = new HashMap<>();
  private final ArrayDeque<Participation> prepareQueue = new ArrayDeque<>();
  private final ArrayDeque<Participation> commitQueue = new ArrayDeque<>();

  /** The commits that wait for prepares of a lower cut. */
  private final List<Participation> deferredCommits = new ArrayList<>(0);

  /**
   * By sequence. They ride on the next entry, before any change that their rows' release allows.
   */
  private final LongList unloggedReleases = new LongArrayList();

  /** Those whose prepare or resolution is in the entry that is being filled. */
  private final List<Participation> entryParts = new ArrayList<>();

  private long nextSequence;
  private long nextSweepNanos;
  private long preparedBytes;
  private int entryPartCount;
  private boolean isDropped;

  TransactionParticipant(LeaderScope scope, ReservationTable reservations) {
    this.scope = scope;
    this.reservations = reservations;
    cuts = new CutRecorder(scope, participations.values());
    checkTarget =
        new Evaluator.Target(scope.overlay(), new UnchangedRows(scope.rows()), scope.entry());
    resolutionTarget = new Evaluator.Target(scope.overlay(), scope.rows(), scope.entry());
    long nowNanos = scope.getNanoTime();
    nextSweepNanos = nowNanos;
    nextSequence = scope.table().getNextSequence();
    scope.table().listParts().forEach(part -> adoptPart(part, nowNanos));
  }

  CutRecorder getCuts() {
    return cuts;
  }

  Collection<Participation> getParticipations() {
    return participations.values();
  }

  boolean isIdle() {
    return participations.isEmpty() && unloggedReleases.isEmpty() && cuts.isIdle();
  }

  boolean hasQueuedParts() {
    return !prepareQueue.isEmpty() || !commitQueue.isEmpty();
  }

  int visitQueuedParts(Consumer<byte[]> visitor) {
    int count = 0;
    for (ArrayDeque<Participation> queue : List.of(commitQueue, prepareQueue)) {
      for (Participation participation : queue) {
        if (count == MAX_ENTRY_PART_COUNT) {
          return count;
        }
        visitor.accept(participation.write);
        count++;
      }
    }
    return count;
  }

  /** Returns whether an entry should follow, if only to log a release or to let a wait end. */
  boolean hasDelayedWork() {
    return !unloggedReleases.isEmpty() || hasCutWork();
  }

  boolean hasCutWork() {
    return !deferredCommits.isEmpty() || !cuts.isIdle();
  }

  /** Vetoes all prepares from now on. The existing ones are still resolved. */
  void markDropped() {
    isDropped = true;
  }

  void onSchemaChanged() {
    reservations.reset();
    for (Participation participation : participations.values()) {
      if (participation.holdsRows()) {
        participation.intents = reservations.listIntents(participation.write);
        reservations.reserveRows(participation.intents, 0, scope.getNanoTime());
      }
    }
  }

  void handleCommand(TransactionMessage.Command command, boolean canWrite) {
    Participation participation = participations.get(command.attempt());
    switch (command) {
      case Prepare prepare -> handlePrepare(prepare, participation, canWrite);
      case Commit commit -> {
        if (canWrite) {
          handleCommit(commit, participation);
        }
      }
      case Release release -> {
        if (participation != null) {
          release(participation);
        }
        reservations.removeClaims(release.endedOwnerId());
      }
      case InDoubt _ -> {
        if (participation != null) {
          markInDoubt(participation);
        }
      }
    }
  }

  /** Applies an operator's verdict on an attempt in doubt. */
  void forceOutcome(AttemptId attempt, boolean isCommit, long cutNumber) {
    Participation participation = participations.get(attempt);
    if (participation == null || !participation.isInDoubt) {
      return;
    }
    if (!isCommit) {
      release(participation);
    } else if (participation.phase == Phase.PREPARED) {
      queueCommit(participation, cutNumber);
    }
  }

  /**
   * Adds records and changes to the leader's entry, and returns whether that cut the work short.
   */
  boolean fillEntry() {
    unloggedReleases.forEach(
        (long sequence) -> TransactionTable.logRelease(scope.entry().getRecords(), sequence));
    unloggedReleases.clear();
    entryPartCount = 0;
    long nowNanos = scope.getNanoTime();
    do {
      drainQueue(commitQueue, participation -> resolvePart(participation, nowNanos));
    } while (commitQueue.isEmpty() && resumeDeferredCommits(nowNanos));
    drainQueue(prepareQueue, participation -> preparePart(participation, nowNanos));
    cuts.answerRequests(nowNanos);
    if (!entryParts.isEmpty()) {
      List<Participation> parts = new ArrayList<>(entryParts);
      entryParts.clear();
      scope.leader().runAfterEntry(() -> reportLoggedParts(parts));
    }
    return hasQueuedParts() && isEntryFull();
  }

  /** Asks the coordinators about the attempts that have waited long. */
  void sweep(long nowNanos) {
    if (nowNanos - nextSweepNanos < 0) {
      return;
    }
    nextSweepNanos = nowNanos + QUERY_INTERVAL_NANOS;
    List<Participation> orphans = new ArrayList<>(0);
    for (Participation participation : participations.values()) {
      boolean isPrepared = participation.phase == Phase.PREPARED;
      if ((!isPrepared && participation.phase != Phase.RESOLVED)
          || nowNanos - participation.nextQueryNanos < 0) {
        continue;
      }
      participation.nextQueryNanos =
          nowNanos
              + (isPrepared && !participation.isInDoubt
                  ? Math.clamp(
                      (nowNanos - participation.startNanos) / 2,
                      QUERY_INTERVAL_NANOS,
                      SLOW_QUERY_INTERVAL_NANOS)
                  : SLOW_QUERY_INTERVAL_NANOS);
      int tableId = GroupIds.getTableId(participation.attempt.groupId());
      if (scope.getRouter().getMetadata().isTableRemoved(tableId)) {
        orphans.add(participation);
      } else {
        scope.getRouter().repeatMessage(new Query(participation.attempt, scope.groupId()));
      }
    }
    // A drop waits for the table's decisions, unless their replicas are lost.
    if (!orphans.isEmpty()) {
      orphans.forEach(hasLostNode() ? this::markInDoubt : this::release);
    }
  }

  private boolean hasLostNode() {
    return scope.getRouter().getMetadata().nodes().values().stream()
        .anyMatch(node -> node.state() == NodeState.LOST);
  }

  private void adoptPart(LoggedPart part, long nowNanos) {
    long ageMicros = Math.max(0, scope.context().readTimeMicros() - part.prepareMicros);
    var participation =
        Participation.ofLoggedPart(part, nowNanos - TimeUnit.MICROSECONDS.toNanos(ageMicros));
    participations.put(part.attempt, participation);
    if (participation.holdsRows()) {
      holdRows(participation, reservations.listIntents(participation.write), nowNanos);
    }
  }

  private void handlePrepare(Prepare prepare, @Nullable Participation existing, boolean canWrite) {
    if (existing != null) {
      if (existing.phase == Phase.PREPARED) {
        sendVote(existing);
      } else {
        send(new Pending(prepare.attempt(), scope.groupId()));
      }
      return;
    }
    TransactionMessage.Report refusal = checkPrepare(prepare, canWrite);
    if (refusal != null) {
      send(refusal);
      return;
    }
    var participation =
        new Participation(
            prepare.attempt(),
            prepare.seniority(),
            Phase.QUEUED,
            prepare.write(),
            scope.getNanoTime());
    participation.isProbe = prepare.isProbe();
    participation.tableIds = prepare.tableIds();
    participations.put(prepare.attempt(), participation);
    enqueue(prepareQueue, participation);
  }

  private TransactionMessage.@Nullable Report checkPrepare(Prepare prepare, boolean canWrite) {
    Schema schema = scope.getSchema();
    if (isDropped) {
      return vetoDropped(prepare.attempt());
    } else if (!canWrite || Schema.extractVersion(prepare.schemaId()) > schema.getVersion()) {
      return new Conflict(prepare.attempt(), scope.groupId(), Conflict.STALLED);
    } else if (!schema.hasPrefix(prepare.schemaId())) {
      String error =
          "the table's schema is not the one that the client knows; open the table again";
      return new Veto(prepare.attempt(), scope.groupId(), WriteStatus.REJECTED, 0, error);
    }
    return null;
  }

  private void handleCommit(Commit commit, @Nullable Participation participation) {
    if (participation != null && participation.prepareIndex == commit.prepareIndex()) {
      if (participation.phase == Phase.PREPARED) {
        participation.voteDigest = commit.voteDigest();
        queueCommit(participation, commit.cutNumber());
      } else if (participation.phase != Phase.RESOLVED) {
        send(new Pending(commit.attempt(), scope.groupId()));
      }
    } else if (participation == null || participation.phase == Phase.PREPARED) {
      // Only a current leader knows that the prepare is gone, and not in a later leader's log.
      scope
          .leader()
          .runAfterConfirmation(
              () -> send(new Resolved(commit.attempt(), scope.groupId(), Resolved.LOST)));
    }
    if (participation != null && participation.phase == Phase.RESOLVED) {
      sendResolved(participation);
    }
  }

  private void queueCommit(Participation participation, long cutNumber) {
    participation.phase = Phase.COMMITTED;
    participation.cutNumber = cutNumber;
    cuts.raiseCutNumber(cutNumber);
    enqueue(commitQueue, participation);
  }

  private void enqueue(ArrayDeque<Participation> queue, Participation participation) {
    participation.isPrefetched = scope.leader().prefetchRows(participation.write);
    queue.addLast(participation);
    scope.leader().requestSeal();
  }

  /** A commit that has arrived still needs its resolution, after which a query releases it. */
  private void release(Participation participation) {
    if (participation.phase == Phase.COMMITTED || participation.phase == Phase.RESOLVING) {
      return;
    }
    if (participation.holdsRows()) {
      releaseRows(participation, scope.getNanoTime());
    }
    if (participation.phase != Phase.QUEUED) {
      unloggedReleases.add(participation.sequence);
    }
    endParticipation(participation);
  }

  private void markInDoubt(Participation participation) {
    if (!participation.isInDoubt) {
      participation.isInDoubt = true;
      LOG.warn(
          "Transaction {} is in doubt in bucket {}: its coordinator may have lost the decision."
              + " See 'lodestar transaction list'",
          participation.attempt,
          GroupIds.format(scope.groupId()));
    }
  }

  /** Evaluates parts in order, until {@code evaluator} returns false to wait for a disk read. */
  private void drainQueue(ArrayDeque<Participation> queue, Predicate<Participation> evaluator) {
    for (; !queue.isEmpty() && !isEntryFull(); queue.removeFirst()) {
      if (!evaluator.test(queue.getFirst())) {
        prefetchRows(queue);
        return;
      }
      entryPartCount++;
      scope.rows().discardExcessRows();
    }
  }

  private void prefetchRows(ArrayDeque<Participation> queue) {
    for (Participation participation : queue) {
      if (!participation.isPrefetched) {
        participation.isPrefetched = scope.leader().prefetchRows(participation.write);
        if (!participation.isPrefetched) {
          return;
        }
      }
    }
  }

  private boolean isEntryFull() {
    return entryPartCount >= MAX_ENTRY_PART_COUNT || scope.entry().getLength() >= MAX_ENTRY_BYTES;
  }

  private boolean preparePart(Participation participation, long nowNanos) {
    if (participation.phase == Phase.ENDED) {
      return true;
    }
    AttemptId attempt = participation.attempt;
    if (isDropped || scope.context().isWalFull() || preparedBytes > MAX_PREPARED_BYTES) {
      endParticipation(participation);
      send(
          isDropped
              ? vetoDropped(attempt)
              : new Conflict(attempt, scope.groupId(), Conflict.STALLED));
      return true;
    }
    PartEvaluator.Verdict verdict =
        PartEvaluator.evaluatePart(
            scope.leader().getEvaluator(),
            checkTarget,
            participation.write,
            PartEvaluator.Mode.CHECK);
    if (verdict == null) {
      return false;
    }
    boolean hasFailed = verdict.status() != WriteStatus.APPLIED;
    List<ReservationTable.Intent> intents =
        verdict.isMalformed() ? List.of() : reservations.listIntents(participation.write);
    if (verdict.isMalformed()
        || (hasFailed && reservations.isFailureCertain(participation.write, verdict, intents))) {
      endParticipation(participation);
      var veto =
          new Veto(
              attempt,
              scope.groupId(),
              verdict.status(),
              verdict.operationIndex(),
              verdict.error());
      // The entry proves that the rows were current and committed.
      scope.leader().runAfterEntry(() -> send(veto));
      return true;
    }
    int rank = reservations.claimConflictingRows(intents, participation.seniority, nowNanos);
    if (hasFailed || rank != ReservationTable.NO_CONFLICT) {
      endParticipation(participation);
      send(new Conflict(attempt, scope.groupId(), Math.max(0, rank)));
    } else if (participation.isProbe) {
      endParticipation(participation);
      sendVote(participation);
    } else {
      logPrepare(participation, intents, nowNanos);
    }
    return true;
  }

  private void logPrepare(
      Participation participation, List<ReservationTable.Intent> intents, long nowNanos) {
    participation.phase = Phase.PREPARING;
    participation.sequence = nextSequence++;
    participation.cutNumber = cuts.getCutNumber();
    holdRows(participation, intents, nowNanos);
    scope.table().logNewLinks(scope.entry().getRecords(), participation.tableIds);
    TransactionTable.logPrepare(
        scope.entry().getRecords(),
        participation.attempt,
        participation.cutNumber,
        participation.write);
    entryParts.add(participation);
  }

  /** Follows the entry with the prepare or the resolution of each of {@code parts}. */
  private void reportLoggedParts(List<Participation> parts) {
    long nowNanos = scope.getNanoTime();
    for (Participation participation : parts) {
      if (participation.phase == Phase.PREPARING) {
        participation.phase = Phase.PREPARED;
        participation.prepareIndex = scope.table().getLastPrepareIndex();
        participation.nextQueryNanos = nowNanos + QUERY_INTERVAL_NANOS;
        sendVote(participation);
      } else if (participation.phase == Phase.RESOLVING) {
        participation.phase = Phase.RESOLVED;
        participation.nextQueryNanos = nowNanos + SLOW_QUERY_INTERVAL_NANOS;
        sendResolved(participation);
      }
    }
  }

  private boolean resolvePart(Participation participation, long nowNanos) {
    if (cuts.opensCut(participation.cutNumber)) {
      deferredCommits.add(participation);
      return true;
    }
    participation.offset = Resolved.LOST;
    if (!scope.leader().areRowsClosed() && !applyPart(participation)) {
      return false;
    }
    releaseRows(participation, nowNanos);
    reservations.removeClaims(participation.seniority.ownerId());
    participation.phase = Phase.RESOLVING;
    TransactionTable.logResolution(
        scope.entry().getRecords(),
        participation.sequence,
        participation.cutNumber,
        participation.offset,
        participation.voteDigest);
    entryParts.add(participation);
    return true;
  }

  private boolean applyPart(Participation participation) {
    long offset = scope.entry().getEndOffset();
    PartEvaluator.Verdict verdict =
        PartEvaluator.evaluatePart(
            scope.leader().getEvaluator(),
            resolutionTarget,
            participation.write,
            PartEvaluator.Mode.RESOLVE);
    if (verdict != null && verdict.status() == WriteStatus.APPLIED) {
      participation.offset = offset;
    } else if (verdict != null) {
      // An exception would stop every leader of this bucket in turn.
      LOG.error(
          "Bucket {} cannot apply its prepared part of transaction {}: {}",
          GroupIds.format(scope.groupId()),
          participation.attempt,
          verdict);
    }
    return verdict != null;
  }

  private boolean resumeDeferredCommits(long nowNanos) {
    if (deferredCommits.isEmpty()) {
      return false;
    }
    long cutNumber =
        deferredCommits.stream().mapToLong(commit -> commit.cutNumber).min().orElseThrow();
    if (!cuts.tryCloseCutsBelow(cutNumber, nowNanos)) {
      return false;
    }
    commitQueue.addAll(deferredCommits);
    deferredCommits.clear();
    return true;
  }

  private void holdRows(
      Participation participation, List<ReservationTable.Intent> intents, long nowNanos) {
    participation.intents = intents;
    preparedBytes += participation.write.length + BYTES_PER_PREPARE;
    reservations.reserveRows(intents, participation.seniority.ownerId(), nowNanos);
  }

  private void releaseRows(Participation participation, long nowNanos) {
    preparedBytes -= participation.write.length + BYTES_PER_PREPARE;
    reservations.releaseRows(participation.intents, participation.seniority.ownerId(), nowNanos);
    participation.discardWrite();
  }

  private void endParticipation(Participation participation) {
    participation.phase = Phase.ENDED;
    participations.remove(participation.attempt);
  }

  private Veto vetoDropped(AttemptId attempt) {
    return new Veto(
        attempt, scope.groupId(), WriteStatus.REJECTED, 0, EncodedTransaction.DROPPED_ERROR);
  }

  private void sendVote(Participation participation) {
    send(
        new Vote(
            participation.attempt,
            scope.groupId(),
            participation.prepareIndex,
            participation.cutNumber));
  }

  private void sendResolved(Participation participation) {
    send(new Resolved(participation.attempt, scope.groupId(), participation.offset));
  }

  private void send(TransactionMessage.Report report) {
    scope.getRouter().sendMessage(report);
  }

  /** Keeps the loaded rows during a check, whose changes are rolled back. */
  private record UnchangedRows(RowSource rows) implements RowSource {
    @Override
    public boolean find(byte[] key, int keyOffset, int keyLength, RowImage result) {
      return rows.find(key, keyOffset, keyLength, result);
    }

    @Override
    public void invalidate(byte[] key, int keyOffset, int keyLength) {}
  }
}
