package io.lodestar.server.bucket;

import static com.google.common.base.Preconditions.checkState;

import io.lodestar.core.change.ChangeBatch;
import io.lodestar.core.change.ChangeReader;
import io.lodestar.core.change.ChangeType;
import io.lodestar.core.schema.Schema;
import io.lodestar.storage.index.BucketIndex;
import io.lodestar.storage.index.RowBatch;
import io.lodestar.storage.index.engine.KeyRange;
import io.lodestar.storage.index.engine.StagingArea;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a replica's index in step with its log. The index is one more reader of the changelog: it
 * has its own offset, and when that is behind the log's end, an {@link IndexRecovery} fills the
 * gap.
 */
final class BucketRows {
  /** More damage than this is unlikely to be confined to a few blocks, so the index is replaced. */
  private static final int MAX_REPAIR_COUNT = 32;

  private static final double MAX_REPAIRED_FRACTION = 0.5;

  private static final long FLUSH_POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private final class Recovery implements IndexTarget {
    private boolean isInstalling;

    @Override
    public Changelog getChangelog() {
      return changelog;
    }

    @Override
    public boolean isActive() {
      return equals(recovery);
    }

    @Override
    public long getIndexedOffset() {
      return indexedOffset;
    }

    @Override
    public void applyChanges(ChangeBatch batch) {
      checkState(isActive(), "the recovery has ended");
      writeChanges(batch);
      updateReadiness();
    }

    @Override
    public void discardRows() {
      checkState(isActive(), "the recovery has ended");
      boolean hasFiles = index.getDiskBytes() > 0;
      clearIndex();
      indexedOffset = INCOMPLETE;
      if (hasFiles) {
        index.requestFlush();
      }
    }

    @Override
    public @Nullable LoadProgress getLoadProgress() {
      return loadProgress;
    }

    @Override
    public void loadRows(RowBatch rows, @Nullable LoadProgress progress) {
      checkState(isActive() && indexedOffset == INCOMPLETE, "no load is in progress");
      index.putAll(rows);
      index.markStateChanged();
      if (progress == null || progress.nextVersion() < progress.endOffset()) {
        loadProgress = progress;
      } else {
        loadProgress = null;
        indexedOffset = progress.endOffset();
        updateReadiness();
      }
    }

    @Override
    public StagingArea getStagingArea() {
      return index.getStagingArea();
    }

    @Override
    public void discardStagingArea() {
      index.discardStagingArea();
    }

    @Override
    public void installSnapshot(long minOffset, Runnable onDone) {
      Runnable onInstalled = beginInstallation(onDone);
      clearIndex();
      indexedOffset = minOffset;
      index.installSnapshot(onInstalled);
    }

    @Override
    public @Nullable KeyRange findDamagedRange() {
      return damagedRanges.isEmpty() ? null : damagedRanges.getFirst();
    }

    @Override
    public void repairRange(KeyRange range, Runnable onDone) {
      Runnable onInstalled = beginInstallation(onDone);
      index.repairRanges(
          () -> {
            if (isActive()) {
              damagedRanges.remove(range);
            }
            onInstalled.run();
          });
    }

    private Runnable beginInstallation(Runnable onDone) {
      checkState(isActive() && !isInstalling, "the recovery has ended or is installing ranges");
      isInstalling = true;
      return () -> {
        isInstalling = false;
        updateReadiness();
        onDone.run();
      };
    }
  }

  private final BucketContext context;
  private final BucketIndex index;
  private final Changelog changelog;
  private final Runnable readinessListener;
  private final List<KeyRange> damagedRanges = new ArrayList<>();
  private int repairCount;
  private long indexedOffset;

  /** While ready: the lowest count that the index has given, plus later inserts, minus deletes. */
  private long maxRowCount;

  private @Nullable LoadProgress loadProgress;
  private boolean ready;
  private boolean closed;
  private @Nullable Recovery recovery;

  /** The last recovery, from its end until its rows are flushed or a flush has failed. */
  private @Nullable Recovery unflushedRecovery;

  /** {@link #updateReadiness} must follow, once {@code changelog} has its state. */
  BucketRows(
      BucketContext context,
      BucketIndex index,
      StoredState stored,
      Changelog changelog,
      Runnable readinessListener) {
    this.context = context;
    this.index = index;
    index.setFollower(true);
    this.changelog = changelog;
    this.readinessListener = readinessListener;
    indexedOffset = stored.indexedOffset();
    loadProgress = stored.loadProgress();
    if (indexedOffset == IndexTarget.INCOMPLETE && loadProgress == null) {
      index.clear();
      indexedOffset = 0;
    }
  }

  BucketIndex getIndex() {
    return index;
  }

  long getIndexedOffset() {
    return indexedOffset;
  }

  @Nullable LoadProgress getLoadProgress() {
    return loadProgress;
  }

  /** Returns whether the index reflects exactly the applied changes. */
  boolean isReady() {
    return ready;
  }

