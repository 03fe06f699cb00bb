package io.lodestar.cli.sql;

import io.lodestar.cli.sql.SqlText.Token;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;

/** The statements that a script has prepared. DuckDB cannot serialize the plan of an EXECUTE. */
final class PreparedQueries {
  private final Map<String, SqlText> queries = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);

  /** Returns what an EXECUTE runs, with arguments for its parameters, or else {@code statement}. */
  SqlText expandStatement(SqlText statement) {
    Token command = statement.getToken(0);
    String name = statement.getToken(1).getContent();
    if (command.isAnyOf("PREPARE")) {
      queries.put(name, statement.withTokens(statement.findOuterToken("AS") + 1, Map.of()));
    } else if (command.isAnyOf("DEALLOCATE")) {
      queries.remove(statement.tokens().getLast().getContent());
    }
    SqlText query = queries.get(name);
    if (query == null || !command.isAnyOf("EXECUTE")) {
      return statement;
    }
    Map<String, String> arguments = parseArguments(statement);
    Map<Integer, String> replacements = new HashMap<>();
    int unnamedCount = 0;
    for (int index = 0; index < query.tokens().size(); index++) {
      Token token = query.getToken(index);
      if (token.isAnyOf("$", "?")) {
        String parameter = query.getToken(index + 1).getContent();
        if (token.isAnyOf("$") || parameter.matches("\\d+")) {
          replacements.put(index + 1, "");
        } else {
          parameter = String.valueOf(++unnamedCount);
        }
        if (!arguments.containsKey(parameter)) {
          return statement;
        }
        replacements.put(index, "(" + arguments.get(parameter) + ")");
      }
    }
    return query.withTokens(0, replacements);
  }

  /** Returns the text of each argument, by name or by number. */
  private static Map<String, String> parseArguments(SqlText execute) {
    Map<String, String> arguments = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
    int listIndex = 2;
    int startIndex = listIndex + 1;
    while (startIndex < execute.tokens().size()) {
      int endIndex = execute.findElementEnd(startIndex);
      // The lexer splits := and => into two tokens.
      String operator =
          execute.getToken(startIndex + 1).text() + execute.getToken(startIndex + 2).text();
      if (operator.matches(":=|=>")) {
        arguments.put(
            execute.getToken(startIndex).getContent(), execute.getText(startIndex + 3, endIndex));
      } else {
        arguments.put(String.valueOf(arguments.size() + 1), execute.getText(startIndex, endIndex));
      }
      startIndex = endIndex + 1;
    }
    return arguments;
  }
}
