package io.lodestar.flink;

import io.lodestar.client.Lodestar;
import io.lodestar.client.Table;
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

  /** Connects to the table. Throws if its name now belongs to another one. */
  public TableConnection connect() {
    Lodestar client = cluster.connect();
    try {
      Table opened = client.openTable(table.name());
      PlannedTable.checkSameTable(table.name(), table.uuid(), opened.getInfo().uuid());
      return new TableConnection(
          client, opened, opened.applyWithSchema(schema -> new RowDataCodec(schema, rowType)));
    } catch (RuntimeException e) {
      client.close();
      throw e;
    }
  }
}
