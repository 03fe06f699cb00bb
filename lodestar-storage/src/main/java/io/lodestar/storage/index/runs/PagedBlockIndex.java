package io.lodestar.storage.index.runs;

import io.lodestar.core.bytes.ByteReader;
import io.lodestar.storage.disk.DiskScheduler;
import io.lodestar.storage.index.engine.CorruptIndexException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The block index of format 4. Blocks are the 4 KiB pages of the file, cut to the run's data, so a
 * page of the index holds only their {@link BlockBoundaries}. Opening it reads only the directory.
 *
 * <pre>
 * directory  long minSortKey, varint maxRowLength, varint pageCount,
 *            per page: long lastSortKey, varint blockCount, varint length without the checksum
 * </pre>
 */
final class PagedBlockIndex extends BlockIndex {
  static final int BLOCK_LENGTH = 4096;

  /** The offset of the block's first row in two bytes, and the checksum. */
  static final int TRAILER_LENGTH = Short.BYTES + RunFile.CHECKSUM_LENGTH;

  private final RunFile file;
  private final RunDescriptor descriptor;

  // Each has a further element after the last page.
  private final int[] firstBlocks;
  private final long[] pagePositions;

  private PagedBlockIndex(
      RunFile file,
      RunDescriptor descriptor,
      long minSortKey,
      int maxRowLength,
      long[] lastSortKeys) {
    super(minSortKey, lastSortKeys, maxRowLength + 2 * BLOCK_LENGTH);
    this.file = file;
    this.descriptor = descriptor;
    firstBlocks = new int[lastSortKeys.length + 1];
    pagePositions = new long[lastSortKeys.length + 1];
  }

  static PagedBlockIndex read(
      RunFile file, RunDescriptor descriptor, RunDescriptor.PagedLayout layout)
      throws CorruptIndexException {
    long position = descriptor.getIndexPosition() + layout.pagesLength();
    return decodeDirectory(file, descriptor, file.readSection(position, layout.directoryLength()));
  }

  static PagedBlockIndex decodeDirectory(RunFile file, RunDescriptor descriptor, byte[] directory) {
    var input = new ByteReader(directory);
    long minSortKey = input.readLong();
    int maxRowLength = input.readVarInt();
    long[] lastSortKeys = new long[input.readCount()];
    var index = new PagedBlockIndex(file, descriptor, minSortKey, maxRowLength, lastSortKeys);
    index.pagePositions[0] = descriptor.getIndexPosition();
    for (int page = 0; page < lastSortKeys.length; page++) {
      lastSortKeys[page] = input.readLong();
      index.firstBlocks[page + 1] = index.firstBlocks[page] + input.readVarInt();
      index.pagePositions[page + 1] =
          index.pagePositions[page] + input.readVarInt() + RunFile.CHECKSUM_LENGTH;
    }
    return index;
  }

  long getPagePosition(int page) {
    return pagePositions[page];
  }

  /** Returns the length of a page in the file, with its checksum. */
  int getPageLength(int page) {
    return (int) (pagePositions[page + 1] - pagePositions[page]);
  }

  /** Verifies and copies the page that was read to {@code offset} of {@code array}. */
  BlockPage decodePage(int page, byte[] array, int offset) throws CorruptIndexException {
    int length = getPageLength(page) - RunFile.CHECKSUM_LENGTH;
    file.verifySection(pagePositions[page], array, offset, length);
    return createPage(page, Arrays.copyOfRange(array, offset, offset + length));
  }

  BlockPage createPage(int page, byte[] boundaries) {
    return new Page(boundaries, firstBlocks[page], firstBlocks[page + 1] - firstBlocks[page]);
  }

  @Override
  long getPagesBytes(int pageCount) {
    return pagePositions[pageCount] - pagePositions[0] + (long) pageCount * BlockPage.OBJECT_BYTES;
  }

  @Override
  List<BlockPage> readPages(int firstPage, int maxCount) throws CorruptIndexException {
    long position = pagePositions[firstPage];
    int endPage = firstPage + 1;
    while (endPage < firstPage + maxCount
        && pagePositions[endPage + 1] - position <= DiskScheduler.REQUEST_LENGTH) {
      endPage++;
    }
    byte[] array = new byte[(int) (pagePositions[endPage] - position)];
    file.read(position, array, array.length);
    List<BlockPage> pages = new ArrayList<>();
    for (int page = firstPage; page < endPage; page++) {
      pages.add(decodePage(page, array, (int) (pagePositions[page] - position)));
    }
    return pages;
  }

  private final class Page extends BlockPage {
    private final int firstBlock;

    Page(byte[] boundaries, int firstBlock, int blockCount) {
      super(boundaries, blockCount);
      this.firstBlock = firstBlock;
    }

    @Override
    long getBlockStart(int block) {
      return Math.max(descriptor.position(), getAlignedStart(block));
    }

    @Override
    long getBlockEnd(int block) {
      return Math.min(descriptor.getIndexPosition(), getAlignedStart(block + 1));
    }

    private long getAlignedStart(int block) {
      return (descriptor.position() / BLOCK_LENGTH + firstBlock + block) * BLOCK_LENGTH;
    }
  }
}
