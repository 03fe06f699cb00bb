package io.lodestar.core.row;

import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.ResolverStyle;
import java.time.temporal.ChronoUnit;
import java.util.Locale;

/** Converts between instants and microseconds since the epoch. */
public final class Timestamps {
  /** {@link DateTimeFormatter#ISO_DATE_TIME}, but an offset may also be +HH or +HHMM. */
  private static final DateTimeFormatter FORMAT =
      new DateTimeFormatterBuilder()
          .parseCaseInsensitive()
          .append(DateTimeFormatter.ISO_LOCAL_DATE_TIME)
          .optionalStart()
          .parseLenient()
          .appendOffset("+HH", "Z")
          .parseStrict()
          .parseCaseSensitive()
          .appendPattern("['['VV']']")
          .toFormatter(Locale.ROOT)
          .withResolverStyle(ResolverStyle.STRICT);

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
    Instant common = IsoTimes.tryParseTimestamp(text);
    if (common != null) {
      return common;
    }
    String iso = text.trim().replaceFirst(" ", "T");
    var time =
        FORMAT.parseBest(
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
}
