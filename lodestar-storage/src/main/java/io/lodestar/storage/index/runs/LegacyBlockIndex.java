package io.lodestar.storage.index.runs;

import com.dynatrace.hash4j.hashing.Hashing;
import io.lodestar.storage.index.engine.CorruptIndexException;
import java.util.List;

/**
 * The block index of formats 1 to 3, whose blocks vary in length. The file has no directory, and a
 * checksum only for the whole index, so opening it reads all of it.
 */
final class LegacyBlockIndex extends BlockIndex {
  private static final int PAGE_BLOCK_COUNT = 256;

  /** The keys and the ends of a page are in different sections. */
  static final int READS_PER_PAGE = 2;

  private final RunFile file;
  private final RunDescriptor descriptor;
  private final RunDescriptor.LegacyLayout layout;
  private final Directory directory;

  /**
   * Has one element per page.
   *
   * @param previousEnds the end of the block before each page's first one
   */
  private record Directory(long[] lastSortKeys, long[] previousEnds, long[] hashes) {}

  private LegacyBlockIndex(
      RunFile file,
      RunDescriptor descriptor,
      RunDescriptor.LegacyLayout layout,
      Directory directory,
      int maxBlockLength) {
    super(
        descriptor.range() == null ? Long.MIN_VALUE : descriptor.range().min(),
        directory.lastSortKeys(),
        2 * maxBlockLength);
    this.file = file;
    this.descriptor = descriptor;
    this.layout = layout;
    this.directory = directory;
  }

  static LegacyBlockIndex read(
      RunFile file, RunDescriptor descriptor, RunDescriptor.LegacyLayout layout)
      throws CorruptIndexException {
    int pageCount = Math.ceilDiv(layout.blockCount(), PAGE_BLOCK_COUNT);
    var directory = new Directory(new long[pageCount], new long[pageCount], new long[pageCount]);
    var keyReader = new WordReader(file, descriptor.getIndexPosition(), layout.blockCount());
    var endReader = new WordReader(file, getEndsPosition(descriptor, layout), layout.blockCount());
    long previousEnd = descriptor.position();
    int maxBlockLength = 0;
    for (int page = 0; page < pageCount; page++) {
      long[] sortKeys = keyReader.readWords(countBlocks(layout, page));
      long[] blockEnds = endReader.readWords(sortKeys.length);
      directory.lastSortKeys()[page] = sortKeys[sortKeys.length - 1];
      directory.previousEnds()[page] = previousEnd;
      directory.hashes()[page] = hashWords(sortKeys, blockEnds);
      for (long blockEnd : blockEnds) {
        maxBlockLength = Math.max(maxBlockLength, (int) (blockEnd - previousEnd));
        previousEnd = blockEnd;
      }
    }
    keyReader.verifyChecksum();
    endReader.verifyChecksum();
    return new LegacyBlockIndex(file, descriptor, layout, directory, maxBlockLength);
  }

  @Override
  long getPagesBytes(int pageCount) {
    long blockCount = Math.min(layout.blockCount(), (long) pageCount * PAGE_BLOCK_COUNT);
    return blockCount * (1 + Integer.BYTES) + 2L * pageCount * BlockPage.OBJECT_BYTES;
  }

  @Override
  List<BlockPage> readPages(int page, int maxCount) throws CorruptIndexException {
    long[] sortKeys = readPageWords(descriptor.getIndexPosition(), page);
    long[] blockEnds = readPageWords(getEndsPosition(descriptor, layout), page);
    if (hashWords(sortKeys, blockEnds) != directory.hashes()[page]) {
      throw new CorruptIndexException(
          "checksum mismatch in page " + page + " of a block index in " + file);
    }
    return List.of(new Page(sortKeys, directory.previousEnds()[page], blockEnds));
  }

  private static long getEndsPosition(RunDescriptor descriptor, RunDescriptor.LegacyLayout layout) {
    return descriptor.getIndexPosition() + RunDescriptor.getSectionLength(layout.blockCount());
  }

  private static int countBlocks(RunDescriptor.LegacyLayout layout, int page) {
    return Math.min(PAGE_BLOCK_COUNT, layout.blockCount() - page * PAGE_BLOCK_COUNT);
  }

  private long[] readPageWords(long sectionPosition, int page) throws CorruptIndexException {
    int count = countBlocks(layout, page);
    return new WordReader(
            file, sectionPosition + (long) page * PAGE_BLOCK_COUNT * Long.BYTES, count)
        .readWords(count);
  }

  private static long hashWords(long[] sortKeys, long[] blockEnds) {
    return Hashing.komihash5_0().hashStream().putLongs(sortKeys).putLongs(blockEnds).getAsLong();
  }

  private final class Page extends BlockPage {
    private final long previousEnd;

    /** Each includes the padding before its block. */
    private final int[] lengths;

    Page(long[] lastSortKeys, long previousEnd, long[] blockEnds) {
      super(BlockBoundaries.encodeKeys(lastSortKeys, lastSortKeys.length), lastSortKeys.length);
      this.previousEnd = previousEnd;
      lengths = new int[blockEnds.length];
      for (int i = 0; i < lengths.length; i++) {
        lengths[i] = (int) (blockEnds[i] - (i == 0 ? previousEnd : blockEnds[i - 1]));
      }
    }

    @Override
    long getBlockStart(int block) {
      long end = getBlockEnd(block - 1);
      long paddingLength = -end & (PagedBlockIndex.BLOCK_LENGTH - 1);
      boolean isPadded = end != descriptor.position() && paddingLength <= layout.maxPaddingLength();
      return isPadded ? end + paddingLength : end;
    }

    @Override
    long getBlockEnd(int block) {
      long end = previousEnd;
      for (int i = 0; i <= block; i++) {
        end += lengths[i];
      }
      return end;
    }
  }
}
