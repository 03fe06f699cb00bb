package io.lodestar.cli.kafka;

import io.lodestar.cli.ClientOptions;
import io.lodestar.cli.ExitCodes;
import io.lodestar.core.runtime.Address;
import io.lodestar.kafka.GatewayConfig;
import io.lodestar.kafka.KafkaGateway;
import io.lodestar.server.node.ServerMain;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/**
 * {@code lodestar kafka-gateway}. Other commands load this class without the gateway's jars, so
 * only method bodies may name its types.
 */
@Command(name = "kafka-gateway", description = "Serves the tables to Kafka consumers, read-only.")
public final class KafkaGatewayCommand implements Callable<Integer> {
  @Option(
      names = "--listen",
      paramLabel = "HOST:PORT",
      description = "The address to listen on. Default: 127.0.0.1:9092.")
  private Address listenAddress = new Address("127.0.0.1", 9092);

  @Option(
      names = "--advertise",
      paramLabel = "HOST:PORT",
      description = "The address at which consumers and peers reach it. Default: --listen.")
  private @Nullable Address advertisedAddress;

  @Option(
      names = "--peers",
      split = "\\s*,\\s*",
      splitSynopsisLabel = ",",
      paramLabel = "HOST:PORT",
      description = "The advertised addresses of all gateways that share the load, this one too.")
  private List<Address> peers = new ArrayList<>();

  // Off by default, since no port suits several gateways on one host. Set it in production; it
  // costs nothing between scrapes. See journal/kafka-gateway.md.
  @Option(
      names = "--metrics",
      paramLabel = "HOST:PORT",
      description = "Serves /metrics for Prometheus at this address.")
  private @Nullable Address metricsAddress;

  // lz4 sends 42% fewer bytes and gzip 60%. It is off by default because, for one consumer, they
  // take 1.4 and 2.5 times the gateway's CPU per change, and KafkaJS needs a plug-in for lz4 and
  // zstd. Turn it on when the network is the limit, or when about ten or more groups share each
  // batch, where lz4 costs nothing. See "Speed" in journal/kafka-gateway.md.
  @Option(
      names = "--compression",
      paramLabel = "CODEC",
      description = "none (the default), lz4, zstd or gzip. KafkaJS reads only none and gzip.")
  private String compression = "none";

  @Option(
      names = "--revoked",
      split = "\\s*,\\s*",
      splitSynopsisLabel = ",",
      paramLabel = "CALLER",
      description = "Callers whose credentials are refused, as in the setting security.revoked.")
  private List<String> revokedCallers = new ArrayList<>();

  @Option(names = "--insecure", description = "Allows listening beyond loopback without TLS.")
  private boolean insecure;

  @Mixin private ClientOptions clientOptions = new ClientOptions();

  @Override
  public Integer call() throws IOException {
    ServerMain.exitWithParent();
    KafkaGateway.runGateway(
        new GatewayConfig(
            clientOptions.getConfig(),
            listenAddress,
            Objects.requireNonNullElse(advertisedAddress, listenAddress),
            metricsAddress,
            peers,
            compression,
            Set.copyOf(revokedCallers),
            insecure));
    return ExitCodes.SUCCESS;
  }
}
