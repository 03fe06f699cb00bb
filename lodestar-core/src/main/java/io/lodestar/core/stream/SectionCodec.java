package io.lodestar.core.stream;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.lodestar.core.bytes.ByteReader;
import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.bytes.Bytes;
import io.lodestar.core.bytes.MalformedDataException;
import java.util.Arrays;
import net.jpountz.lz4.LZ4Compressor;
import net.jpountz.lz4.LZ4Exception;
import net.jpountz.lz4.LZ4Factory;
import net.jpountz.lz4.LZ4SafeDecompressor;

/**
 * Compresses one section of a block: integers by bit packing, anything else by LZ4 or zstd.
 *
 * <pre>
 * section  byte encoding, varint decodedLength, then by encoding
 * PLAIN    the bytes
 * LZ4      varint length, an LZ4 block
 * ZSTD     varint length, a zstd frame
 * PACKED   byte width, byte bitCount, int64 minimum, bitCount bits of (value - minimum) per value,
 *          least significant bit first, padded to a multiple of 8 bytes
 * </pre>
 */
final class SectionCodec {
  private static final int PLAIN = 0;
  private static final int LZ4 = 1;
  private static final int PACKED = 2;
  private static final int ZSTD = 3;

  /** Wider values save too little to justify their unpacking. */
  private static final int MAX_PACKED_BITS = 56;

  private static final long SIGN_BITS = 0x8080808080808080L;
  private static final int MIN_PACKED_BYTES = 24;
  private static final int MIN_COMPRESSED_BYTES = 128;
  private static final LZ4Compressor COMPRESSOR = LZ4Factory.fastestInstance().fastCompressor();
  private static final LZ4SafeDecompressor DECOMPRESSOR =
      LZ4Factory.fastestInstance().safeDecompressor();

  private SectionCodec() {}

  /** Appends {@code values}, each of {@code width} bytes or {@link DataType#VARIABLE_WIDTH}. */
  static void encodeSection(
      ByteWriter values, int width, Compression compression, ByteWriter output) {
    int length = values.getLength();
    boolean isInteger = width == 1 || width == Integer.BYTES || width == Long.BYTES;
    if ((isInteger && length >= MIN_PACKED_BYTES && tryPack(values, width, output))
        || (length >= MIN_COMPRESSED_BYTES
            && tryCompress(values, compression == Compression.ZSTD, output))) {
      return;
    }
    output.writeByte(PLAIN);
    output.writeSizedBytes(values.getArray(), 0, length);
  }

  /** Appends the next section of {@code input}, of at most {@code maxLength} bytes, decoded. */
  static void decodeSection(ByteReader input, int maxLength, ByteWriter output) {
    int encoding = input.readByte();
    int length = input.readVarInt();
    if (length > maxLength) {
      throw new MalformedDataException(
          "a section of " + length + " bytes exceeds the limit of " + maxLength);
    }
    switch (encoding) {
      case PLAIN -> output.writeBytes(input.getArray(), input.skip(length), length);
      case LZ4, ZSTD -> decompress(input, encoding == ZSTD, length, output);
      case PACKED -> unpack(input, length, output);
      default -> throw new MalformedDataException("unknown section encoding " + encoding);
    }
  }

  private static boolean tryCompress(ByteWriter values, boolean isZstd, ByteWriter output) {
    int start = output.getLength();
    int length = values.getLength();
    output.writeByte(isZstd ? ZSTD : LZ4);
    output.writeVarInt(length);
    int lengthOffset = output.reserve(1);
    int capacity =
        isZstd
            ? ZstdSections.getMaxCompressedLength(length)
            : COMPRESSOR.maxCompressedLength(length);
    int offset = output.reserve(capacity);
    int compressedLength =
        isZstd
            ? ZstdSections.compress(values, output.getArray(), offset, capacity)
            : COMPRESSOR.compress(
                values.getArray(), 0, length, output.getArray(), offset, capacity);
    if (compressedLength > length - length / 8) {
      output.truncate(start);
      return false;
    }
    output.truncate(offset + compressedLength);
    output.finishSizedSection(lengthOffset);
    return true;
  }

