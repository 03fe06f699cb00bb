package io.lodestar.storage.index.runs;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.storage.disk.AsyncReader;
import io.lodestar.storage.index.engine.CorruptIndexException;
import io.lodestar.storage.index.engine.IndexEngine;
import io.lodestar.storage.index.engine.RowLayout;
import io.lodestar.storage.index.engine.RowLookup;
import it.unimi.dsi.fastutil.booleans.BooleanConsumer;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/**
 * One lookup's walk through the runs of its bucket, newest first. Each run that may have the key
 * takes one read, and another one before that if its page of the block index is not in memory.
 */
final class RunSearch {
  private static final int MAX_IDLE_CAPACITY = 64 << 10;

  private record Workspace(BlockDecoder decoder, ByteWriter blocks, ByteWriter row) {}

  private static final ThreadLocal<Workspace> WORKSPACE =
      ThreadLocal.withInitial(
          () -> new Workspace(new BlockDecoder(), new ByteWriter(0), new ByteWriter(0)));

  private final RowLookup lookup;
  private final RunPartition partition;
  private final LongAdder readCount;
  private final long sortKey;
  private final long filterHash;
  private List<Run> runs;
  private int nextRunIndex;

  /** For the 64 runs of {@link #nextRunIndex}'s group, whether each may have the key. */
  private long candidateMask;

  /** The run that the search has retained. */
  private @Nullable Run run;

  private int pageNumber;

  // Both are null until the run's page of the block index is known.
  private @Nullable BlockPage page;
  private BlockPage.@Nullable Blocks blocks;

  private long readPosition;
  private int readLength;

  RunSearch(RowLookup lookup, LongAdder readCount) {
    checkState(
        lookup.getRow() == null, "the lookup of sortKey=%s already has a row", lookup.getSortKey());
    this.lookup = lookup;
    this.readCount = readCount;
    partition = (RunPartition) lookup.getPartition();
    runs = partition.getRuns();
    sortKey = lookup.getSortKey();
    filterHash = BloomFilter.hashSortKey(sortKey);
  }

  /** See {@link IndexEngine#readRow}. */
  void runBlocking() {
    ByteWriter buffer = WORKSPACE.get().blocks();
    try {
      while (lookup.getRow() == null && enterNextRun()) {
        Run current = requireNonNull(run);
        if (page == null) {
          boolean isLegacy = current.getDescriptor().isLegacy();
          readCount.add(isLegacy ? LegacyBlockIndex.READS_PER_PAGE : 1);
          findBlocks(current.getBlockIndex().loadPage(pageNumber));
        }
        readCount.increment();
        buffer.clear();
        buffer.reserve(readLength);
        current.getFile().read(readPosition, buffer.getArray(), readLength);
        searchBlocks(buffer.getArray());
      }
    } catch (CorruptIndexException e) {
      fail(e);
    }
    buffer.clearAndTrim(MAX_IDLE_CAPACITY);
  }

  /** See {@link IndexEngine#startRead}. */
  void start(AsyncReader reader, BooleanConsumer onEnd) {
    new AsyncSteps(reader, onEnd).searchNextRun();
  }

  private final class AsyncSteps implements AsyncReader.Callback {
    private final AsyncReader reader;
    private final BooleanConsumer onEnd;

    AsyncSteps(AsyncReader reader, BooleanConsumer onEnd) {
      this.reader = reader;
      this.onEnd = onEnd;
    }

    void searchNextRun() {
      if (lookup.getRow() != null || !enterNextRun()) {
        onEnd.accept(true);
      } else if (page != null) {
        addRead(readPosition, readLength);
      } else if (requireNonNull(run).getBlockIndex() instanceof PagedBlockIndex index) {
        addRead(index.getPagePosition(pageNumber), index.getPageLength(pageNumber));
      } else {
        onRefused();
      }
    }

