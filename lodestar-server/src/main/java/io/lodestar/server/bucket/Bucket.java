package io.lodestar.server.bucket;

import io.lodestar.core.bytes.ByteReader;
import io.lodestar.core.change.ChangeBatch;
import io.lodestar.core.metadata.NodeInfo;
import io.lodestar.core.metadata.TableInfo;
import io.lodestar.core.protocol.LookupRequests.PageRange;
import io.lodestar.core.protocol.Refusal;
import io.lodestar.core.protocol.WriteRequestBatch;
import io.lodestar.core.rpc.RpcError;
import io.lodestar.core.rpc.RpcException;
import io.lodestar.core.schema.Column;
import io.lodestar.core.schema.Schema;
import io.lodestar.raft.Configuration;
import io.lodestar.raft.Snapshot;
import io.lodestar.server.bucket.epoch.Epoch;
import io.lodestar.server.bucket.idempotency.KeyExporter;
import io.lodestar.server.bucket.idempotency.KeyPages;
import io.lodestar.server.bucket.idempotency.KeyStore;
import io.lodestar.server.bucket.log.Entries;
import io.lodestar.server.bucket.log.LogPosition;
import io.lodestar.server.bucket.request.Responder;
import io.lodestar.server.bucket.session.SessionLimits;
import io.lodestar.server.bucket.session.SessionTable;
import io.lodestar.server.replication.Replica;
import io.lodestar.server.replication.StateMachine;
import io.lodestar.storage.index.BucketIndex;
import io.lodestar.storage.index.engine.KeyRange;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One replica of a bucket. It applies committed entries to the log state, the index and the
 * listeners, and passes requests to its {@link BucketLeader} and its {@link Lookups}.
 */
public final class Bucket implements StateMachine {
  private static final Logger LOG = LoggerFactory.getLogger(Bucket.class);

  private final class IndexListener implements BucketIndex.Listener {
    @Override
    public Supplier<byte[]> captureState() {
      // The log can be cut only at a sample, and only up to a flush.
      hotLog.getIndex().add(state.getPosition());
      return new StoredState(
              state, hotLog.getIndex(), rows.getIndexedOffset(), rows.getLoadProgress())
          .capture();
    }

    @Override
    public void onStateDurable(byte[] durableState) {
      flushedIndex = LogState.readPosition(new ByteReader(durableState)).index();
      keyStore.setSuspended(false);
      rows.discardObsoleteStagingArea();
    }

    @Override
    public boolean tryRepairRange(KeyRange range, Throwable cause) {
      LOG.error(
          "The index of bucket {} is damaged in {}: {}", Bucket.this, range, cause.toString());
      return rows.tryRepairRange(range);
    }

    @Override
    public void onCorruption(Throwable cause) {
      LOG.error("The index of bucket {} is corrupt and will be rebuilt", Bucket.this, cause);
      rows.clear();
    }
  }

  private final BucketContext context;
  private final int bucket;
  private final Replica replica;
  private final Changelog changelog;
  private final BucketRows rows;
  private final KeyPages keyPages;
  private final KeyStore keyStore;
  private final KeyExporter keyExporter;
  private final Lookups lookups;
  private final HistoryLagMeter lagMeter;
  private final ElectionQueue electionQueue;
  private final HistoryGuard historyGuard;
  private TableInfo table;
  private LogState state;
  private HotLog hotLog;
  private @Nullable BucketLeader leader;
  private long lookupCount;
  private long earlierIneffectiveWriteCount;
  private @Nullable EpochStarter epochStarter;

  /** The last entry that a restart need not replay. */
  private long flushedIndex;

  /** Set permanently when an entry does not continue this replica's checksum. */
  private boolean diverged;

  /** Set permanently once the metadata or the log says that the table was dropped. */
  private boolean dropped;

  /** Whether this replica has led or followed since it started. */
  private boolean hasKnownLeader;

  private boolean awaitingIndexSpace;
  private boolean closed;

