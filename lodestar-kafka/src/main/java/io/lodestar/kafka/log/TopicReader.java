package io.lodestar.kafka.log;

import static java.util.Objects.requireNonNull;

import io.lodestar.client.LodestarException;
import io.lodestar.kafka.table.EpochOffset;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One connection's reading of one topic. A fetch names only an offset, so this remembers from which
 * table and epoch the connection got its changes, and stops it if they are no longer the topic's.
 */
public final class TopicReader {
  /**
   * Clients report this error to the application. After {@code OFFSET_OUT_OF_RANGE} they would
   * continue elsewhere, silently.
   */
  public static final Errors INVALID_POSITION = Errors.POLICY_VIOLATION;

  private static final Logger LOG = LoggerFactory.getLogger(TopicReader.class);
  private static final long NO_OFFSET = Long.MIN_VALUE;

  /** The connection's state in one partition. */
  private static final class Progress {
    /** Null until the leader has been asked. */
    @Nullable PartitionLog partition;

    int epoch = EpochOffset.UNKNOWN_EPOCH;

    /** The end of the changes that the consumer has, or was last sent. */
    long sentEndOffset;

    long refusedOffset = NO_OFFSET;
    boolean hasLostChanges;
  }

  /** A query for the ends of partitions, which began after their {@code offsets} were requested. */
  private record EndQuery(
      Map<Integer, Long> offsets, CompletableFuture<Map<Integer, EpochOffset>> ends) {}

  private final String consumerName;
  private final Runnable waiter;
  private final Map<Integer, Progress> progressByPartition = new HashMap<>();
  private final TopicLog log;
  private @Nullable UUID tableUuid;
  private boolean isTableReplaced;
  private @Nullable EndQuery endQuery;
  private @Nullable CatchUpCursor lastCursor;
  private boolean isBlocked;

  /** {@code waiter} runs on any thread when another {@link #readBatches} may return more. */
  public TopicReader(TopicLog log, String consumerName, Runnable waiter) {
    this.log = log;
    this.consumerName = consumerName;
    this.waiter = waiter;
  }

  /** Returns this reader, or its successor if another log has the topic's name now. */
  public TopicReader continueWith(TopicLog currentLog) {
    if (currentLog.equals(log)) {
      return this;
    }
    close();
    progressByPartition.values().forEach(progress -> progress.partition = null);
    var successor = new TopicReader(currentLog, consumerName, waiter);
    successor.progressByPartition.putAll(progressByPartition);
    successor.tableUuid = tableUuid;
    if (tableUuid != null && !tableUuid.equals(currentLog.getSource().getInfo().uuid())) {
      successor.isTableReplaced = true;
      LOG.warn("Stopping {}: the table of topic '{}' was re-created", consumerName, log.getName());
    }
    return successor;
  }

  /**
   * Returns whether the last read waits for a cursor that is full of other partitions' batches. A
   * consumer omits the partitions of which it still buffers records, so it must fetch again soon.
   */
  public boolean isBlocked() {
    return isBlocked;
  }

  /** Adds the batches that are ready to {@code fetches}, and requests those that are not. */
  public void readBatches(List<PartitionFetch> fetches, ResponseBudget budget) {
    if (endQuery != null && endQuery.ends().isDone()) {
      applyEnds(endQuery);
      endQuery = null;
    }
    isBlocked = false;
    Map<Integer, Long> unverifiedOffsets = new HashMap<>();
    long nowNanos = System.nanoTime();
    synchronized (log) {
      for (PartitionFetch fetch : fetches) {
        if (isTableReplaced) {
          fetch.error = INVALID_POSITION;
        } else if (!log.hasPartition(fetch.index)) {
          fetch.error = Errors.UNKNOWN_TOPIC_OR_PARTITION;
        } else if (!readPartition(fetch, budget, nowNanos)) {
          unverifiedOffsets.put(fetch.index, fetch.offset);
        }
      }
    }
    if (endQuery == null && !unverifiedOffsets.isEmpty()) {
      endQuery =
          new EndQuery(
              unverifiedOffsets, log.getSource().findEndsAsync(unverifiedOffsets.keySet()));
      // After a failure the fetch waits for its timeout, which limits the rate of retries.
      endQuery.ends().thenRun(waiter);
    }
  }

  public void close() {
    synchronized (log) {
      for (Progress progress : progressByPartition.values()) {
        if (progress.partition != null) {
          progress.partition.waiters.remove(waiter);
        }
      }
    }
  }

