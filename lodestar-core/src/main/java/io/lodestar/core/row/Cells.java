package io.lodestar.core.row;

import com.google.common.base.Utf8;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.lodestar.core.bytes.ByteReader;
import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.bytes.Bytes;
import io.lodestar.core.bytes.MalformedDataException;
import io.lodestar.core.schema.Column;
import io.lodestar.core.schema.DataType;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.time.LocalDate;
import java.util.Arrays;
import java.util.UUID;

/**
 * Operations on encoded cells. A cell is one non-null value:
 *
 * <pre>
 * BOOLEAN                 1 byte, 0 or 1
 * INT, DATE, FLOAT        4 bytes, little-endian (DATE: days since the epoch)
 * BIGINT, TIMESTAMP,
 * DOUBLE, DECIMAL(p≤18)   8 bytes, little-endian (TIMESTAMP: microseconds; DECIMAL: unscaled)
 * DECIMAL(p&gt;18), UUID     16 bytes, big-endian (DECIMAL: unscaled, two's complement)
 * STRING, BYTES           varint length, then the bytes (STRING: UTF-8)
 * </pre>
 */
public final class Cells {
  private static final int WIDE_LENGTH = 16;
  private static final long[] POWERS_OF_TEN =
      java.util.stream.LongStream.iterate(1, power -> power * 10)
          .limit(DataType.MAX_COMPACT_PRECISION + 1)
          .toArray();

  private Cells() {}

  /** Decodes a cell to the Java class that {@link Values} names for {@code type}. */
  public static Object read(DataType type, byte[] array, int offset) {
    return switch (type.kind()) {
      case BOOLEAN -> array[offset] != 0;
      case INT -> Bytes.getInt(array, offset);
      case BIGINT -> Bytes.getLong(array, offset);
      case FLOAT -> getFloat(array, offset);
      case DOUBLE -> getDouble(array, offset);
      case DECIMAL -> getDecimal(type, array, offset);
      case STRING ->
          new String(
              array,
              getContentOffset(array, offset),
              Bytes.getVarInt(array, offset),
              StandardCharsets.UTF_8);
      case BYTES ->
          Arrays.copyOfRange(array, getContentOffset(array, offset), getContentEnd(array, offset));
      case DATE -> LocalDate.ofEpochDay(Bytes.getInt(array, offset));
      case TIMESTAMP -> Timestamps.toInstant(Bytes.getLong(array, offset));
      case UUID -> {
        ByteBuffer buffer = ByteBuffer.wrap(array, offset, WIDE_LENGTH);
        yield new UUID(buffer.getLong(), buffer.getLong());
      }
    };
  }

  /** Encodes {@code value} after {@link Values#convert}, whose exceptions it passes on. */
  public static void write(Column column, Object value, ByteWriter output) {
    Object converted = Values.convert(column, value);
    switch (column.type().kind()) {
      case BOOLEAN -> output.writeBoolean((Boolean) converted);
      case INT -> output.writeInt((Integer) converted);
      case BIGINT -> output.writeLong((Long) converted);
      case FLOAT -> output.writeInt(Float.floatToIntBits((Float) converted));
      case DOUBLE -> output.writeLong(Double.doubleToLongBits((Double) converted));
      case DECIMAL -> writeDecimal(column.type(), ((BigDecimal) converted).unscaledValue(), output);
      case STRING -> output.writeString((String) converted);
      case BYTES -> output.writeSizedBytes((byte[]) converted);
      case DATE -> output.writeInt((int) ((LocalDate) converted).toEpochDay());
      case TIMESTAMP -> output.writeLong(Timestamps.toMicros((Instant) converted));
      case UUID -> {
        output.writeLong(Long.reverseBytes(((UUID) converted).getMostSignificantBits()));
        output.writeLong(Long.reverseBytes(((UUID) converted).getLeastSignificantBits()));
      }
    }
  }

