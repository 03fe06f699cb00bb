package io.lodestar.parquet.column;

import io.lodestar.core.bytes.ByteReader;
import io.lodestar.core.bytes.Bytes;

/** Reads what a {@link LevelWriter} wrote, in place. */
final class LevelReader {
  private static final byte[] ZEROS = new byte[Integer.BYTES];

  private final int maxLevel;
  private final int width;
  private final int mask;
  private byte[] array = ZEROS;
  private int offset;

  LevelReader(int maxLevel) {
    this.maxLevel = maxLevel;
    width = LevelWriter.getBitWidth(maxLevel);
    mask = (1 << width) - 1;
  }

  /** Skips one page's levels in {@code input}, whose array has padding. */
  void wrap(ByteReader input) {
    if (width > 0) {
      input.skip(Integer.BYTES);
      offset = input.skip((input.readVarInt() >>> 1) * width);
      array = input.getArray();
    }
  }

  void releaseArray() {
    array = ZEROS;
  }

  int getLevel(int index) {
    int bit = index * width;
    return Bytes.getInt(array, offset + (bit >>> 3)) >>> (bit & 7) & mask;
  }

  /** Returns how many of the first {@code count} levels are the maximum. */
  int countMaxLevels(int count) {
    int maxCount = 0;
    for (int index = 0; index < count; index++) {
      maxCount += getLevel(index) == maxLevel ? 1 : 0;
    }
    return maxCount;
  }
}
