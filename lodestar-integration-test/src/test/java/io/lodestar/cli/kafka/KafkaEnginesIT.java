package io.lodestar.cli.kafka;

import static io.lodestar.cli.kafka.GatewayFixture.TIMEOUT;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.lodestar.cli.CliRun;
import io.lodestar.launcher.Polling;
import io.lodestar.launcher.Ports;
import java.io.IOException;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.kafka.common.Uuid;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Flink's Kafka connector and a sink of Kafka Connect, from {@code .ci/kafka-engines}. */
@Tag("integration")
@Timeout(600)
class KafkaEnginesIT {
  private static final Path TOOLS = Path.of("../build/tools").toAbsolutePath();
  private static final List<Process> PROCESSES = new ArrayList<>();

  @TempDir static Path directory;
  private static GatewayFixture fixture;
  private static Process flink;
  private static int workerPort;

  /** The engines start together, because that takes most of the time. */
  @BeforeAll
  static void startEngines() throws Exception {
    fixture = new GatewayFixture(directory, 1, 2);
    var items = new ItemWriter(fixture, "items");
    fixture.writeUntilCold("items", () -> items.writeChanges(100));
    items.writeChanges(100);
    flink =
        startJava(
            "flink",
            "flink",
            "src/test/flink/PrintKafkaTopics.java",
            fixture.getBootstrapServers());
    startConnectWorker(startBroker());
  }

  @AfterAll
  static void stopEngines() {
    PROCESSES.forEach(process -> process.destroyForcibly().onExit().join());
    fixture.close();
  }

  @Test
  void flinkGetsEveryChangeFromBothTopics() throws Exception {
    assertThat(flink.waitFor()).as(Files.readString(directory.resolve("flink.log"))).isZero();

    List<String> lines = Files.readAllLines(directory.resolve("flink.log"));
    for (String prefix : List.of("envelopes ", "upserts ")) {
      // For upsert-kafka, Flink drops an update that leaves its row as it was.
      Stream<String> expectedLines =
          fixture.listChanges("items").stream()
              .filter(
                  change ->
                      prefix.equals("envelopes ")
                          || !change.get("before").equals(change.get("after")))
              .flatMap(KafkaEnginesIT::formatFlinkRows);
      assertThat(
              groupByKey(
                  lines.stream()
                      .filter(line -> line.startsWith(prefix))
                      .map(line -> line.substring(prefix.length()))))
          .as(prefix)
          .isNotEmpty()
          .isEqualTo(groupByKey(expectedLines));
    }
  }

  @Test
  void connectSinkWritesAndCommitsEveryChange() throws Exception {
    var orders = new ItemWriter(fixture, "orders");
    fixture.writeUntilCold("orders", () -> orders.writeChanges(100));
    Path output = directory.resolve("orders.jsonl");
    createConnector(
        """
        {"connector.class": "org.apache.kafka.connect.file.FileStreamSinkConnector",
         "topics": "orders.changes", "file": "%s", "consumer.override.bootstrap.servers": "%s"}
        """
            .formatted(output, fixture.getBootstrapServers()));
    for (int round = 0; round < 2; round++) {
      orders.writeChanges(100);
      long changeCount = fixture.listChanges("orders").size();
      Polling.waitUntil(
          "the sink has committed " + changeCount + " changes",
          TIMEOUT,
          () ->
              orders
                      .table
                      .getReaders()
                      .findOffsets("connect-mirror.changes")
                      .getOffsets()
                      .values()
                      .stream()
                      .mapToLong(Long::longValue)
                      .sum()
                  == changeCount);
    }

    // A group repeats records if a stall of the machine moves its coordinator.
    assertThat(
            Files.readAllLines(output).stream()
                .map(line -> CliRun.parseJson(line).toString())
                .distinct())
        .containsExactlyInAnyOrderElementsOf(
            fixture.listChanges("orders").stream()
                .map(change -> ReceivedRecord.convertChange("orders.changes", change).value())
                .distinct()
                .toList());
  }

  private static Stream<String> formatFlinkRows(JsonNode change) {
    return switch (change.get("op").asText()) {
      case "insert" -> Stream.of("+I " + formatFields(change.get("after")));
      case "delete" -> Stream.of("-D " + formatFields(change.get("before")));
      default ->
          Stream.of(
              "-U " + formatFields(change.get("before")),
              "+U " + formatFields(change.get("after")));
    };
  }

