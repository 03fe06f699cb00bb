package io.lodestar.core.units;

import static com.google.common.base.Preconditions.checkArgument;

import java.math.BigDecimal;
import java.time.Duration;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Parses sizes such as {@code 64MiB} and durations such as {@code 30s}. */
public final class Units {
  private static final Pattern QUANTITY =
      Pattern.compile("(\\d{1,19}(?:\\.\\d{1,9})?) *([A-Za-z]*)");

  private static final Map<String, Long> BYTES_PER_UNIT =
      Map.of(
          "",
          1L,
          "b",
          1L,
          "kib",
          1L << 10,
          "mib",
          1L << 20,
          "gib",
          1L << 30,
          "tib",
          1L << 40,
          "kb",
          1_000L,
          "mb",
          1_000_000L,
          "gb",
          1_000_000_000L,
          "tb",
          1_000_000_000_000L);

  private static final Map<String, Long> NANOS_PER_UNIT =
      Map.of(
          "us", TimeUnit.MICROSECONDS.toNanos(1),
          "ms", TimeUnit.MILLISECONDS.toNanos(1),
          "s", TimeUnit.SECONDS.toNanos(1),
          "m", TimeUnit.MINUTES.toNanos(1),
          "min", TimeUnit.MINUTES.toNanos(1),
          "h", TimeUnit.HOURS.toNanos(1),
          "d", TimeUnit.DAYS.toNanos(1));

  /** Units that commonly have another meaning than the one that ignoring case would give them. */
  private static final Pattern MONTHS_OR_MINUTES = Pattern.compile("M");

  private static final Pattern BITS_OR_BYTES = Pattern.compile("[KMGT][iI]?b");

  private Units() {}

  /** Returns the number of bytes in {@code text}. A number without a unit is in bytes. */
  public static long parseSize(String text) {
    checkArgument(
        !hasUnit(text, BITS_OR_BYTES),
        "size '%s' is ambiguous, because 'b' can mean bits; write bytes with 'B', as in 64MiB",
        text);
    return parseQuantity(text, BYTES_PER_UNIT, "a size such as 64MiB (B, KiB, MiB, GiB, TiB)");
  }

  /** Returns the duration in {@code text}. Only {@code 0} needs no unit. */
  public static Duration parseDuration(String text) {
    checkArgument(
        !isAmbiguousDuration(text),
        "duration '%s' is ambiguous, because 'M' can mean months or minutes; write days with 'd' or minutes with 'min'",
        text);
    return text.trim().equals("0")
        ? Duration.ZERO
        : Duration.ofNanos(
            parseQuantity(text, NANOS_PER_UNIT, "a duration such as 30s (us, ms, s, m, h, d)"));
  }

  /** Returns whether {@code text} can mean months as well as minutes. */
  public static boolean isAmbiguousDuration(String text) {
    return hasUnit(text, MONTHS_OR_MINUTES);
  }

  private static boolean hasUnit(String text, Pattern unit) {
    Matcher matcher = QUANTITY.matcher(text.trim());
    return matcher.matches() && unit.matcher(matcher.group(2)).matches();
  }

  private static long parseQuantity(String text, Map<String, Long> units, String expected) {
    Matcher matcher = QUANTITY.matcher(text.trim());
    Long factor = matcher.matches() ? units.get(matcher.group(2).toLowerCase(Locale.ROOT)) : null;
    if (factor == null) {
      throw new IllegalArgumentException("expected " + expected + ", but got '" + text + "'");
    }
    var value = new BigDecimal(matcher.group(1)).multiply(BigDecimal.valueOf(factor));
    checkArgument(value.toBigInteger().bitLength() < Long.SIZE, "'%s' is too large", text);
    return value.longValue();
  }
}