  /** Returns false if the partition's leader must be asked first. */
  private boolean readPartition(PartitionFetch fetch, ResponseBudget budget, long nowNanos) {
    Progress progress = progressByPartition.computeIfAbsent(fetch.index, _ -> new Progress());
    if (progress.hasLostChanges || fetch.offset == progress.refusedOffset) {
      fetch.error = INVALID_POSITION;
      return true;
    }
    progress.refusedOffset = NO_OFFSET;
    PartitionLog partition = progress.partition;
    if (partition == null
        || partition.isClosed
        || partition.epoch != progress.epoch
        || fetch.offset > partition.endOffset) {
      return false;
    }
    partition.lastFetchNanos = nowNanos;
    fetch.endOffset = partition.endOffset;
    if (fetch.offset < partition.earliestOffset) {
      refuseOffset(progress, fetch.index, fetch.offset, "earliest", partition.earliestOffset);
      fetch.error = INVALID_POSITION;
    } else if (fetch.consumerEpoch >= 0 && fetch.consumerEpoch < partition.epoch) {
      // The consumer then compares its position with the new epoch's start.
      fetch.error = Errors.FENCED_LEADER_EPOCH;
    } else {
      addBatches(fetch, partition, budget, nowNanos);
      progress.sentEndOffset = fetch.getNextOffset();
    }
    return true;
  }

  private void addBatches(
      PartitionFetch fetch, PartitionLog partition, ResponseBudget budget, long nowNanos) {
    long offset = fetch.getNextOffset();
    for (; offset < partition.tailOffset; offset = fetch.getNextOffset()) {
      EncodedBatch batch = partition.findBatch(offset);
      if (batch == null) {
        requestCatchUp(partition, offset, nowNanos);
        break;
      }
      // Clients skip the records before their fetch offset, but not all skip other repetitions.
      if ((!fetch.batches.isEmpty() && batch.startOffset() != offset)
          || !budget.tryAddBatch(fetch, batch)) {
        return;
      }
      CatchUpCursor cursor = log.batchCursors.get(batch);
      if (cursor != null) {
        cursor.markRead(batch, this, nowNanos);
      }
    }
    partition.waiters.add(waiter);
  }

  private void requestCatchUp(PartitionLog partition, long offset, long nowNanos) {
    for (CatchUpCursor cursor : partition.cursors) {
      if (cursor.isAt(partition, offset)) {
        if (cursor.registerDemand(this, nowNanos)) {
          isBlocked |= cursor.isFull();
          return;
        }
        cursor.removePartition(partition);
        break;
      }
    }
    if (lastCursor == null || !lastCursor.isQueued()) {
      lastCursor = new CatchUpCursor(log);
      log.resources.submitCursor(lastCursor::readRanges);
    }
    lastCursor.addPartition(partition, offset);
  }

  private void applyEnds(EndQuery query) {
    if (query.ends().isCompletedExceptionally()) {
      LOG.warn(
          "Cannot find the ends of topic '{}': {}",
          log.getName(),
          query.ends().exceptionNow().getMessage());
      return;
    }
    try {
      query
          .ends()
          .resultNow()
          .forEach(
              (index, end) -> applyEnd(index, requireNonNull(query.offsets().get(index)), end));
    } catch (LodestarException e) {
      LOG.warn("Cannot compare the epochs of topic '{}': {}", log.getName(), e.getMessage());
    }
  }

  private void applyEnd(int index, long offset, EpochOffset end) {
    tableUuid = log.getSource().getInfo().uuid();
    Progress progress = requireNonNull(progressByPartition.get(index));
    if (progress.epoch != EpochOffset.UNKNOWN_EPOCH && progress.epoch < end.epoch()) {
      long commonEndOffset =
          log.getSource().findCommonEndOffset(index, progress.epoch, end.epoch());
      if (progress.sentEndOffset > commonEndOffset) {
        progress.hasLostChanges = true;
        LOG.warn(
            "Stopping {}: it read partition {} of topic '{}' up to offset {}, and the changes from"
                + " offset {} on were lost",
            consumerName,
            index,
            log.getName(),
            progress.sentEndOffset,
            commonEndOffset);
      }
    }
    progress.epoch = end.epoch();
    if (offset > end.offset()) {
      refuseOffset(progress, index, offset, "end", end.offset());
    }
    synchronized (log) {
      progress.partition = log.openPartition(index, end);
    }
  }

  private void refuseOffset(Progress progress, int index, long offset, String bound, long limit) {
    progress.refusedOffset = offset;
    LOG.warn(
        "Stopping {}: it fetches offset {} of partition {} of topic '{}', whose {} offset is {}",
        consumerName,
        offset,
        index,
        log.getName(),
        bound,
        limit);
  }
}