  public Bucket(BucketContext context, TableInfo table, int bucket, Replica replica) {
    this.context = context;
    this.table = table;
    this.bucket = bucket;
    this.replica = replica;
    electionQueue = new ElectionQueue(context.loop());
    changelog = new BucketChangelog(this, context.clock());
    historyGuard = new HistoryGuard(this, context);
    BucketIndex index = context.index().openBucket(table.getGroupId(bucket), new IndexListener());
    keyPages = new KeyPages(context.loop(), context.wal(), table.getGroupId(bucket));
    keyExporter = new KeyExporter(context.loop(), keyPages, context.keyBudget());
    byte[] durableState = index.getDurableState();
    boolean hasLostKeys =
        durableState != null && !keyPages.hasPages(LogState.readManifest(durableState));
    if (hasLostKeys) {
      LOG.error("The index of bucket {} names lost idempotency keys and will be rebuilt", this);
      index.clear();
      index.requestFlush();
      durableState = null;
    }
    StoredState stored =
        durableState == null
            ? StoredState.ofEmptyBucket()
            : StoredState.decode(durableState, keyPages::findCachedPage);
    state = stored.logState();
    state.getSessions().restartTimeouts(context.loop().getNanoTime());
    keyStore =
        new KeyStore(
            context.loop(),
            keyPages,
            context.keyBudget(),
            TimeUnit.MICROSECONDS.toNanos(context.sessionTimeoutMicros()),
            state.getKeys());
    // Until the next flush, a restart would accept the old state if the lost numbers were reused.
    keyStore.setSuspended(hasLostKeys);
    keyStore.storeChanges();
    flushedIndex = state.getPosition().index();
    hotLog = new HotLog(bucket, replica, state, stored.hotLogIndex());
    Snapshot logStart = replica.getLogStart();
    if (logStart.index() > 0) {
      // The log may have been cut after the flush.
      LogPosition start = LogState.readPosition(new ByteReader(logStart.payload()));
      if (start.index() > hotLog.getIndex().getStart().index()) {
        hotLog.getIndex().setStart(start);
      }
    }
    rows = new BucketRows(context, index, stored, changelog, this::onReadinessChanged);
    lookups = new Lookups(context, replica, index, table, bucket, this::isServing);
    lagMeter = new HistoryLagMeter(context, changelog);
    adoptLoggedSchema();
    rows.updateReadiness();
    adoptLoggedDrop();
  }

  /**
   * Returns false if {@code state}, which may be empty, names a key page that the disk has lost.
   */
  public static boolean hasKeyPages(BucketContext context, long groupId, byte[] state) {
    return new KeyPages(context.loop(), context.wal(), groupId)
        .hasPages(LogState.readManifest(state));
  }

  public Changelog getChangelog() {
    return changelog;
  }

  public HistoryGuard getHistoryGuard() {
    return historyGuard;
  }

  public long getGroupId() {
    return table.getGroupId(bucket);
  }

  public Replica getReplica() {
    return replica;
  }

  /**
   * Returns the index if it reflects exactly the changes below {@link #getEndOffset}, else null.
   */
  public @Nullable BucketIndex getReadyIndex() {
    return isReady() && !dropped ? rows.getIndex() : null;
  }

  /** Takes a newer definition of the table. A schema narrower than the log's is ignored. */
  public void updateTable(TableInfo newTable) {
    Schema oldSchema = table.schema();
    boolean isWider = newTable.schema().getColumnCount() > oldSchema.getColumnCount();
    table = isWider ? newTable : newTable.withSchema(oldSchema);
    if (isWider && leader != null) {
      leader.setSchema(table.schema());
    }
  }

  /**
   * Stops serving and indexing permanently. As the leader, now or later, this replica also commits
   * the TABLE_DROPPED record, which does the same to the replicas whose nodes have not learned of
   * the drop.
   */
  @Override
  public void markDropped() {
    if (!dropped) {
      dropped = true;
      rows.close();
      replica.onStateMachineChanged();
      context.listener().onDrop(changelog);
      proposeMissingDropRecord();
    }
  }

  /** Returns whether the TABLE_DROPPED record is committed, after which no replica can serve. */
  public boolean isDropCommitted() {
    return state.isDropCommitted();
  }

  @Override
  public boolean isDropped() {
    return dropped;
  }

  public void submitWrites(Responder responder, WriteRequestBatch batch) {
    String historyRefusal = historyGuard.findWriteRefusal();
    if (leader == null) {
      responder.refuseBatch(
          batch,
          Refusal.NOT_LEADER,
          replica.getLeaderId(),
          "this replica does not lead the bucket");
    } else if (historyRefusal != null) {
      responder.refuseBatch(batch, Refusal.NOT_READY, 0, historyRefusal);
    } else if (!isReady()
        || Schema.extractColumnCount(batch.schemaId()) > table.schema().getColumnCount()) {
      responder.refuseBatch(
          batch,
          Refusal.NOT_READY,
          0,
          isReady()
              ? "the leader does not have the added column yet"
              : "the leader's index is catching up");
    } else if (!table.schema().hasPrefix(batch.schemaId())) {
      responder.refuseBatch(batch, Refusal.SCHEMA_MISMATCH, table.schema().getId(), "");
    } else {
      leader.submit(responder, batch);
    }
  }

