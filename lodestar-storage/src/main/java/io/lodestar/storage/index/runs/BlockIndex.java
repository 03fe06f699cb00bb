package io.lodestar.storage.index.runs;

import io.lodestar.storage.index.engine.CorruptIndexException;
import io.lodestar.storage.index.engine.KeyRange;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Finds the blocks of a run by sort key. A directory with one entry per {@link BlockPage} stays in
 * memory, and a page that does not is read from the file. One thread at a time may load and evict
 * pages, while any thread reads.
 */
abstract sealed class BlockIndex permits PagedBlockIndex, LegacyBlockIndex {
  private static final int DIRECTORY_BYTES_PER_PAGE = 24;

  /** This object, its run and their arrays. */
  private static final int OBJECT_BYTES = 320;

  private static final int MAX_SMALL_READ_LENGTH = 32 << 10;

  private final long minSortKey;
  private final long[] lastSortKeys;

  /** An upper bound on the length of the decoded rows that one search reads. */
  private final int maxReadLength;

  /** Pages are immutable, so a reader that races with a change sees one whole or none. */
  private final @Nullable BlockPage[] pages;

  /** The pages before this one are in memory. */
  private volatile int residentPageCount;

  BlockIndex(long minSortKey, long[] lastSortKeys, int maxReadLength) {
    this.minSortKey = minSortKey;
    this.lastSortKeys = lastSortKeys;
    this.maxReadLength = maxReadLength;
    pages = new BlockPage[lastSortKeys.length];
  }

  /** Returns the memory of the first {@code pageCount} pages. */
  abstract long getPagesBytes(int pageCount);

  /** Reads from 1 to {@code maxCount} consecutive pages. The caller has retained the run. */
  abstract List<BlockPage> readPages(int firstPage, int maxCount) throws CorruptIndexException;

  final int getPageCount() {
    return pages.length;
  }

  /** Returns the inclusive bounds of the run's sort keys, or null if it has no row. */
  final @Nullable KeyRange getBounds() {
    return pages.length == 0 ? null : new KeyRange(minSortKey, lastSortKeys[pages.length - 1]);
  }

  /** Returns the page with the first row at or after {@code sortKey}, or the page count. */
  final int findPage(long sortKey) {
    int index = Arrays.binarySearch(lastSortKeys, sortKey);
    return index >= 0 ? index : -index - 1;
  }

  final long getLastSortKey(int page) {
    return lastSortKeys[page];
  }

  /** Returns the keys whose search may read one of {@code blocks}. */
  final KeyRange getKeyRange(int pageNumber, BlockPage page, BlockPage.Blocks blocks) {
    long min = pageNumber == 0 ? Long.MIN_VALUE : lastSortKeys[pageNumber - 1] + 1;
    long max = lastSortKeys[pageNumber];
    return new KeyRange(
        blocks.first() == 0 ? min : Math.max(min, page.getMinSortKey(blocks.first())),
        blocks.last() == page.getBlockCount() - 1
            ? max
            : Math.min(max, page.getMaxSortKey(blocks.last())));
  }

  final @Nullable BlockPage getResidentPage(int page) {
    return pages[page];
  }

  /** Returns a page from memory or from the file, for a caller that has retained the run. */
  final BlockPage loadPage(int page) throws CorruptIndexException {
    BlockPage resident = pages[page];
    return resident != null ? resident : readPages(page, 1).getFirst();
  }

  /** Returns about the decoded length of the blocks for {@code sortKey}, or 0 if they are small. */
  final int getLargeBlockLength(long sortKey, RunDescriptor run) {
    int pageNumber = maxReadLength <= MAX_SMALL_READ_LENGTH ? pages.length : findPage(sortKey);
    if (pageNumber == pages.length) {
      return 0;
    }
    BlockPage page = pages[pageNumber];
    if (page == null) {
      return maxReadLength;
    }
    BlockPage.Blocks blocks = page.findBlocks(sortKey, sortKey);
    double length =
        (double) (page.getBlockEnd(blocks.last()) - page.getBlockStart(blocks.first()))
            * Math.max(1, (double) run.getRowLength() / (double) run.dataLength());
    return length <= MAX_SMALL_READ_LENGTH ? 0 : (int) length;
  }

  final long getDirectoryBytes() {
    return OBJECT_BYTES + (long) DIRECTORY_BYTES_PER_PAGE * pages.length;
  }

  final long getAllPagesBytes() {
    return getPagesBytes(pages.length);
  }

  final int getResidentPageCount() {
    return residentPageCount;
  }

  final long getResidentPagesBytes() {
    return getPagesBytes(residentPageCount);
  }

  /** Returns how many of the first pages fit in {@code maxBytes}. */
  final int countFittingPages(long maxBytes) {
    int count = pages.length;
    while (count > 0 && getPagesBytes(count) > maxBytes) {
      count--;
    }
    return count;
  }

  /** Evicts all pages but the first {@code pageCount}. */
  final void evictPages(int pageCount) {
    if (pageCount < residentPageCount) {
      Arrays.fill(pages, pageCount, residentPageCount, null);
      residentPageCount = pageCount;
    }
  }

  /** Loads the first {@code pageCount} pages, for a caller that has retained the run. */
  final void loadPages(int pageCount) throws CorruptIndexException {
    while (residentPageCount < pageCount) {
      keepPages(readPages(residentPageCount, pageCount - residentPageCount));
    }
  }

  /** Adds the pages that follow the resident ones. */
  final void keepPages(List<BlockPage> nextPages) {
    int count = residentPageCount;
    for (BlockPage page : nextPages) {
      pages[count++] = page;
    }
    residentPageCount = count;
  }
}
