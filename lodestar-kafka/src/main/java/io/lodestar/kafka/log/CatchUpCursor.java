package io.lodestar.kafka.log;

import com.google.common.util.concurrent.Uninterruptibles;
import io.lodestar.client.stream.ChangeStream;
import io.lodestar.kafka.table.EpochOffset;
import java.time.Duration;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads changes that the cache lacks, from history or the hot log, a bounded amount ahead of its
 * fastest consumer. It may stop at any time: the next fetch that misses starts another. The topic's
 * lock guards it.
 */
final class CatchUpCursor {
  private static final Logger LOG = LoggerFactory.getLogger(CatchUpCursor.class);
  private static final long MAX_UNREAD_BYTES = 8 << 20;

  /** Decoding more changes of a removed partition than this costs more than a new cursor. */
  private static final long MAX_DISCARDED_CHANGE_COUNT = 100_000;

  /** While other cursors are queued, one stops this long after its first batch. */
  private static final long TIME_SLICE_NANOS = Duration.ofSeconds(1).toNanos();

  /** A cursor stops if it makes no progress for this long, and other cursors are queued. */
  private static final long STALL_TIMEOUT_NANOS = Duration.ofSeconds(15).toNanos();

  private static final long IDLE_TIMEOUT_NANOS = Duration.ofSeconds(30).toNanos();
  private static final long STARVATION_TIMEOUT_NANOS = Duration.ofSeconds(1).toNanos();
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(100);
  private static final Duration RETRY_DELAY = Duration.ofSeconds(1);

  private static final class Range {
    final PartitionLog partition;
    final EpochOffset end;
    long nextOffset;

    Range(PartitionLog partition, long nextOffset) {
      this.partition = partition;
      this.nextOffset = nextOffset;
      end = new EpochOffset(partition.tailOffset, partition.epoch);
    }
  }

  private final TopicLog log;
  private final Map<Integer, Range> ranges = new HashMap<>();

  /** The cache cannot evict these. */
  private final IdentityHashMap<EncodedBatch, PartitionLog> unreadBatches = new IdentityHashMap<>();

  /** When each consumer last got a batch of this cursor, or else first waited for one. */
  private final Map<TopicReader, Long> serviceNanos = new HashMap<>();

  private long unreadBytes;
  private long demandNanos = System.nanoTime();
  private boolean isStarted;

  CatchUpCursor(TopicLog log) {
    this.log = log;
  }

  /** Returns whether partitions can still be added. */
  boolean isQueued() {
    return !isStarted;
  }

  boolean isFull() {
    return unreadBytes >= MAX_UNREAD_BYTES;
  }

  /** Reads {@code partition} from {@code offset} up to the live tail. */
  void addPartition(PartitionLog partition, long offset) {
    removePartition(partition);
    ranges.put(partition.index, new Range(partition, offset));
    partition.cursors.add(this);
  }

  void removePartition(PartitionLog partition) {
    Range range = ranges.remove(partition.index);
    if (range == null) {
      return;
    }
    range.partition.cursors.remove(this);
    if (isStarted && range.end.offset() - range.nextOffset > MAX_DISCARDED_CHANGE_COUNT) {
      removeAllPartitions();
    }
  }

  boolean isAt(PartitionLog partition, long offset) {
    Range range = ranges.get(partition.index);
    return range != null && range.nextOffset == offset;
  }

  /**
   * Notes that {@code reader} waits for this cursor. Returns false if it starves instead, because
   * the cursor is full of batches of other partitions, which it does not read.
   */
  boolean registerDemand(TopicReader reader, long nowNanos) {
    demandNanos = nowNanos;
    long lastServiceNanos = serviceNanos.computeIfAbsent(reader, _ -> nowNanos);
    return !isFull() || nowNanos - lastServiceNanos < STARVATION_TIMEOUT_NANOS;
  }

  void markRead(EncodedBatch batch, TopicReader reader, long nowNanos) {
    demandNanos = nowNanos;
    serviceNanos.put(reader, nowNanos);
    boolean wasFull = isFull();
    releaseBatch(batch);
    if (wasFull && !isFull()) {
      log.notifyAll();
    }
  }