  /**
   * Gives the horizon of the idempotency keys once an entry has committed, or fails with {@code
   * NOT_LEADER}.
   *
   * @param isReset whether that entry lowers a horizon in the future to the cluster time
   */
  public CompletableFuture<Long> commitKeyHorizon(boolean isReset) {
    return leader == null || dropped
        ? CompletableFuture.failedFuture(
            new RpcException(RpcError.NOT_LEADER, "this replica does not lead bucket " + this))
        : leader.commitKeyHorizon(isReset);
  }

  /** Looks up a key or, if {@code page} is not null, a page of the rows of a bucket key. */
  public void submitLookup(
      Responder responder,
      long tag,
      byte[] key,
      @Nullable PageRange page,
      int cost,
      long deadlineNanos) {
    lookupCount++;
    lookups.submit(responder, tag, key, page, cost, deadlineNanos);
  }

  /**
   * Returns a counter of the bucket's changes and of this replica's lookups and ineffective writes.
   */
  public long countRequests() {
    return getEndOffset()
        + lookupCount
        + earlierIneffectiveWriteCount
        + (leader == null ? 0 : leader.getIneffectiveWriteCount());
  }

  public long getLookupCount() {
    return lookupCount;
  }

  /**
   * Cuts the log as close to {@code maxIndex} as tiering and the index allow. An index that is not
   * complete pins nothing, because it can be filled from cold history. Neither does one that cannot
   * be flushed, because the flush may need the log's space; a restart before it succeeds then needs
   * history or a peer.
   *
   * @return whether a flush of the index would allow a later cut
   */
  public boolean compactLog(long maxIndex) {
    // The next epoch must compare the tail with history.
    long intactIndex = getIntactIndex();
    if (intactIndex < 0) {
      return false;
    }
    LogPosition tiered = hotLog.findCutPosition(Math.min(maxIndex, intactIndex));
    boolean isPinned = rows.isComplete() && tiered.index() > flushedIndex;
    boolean awaitsFlush = isPinned && !context.index().isFlushFailing();
    hotLog.cut(awaitsFlush ? hotLog.findCutPosition(flushedIndex) : tiered);
    return isPinned;
  }

  public long estimateSessionBytes() {
    SessionTable sessions = state.getSessions();
    return (long) sessions.getSessions().size() * SessionLimits.BYTES_PER_SESSION
        + sessions.getResultBytes();
  }

  public long estimateLogIndexBytes() {
    return hotLog.estimateIndexBytes();
  }

  public HistoryLagMeter getLagMeter() {
    return lagMeter;
  }

  /**
   * As the leader, logs changes to the unreliable times.
   *
   * @param historySearch searches history for {@link Timestamper#searchRegressionStart}
   */
  public void checkClocks(LongFunction<CompletableFuture<Long>> historySearch) {
    if (leader != null && !dropped) {
      Timestamper timestamper = leader.getTimestamper();
      timestamper.searchRegressionStart(micros -> hotLog.findFloorTimestamp(micros, historySearch));
      if (timestamper.needsEntry()) {
        leader.commitTimestamp(_ -> {});
      }
    }
  }

  public boolean isClosed() {
    return closed;
  }

  public void requestFlush() {
    rows.getIndex().requestFlush();
  }

  /**
   * Refuses the waiting writes and stops all activity. The caller removes the log and the index, or
   * keeps them.
   */
  public void close() {
    closed = true;
    onLeadershipLost();
    electionQueue.abortWait();
    hotLog.close();
    rows.close();
    keyStore.close();
    keyExporter.close();
    context.listener().onClose(changelog);
  }

  @Override
  public long getAppliedIndex() {
    return state.getPosition().index();
  }

  @Override
  public void apply(long index, byte[] payload) {
    applyEntry(index, payload, /* writesRows= */ true);
  }

  @Override
  public void applyWithoutSpace(long index, byte[] payload) {
    applyEntry(index, payload, /* writesRows= */ false);
  }

