package io.lodestar.cli.load;

import io.lodestar.core.schema.DataType;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.ZoneOffset;
import org.jspecify.annotations.Nullable;

/**
 * A fast path for the commonest ISO 8601 forms. Regular expressions and formatters would take a
 * third of an import.
 */
final class IsoTimes {
  private static final String SHAPE = "0000-00-00T00:00:00.000000000";
  private static final int DATE_LENGTH = 10;
  private static final int SECONDS_LENGTH = 19;

  private IsoTimes() {}

  /**
   * Returns the value of a DATE or TIMESTAMP column, or null if {@code text} has another form or is
   * invalid.
   */
  static @Nullable Object tryParse(DataType type, String text) {
    boolean isDate = type.kind() == DataType.Kind.DATE;
    int length = text.length() - (!isDate && text.endsWith("Z") ? 1 : 0);
    if (isDate ? length != DATE_LENGTH : length < SECONDS_LENGTH || length > SHAPE.length()) {
      return null;
    }
    for (int index = 0; index < length; index++) {
      char expected = SHAPE.charAt(index);
      char actual = text.charAt(index);
      if (expected == '0'
          ? actual < '0' || actual > '9'
          : actual != expected && !(expected == 'T' && actual == ' ')) {
        return null;
      }
    }
    try {
      LocalDate date =
          LocalDate.of(parseDigits(text, 0, 4), parseDigits(text, 5, 7), parseDigits(text, 8, 10));
      if (isDate) {
        return date;
      }
      int nanos = 0;
      for (int index = SECONDS_LENGTH + 1; index < SHAPE.length(); index++) {
        nanos = 10 * nanos + (index < length ? text.charAt(index) - '0' : 0);
      }
      return date.atTime(
              parseDigits(text, 11, 13),
              parseDigits(text, 14, 16),
              parseDigits(text, 17, 19),
              nanos)
          .toInstant(ZoneOffset.UTC);
    } catch (DateTimeException e) {
      return null;
    }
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
