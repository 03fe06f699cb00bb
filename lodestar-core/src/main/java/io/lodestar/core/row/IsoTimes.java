package io.lodestar.core.row;

import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import org.jspecify.annotations.Nullable;

/**
 * A fast path for the commonest ISO 8601 forms. General parsers took a third to a half of the time
 * of loading a row with one timestamp. The methods return null for another form, and throw {@link
 * DateTimeException} for a field that is out of range.
 */
public final class IsoTimes {
  private static final String TEMPLATE = "0000-00-00T00:00:00.000000000";
  private static final int DATE_LENGTH = 10;
  private static final int SECONDS_LENGTH = 19;

  private IsoTimes() {}

  public static @Nullable LocalDate tryParseDate(String text) {
    return text.length() == DATE_LENGTH && matchesTemplate(text, DATE_LENGTH)
        ? parseDate(text)
        : null;
  }

  /** Takes a UTC time with seconds, 0 to 9 fraction digits and an optional {@code Z}. */
  public static @Nullable Instant tryParseTimestamp(String text) {
    int length = text.length() - (text.endsWith("Z") ? 1 : 0);
    if (length < SECONDS_LENGTH || length > TEMPLATE.length() || !matchesTemplate(text, length)) {
      return null;
    }
    int nanos = 0;
    for (int index = SECONDS_LENGTH + 1; index < TEMPLATE.length(); index++) {
      nanos = 10 * nanos + (index < length ? text.charAt(index) - '0' : 0);
    }
    return parseDate(text)
        .atTime(
            parseDigits(text, 11, 13), parseDigits(text, 14, 16), parseDigits(text, 17, 19), nanos)
        .toInstant(ZoneOffset.UTC);
  }

  private static boolean matchesTemplate(String text, int length) {
    for (int index = 0; index < length; index++) {
      char expected = TEMPLATE.charAt(index);
      char actual = text.charAt(index);
      if (expected == '0'
          ? actual < '0' || actual > '9'
          : actual != expected && !(expected == 'T' && actual == ' ')) {
        return false;
      }
    }
    return true;
  }

  private static LocalDate parseDate(String text) {
    return LocalDate.of(parseDigits(text, 0, 4), parseDigits(text, 5, 7), parseDigits(text, 8, 10));
  }

  /** The characters from {@code start} to {@code end} must be ASCII digits. */
  private static int parseDigits(String text, int start, int end) {
    int value = 0;
    for (int index = start; index < end; index++) {
      value = 10 * value + text.charAt(index) - '0';
    }
    return value;
  }
}
