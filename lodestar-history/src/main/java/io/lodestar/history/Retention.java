package io.lodestar.history;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.lodestar.core.history.ErasureOption;
import io.lodestar.core.history.RetentionOption;
import io.lodestar.core.metadata.TableInfo;

/**
 * The table option {@code retention}: for how long changes stay readable.
 *
 * @param erasureMicros how much longer they may stay stored
 */
public record Retention(long micros, long erasureMicros) {
  public static final String OPTION = RetentionOption.NAME;
  public static final Retention FOREVER =
      new Retention(RetentionOption.FOREVER_MICROS, RetentionOption.FOREVER_MICROS);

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
    return new Retention(RetentionOption.getMicros(table), ErasureOption.getMicros(table));
  }

  @CanIgnoreReturnValue
  public static Retention parse(String text) {
    long micros = RetentionOption.parseMicros(text);
    return new Retention(micros, ErasureOption.getDefaultMicros(micros));
  }

  /** Returns whether what has left the retention must leave the files within a time. */
  public boolean isErased() {
    return erasureMicros != RetentionOption.FOREVER_MICROS;
  }

  public Cutoff getCutoff(long nowMicros, long clusterAgeMicros) {
    return new Cutoff(Math.max(0, nowMicros) - micros, clusterAgeMicros - micros);
  }

  /** Returns the longest time that the gap between two bases should span. */
  public long getGranularityMicros() {
    return micros / 4;
  }

  /**
   * Returns the longest time that one segment should span. It expires whole, so this bounds how
   * long its changes outlive the retention.
   */
  public long getSegmentSpanMicros() {
    return Math.min(getGranularityMicros(), erasureMicros / 2);
  }
}
