package io.lodestar.core.history;

import static com.google.common.base.Preconditions.checkArgument;

import io.lodestar.core.metadata.TableInfo;
import io.lodestar.core.units.Units;
import java.time.Duration;
import java.util.concurrent.TimeUnit;

/** Parses the table option {@code retention}. */
public final class RetentionOption {
  public static final String NAME = "retention";
  public static final long FOREVER_MICROS = Long.MAX_VALUE;

  private static final Duration MIN_DURATION = Duration.ofSeconds(1);

  private RetentionOption() {}

  public static long getMicros(TableInfo table) {
    String text = table.options().get(NAME);
    // Release 0.2.0 stored values such as 6M, of which neither meaning is safe to assume.
    return text == null || Units.isAmbiguousDuration(text) ? FOREVER_MICROS : parseMicros(text);
  }

  /** Parses a duration such as {@code 30d}, or {@code forever}. */
  public static long parseMicros(String text) {
    if (text.equals("forever")) {
      return FOREVER_MICROS;
    }
    Duration duration = Units.parseDuration(text);
    checkArgument(duration.compareTo(MIN_DURATION) >= 0, "retention '%s' is below 1s", text);
    return TimeUnit.MICROSECONDS.convert(duration);
  }
}