  private static void decompress(ByteReader input, boolean isZstd, int length, ByteWriter output) {
    int compressedLength = input.readVarInt();
    int source = input.skip(compressedLength);
    int target = output.reserve(length);
    try {
      int actualLength =
          isZstd
              ? ZstdSections.decompress(
                  input.getArray(), source, compressedLength, output.getArray(), target, length)
              : DECOMPRESSOR.decompress(
                  input.getArray(), source, compressedLength, output.getArray(), target, length);
      if (actualLength != length) {
        throw new MalformedDataException(
            "a compressed section has " + actualLength + " bytes; expected " + length);
      }
    } catch (LZ4Exception e) {
      throw new MalformedDataException("invalid LZ4 section", e);
    }
  }

  private static boolean tryPack(ByteWriter values, int width, ByteWriter output) {
    byte[] array = values.getArray();
    int length = values.getLength();
    if (width == 1) {
      return tryPackBytes(array, length, output);
    }
    long minimum = Long.MAX_VALUE;
    long maximum = Long.MIN_VALUE;
    for (int offset = 0; offset < length; offset += width) {
      long value = getValue(array, offset, width);
      minimum = Math.min(minimum, value);
      maximum = Math.max(maximum, value);
    }
    int bitCount = Long.SIZE - Long.numberOfLeadingZeros(maximum - minimum);
    if (bitCount > MAX_PACKED_BITS || bitCount >= width * Byte.SIZE) {
      return false;
    }
    int position = startPackedSection(length, width, bitCount, minimum, output);
    byte[] target = output.getArray();
    long word = 0;
    int usedBits = 0;
    // Every value stores a whole word, which spares a branch that is often mispredicted.
    for (int offset = 0; bitCount > 0 && offset < length; offset += width) {
      word |= (getValue(array, offset, width) - minimum) << usedBits;
      Bytes.putLong(target, position, word);
      usedBits += bitCount;
      position += usedBits >>> 3;
      word >>>= usedBits & ~7;
      usedBits &= 7;
    }
    return true;
  }

  /** Packs eight values at a time. They are small or all equal, so the minimum is not searched. */
  private static boolean tryPackBytes(byte[] array, int length, ByteWriter output) {
    if (Arrays.equals(array, 0, length - 1, array, 1, length)) {
      startPackedSection(length, 1, 0, array[0], output);
      return true;
    }
    int usedBits = 0;
    for (int offset = 0; offset < length; offset++) {
      usedBits |= array[offset];
    }
    if (usedBits < 0) {
      return false;
    }
    int bitCount = Integer.SIZE - Integer.numberOfLeadingZeros(usedBits);
    int position = startPackedSection(length, 1, bitCount, 0, output);
    for (int offset = 0; offset < length; offset += Long.BYTES, position += bitCount) {
      long word =
          offset + Long.BYTES <= length
              ? Bytes.getLong(array, offset)
              : Bytes.getLong(array, length - Long.BYTES)
                  >>> (Byte.SIZE * (offset + Long.BYTES - length));
      word = (word & 0x00ff00ff00ff00ffL) | ((word >>> 8) & 0x00ff00ff00ff00ffL) << bitCount;
      word = (word & 0x0000ffff0000ffffL) | ((word >>> 16) & 0x0000ffff0000ffffL) << (2 * bitCount);
      word = (word & 0xffffffffL) | (word >>> 32) << (4 * bitCount);
      Bytes.putLong(output.getArray(), position, word);
    }
    return true;
  }

  /** Returns the offset of the zeroed bits. A word may be stored at any offset within them. */
  @CanIgnoreReturnValue
  private static int startPackedSection(
      int length, int width, int bitCount, long minimum, ByteWriter output) {
    output.writeByte(PACKED);
    output.writeVarInt(length);
    output.writeByte(width);
    output.writeByte(bitCount);
    output.writeLong(minimum);
    int offset = output.writeZeros((countWords(length / width, bitCount) + 1) * Long.BYTES);
    output.truncate(output.getLength() - Long.BYTES);
    return offset;
  }

  private static int countWords(int valueCount, int bitCount) {
    return (int) (((long) valueCount * bitCount + Long.SIZE - 1) / Long.SIZE);
  }

