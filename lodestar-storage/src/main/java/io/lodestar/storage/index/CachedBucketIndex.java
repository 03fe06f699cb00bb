package io.lodestar.storage.index;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import io.lodestar.core.bytes.DeduplicatedBytes;
import io.lodestar.core.metadata.GroupIds;
import io.lodestar.storage.index.engine.CorruptIndexException;
import io.lodestar.storage.index.engine.IndexEngine;
import io.lodestar.storage.index.engine.KeyRange;
import io.lodestar.storage.index.engine.RowLayout;
import io.lodestar.storage.index.engine.RowLookup;
import io.lodestar.storage.index.engine.StagingArea;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One bucket's view of the shard's row cache, over its partition of the engine. */
final class CachedBucketIndex implements BucketIndex {
  private static final byte[] NO_BYTES = new byte[0];
  private static final int MAX_PRELOAD_COUNT = 64;

  /** The fixed cost of a flush and a merge, in rows that a scan skips in the same time. */
  private static final long MIN_SKIPPED_ROW_COUNT = 100_000;

  private static final ReadCallback IGNORING_CALLBACK =
      new ReadCallback() {
        @Override
        public void onRow(@Nullable IndexRow row) {}

        @Override
        public void onFailure(Throwable cause) {}
      };

  private final CachedShardIndex shard;
  private final RowCache cache;
  private final AccessBatch batch;
  private final long groupId;
  private final IndexRow scratchRow = new IndexRow();

  /** By sort key, the unfinished reads that have no callback yet. */
  private final Long2ObjectMap<Read> preloads = new Long2ObjectOpenHashMap<>(0);

  private @Nullable Listener listener;
  private IndexEngine.Partition partition;
  private @Nullable DeduplicatedBytes durableState;

  /** Identifies the cached rows. It changes with the partition. */
  private RecordOwner owner;

  private @Nullable PublishedRows publishedRows;

  /** The rows of the flush in progress. */
  private DirtyRows.@Nullable Snapshot flushingRows;

  private boolean isStateChanged;

  /** The tombstones that scans have skipped since the last request for a merge of all runs. */
  private long skippedRowCount;

  private boolean mergesAfterNextFlush;
  private boolean mergesAfterRunningFlush;

  /** A disk read that overlaps an increment may have missed a row that was evicted since. */
  private long flushCount;

  /** Why the index is unusable: it is corrupt or dropped. */
  private @Nullable Throwable failure;

  /** An increment voids the reads and cursors in progress. */
  private long invalidationCount;

  private @Nullable StagingArea stagingArea;

  /** The area that the next flush installs. */
  private @Nullable StagingArea sealedArea;

  /** Whether the area that is being installed replaces all rows. */
  private boolean isInstallingSnapshot;

  CachedBucketIndex(
      CachedShardIndex shard,
      long groupId,
      IndexEngine.Partition partition,
      @Nullable DeduplicatedBytes state,
      RecordOwner.Residency residency) {
    this.shard = shard;
    this.groupId = groupId;
    this.partition = partition;
    cache = shard.getCache();
    batch = shard.getBatch();
    owner = cache.registerOwner(residency);
    durableState = state;
  }

  RecordOwner getOwner() {
    return owner;
  }

  long getFlushCount() {
    return flushCount;
  }

  long getInvalidationCount() {
    return invalidationCount;
  }

  void setStagingArea(StagingArea recovered) {
    stagingArea = recovered;
  }

  /** Opens a snapshot of the engine's rows alone, some of which dirty rows supersede. */
  IndexCursor openStoredRows(long startSortKey) {
    SnapshotCursor cursor =
        new SnapshotCursor(
            shard, this, startSortKey, Long.MAX_VALUE, NO_BYTES, SnapshotCursor.Purpose.SNAPSHOT);
    cursor.start(List.of());
    return cursor;
  }

  IndexEngine.Partition getPartition() {
    return partition;
  }

  void open(Listener newListener) {
    checkState(
        listener == null, "the index of bucket %s is already open", GroupIds.format(groupId));
    listener = newListener;
    Throwable cause = failure;
    if (cause != null) {
      shard.executeOnLoop(
          () -> {
            if (cause.equals(failure)) {
              newListener.onCorruption(cause);
            }
          });
    }
  }

