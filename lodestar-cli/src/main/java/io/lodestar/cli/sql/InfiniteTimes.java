package io.lodestar.cli.sql;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.databind.JsonNode;
import io.lodestar.core.row.Timestamps;
import java.sql.SQLException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.temporal.Temporal;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * DuckDB encodes the infinities as the greatest date or timestamp and its negation. A table can
 * hold those as finite values, so a result has infinities only if the query has read no such value.
 */
final class InfiniteTimes {
  private static final Pattern INFINITY = Pattern.compile("(?i)\\s*[-+]?inf(inity)?\\s*");
  private static final Set<String> CONDITION_FIELDS =
      Set.of("where_clause", "having", "qualify", "condition", "filter", "when_expr");
  private static final Set<Temporal> POSITIVE = listEncodings(1);
  private static final Set<Temporal> NEGATIVE = listEncodings(-1);

  private volatile boolean hasReadEncoding;

  /** Whether the script has an infinite constant outside its conditions. */
  private volatile boolean maySelectInfinity;

  void observeScript(EmbeddedDatabase database, List<SqlText> statements) throws SQLException {
    for (SqlText statement : statements) {
      if (statement.tokens().stream()
          .anyMatch(token -> token.isString() && isInfinity(token.getContent()))) {
        // DuckDB serializes only the parse tree of a SELECT.
        JsonNode tree = database.fetchJson("json_serialize_sql(?::VARCHAR)", statement.text());
        maySelectInfinity |= !tree.has("statements") || hasInfinityOutsideConditions(tree);
      }
    }
  }

  private static boolean hasInfinityOutsideConditions(JsonNode node) {
    if (node.isObject()) {
      return node.properties().stream()
          .anyMatch(
              field ->
                  !CONDITION_FIELDS.contains(field.getKey())
                      && hasInfinityOutsideConditions(field.getValue()));
    }
    return isInfinity(node.asText())
        || node.valueStream().anyMatch(InfiniteTimes::hasInfinityOutsideConditions);
  }

  private static boolean isInfinity(String text) {
    return INFINITY.matcher(text).matches();
  }

  void observeValue(@Nullable Object value) {
    if (value instanceof Temporal time && (POSITIVE.contains(time) || NEGATIVE.contains(time))) {
      checkArgument(
          !maySelectInfinity,
          "a table has the value %s, which DuckDB cannot distinguish from the query's infinite constant; use that constant only in conditions",
          time);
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
