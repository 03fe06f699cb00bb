package io.lodestar.storage.index.runs;

import static java.util.Objects.requireNonNull;

import com.dynatrace.hash4j.hashing.Hashing;
import io.lodestar.storage.index.engine.CorruptIndexException;
import io.lodestar.storage.index.engine.KeyRange;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Finds the blocks of a run by sort key. Rows with equal sort keys are in one block. A directory of
 * 28 bytes per {@link BlockPage} stays in memory, and a page that does not is read from the file.
 * One thread at a time may load and evict pages, while any thread reads.
 */
final class BlockIndex {
  static final int PAGE_BLOCK_COUNT = 256;

  /** That of packed pages, with their share of the directory. */
  static final double MEMORY_BYTES_PER_BLOCK = 4.5;

  /** The keys and the ends of a page are in different sections. */
  static final int READS_PER_PAGE = 2;

  private static final int DIRECTORY_BYTES_PER_PAGE = 28;

  /** This object, its run and their arrays. */
  private static final int OBJECT_BYTES = 256;

  private static final int MAX_SMALL_BLOCK_LENGTH = 32 << 10;

  private final RunFile file;
  private final RunDescriptor descriptor;
  private final long[] lastSortKeys;
  private final long[] starts;

  /** The file has a checksum only for each whole section. */
  private final long[] hashes;

  /** Pages are immutable, so a reader that races with a change sees one whole or none. */
  private final @Nullable BlockPage[] pages;

  private int maxBlockLength;
  private long allPagesBytes;
  private int addedPageCount;
  private long lastBlockEnd;

  /** The pages before this one are in memory. */
  private int residentPageCount;

  private volatile long residentPagesBytes;

  private BlockIndex(RunFile file, RunDescriptor descriptor) {
    this.file = file;
    this.descriptor = descriptor;
    int pageCount = Math.ceilDiv(descriptor.blockCount(), PAGE_BLOCK_COUNT);
    lastSortKeys = new long[pageCount];
    starts = new long[pageCount];
    hashes = new long[pageCount];
    pages = new BlockPage[pageCount];
  }

  /** Returns the index of a new run, with all pages in memory. */
  static BlockIndex create(
      RunFile file, RunDescriptor descriptor, long[] sortKeys, long[] blockEnds) {
    var index = new BlockIndex(file, descriptor);
    for (int page = 0; page < index.getPageCount(); page++) {
      int from = page * PAGE_BLOCK_COUNT;
      int to = from + index.getBlockCount(page);
      index.addPage(
          Arrays.copyOfRange(sortKeys, from, to),
          Arrays.copyOfRange(blockEnds, from, to),
          Long.MAX_VALUE);
    }
    return index;
  }

  /** Reads and verifies the index, and keeps pages up to {@code maxPagesBytes}. */
  static BlockIndex read(RunFile file, RunDescriptor descriptor, long maxPagesBytes)
      throws CorruptIndexException {
    var index = new BlockIndex(file, descriptor);
    var sortKeys = new WordReader(file, descriptor.getSortKeysPosition(), descriptor.blockCount());
    var blockEnds =
        new WordReader(file, descriptor.getBlockEndsPosition(), descriptor.blockCount());
    for (int page = 0; page < index.getPageCount(); page++) {
      int count = index.getBlockCount(page);
      index.addPage(sortKeys.readWords(count), blockEnds.readWords(count), maxPagesBytes);
    }
    sortKeys.verifyChecksum();
    blockEnds.verifyChecksum();
    return index;
  }

  int getPageCount() {
    return pages.length;
  }

  /** Returns the page with the first row at or after {@code sortKey}, or the page count. */
  int findPage(long sortKey) {
    int index = Arrays.binarySearch(lastSortKeys, sortKey);
    return index >= 0 ? index : -index - 1;
  }

  long getLastSortKey(int page) {
    return lastSortKeys[page];
  }

  /**
   * Returns the keys whose search may read one of the blocks from {@code firstBlock} to {@code
   * lastBlock}.
   */
  KeyRange getKeyRange(int pageNumber, BlockPage page, int firstBlock, int lastBlock) {
    long pageStart = pageNumber == 0 ? Long.MIN_VALUE : lastSortKeys[pageNumber - 1] + 1;
    return new KeyRange(
        firstBlock == 0 ? pageStart : page.getMinSortKey(firstBlock),
        lastBlock == page.getBlockCount() - 1
            ? lastSortKeys[pageNumber]
            : page.getMaxSortKey(lastBlock));
  }

