package io.lodestar.cli.kafka;

import static io.lodestar.cli.kafka.GatewayFixture.TIMEOUT;
import static io.lodestar.cli.kafka.GatewayFixture.listPartitions;
import static io.lodestar.cli.kafka.ItemWriter.BUCKET_COUNT;
import static io.lodestar.cli.kafka.ReceivedRecord.assertChanges;
import static io.lodestar.cli.kafka.ReceivedRecord.pollRecords;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.util.concurrent.Futures;
import io.lodestar.cli.CliRun;
import io.lodestar.client.Row;
import io.lodestar.client.Table;
import io.lodestar.client.Write;
import io.lodestar.core.schema.Column;
import io.lodestar.core.schema.Schema;
import io.lodestar.launcher.Polling;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.clients.consumer.OffsetAndTimestamp;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicCollection;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.TopicPartitionInfo;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.CreateTopicsRequestData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData;
import org.apache.kafka.common.message.OffsetForLeaderEpochResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Kafka's Java clients, without groups, against two gateways. */
@Timeout(300)
class KafkaGatewayIT {
  /** How the Java consumer reports {@code POLICY_VIOLATION} in a fetch. */
  static final String INVALID_POSITION = "Unexpected error code 44";

  @TempDir static Path directory;
  private static GatewayFixture fixture;
  private static ItemWriter items;

  @BeforeAll
  static void startCluster() {
    fixture = new GatewayFixture(directory, 1, 2);
    items = new ItemWriter(fixture, "items");
    fixture.writeUntilCold("items", () -> items.writeChanges(100));
  }

  @AfterAll
  static void stopCluster() {
    fixture.close();
  }

  @Test
  void bothTopicsHaveEveryChangeFromHistoryIntoTheLiveLog() {
    for (String topic : List.of("items", "items.changes")) {
      try (var consumer = fixture.newConsumer(Map.of("max.partition.fetch.bytes", 100))) {
        consumer.assign(listPartitions(topic, BUCKET_COUNT));
        List<ReceivedRecord> records = pollRecords(consumer, fixture.listChanges("items").size());
        items.writeChanges(500);
        List<JsonNode> changes = fixture.listChanges("items");
        records.addAll(pollRecords(consumer, changes.size() - records.size()));

        assertChanges(topic, records, changes);
      }
    }
  }

  @Test
  void writeAppliesTheEnvelopesToAnotherTable() {
    new ItemWriter(fixture, "copy");
    try (var consumer = fixture.newConsumer(Map.of())) {
      consumer.assign(listPartitions("items.changes", BUCKET_COUNT));
      List<ReceivedRecord> records = pollRecords(consumer, fixture.listChanges("items").size());

      CliRun.run(
              String.join("\n", records.stream().map(ReceivedRecord::value).toList()),
              "write",
              "copy",
              "--input-format=debezium",
              "--server=" + fixture.cluster.getServers())
          .expectExitCode(0);
    }

    assertThat(fixture.runCommand("scan", "copy").getLines())
        .isNotEmpty()
        .containsExactlyInAnyOrderElementsOf(fixture.runCommand("scan", "items").getLines());
  }

  @Test
  void seeksToOffsetsAndTimes() {
    var partition = new TopicPartition("items", 2);
    List<ReceivedRecord> expected =
        fixture.listChanges("items").stream()
            .map(change -> ReceivedRecord.convertChange("items", change))
            .filter(record -> record.partition() == 2)
            .toList();
    try (var consumer = fixture.newConsumer(Map.of())) {
      consumer.assign(List.of(partition));
      assertThat(consumer.beginningOffsets(List.of(partition))).containsValue(0L);
      assertThat(consumer.endOffsets(List.of(partition))).containsValue((long) expected.size());
      for (int offset : List.of(expected.size() - 1, expected.size() / 2, 3, 0)) {
        consumer.seek(partition, offset);
        assertThat(pollRecords(consumer, expected.size() - offset))
            .isEqualTo(expected.subList(offset, expected.size()));

        long time = expected.get(offset).timestampMillis();
        ReceivedRecord first =
            expected.stream().filter(record -> record.timestampMillis() >= time).findFirst().get();
        OffsetAndTimestamp found = consumer.offsetsForTimes(Map.of(partition, time)).get(partition);
        assertThat(found.offset()).isEqualTo(first.offset());
        assertThat(found.timestamp()).isEqualTo(time);
      }
      assertThat(consumer.offsetsForTimes(Map.of(partition, 0L)).get(partition).offset()).isZero();
      for (long time : List.of(expected.getLast().timestampMillis() + 1, Long.MAX_VALUE)) {
        assertThat(consumer.offsetsForTimes(Map.of(partition, time)).get(partition)).isNull();
      }
    }
  }

