package io.lodestar.cli.sql;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import io.lodestar.cli.sql.SqlText.Token;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/** Finds the SQL text that DuckDB expands into the plan of a statement. */
final class SqlDefinitions {
  private static final String DEFINITIONS_QUERY =
      """
      SELECT function_name, macro_definition FROM system.main.duckdb_functions()
      WHERE NOT internal AND macro_definition IS NOT NULL
      UNION ALL
      SELECT view_name, sql FROM system.main.duckdb_views() WHERE NOT internal AND sql IS NOT NULL
      """;

  private SqlDefinitions() {}

  /**
   * Returns {@code statement} and, transitively, the macros and views that it names and the strings
   * that it passes to {@code query}.
   */
  static List<SqlText> findSources(Connection connection, SqlText statement) throws SQLException {
    ListMultimap<String, String> definitionsByName = ArrayListMultimap.create();
    try (PreparedStatement query = connection.prepareStatement(DEFINITIONS_QUERY)) {
      ResultSet rows = query.executeQuery();
      while (rows.next()) {
        definitionsByName.put(rows.getString(1).toLowerCase(Locale.ROOT), rows.getString(2));
      }
    }
    List<SqlText> sources = new ArrayList<>(List.of(statement));
    for (int index = 0; index < sources.size(); index++) {
      SqlText source = sources.get(index);
      for (Token token : source.tokens()) {
        definitionsByName
            .removeAll(token.getContent().toLowerCase(Locale.ROOT))
            .forEach(definition -> sources.addAll(SqlText.splitScript(definition)));
        if (token.isString()
            && source.getToken(token.parentIndex() - 1).getContent().equalsIgnoreCase("query")) {
          sources.addAll(SqlText.splitScript(token.getContent()));
        }
      }
    }
    return sources;
  }
}
