package io.lodestar.modeltest.flink;

import io.lodestar.modeltest.harness.ModelCluster;
import java.io.Closeable;
import java.nio.file.Files;
import java.util.Map;
import java.util.Random;
import org.apache.flink.configuration.Configuration;
import org.apache.flink.runtime.minicluster.MiniCluster;
import org.apache.flink.runtime.minicluster.MiniClusterConfiguration;
import org.apache.flink.table.api.TableEnvironment;

/** One Flink cluster in this JVM, which runs the jobs of all seeds. */
public final class FlinkCluster implements Closeable {
  private static final String LOOPBACK = "127.0.0.1";
  private static final int SLOT_COUNT = 32;

  private final String servers;
  private final MiniCluster miniCluster;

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
        new MiniCluster(
            new MiniClusterConfiguration.Builder()
                .setConfiguration(configuration)
                .setNumSlotsPerTaskManager(SLOT_COUNT)
                .build());
    miniCluster.start();
  }

  /** Returns a session with the Lodestar catalog. {@code runtimeMode} is batch or streaming. */
  TableEnvironment createSession(Random random, String runtimeMode) {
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

  @Override
  public void close() {
    miniCluster.closeAsync().join();
  }
}
