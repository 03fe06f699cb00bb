package io.lodestar.flink;

import io.lodestar.client.Lodestar;
import io.lodestar.client.Table;
import io.lodestar.core.schema.Schema;
import java.io.Serializable;
import org.apache.flink.table.types.logical.RowType;

/** A table, and the Flink row whose fields stand for its columns of the same names. */
public record TableBinding(ClusterAddress cluster, PlannedTable table, RowType rowType)
    implements Serializable {
  public String tableName() {
    return table.name();
  }

  public TableBinding withRowType(RowType newRowType) {
    return new TableBinding(cluster, table, newRowType);
  }

  /** Connects to the table, even if it was renamed. Throws if it was dropped. */
  public TableConnection connect() {
    Lodestar client = cluster.connect();
    try {
      Table opened = client.reopenTable(table.name(), table.uuid());
      PlannedTable.checkSameTable(table.name(), table.uuid(), opened.getInfo().uuid());
      return new TableConnection(client, opened, createCodec(opened));
    } catch (RuntimeException e) {
      client.close();
      throw e;
    }
  }

  /** Binds the fields to the columns that had their names when the job was planned. */
  private RowDataCodec createCodec(Table opened) {
    Schema current =
        opened.getSchema().getVersion() < table.schemaVersion()
            ? opened.refreshInfo().schema()
            : opened.getSchema();
    var codec =
        new RowDataCodec(
            current.getPrefix(Math.min(table.schemaVersion(), current.getVersion())), rowType);
    for (int field = 0; field < rowType.getFieldCount(); field++) {
      if (current.isDropped(codec.getColumn(field))) {
        throw new InvalidJobStateException(
            "column '%s' of table '%s', which the job uses, was dropped"
                .formatted(rowType.getFieldNames().get(field), table.name()),
            null);
      }
    }
    return codec;
  }
}
