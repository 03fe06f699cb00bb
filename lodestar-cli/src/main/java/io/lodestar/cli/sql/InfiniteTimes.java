package io.lodestar.cli.sql;

import io.lodestar.core.row.Timestamps;
import java.time.Instant;
import java.time.LocalDate;
import java.time.temporal.Temporal;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * DuckDB encodes the infinities as the greatest date or timestamp and its negation. A table can
 * hold those as finite values, so a result has infinities only if the query has read no such value.
 */
final class InfiniteTimes {
  private static final Set<Temporal> POSITIVE = listEncodings(1);
  private static final Set<Temporal> NEGATIVE = listEncodings(-1);

  private volatile boolean hasReadEncoding;

  void observeValue(@Nullable Object value) {
    if (value instanceof Temporal time && (POSITIVE.contains(time) || NEGATIVE.contains(time))) {
      hasReadEncoding = true;
    }
  }

  /** Returns a value of {@link ResultRows} with DuckDB's text for each infinity. */
  @Nullable Object formatInfinities(@Nullable Object value) {
    return switch (value) {
      case Temporal time when !hasReadEncoding ->
          POSITIVE.contains(time) ? "infinity" : NEGATIVE.contains(time) ? "-infinity" : time;
      case List<?> elements -> {
        List<@Nullable Object> result = new ArrayList<>();
        elements.forEach(element -> result.add(formatInfinities(element)));
        yield result;
      }
      case Map<?, ?> entries -> {
        Map<@Nullable Object, @Nullable Object> result = new LinkedHashMap<>();
        entries.forEach((key, entry) -> result.put(formatInfinities(key), formatInfinities(entry)));
        yield result;
      }
      case null, default -> value;
    };
  }

  private static Set<Temporal> listEncodings(int sign) {
    long count = sign * Long.MAX_VALUE;
    return Set.of(
        LocalDate.ofEpochDay((long) sign * Integer.MAX_VALUE),
        Instant.ofEpochMilli(count),
        Timestamps.toInstant(count),
        Instant.EPOCH.plusNanos(count));
  }
}
