package io.lodestar.server.shard;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import io.lodestar.core.admin.AdminRpcs;
import io.lodestar.core.admin.BucketPlacement;
import io.lodestar.core.admin.ClusterMetadata;
import io.lodestar.core.admin.KeyHorizonRpcs;
import io.lodestar.core.admin.TableMetadata;
import io.lodestar.core.memory.MemoryBudget;
import io.lodestar.core.memory.MemoryPool;
import io.lodestar.core.metadata.GroupIds;
import io.lodestar.core.metadata.NodeInfo;
import io.lodestar.core.protocol.Priority;
import io.lodestar.core.protocol.RequestKind;
import io.lodestar.core.rpc.Empty;
import io.lodestar.core.rpc.RpcError;
import io.lodestar.core.rpc.RpcException;
import io.lodestar.core.rpc.RpcServer;
import io.lodestar.core.runtime.Connection;
import io.lodestar.core.runtime.ConnectionListener;
import io.lodestar.core.runtime.EventLoop;
import io.lodestar.core.security.Caller;
import io.lodestar.core.trace.RequestTrace;
import io.lodestar.raft.Placement;
import io.lodestar.raft.ReadListener;
import io.lodestar.server.bucket.Bucket;
import io.lodestar.server.bucket.BucketContext;
import io.lodestar.server.bucket.Changelog;
import io.lodestar.server.bucket.ChangelogListener;
import io.lodestar.server.bucket.EvaluationMemory;
import io.lodestar.server.bucket.EvaluationWorkspace;
import io.lodestar.server.bucket.HistoryFence;
import io.lodestar.server.bucket.IndexRecovery;
import io.lodestar.server.bucket.PublishedBucket;
import io.lodestar.server.bucket.RequestMetrics;
import io.lodestar.server.bucket.idempotency.KeyBudget;
import io.lodestar.server.bucket.transaction.TransactionContext;
import io.lodestar.server.clock.ClusterClock;
import io.lodestar.server.controller.NodeRpcs;
import io.lodestar.server.controller.RaftPlacements;
import io.lodestar.server.replication.ReplicaHost;
import io.lodestar.server.replication.TableWatermark;
import io.lodestar.storage.index.ShardIndex;
import io.lodestar.storage.wal.Wal;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The buckets of one event loop. It opens and removes them as the cluster metadata says, and is
 * where streams, tiering and other services attach. The constructor and the methods run on that
 * loop, unless they say otherwise.
 */
public final class Shard {
  private static final Logger LOG = LoggerFactory.getLogger(Shard.class);

  private final EventLoop loop;
  private final NodeInfo self;
  private final int shardIndex;
  private final Wal wal;
  private final ShardIndex index;
  private final ReplicaHost host;
  private final TableWatermark watermark;
  private final RpcServer rpcServer;
  private final ChangelogListeners listeners = new ChangelogListeners();
  private final Map<Integer, FrameHandler> frameHandlers = new TreeMap<>();
  private final Long2ObjectLinkedOpenHashMap<Bucket> buckets = new Long2ObjectLinkedOpenHashMap<>();
  private final Map<Long, PublishedBucket> publishedBuckets = new ConcurrentHashMap<>();
  private final RequestTracer lookupTracer;
  private final BucketContext context;
  private final RequestDispatcher dispatcher;
  private final LogRetention retention;
  private final MemorySampler memorySampler;
  private long metadataVersion = -1;
  private int lastTableIdAtStart;
  private int lastEarlierTableId = Integer.MAX_VALUE;
  private boolean mayBeRolledBack = true;
  private boolean closed;

