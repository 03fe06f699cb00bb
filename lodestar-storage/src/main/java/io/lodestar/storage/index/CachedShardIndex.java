package io.lodestar.storage.index;

import static java.util.Objects.requireNonNull;

import io.lodestar.core.memory.MemoryGate;
import io.lodestar.core.metadata.GroupIds;
import io.lodestar.core.runtime.EventLoop;
import io.lodestar.storage.disk.DiskScheduler;
import io.lodestar.storage.disk.IoClass;
import io.lodestar.storage.disk.PendingCalls;
import io.lodestar.storage.index.engine.IndexEngine;
import io.lodestar.storage.index.engine.IndexMemory;
import io.lodestar.storage.index.engine.StagingArea;
import io.lodestar.storage.index.engine.ValueFilter;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A shard's index: a {@link RowCache} whose dirty rows are flushed to an {@link IndexEngine}. */
final class CachedShardIndex implements ShardIndex {
  private static final Logger LOG = LoggerFactory.getLogger(CachedShardIndex.class);
  private static final long RETRY_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long BACKLOG_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /**
   * A background thread has a low priority, and may wait seconds for a core inside a disk call. Up
   * to this age, such a call is a stall only while the index admits no writes.
   */
  private static final long MAX_BACKGROUND_CALL_NANOS = TimeUnit.SECONDS.toNanos(10);

  private static final int STATE_BYTES_PER_ITERATION = 8 << 10;

  /** The fraction of the next write buffer that may fill before a flush has made any progress. */
  private static final double UNTHROTTLED_FILL = 0.5;

  /** A flush has no backlog up to this fraction of the fill at which writes would be throttled. */
  private static final double TARGET_FILL_RATIO = 0.3;

  /** Its backlog is 1 from this fraction on. Between the two, a slow device can delay it. */
  private static final double MAX_FILL_RATIO = 0.9;

  /** What one commit makes durable. {@code buckets} and {@code updates} are parallel. */
  private record Flush(
      List<CachedBucketIndex> buckets,
      List<IndexEngine.Update> updates,
      List<IndexEngine.Partition> droppedPartitions,
      List<Runnable> callbacks,
      long dirtyBytes) {}

  private final EventLoop loop;
  private final IndexEngine engine;
  private final ReadQueue lookupReads;
  private final ReadQueue writeReads;
  private final Executor scanExecutor;
  private final Executor transferExecutor;
  private final Executor peerCopyExecutor;
  private final Executor flushExecutor;
  private final RowCache cache;
  private final AccessBatch batch;
  private final IndexMemory memory;
  private final MemoryGate scanGate;

  private final long flushStepLength;

  private final CacheWarmer warmer;
  private final boolean warmsRecoveredBuckets;

  private final Map<Long, CachedBucketIndex> buckets = new TreeMap<>();
  private final List<IndexEngine.Partition> droppedPartitions = new ArrayList<>();
  private final List<Runnable> flushCallbacks = new ArrayList<>();
  private final List<Runnable> notFullCallbacks = new ArrayList<>();
  private @Nullable Flush runningFlush;
  private boolean isFlushRequested;
  private boolean isFlushFailing;
  private boolean isEvicting;
  private boolean isBacklogPollScheduled;
  private long putBytesAtLastFlush;
  private long flushCount;
  private long missCount;
  private double flushProgress;
  private volatile double flushBacklog;

  /** The total length of the puts at which writes wait for merges, if those are far behind. */
  private long admittedPutBytes;

  private long putBytesAtLastTick;

  /** For how long the index has been full without a put. */
  private long blockedNanos;

  private long stallNanos;

  private volatile boolean isClosed;