  @Override
  public byte @Nullable [] getDurableState() {
    return durableState == null ? null : durableState.toByteArray();
  }

  @Override
  public void put(
      byte[] key,
      int keyOffset,
      int keyLength,
      long bucketKeyHash,
      byte[] value,
      int valueOffset,
      int valueLength,
      long version) {
    checkArgument(version >= 0, "version=%s is negative", version);
    long sortKey = RowLayout.computeSortKey(key, keyOffset, keyLength, bucketKeyHash);
    addPut(sortKey, version, key, keyOffset, keyLength, value, valueOffset, valueLength);
  }

  @Override
  public long getDiskBytes() {
    return partition.getDiskBytes();
  }

  @Override
  public long getRowBytes() {
    return partition.getRowBytes();
  }

  @Override
  public long estimateRowCount() {
    batch.drain();
    return partition.estimateRowCount()
        + owner.dirtyRows.getCount()
        + (flushingRows == null ? 0 : flushingRows.count());
  }

  @Override
  public boolean isResident() {
    return owner.isResident();
  }

  @Override
  public void setFollower(boolean isFollower) {
    owner.isFollower = isFollower;
  }

  @Override
  public void delete(byte[] key, int keyOffset, int keyLength, long bucketKeyHash) {
    long sortKey = RowLayout.computeSortKey(key, keyOffset, keyLength, bucketKeyHash);
    addPut(sortKey, RowLayout.TOMBSTONE_VERSION, key, keyOffset, keyLength, NO_BYTES, 0, 0);
  }

  @Override
  public void putAll(RowBatch rows) {
    IndexRow row = new IndexRow();
    for (RowBatch plainRows = rows.decodeValues(); plainRows.readRow(row); ) {
      addPut(
          row.getSortKey(),
          row.getVersion(),
          row.getArray(),
          row.getKeyOffset(),
          row.getKeyLength(),
          row.getArray(),
          row.getValueOffset(),
          row.getValueLength());
    }
  }

  @Override
  public void prefetch(byte[] key, int keyOffset, int keyLength, long bucketKeyHash) {
    batch.addProbe(owner.id, RowLayout.computeSortKey(key, keyOffset, keyLength, bucketKeyHash));
  }

  @Override
  public void preload(byte[] key, long bucketKeyHash) {
    long sortKey = RowLayout.computeSortKey(key, 0, key.length, bucketKeyHash);
    if (owner.isResident()) {
      batch.addProbe(owner.id, sortKey);
    } else if (preloads.size() < MAX_PRELOAD_COUNT
        && !preloads.containsKey(sortKey)
        && probe(key, 0, key.length, bucketKeyHash, scratchRow) == ProbeResult.NEEDS_IO) {
      Read read = new Read(key, sortKey, shard.getReadQueue(ReadPurpose.LOOKUP), null);
      preloads.put(sortKey, read);
      read.submitToDisk();
    }
    scratchRow.clear();
  }

  @Override
  public ProbeResult probe(
      byte[] key, int keyOffset, int keyLength, long bucketKeyHash, IndexRow row) {
    long sortKey = RowLayout.computeSortKey(key, keyOffset, keyLength, bucketKeyHash);
    batch.drain();
    if (cache.findRow(owner.id, sortKey, key, keyOffset, keyLength, row)) {
      return row.isTombstone() ? ProbeResult.ABSENT : ProbeResult.FOUND;
    }
    return failure != null || (!owner.isResident() && partition.mayContain(sortKey))
        ? ProbeResult.NEEDS_IO
        : ProbeResult.ABSENT;
  }

