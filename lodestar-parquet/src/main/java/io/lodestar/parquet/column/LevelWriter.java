package io.lodestar.parquet.column;

import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.bytes.Bytes;

/**
 * The repetition or definition levels of one page of a nested leaf, as one bit-packed run.
 * Zstandard shrinks equal levels as run-length encoding would.
 */
final class LevelWriter {
  private final int width;
  private final ByteWriter packed = new ByteWriter();
  private long word;
  private int usedBits;
  private int count;

  LevelWriter(int maxLevel) {
    width = getBitWidth(maxLevel);
  }

  static int getBitWidth(int maxLevel) {
    return Integer.SIZE - Integer.numberOfLeadingZeros(maxLevel);
  }

  int getCount() {
    return count;
  }

  void addLevel(int level) {
    count++;
    word |= (long) level << usedBits;
    usedBits += width;
    if (usedBits >= Integer.SIZE) {
      packed.writeInt((int) word);
      word >>>= Integer.SIZE;
      usedBits -= Integer.SIZE;
    }
  }

  /** Appends the levels, unless the maximum is 0, and starts the next page. */
  void finishPage(ByteWriter output) {
    if (width > 0) {
      int groupCount = Bytes.getBitmapLength(count);
      int lengthOffset = output.reserve(Integer.BYTES);
      output.writeVarInt(groupCount << 1 | 1);
      packed.writeLong(word);
      packed.writeLong(0);
      output.writeBytes(packed.getArray(), 0, groupCount * width);
      output.setInt(lengthOffset, output.getLength() - lengthOffset - Integer.BYTES);
    }
    packed.clearAndTrim(ColumnBuffer.MAX_ROW_COUNT);
    word = 0;
    usedBits = 0;
    count = 0;
  }
}