  CachedShardIndex(
      EventLoop loop,
      IndexEngine engine,
      IndexMemory memory,
      ReadQueue lookupReads,
      ReadQueue writeReads,
      Executor scanExecutor,
      DiskScheduler scheduler)
      throws IOException {
    this.loop = loop;
    this.engine = engine;
    this.lookupReads = lookupReads;
    this.writeReads = writeReads;
    this.scanExecutor = scanExecutor;
    transferExecutor =
        scheduler.newBackgroundQueue(
            "index-transfer", IoClass.TRANSFER, () -> IoClass.TRANSFER_BACKLOG);
    peerCopyExecutor =
        scheduler.newBackgroundQueue(
            "index-send", IoClass.TRANSFER, () -> IoClass.PEER_COPY_BACKLOG);
    flushExecutor = scheduler.newBackgroundQueue("index-flush", IoClass.FLUSH, () -> flushBacklog);
    this.memory = memory;
    scanGate = memory.openReadGate();

    flushStepLength = Math.min(DiskScheduler.REQUEST_LENGTH, memory.getWriteBufferBytes() / 8);
    cache = new RowCache(memory, scanExecutor, this::onDirtyBytesAdded);
    batch = new AccessBatch(cache);
    engine.setMergeListener(this::onMergeStep);
    // The lock keeps an early report of corruption from seeing the buckets half recovered.
    synchronized (buckets) {
      for (IndexEngine.StoredBucket stored : engine.recoverBuckets(this::onEngineCorruption)) {
        buckets.put(
            stored.groupId(),
            new CachedBucketIndex(
                this,
                stored.groupId(),
                stored.partition(),
                stored.state(),
                RecordOwner.Residency.LOADING));
      }
      engine
          .takeRecoveredStagingAreas()
          .forEach((groupId, area) -> getOrCreateBucket(groupId).setStagingArea(area));
    }
    lookupReads.prepareReads();
    writeReads.prepareReads();
    warmer = new CacheWarmer(cache, batch);
    warmsRecoveredBuckets = engine.getStatistics().rowBytes() <= 4 * memory.getCacheBytes();
  }

  @Override
  public long[] getGroupIds() {
    return buckets.keySet().stream().mapToLong(Long::longValue).toArray();
  }

  @Override
  public BucketIndex openBucket(long groupId, BucketIndex.Listener listener) {
    CachedBucketIndex bucket = getOrCreateBucket(groupId);
    bucket.open(listener);
    if (!warmsRecoveredBuckets) {
      bucket.getOwner().finishLoading(false);
    } else if (!bucket.getOwner().isResident()) {
      warmer.addBucket(bucket);
    }
    return bucket;
  }

  @Override
  public void dropBucket(long groupId) {
    CachedBucketIndex bucket = buckets.remove(groupId);
    if (bucket != null) {
      bucket.drop();
      requestFlush();
    }
  }

  @Override
  public boolean isFull() {
    double maxFill = isFlushFailing ? 1 : computeMaxFill();
    return (runningFlush != null
            && cache.getActiveDirtyBytes()
                >= (long) (maxFill * (double) memory.getWriteBufferBytes()))
        || isAwaitingMerges();
  }

  @Override
  public boolean isBacklogged() {
    double fill = (double) cache.getActiveDirtyBytes() / (double) memory.getWriteBufferBytes();
    return (runningFlush != null
            && !isFlushFailing
            && computeFlushBacklog(fill) >= IoClass.TRANSFER_BACKLOG)
        || Double.isFinite(engine.getAdmissionRatio());
  }

  @Override
  public boolean isFlushFailing() {
    return isFlushFailing;
  }

  @Override
  public void advanceStallClock(long tickNanos) {
    long putBytes = batch.getTotalPutBytes();
    blockedNanos = isFull() && putBytes == putBytesAtLastTick ? blockedNanos + tickNanos : 0;
    putBytesAtLastTick = putBytes;
    PendingCalls calls = engine.getPendingCalls();
    calls.advanceClock(tickNanos);
    long backgroundNanos = calls.getBackgroundAgeNanos();
    long readNanos =
        Math.max(
            calls.getForegroundAgeNanos(),
            Math.max(lookupReads.advanceClock(tickNanos), writeReads.advanceClock(tickNanos)));
    stallNanos =
        Math.max(
            readNanos,
            backgroundNanos > MAX_BACKGROUND_CALL_NANOS
                ? backgroundNanos
                : Math.min(backgroundNanos, blockedNanos));
  }

