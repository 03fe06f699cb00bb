package io.lodestar.client.internal.query;

import static com.google.common.base.Preconditions.checkArgument;

import io.lodestar.client.Table;
import io.lodestar.client.stream.ChangeStream;
import io.lodestar.client.stream.StreamEnd;
import io.lodestar.client.stream.StreamOptions;
import io.lodestar.client.stream.StreamStart;
import io.lodestar.client.stream.TablePosition;
import io.lodestar.core.row.Timestamps;
import java.util.regex.Pattern;

/** Parses a position in a table: a time, or offsets written {@code BUCKET:OFFSET,...}. */
public final class Positions {

  private static final Pattern TIME_START = Pattern.compile("\\d{4}-\\d\\d-\\d\\d");

  private Positions() {}

  /** Returns the position at which a stream from {@code text} would start. */
  public static TablePosition findStart(Table table, String text) {
    StreamStart start = parseStart(text, "earliest, latest, an ISO 8601 time");
    try (ChangeStream stream =
        table.openStream(StreamOptions.DEFAULT.withStart(start).withEnd(StreamEnd.CURRENT))) {
      return stream.getStartOffsets();
    }
  }

  /** {@code alternatives} is as in {@link #parseOffsets}. */
  static StreamStart parseStart(String text, String alternatives) {
    if (text.equalsIgnoreCase("earliest")) {
      return StreamStart.EARLIEST;
    }
    if (text.equalsIgnoreCase("latest")) {
      return StreamStart.LATEST;
    }
    return isTime(text)
        ? new StreamStart.AtTime(Timestamps.parseArgument(text))
        : new StreamStart.AtOffsets(parseOffsets(text, alternatives));
  }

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