  @Nullable BlockPage getResidentPage(int page) {
    return pages[page];
  }

  /** Returns a page from memory or from the file, for a caller that has retained the run. */
  BlockPage loadPage(int page) throws CorruptIndexException {
    BlockPage resident = pages[page];
    if (resident != null) {
      return resident;
    }
    long[] sortKeys = readPageWords(descriptor.getSortKeysPosition(), page);
    long[] blockEnds = readPageWords(descriptor.getBlockEndsPosition(), page);
    if (hashWords(sortKeys, blockEnds) != hashes[page]) {
      throw new CorruptIndexException(
          "checksum mismatch in page " + page + " of a block index in " + file);
    }
    return BlockPage.create(starts[page], descriptor.maxPaddingLength(), sortKeys, blockEnds);
  }

  /**
   * Returns an upper bound on the length of the blocks for {@code sortKey}, or 0 if they are small.
   */
  int getLargeBlockLength(long sortKey) {
    int pageNumber = maxBlockLength <= MAX_SMALL_BLOCK_LENGTH ? pages.length : findPage(sortKey);
    if (pageNumber == pages.length) {
      return 0;
    }
    BlockPage page = pages[pageNumber];
    long length =
        page == null
            ? maxBlockLength
            : page.getBlockEnd(page.findLastBlock(sortKey))
                - page.getBlockStart(page.findFirstBlock(sortKey));
    return length <= MAX_SMALL_BLOCK_LENGTH ? 0 : (int) length;
  }

  long getDirectoryBytes() {
    return OBJECT_BYTES + (long) DIRECTORY_BYTES_PER_PAGE * pages.length;
  }

  long getAllPagesBytes() {
    return allPagesBytes;
  }

  long getResidentPagesBytes() {
    return residentPagesBytes;
  }

  /** Evicts pages down to {@code maxBytes}. */
  void evictPages(long maxBytes) {
    long byteCount = residentPagesBytes;
    while (byteCount > maxBytes && residentPageCount > 0) {
      byteCount -= requireNonNull(pages[--residentPageCount]).getMemoryBytes();
      pages[residentPageCount] = null;
    }
    residentPagesBytes = byteCount;
  }

  /** Loads the pages that fit {@code maxBytes}, for a caller that has retained the run. */
  void loadPages(long maxBytes) throws CorruptIndexException {
    boolean fits = residentPagesBytes < maxBytes;
    while (fits && residentPageCount < pages.length) {
      fits = tryKeepPage(loadPage(residentPageCount), maxBytes);
    }
  }

  private boolean tryKeepPage(BlockPage page, long maxBytes) {
    long byteCount = residentPagesBytes + page.getMemoryBytes();
    if (byteCount <= maxBytes) {
      pages[residentPageCount++] = page;
      residentPagesBytes = byteCount;
    }
    return byteCount <= maxBytes;
  }

  private void addPage(long[] sortKeys, long[] blockEnds, long maxPagesBytes) {
    int number = addedPageCount++;
    starts[number] =
        number == 0
            ? descriptor.position()
            : RunDescriptor.alignBlockStart(lastBlockEnd, descriptor.maxPaddingLength());
    lastSortKeys[number] = sortKeys[sortKeys.length - 1];
    hashes[number] = hashWords(sortKeys, blockEnds);
    lastBlockEnd = starts[number];
    for (long blockEnd : blockEnds) {
      maxBlockLength = Math.max(maxBlockLength, (int) (blockEnd - lastBlockEnd));
      lastBlockEnd = blockEnd;
    }
    BlockPage page =
        BlockPage.create(starts[number], descriptor.maxPaddingLength(), sortKeys, blockEnds);
    allPagesBytes += page.getMemoryBytes();
    if (residentPageCount == number) {
      boolean unused = tryKeepPage(page, maxPagesBytes);
    }
  }

  private int getBlockCount(int page) {
    return Math.min(PAGE_BLOCK_COUNT, descriptor.blockCount() - page * PAGE_BLOCK_COUNT);
  }

  private long[] readPageWords(long sectionPosition, int page) throws CorruptIndexException {
    int count = getBlockCount(page);
    return new WordReader(
            file, sectionPosition + (long) page * PAGE_BLOCK_COUNT * Long.BYTES, count)
        .readWords(count);
  }

  private static long hashWords(long[] sortKeys, long[] blockEnds) {
    return Hashing.komihash5_0().hashStream().putLongs(sortKeys).putLongs(blockEnds).getAsLong();
  }
}
