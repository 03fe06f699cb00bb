package io.lodestar.storage.index.runs;

/**
 * Consecutive entries of a run's block index, among whose blocks are all rows of their sort keys.
 * Immutable. Blocks are numbered within the page.
 */
abstract class BlockPage {
  /** This object and the header of its array. */
  static final int OBJECT_BYTES = 64;

  private final byte[] boundaries;
  private final int blockCount;

  BlockPage(byte[] boundaries, int blockCount) {
    this.boundaries = boundaries;
    this.blockCount = blockCount;
  }

  final byte[] getBoundaries() {
    return boundaries;
  }

  final int getBlockCount() {
    return blockCount;
  }

  /** The blocks from {@code first} to {@code last}, inclusive. */
  record Blocks(int first, int last) {}

  /** Returns the blocks that may have bytes of the rows in an inclusive range of sort keys. */
  final Blocks findBlocks(long minSortKey, long maxSortKey) {
    var cells = new BlockBoundaries(boundaries);
    int first = 0;
    for (cells.advance(); cells.getMaxSortKey() < minSortKey && first < blockCount - 1; ) {
      first += cells.skipCellsBelow(minSortKey) + 1;
      cells.advance();
    }
    int last = first;
    for (; cells.getMinSortKey() <= maxSortKey && last < blockCount - 1; last++) {
      cells.advance();
    }
    return new Blocks(first, last);
  }

  /** Returns the lowest key whose search may read {@code block}, which is not the first. */
  final long getMinSortKey(int block) {
    return findCell(block - 1).getMinSortKey();
  }

  /** Returns the highest key whose search may read {@code block}, which is not the last. */
  final long getMaxSortKey(int block) {
    return findCell(block).getMaxSortKey();
  }

  abstract long getBlockStart(int block);

  /** Returns the position after the checksum of {@code block}. */
  abstract long getBlockEnd(int block);

  private BlockBoundaries findCell(int block) {
    var cells = new BlockBoundaries(boundaries);
    for (int i = 0; i <= block; i++) {
      cells.advance();
    }
    return cells;
  }
}