  /**
   * Takes over {@code wal}, {@code index} and {@code host}. No bucket opens before {@link
   * #updateMetadata}.
   */
  public Shard(
      EventLoop loop,
      ClusterClock clock,
      NodeInfo self,
      int shardIndex,
      Wal wal,
      ShardIndex index,
      ReplicaHost host,
      IndexRecovery indexRecovery,
      HistoryFence historyFence,
      ShardOptions options) {
    this.loop = loop;
    this.self = self;
    this.shardIndex = shardIndex;
    this.wal = wal;
    this.index = index;
    this.host = host;
    host.monitorIndex(index);
    watermark = new TableWatermark(wal);
    rpcServer = new RpcServer(loop);
    rpcServer.register(AdminRpcs.PROBE_BUCKET, (request, _) -> probeBucket(request));
    rpcServer.register(NodeRpcs.CONFIRM_LEADER, (request, _) -> confirmLeader(request));
    rpcServer.register(KeyHorizonRpcs.KEY_HORIZON, (request, _) -> commitKeyHorizon(request));
    MemoryBudget memory = options.memory();
    memorySampler =
        new MemorySampler(
            loop, index, buckets.values(), memory, self.shardCount(), options.maxWalBytes());

    context =
        new BucketContext(
            loop,
            clock,
            wal,
            index,
            listeners,
            indexRecovery,
            historyFence,
            new EvaluationMemory(loop, memory, self.shardCount()),
            memorySampler::getSessionLimits,
            new EvaluationWorkspace(),
            new KeyBudget(
                memory.openAccount(MemoryPool.IDEMPOTENCY_KEYS, self.shardCount()),
                options.maxWalBytes() / 2),
            new TransactionContext(loop, clock, () -> refusesWrites()),
            new RequestMetrics(),
            new RequestMetrics(),
            TimeUnit.MICROSECONDS.convert(options.sessionTimeout()));
    lookupTracer =
        new RequestTracer(
            loop, RequestKind.LOOKUP, context.lookupMetrics(), options.slowRequestLatency());
    dispatcher =
        new RequestDispatcher(
            loop,
            memory,
            self.shardCount(),
            memorySampler,
            this::findUndroppedBucket,
            wal,
            host,
            new RequestTracer(
                loop, RequestKind.WRITE, getWriteMetrics(), options.slowRequestLatency()),
            lookupTracer);
    retention =
        new LogRetention(
            loop, wal, index, buckets.values(), memorySampler.getLogIndexes(), options);
  }

  public EventLoop getLoop() {
    return loop;
  }

  public int getShardIndex() {
    return shardIndex;
  }

  public Wal getWal() {
    return wal;
  }

  public ShardIndex getIndex() {
    return index;
  }

  public ReplicaHost getReplicaHost() {
    return host;
  }

  /** Returns the server of the calls that are addressed to this shard's endpoint. */
  public RpcServer getRpcServer() {
    return rpcServer;
  }

  /** Returns whether this shard's leaders refuse all writes for lack of space. */
  public boolean refusesWrites() {
    return dispatcher.refusesWrites();
  }

  public TransactionContext getTransactions() {
    return context.transactions();
  }

  public RequestMetrics getWriteMetrics() {
    return context.writeMetrics();
  }

  public RequestMetrics getLookupMetrics() {
    buckets.values().forEach(Bucket::collectLookupCount);
    return context.lookupMetrics();
  }

  /** Returns the cost of the writes that have been received and not answered. */
  public long getRequestBytes() {
    return dispatcher.getUsedBytes();
  }

  /** Returns how many requests were refused for a full WAL or a lack of credit. */
  public long getOverloadRefusalCount() {
    return dispatcher.getOverloadRefusalCount().sum();
  }

  /** Counts lookups that a network thread has refused for a lack of credit. Thread-safe. */
  public void countOverloadRefusals(int count) {
    dispatcher.getOverloadRefusalCount().add(count);
  }

  /** Notes lookups of normal priority, to which writes of low priority yield. Thread-safe. */
  public void recordLookups(long nowNanos) {
    dispatcher.recordLookups(nowNanos);
  }

  /** Takes the trace of a lookup that a network thread has answered. Thread-safe. */
  public void recordLookupTrace(
      Caller caller, String tableName, long groupId, RequestTrace trace, boolean isSampled) {
    loop.executeWithoutWakeUp(
        () -> lookupTracer.recordTrace(caller, tableName, groupId, trace, isSampled));
  }

