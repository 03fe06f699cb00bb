package io.lodestar.server.bucket;

import io.lodestar.core.bytes.ByteReader;
import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.change.ChangeBatch;
import io.lodestar.raft.Snapshot;
import io.lodestar.server.bucket.log.Entries;
import io.lodestar.server.bucket.log.LogPosition;
import io.lodestar.server.replication.Replica;
import it.unimi.dsi.fastutil.longs.Long2LongLinkedOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/** Reads a replica's applied changes back from its log, and decides where that log may be cut. */
final class HotLog {
  private static final int SEARCH_READ_BYTES = 256 << 10;

  /** A whole log that is shorter costs a new replica less than a rebuild of its index. */
  private static final int MIN_OMITTED_BYTES = 256 << 10;

  private static final int MAX_RESUME_INDEX_COUNT = 4;

  /** A slot of the WAL's ring of entries, which is about two thirds full. */
  private static final int MEMORY_BYTES_PER_ENTRY = 38;

  /** A sample, and its part of the stored state. */
  private static final int MEMORY_BYTES_PER_SAMPLE = 96;

  private final int bucket;
  private final Replica replica;
  private final LogState state;
  private final HotLogIndex index;

  /** For the end offsets of the last reads, the next entry's index. Eldest first. */
  private final Long2LongLinkedOpenHashMap resumeIndexes = new Long2LongLinkedOpenHashMap(0);

  private long tieredOffset;
  private boolean closed;

  HotLog(int bucket, Replica replica, LogState state, HotLogIndex index) {
    this.bucket = bucket;
    this.replica = replica;
    this.state = state;
    this.index = index;
    tieredOffset = index.getStart().endOffset();
  }

  HotLogIndex getIndex() {
    return index;
  }

  long estimateIndexBytes() {
    return MEMORY_BYTES_PER_ENTRY * (replica.getLastIndex() - replica.getLogStartIndex())
        + (long) MEMORY_BYTES_PER_SAMPLE * index.getSampleCount();
  }

  long getStartOffset() {
    return index.getStart().endOffset();
  }

  long getTieredOffset() {
    return Math.max(tieredOffset, getStartOffset());
  }

  void advanceTieredOffset(long offset) {
    tieredOffset = Math.max(tieredOffset, offset);
  }

  long estimateBytesFrom(long offset) {
    return index.estimateBytesAfter(LogPosition::endOffset, offset, state.getPosition());
  }

  long estimateBytesAfter(long timestampMicros) {
    return index.estimateBytesAfter(
        LogPosition::timestampMicros, timestampMicros, state.getPosition());
  }

  /** See {@link Changelog#readChanges}. */
  void readChanges(long fromOffset, int maxBytes, Consumer<List<ChangeBatch>> callback) {
    LogPosition end = state.getPosition();
    if (closed || fromOffset < getStartOffset() || fromOffset >= end.endOffset()) {
      callback.accept(List.of());
      return;
    }
    // A reader that reaches the end continues from there, and tiering lets the log be cut there.
    if (estimateBytesFrom(fromOffset) <= maxBytes) {
      index.add(end);
    }
    // From the preceding sample, a small read would mostly repeat the one before it.
    long sampleIndex = index.findFloor(LogPosition::endOffset, fromOffset).index() + 1;
    readEntries(
        Math.max(sampleIndex, resumeIndexes.remove(fromOffset)),
        end.index(),
        fromOffset,
        maxBytes,
        callback);
  }

  /** See {@link Changelog#findOffset}. */
  void findOffset(long timestampMicros, LongConsumer callback) {
    LogPosition floor = index.findFloor(LogPosition::timestampMicros, timestampMicros - 1);
    if (floor.timestampMicros() >= timestampMicros && floor.endOffset() > 0) {
      callback.accept(Changelog.BELOW_HOT_LOG);
    } else {
      searchFrom(floor.endOffset(), timestampMicros, callback);
    }
  }

  /** Returns a logged timestamp that is at most {@code maxMicros} and near the last such one. */
  CompletableFuture<Long> findFloorTimestamp(
      long maxMicros, LongFunction<CompletableFuture<Long>> historySearch) {
    long floorMicros = index.findFloor(LogPosition::timestampMicros, maxMicros).timestampMicros();
    return floorMicros <= maxMicros
        ? CompletableFuture.completedFuture(floorMicros)
        : historySearch.apply(maxMicros);
  }