  /** The table is larger than a cursor's read-ahead, and the consumers outnumber the cursors. */
  @Test
  void pausedPartitionsAndOtherConsumersBlockNoPartition() {
    int rowCount = 300;
    Table table = createTable("large", 4);
    var random = new SplittableRandom(1);
    IntStream.range(0, rowCount)
        .mapToObj(
            id -> {
              var bytes = new byte[id == 0 ? 700_000 : 150_000];
              random.nextBytes(bytes);
              String text = Base64.getEncoder().encodeToString(bytes);
              return table.writeAsync(Write.upsert(Row.of("id", id).withValue("text", text)));
            })
        .toList()
        .forEach(CompletableFuture::join);
    List<TopicPartition> partitions = listPartitions("large", 4);

    List<CompletableFuture<Integer>> counts = new ArrayList<>();
    for (int index = 0; index < 3; index++) {
      List<TopicPartition> order = index == 0 ? partitions : partitions.reversed();
      String topic = index == 2 ? "large.changes" : "large";
      counts.add(
          CompletableFuture.supplyAsync(
              () -> readOneAfterAnother(topic, order), Thread::startVirtualThread));
    }

    assertThat(counts).map(CompletableFuture::join).containsOnly(rowCount);
  }

  @Test
  void offsetBeyondTheEndIsAnErrorInsteadOfAReset() {
    var partition = new TopicPartition("items", 0);
    try (var consumer = fixture.newConsumer(Map.of())) {
      consumer.assign(List.of(partition));
      long endOffset = consumer.endOffsets(List.of(partition)).get(partition);
      consumer.seek(partition, endOffset + 1);
      assertThatThrownBy(() -> consumer.poll(TIMEOUT)).hasMessageContaining(INVALID_POSITION);

      // The refused offset is valid once the consumer has read up to it.
      consumer.seek(partition, endOffset);
      for (long offset = endOffset; offset < endOffset + 2; offset++) {
        items.table.upsertRow(findKeyInPartition(0));
        assertThat(pollRecords(consumer, 1)).map(ReceivedRecord::offset).containsExactly(offset);
      }
    }
  }

  @Test
  void epochOfAnEarlierTableIsAnErrorInsteadOfAReset() throws IOException {
    var request = new OffsetForLeaderEpochRequestData();
    request
        .topics()
        .add(
            new OffsetForLeaderEpochRequestData.OffsetForLeaderTopic()
                .setTopic("items")
                .setPartitions(
                    List.of(
                        new OffsetForLeaderEpochRequestData.OffsetForLeaderPartition()
                            .setLeaderEpoch(1))));
    try (var connection = new RawConnection(fixture.gateways.getFirst().getAddress())) {
      var response = connection.call(request, 4, OffsetForLeaderEpochResponseData.class);

      assertThat(response.topics().find("items").partitions().getFirst().errorCode())
          .isEqualTo(Errors.POLICY_VIOLATION.code());
    }
  }

  @Test
  void expiredOffsetIsAnErrorInsteadOfAReset() {
    Table table = createTable("expiring", 1);
    var partition = new TopicPartition("expiring", 0);
    fixture
        .client
        .getAdmin()
        .setTableOptionsAndExpireHistory("expiring", Map.of("retention", "1s"));
    try (var consumer = fixture.newConsumer(Map.of())) {
      Polling.waitUntil(
          "the first change has expired",
          TIMEOUT,
          () -> {
            table.upsertRow(Row.of("id", 1));
            return consumer.beginningOffsets(List.of(partition)).get(partition) > 0;
          });
      consumer.assign(List.of(partition));
      consumer.seek(partition, 0);

      assertThatThrownBy(() -> consumer.poll(TIMEOUT)).hasMessageContaining(INVALID_POSITION);
    }
  }