  /** Thread-safe. */
  public @Nullable PublishedBucket findPublishedBucket(long groupId) {
    return publishedBuckets.get(groupId);
  }

  /** Runs {@code task} on the loop, but wakes it only if no round is due to. Thread-safe. */
  public void executeBeforeRound(Runnable task) {
    loop.executeWithoutWakeUp(task);
    // In this order, since the loop runs its tasks after the timer.
    if (!host.isRoundScheduled()) {
      loop.execute(() -> {});
    }
  }

  public ClientEndpoint openClient(ClientChannel channel, Priority priority) {
    return dispatcher.openEndpoint(channel, priority);
  }

  public @Nullable Bucket findBucket(long groupId) {
    return buckets.get(groupId);
  }

  /** Returns a live view of the open buckets. */
  public Collection<Bucket> getBuckets() {
    return Collections.unmodifiableCollection(buckets.values());
  }

  public void addChangelogListener(ChangelogListener listener) {
    listeners.add(listener);
    buckets.values().forEach(bucket -> listener.onOpen(bucket.getChangelog()));
  }

  public void addFrameHandler(FrameHandler handler, int... frameTypes) {
    for (int frameType : frameTypes) {
      checkState(
          frameHandlers.put(frameType, handler) == null,
          "frame type %s already has a handler",
          frameType);
    }
  }

  /** Returns the listener of a new connection to this shard's endpoint. */
  public ConnectionListener accept(Connection connection) {
    return new InboundConnection(this, frameHandlers);
  }

  /**
   * Opens, updates and removes buckets. {@code metadata} must be durable, and never older than
   * before in this process.
   *
   * @param mayBeRolledBack whether an earlier process may have had newer metadata, in which case
   *     only the replicas of removed tables are deleted, and no empty replica counts as new
   */
  public void updateMetadata(ClusterMetadata metadata, boolean mayBeRolledBack) {
    if (closed) {
      return;
    }
    for (Bucket bucket : List.copyOf(buckets.values())) {
      if (mayBeRolledBack
          ? metadata.isTableRemoved(bucket.getTable().id())
          : !isHosted(metadata, bucket.getGroupId())) {
        buckets.remove(bucket.getGroupId());
        publishedBuckets.remove(bucket.getGroupId());
        bucket.close();
        removeStorage(metadata, bucket.getGroupId());
      }
    }
    if (metadataVersion < 0) {
      lastTableIdAtStart = metadata.lastTableId();
    }
    boolean endsRollback = this.mayBeRolledBack && !mayBeRolledBack;
    this.mayBeRolledBack = mayBeRolledBack;
    if (endsRollback) {
      removeOrphans(metadata);
    }
    for (TableMetadata table : metadata.tables().values()) {
      if (table.version() > metadataVersion || endsRollback) {
        updateTable(metadata, table);
      }
    }
    watermark.recordOpenedTables(metadata.lastTableId());
    metadataVersion = metadata.version();
    if (isMetadataCurrent()) {
      reportSurvivors(metadata);
    }
  }

  /**
   * Reports that {@code metadata}, which {@link #updateMetadata} has received, contains everything
   * that was committed before this process started. Later tables are younger than the process.
   */
  public void onMetadataCurrent(ClusterMetadata metadata) {
    lastEarlierTableId = metadata.lastTableId();
    if (!closed) {
      watermark.recordEarlierTables(lastEarlierTableId);
    }
    reportSurvivors(metadata);
    host.markPlacementsCurrent();
  }

  /** See {@link TableWatermark#markEarlierDataLoss}. Precedes {@link #updateMetadata}. */
  public void markEarlierDataLoss() {
    watermark.markEarlierDataLoss();
  }

  /** See {@link ReplicaHost#confirmDisk}. */
  public void confirmDisk(Runnable onDurable) {
    if (!closed) {
      watermark.confirmDisk();
      host.confirmDisk(onDurable);
    }
  }

