package io.lodestar.modeltest.model;

import static com.google.common.base.Preconditions.checkState;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Maps;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.function.Function;
import java.util.function.UnaryOperator;

/** The order and the arithmetic of values. */
public final class ModelValues {
  private ModelValues() {}

  /** Applies {@code mapper} to each scalar but the keys of maps, in a value that may be nested. */
  public static Object mapScalars(Object value, UnaryOperator<Object> mapper) {
    return switch (value) {
      case null -> null;
      case List<?> elements ->
          elements.stream().map(element -> mapScalars(element, mapper)).toList();
      case Map<?, ?> entries ->
          new LinkedHashMap<>(Maps.transformValues(entries, entry -> mapScalars(entry, mapper)));
      default -> mapper.apply(value);
    };
  }

  /** Returns a map with an entry for each of {@code items}, whose keys must be distinct. */
  public static <T> Map<Object, Object> buildMap(
      Iterable<T> items, Function<T, Object> getKey, Function<T, Object> getValue) {
    Map<Object, Object> entries = new LinkedHashMap<>();
    for (T item : items) {
      Object key = Objects.requireNonNull(getKey.apply(item));
      checkState(!entries.containsKey(key), "the map has the key %s twice", key);
      entries.put(key, getValue.apply(item));
    }
    return entries;
  }

  /** Replaces a negative floating-point zero with the positive one. */
  public static Object normalizeZero(Object value) {
    return switch (value) {
      case Float number when number == 0 -> 0f;
      case Double number when number == 0 -> 0d;
      case null, default -> value;
    };
  }

  /** Text and bytes are ordered as unsigned bytes. NaN equals itself and exceeds every number. */
  @SuppressWarnings("unchecked")
  public static int compareValues(Object left, Object right) {
    if (right instanceof BigDecimal operand) {
      return new BigDecimal(left.toString()).compareTo(operand);
    }
    return switch (left) {
      case String text ->
          Arrays.compareUnsigned(text.getBytes(UTF_8), ((String) right).getBytes(UTF_8));
      case ByteString bytes -> bytes.hex().compareTo(((ByteString) right).hex());
      case UUID uuid -> uuid.toString().compareTo(right.toString());
      default -> ((Comparable<Object>) normalizeZero(left)).compareTo(normalizeZero(right));
    };
  }

  /**
   * Treats a null {@code current} as zero. Throws {@link ArithmeticException} if the sum overflows
   * or is not finite.
   */
  static Object addValues(ModelColumn column, Object current, Object amount) {
    Number left = current == null ? BigDecimal.ZERO : (Number) current;
    Number sum =
        switch (amount) {
          case Integer right -> Math.addExact(left.intValue(), right);
          case Long right -> Math.addExact(left.longValue(), right);
          case Float right -> left.floatValue() + right;
          case Double right -> left.doubleValue() + right;
          default -> ((BigDecimal) left).add((BigDecimal) amount);
        };
    boolean overflows =
        sum instanceof BigDecimal decimal
            ? decimal.precision() > column.precision()
            : !Double.isFinite(sum.doubleValue());
    if (overflows) {
      throw new ArithmeticException(sum + " overflows column " + column);
    }
    return sum;
  }

  public static Instant toInstant(long epochMicros) {
    return Instant.ofEpochSecond(
        Math.floorDiv(epochMicros, 1_000_000), Math.floorMod(epochMicros, 1_000_000) * 1000L);
  }

  public static long toEpochMicros(Instant time) {
    // Near the minimum the product wraps around, and the sum wraps back.
    return time.getEpochSecond() * 1_000_000 + time.getNano() / 1000;
  }
}