  @Test
  void addedColumnAppearsAndRecreationStopsTheConsumer() {
    Table table = createTable("replaced", 1);
    table.upsertRow(Row.of("id", 1));
    try (var consumer = fixture.newConsumer(Map.of())) {
      consumer.assign(listPartitions("replaced", 1));
      assertThat(pollRecords(consumer, 1).getFirst().value()).isEqualTo("{\"id\":1,\"text\":null}");
      fixture.client.getAdmin().addColumn("replaced", Column.parse("added INT"));
      table.upsertRow(Row.of("id", 2).withValue("added", 5));
      assertThat(pollRecords(consumer, 1).getFirst().value())
          .isEqualTo("{\"id\":2,\"text\":null,\"added\":5}");

      fixture.client.getAdmin().dropAndPurgeTable("replaced");
      Table successor = createTable("replaced", 1);
      IntStream.range(10, 15).forEach(id -> successor.upsertRow(Row.of("id", id)));

      assertThatThrownBy(() -> consumer.poll(TIMEOUT)).hasMessageContaining(INVALID_POSITION);
    }
    try (var consumer = fixture.newConsumer(Map.of())) {
      consumer.assign(listPartitions("replaced", 1));
      assertThat(pollRecords(consumer, 5).getFirst().key()).isEqualTo("{\"id\":10}");
    }
  }

  @Test
  void describesTopicsAndSharesTheirPartitions() throws Exception {
    createTable("wide", 48);
    fixture.client.getAdmin().setTableOptions("wide", Map.of("retention", "2h"));
    try (Admin admin = fixture.newAdmin()) {
      assertThat(admin.listTopics().names().get()).contains("wide", "wide.changes");
      Supplier<TopicDescription> describe =
          () ->
              Futures.getUnchecked(admin.describeTopics(List.of("wide")).allTopicNames())
                  .get("wide");
      Polling.waitUntil(
          "both gateways lead partitions",
          TIMEOUT,
          () ->
              describe.get().partitions().stream()
                      .map(TopicPartitionInfo::leader)
                      .distinct()
                      .count()
                  == 2);
      TopicDescription topic = describe.get();
      assertThat(topic.partitions()).hasSize(48);
      var byId = admin.describeTopics(TopicCollection.ofTopicIds(List.of(topic.topicId())));
      assertThat(byId.allTopicIds().get().get(topic.topicId()).name()).isEqualTo("wide");
      var resource = new ConfigResource(ConfigResource.Type.TOPIC, "wide");
      var config = admin.describeConfigs(List.of(resource)).all().get().get(resource);
      assertThat(config.get("retention.ms").value()).isEqualTo("7200000");
      for (String name : List.of("absent", "WIDE", "wide.rows", "__consumer_offsets")) {
        assertThatThrownBy(() -> admin.describeTopics(List.of(name)).allTopicNames().get())
            .hasCauseInstanceOf(UnknownTopicOrPartitionException.class);
      }
    }
  }

  @Test
  void metricsCountWhatConsumersFetch() throws Exception {
    Table table = fixture.createTable("metered", Schema.parse("id INT", "id"), 1);
    table.upsertRow(Row.of("id", 1));
    try (var consumer = fixture.newConsumer(Map.of())) {
      consumer.assign(listPartitions("metered", 1));
      pollRecords(consumer, 1);
      table.upsertRow(Row.of("id", 2));
      pollRecords(consumer, 1);
      consumer.seek(new TopicPartition("metered", 0), 100);
      assertThatThrownBy(() -> consumer.poll(TIMEOUT)).hasMessageContaining("44");
    }

    var text = new StringBuilder();
    try (HttpClient http = HttpClient.newHttpClient()) {
      for (var gateway : fixture.gateways) {
        URI uri = URI.create("http://" + fixture.getMetricsAddress(gateway) + "/metrics");
        text.append(http.send(HttpRequest.newBuilder(uri).build(), BodyHandlers.ofString()).body());
      }
    }
    for (String series :
        List.of(
            "encoded_changes_total{reader=\"cursor\",topic=\"metered\"}",
            "encoded_changes_total{reader=\"live\",topic=\"metered\"}",
            "fetched_bytes_total{topic=\"metered\"}",
            "fetch_errors_total{error=\"POLICY_VIOLATION\"}",
            "requests_total{api=\"Fetch\"}",
            "live_delay_seconds_bucket{le=\"30.0\"}",
            "cache_bytes",
            "live_gateways")) {
      assertThat(text).containsPattern(Pattern.quote("lodestar_gateway_" + series) + " [1-9]");
    }
  }

