package io.lodestar.core.row;

import com.google.common.collect.Comparators;
import java.math.BigDecimal;
import java.math.RoundingMode;

/**
 * A constant, located among the values of a column type that may lack its precision or range.
 *
 * @param neighbor a value of the type such that no other lies between it and the constant
 * @param order the sign of the constant's comparison with {@code neighbor}
 */
record Literal(Object neighbor, int order) {
  /** Locates {@code number} among the multiples of {@code max.ulp()} in a range. */
  static Literal ofFixedPoint(Number number, BigDecimal min, BigDecimal max) {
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
  static Literal ofFloatingPoint(Number number, Number nearest) {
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

  static <T extends Comparable<T>> T clamp(T value, T min, T max) {
    return Comparators.max(min, Comparators.min(value, max));
  }
}
