package io.lodestar.storage.index.runs;

import java.util.Arrays;

/** Consecutive entries of a run's block index. Immutable. Blocks are numbered within the page. */
abstract sealed class BlockPage {
  private static final int OBJECT_BYTES = 96;

  final long start;
  private final int maxPaddingLength;

  private BlockPage(long start, int maxPaddingLength) {
    this.start = start;
    this.maxPaddingLength = maxPaddingLength;
  }

  /** Returns the smallest form of the entries. {@code start} is the position of the first block. */
  static BlockPage create(long start, int maxPaddingLength, long[] lastSortKeys, long[] blockEnds) {
    int count = lastSortKeys.length;
    long range = lastSortKeys[count - 1] - lastSortKeys[0];
    int shift = Math.max(0, Long.SIZE - Long.numberOfLeadingZeros(range) - Character.SIZE);
    char[] keyOffsets = new char[count];
    char[] lengths = new char[count];
    for (int i = 0; i < count; i++) {
      keyOffsets[i] = (char) ((lastSortKeys[i] - lastSortKeys[0]) >>> shift);
      long length = blockEnds[i] - (i == 0 ? start : blockEnds[i - 1]);
      if (length > Character.MAX_VALUE || (i > 0 && keyOffsets[i] == keyOffsets[i - 1])) {
        return new Exact(start, maxPaddingLength, lastSortKeys, blockEnds);
      }
      lengths[i] = (char) length;
    }
    return new Packed(start, maxPaddingLength, lastSortKeys[0], shift, keyOffsets, lengths);
  }

  abstract int getBlockCount();

  abstract long getMemoryBytes();

  /**
   * Returns the first block that may hold the first row at or after {@code sortKey}, which must not
   * exceed the page's last key.
   */
  abstract int findFirstBlock(long sortKey);

  /** Returns the last such block, which is the first or the one after it. */
  abstract int findLastBlock(long sortKey);

  /** Returns the lowest key whose search may read {@code block}, which is not the first. */
  abstract long getMinSortKey(int block);

  /** Returns the highest key whose search may read {@code block}, which is not the last. */
  abstract long getMaxSortKey(int block);

  /** Returns the position after the checksum of {@code block}. */
  abstract long getBlockEnd(int block);

  final long getBlockStart(int block) {
    return block == 0
        ? start
        : RunDescriptor.alignBlockStart(getBlockEnd(block - 1), maxPaddingLength);
  }

  /** The entries as the file has them, for large rows and for keys that are close together. */
  private static final class Exact extends BlockPage {
    private final long[] lastSortKeys;
    private final long[] blockEnds;

    Exact(long start, int maxPaddingLength, long[] lastSortKeys, long[] blockEnds) {
      super(start, maxPaddingLength);
      this.lastSortKeys = lastSortKeys;
      this.blockEnds = blockEnds;
    }

    @Override
    int getBlockCount() {
      return blockEnds.length;
    }

    @Override
    long getMemoryBytes() {
      return OBJECT_BYTES + 2L * Long.BYTES * blockEnds.length;
    }

    @Override
    int findFirstBlock(long sortKey) {
      int index = Arrays.binarySearch(lastSortKeys, sortKey);
      return index >= 0 ? index : -index - 1;
    }

    @Override
    int findLastBlock(long sortKey) {
      return findFirstBlock(sortKey);
    }

    @Override
    long getMinSortKey(int block) {
      return lastSortKeys[block - 1] + 1;
    }

    @Override
    long getMaxSortKey(int block) {
      return lastSortKeys[block];
    }

    @Override
    long getBlockEnd(int block) {
      return blockEnds[block];
    }
  }

  /**
   * Four bytes per block. Sort keys are hashes, so 16 bits of their offset in the page's range
   * decide the block for all but about 0.5% of them.
   */
  private static final class Packed extends BlockPage {
    private final long firstSortKey;
    private final int shift;

    /** Strictly ascending. */
    private final char[] keyOffsets;

    /** Each includes the padding before its block. */
    private final char[] lengths;

    Packed(
        long start,
        int maxPaddingLength,
        long firstSortKey,
        int shift,
        char[] keyOffsets,
        char[] lengths) {
      super(start, maxPaddingLength);
      this.firstSortKey = firstSortKey;
      this.shift = shift;
      this.keyOffsets = keyOffsets;
      this.lengths = lengths;
    }

    @Override
    int getBlockCount() {
      return lengths.length;
    }

    @Override
    long getMemoryBytes() {
      return OBJECT_BYTES + 2L * Character.BYTES * lengths.length;
    }

    @Override
    int findFirstBlock(long sortKey) {
      int index = searchOffset(sortKey);
      return index >= 0 ? index : -index - 1;
    }

    @Override
    int findLastBlock(long sortKey) {
      int index = searchOffset(sortKey);
      return index >= 0 ? Math.min(index + 1, lengths.length - 1) : -index - 1;
    }

    @Override
    long getMinSortKey(int block) {
      return firstSortKey + ((long) keyOffsets[block - 1] << shift);
    }

    @Override
    long getMaxSortKey(int block) {
      return firstSortKey + ((keyOffsets[block] + 1L) << shift) - 1;
    }

    @Override
    long getBlockEnd(int block) {
      int length = 0;
      for (int i = 0; i <= block; i++) {
        length += lengths[i];
      }
      return start + length;
    }

    private int searchOffset(long sortKey) {
      return sortKey <= firstSortKey
          ? -1
          : Arrays.binarySearch(keyOffsets, (char) ((sortKey - firstSortKey) >>> shift));
    }
  }
}
