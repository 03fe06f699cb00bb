package io.lodestar.storage.index;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.storage.index.engine.IndexEngine;
import io.lodestar.storage.index.engine.KeyRange;
import io.lodestar.storage.index.engine.MergingIterator;
import io.lodestar.storage.index.engine.RowIterator;
import io.lodestar.storage.index.engine.RowLayout;
import io.lodestar.storage.index.engine.SymbolTable;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Merges a bucket's dirty rows with its stored ones. A snapshot first copies the dirty rows, so
 * that a slow reader does not pin the write buffer. A scan of one bucket key is short, so it pins
 * them instead, and waits for the memory of its batch. At most one of its tasks is on the executor
 * at a time.
 */
final class SnapshotCursor implements IndexCursor {
  /** Selects the executor. */
  enum Purpose {
    SCAN,
    SNAPSHOT,
    PEER_COPY
  }

  private static final int COPY_SEGMENT_LENGTH = 1 << 20;

  /** A batch with the slack of its buffer, and the blocks of a few runs. */
  private static final int SCAN_MEMORY_BYTES = 2 << 20;

  /** A shorter copy is not worth the 32 KiB of a symbol table. */
  private static final int MIN_COMPRESSED_COPY_LENGTH = 1 << 20;

  private final CachedShardIndex shard;
  private final CachedBucketIndex bucket;
  private final IndexEngine.Partition partition;
  private final long invalidationCountAtStart;
  private final long minSortKey;
  private final long maxSortKey;
  private final byte[] prefix;
  private final Purpose purpose;

  /** If not null, the values are returned as these symbols encode them. */
  private final @Nullable SymbolTable symbols;

  /** Used by one task at a time. */
  private RowIterator rows;

  /** Whether the current row of {@link #rows} belongs to the next batch. */
  private boolean hasPendingRow;

  /** The tombstones that the current batch has skipped. */
  private long skippedRowCount;

  private long copiedBytes;
  private Runnable memoryRelease = () -> {};
  private boolean isTaskRunning;
  private boolean isClosed;
  private @Nullable Callback callback;
  private int targetLength;

  SnapshotCursor(
      CachedShardIndex shard,
      CachedBucketIndex bucket,
      long minSortKey,
      long maxSortKey,
      byte[] prefix,
      Purpose purpose) {
    this.purpose = purpose;
    this.shard = shard;
    this.bucket = bucket;
    this.minSortKey = minSortKey;
    this.maxSortKey = maxSortKey;
    this.prefix = prefix;
    partition = bucket.getPartition();
    invalidationCountAtStart = bucket.getInvalidationCount();
    boolean isLongCopy =
        purpose == Purpose.PEER_COPY
            && new KeyRange(minSortKey, maxSortKey).getFraction() * (double) partition.getRowBytes()
                >= MIN_COMPRESSED_COPY_LENGTH;
    symbols = isLongCopy ? partition.getMainSymbols() : null;
    rows = partition.openIterator(minSortKey, maxSortKey, symbols);
  }

  void start(List<DirtyRows.Snapshot> newestFirst) {
    RecordLog log = shard.getCache().getLog();
    long pinnedGeneration = log.pinDirtyGenerations();
    if (prefix.length == 0) {
      openRows(
          newestFirst,
          this::copyRows,
          () -> {
            log.unpinGeneration(pinnedGeneration);
            if (!isClosed) {
              shard.addSnapshotBytes(copiedBytes);
              memoryRelease = () -> shard.addSnapshotBytes(-copiedBytes);
            }
          });
      return;
    }
    memoryRelease =
        () -> {
          log.unpinGeneration(pinnedGeneration);
          shard.getScanGate().release(SCAN_MEMORY_BYTES);
        };
    isTaskRunning = true;
    shard
        .getScanGate()
        .submit(SCAN_MEMORY_BYTES, () -> openRows(newestFirst, dirtyRows -> dirtyRows, () -> {}));
  }

  private void openRows(
      List<DirtyRows.Snapshot> newestFirst,
      Function<DirtyRowIterator, RowIterator> prepareRows,
      Runnable onOpened) {
    runTask(
        () -> {
          List<RowIterator> sources = new ArrayList<>();
          newestFirst.forEach(
              each -> sources.add(prepareRows.apply(each.sortRows(minSortKey, maxSortKey))));
          sources.add(rows);
          rows = new MergingIterator(sources);
          return () -> {
            onOpened.run();
            if (callback != null && !isClosed) {
              startRead();
            }
          };
        });
  }

