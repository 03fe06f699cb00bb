package io.lodestar.core.schema;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.primitives.Ints;
import io.lodestar.core.units.Units;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Parses the table options {@code ttl} and {@code ttl-rate}. The TTL is stored as a {@link
 * SchemaChange.SetTtl}, so that it enters every bucket's log.
 */
public final class TtlOptions {
  public static final String TTL = "ttl";

  /** The rows per second at which a table deletes a backlog of expired rows. */
  public static final String RATE = "ttl-rate";

  private static final int DEFAULT_RATE = 150_000;
  private static final Duration MIN_TTL = Duration.ofSeconds(1);

  private record Unit(String suffix, TimeUnit timeUnit) {}

  private static final List<Unit> UNITS =
      List.of(
          new Unit("d", TimeUnit.DAYS),
          new Unit("h", TimeUnit.HOURS),
          new Unit("m", TimeUnit.MINUTES),
          new Unit("s", TimeUnit.SECONDS));

  private TtlOptions() {}

  /** Parses a duration such as {@code 15m}. Returns 0 for {@code forever} and for no text. */
  public static long parseMillis(@Nullable String text) {
    if (text == null || text.isEmpty() || text.equals("forever")) {
      return 0;
    }
    Duration ttl = Units.parseDuration(text);
    checkArgument(
        ttl.compareTo(MIN_TTL) >= 0, "ttl '%s' is below 1s; 'forever' removes the TTL", text);
    return ttl.plusNanos(999_999).toMillis();
  }

  /** The inverse of {@link #parseMillis}, in the largest unit that is exact. */
  public static String formatMillis(long millis) {
    for (Unit unit : UNITS) {
      long unitMillis = unit.timeUnit().toMillis(1);
      if (millis % unitMillis == 0) {
        return millis / unitMillis + unit.suffix();
      }
    }
    return millis + "ms";
  }

  /** Returns {@code schema}, or its next version if {@code text} states another TTL. */
  public static Schema applyTtl(Schema schema, @Nullable String text) {
    long millis = parseMillis(text);
    return millis == schema.getTtlMillis()
        ? schema
        : schema.withChanges(List.of(new SchemaChange.SetTtl(millis)));
  }

  public static int parseRate(String text) {
    Integer rate = Ints.tryParse(text);
    checkArgument(
        rate != null && rate > 0, "invalid ttl-rate='%s'; expected rows per second, above 0", text);
    return rate;
  }

  public static int getRate(Map<String, String> options) {
    String text = options.get(RATE);
    return text == null ? DEFAULT_RATE : parseRate(text);
  }
}
