package io.lodestar.cli.kafka;

import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.lodestar.cli.CliRun;
import io.lodestar.client.ClientConfig;
import io.lodestar.client.Lodestar;
import io.lodestar.client.Table;
import io.lodestar.client.TableSpec;
import io.lodestar.core.runtime.Address;
import io.lodestar.core.schema.Schema;
import io.lodestar.launcher.ClusterSpec;
import io.lodestar.launcher.LocalCluster.Lifetime;
import io.lodestar.launcher.LocalGateway;
import io.lodestar.launcher.Polling;
import io.lodestar.launcher.Ports;
import io.lodestar.launcher.ProcessCluster;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;

/** A cluster whose hot log holds only the last seconds, and its gateways, all as processes. */
final class GatewayFixture implements AutoCloseable {
  static final Duration TIMEOUT = Duration.ofMinutes(2);

  /** A small heap, so that the cache evicts and the cursors queue. */
  static final List<String> JVM_OPTIONS =
      List.of("-Xmx256m", "-XX:TieredStopAtLevel=1", "-XX:ActiveProcessorCount=2", "-ea");

  final ProcessCluster cluster;
  final Lodestar client;
  final List<LocalGateway> gateways;
  private final Map<LocalGateway, String> metricsAddresses = new ConcurrentHashMap<>();
  private final List<String> gatewayArguments;
  private final List<String> jvmOptions;

  GatewayFixture(Path directory, int nodeCount, int gatewayCount) {
    this(directory, createSpec(nodeCount), gatewayCount, List.of(), JVM_OPTIONS);
  }

  GatewayFixture(
      Path directory,
      ClusterSpec spec,
      int gatewayCount,
      List<String> gatewayArguments,
      List<String> jvmOptions) {
    this.gatewayArguments = gatewayArguments;
    this.jvmOptions = jvmOptions;
    cluster = ProcessCluster.start(directory.resolve("cluster"), spec);
    String credentials = spec.settings().get("security.credentials");
    client =
        Lodestar.connectToCluster(
            ClientConfig.of(cluster.getServers())
                .withRequestTimeout(TIMEOUT)
                .withCredentialsDirectory(credentials == null ? null : Path.of(credentials)));
    gateways =
        IntStream.range(0, gatewayCount)
            .mapToObj(
                index ->
                    new LocalGateway(
                        directory.resolve("gateway-" + index),
                        new Address("127.0.0.1", Ports.allocatePort()),
                        Lifetime.ATTACHED))
            .toList();
    gateways.parallelStream().forEach(this::startGateway);
    if (credentials == null) {
      findCoordinator("any");
    }
  }

  static ClusterSpec createSpec(int nodeCount) {
    return ProcessCluster.createTestSpec(nodeCount)
        .withSetting("wal.segment-size", "64KiB")
        .withSetting("wal.retained-size", "0");
  }

  static List<TopicPartition> listPartitions(String topic, int partitionCount) {
    return IntStream.range(0, partitionCount)
        .mapToObj(partition -> new TopicPartition(topic, partition))
        .toList();
  }

  void startGateway(LocalGateway gateway) {
    List<String> arguments = new ArrayList<>(gatewayArguments);
    arguments.addAll(List.of("--server", cluster.getServers(), "--peers", getBootstrapServers()));
    arguments.add("--metrics=" + getMetricsAddress(gateway));
    gateway.start(arguments, jvmOptions);
  }

  String getMetricsAddress(LocalGateway gateway) {
    return metricsAddresses.computeIfAbsent(gateway, _ -> "127.0.0.1:" + Ports.allocatePort());
  }

  String getBootstrapServers() {
    return gateways.stream().map(gateway -> gateway.getAddress().toString()).collect(joining(","));
  }

  KafkaConsumer<String, String> newConsumer(Map<String, Object> overrides) {
    Map<String, Object> settings = new HashMap<>();
    settings.put("bootstrap.servers", getBootstrapServers());
    settings.put("auto.offset.reset", "earliest");
    settings.put("enable.auto.commit", false);
    settings.putAll(overrides);
    return new KafkaConsumer<>(settings, new StringDeserializer(), new StringDeserializer());
  }

  Table createTable(String name, Schema schema, int bucketCount) {
    return client.createTable(
        TableSpec.of(name, schema)
            .withBucketCount(bucketCount)
            .withReplicaCount(cluster.getNodes().size()));
  }

  /** Waits until all gateways name the same coordinator, as they do once they know each other. */
  @CanIgnoreReturnValue
  LocalGateway findCoordinator(String groupId) {
    Set<Integer> ports = new HashSet<>();
    Polling.waitUntil(
        "the gateways agree on the coordinator",
        TIMEOUT,
        () -> {
          ports.clear();
          for (LocalGateway gateway : gateways) {
            try (var member = new RawMember(gateway.getAddress(), groupId, "")) {
              ports.add(member.findCoordinatorPort());
            } catch (IOException e) {
              throw new UncheckedIOException(e);
            }
          }
          return ports.size() == 1;
        });
    return gateways.stream()
        .filter(gateway -> ports.contains(gateway.getAddress().port()))
        .findAny()
        .orElseThrow();
  }

  Admin newAdmin() {
    return Admin.create(Map.of("bootstrap.servers", getBootstrapServers()));
  }

  CliRun runCommand(String... arguments) {
    List<String> all = new ArrayList<>(List.of(arguments));
    all.add("--server=" + cluster.getServers());
    return CliRun.run("", all.toArray(String[]::new)).expectExitCode(0);
  }

  List<JsonNode> listChanges(String table) {
    return runCommand("changes", table).getLines();
  }

  /** Runs {@code write} until no bucket of {@code table} has its first change in the hot log. */
  void writeUntilCold(String table, Runnable write) {
    Polling.waitUntil(
        "the first changes have left the hot log",
        TIMEOUT,
        () -> {
          write.run();
          return !runCommand("table", "buckets", table).getField("hot_start_offset").contains("0");
        });
  }

  @Override
  public void close() {
    gateways.forEach(LocalGateway::kill);
    client.close();
    cluster.close();
  }
}
