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
import java.util.Set;
import java.util.TreeSet;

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
    List<SqlText> sources = new ArrayList<>(statement.streamWithQueryStrings().toList());
    for (int index = 0; index < sources.size(); index++) {
      for (Token token : sources.get(index).tokens()) {
        definitionsByName.removeAll(token.getContent().toLowerCase(Locale.ROOT)).stream()
            .flatMap(definition -> SqlText.splitScript(definition).stream())
            .flatMap(SqlText::streamWithQueryStrings)
            .forEach(sources::add);
      }
    }
    return sources;
  }

  /** Returns the parameter names of the script's scalar macros, as a case-insensitive set. */
  static Set<String> findMacroParameters(Connection connection) throws SQLException {
    Set<String> names = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
    try (PreparedStatement query =
        connection.prepareStatement(
            "SELECT unnest(parameters) FROM system.main.duckdb_functions() WHERE NOT internal AND function_type = 'macro'")) {
      ResultSet rows = query.executeQuery();
      while (rows.next()) {
        names.add(rows.getString(1));
      }
    }
    return names;
  }
}
