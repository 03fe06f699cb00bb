package io.lodestar.storage.index.runs;

import io.lodestar.storage.index.engine.CorruptIndexException;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** An immutable, sorted sequence of one bucket's rows, with its block index in memory. */
final class Run {
  static final long MEMORY_BYTES_PER_BLOCK = 2 * Long.BYTES;

  private final RunFile file;
  private final RunDescriptor descriptor;

  /** The last sort key of each block. Rows with equal sort keys are in one block. */
  private final long[] lastSortKeys;

  /** The file position after each block's checksum. */
  private final long[] blockEnds;

  private final AtomicInteger referenceCount = new AtomicInteger(1);

  /** Null while the filter is not in memory. */
  private volatile long @Nullable [] filter;

  /** That of the newest flush whose rows the run holds, or 0 if that preceded the restart. */
  private final long generation;

  /** Whether a merge has claimed the run. Confined to the merge executor. */
  boolean isMerging;

  /** The caller holds the first reference. */
  Run(
      RunFile file,
      RunDescriptor descriptor,
      long generation,
      long[] lastSortKeys,
      long[] blockEnds) {
    this.file = file;
    this.generation = generation;
    this.descriptor = descriptor;
    this.lastSortKeys = lastSortKeys;
    this.blockEnds = blockEnds;
    file.addRun(descriptor);
  }

  static Run open(RunFile file, RunDescriptor descriptor) throws CorruptIndexException {
    long end = descriptor.position() + descriptor.getTotalLength();
    if (file.getLength() < end) {
      throw new CorruptIndexException(
          file + " has " + file.getLength() + " bytes, but a run ends at position " + end);
    }
    return new Run(
        file,
        descriptor,
        /* generation= */ 0,
        file.readWords(descriptor.getSortKeysPosition(), descriptor.blockCount()),
        file.readWords(descriptor.getBlockEndsPosition(), descriptor.blockCount()));
  }

  RunFile getFile() {
    return file;
  }

  RunDescriptor getDescriptor() {
    return descriptor;
  }

  long getGeneration() {
    return generation;
  }

  /** Adds a reference, unless the run is already deleted. */
  boolean tryRetain() {
    return referenceCount.getAndUpdate(count -> count == 0 ? 0 : count + 1) > 0;
  }

  void release() {
    if (referenceCount.decrementAndGet() == 0) {
      file.removeRun(descriptor);
    }
  }

  boolean mayContain(long filterHash) {
    long[] words = filter;
    return words == null ? blockEnds.length > 0 : BloomFilter.mayContainHash(words, filterHash);
  }

  long getFilterBytes() {
    return (long) descriptor.filterWordCount() * Long.BYTES;
  }

  long getMemoryBytes() {
    return MEMORY_BYTES_PER_BLOCK * blockEnds.length + (filter == null ? 0 : getFilterBytes());
  }

  void setFilter(long @Nullable [] words) {
    filter = words;
  }

  void loadFilter() throws CorruptIndexException {
    if (filter == null && descriptor.filterWordCount() > 0) {
      filter = file.readWords(descriptor.getFilterPosition(), descriptor.filterWordCount());
    }
  }

  byte[] readState() throws CorruptIndexException {
    byte[] section = new byte[descriptor.stateLength() + RunFile.CHECKSUM_LENGTH];
    file.read(descriptor.getStatePosition(), section, section.length);
    file.verifySection(descriptor.getStatePosition(), section, 0, descriptor.stateLength());
    return Arrays.copyOf(section, descriptor.stateLength());
  }

  int getBlockCount() {
    return blockEnds.length;
  }

  /** Returns the block that holds the first row at or after {@code sortKey}, or the block count. */
  int findBlock(long sortKey) {
    int index = Arrays.binarySearch(lastSortKeys, sortKey);
    return index >= 0 ? index : -index - 1;
  }

  long getBlockStart(int block) {
    return block == 0
        ? descriptor.position()
        : RunDescriptor.alignBlockStart(blockEnds[block - 1], descriptor.maxPaddingLength());
  }

  /** Returns the position after the checksum of {@code block}. */
  long getBlockEnd(int block) {
    return blockEnds[block];
  }

  /** Returns the length of the rows of {@code block}, without the checksum. */
  int getBlockLength(int block) {
    return (int) (blockEnds[block] - getBlockStart(block)) - RunFile.CHECKSUM_LENGTH;
  }
}
