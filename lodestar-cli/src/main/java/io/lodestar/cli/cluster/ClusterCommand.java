package io.lodestar.cli.cluster;

import io.lodestar.cli.ClientOptions;
import io.lodestar.cli.CommandException;
import io.lodestar.cli.ExitCodes;
import io.lodestar.cli.output.OutputOptions;
import io.lodestar.cli.output.ResultPrinter;
import io.lodestar.client.ClientConfig;
import io.lodestar.client.Lodestar;
import io.lodestar.core.rpc.RpcException;
import io.lodestar.launcher.ClusterInitClient;
import io.lodestar.launcher.ClusterSpec;
import io.lodestar.launcher.LocalCluster;
import io.lodestar.launcher.LocalCluster.Lifetime;
import io.lodestar.launcher.LocalGateway;
import io.lodestar.launcher.LocalNode;
import io.lodestar.server.config.Settings;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code lodestar cluster}. */
@Command(
    name = "cluster",
    description =
        "Creates a cluster, finalizes its upgrade, or runs one as processes on this machine.")
public final class ClusterCommand {
  private static final int DEFAULT_NODE_COUNT = 3;

  static final class DirectoryOption {
    @Option(
        names = "--dir",
        required = true,
        paramLabel = "DIRECTORY",
        description = "The directory of the cluster.")
    private Path path = Path.of("");
  }

  @Command(
      name = "init",
      description =
          "Creates a cluster from running seeds that have no data and no cluster.id, and prints its id. Set that as cluster.id on all nodes.")
  int initializeCluster(@Mixin ClientOptions clientOptions, @Mixin OutputOptions output) {
    ClientConfig config = clientOptions.getConfig();
    UUID clusterId;
    try {
      clusterId =
          ClusterInitClient.initializeCluster(
              config.toTransportConfig(),
              config.servers(),
              UUID.randomUUID(),
              config.requestTimeout());
    } catch (RpcException e) {
      throw new CommandException("cannot create the cluster: " + e.getMessage(), e);
    }
    try (Lodestar client = clientOptions.connect()) {
      ControllerReadiness.waitUntilReady(
          client.getAdmin()::getClusterStatus, clusterId, config.requestTimeout());
    }
    printId(clusterId, output);
    output
        .getStreams()
        .err()
        .println(
            "Created the cluster. Add 'cluster.id = "
                + clusterId
                + "' to the settings of every node. The seeds need no restart.");
    return ExitCodes.SUCCESS;
  }

  @Command(
      name = "id",
      description = "Prints the id of a running cluster, for the setting cluster.id.")
  int printClusterId(@Mixin ClientOptions clientOptions, @Mixin OutputOptions output) {
    try (Lodestar client = clientOptions.connect()) {
      printId(client.getAdmin().getClusterStatus().clusterId(), output);
    }
    return ExitCodes.SUCCESS;
  }

  @Command(
      name = "finalize-upgrade",
      description =
          "Ends a rolling upgrade once all nodes run the new release, and prints the cluster version. Afterwards no node can be rolled back.")
  int finalizeUpgrade(@Mixin ClientOptions clientOptions, @Mixin OutputOptions output) {
    int version;
    try (Lodestar client = clientOptions.connect()) {
      version = client.getAdmin().finalizeUpgrade();
    }
    try (ResultPrinter printer = output.openPrinter("cluster_version")) {
      printer.print(version);
    }
    return ExitCodes.SUCCESS;
  }

