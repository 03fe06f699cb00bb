package io.lodestar.server.bucket;

import io.lodestar.core.change.ChangeBatch;
import io.lodestar.core.history.TermLog;
import io.lodestar.core.history.UnreliableTimes;
import io.lodestar.core.metadata.TableInfo;
import io.lodestar.core.schema.Schema;
import io.lodestar.core.stream.StreamRpcs;
import io.lodestar.raft.ReadListener;
import io.lodestar.server.bucket.epoch.Epoch;
import io.lodestar.server.bucket.transaction.CutOutcome;
import io.lodestar.server.bucket.transaction.LeaderTransactions;
import io.lodestar.server.bucket.transaction.TransactionTable;
import io.lodestar.server.clock.ClusterClock;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/**
 * A bucket's {@link Changelog}. It keeps no part of the bucket, because a snapshot replaces them.
 */
final class BucketChangelog implements Changelog {
  private final Bucket bucket;
  private final ClusterClock clock;

  BucketChangelog(Bucket bucket, ClusterClock clock) {
    this.bucket = bucket;
    this.clock = clock;
  }

  @Override
  public TableInfo getTable() {
    return bucket.getTable();
  }

  @Override
  public Schema getLoggedSchema() {
    return bucket.getState().getSchemaLog().getLoggedSchema(bucket.getTable());
  }

  @Override
  public int getBucket() {
    return bucket.getBucket();
  }

  @Override
  public Epoch getEpoch() {
    return bucket.getEpoch();
  }

  @Override
  public TermLog getTerms() {
    return bucket.getState().getTerms();
  }

  @Override
  public boolean isDropped() {
    return bucket.isDropped();
  }

  @Override
  public boolean isLeader() {
    return bucket.isLeader();
  }

  @Override
  public boolean isBlockedByHistory() {
    return bucket.getHistoryGuard().blocksServing();
  }

  @Override
  public boolean deferDuringElection(Runnable request) {
    boolean isDeferred = bucket.isElecting();
    if (isDeferred) {
      bucket.runAfterElection(request);
    }
    return isDeferred;
  }

  @Override
  public boolean canStreamAsFollower() {
    return bucket.getReplica().isCurrentFollower()
        && bucket.isReady()
        && !bucket.isAwaitingEpoch()
        && bucket.getHistoryGuard().continuesHistoryInItsEpoch();
  }

  @Override
  public int getLeaderId() {
    return bucket.getLeaderId();
  }

  @Override
  public long getEndOffset() {
    return bucket.getEndOffset();
  }

  @Override
  public long getHotStartOffset() {
    return bucket.getHotLog().getStartOffset();
  }

  @Override
  public long getLastTimestampMicros() {
    return bucket.getState().getPosition().timestampMicros();
  }

  @Override
  public ClusterClock.Reading readTime() {
    return clock.readTime();
  }

  @Override
  public UnreliableTimes getUnreliableTimes() {
    return bucket.getState().getUnreliableTimes();
  }

  @Override
  public boolean canTier() {
    return bucket.canTier();
  }

  @Override
  public boolean canResolveTimes() {
    BucketLeader leader = bucket.findLeader();
    return leader != null
        && leader.getTimestamper().isComplete(bucket.getState().getUnreliableTimes());
  }

  @Override
  public long getTieredOffset() {
    return bucket.getHotLog().getTieredOffset();
  }

  @Override
  public int getMaxEntryBytes() {
    return bucket.getReplica().getMaxEntryBytes();
  }

  @Override
  public long estimateBytesFrom(long offset) {
    return bucket.getHotLog().estimateBytesFrom(offset);
  }

  @Override
  public long estimateBytesAfter(long timestampMicros) {
    return bucket.getHotLog().estimateBytesAfter(timestampMicros);
  }

  @Override
  public HistoryGuard getHistoryGuard() {
    return bucket.getHistoryGuard();
  }

  @Override
  public void advanceTieredOffset(long offset) {
    bucket.getHotLog().advanceTieredOffset(offset);
    bucket.getLagMeter().onTieredOffsetReported();
  }

  @Override
  public void readChanges(long fromOffset, int maxBytes, Consumer<List<ChangeBatch>> callback) {
    bucket.getHotLog().readChanges(fromOffset, maxBytes, callback);
  }

  @Override
  public void findOffset(long timestampMicros, LongConsumer callback) {
    bucket.getHotLog().findOffset(timestampMicros, callback);
  }

  @Override
  public void confirmEndOffset(LongConsumer callback) {
    bucket
        .getReplica()
        .confirmLeadership(
            new ReadListener() {
              @Override
              public void onConfirmed(long readIndex) {
                callback.accept(isLeader() && !isDropped() ? getEndOffset() : NOT_LEADER);
              }

              @Override
              public void onRefused() {
                callback.accept(NOT_LEADER);
              }
            });
  }

  @Override
  public long getCutNumber() {
    TransactionTable transactions = bucket.getTransactionTable();
    return transactions.hasEverPrepared() ? transactions.getCutNumber() : StreamRpcs.NO_CUT_NUMBER;
  }

  @Override
  public long getFirstPrepareOffset() {
    return bucket.getTransactionTable().getFirstPrepareOffset();
  }

  @Override
  public Set<Integer> getLinkedTableIds() {
    return bucket.getTransactionTable().getLinkedTableIds();
  }

  @Override
  public void recordCut(long cutNumber, Consumer<CutOutcome> callback) {
    LeaderTransactions transactions = isDropped() ? null : bucket.openTransactions();
    if (transactions == null) {
      callback.accept(new CutOutcome.NotLeader());
    } else {
      transactions.recordCut(cutNumber, callback);
    }
  }

  @Override
  public boolean hasUnappliedEntries() {
    // During a handover, proposals have their timestamps but are not in the log yet.
    BucketLeader leader = bucket.findLeader();
    return (leader != null && leader.hasUnappliedProposals())
        || bucket.getReplica().getLastIndex() > bucket.getReplica().getAppliedIndex();
  }

  @Override
  public void advanceTimestamp(long timestampMicros, LongConsumer callback) {
    BucketLeader leader = bucket.findLeader();
    if (leader == null) {
      callback.accept(NOT_LEADER);
    } else if (getLastTimestampMicros() > timestampMicros) {
      callback.accept(getLastTimestampMicros());
    } else {
      ClusterClock.Reading now = readTime();
      if (now.verified() || now.micros() > timestampMicros) {
        leader.commitTimestamp(callback);
      } else {
        callback.accept(UNVERIFIED);
      }
    }
  }

  @Override
  public String toString() {
    return bucket.toString();
  }
}
