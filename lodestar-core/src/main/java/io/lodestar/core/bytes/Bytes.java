package io.lodestar.core.bytes;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** Little-endian access to byte arrays at absolute offsets. */
public final class Bytes {
  private static final VarHandle INTS =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private Bytes() {}

  public static int getInt(byte[] array, int offset) {
    return (int) INTS.get(array, offset);
  }

  public static long getLong(byte[] array, int offset) {
    return (long) LONGS.get(array, offset);
  }

  public static void putInt(byte[] array, int offset, int value) {
    INTS.set(array, offset, value);
  }

  public static void putLong(byte[] array, int offset, long value) {
    LONGS.set(array, offset, value);
  }

  /** Writes an unsigned varint at {@code offset}, and returns its end. */
  @CanIgnoreReturnValue
  public static int putVarLong(byte[] array, int offset, long value) {
    while ((value & ~0x7fL) != 0) {
      array[offset++] = (byte) (value | 0x80);
      value >>>= 7;
    }
    array[offset] = (byte) value;
    return offset + 1;
  }

  /** Decodes an unsigned varint from bytes that were already validated. */
  public static int getVarInt(byte[] array, int offset) {
    int next = array[offset];
    if (next >= 0) {
      return next;
    }
    int value = next & 0x7f;
    for (int shift = 7; next < 0; shift += 7) {
      next = array[++offset];
      value |= (next & 0x7f) << shift;
    }
    return value;
  }

  /** Returns the length of the shortest varint that encodes the non-negative {@code value}. */
  public static int getVarIntLength(int value) {
    return (38 - Integer.numberOfLeadingZeros(value | 1)) / 7;
  }

  /** Returns bit {@code index} of the bitmap at {@code offset}, least significant bit first. */
  public static boolean getBit(byte[] array, int offset, int index) {
    return (array[offset + (index >>> 3)] & (1 << (index & 7))) != 0;
  }

  public static void setBit(byte[] array, int offset, int index) {
    array[offset + (index >>> 3)] |= (byte) (1 << (index & 7));
  }

  public static void clearBit(byte[] array, int offset, int index) {
    array[offset + (index >>> 3)] &= (byte) ~(1 << (index & 7));
  }

  public static int getBitmapLength(int bitCount) {
    return (bitCount + 7) >>> 3;
  }
}