  private static void unpack(ByteReader input, int length, ByteWriter output) {
    int width = input.readByte();
    int bitCount = input.readByte();
    if ((width != 1 && width != Integer.BYTES && width != Long.BYTES)
        || length % width != 0
        || bitCount > Math.min(MAX_PACKED_BITS, width * Byte.SIZE)) {
      throw new MalformedDataException(
          "invalid packed section: length=" + length + ", width=" + width + ", bits=" + bitCount);
    }
    long minimum = input.readLong();
    int wordCount = countWords(length / width, bitCount);
    byte[] source = input.getArray();
    int sourceOffset = input.skip(wordCount * Long.BYTES);
    int start = output.reserve(length);
    byte[] target = output.getArray();
    int count = length / width;
    // A value is read with one unaligned load, for which the frame's last bytes need padding.
    if (sourceOffset + (wordCount + 1) * Long.BYTES > source.length) {
      source =
          Arrays.copyOfRange(source, sourceOffset, sourceOffset + (wordCount + 1) * Long.BYTES);
      sourceOffset = 0;
    }
    if (width == Long.BYTES) {
      unpackLongs(source, sourceOffset, bitCount, minimum, target, start, count);
    } else if (width == Integer.BYTES) {
      unpackInts(source, sourceOffset, bitCount, minimum, target, start, count);
    } else if (bitCount == 0) {
      Arrays.fill(target, start, start + length, (byte) minimum);
    } else {
      int index = unpackBytes(source, sourceOffset, bitCount, minimum, target, start, count);
      for (; index < count; index++) {
        target[start + index] = (byte) (minimum + getBits(source, sourceOffset, index, bitCount));
      }
    }
  }

  private static void unpackLongs(
      byte[] source,
      int sourceOffset,
      int bitCount,
      long minimum,
      byte[] target,
      int start,
      int count) {
    for (int index = 0; index < count; index++) {
      long value = minimum + getBits(source, sourceOffset, index, bitCount);
      Bytes.putLong(target, start + index * Long.BYTES, value);
    }
  }

  private static void unpackInts(
      byte[] source,
      int sourceOffset,
      int bitCount,
      long minimum,
      byte[] target,
      int start,
      int count) {
    for (int index = 0; index < count; index++) {
      long value = minimum + getBits(source, sourceOffset, index, bitCount);
      Bytes.putInt(target, start + index * Integer.BYTES, (int) value);
    }
  }

  private static long getBits(byte[] source, int sourceOffset, int index, int bitCount) {
    int bit = index * bitCount;
    return (Bytes.getLong(source, sourceOffset + (bit >>> 3)) >>> (bit & 7))
        & ((1L << bitCount) - 1);
  }

  /** Unpacks one-byte values eight at a time, and returns how many of {@code count} those were. */
  private static int unpackBytes(
      byte[] source,
      int sourceOffset,
      int bitCount,
      long minimum,
      byte[] target,
      int start,
      int count) {
    long quadMask = (1L << (4 * bitCount)) - 1;
    long pairMask = ((1L << (2 * bitCount)) - 1) * 0x0000000100000001L;
    long valueMask = ((1L << bitCount) - 1) * 0x0001000100010001L;
    long minimums = (minimum & 0xff) * 0x0101010101010101L;
    int groupCount = count / Long.BYTES;
    for (int group = 0; group < groupCount; group++) {
      long word = Bytes.getLong(source, sourceOffset + group * bitCount);
      word = (word & quadMask) | ((word >>> (4 * bitCount)) & quadMask) << 32;
      word = (word & pairMask) | ((word >>> (2 * bitCount)) & pairMask) << 16;
      word = (word & valueMask) | ((word >>> bitCount) & valueMask) << 8;
      // An addition per byte, with no carry between them.
      long sums = ((word & ~SIGN_BITS) + (minimums & ~SIGN_BITS)) ^ ((word ^ minimums) & SIGN_BITS);
      Bytes.putLong(target, start + group * Long.BYTES, sums);
    }
    return groupCount * Long.BYTES;
  }

  private static long getValue(byte[] array, int offset, int width) {
    return width == Long.BYTES ? Bytes.getLong(array, offset) : Bytes.getInt(array, offset);
  }
}
