package io.lodestar.history.iceberg;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.lodestar.core.metadata.TableInfo;
import io.lodestar.core.row.Timestamps;
import io.lodestar.core.schema.Column;
import io.lodestar.core.schema.Schema;
import io.lodestar.history.metadata.BaseSummary;
import io.lodestar.history.metadata.Head;
import io.lodestar.history.metadata.TableStore;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.iceberg.SchemaParser;
import org.apache.iceberg.types.Types;

/**
 * The Iceberg view of a table's rows at its tiered offsets: the rows of the bases and of the later
 * changes that no later change names as its previous offset. The SQL is generated anew for each
 * head. It pins both tables to that head by the names {@code TABLE@SEQUENCE}, because Spark cannot
 * resolve an unqualified name with {@code VERSION AS OF} in a view.
 */
public final class CurrentRowsView {
  private CurrentRowsView() {}

  /** Returns the view metadata, for tables {@code NAME_changelog} and {@code NAME_snapshot}. */
  public static ObjectNode createMetadata(
      TableStore store, Head head, TableInfo table, String namespace, long nowMillis) {
    ObjectNode metadata = JsonNodeFactory.instance.objectNode();
    metadata.put("view-uuid", IcebergTables.deriveUuid(table, ""));
    metadata.put("format-version", 1);
    metadata.put("location", store.getBlobStore().getLocation(store.getDirectory()));
    metadata.put("current-version-id", 1);
    metadata.putArray("schemas").add(IcebergTables.parseJson(createSchema(table.schema())));
    ObjectNode version = metadata.putArray("versions").addObject();
    version.put("version-id", 1).put("timestamp-ms", nowMillis).put("schema-id", 0);
    version.putObject("summary").put("engine-name", "lodestar");
    version.putArray("default-namespace").add(namespace);
    version
        .putArray("representations")
        .addObject()
        .put("type", "sql")
        .put("dialect", "spark")
        .put("sql", createSql(head, table));
    metadata
        .putArray("version-log")
        .addObject()
        .put("version-id", 1)
        .put("timestamp-ms", nowMillis);
    metadata.putObject("properties");
    return metadata;
  }

  /** Table and column names are identifiers ({@link Column#checkName}), so quoting is enough. */
  static String createSql(Head head, TableInfo table) {
    String columns =
        table.schema().getColumns().stream()
            .map(column -> "`" + column.name() + "`")
            .collect(Collectors.joining(", "));
    String changes = formatTable(head, table, TableKind.CHANGELOG, formatNewChangesCondition(head));
    return """
        SELECT %1$s
        FROM (
          SELECT _bucket, _offset, %1$s FROM %2$s
          UNION ALL
          SELECT _bucket, _offset, %1$s FROM %3$s AND _op <> 'delete'
        ) versions
        LEFT ANTI JOIN (
          SELECT _bucket, _previous_offset FROM %3$s AND _previous_offset IS NOT NULL
        ) superseded
        ON versions._bucket = superseded._bucket AND versions._offset = superseded._previous_offset
        """
        .formatted(columns, formatTable(head, table, TableKind.SNAPSHOT, "true"), changes);
  }

  private static String formatTable(Head head, TableInfo table, TableKind kind, String condition) {
    return "`%s%s@%s` WHERE %s"
        .formatted(table.name(), kind.getSuffix(), head.sequence(), condition);
  }

  /** The offsets select the changes after the bases. The timestamp only prunes files. */
  private static String formatNewChangesCondition(Head head) {
    List<BaseSummary> bases = head.baseSummaries();
    long minTimestamp =
        IntStream.range(0, bases.size())
            .filter(bucket -> head.tiered().offsets()[bucket] > bases.get(bucket).endOffset())
            .mapToLong(bucket -> bases.get(bucket).timestamp())
            .min()
            .orElse(Long.MAX_VALUE);
    if (minTimestamp == Long.MAX_VALUE) {
      return "false";
    }
    String offsets =
        bases.stream().map(base -> base.endOffset() + "L").collect(Collectors.joining(","));
    return "_timestamp >= TIMESTAMP '%s' AND _offset >= element_at(array(%s), _bucket + 1)"
        .formatted(Timestamps.toInstant(minTimestamp), offsets);
  }

  private static String createSchema(Schema schema) {
    List<Types.NestedField> fields = new ArrayList<>();
    for (Column column : schema.getColumns()) {
      fields.add(
          Types.NestedField.optional(
              fields.size() + 1, column.name(), TableKind.convertType(column.type())));
    }
    return SchemaParser.toJson(new org.apache.iceberg.Schema(fields));
  }
}
