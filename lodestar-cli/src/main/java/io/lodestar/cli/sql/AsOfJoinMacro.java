package io.lodestar.cli.sql;

import static com.google.common.base.Preconditions.checkArgument;

import io.lodestar.core.schema.Column;
import io.lodestar.core.schema.Schema;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Defines {@code NAME_join_as_of(events, time)}: each event with the row that its key had at its
 * time. A table function takes only constants, so the range of {@link VersionsMacro} is computed
 * before the statement, into a variable. An event outside that range fails the statement.
 */
final class AsOfJoinMacro {
  static final String SUFFIX = "_join_as_of";

  /** Occurs only in these macros, which an export thus recognizes. */
  static final String TIME_COLUMN = "_lodestar_event_time";

  /** Selects the times of the events, from the same arguments. */
  private static final String TIMES_MACRO = "_lodestar_event_times";

  private AsOfJoinMacro() {}

  static String createSql(String table, Schema schema) {
    List<String> key = schema.getPrimaryKey();
    return """
        CREATE MACRO "%1$s%2$s"(_events, _time) AS TABLE
        SELECT events.* EXCLUDE (%7$s)%3$s
        FROM (
          SELECT *,
            CASE WHEN _time IS NULL OR _time::TIMESTAMPTZ BETWEEN %5$s[1] AND %5$s[2]
              THEN _time::TIMESTAMPTZ
              ELSE error('the event at ' || _time::TIMESTAMPTZ || ' is outside the range that %1$s%2$s computed before the statement; call it in the statement itself, on events that do not change')
            END AS %7$s
          FROM query_table(_events)) events
        LEFT JOIN (
          FROM "%1$s%6$s"(coalesce(%5$s[1], 'epoch'), coalesce(%5$s[2], 'epoch'))
          WHERE %5$s[1] IS NOT NULL) versions
        ON %4$s AND %7$s >= versions._valid_from AND %7$s < versions._valid_to
        """
        .formatted(
            table,
            SUFFIX,
            schema.getColumns().stream()
                .map(Column::name)
                .filter(name -> !key.contains(name))
                .map(name -> ", versions.\"" + name + '"')
                .collect(Collectors.joining()),
            key.stream()
                .map(name -> "events.\"%1$s\" = versions.\"%1$s\"".formatted(name))
                .collect(Collectors.joining(" AND ")),
            "(getvariable('%s')::TIMESTAMPTZ[])".formatted(getVariableName(table)),
            VersionsMacro.SUFFIX,
            TIME_COLUMN);
  }

  /** Sets the range of each of {@code tables} that {@code statement} joins. */
  static void computeRanges(EmbeddedDatabase database, Set<String> tables, SqlText statement)
      throws SQLException {
    Map<String, List<String>> queriesByTable = new LinkedHashMap<>();
    for (int index = 0; index < statement.tokens().size(); index++) {
      String name = statement.getToken(index).getContent();
      if (name.toLowerCase(Locale.ROOT).endsWith(SUFFIX)
          && statement.getToken(index + 1).isAnyOf("(")) {
        String table = name.substring(0, name.length() - SUFFIX.length());
        if (tables.stream().anyMatch(table::equalsIgnoreCase)) {
          checkArgument(
              !statement.mayReadPipe(),
              "%s reads its events twice, so it cannot read a pipe; copy the events to a table first",
              name);
          queriesByTable
              .computeIfAbsent(getVariableName(table), _ -> new ArrayList<>())
              .add(
                  "FROM "
                      + TIMES_MACRO
                      + statement.getText(index + 1, statement.findClosingToken(index + 1) + 1));
        }
      }
    }
    for (Map.Entry<String, List<String>> entry : queriesByTable.entrySet()) {
      try {
        database.execute(
            """
            CREATE OR REPLACE TEMPORARY MACRO %s(_events, _time) AS TABLE
            SELECT _time::TIMESTAMPTZ AS event_time FROM query_table(_events);
            SET VARIABLE "%s" = (SELECT [min(event_time), max(event_time)] FROM (%s))
            """
                .formatted(
                    TIMES_MACRO, entry.getKey(), String.join(" UNION ALL ", entry.getValue())));
      } catch (SQLException e) {
        throw new SQLException(
            EmbeddedDatabase.getMessage(e).lines().findFirst().orElse("")
                + "\nNAME_join_as_of takes the name of a table, view or file, but not of a WITH clause, and then its time column without quotes",
            e);
      }
    }
  }

  private static String getVariableName(String table) {
    return "_lodestar_range_" + table.toLowerCase(Locale.ROOT);
  }
}
