package io.lodestar.core.row;

import java.time.Instant;
import java.time.temporal.ChronoUnit;

/** Converts between instants and microseconds since the epoch. */
public final class Timestamps {
  private Timestamps() {}

  /** Drops nanoseconds. Throws {@link ArithmeticException} outside the range of a long. */
  public static long toMicros(Instant instant) {
    return Math.addExact(
        Math.multiplyExact(instant.getEpochSecond(), 1_000_000L), instant.getNano() / 1000);
  }

  public static Instant toInstant(long micros) {
    return Instant.EPOCH.plus(micros, ChronoUnit.MICROS);
  }

  /**
   * Parses ISO 8601. A space may replace the {@code T}, and a missing time or offset means midnight
   * or UTC.
   */
  public static Instant parse(String text) {
    String iso = text.trim().replaceFirst(" ", "T");
    var time =
        java.time.format.DateTimeFormatter.ISO_DATE_TIME.parseBest(
            iso.indexOf(':') < 0 ? iso + "T00:00" : iso,
            Instant::from,
            java.time.LocalDateTime::from);
    return time instanceof java.time.LocalDateTime local
        ? local.toInstant(java.time.ZoneOffset.UTC)
        : (Instant) time;
  }
}
