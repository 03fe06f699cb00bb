package io.lodestar.storage.index.runs;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import io.lodestar.storage.disk.AsyncReader;
import io.lodestar.storage.disk.Disk;
import io.lodestar.storage.disk.FileRead;
import io.lodestar.storage.disk.PendingCalls;
import io.lodestar.storage.index.engine.CorruptIndexException;
import io.lodestar.storage.index.engine.IndexEngine;
import io.lodestar.storage.index.engine.KeyRange;
import io.lodestar.storage.index.engine.RowLayout;
import io.lodestar.storage.index.engine.RowLookup;
import it.unimi.dsi.fastutil.booleans.BooleanConsumer;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One lookup's walk through the runs of its bucket, newest first, one block read at a time. */
final class RunSearch {
  private static final int BUFFER_LENGTH = 17 << 10;

  private static final byte[] NO_BUFFER = new byte[0];

  /** Block buffers, in as many sets as batches were ever searched at once. */
  private static final Deque<List<byte[]>> IDLE_BUFFERS = new ConcurrentLinkedDeque<>();

  private final int index;
  private final RowLookup lookup;
  private final RunPartition partition;
  private final long filterHash;
  private final byte[] sharedBuffer;
  private List<Run> runs;
  private int runIndex;

  /** Not null while the search has retained the current run. */
  private @Nullable BlockPage page;

  private int pageNumber;
  private int block;
  private int lastBlock;
  private long blockStart;
  private int blockLength;
  private int readCount;
  private byte[] buffer;
  private boolean mayBlock = true;
  private boolean needsBlockingRead;

  private RunSearch(int index, RowLookup lookup, byte[] sharedBuffer) {
    checkState(
        lookup.getRow() == null, "the lookup of sortKey=%s already has a row", lookup.getSortKey());
    this.index = index;
    this.lookup = lookup;
    this.sharedBuffer = sharedBuffer;
    buffer = sharedBuffer;
    partition = (RunPartition) lookup.getPartition();
    runs = partition.getRuns();
    filterHash = BloomFilter.hashSortKey(lookup.getSortKey());
  }

  /** Completes {@code lookups}, overlapping their reads, and returns the number of reads. */
  static int searchAll(
      Disk disk, PendingCalls calls, List<RowLookup> lookups, Consumer<IntList> onOutcomes) {
    List<byte[]> buffers = Objects.requireNonNullElseGet(IDLE_BUFFERS.pollFirst(), ArrayList::new);
    List<RunSearch> searches = new ArrayList<>(lookups.size());
    for (int i = 0; i < lookups.size(); i++) {
      if (i == buffers.size()) {
        buffers.add(new byte[BUFFER_LENGTH]);
      }
      searches.add(new RunSearch(i, lookups.get(i), buffers.get(i)));
    }
    List<RunSearch> allSearches = List.copyOf(searches);
    while (!searches.isEmpty()) {
      IntList decidedIndexes = new IntArrayList(searches.size());
      List<RunSearch> reading = new ArrayList<>(searches.size());
      List<FileRead> reads = new ArrayList<>(searches.size());
      for (RunSearch search : searches) {
        FileRead read = search.planRead();
        if (read != null) {
          reading.add(search);
          reads.add(read);
        } else {
          decidedIndexes.add(search.index);
        }
      }
      try (var _ = calls.beginCall()) {
        disk.readAll(reads);
      }

      searches.clear();
      for (int i = 0; i < reads.size(); i++) {
        RunSearch search = reading.get(i);
        if (search.finishRead(reads.get(i).getFailure())) {
          decidedIndexes.add(search.index);
        } else {
          searches.add(search);
        }
      }
      // These do not wait for the further reads that a false positive costs another lookup.
      if (!decidedIndexes.isEmpty()) {
        onOutcomes.accept(decidedIndexes);
      }
    }
    IDLE_BUFFERS.addFirst(buffers);
    int readCount = 0;
    for (RunSearch search : allSearches) {
      readCount += search.readCount;
    }
    return readCount;
  }

  /** See {@link IndexEngine#startRead}. */
  static void startSearch(
      RowLookup lookup, AsyncReader reader, LongAdder readCount, BooleanConsumer onEnd) {
    var search = new RunSearch(0, lookup, NO_BUFFER);
    search.mayBlock = false;
    search.readNextBlock(reader, readCount, onEnd);
  }

