package io.lodestar.cli.sql;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import io.lodestar.client.internal.history.KeyValues;
import io.lodestar.core.schema.Schema;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The key values to which a query restricts its relations. DuckDB passes no filter to a table
 * function, so they come from its optimized plan. That plan is equivalent to the query, so rows
 * that all of its scans of a relation reject cannot affect the result, whichever plan then runs.
 */
final class KeyFilters {
  /** Identifies the scans that share a filter. Scans at different times do. */
  record Source(String function, String table, boolean hasTime) {}

  static final KeyFilters NONE = new KeyFilters(Map.of());

  /** The first turns a list into a join. The second relies on the current content of files. */
  private static final String DISABLED_OPTIMIZERS = "in_clause,statistics_propagation";

  private final Map<Source, KeyValues> filters;

  private KeyFilters(Map<Source, KeyValues> filters) {
    this.filters = filters;
  }

  /**
   * Analyzes one SELECT statement. It must run in the same transaction, which fixes {@code now()}.
   *
   * @param schemas returns the schema of a source, or null if its function is not Lodestar's
   */
  static KeyFilters analyzeQuery(
      EmbeddedDatabase database, String select, Function<Source, @Nullable Schema> schemas)
      throws SQLException {
    Map<Source, KeyValues> filters = new HashMap<>();
    collectScans(
        fetchPlan(database, select).path("plans"), MissingNode.getInstance(), schemas, filters);
    return new KeyFilters(filters);
  }

  boolean isEmpty() {
    return filters.values().stream().allMatch(values -> values.byColumn().isEmpty());
  }

  KeyValues getValues(Source source) {
    return filters.getOrDefault(source, KeyValues.ANY);
  }

  /** The result has no plan if DuckDB cannot serialize it, or if it is too deeply nested. */
  static JsonNode fetchPlan(EmbeddedDatabase database, String select) throws SQLException {
    String previousOptimizers = database.setDisabledOptimizers(DISABLED_OPTIMIZERS);
    JsonNode plan = serializePlan(database, select, /* isOptimized= */ true);
    database.setDisabledOptimizers(previousOptimizers);
    return plan;
  }

  static JsonNode serializePlan(EmbeddedDatabase database, String sql, boolean isOptimized)
      throws SQLException {
    return database.fetchJson(
        "json_serialize_plan(?::VARCHAR, optimize := " + isOptimized + ")", sql);
  }

  /** Visits every node, so that no scan is missed. {@code parent} is the enclosing object. */
  private static void collectScans(
      JsonNode node,
      JsonNode parent,
      Function<Source, @Nullable Schema> schemas,
      Map<Source, KeyValues> filters) {
    if (node.path("type").asText().equals("LOGICAL_GET")) {
      JsonNode parameters = node.path("parameters");
      var source =
          new Source(
              node.path("name").asText(),
              parameters.path(0).path("value").asText(),
              !parameters.path(1).path("is_null").asBoolean());
      Schema schema = schemas.apply(source);
      if (schema != null) {
        filters.merge(
            source,
            parent.path("type").asText().equals("LOGICAL_FILTER")
                ? new PlanExpressions(schema, node).findValues(parent.path("expressions"))
                : KeyValues.ANY,
            KeyValues::or);
      }
    }
    node.forEach(child -> collectScans(child, node.isObject() ? node : parent, schemas, filters));
  }
}