  @Override
  public void readBatch(int newTargetLength, Callback newCallback) {
    checkState(callback == null && !isClosed, "the cursor is closed or has a pending read");
    callback = newCallback;
    targetLength = newTargetLength;
    if (!isTaskRunning) {
      startRead();
    }
  }

  @Override
  public void close() {
    if (!isClosed) {
      isClosed = true;
      if (!isTaskRunning) {
        closeRows();
      }
    }
  }

  private void closeRows() {
    rows.close();
    memoryRelease.run();
  }

  /** Runs {@code task} on the executor, and the continuation that it returns on the loop. */
  private void runTask(Supplier<Runnable> task) {
    isTaskRunning = true;
    shard.executeScan(
        purpose,
        () -> {
          Runnable continuation = task.get();
          shard.executeOnLoop(
              () -> {
                isTaskRunning = false;
                if (isClosed) {
                  closeRows();
                }
                continuation.run();
              });
        });
  }

  private void startRead() {
    if (bucket.findFailure(invalidationCountAtStart) != null) {
      runTask(() -> () -> deliverBatch(new ByteWriter(0)));
      return;
    }
    runTask(
        () -> {
          // Most scans are short, but a cursor that has filled one batch will fill the next.
          ByteWriter output =
              hasPendingRow
                  ? new ByteWriter(Math.min(targetLength, 1 << 20) + 4096)
                  : new ByteWriter();
          try {
            fillBatch(output);
            return () -> deliverBatch(output);
          } catch (IOException e) {
            return () -> {
              bucket.reportCorruption(partition, e);
              deliverBatch(output);
            };
          }
        });
  }

  private void fillBatch(ByteWriter output) throws IOException {
    long lastSortKey = 0;
    while (hasPendingRow || rows.advance()) {
      hasPendingRow =
          output.getLength() > 0
              && output.getLength() >= targetLength
              && rows.getSortKey() != lastSortKey;
      if (hasPendingRow) {
        return;
      }
      if (rows.isTombstone()) {
        skippedRowCount++;
      } else if (hasPrefix()) {
        output.writeBytes(rows.getArray(), rows.getOffset(), rows.getLength());
        lastSortKey = rows.getSortKey();
      }
    }
  }

  private boolean hasPrefix() {
    int start = rows.getOffset() + RowLayout.HEADER_LENGTH;
    return RowLayout.getKeyLength(rows.getArray(), rows.getOffset()) >= prefix.length
        && Arrays.equals(rows.getArray(), start, start + prefix.length, prefix, 0, prefix.length);
  }

  private void deliverBatch(ByteWriter output) {
    if (isClosed) {
      return;
    }
    Callback receiver = requireNonNull(callback);
    callback = null;
    Throwable failure = bucket.findFailure(invalidationCountAtStart);
    if (failure == null) {
      if (purpose == Purpose.SCAN) {
        bucket.recordSkippedRows(skippedRowCount);
      }
      skippedRowCount = 0;
      receiver.onBatch(
          new RowBatch(output.getArray(), 0, output.getLength(), symbols), !hasPendingRow);
    } else {
      receiver.onFailure(failure);
    }
  }

  private RowIterator copyRows(DirtyRowIterator source) {
    ArrayDeque<ByteWriter> segments = new ArrayDeque<>();
    while (source.advance()) {
      if (segments.isEmpty()) {
        segments.add(new ByteWriter());
      } else if (segments.getLast().getLength() + source.getLength() > COPY_SEGMENT_LENGTH) {
        segments.add(new ByteWriter(COPY_SEGMENT_LENGTH));
      }
      if (symbols == null) {
        segments.getLast().writeBytes(source.getArray(), source.getOffset(), source.getLength());
      } else {
        symbols.encodeRow(source.getArray(), source.getOffset(), segments.getLast());
      }
      copiedBytes += source.getLength();
    }
    return new RowIterator() {
      private int nextOffset;

      @Override
      public boolean advance() {
        if (!segments.isEmpty() && nextOffset == segments.getFirst().getLength()) {
          segments.removeFirst();
          nextOffset = 0;
        }
        if (segments.isEmpty()) {
          return false;
        }
        setRow(segments.getFirst().getArray(), nextOffset);
        nextOffset += getLength();
        return true;
      }
    };
  }
}