  @Override
  public void read(
      byte[] key,
      int keyOffset,
      int keyLength,
      long bucketKeyHash,
      ReadPurpose purpose,
      ReadCallback callback) {
    long sortKey = RowLayout.computeSortKey(key, keyOffset, keyLength, bucketKeyHash);
    Read preload = preloads.get(sortKey);
    if (preload != null
        && Arrays.equals(
            preload.key, 0, preload.key.length, key, keyOffset, keyOffset + keyLength)) {
      preloads.remove(sortKey);
      preload.callback = callback;
      return;
    }
    Read read =
        new Read(
            Arrays.copyOfRange(key, keyOffset, keyOffset + keyLength),
            sortKey,
            shard.getReadQueue(purpose),
            callback);
    batch.drain();
    if (failure != null || owner.isResident() || read.findCachedRow()) {
      scratchRow.clear();
      read.queue.submitCompletion(read);
    } else {
      read.submitToDisk();
    }
  }

  @Override
  public IndexCursor openScan(
      byte[] prefix, int prefixOffset, int prefixLength, long bucketKeyHash, long startSortKey) {
    return openCursor(
        Math.max(startSortKey, RowLayout.getMinSortKey(bucketKeyHash)),
        RowLayout.getMaxSortKey(bucketKeyHash),
        Arrays.copyOfRange(prefix, prefixOffset, prefixOffset + prefixLength),
        SnapshotCursor.Purpose.SCAN);
  }

  @Override
  public IndexCursor openSnapshot(KeyRange range) {
    return openCursor(range.min(), range.max(), NO_BYTES, SnapshotCursor.Purpose.SNAPSHOT);
  }

  @Override
  public IndexCursor openPeerSnapshot(KeyRange range) {
    return openCursor(range.min(), range.max(), NO_BYTES, SnapshotCursor.Purpose.PEER_COPY);
  }

  @Override
  public StagingArea getStagingArea() {
    if (stagingArea == null) {
      stagingArea = shard.createStagingArea(groupId);
    }
    return stagingArea;
  }

  @Override
  public void discardStagingArea() {
    if (stagingArea != null) {
      stagingArea.discard();
      stagingArea = null;
    }
  }

  @Override
  public void installSnapshot(Runnable onDone) {
    List<KeyRange> missingRanges =
        KeyRange.ALL.subtractAll(
            getStagingArea().listRanges().stream().map(StagingArea.StagedRange::range).toList());
    checkState(missingRanges.isEmpty(), "the snapshot lacks %s", missingRanges);
    clear();
    // Otherwise the flush would take the empty cache for all rows.
    owner.residency = RecordOwner.Residency.PARTIAL;
    isInstallingSnapshot = true;
    repairRanges(onDone);
  }

  @Override
  public void repairRanges(Runnable onDone) {
    checkState(sealedArea == null, "groupId=%s is already installing ranges", groupId);
    checkState(!getStagingArea().listRanges().isEmpty(), "groupId=%s has no staged range", groupId);
    sealedArea = getStagingArea();
    sealedArea.seal();
    stagingArea = null;
    isStateChanged = true;
    shard.flush(onDone);
  }

  @Override
  public PublishedRows publishRows() {
    if (owner.hasUnpublishedPuts) {
      batch.drain();
      owner.hasUnpublishedPuts = false;
    }
    if (publishedRows == null) {
      publishedRows = new PublishedRows(cache, owner);
    }
    return publishedRows;
  }

  @Override
  public void markStateChanged() {
    isStateChanged = true;
  }

  @Override
  public void requestFlush() {
    isStateChanged = true;
    shard.requestFlush();
  }

  @Override
  public void clear() {
    discardRows(null);
  }

  /**
   * Drops the tombstones once scans have spent as much on them as a flush and a merge of all runs
   * cost, which at most doubles that work. See journal/tombstones.md.
   */
  void recordSkippedRows(long rowCount) {
    skippedRowCount += rowCount;
    if (skippedRowCount >= MIN_SKIPPED_ROW_COUNT
        && skippedRowCount >= estimateRowCount() + shard.countDirtyRows()) {
      skippedRowCount = 0;
      mergesAfterNextFlush = true;
      requestFlush();
    }
  }

