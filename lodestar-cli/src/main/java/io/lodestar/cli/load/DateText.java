package io.lodestar.cli.load;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Strings;
import io.lodestar.cli.load.InputOptions.DateOrder;
import io.lodestar.cli.load.Spellings.Evidence;
import io.lodestar.core.row.IsoTimes;
import io.lodestar.core.row.Values;
import io.lodestar.core.schema.Column;
import io.lodestar.core.schema.DataType;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.Month;
import java.time.ZoneOffset;
import java.time.temporal.ChronoField;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Parses dates and times as people and spreadsheets write them, and refuses those with two
 * readings.
 */
final class DateText {
  private static final String TIME =
      "(?:(?:T|,? +)(?<hour>\\d{1,2}):(?<minute>\\d\\d)(?::(?<second>\\d\\d)(?:[.,](?<fraction>\\d{1,9}))?)?"
          + " ?(?<half>[AP]M)? ?(?:Z|UTC|(?<zone>[+-]\\d\\d(?::?\\d\\d){0,2}))?)?";
  private static final Pattern YEAR_FIRST =
      compileSyntax("(?<year>\\d{4})[-/.](?<month>\\d{1,2})[-/.](?<day>\\d{1,2})");
  private static final Pattern YEAR_LAST =
      compileSyntax(
          "(?<day>\\d{1,2})(?<separator>[-/.])(?<month>\\d{1,2})\\k<separator>(?<year>\\d{4})");
  private static final List<Pattern> SYNTAXES =
      List.of(
          YEAR_FIRST,
          YEAR_LAST,
          compileSyntax("(?<day>\\d{1,2})[ -](?<month>[a-z]{3,9})[ -](?<year>\\d{4})"),
          compileSyntax("(?<month>[a-z]{3,9}) (?<day>\\d{1,2}),? (?<year>\\d{4})"));
  private static final int MONTH_COUNT = 12;
  private static final int NANOSECOND_DIGIT_COUNT = 9;

  private static final Map<String, Evidence> EVIDENCE_BY_SEPARATOR =
      Map.of(
          "/",
          Evidence.DATE_WITH_SLASHES,
          "-",
          Evidence.DATE_WITH_HYPHENS,
          ".",
          Evidence.DATE_WITH_POINTS);

  private final Map<String, @Nullable DateOrder> ordersByColumn = new HashMap<>();
  private final @Nullable DateOrder order;
  private final Supplier<Spellings> spellings;

  DateText(InputOptions options, Supplier<Spellings> spellings) {
    order = options.dateOrder;
    this.spellings = spellings;
  }

  static void collectEvidence(Column column, String text, Spellings spellings) {
    if (text.indexOf('-') == "yyyy".length()) {
      return;
    }
    Matcher fields = YEAR_LAST.matcher(text);
    if (!fields.lookingAt()) {
      return;
    }
    spellings.addEvidence(
        requireNonNull(EVIDENCE_BY_SEPARATOR.get(fields.group("separator"))), column);
    int first = Integer.parseInt(fields.group("day"));
    int second = Integer.parseInt(fields.group("month"));
    if (second > MONTH_COUNT) {
      spellings.addEvidence(Evidence.MONTH_FIRST, column);
    } else if (first != second) {
      spellings.addEvidence(
          first > MONTH_COUNT ? Evidence.DAY_FIRST : Evidence.AMBIGUOUS_DATE, column);
    }
  }

  /**
   * Returns whether the other dates of {@code column} prove {@code evidence} for its ambiguous
   * ones. Joined files can differ, so each needs its own proof. Mixed separators suggest that a
   * spreadsheet has converted some of the dates, and so prove nothing.
   */
  private static boolean provesOrder(
      Spellings file, Column column, Evidence evidence, Evidence opposite) {
    return !file.hasEvidence(opposite)
        && EVIDENCE_BY_SEPARATOR.values().stream()
                .filter(separator -> file.hasEvidence(separator, column))
                .count()
            == 1
        && file.streamSections()
            .allMatch(
                section ->
                    section.hasEvidence(evidence, column)
                        || !section.hasEvidence(Evidence.AMBIGUOUS_DATE, column));
  }

