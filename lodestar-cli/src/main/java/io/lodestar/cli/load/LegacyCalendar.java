package io.lodestar.cli.load;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Strings;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.Calendar;
import java.util.GregorianCalendar;
import java.util.HashMap;
import java.util.Map;
import java.util.TimeZone;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.LogicalType;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Type;

/**
 * Corrects the old dates of a Parquet file that Spark wrote with {@link GregorianCalendar}. That is
 * Julian before 1582 and has other zone offsets before 1900, unlike the calendar of the format.
 */
final class LegacyCalendar {
  private static final String KEY_PREFIX = "org.apache.spark.";
  private static final LocalDate FIRST_EQUAL_DATE = LocalDate.of(1582, 10, 15);
  private static final Instant FIRST_EQUAL_INSTANT = Instant.parse("1900-01-01T00:00:00Z");

  private final Map<String, String> properties = new HashMap<>();

  LegacyCalendar(FileMetaData metadata) {
    if (metadata.isSetKey_value_metadata()) {
      metadata
          .getKey_value_metadata()
          .forEach(entry -> properties.put(entry.getKey(), Strings.nullToEmpty(entry.getValue())));
    }
  }

  boolean isUsedBy(SchemaElement field) {
    LogicalType type = field.getLogicalType();
    if (type != null && type.isSetTIMESTAMP() && !type.getTIMESTAMP().isIsAdjustedToUTC()) {
      return false;
    }
    String version = properties.getOrDefault(KEY_PREFIX + "version", "");
    return field.getType() == Type.INT96
        ? version.matches("([12]|3\\.0)\\..*") || properties.containsKey(KEY_PREFIX + "legacyINT96")
        : version.matches("[12]\\..*") || properties.containsKey(KEY_PREFIX + "legacyDateTime");
  }

  /** Returns the date or timestamp that Spark means by {@code value}, and others as they are. */
  Object rebaseValue(String columnName, Object value) {
    return switch (value) {
      case LocalDate date when date.isBefore(FIRST_EQUAL_DATE) -> rebaseDate(date);
      case Instant time when time.isBefore(FIRST_EQUAL_INSTANT) ->
          rebaseTimestamp(time, getZone(columnName));
      default -> value;
    };
  }

  private ZoneId getZone(String columnName) {
    String zone = properties.get(KEY_PREFIX + "timeZone");
    checkArgument(
        zone != null,
        "column '%s' has a timestamp before 1900 in Spark's legacy calendar, and the file does not name its time zone; write it again with the rebase mode CORRECTED",
        columnName);
    try {
      return ZoneId.of(zone, ZoneId.SHORT_IDS);
    } catch (DateTimeException e) {
      throw new IllegalArgumentException("the file names the unknown time zone '" + zone + "'", e);
    }
  }

  private static Instant rebaseTimestamp(Instant stored, ZoneId zone) {
    int offsetMillis = TimeZone.getTimeZone(zone).getOffset(stored.toEpochMilli());
    var local = LocalDateTime.ofInstant(stored.plusMillis(offsetMillis), ZoneOffset.UTC);
    return local.with(rebaseDate(local.toLocalDate())).atZone(zone).toInstant();
  }

  private static LocalDate rebaseDate(LocalDate stored) {
    var calendar = new GregorianCalendar(TimeZone.getTimeZone(ZoneOffset.UTC));
    calendar.setTimeInMillis(Duration.ofDays(stored.toEpochDay()).toMillis());
    int yearOfEra = calendar.get(Calendar.YEAR);
    int year = calendar.get(Calendar.ERA) == GregorianCalendar.BC ? 1 - yearOfEra : yearOfEra;
    // A Julian leap day such as 1500-02-29 becomes March 1, as in Spark.
    return LocalDate.of(year, calendar.get(Calendar.MONTH) + 1, 1)
        .plusDays(calendar.get(Calendar.DAY_OF_MONTH) - 1L);
  }
}
