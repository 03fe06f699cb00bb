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

  /**
   * The limit up to which changes may be removed. It has two conditions, so that no wall clock
   * alone can expire anything.
   */
  public record Cutoff(long timestampMicros, long clusterAgeMicros) {
    /** Returns whether a base with these values is older than the retention. */
    public boolean isAfter(long baseTimestampMicros, long baseClusterAgeMicros) {
      return baseTimestampMicros < timestampMicros && baseClusterAgeMicros < clusterAgeMicros;
    }
  }

  public static Retention of(TableInfo table) {
    String text = table.options().get(OPTION);
    // Release 0.2.0 stored values such as 6M, of which neither meaning is safe to assume.
    return text == null || Units.isAmbiguousDuration(text) ? FOREVER : parse(text);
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

  public Cutoff getCutoff(long nowMicros, long clusterAgeMicros) {
    return new Cutoff(Math.max(0, nowMicros) - micros, clusterAgeMicros - micros);
  }

  /**
   * Returns the longest time that one segment, or the gap between two bases, should span. Both
   * expire whole, so this bounds how long data outlives the retention.
   */
  public long getGranularityMicros() {
    return micros / 4;
  }
}
