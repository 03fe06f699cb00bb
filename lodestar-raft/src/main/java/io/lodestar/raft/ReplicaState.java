package io.lodestar.raft;

import static com.google.common.base.Preconditions.checkState;

import com.google.errorprone.annotations.FormatMethod;
import io.lodestar.core.metadata.NodeInfo;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.stream.Stream;

/** The state that all roles share, and the tracking of which part of it is durable. */
final class ReplicaState {
  private record Envelope(int nodeId, Message message) {}

  /** About a second of a busy group. A leader with more unapplied entries starts too late. */
  private static final int MAX_READY_LAG = 128;

  /**
   * The commit index is stored after this much payload. Replicas that all restart on full disks can
   * free only the entries that they know to be committed.
   */
  private static final int COMMIT_SAVE_INTERVAL_BYTES = 64 << 10;

  final int selfId;
  final long groupId;
  final RaftOptions options;
  final RaftLog log;
  final RaftContext context;
  final Membership membership;

  long term;
  int votedFor;
  boolean recovering;
  boolean dataLost;
  boolean unproven;
  Incarnations incarnations;
  boolean awaitsHistory;
  int leaderId = NodeInfo.NO_NODE;
  Placement placement;

  /** Invariant: log start &lt;= commitIndex &lt;= last index. */
  long commitIndex;

  /**
   * The commit index, without the entries that were committed since a member was lost. Those may
   * replace others that the lost member had committed. It is the one that is stored.
   */
  long intactCommitIndex;

  /** The end of the prefix that is fsynced. Below the log start while a reset is not. */
  long durableIndex;

  /** Above {@link #commitIndex} only on a recovering replica that has restarted. */
  long appliedIndex;

  /** True while the state machine must be replaced with the log start's snapshot. */
  boolean snapshotPending;

  /** True until the log has reached a leader's commit index, and again once it is far behind. */
  boolean lacksCommittedEntries = true;

  /** The commit index in the last append from a leader. */
  long leaderCommitIndex;

  /** True if this recovering replica has forgotten nothing, so that its mark is not stored. */
  boolean hasVolatileMark;

  /** True if {@link RaftReplica#flush} has something to send. */
  boolean flushNeeded;

  private HardState savedHardState;
  private long bytesSinceSave;
  private boolean syncNeeded;
  private boolean syncing;

  /** What {@link #durableIndex} becomes when the sync in progress completes. */
  private long syncingIndex;

  /** {@link #recovering} as of the last completed sync, and as of the one in progress. */
  private boolean durableRecovering;

  private boolean syncingRecovering;

  private List<Envelope> awaitingNextSync = List.of();
  private List<Envelope> awaitingCurrentSync = List.of();

  ReplicaState(
      int selfId,
      long groupId,
      Placement placement,
      RaftOptions options,
      RaftLog log,
      RaftContext context) {
    this.selfId = selfId;
    this.groupId = groupId;
    this.placement = placement;
    this.options = options;
    this.log = log;
    this.context = context;
    membership = new Membership(log, context);
    HardState hardState = log.getHardState();
    savedHardState = hardState;
    term = hardState.term();
    votedFor = hardState.votedFor();
    recovering = hardState.recovering();
    durableRecovering = recovering;
    dataLost = hardState.dataLost();
    unproven = hardState.unproven();
    incarnations = hardState.incarnations();
    awaitsHistory = hardState.awaitsHistory();
    durableIndex = log.getLastIndex();
    appliedIndex = log.getStartIndex();
    commitIndex = Math.clamp(hardState.commitIndex(), appliedIndex, durableIndex);
    intactCommitIndex = commitIndex;
  }

  /** Returns true if applying the entries up to {@code index} would delay a new leader. */
  boolean lagsBehind(long index) {
    return index - appliedIndex > MAX_READY_LAG;
  }

  /** Returns true if {@code follower} lacks many committed entries. It may not know that yet. */
  boolean isCatchingUp(Progress follower) {
    return commitIndex - follower.matchIndex > MAX_READY_LAG;
  }

