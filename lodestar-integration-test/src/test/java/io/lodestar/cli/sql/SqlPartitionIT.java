package io.lodestar.cli.sql;

import static org.assertj.core.api.Assertions.assertThat;

import io.lodestar.cli.CliRun;
import io.lodestar.cli.ExitCodes;
import io.lodestar.client.Lodestar;
import io.lodestar.client.Row;
import io.lodestar.client.TableSpec;
import io.lodestar.core.schema.Column;
import io.lodestar.core.schema.Schema;
import io.lodestar.launcher.ProcessCluster;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Queries go through a node that was cut off while a column and a table were added. */
class SqlPartitionIT {
  private static final Schema SCHEMA = Schema.parse("id INT", "id");

  @Test
  void nodeWithoutControllerDeniesNoColumnOrTable(@TempDir Path directory) {
    try (var cluster =
            ProcessCluster.startWithProxies(directory, ProcessCluster.createTestSpec(3));
        var client = Lodestar.connectToCluster(cluster.getNode(1).getAddress().toString())) {
      client
          .createTable(TableSpec.of("stock", SCHEMA).withBucketCount(1))
          .upsertRow(Row.of("id", 1));
      runQuery(cluster, "SELECT note FROM stock").expectExitCode(ExitCodes.INVALID_INPUT);
      runQuery(cluster, "FROM orders").expectExitCode(ExitCodes.INVALID_INPUT);
      cluster.getProxies().isolateFromNodes(3);
      client.getAdmin().addColumn("stock", Column.parse("note STRING"));
      client.createTable(TableSpec.of("orders", SCHEMA).withBucketCount(1).withReplicaCount(2));

      assertThat(runQuery(cluster, "DESCRIBE stock").expectExitCode(0).getField("column_name"))
          .containsExactly("id", "note");
      for (String query : List.of("SELECT price FROM stock", "FROM orders")) {
        assertThat(runQuery(cluster, query).expectExitCode(ExitCodes.FAILURE).err())
            .contains("cannot reach the controller");
      }
    }
  }

  private static CliRun runQuery(ProcessCluster cluster, String query) {
    return CliRun.run("", "sql", query, "--server=" + cluster.getNode(3).getAddress());
  }
}
