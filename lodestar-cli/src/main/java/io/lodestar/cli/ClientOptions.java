package io.lodestar.cli;

import io.lodestar.client.ClientConfig;
import io.lodestar.client.Lodestar;
import io.lodestar.core.units.Units;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The picocli mixin of every command that connects to a cluster. */
public final class ClientOptions {
  @Option(
      names = "--server",
      paramLabel = "HOST:PORT[,...]",
      defaultValue = "${env:LODESTAR_SERVER:-127.0.0.1:7400}",
      description = "Nodes of the cluster. Default: LODESTAR_SERVER, or 127.0.0.1:7400.")
  private String servers = "";

  @Option(
      names = "--credentials",
      paramLabel = "DIR",
      defaultValue = "${env:LODESTAR_CREDENTIALS}",
      description =
          "Directory with ca.crt and a certificate or token; turns on TLS. Default: LODESTAR_CREDENTIALS.")
  private @Nullable Path credentialsDirectory;

  @Option(
      names = "--timeout",
      paramLabel = "DURATION",
      description = "How long a request is retried. Default: 30s.")
  private String timeout = "30s";

  @Option(
      names = "--rack",
      paramLabel = "NAME",
      defaultValue = "${env:LODESTAR_RACK:-}",
      description = "Streams come from the replicas in this rack. Default: LODESTAR_RACK.")
  private String rack = "";

  public ClientConfig getConfig() {
    return ClientConfig.of(servers)
        .withCredentialsDirectory(credentialsDirectory)
        .withRack(rack)
        .withRequestTimeout(Units.parseDuration(timeout));
  }

  public Lodestar connect() {
    return Lodestar.connectToCluster(getConfig());
  }
}