  /** Freezes the changes since the last flush. Returns null if there are none. */
  @Nullable Supplier<IndexEngine.Update> beginFlush() {
    if (listener == null
        || failure != null
        || (owner.dirtyRows.getCount() == 0 && !isStateChanged)) {
      return null;
    }
    checkState(flushingRows == null, "groupId=%s is already being flushed", groupId);
    isStateChanged = false;
    mergesAfterRunningFlush = mergesAfterNextFlush;
    mergesAfterNextFlush = false;
    Supplier<byte[]> state = listener.captureState();
    DirtyRows.Snapshot rows = owner.dirtyRows.freeze(cache.getLog());
    flushingRows = rows;
    owner.dirtyRows = new DirtyRows(cache.getLog());
    StagingArea stagedRanges = sealedArea;
    sealedArea = null;
    IndexEngine.Partition flushedPartition = partition;
    var generation = cache.getLog().getActiveGeneration();
    var coverage = cache.getCoverage(owner);
    return () ->
        new IndexEngine.Update(
            flushedPartition,
            () -> rows.sortRows(Long.MIN_VALUE, Long.MAX_VALUE),
            rows.count(),
            rows.length(),
            new DeduplicatedBytes(state.get()),
            generation,
            coverage,
            stagedRanges);
  }

  /** Records that {@code update} is durable. Must precede the eviction of its rows. */
  void endFlush(IndexEngine.Update update) {
    if (update.partition().equals(partition)) {
      flushingRows = null;
      flushCount++;
      durableState = update.state();
      if (mergesAfterRunningFlush) {
        shard.requestFullMerge(partition);
      }
      if (isInstallingSnapshot && update.stagedRanges() != null) {
        isInstallingSnapshot = false;
        batch.drain();
        checkState(
            owner.dirtyRows.getCount() == 0, "groupId=%s had puts during an installation", groupId);
        // A preload may have cached the absence of a row that exists now.
        replaceOwner(RecordOwner.Residency.LOADING);
        invalidateReads();
        shard.warmCache(this);
      }
    }
  }

  void notifyDurable(IndexEngine.Update update) {
    if (listener != null && update.partition().equals(partition)) {
      listener.onStateDurable(update.state().toByteArray());
    }
  }

  /**
   * Has the listener repair the damage, or else discards the rows, unless {@code source} is already
   * discarded.
   */
  void reportCorruption(IndexEngine.Partition source, Throwable cause) {
    if (source.equals(partition) && failure == null) {
      invalidateReads();
      KeyRange range = cause instanceof CorruptIndexException damage ? damage.getRange() : null;
      if (range != null && listener != null && listener.tryRepairRange(range, cause)) {
        return;
      }
      shard.logCorruption(groupId, cause);
      discardRows(cause);
      shard.requestFlush();
      if (listener != null) {
        listener.onCorruption(cause);
      }
    }
  }

  void drop() {
    discardStagingArea();
    discardRows(new IllegalStateException("bucket " + GroupIds.format(groupId) + " was dropped"));
    cache.unregisterOwner(owner);
    listener = null;
  }

  /** Returns why the results of a read are void, or null if they are valid. */
  @Nullable Throwable findFailure(long invalidationCountAtStart) {
    if (failure != null || invalidationCountAtStart == invalidationCount) {
      return failure;
    }
    return new IllegalStateException(
        "the index of bucket " + GroupIds.format(groupId) + " was cleared or is damaged");
  }

  /** Abandons the cached rows. */
  private void replaceOwner(RecordOwner.Residency residency) {
    boolean isFollower = owner.isFollower;
    cache.unregisterOwner(owner);
    owner = cache.registerOwner(residency);
    owner.isFollower = isFollower;
    publishedRows = null;
  }

  private void invalidateReads() {
    invalidationCount++;
    preloads.clear();
  }

  private void discardRows(@Nullable Throwable newFailure) {
    batch.drain();
    replaceOwner(RecordOwner.Residency.RESIDENT);
    partition = shard.replacePartition(groupId, partition);
    invalidateReads();
    if (sealedArea != null) {
      sealedArea.discard();
      sealedArea = null;
    }
    isInstallingSnapshot = false;
    flushingRows = null;
    durableState = null;
    failure = newFailure;
  }

