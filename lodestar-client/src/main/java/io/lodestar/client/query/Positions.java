package io.lodestar.client.query;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Joiner;
import com.google.common.base.Splitter;
import io.lodestar.core.row.Timestamps;
import java.time.DateTimeException;
import java.time.Instant;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Parses a position in a table: a time, or offsets written {@code BUCKET:OFFSET,...}. */
final class Positions {
  private static final Pattern OFFSET_SYNTAX = Pattern.compile("(\\d{1,9}):(-1|\\d{1,18})");
  private static final Pattern TIME_START = Pattern.compile("\\d{4}-\\d\\d-\\d\\d");

  private Positions() {}

  static boolean isTime(String text) {
    return TIME_START.matcher(text).lookingAt();
  }

  static Instant parseTime(String text) {
    try {
      return Timestamps.parse(text);
    } catch (DateTimeException e) {
      throw new IllegalArgumentException(
          "invalid time '" + text + "'; expected ISO 8601, such as 2027-01-31T12:00:00Z", e);
    }
  }

  /** {@code alternatives} lists the other forms that the caller accepts, for the error message. */
  static Map<Integer, Long> parseOffsets(String text, String alternatives) {
    Map<Integer, Long> offsets = new TreeMap<>();
    for (String part : Splitter.on(',').trimResults().split(text)) {
      Matcher matcher = OFFSET_SYNTAX.matcher(part);
      checkArgument(
          matcher.matches(),
          "invalid position '%s'; expected %s, or BUCKET:OFFSET,...",
          part,
          alternatives);
      checkArgument(
          offsets.put(Integer.valueOf(matcher.group(1)), Long.valueOf(matcher.group(2))) == null,
          "bucket %s is named twice",
          matcher.group(1));
    }
    return offsets;
  }

  static String formatOffsets(Map<Integer, Long> offsets) {
    return Joiner.on(',').withKeyValueSeparator(':').join(offsets);
  }
}
