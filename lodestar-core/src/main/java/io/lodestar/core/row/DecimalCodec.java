package io.lodestar.core.row;

import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.bytes.Bytes;
import io.lodestar.core.schema.DataType;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * {@code DECIMAL}: the unscaled value in eight little-endian bytes up to a precision of 18, and
 * otherwise in 16 big-endian ones.
 */
final class DecimalCodec extends FixedPointCodec {
  private static final long[] POWERS_OF_TEN =
      LongStream.iterate(1, power -> power * 10)
          .limit(DataType.MAX_COMPACT_PRECISION + 1)
          .toArray();

  @Override
  @Nullable Object convertValue(DataType type, Object value) {
    if (!(value instanceof Number number)) {
      return null;
    }
    // The digit counts come first, because setScale on an extreme exponent takes very long.
    BigDecimal stripped = Values.toFixedPoint(number).stripTrailingZeros();
    long integerDigitCount =
        stripped.signum() == 0 ? 0 : (long) stripped.precision() - stripped.scale();
    boolean fits =
        stripped.scale() <= type.scale() && integerDigitCount <= type.precision() - type.scale();
    return fits ? stripped.setScale(type.scale(), RoundingMode.UNNECESSARY) : null;
  }

  @Override
  BigDecimal getMinValue(DataType type) {
    return getMaxValue(type).negate();
  }

  @Override
  BigDecimal getMaxValue(DataType type) {
    return new BigDecimal(
        BigInteger.TEN.pow(type.precision()).subtract(BigInteger.ONE), type.scale());
  }

  @Override
  BigDecimal readCell(DataType type, byte[] array, int offset) {
    return readDecimal(type, array, offset);
  }

  private static BigDecimal readDecimal(DataType type, byte[] array, int offset) {
    return isCompact(type)
        ? BigDecimal.valueOf(Bytes.getLong(array, offset), type.scale())
        : new BigDecimal(new BigInteger(array, offset, type.getWidth()), type.scale());
  }

  @Override
  void writeCell(DataType type, Object value, ByteWriter output) {
    BigInteger unscaled = ((BigDecimal) value).unscaledValue();
    if (isCompact(type)) {
      output.writeLong(unscaled.longValueExact());
    } else {
      output.writeLong(Long.reverseBytes(unscaled.shiftRight(Long.SIZE).longValue()));
      output.writeLong(Long.reverseBytes(unscaled.longValue()));
    }
  }

  @Override
  boolean holdsLong(DataType type, long value) {
    return isCompact(type) && fitsPrecision(type, value);
  }

  private static boolean fitsPrecision(DataType type, long value) {
    return value < POWERS_OF_TEN[type.precision()] && value > -POWERS_OF_TEN[type.precision()];
  }

  static boolean isValid(DataType type, byte[] array, int offset) {
    return isCompact(type)
        ? fitsPrecision(type, Bytes.getLong(array, offset))
        : readDecimal(type, array, offset).precision() <= type.precision();
  }

  @Override
  int compareCells(DataType type, byte[] left, int leftOffset, byte[] right, int rightOffset) {
    return isCompact(type)
        ? Long.compare(Bytes.getLong(left, leftOffset), Bytes.getLong(right, rightOffset))
        : readCell(type, left, leftOffset).compareTo(readCell(type, right, rightOffset));
  }

  @Override
  void writeSum(
      DataType type,
      byte[] left,
      int leftOffset,
      byte[] right,
      int rightOffset,
      ByteWriter output) {
    BigDecimal sum = readCell(type, left, leftOffset).add(readCell(type, right, rightOffset));
    checkNoOverflow(sum.precision() <= type.precision());
    writeCell(type, sum, output);
  }

  @Override
  boolean convertCell(
      DataType type, DataType sourceType, byte[] array, int offset, ByteWriter output) {
    BigDecimal value = readCell(sourceType, array, offset);
    if (value.precision() > type.precision()) {
      return false;
    }
    writeCell(type, value, output);
    return true;
  }

  private static boolean isCompact(DataType type) {
    return type.precision() <= DataType.MAX_COMPACT_PRECISION;
  }
}
