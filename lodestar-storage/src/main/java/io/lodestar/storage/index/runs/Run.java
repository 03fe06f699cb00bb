package io.lodestar.storage.index.runs;

import io.lodestar.storage.index.engine.CorruptIndexException;
import io.lodestar.storage.index.engine.KeyRange;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** An immutable, sorted sequence of one bucket's rows. */
final class Run {
  /** The fold count of a filter that is not in memory. */
  static final int NO_FILTER = Integer.MAX_VALUE;

  private final RunFile file;
  private final RunDescriptor descriptor;

  private final BlockIndex blockIndex;

  private final AtomicInteger referenceCount = new AtomicInteger(1);

  /** Null while the filter is not in memory. */
  private volatile @Nullable BloomFilter filter;

  /** That of the newest flush whose rows the run holds, or 0 if that preceded the restart. */
  private volatile long generation;

  /** A copy of the descriptor's, which saves each probe a memory access. */
  private final @Nullable KeyRange range;

  /** Whether a merge has claimed the run. Confined to the merge executor. */
  boolean isMerging;

  /** The caller holds the first reference. */
  Run(
      RunFile file,
      RunDescriptor descriptor,
      long generation,
      BlockIndex blockIndex,
      @Nullable BloomFilter filter) {
    this.file = file;
    this.generation = generation;
    this.descriptor = descriptor;
    range = descriptor.range();
    this.blockIndex = blockIndex;
    this.filter = filter;
    file.addRun(descriptor);
  }

  static Run open(RunFile file, RunDescriptor descriptor, long maxPagesBytes)
      throws CorruptIndexException {
    long end = descriptor.position() + descriptor.getTotalLength();
    if (file.getLength() < end) {
      throw new CorruptIndexException(
          file + " has " + file.getLength() + " bytes, but a run ends at position " + end);
    }
    return new Run(
        file,
        descriptor,
        /* generation= */ 0,
        BlockIndex.read(file, descriptor, maxPagesBytes),
        /* filter= */ null);
  }

  RunFile getFile() {
    return file;
  }

  RunDescriptor getDescriptor() {
    return descriptor;
  }

  BlockIndex getBlockIndex() {
    return blockIndex;
  }

  long getGeneration() {
    return generation;
  }

  void setGeneration(long newGeneration) {
    generation = newGeneration;
  }

  /** Returns null unless this is a range run; see {@link RunLists}. */
  @Nullable KeyRange getRange() {
    return range;
  }

  boolean hidesOlderRuns(long sortKey) {
    return range != null && range.contains(sortKey);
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

  boolean mayContain(long sortKey, long filterHash) {
    if (range != null && !range.contains(sortKey)) {
      return false;
    }
    BloomFilter current = filter;
    return current == null ? descriptor.blockCount() > 0 : current.mayContainHash(filterHash);
  }

  int getFilterFoldCount() {
    BloomFilter current = filter;
    return current == null ? NO_FILTER : current.getFoldCount();
  }

  long getFilterBytes(int foldCount) {
    return foldCount == NO_FILTER
        ? 0
        : (long) BloomFilter.getFoldedWordCount(descriptor.filterWordCount(), foldCount)
            * Long.BYTES;
  }

  long getMemoryBytes() {
    return blockIndex.getDirectoryBytes()
        + blockIndex.getResidentPagesBytes()
        + getFilterBytes(getFilterFoldCount());
  }

  /** Folds the filter unless it has {@code foldCount} or more already. */
  void shrinkFilter(int foldCount) {
    BloomFilter current = filter;
    if (current != null && current.getFoldCount() < foldCount) {
      filter = foldCount == NO_FILTER ? null : current.fold(foldCount);
    }
  }

  void loadFilter(int foldCount) throws CorruptIndexException {
    int wordCount = descriptor.filterWordCount();
    filter =
        BloomFilter.read(
            new WordReader(file, descriptor.getFilterPosition(), wordCount), wordCount, foldCount);
  }

  byte[] readState() throws CorruptIndexException {
    byte[] section = new byte[descriptor.stateLength() + RunFile.CHECKSUM_LENGTH];
    file.read(descriptor.getStatePosition(), section, section.length);
    file.verifySection(descriptor.getStatePosition(), section, 0, descriptor.stateLength());
    return Arrays.copyOf(section, descriptor.stateLength());
  }
}
