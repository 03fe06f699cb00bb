package io.lodestar.cli.sql;

import com.fasterxml.jackson.databind.JsonNode;
import java.sql.SQLException;
import java.util.Map;

/**
 * The unoptimized plan of a statement.
 *
 * @param probe the text that was planned, whose tokens have their source indexes in the statement
 * @param plans empty if DuckDB can serialize none
 * @param hasReplacedScans whether the probe has rows of nulls instead of the scans of files
 */
record StatementPlan(SqlText probe, JsonNode plans, boolean hasReplacedScans) {
  static StatementPlan fetchPlan(EmbeddedDatabase database, SqlText statement) throws SQLException {
    // The definition of a view has no plan and no parameters, but its query has.
    int queryIndex =
        statement.getToken(0).isAnyOf("CREATE") ? statement.findOuterToken("AS") + 1 : 0;
    SqlText query =
        SqlText.splitScript(statement.text()).getFirst().withTokens(queryIndex, Map.of());
    SqlText probe = DynamicPivots.listValues(database.getConnection(), query);
    JsonNode plans = serializePlans(database, probe);
    if (plans.isEmpty()) {
      SqlText withoutScans = CsvScans.replaceScans(database, probe);
      if (QuotedLiterals.findCandidates(withoutScans).size()
          == QuotedLiterals.findCandidates(probe).size()) {
        plans = serializePlans(database, withoutScans);
        if (!plans.isEmpty()) {
          return new StatementPlan(withoutScans, plans, /* hasReplacedScans= */ true);
        }
      }
    }
    return new StatementPlan(probe, plans, /* hasReplacedScans= */ false);
  }

  private static JsonNode serializePlans(EmbeddedDatabase database, SqlText statement)
      throws SQLException {
    return KeyFilters.serializePlan(database, statement.text(), /* isOptimized= */ false)
        .path("plans");
  }
}