  private DateOrder inferOrder(Column column, String text, String separator) {
    Spellings file = spellings.get();
    DateOrder inferredOrder;
    if (separator.equals(".")) {
      // Dates with points put the day first wherever they are customary.
      inferredOrder = file.hasEvidence(Evidence.MONTH_FIRST) ? null : DateOrder.DMY;
    } else {
      inferredOrder =
          ordersByColumn.computeIfAbsent(column.name(), _ -> findProvenOrder(file, column));
    }
    if (inferredOrder == null) {
      throw new IllegalArgumentException(
          "column '%s' has the ambiguous date '%s'; pass --date-order dmy or --date-order mdy"
              .formatted(column.name(), text));
    }
    return inferredOrder;
  }

  private static @Nullable DateOrder findProvenOrder(Spellings file, Column column) {
    if (provesOrder(file, column, Evidence.DAY_FIRST, Evidence.MONTH_FIRST)) {
      return DateOrder.DMY;
    }
    return provesOrder(file, column, Evidence.MONTH_FIRST, Evidence.DAY_FIRST)
        ? DateOrder.MDY
        : null;
  }

  /** Returns the value of a DATE or TIMESTAMP column. A time without an offset is UTC. */
  Object parse(Column column, String text) {
    Object value = tryParseIso(column.type(), text);
    if (value != null) {
      return value;
    }
    for (Pattern syntax : SYNTAXES) {
      Matcher fields = syntax.matcher(text);
      if (fields.matches()) {
        try {
          return convertFields(column, text, fields);
        } catch (DateTimeException e) {
          throw new IllegalArgumentException(
              "column '"
                  + column.name()
                  + "' has the invalid "
                  + column.type()
                  + " '"
                  + text
                  + "': "
                  + e.getMessage(),
              e);
        }
      }
    }
    return Values.parse(column, text);
  }

  private static @Nullable Object tryParseIso(DataType type, String text) {
    try {
      return type.kind() == DataType.Kind.DATE
          ? IsoTimes.tryParseDate(text)
          : IsoTimes.tryParseTimestamp(text);
    } catch (DateTimeException e) {
      // The general parser reports the error with the column's name.
      return null;
    }
  }

  private Object convertFields(Column column, String text, Matcher fields) {
    int day = Integer.parseInt(fields.group("day"));
    int month = parseMonth(fields.group("month"));
    boolean swapsFields = false;
    if (fields.pattern().equals(YEAR_LAST)) {
      String separator = fields.group("separator");
      if (order != null) {
        swapsFields = order == DateOrder.MDY;
      } else if (day == month || Math.max(day, month) > MONTH_COUNT) {
        swapsFields = month > MONTH_COUNT && !separator.equals(".");
      } else {
        swapsFields = inferOrder(column, text, separator) == DateOrder.MDY;
      }
    }
    LocalDate date =
        LocalDate.of(
            Integer.parseInt(fields.group("year")),
            swapsFields ? day : month,
            swapsFields ? month : day);
    LocalTime time = fields.group("hour") == null ? LocalTime.MIDNIGHT : convertTime(fields);
    if (column.type().equals(DataType.DATE)) {
      checkArgument(
          time.equals(LocalTime.MIDNIGHT),
          "column '%s' has type DATE and cannot hold the time in '%s'",
          column.name(),
          text);
      return date;
    }
    String zone = fields.group("zone");
    return LocalDateTime.of(date, time)
        .toInstant(zone == null ? ZoneOffset.UTC : ZoneOffset.of(zone));
  }

  private static LocalTime convertTime(Matcher fields) {
    int hour = Integer.parseInt(fields.group("hour"));
    String half = fields.group("half");
    if (half != null) {
      hour =
          ChronoField.CLOCK_HOUR_OF_AMPM.checkValidIntValue(hour) % 12
              + (half.equalsIgnoreCase("PM") ? 12 : 0);
    }
    String second = fields.group("second");
    String fraction = fields.group("fraction");
    return LocalTime.of(
        hour,
        Integer.parseInt(fields.group("minute")),
        second == null ? 0 : Integer.parseInt(second),
        fraction == null
            ? 0
            : Integer.parseInt(Strings.padEnd(fraction, NANOSECOND_DIGIT_COUNT, '0')));
  }

  private static int parseMonth(String text) {
    if (Character.isDigit(text.charAt(0))) {
      return Integer.parseInt(text);
    }
    return Arrays.stream(Month.values())
        .filter(month -> month.name().startsWith(text.toUpperCase(Locale.ROOT)))
        .findFirst()
        .orElseThrow(() -> new DateTimeException("no month has that English name"))
        .getValue();
  }

  private static Pattern compileSyntax(String date) {
    return Pattern.compile(date + TIME, Pattern.CASE_INSENSITIVE);
  }
}