  /**
   * Skips one untrusted cell, or throws {@link MalformedDataException} if it is not a value of
   * {@code column}.
   */
  public static void validate(Column column, ByteReader input) {
    DataType type = column.type();
    int width = type.getWidth();
    int length = width == DataType.VARIABLE_WIDTH ? input.readVarInt() : width;
    int offset = input.skip(length);
    byte[] array = input.getArray();
    boolean valid =
        switch (type.kind()) {
          case BOOLEAN -> (array[offset] & ~1) == 0;
          case STRING -> isAscii(array, offset, length) || Utf8.isWellFormed(array, offset, length);
          case DECIMAL ->
              width == Long.BYTES
                  ? fitsPrecision(type, Bytes.getLong(array, offset))
                  : getDecimal(type, array, offset).precision() <= type.precision();
          default -> true;
        };
    if (!valid) {
      throw new MalformedDataException("column '" + column.name() + "' holds an invalid " + type);
    }
  }

  /**
   * Orders two cells. Strings, bytes and UUIDs compare as unsigned bytes. The two floating-point
   * zeros are equal, and NaN is equal to itself and above every number.
   */
  public static int compare(
      DataType type, byte[] left, int leftOffset, byte[] right, int rightOffset) {
    return switch (type.kind()) {
      case BOOLEAN -> left[leftOffset] - right[rightOffset];
      case INT, DATE ->
          Integer.compare(Bytes.getInt(left, leftOffset), Bytes.getInt(right, rightOffset));
      case BIGINT, TIMESTAMP ->
          Long.compare(Bytes.getLong(left, leftOffset), Bytes.getLong(right, rightOffset));
      case FLOAT ->
          Float.compare(getFloat(left, leftOffset) + 0f, getFloat(right, rightOffset) + 0f);
      case DOUBLE ->
          Double.compare(getDouble(left, leftOffset) + 0d, getDouble(right, rightOffset) + 0d);
      case DECIMAL ->
          type.getWidth() == Long.BYTES
              ? Long.compare(Bytes.getLong(left, leftOffset), Bytes.getLong(right, rightOffset))
              : getDecimal(type, left, leftOffset).compareTo(getDecimal(type, right, rightOffset));
      case UUID ->
          Arrays.compareUnsigned(
              left,
              leftOffset,
              leftOffset + WIDE_LENGTH,
              right,
              rightOffset,
              rightOffset + WIDE_LENGTH);
      case STRING, BYTES ->
          Arrays.compareUnsigned(
              left,
              getContentOffset(left, leftOffset),
              getContentEnd(left, leftOffset),
              right,
              getContentOffset(right, rightOffset),
              getContentEnd(right, rightOffset));
    };
  }

  /**
   * Writes the sum of two numeric cells, or throws {@link ArithmeticException} if it overflows
   * {@code type}.
   */
  public static void writeSum(
      DataType type,
      byte[] left,
      int leftOffset,
      byte[] right,
      int rightOffset,
      ByteWriter output) {
    switch (type.kind()) {
      case INT ->
          output.writeInt(
              Math.addExact(Bytes.getInt(left, leftOffset), Bytes.getInt(right, rightOffset)));
      case BIGINT ->
          output.writeLong(
              Math.addExact(Bytes.getLong(left, leftOffset), Bytes.getLong(right, rightOffset)));
      case FLOAT -> {
        float sum = getFloat(left, leftOffset) + getFloat(right, rightOffset);
        checkNoOverflow(Float.isFinite(sum));
        output.writeInt(Float.floatToIntBits(sum));
      }
      case DOUBLE -> {
        double sum = getDouble(left, leftOffset) + getDouble(right, rightOffset);
        checkNoOverflow(Double.isFinite(sum));
        output.writeLong(Double.doubleToLongBits(sum));
      }
      case DECIMAL -> {
        BigDecimal sum =
            getDecimal(type, left, leftOffset).add(getDecimal(type, right, rightOffset));
        checkNoOverflow(sum.precision() <= type.precision());
        writeDecimal(type, sum.unscaledValue(), output);
      }
      default -> throw new IllegalArgumentException(type + " is not numeric");
    }
  }

