package io.lodestar.modeltest.flink;

import io.lodestar.flink.MonitoredMiniCluster;
import io.lodestar.modeltest.harness.ModelCluster;
import java.io.Closeable;
import java.nio.file.Files;
import java.util.Map;
import java.util.Random;
import org.apache.flink.configuration.Configuration;
import org.apache.flink.runtime.minicluster.MiniClusterConfiguration;
import org.apache.flink.table.api.TableEnvironment;
import org.apache.flink.table.api.TableResult;

/** One Flink cluster in this JVM, which runs the jobs of all seeds. */
public final class FlinkCluster implements Closeable {
  private static final String LOOPBACK = "127.0.0.1";
  private static final int SLOT_COUNT = 32;

  private final String servers;
  private final MonitoredMiniCluster miniCluster;

  public FlinkCluster(ModelCluster cluster) throws Exception {
    servers = cluster.getServers();
    Configuration configuration =
        Configuration.fromMap(
            Map.of(
                "rest.address",
                LOOPBACK,
                "rest.bind-address",
                LOOPBACK,
                "rest.bind-port",
                "0",
                "jobmanager.bind-host",
                LOOPBACK,
                "taskmanager.bind-host",
                LOOPBACK,
                "taskmanager.host",
                LOOPBACK,
                "taskmanager.network.sort-shuffle.min-buffers",
                "16",
                // With Hadoop on the class path, Flink would ask it for Kerberos tokens.
                "security.delegation.tokens.enabled",
                "false",
                "io.tmp.dirs",
                Files.createDirectory(cluster.getDirectory().resolve("flink")).toString()));
    miniCluster =
        new MonitoredMiniCluster(
            new MiniClusterConfiguration.Builder()
                .setConfiguration(configuration)
                .setNumSlotsPerTaskManager(SLOT_COUNT)
                .build());
    miniCluster.start();
  }

  /** Returns a session with the Lodestar catalog. {@code runtimeMode} is batch or streaming. */
  TableEnvironment createSession(Random random, String runtimeMode) {
    miniCluster.checkTaskManagers();
    TableEnvironment session =
        TableEnvironment.create(
            Configuration.fromMap(
                Map.of(
                    "execution.target",
                    "remote",
                    "rest.address",
                    LOOPBACK,
                    "rest.port",
                    String.valueOf(miniCluster.getRestAddress().join().getPort()),
                    "execution.runtime-mode",
                    runtimeMode,
                    "parallelism.default",
                    String.valueOf(random.nextInt(1, 4)))));
    session.executeSql(
        "CREATE CATALOG lodestar WITH ('type' = 'lodestar', 'servers' = '" + servers + "')");
    session.useCatalog("lodestar");
    return session;
  }

  /**
   * Call this before closing the result of an unbounded query, which cancels its job. Flink's
   * collect sink throws if it is closed before it was opened, and that stops the task manager.
   */
  void waitUntilRunning(TableResult result) {
    miniCluster.waitUntilRunning(
        result.getJobClient().orElseThrow().getJobID(), ModelCluster.TIMEOUT);
  }

  @Override
  public void close() {
    miniCluster.close();
  }
}
