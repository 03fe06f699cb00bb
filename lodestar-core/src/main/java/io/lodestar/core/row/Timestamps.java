package io.lodestar.core.row;

import com.google.common.math.IntMath;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.temporal.ChronoUnit;
import org.jspecify.annotations.Nullable;

/** Converts between instants and microseconds since the epoch. */
public final class Timestamps {
  private static final String COMMON_FORM = "0000-00-00T00:00:00.000000000";

  private Timestamps() {}

  /** Drops nanoseconds. Throws {@link ArithmeticException} outside the range of a long. */
  public static long toMicros(Instant instant) {
    // Before the epoch, whole seconds alone can overflow although the sum does not.
    long carry = instant.getEpochSecond() < 0 ? 1 : 0;
    return Math.addExact(
        Math.multiplyExact(instant.getEpochSecond() + carry, 1_000_000L),
        instant.getNano() / 1000 - carry * 1_000_000L);
  }

  public static Instant toInstant(long micros) {
    return Instant.EPOCH.plus(micros, ChronoUnit.MICROS);
  }

  /**
   * Parses ISO 8601. A space may replace the {@code T}, and a missing time or offset means midnight
   * or UTC.
   */
  public static Instant parse(String text) {
    Instant common = parseCommonForm(text);
    if (common != null) {
      return common;
    }
    String iso = text.trim().replaceFirst(" ", "T");
    var time =
        DateTimeFormatter.ISO_DATE_TIME.parseBest(
            iso.indexOf(':') < 0 ? iso + "T00:00" : iso, Instant::from, LocalDateTime::from);
    return time instanceof LocalDateTime local ? local.toInstant(ZoneOffset.UTC) : (Instant) time;
  }

  /** Like {@link #parse}, but an invalid or out-of-range time is an illegal argument. */
  public static Instant parseArgument(String text) {
    try {
      Instant time = parse(text);
      long unused = toMicros(time);
      return time;
    } catch (DateTimeException | ArithmeticException e) {
      throw new IllegalArgumentException(
          "invalid time '" + text + "'; expected ISO 8601, such as 2027-01-31T12:00:00Z", e);
    }
  }

  /**
   * Parses {@link #COMMON_FORM} with 0 to 9 fraction digits and an optional {@code Z}, or returns
   * null. The general parser took almost half the time of loading a row that has one timestamp.
   */
  private static @Nullable Instant parseCommonForm(String text) {
    int length = text.length() - (text.endsWith("Z") ? 1 : 0);
    if (length < 19 || length == 20 || length > COMMON_FORM.length()) {
      return null;
    }
    for (int i = 0; i < length; i++) {
      char expected = COMMON_FORM.charAt(i);
      char actual = text.charAt(i);
      boolean matches =
          expected == '0'
              ? actual >= '0' && actual <= '9'
              : actual == expected || (expected == 'T' && actual == ' ');
      if (!matches) {
        return null;
      }
    }
    int nanos =
        length == 19
            ? 0
            : parseDigits(text, 20, length) * IntMath.pow(10, COMMON_FORM.length() - length);
    return LocalDateTime.of(
            parseDigits(text, 0, 4),
            parseDigits(text, 5, 7),
            parseDigits(text, 8, 10),
            parseDigits(text, 11, 13),
            parseDigits(text, 14, 16),
            parseDigits(text, 17, 19),
            nanos)
        .toInstant(ZoneOffset.UTC);
  }

  private static int parseDigits(String text, int start, int end) {
    return Integer.parseInt(text, start, end, 10);
  }
}