  /** Returns an upper bound, which is exact if the index was empty when it became ready. */
  long getMaxRowCount() {
    checkState(ready, "the index is not ready");
    maxRowCount = Math.min(maxRowCount, index.estimateRowCount());
    return maxRowCount;
  }

  /** Returns whether the index is ready, or will be after a flush. */
  boolean isComplete() {
    return ready || (unflushedRecovery != null && recovery == null);
  }

  /** Takes the changes of an entry that the log state has just applied. */
  void apply(ChangeBatch batch) {
    if (ready) {
      writeChanges(batch);
      return;
    }
    if (indexedOffset >= batch.baseOffset()
        && indexedOffset < batch.getEndOffset()
        && recovery == null) {
      writeChanges(batch.slice(indexedOffset, Long.MAX_VALUE));
    }
    skipEntry();
  }

  /** Leaves the changes of the last entry that the index lacks to a recovery. */
  void skipEntry() {
    index.markStateChanged();
    updateReadiness();
  }

  /** Discards every row, after which they are recovered. */
  void clear() {
    clearIndex();
    indexedOffset = 0;
    recovery = null;
    updateReadiness();
  }

  /**
   * Ends the readiness until {@code range} is repaired. Returns false if all rows should be
   * replaced instead.
   */
  boolean tryRepairRange(KeyRange range) {
    if (range.subtractAll(damagedRanges).isEmpty()) {
      return true;
    }
    if (closed
        || indexedOffset == IndexTarget.INCOMPLETE
        || range.getFraction() > MAX_REPAIRED_FRACTION
        || ++repairCount > MAX_REPAIR_COUNT) {
      return false;
    }
    damagedRanges.add(range);
    updateReadiness();
    return true;
  }

  /** Deletes what an unfinished copy has left, if another source has completed the index. */
  void discardObsoleteStagingArea() {
    if (isComplete() && indexedOffset > 0) {
      index.discardStagingArea();
    }
  }

  boolean isClosed() {
    return closed;
  }

  /** Ends the readiness and any recovery permanently. */
  void close() {
    closed = true;
    recovery = null;
    unflushedRecovery = null;
    ready = false;
  }

  /** Compares the index with the log's end, and starts or ends a recovery. */
  void updateReadiness() {
    if (closed) {
      return;
    }
    long endOffset = changelog.getEndOffset();
    boolean isIntact = damagedRanges.isEmpty() && (recovery == null || !recovery.isInstalling);
    if (isIntact && indexedOffset >= endOffset) {
      if (recovery != null) {
        flushRecoveredRows(recovery);
      }
      recovery = null;
    } else if (recovery == null) {
      Recovery started = new Recovery();
      recovery = started;
      context
          .loop()
          .execute(
              () -> {
                if (started.isActive()) {
                  context.indexRecovery().startRecovery(started);
                }
              });
    }
    if (ready != (isIntact && indexedOffset == endOffset && unflushedRecovery == null)) {
      ready = !ready;
      maxRowCount = ready ? index.estimateRowCount() : 0;
      readinessListener.run();
    }
  }

  /**
   * The hot log may lack the recovered rows, so a restart before their flush would need history or
   * a peer again. A replica whose flushes fail serves nevertheless.
   */
  private void flushRecoveredRows(Recovery ended) {
    if (!context.index().isFlushFailing()) {
      unflushedRecovery = ended;
      pollFlushFailure(ended);
    }
    index.markStateChanged();
    context.index().flush(() -> endFlushWait(ended));
  }

  private void pollFlushFailure(Recovery ended) {
    if (context.index().isFlushFailing()) {
      endFlushWait(ended);
    } else if (ended.equals(unflushedRecovery)) {
      context.loop().schedule(FLUSH_POLL_INTERVAL_NANOS, () -> pollFlushFailure(ended));
    }
  }

  private void endFlushWait(Recovery ended) {
    if (ended.equals(unflushedRecovery)) {
      unflushedRecovery = null;
      updateReadiness();
    }
  }

  private void clearIndex() {
    index.clear();
    loadProgress = null;
    damagedRanges.clear();
    repairCount = 0;
  }

  private void writeChanges(ChangeBatch batch) {
    checkState(
        batch.baseOffset() == indexedOffset,
        "baseOffset=%s differs from indexedOffset=%s",
        batch.baseOffset(),
        indexedOffset);
    Schema schema = changelog.getTable().schema();
    byte[] array = batch.array();
    ChangeReader changes = new ChangeReader().wrap(batch);
    while (changes.next()) {
      long hash = schema.hashBucketKey(array, changes.getKeyOffset(), changes.getKeyLength());
      if (changes.getType() == ChangeType.DELETE) {
        maxRowCount--;
        index.delete(array, changes.getKeyOffset(), changes.getKeyLength(), hash);
      } else {
        maxRowCount += changes.getType() == ChangeType.INSERT ? 1 : 0;
        index.put(
            array,
            changes.getKeyOffset(),
            changes.getKeyLength(),
            hash,
            array,
            changes.getValueOffset(),
            changes.getValueLength(),
            changes.getOffset());
      }
    }
    index.markStateChanged();
    indexedOffset = batch.getEndOffset();
  }
}