  /**
   * Returns true while the mark is set in memory or on disk. A crash brings the stored one back, so
   * another replica's data loss would until then count as the second one.
   */
  boolean hasRecoveringMark() {
    return recovering || durableRecovering;
  }

  /** Records that the log equals the leader's up to at most {@code matchIndex}. */
  void recordLeaderCommit(long leaderCommitIndex, long matchIndex) {
    this.leaderCommitIndex = leaderCommitIndex;
    lacksCommittedEntries =
        leaderCommitIndex - matchIndex > (lacksCommittedEntries ? 0 : MAX_READY_LAG);
  }

  Readiness getReadiness() {
    if (hasRecoveringMark() || snapshotPending || !context.canLead() || context.isOutOfSpace()) {
      return Readiness.NONE;
    }
    if (!context.canServe() || lacksCommittedEntries) {
      return Readiness.LOG_ONLY;
    }
    // A move promotes its learner only when that is ready, so the former replica serves meanwhile.
    boolean isWaitingLearner =
        context.wouldDelayWrites() && membership.getLatest().learners().contains(selfId);
    return canServePromptly(commitIndex) && !isWaitingLearner
        ? Readiness.READY
        : Readiness.DEGRADED;
  }

  /** Returns false if a leader that must first apply up to {@code index} would delay requests. */
  boolean canServePromptly(long index) {
    return context.canServe() && context.isDiskHealthy() && !lagsBehind(index);
  }

  TermAndIndex getLogEnd() {
    return getPosition(log.getLastIndex());
  }

  TermAndIndex getPosition(long index) {
    return new TermAndIndex(log.getTerm(index), index);
  }

  /**
   * Returns the last index up to {@code limit.index()} whose term is at most {@code limit.term()},
   * or a value below the log start if the log holds none.
   */
  long findLastIndex(TermAndIndex limit) {
    long low = log.getStartIndex() - 1;
    long high = Math.min(limit.index(), log.getLastIndex());
    while (low < high) {
      long middle = low + (high - low + 1) / 2;
      if (log.getTerm(middle) <= limit.term()) {
        low = middle;
      } else {
        high = middle - 1;
      }
    }
    return low;
  }

  void saveHardState() {
    var hardState =
        new HardState(
            term,
            votedFor,
            recovering && !hasVolatileMark,
            dataLost,
            unproven,
            intactCommitIndex,
            incarnations,
            awaitsHistory);
    checkState(
        hardState.canFollow(savedHardState),
        "group=%s would lower its term or vote twice in one: %s follows %s",
        groupId,
        hardState,
        savedHardState);
    savedHardState = hardState;
    bytesSinceSave = 0;
    log.setHardState(hardState);
    syncNeeded = true;
  }

  long getOwnIncarnation() {
    return incarnations.getNumber(selfId);
  }

  void mergeIncarnations(Incarnations reported) {
    Incarnations merged = incarnations.mergeWith(reported);
    if (!merged.equals(incarnations)) {
      incarnations = merged;
      saveHardState();
    }
  }

  void setAwaitsHistory(boolean isAwaiting) {
    if (awaitsHistory != isAwaiting) {
      awaitsHistory = isAwaiting;
      saveHardState();
    }
  }

  void append(long index, Entry entry) {
    long previousTerm = log.getTerm(index - 1);
    if (entry.term() < previousTerm || entry.term() > term) {
      throw createViolation(
          "index=%d has term=%d, outside %d..%d", index, entry.term(), previousTerm, term);
    }
    if (index <= log.getLastIndex()) {
      checkState(
          index > commitIndex,
          "group=%s would overwrite index=%s, at or below commitIndex=%s",
          groupId,
          index,
          commitIndex);
      membership.truncateSuffix(index);
      limitDurableIndex(index - 1);
      if (index <= appliedIndex) {
        // A shortened log exposed entries that had been overwritten before they were applied.
        requireSnapshot();
      }
    }
    log.append(index, entry);
    bytesSinceSave += entry.payload().length;
    if (entry.type() == Entry.CONFIGURATION) {
      membership.add(entry.decodeConfiguration());
      // A restarted controller replica must apply the placement that a new learner waits for.
      saveHardState();
    } else if (bytesSinceSave >= COMMIT_SAVE_INTERVAL_BYTES
        && intactCommitIndex > savedHardState.commitIndex()) {
      saveHardState();
    }
    syncNeeded = true;
  }

