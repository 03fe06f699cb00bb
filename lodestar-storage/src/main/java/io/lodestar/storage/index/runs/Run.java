package io.lodestar.storage.index.runs;

import io.lodestar.storage.index.engine.CorruptIndexException;
import io.lodestar.storage.index.engine.KeyRange;
import io.lodestar.storage.index.engine.SymbolTable;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** An immutable, sorted sequence of one bucket's rows. */
final class Run {
  /** The fold count of a filter that is not in memory. */
  static final int NO_FILTER = Integer.MAX_VALUE;

  private final RunFile file;
  private final RunDescriptor descriptor;

  private final BlockIndex blockIndex;

  // Both are null unless the values are compressed.
  private final @Nullable SymbolTable symbols;
  private final @Nullable RunFile symbolFile;

  // The inclusive bounds of the rows' sort keys. Without a row, the first exceeds the second.
  private final long minSortKey;
  private final long maxSortKey;

  private final AtomicInteger referenceCount = new AtomicInteger(1);

  /** Null while the filter is not in memory. */
  private volatile @Nullable BloomFilter filter;

  /** That of the newest flush whose rows the run holds, or 0 if that preceded the restart. */
  private volatile long generation;

  /** A copy of the descriptor's, which saves each probe a memory access. */
  private final @Nullable KeyRange range;

  /** Whether a merge has claimed the run. Confined to the merge executor. */
  boolean isMerging;

  /**
   * The run has nothing that the shard's erasures up to this number remove from its table. It is 0
   * after a restart, and set before the run is published.
   */
  long erasureNumber;

  /** The caller holds the first reference. */
  Run(
      RunFile file,
      RunDescriptor descriptor,
      long generation,
      BlockIndex blockIndex,
      @Nullable BloomFilter filter,
      @Nullable SymbolTable symbols,
      @Nullable RunFile symbolFile) {
    this.file = file;
    this.generation = generation;
    this.descriptor = descriptor;
    range = descriptor.range();
    this.blockIndex = blockIndex;
    this.filter = filter;
    this.symbols = symbols;
    this.symbolFile = symbolFile;
    KeyRange bounds = blockIndex.getBounds();
    minSortKey = bounds == null ? Long.MAX_VALUE : bounds.min();
    maxSortKey = bounds == null ? Long.MIN_VALUE : bounds.max();
    file.addRun(descriptor);
    if (symbolFile != null) {
      symbolFile.retain();
    }
  }

  /** Loads neither the filter nor a page of the block index. */
  static Run open(
      RunFile file,
      RunDescriptor descriptor,
      @Nullable SymbolTable symbols,
      @Nullable RunFile symbolFile)
      throws CorruptIndexException {
    long end = descriptor.position() + descriptor.getTotalLength();
    if (file.getLength() < end) {
      throw new CorruptIndexException(
          file + " has " + file.getLength() + " bytes, but a run ends at position " + end);
    }
    BlockIndex blockIndex =
        switch (descriptor.layout()) {
          case RunDescriptor.PagedLayout layout -> PagedBlockIndex.read(file, descriptor, layout);
          case RunDescriptor.LegacyLayout layout -> LegacyBlockIndex.read(file, descriptor, layout);
        };
    return new Run(
        file, descriptor, /* generation= */ 0, blockIndex, /* filter= */ null, symbols, symbolFile);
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

  @Nullable SymbolTable getSymbols() {
    return symbols;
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
      if (symbolFile != null) {
        symbolFile.release();
      }
    }
  }

  /** Returns whether the rows' bounds overlap an inclusive range of sort keys. */
  boolean overlaps(long min, long max) {
    return min <= maxSortKey && minSortKey <= max && minSortKey <= maxSortKey;
  }

  /**
   * Returns 0 if no row has the sort key, and otherwise 1. The bounds let a load in sort key order
   * prove every key absent without a filter.
   */
  long probeFilter(long sortKey, long filterHash) {
    if (sortKey < minSortKey || sortKey > maxSortKey) {
      return 0;
    }
    BloomFilter current = filter;
    return current == null ? 1 : current.probeHash(filterHash);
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
    return file.readSection(descriptor.getStatePosition(), descriptor.stateLength());
  }
}