  private void applyEntry(long index, byte[] payload, boolean writesRows) {
    if (diverged) {
      return;
    }
    if (!Entries.isSuccessor(state.getPosition(), payload)) {
      LOG.error(
          "Bucket {} stops serving: entry {} does not continue the checksum of {}",
          this,
          index,
          state.getPosition());
      diverged = true;
      onLeadershipLost();
      replica.onStateMachineChanged();
      return;
    }
    Epoch oldEpoch = state.getEpoch();
    long appliedNanos = context.loop().getNanoTime();
    boolean keepsLog = state.apply(index, payload, appliedNanos);
    if (!keepsLog || state.getEpoch().number() != oldEpoch.number()) {
      keyStore.storeChanges();
      enterEpoch(keepsLog);
      return;
    }
    adoptLoggedSchema();
    hotLog.getIndex().offer(state.getPosition());
    ChangeBatch batch = Entries.getChanges(bucket, payload);
    if (!dropped) {
      if (writesRows) {
        rows.apply(batch);
      } else {
        rows.skipEntry();
      }
      adoptLoggedDrop();
    }
    if (leader != null) {
      leader.onApplied();
    }
    keyStore.storeChanges();
    if (batch.changeCount() > 0) {
      historyGuard.onChangesApplied(index);
      lagMeter.recordChanges(batch.baseOffset(), appliedNanos);
      context.listener().onChanges(changelog, batch);
    }
  }

  @Override
  public boolean startsEpoch(byte[] payload) {
    return Entries.startsEpoch(payload);
  }

  @Override
  public boolean hasClientWrite(byte[] payload) {
    return payload.length > Entries.HEADER_LENGTH && Entries.getChangeCount(payload) > 0;
  }

  @Override
  public boolean canApply() {
    return !checkIndexFull() && !diverged;
  }

  /** Returns whether the index is full, and if so tells the replica when that has ended. */
  private boolean checkIndexFull() {
    if (dropped || !context.index().isFull()) {
      return false;
    }
    if (!awaitingIndexSpace) {
      awaitingIndexSpace = true;
      context
          .index()
          .whenNotFull(
              () -> {
                awaitingIndexSpace = false;
                replica.onStateMachineChanged();
              });
    }
    return true;
  }

  @Override
  public void onLeadershipGained(long term) {
    if (!diverged) {
      startLeading();
    }
  }

  @Override
  public void onLeadershipLost() {
    if (epochStarter != null) {
      epochStarter.cancel();
      epochStarter = null;
    }
    BucketLeader stopped = leader;
    if (stopped != null) {
      leader = null;
      earlierIneffectiveWriteCount += stopped.getIneffectiveWriteCount();
      stopped.stop();
      lookups.onLeadershipLost();
      rows.getIndex().setFollower(true);
      context.listener().onLeadershipChange(changelog);
    }
  }

  @Override
  public void onLeaderChanged(int leaderId) {
    if (hasRemoteLeader()) {
      hasKnownLeader = true;
      electionQueue.onLeaderElected();
    }
  }

  @Override
  public void onConfigurationCommitted(Configuration configuration) {
    if (configuration.learners().contains(replica.getNodeId())) {
      context.listener().onLearnerCommitted(changelog);
    }
  }

  @Override
  public int prepareEntry() {
    return leader == null ? 0 : leader.prepareEntry();
  }

  @Override
  public boolean sealEntry() {
    return leader != null && leader.sealEntry();
  }

  @Override
  public @Nullable Snapshot createSnapshot() {
    return diverged ? null : hotLog.createSnapshot(getIntactIndex());
  }

  @Override
  public byte @Nullable [] exportSnapshot(byte[] stored) {
    if (LogState.readManifest(stored).numbers().isEmpty()) {
      return stored;
    }
    LogState exported = LogState.read(new ByteReader(stored), keyPages::findCachedPage);
    return keyExporter.tryIncludePages(exported.getKeys()) ? exported.capture().get() : null;
  }

  @Override
  public void installSnapshot(long index, byte[] payload) {
    Epoch oldEpoch = state.getEpoch();
    state =
        index == 0
            ? new LogState()
            : LogState.read(new ByteReader(payload), keyPages::findCachedPage);
    state.getSessions().restartTimeouts(context.loop().getNanoTime());
    keyStore.replaceTable(state.getKeys());
    resetHotLog();
    flushedIndex = Math.min(flushedIndex, index);
    adoptLoggedSchema();
    if (state.getEpoch().equals(oldEpoch)) {
      rows.updateReadiness();
    } else {
      rows.clear();
    }
    adoptLoggedDrop();
  }

  @Override
  public boolean isReady() {
    return (dropped || rows.isReady()) && !diverged;
  }

  @Override
  public boolean wouldDelayWrites() {
    return historyGuard.isWithinReportTimeout();
  }

  @Override
  public boolean isOutOfSpace() {
    return !diverged && context.index().isFlushFailing() && checkIndexFull();
  }

  public TableInfo getTable() {
    return table;
  }

