package io.lodestar.core.history;

import static com.google.common.base.Preconditions.checkArgument;

import io.lodestar.core.metadata.TableInfo;
import io.lodestar.core.units.Units;
import java.util.concurrent.TimeUnit;

/**
 * Parses the table option {@code erasure-time}: how long a replaced value may stay in files after
 * it has left the retention.
 */
public final class ErasureOption {
  public static final String NAME = "erasure-time";

  private static final long DEFAULT_MICROS = TimeUnit.DAYS.toMicros(1);

  /**
   * History needs a few segments for each erasure time within the retention, and each commit lists
   * all segments. The default therefore grows with a retention above this many days.
   */
  private static final int MAX_DEFAULT_RATIO = 90;

  /** The limit for an explicit erasure time. */
  private static final int MAX_RATIO = 1000;

  private ErasureOption() {}

  /** Throws {@link IllegalArgumentException} if the erasure time is too short for the retention. */
  public static void checkRatio(TableInfo table) {
    checkArgument(
        RetentionOption.getMicros(table) / MAX_RATIO <= getMicros(table),
        "table option '%s' is '%s'; expected at least 1/%s of the retention '%s'",
        NAME,
        table.options().get(NAME),
        MAX_RATIO,
        table.options().get(RetentionOption.NAME));
  }

  /** Returns {@link RetentionOption#FOREVER_MICROS} for a table that is never erased. */
  public static long getMicros(TableInfo table) {
    long retentionMicros = RetentionOption.getMicros(table);
    String text = table.options().get(NAME);
    return text == null || retentionMicros == RetentionOption.FOREVER_MICROS
        ? getDefaultMicros(retentionMicros)
        : parseMicros(text);
  }

  public static long getDefaultMicros(long retentionMicros) {
    return retentionMicros == RetentionOption.FOREVER_MICROS
        ? retentionMicros
        : Math.max(DEFAULT_MICROS, retentionMicros / MAX_DEFAULT_RATIO);
  }

  /** Parses a duration such as {@code 12h}, or {@code forever}. */
  public static long parseMicros(String text) {
    return text.equals("forever")
        ? RetentionOption.FOREVER_MICROS
        : TimeUnit.MICROSECONDS.convert(Units.parseDuration(text));
  }
}