  @Override
  public long getStallNanos() {
    return stallNanos;
  }

  @Override
  public boolean isLoadingMetadata() {
    return engine.isLoadingMetadata();
  }

  @Override
  public long getWriteReadCount() {
    return writeReads.getSubmittedCount();
  }

  @Override
  public void whenNotFull(Runnable callback) {
    notFullCallbacks.add(callback);
    if (notFullCallbacks.size() == 1) {
      executeOnLoop(this::notifyIfNotFull);
    }
  }

  @Override
  public void flush(Runnable callback) {
    flushCallbacks.add(callback);
    flushBacklog = 1;
    requestFlush();
  }

  @Override
  public BooleanSupplier startErasure(int tableId, @Nullable ValueFilter filter) {
    var erasure = new AtomicReference<BooleanSupplier>(() -> false);
    flush(() -> erasure.set(engine.startErasure(tableId, filter)));
    return () -> requireNonNull(erasure.get()).getAsBoolean();
  }

  @Override
  public void evictExcessRows() {
    if (!isEvicting) {
      runEvictionStep();
    }
  }

  private void runEvictionStep() {
    batch.drain();
    isEvicting = cache.evictExcess();
    if (isEvicting) {
      executeOnLoop(this::runEvictionStep);
    }
  }

  @Override
  public IndexStatistics getStatistics() {
    IndexEngine.Statistics stored = engine.getStatistics();
    return new IndexStatistics(
        cache.getActiveDirtyBytes() + (runningFlush == null ? 0 : runningFlush.dirtyBytes()),
        cache.getMemoryBytes(),
        stored.metadataBytes(),
        stored.diskBytes(),
        missCount,
        stored.blockReadCount(),
        flushCount,
        stored.flushedBytes(),
        stored.mergedBytes());
  }

  @Override
  public void close() {
    isClosed = true;
    lookupReads.close();
    writeReads.close();
    engine.close();
  }

  RowCache getCache() {
    return cache;
  }

  AccessBatch getBatch() {
    return batch;
  }

  ReadQueue getReadQueue(BucketIndex.ReadPurpose purpose) {
    return purpose == BucketIndex.ReadPurpose.LOOKUP ? lookupReads : writeReads;
  }

  void addSnapshotBytes(long byteCount) {
    memory.addSnapshotBytes(byteCount);
  }

  MemoryGate getScanGate() {
    return scanGate;
  }

  void countMiss() {
    missCount++;
  }

  void logCorruption(long groupId, Throwable cause) {
    LOG.error("Discarding the index of bucket {}: {}", GroupIds.format(groupId), cause.toString());
  }

  /** Runs {@code task} on the loop unless the index is closed by then. Thread-safe. */
  void executeOnLoop(Runnable task) {
    if (!isClosed) {
      loop.execute(skipIfClosed(task));
    }
  }

  void executeScan(SnapshotCursor.Purpose purpose, Runnable task) {
    Executor executor =
        switch (purpose) {
          case SCAN -> scanExecutor;
          case SNAPSHOT -> transferExecutor;
          case PEER_COPY -> peerCopyExecutor;
        };
    executor.execute(skipIfClosed(task));
  }

  /** Returns an empty partition, and deletes {@code oldPartition} with the next flush. */
  IndexEngine.Partition replacePartition(long groupId, IndexEngine.Partition oldPartition) {
    droppedPartitions.add(oldPartition);
    return engine.createPartition(groupId);
  }

  void requestFlush() {
    if (!isFlushRequested) {
      isFlushRequested = true;
      executeOnLoop(this::startFlushIfRequested);
    }
  }

