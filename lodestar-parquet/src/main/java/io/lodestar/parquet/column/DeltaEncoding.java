package io.lodestar.parquet.column;

import io.lodestar.core.bytes.ByteReader;
import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.bytes.Bytes;
import io.lodestar.core.bytes.MalformedDataException;
import java.util.Arrays;

/** Parquet's {@code DELTA_BINARY_PACKED}, with blocks of four miniblocks of 32 values. */
final class DeltaEncoding {
  private static final int MINIBLOCK_COUNT = 4;
  private static final int MINIBLOCK_SIZE = 32;
  static final int BLOCK_SIZE = MINIBLOCK_COUNT * MINIBLOCK_SIZE;

  private DeltaEncoding() {}

  /**
   * Encodes the first {@code count} values, at least one. Differences wrap around at the width of
   * the physical type.
   *
   * @param deltas scratch space of {@link #BLOCK_SIZE} elements
   */
  static void encode(long[] values, int count, boolean isInt32, long[] deltas, ByteWriter output) {
    output.writeVarInt(BLOCK_SIZE);
    output.writeVarInt(MINIBLOCK_COUNT);
    output.writeVarInt(count);
    writeZigZag(values[0], output);
    for (int start = 1; start < count; start += BLOCK_SIZE) {
      int size = Math.min(BLOCK_SIZE, count - start);
      long minDelta = Long.MAX_VALUE;
      for (int index = 0; index < size; index++) {
        long delta = values[start + index] - values[start + index - 1];
        deltas[index] = isInt32 ? (int) delta : delta;
        minDelta = Math.min(minDelta, deltas[index]);
      }
      Arrays.fill(deltas, size, BLOCK_SIZE, minDelta);
      writeZigZag(minDelta, output);
      int widthsOffset = output.writeZeros(MINIBLOCK_COUNT);
      for (int from = 0; from < size; from += MINIBLOCK_SIZE) {
        long usedBits = 0;
        for (int index = from; index < from + MINIBLOCK_SIZE; index++) {
          deltas[index] -= minDelta;
          usedBits |= deltas[index];
        }
        int width = Long.SIZE - Long.numberOfLeadingZeros(usedBits);
        output.getArray()[widthsOffset++] = (byte) width;
        if (width > 0) {
          BitPacking.pack(deltas, from, MINIBLOCK_SIZE, width, output);
        }
      }
    }
  }

  /**
   * Decodes {@code count} values. Only the low 32 bits of an {@code INT32} value are meaningful.
   */
  static void decode(ByteReader input, long[] values, int count) {
    if (input.readVarInt() != BLOCK_SIZE
        || input.readVarInt() != MINIBLOCK_COUNT
        || input.readVarInt() != count) {
      throw new MalformedDataException(
          "the delta header does not describe " + count + " values in blocks of " + BLOCK_SIZE);
    }
    byte[] array = input.getArray();
    values[0] = readZigZag(input);
    for (int start = 1; start < count; start += BLOCK_SIZE) {
      int end = Math.min(start + BLOCK_SIZE, count);
      long minDelta = readZigZag(input);
      int widthsOffset = input.skip(MINIBLOCK_COUNT);
      for (int from = start; from < end; from += MINIBLOCK_SIZE) {
        int width = array[widthsOffset++];
        int offset = input.skip(width * MINIBLOCK_SIZE / Byte.SIZE);
        decodeMiniblock(
            array, offset, width, minDelta, values, from, Math.min(from + MINIBLOCK_SIZE, end));
      }
    }
  }

  /** Fills {@code values[from, to)}, which continue from the element before them. */
  private static void decodeMiniblock(
      byte[] array, int offset, int width, long minDelta, long[] values, int from, int to) {
    long value = values[from - 1];
    if (width > BitPacking.MAX_SINGLE_READ_WIDTH) {
      BitPacking.unpack(array, offset, width, values, from, to - from);
      for (int index = from; index < to; index++) {
        value += values[index] + minDelta;
        values[index] = value;
      }
    } else if (width == 0) {
      for (int index = from; index < to; index++) {
        value += minDelta;
        values[index] = value;
      }
    } else {
      long mask = (1L << width) - 1;
      for (int index = from, bit = 0; index < to; index++, bit += width) {
        value += ((Bytes.getLong(array, offset + (bit >>> 3)) >>> (bit & 7)) & mask) + minDelta;
        values[index] = value;
      }
    }
  }

  private static void writeZigZag(long value, ByteWriter output) {
    output.writeVarLong((value << 1) ^ (value >> 63));
  }

  private static long readZigZag(ByteReader input) {
    long encoded = input.readVarLong();
    return (encoded >>> 1) ^ -(encoded & 1);
  }
}