  /** Returns whether {@link #updateMetadata} has opened the buckets. */
  public boolean hasMetadata() {
    return metadataVersion >= 0;
  }

  public boolean isClosed() {
    return closed;
  }

  /**
   * Flushes the index, so that the restart is quick, closes everything, and then runs {@code
   * onDone}.
   */
  public void close(Runnable onDone) {
    closed = true;
    retention.close();
    memorySampler.close();
    List.copyOf(buckets.values()).forEach(Bucket::close);
    buckets.clear();
    host.close();
    index.flush(
        () -> {
          index.close();
          wal.close(onDone);
        });
  }

  private @Nullable Bucket findUndroppedBucket(long groupId) {
    Bucket bucket = buckets.get(groupId);
    return bucket == null || bucket.isDropped() ? null : bucket;
  }

  private CompletableFuture<Empty> probeBucket(AdminRpcs.ProbeBucket request) {
    Bucket bucket = findUndroppedBucket(request.groupId());
    var endOffset = new CompletableFuture<Long>();
    if (bucket == null
        || !bucket.getTable().uuid().equals(request.tableUuid())
        || (request.namedSchemaVersion() != null
            && bucket.getTable().schema().isTableRenamedAfter(request.namedSchemaVersion()))) {
      endOffset.complete(Changelog.NOT_LEADER);
    } else {
      bucket.getChangelog().confirmEndOffset(endOffset::complete);
    }
    return requireLeader(request, endOffset.thenApply(offset -> offset != Changelog.NOT_LEADER));
  }

  private CompletableFuture<Empty> confirmLeader(AdminRpcs.ProbeBucket request) {
    Bucket bucket = buckets.get(request.groupId());
    var confirmation = new CompletableFuture<Boolean>();
    if (bucket == null || !bucket.getTable().uuid().equals(request.tableUuid())) {
      confirmation.complete(false);
    } else {
      bucket
          .getReplica()
          .confirmLeadership(
              new ReadListener() {
                @Override
                public void onConfirmed(long readIndex) {
                  confirmation.complete(true);
                }

                @Override
                public void onRefused() {
                  confirmation.complete(false);
                }
              });
    }
    return requireLeader(request, confirmation);
  }

  private CompletableFuture<KeyHorizonRpcs.KeyHorizon> commitKeyHorizon(
      KeyHorizonRpcs.KeyHorizonRequest request) {
    Bucket bucket = buckets.get(request.groupId());
    // The caller's permission was checked for the name.
    if (bucket == null
        || !bucket.getTable().uuid().equals(request.tableUuid())
        || !bucket.getTable().name().equals(request.table())) {
      throw new RpcException(
          RpcError.NOT_LEADER,
          "this shard does not serve bucket " + GroupIds.format(request.groupId()));
    }
    return bucket.commitKeyHorizon(request.isReset()).thenApply(KeyHorizonRpcs.KeyHorizon::new);
  }

  private static CompletableFuture<Empty> requireLeader(
      AdminRpcs.ProbeBucket request, CompletableFuture<Boolean> confirmation) {
    return confirmation.thenApply(
        isConfirmed -> {
          if (!isConfirmed) {
            throw new RpcException(
                RpcError.NOT_LEADER,
                "this shard does not serve bucket " + GroupIds.format(request.groupId()));
          }
          return Empty.INSTANCE;
        });
  }

