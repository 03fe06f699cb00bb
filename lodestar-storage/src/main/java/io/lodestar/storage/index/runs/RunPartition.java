package io.lodestar.storage.index.runs;

import io.lodestar.storage.index.engine.CorruptIndexException;
import io.lodestar.storage.index.engine.IndexEngine;
import io.lodestar.storage.index.engine.MergingIterator;
import io.lodestar.storage.index.engine.RowIterator;
import io.lodestar.storage.index.engine.RowLayout;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/** The runs of one bucket. Readers use them without a lock. */
final class RunPartition implements IndexEngine.Partition {
  private static final int BLOCK_BUFFER_LENGTH = 20 << 10;
  private static final ThreadLocal<byte[]> BLOCK_BUFFER =
      ThreadLocal.withInitial(() -> new byte[BLOCK_BUFFER_LENGTH]);

  private final long groupId;
  private final LongAdder blockReadCount;

  /** Newest first. Replaced under the {@link RunCatalog}'s lock, before any old run is released. */
  private volatile List<Run> runs = List.of();

  /** Excludes the partition from merges. Confined to the merge executor. */
  boolean isCorrupt;

  RunPartition(long groupId, LongAdder blockReadCount) {
    this.groupId = groupId;
    this.blockReadCount = blockReadCount;
  }

  long getGroupId() {
    return groupId;
  }

  List<Run> getRuns() {
    return runs;
  }

  void setRuns(List<Run> newestFirst) {
    runs = List.copyOf(newestFirst);
  }

  @Override
  public long estimateRowCount() {
    return runs.stream().mapToLong(run -> run.getDescriptor().rowCount()).sum();
  }

  @Override
  public boolean mayContain(long sortKey, byte[] key, int keyOffset, int keyLength) {
    long filterHash = BloomFilter.hashSortKey(sortKey);
    List<Run> currentRuns = runs;
    boolean mayContain = false;
    // No early exit: without a branch on each probe, their cache misses overlap.
    for (int i = 0; i < currentRuns.size(); i++) {
      mayContain |= currentRuns.get(i).mayContain(filterHash);
    }
    return mayContain;
  }

  @Override
  public byte @Nullable [] readRow(long sortKey, byte[] key) throws CorruptIndexException {
    long filterHash = BloomFilter.hashSortKey(sortKey);
    for (Run run : runs) {
      if (!run.mayContain(filterHash)) {
        continue;
      }
      if (!run.tryRetain()) {
        // A merge has replaced the run, and its output is already in the list.
        return readRow(sortKey, key);
      }
      try {
        byte[] row = searchRun(run, sortKey, key);
        if (row != null) {
          return row;
        }
      } finally {
        run.release();
      }
    }
    return null;
  }

  @Override
  public RowIterator openIterator(long minSortKey, long maxSortKey) {
    while (true) {
      RowIterator iterator = tryOpenIterator(runs, minSortKey, maxSortKey);
      if (iterator != null) {
        return iterator;
      }
    }
  }

  /** Returns the merged rows of {@code newestFirst}, or null if one of the runs is deleted. */
  static @Nullable RowIterator tryOpenIterator(
      List<Run> newestFirst, long minSortKey, long maxSortKey) {
    List<RowIterator> sources = new ArrayList<>(newestFirst.size());
    for (Run run : newestFirst) {
      if (!run.tryRetain()) {
        sources.forEach(RowIterator::close);
        return null;
      }
      sources.add(new RunIterator(run, minSortKey, maxSortKey));
    }
    return new MergingIterator(sources);
  }

  private byte @Nullable [] searchRun(Run run, long sortKey, byte[] key)
      throws CorruptIndexException {
    int block = run.findBlock(sortKey);
    if (block == run.getBlockCount()) {
      return null;
    }
    int length = run.getBlockLength(block);
    int readLength = length + RunFile.CHECKSUM_LENGTH;
    byte[] buffer = readLength <= BLOCK_BUFFER_LENGTH ? BLOCK_BUFFER.get() : new byte[readLength];
    blockReadCount.increment();
    run.getFile().read(run.getBlockStart(block), buffer, readLength);
    run.getFile().verifySection(run.getBlockStart(block), buffer, 0, length);
    for (int offset = 0; offset < length; offset += RowLayout.getLength(buffer, offset)) {
      if (RowLayout.getSortKey(buffer, offset) == sortKey
          && RowLayout.hasKey(buffer, offset, key, 0, key.length)) {
        return Arrays.copyOfRange(buffer, offset, offset + RowLayout.getLength(buffer, offset));
      }
    }
    return null;
  }
}