  /** Returns the last position at or before {@code maxIndex} below which every change is tiered. */
  LogPosition findCutPosition(long maxIndex) {
    LogPosition end = state.getPosition();
    if (end.index() <= maxIndex && end.endOffset() <= tieredOffset) {
      return end;
    }
    return index.findFloor(
        LogPosition::index,
        Math.min(maxIndex, index.findFloor(LogPosition::endOffset, tieredOffset).index()));
  }

  /**
   * Discards the log up to {@code position}, and stores in its place what a replica needs to start
   * there.
   */
  void cut(LogPosition position) {
    if (position.index() > replica.getLogStartIndex()
        && replica.compactLog(position.index(), encodeStart(position))) {
      index.setStart(position);
    }
  }

  /**
   * Returns the start for a new replica's log, which omits the tiered changes up to {@code
   * maxIndex}, or null if it should equal this log's.
   */
  @Nullable Snapshot createSnapshot(long maxIndex) {
    LogPosition position = findCutPosition(maxIndex);
    if (position.index() <= replica.getLogStartIndex()
        || (replica.getLogStartIndex() == 0 && position.byteCount() < MIN_OMITTED_BYTES)) {
      return null;
    }
    return new Snapshot(position.index(), encodeStart(position));
  }

  /**
   * Follows a restart, because the log may have been cut after the flush that stored the samples.
   */
  void adoptLogStart() {
    Snapshot logStart = replica.getLogStart();
    if (logStart.index() > 0) {
      LogPosition start = LogState.readPosition(new ByteReader(logStart.payload()));
      if (start.index() > index.getStart().index()) {
        index.setStart(start);
      }
    }
  }

  void close() {
    closed = true;
  }

  private byte[] encodeStart(LogPosition position) {
    var output = new ByteWriter();
    state.write(position, output);
    return output.toByteArray();
  }

  private void readEntries(
      long fromIndex,
      long toIndex,
      long fromOffset,
      int maxBytes,
      Consumer<List<ChangeBatch>> callback) {
    replica.readEntries(
        fromIndex,
        toIndex,
        maxBytes,
        entries -> {
          if (entries == null || closed) {
            // The log was cut meanwhile, perhaps still at or below fromOffset.
            readChanges(
                index.getStart().index() >= fromIndex ? fromOffset : -1, maxBytes, callback);
            return;
          }
          List<ChangeBatch> batches = new ArrayList<>(entries.commands().size());
          for (Replica.Command command : entries.commands()) {
            ChangeBatch batch = Entries.getChanges(bucket, command.payload());
            if (batch.changeCount() > 0 && batch.getEndOffset() > fromOffset) {
              batches.add(batch.slice(fromOffset, Long.MAX_VALUE));
            }
          }
          if (batches.isEmpty()) {
            readEntries(entries.nextIndex(), toIndex, fromOffset, maxBytes, callback);
          } else {
            resumeIndexes.put(batches.getLast().getEndOffset(), entries.nextIndex());
            if (resumeIndexes.size() > MAX_RESUME_INDEX_COUNT) {
              resumeIndexes.removeFirstLong();
            }
            callback.accept(batches);
          }
        });
  }

  private void searchFrom(long offset, long timestampMicros, LongConsumer callback) {
    if (offset == state.getPosition().endOffset()) {
      callback.accept(offset);
      return;
    }
    readChanges(
        offset,
        SEARCH_READ_BYTES,
        batches -> {
          if (batches.isEmpty()) {
            // A closed replica also returns no batches, and its changes may not be tiered yet.
            callback.accept(
                offset < getStartOffset() ? Changelog.BELOW_HOT_LOG : Changelog.NOT_LEADER);
            return;
          }
          for (ChangeBatch batch : batches) {
            if (batch.timestampMicros() >= timestampMicros) {
              callback.accept(batch.baseOffset());
              return;
            }
          }
          searchFrom(batches.getLast().getEndOffset(), timestampMicros, callback);
        });
  }
}
