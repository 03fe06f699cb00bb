package io.lodestar.server.bucket;

import static com.google.common.base.Preconditions.checkState;

import io.lodestar.core.change.ChangeBatch;
import io.lodestar.core.metadata.TableInfo;
import io.lodestar.core.protocol.LookupRequest;
import io.lodestar.core.protocol.Refusal;
import io.lodestar.core.protocol.WriteRequestBatch;
import io.lodestar.core.rpc.RpcError;
import io.lodestar.core.rpc.RpcException;
import io.lodestar.core.schema.Schema;
import io.lodestar.core.schema.SchemaChange;
import io.lodestar.raft.Configuration;
import io.lodestar.raft.Snapshot;
import io.lodestar.server.bucket.epoch.Epoch;
import io.lodestar.server.bucket.log.Entries;
import io.lodestar.server.bucket.log.LogPosition;
import io.lodestar.server.bucket.request.Responder;
import io.lodestar.server.bucket.session.SessionLimits;
import io.lodestar.server.bucket.session.SessionTable;
import io.lodestar.server.bucket.transaction.LeaderTransactions;
import io.lodestar.server.bucket.transaction.TransactionMessage;
import io.lodestar.server.bucket.transaction.TransactionTable;
import io.lodestar.server.replication.Replica;
import io.lodestar.server.replication.StateMachine;
import io.lodestar.storage.index.BucketIndex;
import io.lodestar.storage.index.engine.KeyRange;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One replica of a bucket. It applies committed entries to the log state, the index and the
 * listeners, and passes requests to its {@link BucketLeader} and its {@link Lookups}. {@link
 * BucketRole} follows its role, and {@link StateStore} keeps its state durable.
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
      stateStore.recordFlush(durableState);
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

  private final class RoleListener implements BucketRole.Listener {
    @Override
    public BucketLeader createLeader() {
      return new BucketLeader(
          context, replica, state, stateStore.getKeyStore(), rows, table, bucket);
    }

    @Override
    public void onLeaderStarted(boolean hasKnownLeader) {
      rows.getIndex().setFollower(false);
      lagMeter.markLeadershipStart();
      historyGuard.onLeadershipGained(hasKnownLeader);
      publishView();
      proposeMissingDropRecord();
      context.listener().onLeadershipChange(changelog);
    }

    @Override
    public void onLeaderStopped() {
      published.withdraw();
      lookups.onLeadershipLost();
      rows.getIndex().setFollower(true);
      context.listener().onLeadershipChange(changelog);
    }
  }

  private final BucketContext context;
  private final int bucket;
  private final Replica replica;
  private final Changelog changelog;
  private final BucketRows rows;
  private final StateStore stateStore;
  private final BucketRole role;
  private final IndexSpaceWaiter indexSpace;
  private final Lookups lookups;
  private final PublishedBucket published;
  private final HistoryLagMeter lagMeter;
  private final HistoryGuard historyGuard;
  private TableInfo table;
  private LogState state;
  private HotLog hotLog;
  private long lookupCount;

  /** Set permanently when an entry does not continue this replica's checksum. */
  private boolean diverged;

  /** Set permanently once the metadata or the log says that the table was dropped. */
  private boolean dropped;

  private boolean closed;

  public Bucket(BucketContext context, TableInfo table, int bucket, Replica replica) {
    this.context = context;
    this.table = table;
    this.bucket = bucket;
    this.replica = replica;
    published = new PublishedBucket(bucket, replica.getPublished());
    changelog = new BucketChangelog(this, context.clock());
    role = new BucketRole(context, replica, changelog, new RoleListener());
    indexSpace = new IndexSpaceWaiter(context.index(), replica);
    historyGuard = new HistoryGuard(this, context);
    BucketIndex index = context.index().openBucket(table.getGroupId(bucket), new IndexListener());
    stateStore = new StateStore(context, table.getGroupId(bucket));
    StoredState stored = stateStore.loadState(index);
    state = stored.logState();
    hotLog = new HotLog(bucket, replica, state, stored.hotLogIndex());
    hotLog.adoptLogStart();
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
    return StateStore.hasKeyPages(context, groupId, state);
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

  /** Returns an upper bound of the row count. {@link #getReadyIndex} must not be null. */
  public long getMaxRowCount() {
    return rows.getMaxRowCount();
  }

  /** Takes a newer definition of the table. A schema narrower than the log's is ignored. */
  public void updateTable(TableInfo newTable) {
    Schema oldSchema = table.schema();
    boolean isWider = newTable.schema().getColumnCount() > oldSchema.getColumnCount();
    table = isWider ? newTable : newTable.withSchema(oldSchema);
    BucketLeader leader = findLeader();
    if (isWider && leader != null) {
      leader.setSchema(table.schema());
    }
    publishView();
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
      published.withdraw();
      closeDroppedRows();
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
    BucketLeader leader = findLeader();
    if (leader == null) {
      responder.refuseBatch(
          batch,
          Refusal.NOT_LEADER,
          replica.getLeaderId(),
          "this replica does not lead the bucket");
    } else if (historyRefusal != null) {
      responder.refuseBatch(batch, Refusal.NOT_READY, 0, historyRefusal);
    } else if (!isReady()
        || Schema.extractVersion(batch.schemaId()) > table.schema().getColumnCount()) {
      responder.refuseBatch(
          batch,
          Refusal.NOT_READY,
          0,
          isReady()
              ? "the leader does not have the schema change yet"
              : "the leader's index is catching up");
    } else if (!table.schema().hasPrefix(batch.schemaId())) {
      responder.refuseBatch(batch, Refusal.SCHEMA_MISMATCH, table.schema().getId(), "");
    } else if (table.schema().isAlteredAfter(Schema.extractVersion(batch.schemaId()))) {
      // The client may have to encode its writes again, since a name can mean another column now.
      int version = Schema.extractVersion(batch.schemaId());
      responder.refuseBatch(
          batch,
          Refusal.SCHEMA_OUTDATED,
          version,
          SchemaChange.formatList(table.schema().listChanges(version)));
    } else {
      leader.submit(responder, batch);
    }
  }

  /** Returns false if this replica does not lead. */
  public boolean tryHandleTransactionMessage(TransactionMessage message) {
    BucketLeader leader = findLeader();
    if (leader == null) {
      return false;
    }
    boolean canWrite = dropped || (isReady() && historyGuard.findWriteRefusal() == null);
    leader.openTransactions().handleMessage(message, canWrite);
    return true;
  }

  /** Returns null unless this replica leads. */
  public @Nullable LeaderTransactions openTransactions() {
    BucketLeader leader = findLeader();
    return leader == null ? null : leader.openTransactions();
  }

  /** Like {@link #openTransactions}, but also null until the leader meets a transaction. */
  public @Nullable LeaderTransactions findTransactions() {
    BucketLeader leader = findLeader();
    return leader == null ? null : leader.findTransactions();
  }

  /** Returns null unless the table has had a TTL, and this replica leads and accepts writes. */
  public @Nullable RowExpirer findRowExpirer() {
    BucketLeader leader = table.schema().hasEverHadTtl() ? findLeader() : null;
    return leader == null || dropped || !isReady() || historyGuard.findWriteRefusal() != null
        ? null
        : leader.openRowExpirer();
  }

  public TransactionTable getTransactionTable() {
    return state.getTransactions();
  }

  /**
   * Gives the horizon of the idempotency keys once an entry has committed, or fails with {@code
   * NOT_LEADER}.
   *
   * @param isReset whether that entry lowers a horizon in the future to the cluster time
   */
  public CompletableFuture<Long> commitKeyHorizon(boolean isReset) {
    BucketLeader leader = findLeader();
    return leader == null || dropped
        ? CompletableFuture.failedFuture(
            new RpcException(RpcError.NOT_LEADER, "this replica does not lead bucket " + this))
        : leader.commitKeyHorizon(isReset);
  }

  public void submitLookup(Responder responder, LookupRequest request) {
    lookupCount++;
    // Serving may have become possible by an event that only the replica has seen.
    publishView();
    lookups.submit(responder, request);
  }

  /** Halts the node if a network thread may answer lookups that this replica would refuse. */
  public void verifyPublishedView() {
    checkState(
        isServing() || published.findView() == null,
        "bucket %s is published, but does not serve",
        this);
  }

  public PublishedBucket getPublished() {
    return published;
  }

  /** Adds the lookups that network threads have answered to the counters and the metrics. */
  public void collectLookupCount() {
    int count = published.takeLookupCount();
    if (count > 0) {
      lookupCount += count;
      context.lookupMetrics().countOperations(getGroupId(), count);
    }
  }

  /**
   * Returns a counter of the bucket's changes and of this replica's lookups and ineffective writes.
   */
  public long countRequests() {
    return getEndOffset() + getLookupCount() + role.countIneffectiveWrites();
  }

  public long getLookupCount() {
    collectLookupCount();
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
    long flushedIndex = stateStore.getFlushedIndex();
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
    BucketLeader leader = findLeader();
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
    role.close();
    collectLookupCount();
    hotLog.close();
    rows.close();
    stateStore.close();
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
      stateStore.getKeyStore().storeChanges();
      enterEpoch(keepsLog);
      return;
    }
    adoptLoggedSchema();
    hotLog.getIndex().offer(state.getPosition());
    ChangeBatch batch = Entries.getChanges(bucket, payload);
    closeDroppedRows();
    if (!rows.isClosed()) {
      if (writesRows) {
        rows.apply(batch);
      } else {
        rows.skipEntry();
      }
      adoptLoggedDrop();
    }
    BucketLeader leader = findLeader();
    if (leader != null) {
      // Before any result or stream reports the changes.
      publishView();
      leader.onApplied();
    }
    stateStore.getKeyStore().storeChanges();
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
  public boolean canApply() {
    return !checkIndexFull() && !diverged;
  }

  private boolean checkIndexFull() {
    closeDroppedRows();
    return !rows.isClosed() && indexSpace.checkIndexFull();
  }

  @Override
  public void onLeadershipGained(long term) {
    if (!diverged) {
      startLeading();
    }
  }

  @Override
  public void onLeadershipLost() {
    role.stopLeading();
  }

  @Override
  public void onLeaderChanged(int leaderId) {
    role.onLeaderChanged();
  }

  @Override
  public void onConfigurationCommitted(Configuration configuration) {
    if (configuration.learners().contains(replica.getNodeId())) {
      context.listener().onLearnerCommitted(changelog);
    }
  }

  @Override
  public int prepareEntry() {
    BucketLeader leader = findLeader();
    return leader == null ? 0 : leader.prepareEntry();
  }

  @Override
  public boolean sealEntry() {
    BucketLeader leader = findLeader();
    return leader != null && leader.sealEntry();
  }

  @Override
  public @Nullable Snapshot createSnapshot() {
    return diverged ? null : hotLog.createSnapshot(getIntactIndex());
  }

  @Override
  public byte @Nullable [] exportSnapshot(byte[] stored) {
    return stateStore.exportSnapshot(stored);
  }

  @Override
  public void installSnapshot(long index, byte[] payload) {
    Epoch oldEpoch = state.getEpoch();
    state = stateStore.installSnapshot(index, payload);
    resetHotLog();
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

  /** Stops serving from the index, and rebuilds it from the peers or from history. */
  public void discardIndex() {
    rows.clear();
  }

  public TableInfo getTable() {
    return table;
  }

  /** Returns the version of the schema that the applied entries have. */
  public int getLoggedSchemaVersion() {
    return state.getSchemaLog().getVersion(table);
  }

  public int getBucket() {
    return bucket;
  }

  public boolean isLeader() {
    return findLeader() != null;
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
    return role.findLeader();
  }

  /**
   * Runs {@code request} after the election or a short timeout. It must repeat all its checks,
   * since the table may be dropped or altered meanwhile. Requires {@link #isElecting}.
   */
  public void runAfterElection(Runnable request) {
    role.runAfterElection(request);
  }

  public boolean isElecting() {
    return role.isElecting();
  }

  private boolean isServing() {
    return isLeader() && isReady() && !dropped && !historyGuard.blocksServing();
  }

  /** Follows every change of the table, the rows or {@link #isServing}. */
  void publishView() {
    if (isServing()) {
      published.publish(table, replica.getTerm(), rows.getIndex().publishRows());
    } else {
      published.withdraw();
    }
  }

  private void startLeading() {
    role.startLeading(state, EpochStarter.getRequiredNumber(replica, table));
  }

  private void proposeMissingDropRecord() {
    BucketLeader leader = findLeader();
    if (dropped && leader != null && !state.isDropCommitted()) {
      leader.proposeTableDropped();
    }
  }

  private void adoptLoggedDrop() {
    if (state.isDropCommitted()) {
      markDropped();
      closeDroppedRows();
    }
  }

  /**
   * Prepared transactions need the rows until the drop commits. But a drop waits neither for a
   * recovery of the index nor for its disk space.
   */
  private void closeDroppedRows() {
    if (dropped
        && !rows.isClosed()
        && (state.isDropCommitted()
            || !rows.isReady()
            || (context.index().isFull()
                && (context.index().isFlushFailing()
                    || !state.getTransactions().hasEverPrepared())))) {
      rows.close();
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
    if (role.isStartingEpoch()) {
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
    TableInfo widened = state.getSchemaLog().updateTable(table);
    if (widened.schema().getColumnCount() > table.schema().getColumnCount()) {
      updateTable(widened);
    }
  }

  private void onReadinessChanged() {
    publishView();
    closeDroppedRows();
    replica.onStateMachineChanged();
    BucketLeader current = findLeader();
    if (current != null && isReady()) {
      // In a task of its own, because the overlay may still hold the entry that is being applied.
      context.loop().execute(current::resume);
    }
  }
}
