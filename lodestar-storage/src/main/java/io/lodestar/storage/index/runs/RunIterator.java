package io.lodestar.storage.index.runs;

import static java.util.Objects.requireNonNull;

import io.lodestar.storage.disk.DiskScheduler;
import io.lodestar.storage.index.engine.CorruptIndexException;
import io.lodestar.storage.index.engine.RowIterator;
import org.jspecify.annotations.Nullable;

/** Reads a range of a run sequentially, and verifies each block before it yields a row of it. */
final class RunIterator extends RowIterator {
  private static final int MAX_READ_LENGTH = DiskScheduler.REQUEST_LENGTH;

  private final Run run;
  private final long minSortKey;
  private final long maxSortKey;

  private int nextPage;
  private @Nullable BlockPage page;
  private int pageNumber;

  /** The exclusive end of the page's blocks that the range touches. */
  private int endBlock;

  private byte[] buffer = new byte[0];
  private long bufferPosition;
  private int bufferedEndBlock;
  private int nextBlock;
  private int rowOffset;
  private int blockEndOffset;

  /** The caller retains {@code run}. */
  RunIterator(Run run, long minSortKey, long maxSortKey) {
    this.run = run;
    this.minSortKey = minSortKey;
    this.maxSortKey = maxSortKey;
    nextPage = run.getBlockIndex().findPage(minSortKey);
  }

  @Override
  public boolean advance() throws CorruptIndexException {
    while (rowOffset < blockEndOffset || enterNextBlock()) {
      setRow(buffer, rowOffset);
      rowOffset += getLength();
      long sortKey = getSortKey();
      if (sortKey >= minSortKey) {
        return sortKey <= maxSortKey;
      }
    }
    // A job keeps its finished merges until all are committed.
    buffer = new byte[0];
    releaseRow();
    return false;
  }

  long getMinSortKey() {
    return minSortKey;
  }

  private boolean enterNextBlock() throws CorruptIndexException {
    if (nextBlock >= endBlock && !enterNextPage()) {
      return false;
    }
    BlockPage blocks = requireNonNull(page);
    if (nextBlock >= bufferedEndBlock) {
      fillBuffer(blocks);
    }
    long position = blocks.getBlockStart(nextBlock);
    int length = (int) (blocks.getBlockEnd(nextBlock++) - position) - RunFile.CHECKSUM_LENGTH;
    rowOffset = (int) (position - bufferPosition);
    blockEndOffset = rowOffset + length;
    try {
      run.getFile().verifySection(position, buffer, rowOffset, length);
    } catch (CorruptIndexException e) {
      throw confineFailure(e, nextBlock - 1, nextBlock - 1);
    }
    return true;
  }

  private boolean enterNextPage() throws CorruptIndexException {
    BlockIndex index = run.getBlockIndex();
    if (nextPage >= index.getPageCount()) {
      return false;
    }
    page = index.loadPage(nextPage);
    pageNumber = nextPage;
    boolean isLast = maxSortKey <= index.getLastSortKey(nextPage);
    nextBlock = page.findFirstBlock(minSortKey);
    bufferedEndBlock = nextBlock;
    endBlock = isLast ? page.findLastBlock(maxSortKey) + 1 : page.getBlockCount();
    nextPage = isLast ? index.getPageCount() : nextPage + 1;
    return true;
  }

  private void fillBuffer(BlockPage blocks) throws CorruptIndexException {
    bufferPosition = blocks.getBlockStart(nextBlock);
    bufferedEndBlock = nextBlock + 1;
    while (bufferedEndBlock < endBlock
        && blocks.getBlockEnd(bufferedEndBlock) - bufferPosition <= MAX_READ_LENGTH) {
      bufferedEndBlock++;
    }
    int length = (int) (blocks.getBlockEnd(bufferedEndBlock - 1) - bufferPosition);
    if (buffer.length < length) {
      buffer = new byte[bufferedEndBlock < endBlock ? Math.max(length, MAX_READ_LENGTH) : length];
    }
    try {
      run.getFile().read(bufferPosition, buffer, length);
    } catch (CorruptIndexException e) {
      throw confineFailure(e, nextBlock, bufferedEndBlock - 1);
    }
  }

  private CorruptIndexException confineFailure(
      CorruptIndexException failure, int firstBlock, int lastBlock) {
    return new CorruptIndexException(
        failure,
        run.getBlockIndex().getKeyRange(pageNumber, requireNonNull(page), firstBlock, lastBlock));
  }
}