  public int getBucket() {
    return bucket;
  }

  public boolean isLeader() {
    return leader != null;
  }

  public int getLeaderId() {
    return replica.getLeaderId();
  }

  public Epoch getEpoch() {
    return state.getEpoch();
  }

  public long getEndOffset() {
    return state.getPosition().endOffset();
  }

  @Override
  public String toString() {
    return table.name() + "/" + bucket;
  }

  /** See {@link Changelog#canTier}. */
  boolean canTier() {
    return isLeader()
        || (replica.isElectedInCommittedEpoch()
            && !diverged
            && getAppliedIndex() <= getIntactIndex());
  }

  /**
   * Returns the last entry that no pending epoch can replace, or -1 if that is unknown. A full
   * follower can take the leader's uncommitted entries only once these are tiered and cut.
   */
  private long getIntactIndex() {
    if (EpochStarter.getRequiredNumber(replica, table) > state.getEpoch().number()) {
      return -1;
    }
    return replica.hasLostMember() ? replica.getIntactCommitIndex() : Long.MAX_VALUE;
  }

  LogState getState() {
    return state;
  }

  HotLog getHotLog() {
    return hotLog;
  }

  @Nullable BucketLeader findLeader() {
    return leader;
  }

  /**
   * Runs {@code request} after the election or a short timeout. It must repeat all its checks,
   * since the table may be dropped or altered meanwhile. Requires {@link #isElecting}.
   */
  public void runAfterElection(Runnable request) {
    electionQueue.addRequest(request);
  }

  public boolean isElecting() {
    return leader == null && !hasRemoteLeader() && electionQueue.isAccepting();
  }

  private boolean hasRemoteLeader() {
    return getLeaderId() != NodeInfo.NO_NODE && getLeaderId() != replica.getNodeId();
  }

  private boolean isServing() {
    return isLeader() && isReady() && !dropped && !historyGuard.hasConflict();
  }

  private void startLeading() {
    int requiredEpoch = EpochStarter.getRequiredNumber(replica, table);
    if (requiredEpoch > state.getEpoch().number()) {
      epochStarter =
          new EpochStarter(context, replica, changelog, state.getPosition(), requiredEpoch);
      epochStarter.start();
    } else {
      epochStarter = null;
      leader = new BucketLeader(context, replica, state, keyStore, rows, table, bucket);
      rows.getIndex().setFollower(false);
      lagMeter.markLeadershipStart();
      historyGuard.onLeadershipGained(hasKnownLeader);
      hasKnownLeader = true;
      proposeMissingDropRecord();
      context.listener().onLeadershipChange(changelog);
      electionQueue.onLeaderElected();
    }
  }

  private void proposeMissingDropRecord() {
    if (dropped && leader != null && !state.isDropCommitted()) {
      leader.proposeTableDropped();
    }
  }

  private void adoptLoggedDrop() {
    if (state.isDropCommitted()) {
      markDropped();
    }
  }

  /** While true, the log's tail and the index may differ from history at the same offsets. */
  public boolean isAwaitingEpoch() {
    return replica.hasLostMember()
        || EpochStarter.getRequiredNumber(replica, table) > state.getEpoch().number();
  }

  private void enterEpoch(boolean keepsLog) {
    if (!keepsLog) {
      resetHotLog();
    }
    if (!keepsLog || rows.getIndexedOffset() > getEndOffset()) {
      rows.clear();
    }
    rows.getIndex().markStateChanged();
    if (epochStarter != null) {
      startLeading();
    }
  }

  private void resetHotLog() {
    long tieredOffset = hotLog.getTieredOffset();
    hotLog.close();
    hotLog = new HotLog(bucket, replica, state, new HotLogIndex(state.getPosition()));
    hotLog.advanceTieredOffset(tieredOffset);
    historyGuard.resetComparison();
  }

  private void adoptLoggedSchema() {
    Schema schema = table.schema();
    if (table.initialColumnCount() + state.getColumns().size() > schema.getColumnCount()) {
      List<Column> columns =
          new ArrayList<>(schema.getColumns().subList(0, table.initialColumnCount()));
      columns.addAll(state.getColumns());
      updateTable(
          table.withSchema(new Schema(columns, schema.getPrimaryKey(), schema.getBucketKey())));
    }
  }

  private void onReadinessChanged() {
    replica.onStateMachineChanged();
    BucketLeader current = leader;
    if (current != null && rows.isReady()) {
      // In a task of its own, because the overlay may still hold the entry that is being applied.
      context.loop().execute(current::resume);
    }
  }
}
