package io.lodestar.server.bucket;

import io.lodestar.core.runtime.EventLoop;
import io.lodestar.server.replication.Replica;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Compares a replica's log with the end of history. They conflict if the disks are older than
 * others that have tiered into the same blob store. The bucket then stops until an operator accepts
 * the loss, since a new epoch discards the untiered writes of both sets of disks.
 */
public final class HistoryGuard {
  private static final Logger LOG = LoggerFactory.getLogger(HistoryGuard.class);
  private static final int READ_BYTES = 256 << 10;

  /** How long after a restart writes wait for a blob store that does not answer. */
  private static final long REPORT_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

  private enum Comparison {
    /** History is unknown, or ends beyond the applied changes. */
    UNKNOWN,
    EQUAL,
    DIFFERENT
  }

  private final Bucket bucket;
  private final Replica replica;
  private final EventLoop loop;
  private final ChangelogListener listener;
  private Comparison comparison = Comparison.UNKNOWN;
  private @Nullable TieredEnd history;
  private long equalOffset;

  /** Only this log can have added the changes above this offset to a history that equals it. */
  private long firstEndOffset = Long.MAX_VALUE;

  private boolean isReopened;

  /** Whether this new replica leads with a log from a peer, and did so before its comparison. */
  private boolean leadsCopiedLog;

  private boolean hasReadFailed;
  private long reportDeadlineNanos;
  private boolean isReading;
  private boolean isConflictLogged;

  /** Whether {@link #history} was reported while the replica {@link Replica#awaitsHistory}. */
  private boolean hasAwaitedReport;

  /** The last entry whose changes an operator has allowed to be discarded, or -1. */
  private long discardableIndex = -1;

  HistoryGuard(Bucket bucket, BucketContext context) {
    this.bucket = bucket;
    loop = context.loop();
    listener = context.listener();
    replica = bucket.getReplica();
  }

  /** Returns whether this replica leads, and history does not continue with its log. */
  public boolean hasConflict() {
    return bucket.isLeader()
        && history != null
        && (comparison == Comparison.DIFFERENT
            || history.offset() > bucket.getEndOffset()
            || history.epoch() > bucket.getEpoch().number());
  }

  /**
   * Returns whether this replica leads, and a majority may run on backups. Only history can show
   * that, so nothing is served until it is read or an operator confirms the disks.
   */
  public boolean awaitsComparison() {
    return replica.awaitsHistory() && bucket.isLeader();
  }

  /** Returns whether this replica leads, but must not serve. */
  public boolean blocksServing() {
    return hasConflict() || awaitsComparison();
  }

  /** Lets this replica end a conflict with a new epoch, unless it applies a later write first. */
  public void acceptLoss() {
    discardableIndex = replica.getLastIndex();
    resolveConflict();
  }

  /** Makes the writes to a log from an earlier process wait for the first comparison. */
  public void start() {
    isReopened = replica.getLastIndex() > 0;
    reportDeadlineNanos = loop.getNanoTime() + REPORT_TIMEOUT_NANOS;
  }

  /** Returns whether a reopened or copied log waits for the first attempt to read history. */
  public boolean awaitsFirstRead() {
    return isInherited() && history == null && !hasReadFailed;
  }

  /** Like {@link #awaitsFirstRead}, but only for the log of a new replica. */
  public boolean awaitsFirstReadForCopiedLog() {
    return leadsCopiedLog && awaitsFirstRead();
  }

  /** Returns whether {@link #reportHistory} is needed even without untiered changes. */
  public boolean needsReport() {
    // A new replica may have copied a log that conflicts with history.
    return history == null || hasConflict() || replica.awaitsHistory();
  }

  /** Returns whether the log is known to have the last change of history. */
  public boolean continuesHistory() {
    return comparison == Comparison.EQUAL && !hasConflict();
  }

  /** Like {@link #continuesHistory}, but also on a follower, which otherwise checks no epoch. */
  boolean continuesHistoryInItsEpoch() {
    return continuesHistory() && history != null && history.epoch() <= bucket.getEpoch().number();
  }

  /** Ends the wait of writes, which must continue during a blob outage. */
  public void reportReadFailure() {
    hasReadFailed = true;
  }

  /** Advances the tiered offset as far as history has the changes of this log. */
  public void reportHistory(TieredEnd end) {
    if (history == null) {
      firstEndOffset = Math.max(end.offset(), bucket.getEndOffset());
      replica.onStateMachineChanged();
    }
    if (history == null || end.offset() >= history.offset()) {
      history = end;
      bucket.publishView();
    }
    hasAwaitedReport = replica.awaitsHistory();
    compareLog();
  }

