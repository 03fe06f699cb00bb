package io.lodestar.cli.sql;

import io.lodestar.cli.sql.SqlText.Token;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Makes a PIVOT analyzable. Unless its values are listed, it has no plan and no parameters. */
final class DynamicPivots {
  private DynamicPivots() {}

  /** Lists the values by the enum types that DuckDB creates when it prepares the statement. */
  static SqlText listValues(Connection connection, SqlText statement) {
    List<Integer> endIndexes = new ArrayList<>();
    for (int index = 0; index < statement.tokens().size(); index++) {
      if (statement.getToken(index).isAnyOf("PIVOT", "PIVOT_WIDER")) {
        endIndexes.addAll(findColumnEnds(statement, index));
      }
    }
    if (endIndexes.isEmpty()) {
      return statement;
    }
    endIndexes.sort(null);
    Map<Integer, String> replacements = new HashMap<>();
    try (Statement query = connection.createStatement()) {
      connection.prepareStatement(statement.text()).close();
      ResultSet types =
          query.executeQuery(
              "SELECT type_name FROM duckdb_types() WHERE type_name ^@ '__pivot_enum' ORDER BY type_oid DESC");
      while (!endIndexes.isEmpty() && types.next()) {
        int index = endIndexes.removeLast();
        replacements.put(
            index, "%s IN \"%s\" ".formatted(statement.getToken(index).text(), types.getString(1)));
      }
    } catch (SQLException _) {
      // The statement fails when it runs.
    }
    return statement.withTokens(0, replacements);
  }

  /** Returns the index of the last token of each expression after ON that has no IN. */
  private static List<Integer> findColumnEnds(SqlText statement, int pivotIndex) {
    int parentIndex = statement.getToken(pivotIndex).parentIndex();
    int startIndex = -1;
    int endIndex = statement.findClosingToken(parentIndex);
    for (int index = pivotIndex; index < endIndex; index++) {
      Token token = statement.getToken(index);
      // Any earlier ON belongs to a join.
      if (token.parentIndex() == parentIndex && token.isAnyOf("ON")) {
        startIndex = index;
      }
    }
    List<Integer> endIndexes = new ArrayList<>();
    boolean hasValues = false;
    for (int index = startIndex; index >= 0; index++) {
      Token token = statement.getToken(index);
      if (index < endIndex && token.parentIndex() != parentIndex) {
        continue;
      }
      boolean isClauseEnd = index == endIndex || token.isAnyOf("USING", "GROUP", "ORDER", "LIMIT");
      hasValues |= token.isAnyOf("IN");
      if (isClauseEnd || token.isAnyOf(",")) {
        if (!hasValues) {
          endIndexes.add(index - 1);
        }
        hasValues = false;
      }
      if (isClauseEnd) {
        break;
      }
    }
    return endIndexes;
  }
}