  /** Runs on a cursor thread. */
  void readRanges() {
    try {
      List<Integer> buckets;
      synchronized (log) {
        isStarted = true;
        buckets = isIdle() ? List.of() : List.copyOf(ranges.keySet());
      }
      if (!buckets.isEmpty()) {
        readUnexpiredRanges(log.getSource().findEarliestOffsets(buckets));
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    } catch (RuntimeException e) {
      LOG.warn("Cannot read earlier changes of topic '{}': {}", log.getName(), e.toString());
      Uninterruptibles.sleepUninterruptibly(RETRY_DELAY);
    } finally {
      synchronized (log) {
        removeAllPartitions();
        List.copyOf(unreadBatches.keySet()).forEach(this::releaseBatch);
        serviceNanos.clear();
      }
    }
  }

  private void readUnexpiredRanges(Map<Integer, Long> earliestOffsets) throws InterruptedException {
    Map<Integer, EpochOffset> starts = new HashMap<>();
    Map<Integer, EpochOffset> ends = new HashMap<>();
    synchronized (log) {
      for (Range range : List.copyOf(ranges.values())) {
        PartitionLog partition = range.partition;
        partition.earliestOffset = earliestOffsets.getOrDefault(partition.index, 0L);
        if (range.nextOffset < partition.earliestOffset) {
          ranges.remove(partition.index);
          partition.cursors.remove(this);
          partition.wakeWaiters();
        } else {
          starts.put(partition.index, new EpochOffset(range.nextOffset, range.end.epoch()));
          ends.put(partition.index, range.end);
        }
      }
    }
    if (!starts.isEmpty()) {
      try (ChangeStream stream = log.getSource().openRange(starts, ends)) {
        readStream(new StreamEncoder(stream, log, /* isLive= */ false));
      }
    }
  }

  private void readStream(StreamEncoder encoder) throws InterruptedException {
    long sliceEndNanos = System.nanoTime() + STALL_TIMEOUT_NANOS;
    boolean hasProgress = false;
    while (waitForSpace(sliceEndNanos)) {
      List<EncodedBatch> batches = encoder.readBatches(POLL_TIMEOUT);
      if (!hasProgress && !batches.isEmpty()) {
        hasProgress = true;
        sliceEndNanos = System.nanoTime() + TIME_SLICE_NANOS;
      }
      synchronized (log) {
        batches.forEach(this::publishBatch);
      }
    }
  }

  /** Returns false if the cursor should stop. */
  private boolean waitForSpace(long sliceEndNanos) throws InterruptedException {
    synchronized (log) {
      while (!ranges.isEmpty()
          && !isIdle()
          && !(System.nanoTime() - sliceEndNanos > 0 && log.resources.hasQueuedCursors())) {
        if (!isFull()) {
          return true;
        }
        TimeUnit.NANOSECONDS.timedWait(log, POLL_TIMEOUT.toNanos());
      }
      return false;
    }
  }

  private boolean isIdle() {
    return System.nanoTime() - demandNanos > IDLE_TIMEOUT_NANOS;
  }

  private void publishBatch(EncodedBatch batch) {
    Range range = ranges.get(batch.partition());
    if (range == null) {
      return;
    }
    PartitionLog partition = range.partition;
    range.nextOffset = batch.endOffset();
    if (partition.addBatch(batch)) {
      unreadBatches.put(batch, partition);
      unreadBytes += BatchCache.measureBatch(batch);
      log.batchCursors.put(batch, this);
    }
    // At a cached batch, the consumers of this cursor join those ahead of them.
    if (range.nextOffset == range.end.offset() || partition.findBatch(range.nextOffset) != null) {
      removePartition(partition);
    }
    partition.wakeWaiters();
  }

  private void releaseBatch(EncodedBatch batch) {
    PartitionLog partition = unreadBatches.remove(batch);
    if (partition != null) {
      unreadBytes -= BatchCache.measureBatch(batch);
      log.batchCursors.remove(batch);
      log.resources.cache.addBatch(partition, batch);
    }
  }

  private void removeAllPartitions() {
    for (Range range : ranges.values()) {
      range.partition.cursors.remove(this);
      range.partition.wakeWaiters();
    }
    ranges.clear();
  }
}