  /** Returns why a leader takes no writes, or null. */
  @Nullable String findWriteRefusal() {
    if (hasConflict()) {
      return describeConflict();
    }
    boolean isComparing =
        awaitsComparison()
            || (awaitsFirstRead()
                ? isWithinReportTimeout()
                : isInherited() && isReading && comparison == Comparison.UNKNOWN);
    return isComparing ? "the leader is comparing its log with history" : null;
  }

  /**
   * Returns whether history is unknown, and neither a failed read nor the timeout ends the wait.
   */
  public boolean isWithinReportTimeout() {
    return history == null && !hasReadFailed && loop.getNanoTime() - reportDeadlineNanos < 0;
  }

  /** The first leader of a new table has no {@code hasPredecessor}, and need not wait. */
  void onLeadershipGained(boolean hasPredecessor) {
    leadsCopiedLog = !isReopened && hasPredecessor && comparison == Comparison.UNKNOWN;
    compareLog();
  }

  void onChangesApplied(long index) {
    if (index > discardableIndex) {
      discardableIndex = -1;
    }
  }

  /** Called when an epoch or a snapshot may have replaced the changes that were compared. */
  void resetComparison() {
    comparison = Comparison.UNKNOWN;
    equalOffset = 0;

    isConflictLogged = false;
  }

  private boolean isInherited() {
    return isReopened || leadsCopiedLog;
  }

  private void compareLog() {
    TieredEnd end = history;
    if (end == null || isReading) {
      return;
    }
    Changelog changelog = bucket.getChangelog();
    if (equalOffset > firstEndOffset
        || end.offset() <= Math.max(equalOffset, changelog.getHotStartOffset())) {
      recordComparison(Comparison.EQUAL, end);
    } else if (end.offset() > changelog.getEndOffset()) {
      recordComparison(Comparison.UNKNOWN, end);
    } else {
      compareLastChange(end);
    }
  }

  /** Unlike the checksum, the timestamp is also in a range that a repair has written again. */
  private void compareLastChange(TieredEnd end) {
    HotLog hotLog = bucket.getHotLog();
    isReading = true;
    hotLog.readChanges(
        end.offset() - 1,
        READ_BYTES,
        batches -> {
          isReading = false;
          if (!batches.isEmpty() && hotLog.equals(bucket.getHotLog())) {
            boolean isEqual = batches.getFirst().timestampMicros() == end.timestampMicros();
            recordComparison(isEqual ? Comparison.EQUAL : Comparison.DIFFERENT, end);
          }
        });
  }

  private void recordComparison(Comparison result, TieredEnd end) {
    comparison = result;
    bucket.publishView();
    Changelog changelog = bucket.getChangelog();
    long tieredOffset = 0;
    if (result == Comparison.EQUAL) {
      equalOffset = Math.max(equalOffset, end.offset());
      tieredOffset = end.offset();
    } else if (result == Comparison.UNKNOWN
        && !bucket.isLeader()
        && changelog.getLastTimestampMicros() <= end.timestampMicros()) {
      // A full follower must cut its log to catch up. Timestamps never fall within one log.
      tieredOffset = changelog.getEndOffset();
    }
    changelog.advanceTieredOffset(tieredOffset);
    if (hasAwaitedReport && continuesHistoryInItsEpoch()) {
      hasAwaitedReport = false;
      replica.markComparedWithHistory();
    }
    resolveConflict();
  }

  private void resolveConflict() {
    if (history == null || !hasConflict()) {
      return;
    }
    listener.onHistoryConflict(bucket.getChangelog());
    if (discardableIndex >= 0) {
      LOG.warn("Bucket {} continues from {} in a new epoch", bucket, history);
      discardableIndex = -1;
      replica.requestEpoch(history.epoch() + 1);
    } else if (!isConflictLogged) {
      // A deposed leader is also behind history.
      bucket.getChangelog().confirmEndOffset(this::logConflict);
    }
  }

  private void logConflict(long confirmedEndOffset) {
    if (confirmedEndOffset != Changelog.NOT_LEADER && hasConflict() && !isConflictLogged) {
      isConflictLogged = true;
      LOG.error("Bucket {} stops serving: {}", bucket, describeConflict());
    }
  }

  private String describeConflict() {
    return ("the log, with end offset %d in epoch %d, conflicts with the history in the blob store"
            + " (%s), so the disks are older copies. Start the nodes on their newest disks, or run"
            + " 'lodestar node confirm-disk %d --force' to discard the writes that history lacks")
        .formatted(bucket.getEndOffset(), bucket.getEpoch().number(), history, replica.getNodeId());
  }
}