  void requestFullMerge(IndexEngine.Partition partition) {
    engine.requestFullMerge(partition);
  }

  long countDirtyRows() {
    return buckets.values().stream().mapToLong(each -> each.getOwner().dirtyRows.getCount()).sum();
  }

  StagingArea createStagingArea(long groupId) {
    return engine.createStagingArea(groupId);
  }

  /** Loads the rows of a snapshot that {@code bucket} has installed, if they may fit. */
  void warmCache(CachedBucketIndex bucket) {
    if (cache.hasSpareCapacity() && bucket.getRowBytes() < memory.getCacheBytes()) {
      warmer.addBucket(bucket);
    } else {
      bucket.getOwner().finishLoading(false);
    }
  }

  private CachedBucketIndex getOrCreateBucket(long groupId) {
    return buckets.computeIfAbsent(
        groupId,
        _ ->
            new CachedBucketIndex(
                this,
                groupId,
                engine.createPartition(groupId),
                null,
                RecordOwner.Residency.RESIDENT));
  }

  private Runnable skipIfClosed(Runnable task) {
    return () -> {
      if (!isClosed) {
        task.run();
      }
    };
  }

  private void onDirtyBytesAdded() {
    if (runningFlush != null) {
      recordFlushProgress(runningFlush, flushProgress);
    }
    if (cache.getActiveDirtyBytes() >= memory.getWriteBufferBytes()
        || batch.getTotalPutBytes() - putBytesAtLastFlush >= memory.getMaxUnflushedPutBytes()) {
      requestFlush();
    }
  }

  private void startFlushIfRequested() {
    if (runningFlush != null || !isFlushRequested) {
      return;
    }
    batch.drain();
    isFlushRequested = false;
    List<CachedBucketIndex> changedBuckets = new ArrayList<>();
    ArrayDeque<Supplier<IndexEngine.Update>> pendingUpdates = new ArrayDeque<>();
    for (CachedBucketIndex bucket : buckets.values()) {
      Supplier<IndexEngine.Update> update = bucket.beginFlush();
      if (update != null) {
        changedBuckets.add(bucket);
        pendingUpdates.add(update);
      }
    }
    Flush flush =
        new Flush(
            changedBuckets,
            new ArrayList<>(),
            takeAll(droppedPartitions),
            takeAll(flushCallbacks),
            cache.getActiveDirtyBytes());
    cache.freezeGeneration();
    putBytesAtLastFlush = batch.getTotalPutBytes();
    runningFlush = flush;
    recordFlushProgress(flush, 0);
    executeOnLoop(() -> encodeStates(flush, pendingUpdates));
  }

  /** Takes several loop iterations, since 600 clients on 200 buckets are 120,000 sessions. */
  private void encodeStates(Flush flush, ArrayDeque<Supplier<IndexEngine.Update>> pendingUpdates) {
    for (int byteCount = 0; byteCount < STATE_BYTES_PER_ITERATION && !pendingUpdates.isEmpty(); ) {
      flush.updates().add(pendingUpdates.remove().get());
      byteCount += flush.updates().getLast().state().getLength();
    }
    if (pendingUpdates.isEmpty()) {
      submitCommit(flush);
    } else {
      executeOnLoop(() -> encodeStates(flush, pendingUpdates));
    }
  }

  private void submitCommit(Flush flush) {
    if (flush.updates().isEmpty() && flush.droppedPartitions().isEmpty()) {
      executeOnLoop(() -> endFlush(flush));
    } else {
      recordFlushProgress(flush, 0);
      submitStep(flush, engine.beginCommit(flush.updates(), flush.droppedPartitions()));
    }
  }

  private void submitStep(Flush flush, IndexEngine.Commit commit) {
    flushExecutor.execute(skipIfClosed(() -> runStep(flush, commit)));
  }