  /**
   * Writes a cell of {@code type} as one of {@code newType}, where either type widens to the other
   * or they are equal. Returns false, having written nothing, if the value does not fit exactly.
   */
  @CanIgnoreReturnValue
  public static boolean convert(
      DataType type, byte[] array, int offset, DataType newType, ByteWriter output) {
    if (type.equals(newType)) {
      output.writeBytes(array, offset, getLength(type, array, offset));
      return true;
    }
    switch (newType.kind()) {
      case BIGINT -> output.writeLong(Bytes.getInt(array, offset));
      case DOUBLE -> output.writeLong(Double.doubleToLongBits(getFloat(array, offset)));
      case INT -> {
        long value = Bytes.getLong(array, offset);
        if (value != (int) value) {
          return false;
        }
        output.writeInt((int) value);
      }
      case FLOAT -> {
        double value = getDouble(array, offset);
        if (Double.compare(value, (float) value) != 0) {
          return false;
        }
        output.writeInt(Float.floatToIntBits((float) value));
      }
      default -> {
        BigDecimal value = getDecimal(type, array, offset);
        if (value.precision() > newType.precision()) {
          return false;
        }
        writeDecimal(newType, value.unscaledValue(), output);
      }
    }
    return true;
  }

  /** Returns the length of a valid cell. */
  public static int getLength(DataType type, byte[] array, int offset) {
    int width = type.getWidth();
    return width == DataType.VARIABLE_WIDTH ? getContentEnd(array, offset) - offset : width;
  }

  /** Returns whether an unscaled value has at most the digits of a decimal type with p ≤ 18. */
  static boolean fitsPrecision(DataType type, long unscaled) {
    long limit = POWERS_OF_TEN[type.precision()];
    return unscaled < limit && unscaled > -limit;
  }

  /** Returns the offset of the content of a string or bytes cell. */
  public static int getContentOffset(byte[] array, int offset) {
    return offset + Bytes.getVarIntLength(Bytes.getVarInt(array, offset));
  }

  private static int getContentEnd(byte[] array, int offset) {
    return getContentOffset(array, offset) + Bytes.getVarInt(array, offset);
  }

  static float getFloat(byte[] array, int offset) {
    return Float.intBitsToFloat(Bytes.getInt(array, offset));
  }

  static double getDouble(byte[] array, int offset) {
    return Double.longBitsToDouble(Bytes.getLong(array, offset));
  }

  private static BigDecimal getDecimal(DataType type, byte[] array, int offset) {
    return type.getWidth() == Long.BYTES
        ? BigDecimal.valueOf(Bytes.getLong(array, offset), type.scale())
        : new BigDecimal(new BigInteger(array, offset, WIDE_LENGTH), type.scale());
  }

  private static void writeDecimal(DataType type, BigInteger unscaled, ByteWriter output) {
    if (type.getWidth() == Long.BYTES) {
      output.writeLong(unscaled.longValueExact());
    } else {
      output.writeLong(Long.reverseBytes(unscaled.shiftRight(Long.SIZE).longValue()));
      output.writeLong(Long.reverseBytes(unscaled.longValue()));
    }
  }

  private static void checkNoOverflow(boolean inRange) {
    if (!inRange) {
      throw new ArithmeticException("overflow");
    }
  }

  /** Tests eight bytes at a time. It returns false for fewer, which are left to the caller. */
  private static boolean isAscii(byte[] array, int offset, int length) {
    if (length < Long.BYTES) {
      return false;
    }
    int lastOffset = offset + length - Long.BYTES;
    long bits = Bytes.getLong(array, lastOffset);
    for (int position = offset; position < lastOffset; position += Long.BYTES) {
      bits |= Bytes.getLong(array, position);
    }
    return (bits & 0x8080808080808080L) == 0;
  }
}
