package io.lodestar.flink;

import io.lodestar.client.Lodestar;
import io.lodestar.client.Table;
import java.io.Serializable;
import org.apache.flink.table.types.logical.RowType;

/** A table, and the Flink row whose fields stand for its columns of the same names. */
public record TableBinding(ClusterAddress cluster, String tableName, RowType rowType)
    implements Serializable {
  public TableBinding withRowType(RowType newRowType) {
    return new TableBinding(cluster, tableName, newRowType);
  }

  /** Connects to the table. Throws if a field has no column, or one of another type. */
  public TableConnection connect() {
    Lodestar client = cluster.connect();
    try {
      Table table = client.openTable(tableName);
      return new TableConnection(client, table, new RowDataCodec(table.getSchema(), rowType));
    } catch (RuntimeException e) {
      client.close();
      throw e;
    }
  }
}