    @Override
    public void onRead(byte[] data) {
      try {
        if (page == null) {
          var index = (PagedBlockIndex) requireNonNull(run).getBlockIndex();
          findBlocks(index.decodePage(pageNumber, data, 0));
          addRead(readPosition, readLength);
          return;
        }
        searchBlocks(data);
      } catch (CorruptIndexException e) {
        fail(e);
        onEnd.accept(true);
        return;
      }
      searchNextRun();
    }

    @Override
    public void onRefused() {
      leaveRun();
      onEnd.accept(false);
    }

    private void addRead(long position, int length) {
      if (reader.addRead(requireNonNull(run).getFile().getDiskFile(), position, length, this)) {
        readCount.increment();
      }
    }
  }

  /** Retains the next run that may have the key, or returns false if there is none. */
  private boolean enterNextRun() {
    while (nextRunIndex < runs.size()) {
      if (nextRunIndex > 0 && runs.get(nextRunIndex - 1).hidesOlderRuns(sortKey)) {
        return false;
      }
      if (nextRunIndex % Long.SIZE == 0) {
        probeFilters();
      }
      Run candidate = runs.get(nextRunIndex);
      if ((candidateMask >>> nextRunIndex++ & 1) == 0) {
        continue;
      }
      if (!candidate.tryRetain()) {
        // A merge has replaced the run, and its output is already in the partition.
        runs = partition.getRuns();
        nextRunIndex = 0;
        continue;
      }
      run = candidate;
      pageNumber = candidate.getBlockIndex().findPage(sortKey);
      BlockPage residentPage = candidate.getBlockIndex().getResidentPage(pageNumber);
      if (residentPage != null) {
        findBlocks(residentPage);
      }
      return true;
    }
    return false;
  }

  /** Without a branch on each probe, their cache misses overlap. */
  private void probeFilters() {
    long mask = 0;
    for (int i = nextRunIndex; i < Math.min(runs.size(), nextRunIndex + Long.SIZE); i++) {
      mask |= runs.get(i).probeFilter(sortKey, filterHash) << i;
    }
    candidateMask = mask;
  }

  private void findBlocks(BlockPage runPage) {
    page = runPage;
    blocks = runPage.findBlocks(sortKey, sortKey);
    readPosition = runPage.getBlockStart(blocks.first());
    readLength = Math.toIntExact(runPage.getBlockEnd(blocks.last()) - readPosition);
  }

  private void leaveRun() {
    requireNonNull(run).release();
    run = null;
    page = null;
    blocks = null;
  }

  /** Sets the lookup's row if the blocks in {@code data} have it, and leaves the run. */
  private void searchBlocks(byte[] data) throws CorruptIndexException {
    Workspace workspace = WORKSPACE.get();
    BlockDecoder decoder = workspace.decoder();
    Run current = requireNonNull(run);
    BlockPage runPage = requireNonNull(page);
    decoder.reset(current);
    for (int block = requireNonNull(blocks).first(); block <= blocks.last(); block++) {
      long start = runPage.getBlockStart(block);
      int length = (int) (runPage.getBlockEnd(block) - start);
      decoder.addBlock(current.getFile(), start, data, (int) (start - readPosition), length);
    }
    long bucketKeyPart = RowLayout.getBucketKeyPart(sortKey);
    while (decoder.advance() && decoder.getBucketKeyPart() <= bucketKeyPart) {
      if (decoder.getBucketKeyPart() == bucketKeyPart && decoder.hasKey(lookup.getKey())) {
        decoder.copyRow(/* outputSymbols= */ null, workspace.row());
        lookup.setRow(workspace.row().toByteArray());
        workspace.row().clearAndTrim(MAX_IDLE_CAPACITY);
        break;
      }
    }
    decoder.clear();
    leaveRun();
  }

  /** Damage to blocks affects only their keys, and damage to the block index may affect all. */
  private void fail(CorruptIndexException failure) {
    BlockIndex index = requireNonNull(run).getBlockIndex();
    lookup.setFailure(
        page == null
            ? failure
            : new CorruptIndexException(
                failure, index.getKeyRange(pageNumber, page, requireNonNull(blocks))));
    leaveRun();
  }
}
