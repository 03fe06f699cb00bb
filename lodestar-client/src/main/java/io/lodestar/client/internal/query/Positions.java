package io.lodestar.client.internal.query;

import static com.google.common.base.Preconditions.checkArgument;

import io.lodestar.client.stream.TablePosition;
import java.util.regex.Pattern;

/** Parses a position in a table: a time, or offsets written {@code BUCKET:OFFSET,...}. */
final class Positions {

  private static final Pattern TIME_START = Pattern.compile("\\d{4}-\\d\\d-\\d\\d");

  private Positions() {}

  static boolean isTime(String text) {
    return TIME_START.matcher(text).lookingAt();
  }

  /** {@code alternatives} lists the other forms that the caller accepts, for the error message. */
  static TablePosition parseOffsets(String text, String alternatives) {
    checkArgument(
        text.contains(":"),
        "invalid position '%s'; expected %s, or BUCKET:OFFSET,...",
        text,
        alternatives);
    TablePosition position = TablePosition.parse(text);
    checkArgument(!position.isEmpty(), "position '%s' has no BUCKET:OFFSET", text);
    return position;
  }
}
