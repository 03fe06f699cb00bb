package io.lodestar.flink;

import io.lodestar.client.ClientConfig;
import io.lodestar.client.Lodestar;
import io.lodestar.core.schema.Column;
import io.lodestar.core.schema.Schema;
import java.io.Serializable;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.apache.flink.runtime.util.EnvironmentInformation;
import org.apache.flink.table.types.logical.RowType;
import org.jspecify.annotations.Nullable;

/**
 * How a job reaches a cluster.
 *
 * @param servers {@code HOST:PORT[,...]}
 * @param credentialsDirectory a path on every Flink machine, or null for no TLS
 */
public record ClusterAddress(
    String servers, @Nullable String credentialsDirectory, Duration requestTimeout)
    implements Serializable {

  public ClusterAddress {
    // Every catalog, source and sink starts with an address.
    FlinkVersions.checkSupported(EnvironmentInformation.getVersion());
  }

  public static ClusterAddress of(String servers) {
    return new ClusterAddress(servers, null, ClientConfig.of(servers).requestTimeout());
  }

  public Lodestar connect() {
    return Lodestar.connectToCluster(
        ClientConfig.of(servers)
            .withCredentialsDirectory(
                credentialsDirectory == null ? null : Path.of(credentialsDirectory))
            .withRequestTimeout(requestTimeout));
  }

  /** Binds the named columns of a table, or all of them if none is named. */
  public TableBinding bindTable(String tableName, String... columnNames) {
    PlannedTable table = fetchDefinition(tableName);
    Schema schema = table.toSchema();
    List<RowType.RowField> fields = new ArrayList<>();
    for (Column column :
        columnNames.length == 0
            ? schema.getColumns()
            : Arrays.stream(columnNames)
                .map(name -> schema.getColumn(schema.getColumnIndex(name)))
                .toList()) {
      fields.add(
          new RowType.RowField(column.name(), TypeMapping.toFlinkType(column).getLogicalType()));
    }
    return new TableBinding(this, table, new RowType(false, fields));
  }

  public PlannedTable fetchDefinition(String tableName) {
    try (Lodestar client = connect()) {
      return PlannedTable.of(client.openTable(tableName).getInfo());
    }
  }
}
