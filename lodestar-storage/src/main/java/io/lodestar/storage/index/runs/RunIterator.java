package io.lodestar.storage.index.runs;

import io.lodestar.storage.disk.DiskScheduler;
import io.lodestar.storage.index.engine.CorruptIndexException;
import io.lodestar.storage.index.engine.RowIterator;

/** Reads a range of a run sequentially, and verifies each block before it yields a row of it. */
final class RunIterator extends RowIterator {
  private static final int MAX_READ_LENGTH = DiskScheduler.REQUEST_LENGTH;

  private final Run run;
  private final long minSortKey;
  private final long maxSortKey;

  /** The exclusive end of the blocks that the range touches. */
  private final int endBlock;

  private byte[] buffer = new byte[0];
  private long bufferPosition;
  private int bufferedEndBlock;
  private int nextBlock;
  private int rowOffset;
  private int blockEndOffset;

  /** Takes over one reference to {@code run}. */
  RunIterator(Run run, long minSortKey, long maxSortKey) {
    this.run = run;
    this.minSortKey = minSortKey;
    this.maxSortKey = maxSortKey;
    nextBlock = run.findBlock(minSortKey);
    endBlock = Math.min(run.findBlock(maxSortKey) + 1, run.getBlockCount());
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
    return false;
  }

  @Override
  public void close() {
    run.release();
  }

  private boolean enterNextBlock() throws CorruptIndexException {
    if (nextBlock >= endBlock) {
      return false;
    }
    if (nextBlock >= bufferedEndBlock) {
      fillBuffer();
    }
    long position = run.getBlockStart(nextBlock);
    int length = run.getBlockLength(nextBlock++);
    rowOffset = (int) (position - bufferPosition);
    blockEndOffset = rowOffset + length;
    run.getFile().verifySection(position, buffer, rowOffset, length);
    return true;
  }

  private void fillBuffer() throws CorruptIndexException {
    bufferPosition = run.getBlockStart(nextBlock);
    bufferedEndBlock = nextBlock + 1;
    while (bufferedEndBlock < endBlock
        && run.getBlockEnd(bufferedEndBlock) - bufferPosition <= MAX_READ_LENGTH) {
      bufferedEndBlock++;
    }
    int length = (int) (run.getBlockEnd(bufferedEndBlock - 1) - bufferPosition);
    if (buffer.length < length) {
      buffer = new byte[bufferedEndBlock < endBlock ? Math.max(length, MAX_READ_LENGTH) : length];
    }
    run.getFile().read(bufferPosition, buffer, length);
  }
}