  private void updateTable(ClusterMetadata metadata, TableMetadata table) {
    for (int number = 0; number < table.info().bucketCount(); number++) {
      long groupId = table.info().getGroupId(number);
      if (!isHosted(metadata, groupId)) {
        continue;
      }
      Placement placement = RaftPlacements.convert(table.buckets().get(number));
      Bucket bucket = buckets.get(groupId);
      if (bucket == null) {
        discardIfKeysAreLost(groupId);
        if (mayBeRolledBack && placement.bootstrap() && wal.getGroup(groupId) == null) {
          // The group may have had a leader since, and must not start again with empty logs.
          continue;
        }
        // Once the metadata is current, a stored group that is not open is a tombstone.
        boolean isEmpty = wal.getGroup(groupId) == null || isMetadataCurrent();
        // The controller may have missed the leader of a group that it still calls new.
        boolean isLost = placement.bootstrap() && watermark.recordPossibleLoss(groupId);
        bucket =
            host.openReplica(
                groupId,
                isLost
                    ? new Placement(
                        placement.version(),
                        placement.voters(),
                        placement.leaving(),
                        /* bootstrap= */ false)
                    : placement,
                replica -> new Bucket(context, table.info(), GroupIds.getBucket(groupId), replica));
        if (isEmpty && !isLost) {
          classifyEmptyReplica(bucket, placement);
        }
        buckets.put(groupId, bucket);
        publishedBuckets.put(groupId, bucket.getPublished());
        listeners.onOpen(bucket.getChangelog());
      } else {
        bucket.updateTable(table.info());
        bucket.getReplica().setPlacement(placement);
      }
      if (table.isDropped()) {
        bucket.markDropped();
      }
    }
  }

  /** As after damage to its log, the replica is then rebuilt from its peers. */
  private void discardIfKeysAreLost(long groupId) {
    if (!Bucket.hasKeyPages(context, groupId, host.readStoredLogStart(groupId))) {
      LOG.error(
          "Bucket {} has lost idempotency keys and will be rebuilt", GroupIds.format(groupId));
      host.deleteGroup(groupId);
    }
  }

  /**
   * An empty replica counts as one that has lost its data, unless its group is new to this node.
   */
  private void classifyEmptyReplica(Bucket bucket, Placement placement) {
    int tableId = bucket.getTable().id();
    if (placement.bootstrap() && tableId > lastEarlierTableId) {
      bucket.getReplica().markFirstIncarnation();
    } else if (!isMetadataCurrent() && !mayBeRolledBack && watermark.isTableNew(tableId)) {
      watermark.markFirstIncarnation(bucket.getReplica());
    } else if (isMetadataCurrent() || (tableId > lastTableIdAtStart && !mayBeRolledBack)) {
      // The group is moving here, or started while this node was down or cut off.
      bucket.getReplica().clearKnownDataLoss();
    }
  }

  /** Metadata from an old disk must not get here: the group may have left those hosts since. */
  private void reportSurvivors(ClusterMetadata metadata) {
    for (Bucket bucket : buckets.values()) {
      BucketPlacement placement = requireNonNull(metadata.findPlacement(bucket.getGroupId()));
      bucket.getReplica().setSurvivors(placement.listSurvivors(metadata::hasNodeLeft));
    }
  }

  /** Removes what was dropped or moved away while the node was down. */
  private void removeOrphans(ClusterMetadata metadata) {
    Set<Long> storedIds = new TreeSet<>(host.listStoredGroups());
    Arrays.stream(index.getGroupIds()).forEach(storedIds::add);
    for (long groupId : storedIds) {
      // A table that the metadata does not know yet is kept: the metadata may be the older one.
      int tableId = GroupIds.getTableId(groupId);
      boolean isKnown = metadata.tables().containsKey(tableId) || metadata.isTableRemoved(tableId);
      if (groupId != GroupIds.CONTROLLER && isKnown && !isHosted(metadata, groupId)) {
        removeStorage(metadata, groupId);
      }
    }
  }

  private void removeStorage(ClusterMetadata metadata, long groupId) {
    if (metadata.isTableRemoved(GroupIds.getTableId(groupId))) {
      host.deleteGroup(groupId);
    } else {
      host.removeReplica(groupId);
    }
    index.dropBucket(groupId);
  }

  private boolean isMetadataCurrent() {
    return lastEarlierTableId != Integer.MAX_VALUE;
  }

  private boolean isHosted(ClusterMetadata metadata, long groupId) {
    BucketPlacement placement =
        GroupIds.getShard(groupId, self.shardCount()) == shardIndex
            ? metadata.findPlacement(groupId)
            : null;
    return placement != null && placement.isHostedBy(self.id());
  }
}
