package io.lodestar.history;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.lodestar.core.metadata.TableInfo;
import io.lodestar.core.units.Units;
import java.time.Duration;
import java.util.concurrent.TimeUnit;

/** The table option {@code retention}: for how long changes stay readable. */
public record Retention(long micros) {
  public static final String OPTION = "retention";
  public static final Retention FOREVER = new Retention(Long.MAX_VALUE);

  private static final Duration MIN_DURATION = Duration.ofSeconds(1);

  public static Retention of(TableInfo table) {
    String text = table.options().get(OPTION);
    return text == null ? FOREVER : parse(text);
  }

  /** Parses a duration such as {@code 30d}, or {@code forever}. */
  @CanIgnoreReturnValue
  public static Retention parse(String text) {
    if (text.equals("forever")) {
      return FOREVER;
    }
    Duration duration = Units.parseDuration(text);
    checkArgument(duration.compareTo(MIN_DURATION) >= 0, "retention '%s' is below 1s", text);
    return new Retention(TimeUnit.MICROSECONDS.convert(duration));
  }

  /** Returns the timestamp below which changes may be removed. */
  public long getCutoff(long nowMicros) {
    return micros >= nowMicros ? Long.MIN_VALUE : nowMicros - micros;
  }

  /**
   * Returns the longest time that one segment, or the gap between two bases, should span. Both
   * expire whole, so this bounds how long data outlives the retention.
   */
  public long getGranularityMicros() {
    return micros / 4;
  }
}
