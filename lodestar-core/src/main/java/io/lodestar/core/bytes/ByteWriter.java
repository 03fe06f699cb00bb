package io.lodestar.core.bytes;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Objects;

/** A growable, reusable output buffer. Integers are little-endian; varints are unsigned LEB128. */
public final class ByteWriter {
  private byte[] array;
  private int length;

  public ByteWriter() {
    this(64);
  }

  public ByteWriter(int initialCapacity) {
    array = new byte[initialCapacity];
  }

  /** Returns the backing array, which a later write may replace. */
  public byte[] getArray() {
    return array;
  }

  public int getLength() {
    return length;
  }

  /** Discards everything after the first {@code newLength} bytes. */
  public void truncate(int newLength) {
    length = Objects.checkIndex(newLength, length + 1);
  }

  public void clear() {
    length = 0;
  }

  /**
   * Clears the buffer, and frees its array if one large write grew it beyond {@code maxCapacity}.
   */
  public void clearAndTrim(int maxCapacity) {
    length = 0;
    if (array.length > maxCapacity) {
      array = new byte[64];
    }
  }

  /** Appends {@code count} bytes of undefined content and returns their offset. */
  @CanIgnoreReturnValue
  public int reserve(int count) {
    int offset = length;
    if (count > array.length - offset) {
      grow(count);
    }
    length = offset + count;
    return offset;
  }

  /** Appends {@code count} zero bytes and returns their offset. */
  @CanIgnoreReturnValue
  public int writeZeros(int count) {
    int offset = reserve(count);
    Arrays.fill(array, offset, length, (byte) 0);
    return offset;
  }

  public void writeByte(int value) {
    int offset = reserve(1);
    array[offset] = (byte) value;
  }

  public void writeBoolean(boolean value) {
    writeByte(value ? 1 : 0);
  }

  public void writeInt(int value) {
    int offset = reserve(Integer.BYTES);
    Bytes.putInt(array, offset, value);
  }

  public void writeLong(long value) {
    int offset = reserve(Long.BYTES);
    Bytes.putLong(array, offset, value);
  }

  /** Overwrites four bytes that were written earlier, such as a length prefix. */
  public void setInt(int offset, int value) {
    Bytes.putInt(array, offset, value);
  }

  /** Writes a non-negative int in 1 to 5 bytes. */
  public void writeVarInt(int value) {
    writeVarLong(value);
  }

  /** Writes a long in 1 to 10 bytes. Negative values take 10. */
  public void writeVarLong(long value) {
    int offset = reserve(10);
    length = Bytes.putVarLong(array, offset, value);
  }

  public void writeBytes(byte[] source) {
    writeBytes(source, 0, source.length);
  }

  public void writeBytes(ByteWriter source) {
    writeBytes(source.array, 0, source.length);
  }

  public void writeBytes(byte[] source, int sourceOffset, int count) {
    int offset = reserve(count);
    System.arraycopy(source, sourceOffset, array, offset, count);
  }

  /** Writes a varint length, then the bytes. */
  public void writeSizedBytes(byte[] source, int sourceOffset, int count) {
    writeVarInt(count);
    writeBytes(source, sourceOffset, count);
  }

  public void writeSizedBytes(byte[] source) {
    writeSizedBytes(source, 0, source.length);
  }

  /** Writes a varint length, then UTF-8. */
  public void writeString(String value) {
    writeSizedBytes(value.getBytes(StandardCharsets.UTF_8));
  }

  /**
   * Turns the byte reserved at {@code lengthOffset} into the varint length of everything after it,
   * for a section whose length was not known beforehand.
   */
  public void finishSizedSection(int lengthOffset) {
    int count = length - lengthOffset - 1;
    int prefixLength = Bytes.getVarIntLength(count);
    if (prefixLength > 1) {
      reserve(prefixLength - 1);
      System.arraycopy(array, lengthOffset + 1, array, lengthOffset + prefixLength, count);
    }
    Bytes.putVarLong(array, lengthOffset, count);
  }

  public byte[] toByteArray() {
    return Arrays.copyOf(array, length);
  }

  private void grow(int count) {
    int required = Math.addExact(length, count);
    array = Arrays.copyOf(array, Math.max(required, array.length * 2));
  }

  /** Writes the varint count, and each value as a varint. */
  public void writeVarLongs(long[] values) {
    writeVarInt(values.length);
    for (long value : values) {
      writeVarLong(value);
    }
  }
}
