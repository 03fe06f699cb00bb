package io.lodestar.flink;

import static org.assertj.core.api.Assertions.assertThat;

import io.lodestar.client.Lodestar;
import io.lodestar.client.Row;
import io.lodestar.client.Table;
import io.lodestar.client.TableSpec;
import io.lodestar.core.admin.NodeStatus;
import io.lodestar.core.schema.Schema;
import io.lodestar.launcher.Polling;
import io.lodestar.launcher.ProcessCluster;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.flink.configuration.Configuration;
import org.apache.flink.configuration.CoreOptions;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.table.api.EnvironmentSettings;
import org.apache.flink.table.api.TableEnvironment;
import org.apache.flink.table.api.bridge.java.StreamTableEnvironment;

/** A three-node cluster whose changes reach cold history, and leave the hot log, within seconds. */
public final class TestCluster implements AutoCloseable {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  public final ProcessCluster processes;
  public final Lodestar client;

  public TestCluster(Path directory) {
    processes =
        ProcessCluster.start(
            directory, ProcessCluster.createTestSpec(3).withSetting("wal.retained-size", "0"));
    client = Lodestar.connectToCluster(processes.getServers());
  }

  public ClusterAddress getAddress() {
    return ClusterAddress.of(processes.getServers());
  }

  public Table createTable(String name, String columns, String... primaryKey) {
    return client.createTable(
        TableSpec.of(name, Schema.parse(columns, primaryKey)).withBucketCount(5));
  }

  /** Returns an environment on a MiniCluster, with the cluster as its current catalog. */
  public TableEnvironment createEnvironment(Map<String, String> settings) {
    Configuration configuration = Configuration.fromMap(settings);
    configuration.set(
        CoreOptions.DEFAULT_PARALLELISM,
        Integer.valueOf(settings.getOrDefault("parallelism.default", "2")));
    TableEnvironment environment =
        StreamTableEnvironment.create(
            settings.containsKey("execution.target")
                ? new StreamExecutionEnvironment(configuration)
                : StreamExecutionEnvironment.getExecutionEnvironment(configuration),
            EnvironmentSettings.newInstance().withConfiguration(configuration).build());
    environment.executeSql(
        "CREATE CATALOG lodestar WITH ('type' = 'lodestar', 'servers' = '"
            + processes.getServers()
            + "')");
    environment.useCatalog("lodestar");
    return environment;
  }

  int findBusiestNode() {
    List<NodeStatus> nodes = client.getAdmin().getClusterStatus().nodes();
    return Collections.max(nodes, Comparator.comparingInt(NodeStatus::leaderCount)).node().id();
  }

  public Set<Row> scanRows(String table) {
    Set<Row> rows = new HashSet<>();
    client.openTable(table).newScan().forEachRow(rows::add);
    return rows;
  }

  void waitForRows(String table, Set<Row> expected) {
    boolean unused = Polling.pollUntil(TIMEOUT, () -> scanRows(table).equals(expected));
    assertThat(scanRows(table)).isEqualTo(expected);
  }

  @Override
  public void close() {
    client.close();
    processes.close();
  }
}
