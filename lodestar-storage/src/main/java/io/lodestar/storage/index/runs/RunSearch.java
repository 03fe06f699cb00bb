package io.lodestar.storage.index.runs;

import static com.google.common.base.Preconditions.checkState;

import io.lodestar.storage.disk.Disk;
import io.lodestar.storage.disk.FileRead;
import io.lodestar.storage.index.engine.CorruptIndexException;
import io.lodestar.storage.index.engine.RowLayout;
import io.lodestar.storage.index.engine.RowLookup;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One lookup's walk through the runs of its bucket, newest first, one block read at a time. */
final class RunSearch {
  private static final int BUFFER_LENGTH = 17 << 10;

  /** Block buffers, in as many sets as batches were ever searched at once. */
  private static final Deque<List<byte[]>> IDLE_BUFFERS = new ConcurrentLinkedDeque<>();

  private final int index;
  private final RowLookup lookup;
  private final RunPartition partition;
  private final long filterHash;
  private final byte[] sharedBuffer;
  private List<Run> runs;
  private int runIndex;
  private int block;
  private byte[] buffer;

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

  /** Completes {@code lookups}, overlapping their reads, and returns the number of blocks read. */
  static int searchAll(Disk disk, List<RowLookup> lookups, Consumer<IntList> onOutcomes) {
    List<byte[]> buffers = Objects.requireNonNullElseGet(IDLE_BUFFERS.pollFirst(), ArrayList::new);
    List<RunSearch> searches = new ArrayList<>(lookups.size());
    for (int i = 0; i < lookups.size(); i++) {
      if (i == buffers.size()) {
        buffers.add(new byte[BUFFER_LENGTH]);
      }
      searches.add(new RunSearch(i, lookups.get(i), buffers.get(i)));
    }
    int readCount = 0;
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
      disk.readAll(reads);
      readCount += reads.size();
      searches.clear();
      for (int i = 0; i < reads.size(); i++) {
        RunSearch search = reading.get(i);
        if (search.finishRead(reads.get(i))) {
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
    return readCount;
  }

  /** Retains the next run that may have the key and returns its read, or null if there is none. */
  private @Nullable FileRead planRead() {
    for (; runIndex < runs.size(); runIndex++) {
      Run run = runs.get(runIndex);
      block = run.mayContain(filterHash) ? run.findBlock(lookup.getSortKey()) : run.getBlockCount();
      if (block == run.getBlockCount()) {
        continue;
      }
      if (!run.tryRetain()) {
        // A merge has replaced the run, and its output is already in the partition.
        runs = partition.getRuns();
        runIndex = 0;
        return planRead();
      }
      int length = run.getBlockLength(block) + RunFile.CHECKSUM_LENGTH;
      buffer = length <= BUFFER_LENGTH ? sharedBuffer : new byte[length];
      return new FileRead(run.getFile().getDiskFile(), run.getBlockStart(block), buffer, length);
    }
    return null;
  }

  /** Searches the block that was read, and returns whether that decides the lookup. */
  private boolean finishRead(FileRead read) {
    Run run = runs.get(runIndex++);
    try {
      IOException failure = read.getFailure();
      if (failure != null) {
        throw new CorruptIndexException(
            "cannot read block " + block + " of a run in " + run.getFile(), failure);
      }
      int length = run.getBlockLength(block);
      run.getFile().verifySection(run.getBlockStart(block), buffer, 0, length);
      lookup.setRow(findRow(length));
      return lookup.getRow() != null;
    } catch (CorruptIndexException e) {
      lookup.setFailure(e);
      return true;
    } finally {
      run.release();
    }
  }

  private byte @Nullable [] findRow(int blockLength) {
    byte[] key = lookup.getKey();
    for (int offset = 0; offset < blockLength; offset += RowLayout.getLength(buffer, offset)) {
      if (RowLayout.getSortKey(buffer, offset) == lookup.getSortKey()
          && RowLayout.hasKey(buffer, offset, key, 0, key.length)) {
        return Arrays.copyOfRange(buffer, offset, offset + RowLayout.getLength(buffer, offset));
      }
    }
    return null;
  }
}
