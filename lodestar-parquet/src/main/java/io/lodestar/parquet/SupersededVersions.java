package io.lodestar.parquet;

import org.jspecify.annotations.Nullable;
import org.roaringbitmap.longlong.Roaring64NavigableMap;

/** The versions of one bucket that a later change has replaced. */
final class SupersededVersions {
  private static final int BLOCK_SHIFT = 16;

  private final long baseEndOffset;

  /** Versions in the base, which are sparse. */
  private final Roaring64NavigableMap baseVersions = new Roaring64NavigableMap(false, false);

  /** Later versions, which are dense: plain bitmaps of 65,536 bits each, created on first use. */
  private final long[] @Nullable [] blocks;

  SupersededVersions(long baseEndOffset, long endOffset) {
    this.baseEndOffset = baseEndOffset;
    blocks = new long[Math.toIntExact(((endOffset - baseEndOffset) >>> BLOCK_SHIFT) + 1)][];
  }

  void add(long version) {
    long index = version - baseEndOffset;
    if (index < 0) {
      baseVersions.addLong(version);
      return;
    }
    long[] block = blocks[(int) (index >>> BLOCK_SHIFT)];
    if (block == null) {
      block = new long[(1 << BLOCK_SHIFT) / Long.SIZE];
      blocks[(int) (index >>> BLOCK_SHIFT)] = block;
    }
    block[getWordIndex(index)] |= 1L << index;
  }

  boolean contains(long version) {
    long index = version - baseEndOffset;
    if (index < 0) {
      return baseVersions.contains(version);
    }
    long[] block = blocks[(int) (index >>> BLOCK_SHIFT)];
    return block != null && (block[getWordIndex(index)] & (1L << index)) != 0;
  }

  private static int getWordIndex(long index) {
    return ((int) index & ((1 << BLOCK_SHIFT) - 1)) >>> 6;
  }
}