  void reset(LogStart start) {
    limitDurableIndex(commitIndex);
    log.reset(start);
    membership.reset(start.configuration());
    commitIndex = start.snapshot().index();
    intactCommitIndex = commitIndex;
    requireSnapshot();
    syncNeeded = true;
  }

  /** Makes the log an empty one that starts with {@code configuration}. */
  void replaceLog(Configuration configuration) {
    unproven = false;
    limitDurableIndex(0);
    reset(LogStart.createInitial(configuration));
  }

  void requireSnapshot() {
    appliedIndex = log.getStartIndex();
    snapshotPending = true;
  }

  void advanceCommitIndex(long index) {
    if (index <= commitIndex) {
      return;
    }
    if (index > log.getLastIndex()) {
      throw createViolation("commitIndex=%d exceeds lastIndex=%d", index, log.getLastIndex());
    }
    boolean hadUncommittedConfiguration = commitIndex < membership.getLatestIndex();
    commitIndex = index;
    if (context.getLostNodes().isEmpty() || !membership.hasLostMember(index)) {
      intactCommitIndex = index;
    }
    if (hadUncommittedConfiguration) {
      // Otherwise a recovery round after a power loss would wait for a removed node or a learner.
      saveHardState();
    }
  }

  void send(int nodeId, Message message) {
    context.send(nodeId, message);
  }

  /** Sends {@code message} once everything that has been stored so far is durable. */
  void sendAfterSync(int nodeId, Message message) {
    // Repeated requests must not accumulate answers behind a stalled disk.
    awaitingNextSync = new ArrayList<>(awaitingNextSync);
    awaitingNextSync.removeIf(
        queued -> queued.nodeId == nodeId && queued.message.getClass() == message.getClass());
    awaitingNextSync.add(new Envelope(nodeId, message));
    syncNeeded = true;
  }

  /** Returns true while a vote of this replica, for itself or another, waits for a sync. */
  boolean hasUnsyncedVote() {
    return Stream.concat(awaitingCurrentSync.stream(), awaitingNextSync.stream())
        .anyMatch(queued -> queued.message instanceof Message.VoteResponse);
  }

  boolean needsSync() {
    return syncNeeded;
  }

  void beginSync() {
    checkState(!syncing, "group=%s begins a sync during that of index=%s", groupId, syncingIndex);
    syncing = true;
    syncNeeded = false;
    syncingIndex = log.getLastIndex();
    syncingRecovering = recovering;
    awaitingCurrentSync = awaitingNextSync;
    awaitingNextSync = List.of();
  }

  /** Advances {@link #durableIndex}, and passes the released messages to {@code sender}. */
  void completeSync(BiConsumer<Integer, Message> sender) {
    durableIndex = Math.max(durableIndex, syncingIndex);
    if (!syncing || durableIndex > log.getLastIndex()) {
      throw createViolation(
          "a sync completes with syncing=%b, durableIndex=%d and lastIndex=%d",
          syncing, durableIndex, log.getLastIndex());
    }
    syncing = false;
    durableRecovering = syncingRecovering;
    if (!awaitingCurrentSync.isEmpty()) {
      awaitingCurrentSync.forEach(envelope -> sender.accept(envelope.nodeId, envelope.message));
      awaitingCurrentSync = List.of();
    }
  }

  /** Serves checks on hot paths, where {@code checkState} would box its arguments. */
  @FormatMethod
  IllegalStateException createViolation(String format, Object... arguments) {
    return new IllegalStateException(
        "group=" + groupId + " in term=" + term + ": " + String.format(format, arguments));
  }

  private void limitDurableIndex(long limit) {
    durableIndex = Math.min(durableIndex, limit);
    syncingIndex = Math.min(syncingIndex, limit);
  }
}