  @Command(
      name = "start",
      description =
          "Creates a cluster on this machine, or starts those of its nodes that are down.")
  int startCluster(
      @Mixin DirectoryOption directory,
      @Option(
              names = "--nodes",
              paramLabel = "COUNT",
              description = "The number of nodes. Default: 3. A higher number grows a cluster.")
          @Nullable Integer nodeCount,
      @Option(
              names = "--port",
              paramLabel = "PORT",
              description =
                  "The port of node 1, which the others follow. HTTP uses each port plus 80. Default: 7400.")
          @Nullable Integer firstPort,
      @Option(
              names = "--set",
              paramLabel = "KEY=VALUE",
              description = "A server setting, kept for later starts.")
          @Nullable Map<String, String> settings,
      @Option(
              names = "--jvm-option",
              paramLabel = "OPTION",
              description = "A JVM option of the nodes, kept for later starts.")
          @Nullable List<String> jvmOptions,
      @Option(
              names = "--node",
              paramLabel = "ID",
              description = "Starts only this node, and waits only until it listens.")
          @Nullable Integer nodeId,
      @Option(names = "--kafka", description = "Also starts a Kafka gateway, at later starts too.")
          boolean startsGateway,
      @Mixin OutputOptions output) {
    LocalCluster existing =
        LocalCluster.exists(directory.path)
            ? LocalCluster.open(directory.path, Lifetime.DETACHED)
            : null;
    ClusterSpec spec =
        existing != null
            ? existing.getSpec()
            : ClusterSpec.ofNodes(DEFAULT_NODE_COUNT).withFirstPort(Settings.DEFAULT_PORT);
    spec =
        spec.withNodeCount(Objects.requireNonNullElse(nodeCount, spec.nodeCount()))
            .withFirstPort(Objects.requireNonNullElse(firstPort, spec.firstPort()))
            .withSettings(Objects.requireNonNullElse(settings, Map.of()))
            .withJvmOptions(Objects.requireNonNullElse(jvmOptions, List.of()));
    if (existing != null) {
      existing.updateSpec(spec);
    }
    LocalCluster cluster =
        existing != null ? existing : LocalCluster.create(directory.path, spec, Lifetime.DETACHED);
    try {
      if (nodeId != null) {
        cluster.startNode(nodeId);
      } else {
        cluster.start();
      }
      if (startsGateway || (nodeId == null && LocalGateway.findGateway(cluster) != null)) {
        LocalGateway.startGateway(cluster);
      }
    } catch (IllegalStateException e) {
      throw new CommandException(String.valueOf(e.getMessage()), e);
    }
    printNodes(cluster, output);
    return ExitCodes.SUCCESS;
  }

  @Command(name = "status", description = "Lists the nodes and their processes.")
  int printStatus(@Mixin DirectoryOption directory, @Mixin OutputOptions output) {
    printNodes(LocalCluster.open(directory.path, Lifetime.DETACHED), output);
    return ExitCodes.SUCCESS;
  }

  @Command(name = "stop", description = "Stops the nodes gracefully.")
  int stopCluster(
      @Mixin DirectoryOption directory,
      @Option(names = "--node", paramLabel = "ID", description = "Stops only this node.")
          @Nullable Integer nodeId) {
    LocalCluster cluster = LocalCluster.open(directory.path, Lifetime.DETACHED);
    if (nodeId != null) {
      cluster.getNode(nodeId).stop();
    } else {
      Optional.ofNullable(LocalGateway.findGateway(cluster)).ifPresent(LocalGateway::stop);
      cluster.stop();
    }
    return ExitCodes.SUCCESS;
  }

  private static void printId(UUID clusterId, OutputOptions output) {
    try (ResultPrinter printer = output.openPrinter("cluster_id")) {
      printer.print(clusterId.toString());
    }
  }

  private static void printNodes(LocalCluster cluster, OutputOptions output) {
    LocalGateway gateway = LocalGateway.findGateway(cluster);
    String kafkaAddress =
        gateway == null || gateway.findProcess().isEmpty() ? null : gateway.getAddress().toString();
    try (ResultPrinter printer =
        output.openPrinter("id", "address", "pid", "data_dir", "http_address", "kafka_address")) {
      for (LocalNode node : cluster.getNodes()) {
        printer.print(
            node.getId(),
            node.getAddress().toString(),
            node.findProcess().map(ProcessHandle::pid).orElse(null),
            node.getDataDirectory().toString(),
            node.getHttpAddress().toString(),
            kafkaAddress);
      }
    }
  }
}