  private void runStep(Flush flush, IndexEngine.Commit commit) {
    try {
      if (commit.runStep(flushStepLength)) {
        executeOnLoop(() -> endFlush(flush));
        return;
      }
      double progress = commit.getProgress();
      executeOnLoop(
          () -> {
            recordFlushProgress(flush, progress);
            notifyIfNotFull();
          });
      submitStep(flush, commit);
    } catch (IOException e) {
      executeOnLoop(
          () -> {
            isFlushFailing = true;
            LOG.warn("An index flush failed and will be retried: {}", e.toString());
            loop.schedule(RETRY_DELAY_NANOS, skipIfClosed(() -> submitCommit(flush)));
          });
    }
  }

  /** Sets the backlog at which the flush stays ahead of the next write buffer. */
  private void recordFlushProgress(Flush flush, double progress) {
    flushProgress = progress;
    double fill =
        Math.max(
            (double) cache.getActiveDirtyBytes() / (double) memory.getWriteBufferBytes(),
            (double) (batch.getTotalPutBytes() - putBytesAtLastFlush)
                / (double) memory.getMaxUnflushedPutBytes());
    boolean isAwaited = isFlushFailing || !flush.callbacks().isEmpty() || !flushCallbacks.isEmpty();
    flushBacklog = isAwaited ? 1 : computeFlushBacklog(fill);
  }

  /** Returns the fill of the next write buffer at which writes wait for the running flush. */
  private double computeMaxFill() {
    return UNTHROTTLED_FILL + (1 - UNTHROTTLED_FILL) * flushProgress;
  }

  private double computeFlushBacklog(double fill) {
    return (fill / computeMaxFill() - TARGET_FILL_RATIO) / (MAX_FILL_RATIO - TARGET_FILL_RATIO);
  }

  private boolean isAwaitingMerges() {
    return batch.getTotalPutBytes() >= admittedPutBytes
        && Double.isFinite(engine.getAdmissionRatio());
  }

  /** Called on the merging thread. */
  private void onMergeStep(long stepLength) {
    double ratio = engine.getAdmissionRatio();
    if (Double.isFinite(ratio)) {
      executeOnLoop(
          () -> {
            admittedPutBytes = batch.getTotalPutBytes() + (long) (ratio * (double) stepLength);
            notifyIfNotFull();
          });
    }
  }

  private void endFlush(Flush flush) {
    for (int i = 0; i < flush.buckets().size(); i++) {
      flush.buckets().get(i).endFlush(flush.updates().get(i));
    }
    cache.getLog().markFrozenGenerationDurable();
    runningFlush = null;
    isFlushFailing = false;
    flushCount++;
    for (int i = 0; i < flush.buckets().size() && !isClosed; i++) {
      flush.buckets().get(i).notifyDurable(flush.updates().get(i));
    }
    flush.callbacks().forEach(callback -> skipIfClosed(callback).run());
    executeOnLoop(this::startFlushIfRequested);
    executeOnLoop(this::notifyIfNotFull);
  }

  private void notifyIfNotFull() {
    if (!isFull()) {
      takeAll(notFullCallbacks).forEach(callback -> skipIfClosed(callback).run());
    } else if (isAwaitingMerges() && !isBacklogPollScheduled) {
      isBacklogPollScheduled = true;
      engine.resumeMerges();
      loop.schedule(
          BACKLOG_POLL_NANOS,
          skipIfClosed(
              () -> {
                isBacklogPollScheduled = false;
                notifyIfNotFull();
              }));
    }
  }

  private void onEngineCorruption(IndexEngine.Partition partition, Throwable cause) {
    executeOnLoop(
        () -> {
          List<CachedBucketIndex> candidates;
          synchronized (buckets) {
            candidates = List.copyOf(buckets.values());
          }
          candidates.forEach(bucket -> bucket.reportCorruption(partition, cause));
        });
  }

  private static <T> List<T> takeAll(List<T> list) {
    List<T> elements = List.copyOf(list);
    list.clear();
    return elements;
  }
}