  private void readNextBlock(AsyncReader reader, LongAdder totalReadCount, BooleanConsumer onEnd) {
    if (!findNextBlock()) {
      onEnd.accept(!needsBlockingRead);
      return;
    }
    totalReadCount.increment();
    reader.addRead(
        runs.get(runIndex).getFile().getDiskFile(),
        blockStart,
        blockLength + RunFile.CHECKSUM_LENGTH,
        new AsyncReader.Callback() {
          @Override
          public void onRead(byte[] data) {
            buffer = data;
            if (finishRead(null)) {
              onEnd.accept(true);
            } else {
              readNextBlock(reader, totalReadCount, onEnd);
            }
          }

          @Override
          public void onRefused() {
            leaveRun();
            onEnd.accept(false);
          }
        });
  }

  /** Returns false if the lookup is decided, or {@link #needsBlockingRead}. */
  private boolean findNextBlock() {
    try {
      if (page == null && !enterNextRun()) {
        return false;
      }
    } catch (CorruptIndexException e) {
      lookup.setFailure(e);
      leaveRun();
      return false;
    }
    blockStart = requireNonNull(page).getBlockStart(block);
    blockLength = (int) (page.getBlockEnd(block) - blockStart) - RunFile.CHECKSUM_LENGTH;
    return true;
  }

  /** Returns the read of the next block that may have the key, or null if the lookup is decided. */
  private @Nullable FileRead planRead() {
    if (!findNextBlock()) {
      return null;
    }
    int length = blockLength + RunFile.CHECKSUM_LENGTH;
    buffer = length <= BUFFER_LENGTH ? sharedBuffer : new byte[length];
    readCount++;
    return new FileRead(runs.get(runIndex).getFile().getDiskFile(), blockStart, buffer, length);
  }

  /** Retains the next run that may have the key, and finds its blocks. */
  private boolean enterNextRun() throws CorruptIndexException {
    for (; runIndex < runs.size(); runIndex++) {
      if (runIndex > 0 && runs.get(runIndex - 1).hidesOlderRuns(lookup.getSortKey())) {
        return false;
      }
      Run run = runs.get(runIndex);
      BlockIndex blocks = run.getBlockIndex();
      pageNumber =
          run.mayContain(lookup.getSortKey(), filterHash)
              ? blocks.findPage(lookup.getSortKey())
              : blocks.getPageCount();
      if (pageNumber == blocks.getPageCount()) {
        continue;
      }
      BlockPage residentPage = blocks.getResidentPage(pageNumber);
      if (residentPage == null && !mayBlock) {
        needsBlockingRead = true;
        return false;
      }
      if (!run.tryRetain()) {
        // A merge has replaced the run, and its output is already in the partition.
        runs = partition.getRuns();
        runIndex = 0;
        return enterNextRun();
      }
      readCount += residentPage != null ? 0 : BlockIndex.READS_PER_PAGE;
      page = residentPage != null ? residentPage : blocks.loadPage(pageNumber);
      block = page.findFirstBlock(lookup.getSortKey());
      lastBlock = page.findLastBlock(lookup.getSortKey());
      return true;
    }
    return false;
  }

  private void leaveRun() {
    runs.get(runIndex++).release();
    page = null;
  }

  /** Searches the block that was read, and returns whether that decides the lookup. */
  private boolean finishRead(@Nullable IOException failure) {
    RunFile file = runs.get(runIndex).getFile();
    try {
      if (failure != null) {
        throw new CorruptIndexException(
            "cannot read the block at position " + blockStart + " of " + file, failure);
      }
      file.verifySection(blockStart, buffer, 0, blockLength);
      if (searchBlock() || block++ == lastBlock) {
        leaveRun();
      }
      return lookup.getRow() != null;
    } catch (CorruptIndexException e) {
      KeyRange range =
          runs.get(runIndex)
              .getBlockIndex()
              .getKeyRange(pageNumber, requireNonNull(page), block, block);
      lookup.setFailure(new CorruptIndexException(e, range));
      leaveRun();
      return true;
    } finally {
      buffer = sharedBuffer;
    }
  }

  /** Sets the lookup's row if the block has it, and returns whether no later block can have it. */
  private boolean searchBlock() {
    byte[] key = lookup.getKey();
    long sortKey = Long.MIN_VALUE;
    for (int offset = 0; offset < blockLength; offset += RowLayout.getLength(buffer, offset)) {
      sortKey = RowLayout.getSortKey(buffer, offset);
      if (sortKey == lookup.getSortKey() && RowLayout.hasKey(buffer, offset, key, 0, key.length)) {
        lookup.setRow(
            Arrays.copyOfRange(buffer, offset, offset + RowLayout.getLength(buffer, offset)));
        break;
      }
    }
    return sortKey >= lookup.getSortKey();
  }
}