  private void addPut(
      long sortKey,
      long version,
      byte[] key,
      int keyOffset,
      int keyLength,
      byte[] value,
      int valueOffset,
      int valueLength) {
    checkArgument(
        keyLength <= MAX_KEY_LENGTH, "keyLength=%s exceeds %s", keyLength, MAX_KEY_LENGTH);
    if (failure == null) {
      batch.addPut(
          owner, sortKey, version, key, keyOffset, keyLength, value, valueOffset, valueLength);
    }
  }

  private IndexCursor openCursor(
      long minSortKey, long maxSortKey, byte[] prefix, SnapshotCursor.Purpose purpose) {
    batch.drain();
    List<DirtyRows.Snapshot> newestFirst = new ArrayList<>();
    newestFirst.add(owner.dirtyRows.freeze(cache.getLog()));
    if (flushingRows != null) {
      newestFirst.add(flushingRows);
    }
    SnapshotCursor cursor =
        new SnapshotCursor(shard, this, minSortKey, maxSortKey, prefix, purpose);
    cursor.start(newestFirst);
    return cursor;
  }

  /** A lookup that the cache could not answer. */
  private final class Read implements ReadQueue.Request {
    private static final long NOT_READ = -1;

    private final IndexEngine.Partition source = partition;
    private final long invalidationCountAtStart = invalidationCount;
    private final byte[] key;
    private final long sortKey;
    private final ReadQueue queue;

    /** Null during a preload. */
    private volatile @Nullable ReadCallback callback;

    /** Set before the read would start, on the thread that then schedules {@link #complete}. */
    private boolean skipped;

    private long flushCountAtStart = NOT_READ;
    private RowLookup lookup;

    Read(byte[] key, long sortKey, ReadQueue queue, @Nullable ReadCallback callback) {
      this.queue = queue;
      this.key = key;
      this.sortKey = sortKey;
      this.callback = callback;
      lookup = new RowLookup(source, sortKey, key);
    }

    boolean findCachedRow() {
      return cache.findRow(owner.id, sortKey, key, 0, key.length, scratchRow);
    }

    void submitToDisk() {
      flushCountAtStart = flushCount;
      shard.countMiss();
      queue.submitRead(this);
    }

    @Override
    public RowLookup getLookup() {
      return lookup;
    }

    @Override
    public boolean isLowPriority() {
      ReadCallback receiver = callback;
      return receiver != null && receiver.isLowPriority();
    }

    @Override
    public boolean skipIfExpired() {
      ReadCallback receiver = callback;
      skipped = receiver != null && receiver.isExpired();
      return skipped;
    }

    @Override
    public void complete() {
      IOException error = lookup.getFailure();
      if (error != null && findFailure(invalidationCountAtStart) == null) {
        reportCorruption(source, error);
      }
      ReadCallback receiver = callback;
      if (receiver == null) {
        preloads.remove(sortKey, this);
        receiver = IGNORING_CALLBACK;
      }
      if (skipped) {
        receiver.onExpired();
        return;
      }
      Throwable cause = findFailure(invalidationCountAtStart);
      if (cause != null) {
        receiver.onFailure(cause);
        return;
      }
      batch.drain();
      if (!findCachedRow()) {
        if (owner.isResident()) {
          receiver.onRow(null);
          return;
        }
        if (flushCountAtStart != flushCount) {
          // The outcome is outdated, and an engine that finds no row would leave it in place.
          lookup = new RowLookup(source, sortKey, key);
          submitToDisk();
          return;
        }
        byte[] row = Objects.requireNonNullElseGet(lookup.getRow(), this::createTombstone);
        cache.evictIfNeeded();
        cache.putCleanRowIfAbsent(
            owner, row, 0, queue.equals(shard.getReadQueue(ReadPurpose.WRITE)));
        scratchRow.wrap(row, 0);
      }
      receiver.onRow(scratchRow.isTombstone() ? null : scratchRow);
      scratchRow.clear();
    }

    private byte[] createTombstone() {
      byte[] row = new byte[RowLayout.HEADER_LENGTH + key.length];
      RowLayout.writeHeader(row, 0, sortKey, RowLayout.TOMBSTONE_VERSION, key.length, 0);
      System.arraycopy(key, 0, row, RowLayout.HEADER_LENGTH, key.length);
      return row;
    }
  }
}
