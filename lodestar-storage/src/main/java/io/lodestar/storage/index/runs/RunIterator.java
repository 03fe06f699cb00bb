package io.lodestar.storage.index.runs;

import static java.util.Objects.requireNonNull;

import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.storage.disk.DiskScheduler;
import io.lodestar.storage.index.engine.CorruptIndexException;
import io.lodestar.storage.index.engine.RowIterator;
import io.lodestar.storage.index.engine.RowLayout;
import io.lodestar.storage.index.engine.SymbolTable;
import org.jspecify.annotations.Nullable;

/** Reads a range of a run sequentially, and verifies each block before it yields a row of it. */
final class RunIterator extends RowIterator {
  private static final int MAX_READ_LENGTH = DiskScheduler.REQUEST_LENGTH;

  private final Run run;
  private final long minSortKey;
  private final long maxSortKey;
  private final @Nullable SymbolTable outputSymbols;
  private final BlockDecoder decoder = new BlockDecoder();
  private final ByteWriter row = new ByteWriter(0);

  private int nextPage;
  private @Nullable BlockPage page;
  private int pageNumber;

  /** The exclusive end of the page's blocks that the range touches. */
  private int endBlock;

  private byte[] buffer = new byte[0];
  private long bufferPosition;
  private int bufferedEndBlock;
  private int nextBlock;

  /**
   * The caller retains {@code run}.
   *
   * @param outputSymbols if not null, the values stay or are encoded with it, for a merge or a copy
   */
  RunIterator(Run run, long minSortKey, long maxSortKey, @Nullable SymbolTable outputSymbols) {
    this.run = run;
    this.minSortKey = minSortKey;
    this.maxSortKey = maxSortKey;
    this.outputSymbols = outputSymbols;
    BlockIndex index = run.getBlockIndex();
    nextPage =
        run.overlaps(minSortKey, maxSortKey) ? index.findPage(minSortKey) : Integer.MAX_VALUE;
  }

  @Override
  public boolean advance() throws CorruptIndexException {
    while (findNextRow()) {
      if (decoder.getBucketKeyPart() >= RowLayout.getBucketKeyPart(minSortKey)) {
        decoder.copyRow(outputSymbols, row);
        setRow(row.getArray(), 0);
        if (getSortKey() >= minSortKey) {
          return getSortKey() <= maxSortKey;
        }
      }
    }
    // A job keeps its finished merges until all are committed.
    buffer = new byte[0];
    decoder.clear();
    row.clearAndTrim(0);
    releaseRow();
    return false;
  }

  long getMinSortKey() {
    return minSortKey;
  }

  private boolean findNextRow() throws CorruptIndexException {
    while (!decoder.advance()) {
      if (nextBlock >= endBlock && !enterNextPage()) {
        return false;
      }
      decodeNextBlock(requireNonNull(page));
    }
    return true;
  }

  private void decodeNextBlock(BlockPage blocks) throws CorruptIndexException {
    if (nextBlock >= bufferedEndBlock) {
      fillBuffer(blocks);
    }
    long position = blocks.getBlockStart(nextBlock);
    int length = (int) (blocks.getBlockEnd(nextBlock) - position);
    try {
      decoder.addBlock(run.getFile(), position, buffer, (int) (position - bufferPosition), length);
    } catch (CorruptIndexException e) {
      throw confineFailure(e, nextBlock, nextBlock);
    }
    nextBlock++;
  }

  private boolean enterNextPage() throws CorruptIndexException {
    BlockIndex index = run.getBlockIndex();
    if (nextPage >= index.getPageCount()) {
      return false;
    }
    page = index.loadPage(nextPage);
    pageNumber = nextPage;
    BlockPage.Blocks blocks = page.findBlocks(minSortKey, maxSortKey);
    nextBlock = blocks.first();
    bufferedEndBlock = nextBlock;
    endBlock = blocks.last() + 1;
    nextPage = maxSortKey <= index.getLastSortKey(nextPage) ? index.getPageCount() : nextPage + 1;
    decoder.reset(run);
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
    var blocks = new BlockPage.Blocks(firstBlock, lastBlock);
    return new CorruptIndexException(
        failure, run.getBlockIndex().getKeyRange(pageNumber, requireNonNull(page), blocks));
  }
}
