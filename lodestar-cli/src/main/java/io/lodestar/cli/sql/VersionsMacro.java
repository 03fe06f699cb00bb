package io.lodestar.cli.sql;

import io.lodestar.core.schema.Column;
import io.lodestar.core.schema.Schema;
import java.util.List;
import java.util.stream.Collectors;

/**
 * Defines {@code NAME_versions(start, end)}: the rows as of the start and the changes up to the
 * end, each with the interval in which it was its key's current row. Offsets order the changes, so
 * of those that share a timestamp, all but the last get an empty interval.
 */
final class VersionsMacro {
  static final String SUFFIX = "_versions";

  private VersionsMacro() {}

  /** {@code changesQuery} selects the changes after {@code _start} and up to {@code _end}. */
  static String createSql(String table, Schema schema, String changesQuery) {
    return """
        CREATE MACRO "%1$s%2$s"(_start, _end) AS TABLE
        SELECT %3$s, _valid_from, _valid_to FROM (
          SELECT %3$s, _op, _timestamp AS _valid_from,
            coalesce(
              lead(_timestamp) OVER (PARTITION BY %4$s ORDER BY _offset),
              _end::TIMESTAMPTZ + INTERVAL 1 MICROSECOND) AS _valid_to
          FROM (
            SELECT %3$s, 'insert' AS _op, -1 AS _offset, _start::TIMESTAMPTZ AS _timestamp
            FROM "%1$s_as_of"(_start)
            UNION ALL
            SELECT %3$s, _op, _offset, _timestamp FROM (%5$s)))
        WHERE _op <> 'delete' AND _valid_from < _valid_to
        """
        .formatted(
            table,
            SUFFIX,
            formatNames(schema.getColumns().stream().map(Column::name).toList()),
            formatNames(schema.getPrimaryKey()),
            changesQuery);
  }

  private static String formatNames(List<String> names) {
    return names.stream().map(name -> '"' + name + '"').collect(Collectors.joining(", "));
  }
}
