package io.lodestar.core.bytes;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/**
 * A reusable, bounds-checked cursor over what a {@link ByteWriter} wrote. Every method throws
 * {@link MalformedDataException} on input that is truncated or out of range.
 */
public final class ByteReader {
  private static final byte[] EMPTY = new byte[0];

  private byte[] array;
  private int position;
  private int limit;

  public ByteReader() {
    this(EMPTY);
  }

  public ByteReader(byte[] array) {
    this(array, 0, array.length);
  }

  public ByteReader(byte[] array, int offset, int length) {
    this.array = array;
    this.position = offset;
    this.limit = offset + length;
  }

  @CanIgnoreReturnValue
  public ByteReader wrap(byte[] newArray, int offset, int length) {
    array = newArray;
    position = offset;
    limit = offset + length;
    return this;
  }

  /** Drops the reference to the array, so that a long-lived reader does not keep it in memory. */
  public void clear() {
    wrap(EMPTY, 0, 0);
  }

  public byte[] getArray() {
    return array;
  }

  /** Returns the offset of the next byte in {@link #getArray}. */
  public int getPosition() {
    return position;
  }

  public int getRemaining() {
    return limit - position;
  }

  public boolean hasRemaining() {
    return position < limit;
  }

  /** Skips {@code count} bytes and returns the offset of the first. */
  @CanIgnoreReturnValue
  public int skip(int count) {
    int offset = position;
    if (count < 0 || count > limit - offset) {
      throw newTruncationException(count);
    }
    position = offset + count;
    return offset;
  }

  /** Reads one unsigned byte. */
  public int readByte() {
    return array[skip(1)] & 0xff;
  }

  public boolean readBoolean() {
    return readByte() != 0;
  }

  public int readInt() {
    return Bytes.getInt(array, skip(Integer.BYTES));
  }

  public long readLong() {
    return Bytes.getLong(array, skip(Long.BYTES));
  }

  /** Reads a non-negative int. */
  public int readVarInt() {
    long value = readVarLong();
    if (value < 0 || value > Integer.MAX_VALUE) {
      throw new MalformedDataException("varint " + value + " exceeds the int range");
    }
    return (int) value;
  }

  /** Reads an element count, which cannot exceed the remaining bytes and so is safe to allocate. */
  public int readCount() {
    int count = readVarInt();
    if (count > getRemaining()) {
      throw newTruncationException(count);
    }
    return count;
  }

  public long readVarLong() {
    long next = array[skip(1)];
    return next >= 0 ? next : readVarLongTail(next & 0x7f);
  }

  public long[] readVarLongs() {
    long[] values = new long[readCount()];
    Arrays.setAll(values, index -> readVarLong());
    return values;
  }

  public byte[] readBytes(int count) {
    int offset = skip(count);
    return Arrays.copyOfRange(array, offset, offset + count);
  }

  public byte[] readSizedBytes() {
    return readBytes(readVarInt());
  }

  public String readString() {
    int length = readVarInt();
    return new String(array, skip(length), length, StandardCharsets.UTF_8);
  }

  private long readVarLongTail(long value) {
    for (int shift = 7; shift < Long.SIZE; shift += 7) {
      long next = array[skip(1)];
      value |= (next & 0x7f) << shift;
      if (next > 0) {
        return value;
      }
      if (next == 0) {
        // Keys are compared as bytes, so a length must have exactly one encoding.
        throw new MalformedDataException("varint " + value + " is not in its shortest form");
      }
    }
    throw new MalformedDataException("varint is longer than 10 bytes");
  }

  private MalformedDataException newTruncationException(int count) {
    return new MalformedDataException(
        "expected " + count + " more bytes at offset " + position + ", found " + getRemaining());
  }
}
