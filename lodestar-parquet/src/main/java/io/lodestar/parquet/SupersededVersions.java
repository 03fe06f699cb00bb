package io.lodestar.parquet;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The versions of one bucket that a later change has replaced, within a window. If they outgrow the
 * memory limit, the window's end moves down. All additions precede the first query, and queries are
 * fastest in ascending order.
 *
 * <p>The layout is that of a Roaring bitmap. But versions arrive in random order, so a sparse block
 * is appended to, and sorted once; see journal/scan-splits.md.
 */
final class SupersededVersions {
  private static final int BLOCK_SHIFT = Character.SIZE;

  /** At this many versions, a list is as long as a bitmap. */
  private static final int BITMAP_LENGTH = (1 << BLOCK_SHIFT) / Character.SIZE;

  private static final int DIRECTORY_ENTRY_BYTES = 8;
  private static final int ARRAY_HEADER_BYTES = 16;
  private static final int LIST_INCREMENT = 8;

  /** Above this length, sorting through a bitmap is faster than by comparison. */
  private static final int MAX_COMPARISON_SORT_LENGTH = 128;

  private static final int IS_BITMAP = -1;

  private final long startVersion;
  private final long maxBytes;

  /**
   * For each 65,536 versions: null, a list of the low 16 bits of the replaced ones, or a bitmap.
   */
  private final char[] @Nullable [] blocks;

  /** The length of each list, or {@link #IS_BITMAP}. */
  private final int[] lengths;

  private long endVersion;
  private long byteCount;

  // The list of the last query, and the index of its first element that is not below that version.
  private int sortedBlock = -1;
  private int listIndex;

  SupersededVersions(long startVersion, long maxEndVersion, long maxBytes) {
    this.startVersion = startVersion;
    this.maxBytes = maxBytes;
    long maxBlockCount = Math.max(1, Math.min(maxBytes / 4 / DIRECTORY_ENTRY_BYTES, 1 << 30));
    endVersion =
        startVersion + Math.min(maxEndVersion - startVersion, maxBlockCount << BLOCK_SHIFT);
    int blockCount = (int) countBlocks(endVersion - startVersion);
    blocks = new char[blockCount][];
    lengths = new int[blockCount];
    byteCount = (long) blockCount * DIRECTORY_ENTRY_BYTES;
  }

  /**
   * Returns an upper bound for a window of {@code versionCount} and {@code changeCount} additions.
   */
  static long computeMaxBytes(long versionCount, long changeCount) {
    long blockCount = countBlocks(versionCount);
    return blockCount * DIRECTORY_ENTRY_BYTES
        + Math.min(blockCount, changeCount) * getArrayBytes(LIST_INCREMENT)
        + Math.min(blockCount * BITMAP_LENGTH, changeCount + changeCount / 4) * Character.BYTES;
  }

  /** Returns the exclusive end of the window, which is above its start. */
  long getEndVersion() {
    return endVersion;
  }

  long getByteCount() {
    return byteCount;
  }

  /** Ignores a version outside the window. */
  void add(long version) {
    if (version < startVersion || version >= endVersion) {
      return;
    }
    int block = (int) ((version - startVersion) >>> BLOCK_SHIFT);
    char lowBits = (char) (version - startVersion);
    char[] array = blocks[block];
    int length = lengths[block];
    if (array == null || length == array.length) {
      growBlock(block);
      add(version);
    } else if (length == IS_BITMAP) {
      setBit(array, lowBits);
    } else {
      array[length] = lowBits;
      lengths[block] = length + 1;
    }
  }

  /** {@code version} must be in the window. */
  boolean contains(long version) {
    int block = (int) ((version - startVersion) >>> BLOCK_SHIFT);
    char lowBits = (char) (version - startVersion);
    char[] array = blocks[block];
    if (array == null) {
      return false;
    }
    int length = lengths[block];
    if (length == IS_BITMAP) {
      return (array[lowBits >>> 4] & (1 << (lowBits & 15))) != 0;
    }
    if (block != sortedBlock) {
      length = sortList(array, length);
      lengths[block] = length;
      sortedBlock = block;
      listIndex = 0;
    } else if (listIndex > 0 && array[listIndex - 1] >= lowBits) {
      listIndex = 0;
    }
    while (listIndex < length && array[listIndex] < lowBits) {
      listIndex++;
    }
    return listIndex < length && array[listIndex] == lowBits;
  }

  private void growBlock(int block) {
    char[] list = blocks[block];
    int length = lengths[block];
    if (length == BITMAP_LENGTH) {
      blocks[block] = toBitmap(requireNonNull(list), length);
      lengths[block] = IS_BITMAP;
      return;
    }
    int capacity = Math.min(BITMAP_LENGTH, length + length / 4 + LIST_INCREMENT);
    blocks[block] = list == null ? new char[capacity] : Arrays.copyOf(list, capacity);
    byteCount += getArrayBytes(capacity) - (list == null ? 0 : getArrayBytes(length));
    // The first block stays, so that every window has rows.
    for (int last = (int) countBlocks(endVersion - startVersion) - 1;
        byteCount > maxBytes && last > 0;
        last--) {
      char[] dropped = blocks[last];
      byteCount -= dropped == null ? 0 : getArrayBytes(dropped.length);
      blocks[last] = null;
      endVersion = startVersion + ((long) last << BLOCK_SHIFT);
    }
  }

  /** Returns the new length, which is lower if duplicates were removed. */
  private static int sortList(char[] list, int length) {
    if (length <= MAX_COMPARISON_SORT_LENGTH) {
      Arrays.sort(list, 0, length);
      return length;
    }
    char[] bitmap = toBitmap(list, length);
    int count = 0;
    for (int word = 0; word < BITMAP_LENGTH; word++) {
      for (int bits = bitmap[word]; bits != 0; bits &= bits - 1) {
        list[count++] = (char) ((word << 4) + Integer.numberOfTrailingZeros(bits));
      }
    }
    return count;
  }

  private static char[] toBitmap(char[] list, int length) {
    char[] bitmap = new char[BITMAP_LENGTH];
    for (int index = 0; index < length; index++) {
      setBit(bitmap, list[index]);
    }
    return bitmap;
  }

  private static void setBit(char[] bitmap, char bit) {
    bitmap[bit >>> 4] = (char) (bitmap[bit >>> 4] | (1 << (bit & 15)));
  }

  private static long countBlocks(long versionCount) {
    return ((versionCount - 1) >> BLOCK_SHIFT) + 1;
  }

  private static long getArrayBytes(int length) {
    return ARRAY_HEADER_BYTES + (long) length * Character.BYTES;
  }
}
