package io.lodestar.parquet.column;

import io.lodestar.core.bytes.ByteReader;
import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.bytes.Bytes;
import java.util.Arrays;

/**
 * The definition levels of a flat optional column, which are a bitmap of its non-null rows. A page
 * has one run: repeated if all rows agree, else bit-packed.
 */
final class DefinitionLevels {
  private DefinitionLevels() {}

  static void encode(long[] bitmap, int rowCount, int valueCount, ByteWriter output) {
    int lengthOffset = output.reserve(Integer.BYTES);
    if (valueCount == 0 || valueCount == rowCount) {
      output.writeVarInt(rowCount << 1);
      output.writeBoolean(valueCount != 0);
    } else {
      int byteCount = Bytes.getBitmapLength(rowCount);
      output.writeVarInt(byteCount << 1 | 1);
      int end = output.getLength() + byteCount;
      for (int word = 0; output.getLength() < end; word++) {
        output.writeLong(bitmap[word]);
      }
      output.truncate(end);
    }
    output.setInt(lengthOffset, output.getLength() - lengthOffset - Integer.BYTES);
  }

  /** Fills {@code bitmap} and returns the number of non-null rows. */
  static int decode(ByteReader input, int rowCount, long[] bitmap) {
    input.skip(Integer.BYTES);
    int header = input.readVarInt();
    if ((header & 1) == 0) {
      boolean isPresent = input.readBoolean();
      Arrays.fill(bitmap, isPresent ? -1L : 0);
      return isPresent ? rowCount : 0;
    }
    int offset = input.skip(header >>> 1);
    int valueCount = 0;
    for (int word = 0; word * Long.SIZE < rowCount; word++) {
      int bitCount = Math.min(Long.SIZE, rowCount - word * Long.SIZE);
      bitmap[word] =
          Bytes.getLong(input.getArray(), offset + word * Long.BYTES)
              & (-1L >>> (Long.SIZE - bitCount));
      valueCount += Long.bitCount(bitmap[word]);
    }
    return valueCount;
  }
}
