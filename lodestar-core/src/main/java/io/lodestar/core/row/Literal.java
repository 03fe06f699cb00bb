package io.lodestar.core.row;

import com.google.common.collect.Comparators;
import io.lodestar.core.schema.DataType;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.time.Instant;
import java.time.temporal.ChronoUnit;

/**
 * A constant, located among the values of a column type that may lack its precision or range.
 *
 * @param neighbor a value of the type such that no other lies between it and the constant
 * @param order the sign of the constant's comparison with {@code neighbor}
 */
record Literal(Object neighbor, int order) {
  private static final Instant MIN_TIMESTAMP = Timestamps.toInstant(Long.MIN_VALUE);
  private static final Instant MAX_TIMESTAMP = Timestamps.toInstant(Long.MAX_VALUE);

  /** A {@code value} of another type is its own neighbor, which {@link Values#convert} refuses. */
  static Literal of(DataType type, Object value) {
    if (value instanceof Instant time && type.kind() == DataType.Kind.TIMESTAMP) {
      Instant neighbor = clamp(time.truncatedTo(ChronoUnit.MICROS), MIN_TIMESTAMP, MAX_TIMESTAMP);
      return new Literal(neighbor, time.compareTo(neighbor));
    }
    if (!(value instanceof Number number)) {
      return new Literal(value, 0);
    }
    return switch (type.kind()) {
      case INT, BIGINT, DECIMAL -> ofFixedPoint(type, number);
      case FLOAT -> ofFloatingPoint(number, number.floatValue());
      case DOUBLE -> ofFloatingPoint(number, number.doubleValue());
      default -> new Literal(value, 0);
    };
  }

  /** Returns the lowest value of a numeric or timestamp type. */
  static Object getMinValue(DataType type) {
    return switch (type.kind()) {
      case INT, BIGINT -> getMaxFixedPoint(type).negate().subtract(BigDecimal.ONE);
      case DECIMAL -> getMaxFixedPoint(type).negate();
      case TIMESTAMP -> MIN_TIMESTAMP;
      default -> Double.NEGATIVE_INFINITY;
    };
  }

  private static BigDecimal getMaxFixedPoint(DataType type) {
    return switch (type.kind()) {
      case INT -> BigDecimal.valueOf(Integer.MAX_VALUE);
      case BIGINT -> BigDecimal.valueOf(Long.MAX_VALUE);
      default ->
          new BigDecimal(
              BigInteger.TEN.pow(type.precision()).subtract(BigInteger.ONE), type.scale());
    };
  }

  private static Literal ofFixedPoint(DataType type, Number number) {
    // A guard is bound once per write, so the common case avoids decimal arithmetic.
    if ((number instanceof Long && type.kind() == DataType.Kind.BIGINT)
        || (number instanceof Integer && type.kind() != DataType.Kind.DECIMAL)) {
      return new Literal(number, 0);
    }
    BigDecimal min = (BigDecimal) getMinValue(type);
    BigDecimal max = getMaxFixedPoint(type);
    if (Values.isNonFinite(number)) {
      return number.doubleValue() < 0 ? new Literal(min, -1) : new Literal(max, 1);
    }
    BigDecimal exact = Values.toFixedPoint(number);
    // The magnitude is bounded first, because setScale on an extreme exponent takes very long.
    BigDecimal neighbor =
        exact.abs().compareTo(max.ulp()) < 0
            ? BigDecimal.ZERO
            : clamp(exact, min, max).setScale(max.scale(), RoundingMode.DOWN);
    return new Literal(neighbor, exact.compareTo(neighbor));
  }

  /**
   * A floating-point value equals both its binary value and the decimal that it prints as, so that
   * {@code = 0.1} finds 0.1. Other constants are ordered against the binary value of an integer,
   * and against the printed decimal of a fraction.
   */
  private static Literal ofFloatingPoint(Number number, Number nearest) {
    double rounded = nearest.doubleValue();
    boolean isBinary = number instanceof Double || number instanceof Float;
    if (isBinary && Double.compare(number.doubleValue(), rounded) == 0) {
      return new Literal(nearest, 0);
    }
    if (Double.isInfinite(rounded)) {
      return new Literal(nearest, rounded > 0 ? -1 : 1);
    }
    BigDecimal exact = Values.toDecimal(number);
    int binaryOrder = exact.compareTo(new BigDecimal(rounded));
    int printedOrder = exact.compareTo(Values.toDecimal(nearest));
    if (binaryOrder == 0 || printedOrder == 0) {
      return new Literal(nearest, 0);
    }
    return new Literal(nearest, rounded == Math.rint(rounded) ? binaryOrder : printedOrder);
  }

  private static <T extends Comparable<T>> T clamp(T value, T min, T max) {
    return Comparators.max(min, Comparators.min(value, max));
  }
}
