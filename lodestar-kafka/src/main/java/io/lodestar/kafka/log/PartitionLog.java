package io.lodestar.kafka.log;

import io.lodestar.kafka.table.EpochOffset;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListMap;
import org.jspecify.annotations.Nullable;

/**
 * The cached batches of one partition that consumers follow. Its topic's lock guards it, except for
 * {@link #removeBatch}.
 */
final class PartitionLog {
  final int index;

  /** The cursors that read this partition. */
  final List<CatchUpCursor> cursors = new ArrayList<>();

  /** The consumers to wake at the next batch. */
  final Set<Runnable> waiters = new HashSet<>();

  /** The next offset of the live tail. */
  long tailOffset;

  /** The greatest end that the leader has reported, or that the tail has reached. */
  long endOffset;

  /** It is 0 until a cursor has asked for it. */
  long earliestOffset;

  int epoch;
  long lastFetchNanos = System.nanoTime();
  boolean isClosed;

  /** By start offset. Batches may overlap, but none contains another. */
  private final ConcurrentSkipListMap<Long, EncodedBatch> batches = new ConcurrentSkipListMap<>();

  PartitionLog(int index, EpochOffset end) {
    this.index = index;
    tailOffset = end.offset();
    endOffset = end.offset();
    epoch = end.epoch();
  }

  /** Returns the batch that has the most changes from {@code offset} on. */
  @Nullable EncodedBatch findBatch(long offset) {
    Map.Entry<Long, EncodedBatch> entry = batches.floorEntry(offset);
    return entry != null && entry.getValue().endOffset() > offset ? entry.getValue() : null;
  }

  /**
   * Returns false, and adds nothing, if a cached batch already has all changes of {@code batch}.
   */
  boolean addBatch(EncodedBatch batch) {
    EncodedBatch overlapping = findBatch(batch.startOffset());
    if (overlapping != null && overlapping.endOffset() >= batch.endOffset()) {
      return false;
    }
    batches
        .subMap(batch.startOffset(), batch.endOffset())
        .values()
        .removeIf(other -> other.endOffset() <= batch.endOffset());
    batches.put(batch.startOffset(), batch);
    return true;
  }

  void appendLiveBatch(EncodedBatch batch) {
    batches.put(batch.startOffset(), batch);
    tailOffset = batch.endOffset();
    endOffset = Math.max(endOffset, tailOffset);
    epoch = batch.epoch();
  }

  void removeBatch(EncodedBatch batch) {
    batches.remove(batch.startOffset(), batch);
  }

  void wakeWaiters() {
    waiters.forEach(Runnable::run);
    waiters.clear();
  }

  void close() {
    isClosed = true;
    batches.clear();
    List.copyOf(cursors).forEach(cursor -> cursor.removePartition(this));
    wakeWaiters();
  }
}