  @Test
  void refusesProducers() {
    Map<String, Object> settings =
        Map.of("bootstrap.servers", fixture.getBootstrapServers(), "enable.idempotence", false);
    try (var producer =
        new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer())) {
      assertThatThrownBy(() -> producer.send(new ProducerRecord<>("items", "{}")).get())
          .hasMessageContaining("read-only");
    }
  }

  @Test
  void invalidRequestClosesOnlyItsConnection() throws IOException {
    byte[] metadata = RawConnection.encodeRequest(new MetadataRequestData(), 1);
    byte[] hugeArray = metadata.clone();
    ByteBuffer.wrap(hugeArray).putInt(hugeArray.length - 4, Integer.MAX_VALUE);
    byte[] truncated = Arrays.copyOf(metadata, metadata.length - 2);
    ByteBuffer.wrap(truncated).putInt(truncated.length - 4);
    var address = fixture.gateways.getFirst().getAddress();
    try (var healthy = new RawConnection(address)) {
      for (byte[] request :
          List.of(
              ByteBuffer.allocate(4).putInt(Integer.MAX_VALUE).array(),
              ByteBuffer.allocate(4).putInt(-1).array(),
              new byte[4],
              new byte[] {0, 0, 0, 4, 127, 127, 0, 0},
              hugeArray,
              truncated,
              RawConnection.encodeRequest(new MetadataRequestData(), 13),
              RawConnection.encodeRequest(new CreateTopicsRequestData(), 5))) {
        try (var connection = new RawConnection(address)) {
          connection.sendBytes(request);
          assertThat(connection.waitForClose()).isTrue();
        }
        var response = healthy.call(new ApiVersionsRequestData(), 0, ApiVersionsResponseData.class);
        assertThat(response.apiKeys()).isNotEmpty();
      }
    }
  }

  @Test
  void localClusterStartsAndStopsItsGateway(@TempDir Path clusterDirectory) {
    String option = "--dir=" + clusterDirectory;
    try {
      String command =
          "cluster start --kafka --nodes=1 --port=0 --set=shards=1 --jvm-option=-Xmx512m " + option;
      CliRun.run("", command.split(" ", -1)).expectExitCode(0);
      String address =
          CliRun.run("", "cluster", "status", option).getField("kafka_address").getFirst();
      try (var consumer = fixture.newConsumer(Map.of("bootstrap.servers", address))) {
        assertThat(consumer.listTopics()).isEmpty();
      }
    } finally {
      CliRun.run("", "cluster", "stop", option).expectExitCode(0);
    }
    assertThat(CliRun.run("", "cluster", "status", option).getField("kafka_address"))
        .containsExactly("null");
  }

  @Test
  void refusesUnsafeOrInconsistentOptions() {
    Map.of(
            "--listen=0.0.0.0:1", "without --credentials",
            "--advertise=0.0.0.0:1", "set --advertise",
            "--peers=127.0.0.1:1", "lacks this gateway's advertised address",
            "--compression=snappy", "unknown compression")
        .forEach(
            (option, message) ->
                assertThat(CliRun.run("", "kafka-gateway", option).expectExitCode(2).err())
                    .contains(message));
  }

  private static Row findKeyInPartition(int partition) {
    JsonNode row =
        fixture.listChanges("items").stream()
            .filter(change -> change.get("bucket").asInt() == partition)
            .findFirst()
            .orElseThrow()
            .get("after");
    return Row.of("id", row.get("id").asInt()).withValue("region", row.get("region").asText());
  }

  private static Table createTable(String name, int bucketCount) {
    return fixture.createTable(name, Schema.parse("id INT, text STRING", "id"), bucketCount);
  }

  /** Starts all partitions, then reads each to its end while the others are paused. */
  private static int readOneAfterAnother(String topic, List<TopicPartition> order) {
    List<TopicPartition> partitions =
        order.stream().map(partition -> new TopicPartition(topic, partition.partition())).toList();
    try (var consumer = fixture.newConsumer(Map.of())) {
      consumer.assign(partitions);
      Map<TopicPartition, Long> ends = consumer.endOffsets(partitions);
      var counts = new long[partitions.size()];
      Runnable poll =
          () ->
              consumer
                  .poll(Duration.ofMillis(100))
                  .forEach(
                      record ->
                          assertThat(record.offset()).isEqualTo(counts[record.partition()]++));
      while (Arrays.stream(counts).sum() == 0) {
        poll.run();
      }
      consumer.pause(partitions);
      for (TopicPartition partition : partitions) {
        consumer.resume(List.of(partition));
        while (counts[partition.partition()] < ends.get(partition)) {
          poll.run();
        }
      }
      return (int) Arrays.stream(counts).sum();
    }
  }
}