  private static String formatFields(JsonNode row) {
    return row.valueStream()
        .map(value -> URLEncoder.encode(value.asText(), UTF_8))
        .collect(joining(" "));
  }

  /** The key's two columns follow the kind of the row. */
  private static Map<List<String>, List<String>> groupByKey(Stream<String> lines) {
    return lines.collect(groupingBy(line -> List.of(line.split(" ", -1)).subList(1, 3)));
  }

  /** Returns the address of a real broker, for the worker's own topics. */
  private static String startBroker() throws Exception {
    String address = "127.0.0.1:" + Ports.allocatePort();
    Path settings =
        Files.writeString(
            directory.resolve("broker.properties"),
            """
            node.id=1
            process.roles=broker,controller
            listeners=PLAINTEXT://%1$s,CONTROLLER://%2$s
            controller.listener.names=CONTROLLER
            controller.quorum.voters=1@%2$s
            log.dirs=%3$s
            log.cleaner.enable=false
            offsets.topic.num.partitions=1
            offsets.topic.replication.factor=1
            group.initial.rebalance.delay.ms=0
            """
                .formatted(
                    address, "127.0.0.1:" + Ports.allocatePort(), directory.resolve("broker")));
    Process formatter =
        startJava(
            "format",
            "connect",
            "kafka.tools.StorageTool",
            "format",
            "--cluster-id=" + Uuid.randomUuid(),
            "--config=" + settings);
    assertThat(formatter.waitFor()).as(Files.readString(directory.resolve("format.log"))).isZero();
    startJava("broker", "connect", "kafka.Kafka", settings.toString());
    return address;
  }

  private static void startConnectWorker(String brokerAddress) throws IOException {
    workerPort = Ports.allocatePort();
    var settings =
        new StringBuilder(
            """
            bootstrap.servers=%s
            listeners=http://127.0.0.1:%d
            group.id=workers
            plugin.discovery=service_load
            offset.flush.interval.ms=200
            key.converter=org.apache.kafka.connect.storage.StringConverter
            value.converter=org.apache.kafka.connect.storage.StringConverter
            """
                .formatted(brokerAddress, workerPort));
    for (String topic : List.of("config", "offset", "status")) {
      settings.append(
          "%1$s.storage.topic=%1$s\n%1$s.storage.replication.factor=1\n%1$s.storage.partitions=1\n"
              .formatted(topic));
    }
    Path file = Files.writeString(directory.resolve("worker.properties"), settings);
    startJava(
        "worker", "connect", "org.apache.kafka.connect.cli.ConnectDistributed", file.toString());
  }

  private static void createConnector(String settings) {
    HttpRequest request =
        HttpRequest.newBuilder(
                URI.create("http://127.0.0.1:" + workerPort + "/connectors/mirror/config"))
            .header("Content-Type", "application/json")
            .PUT(BodyPublishers.ofString(settings))
            .build();
    try (HttpClient http = HttpClient.newHttpClient()) {
      Polling.waitUntil(
          "the worker has accepted the connector",
          TIMEOUT,
          () ->
              http.sendAsync(request, BodyHandlers.discarding())
                  .handle((response, _) -> response != null && response.statusCode() / 100 == 2)
                  .join());
    }
  }

  /** Uses Spark's Java 21, since that version of Flink does not support Java 25. */
  private static Process startJava(String name, String engine, String... arguments)
      throws IOException {
    List<String> command =
        new ArrayList<>(
            List.of(
                TOOLS.resolve("iceberg/lib/jvm/bin/java").toString(),
                "-Xmx768m",
                "-XX:TieredStopAtLevel=1",
                "-XX:+UseSerialGC",
                "-Djava.io.tmpdir=" + directory,
                "-Dfile.encoding=UTF-8",
                "--add-opens=java.base/java.util=ALL-UNNAMED",
                "-cp",
                Files.readString(TOOLS.resolve("kafka/" + engine + ".classpath"))));
    command.addAll(List.of(arguments));
    PROCESSES.add(
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(directory.resolve(name + ".log").toFile())
            .start());
    return PROCESSES.getLast();
  }
}
