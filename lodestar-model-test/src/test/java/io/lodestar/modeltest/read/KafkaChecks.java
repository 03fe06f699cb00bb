package io.lodestar.modeltest.read;

import static io.lodestar.modeltest.harness.ResultAssertions.assertSameChanges;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.lodestar.core.runtime.Address;
import io.lodestar.launcher.LocalCluster.Lifetime;
import io.lodestar.launcher.LocalGateway;
import io.lodestar.launcher.Ports;
import io.lodestar.modeltest.format.JsonFormat;
import io.lodestar.modeltest.generator.QueryGenerator;
import io.lodestar.modeltest.harness.ModelCluster;
import io.lodestar.modeltest.harness.RandomTable;
import io.lodestar.modeltest.model.ModelChange;
import io.lodestar.modeltest.model.ModelColumn;
import io.lodestar.modeltest.model.ModelRows;
import io.lodestar.modeltest.model.TableModel;
import java.io.Closeable;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.serialization.StringDeserializer;

/** Kafka's Java consumer on either topic, through one gateway that outlives the nodes' restarts. */
public final class KafkaChecks implements Closeable {
  private static final Map<String, String> OPERATIONS =
      Map.of("c", ModelChange.INSERT, "u", ModelChange.UPDATE, "d", ModelChange.DELETE);

  private final LocalGateway gateway;

  public KafkaChecks(ModelCluster cluster) {
    gateway =
        new LocalGateway(
            cluster.getDirectory().resolve("kafka"),
            new Address("127.0.0.1", Ports.allocatePort()),
            Lifetime.ATTACHED);
    gateway.start(
        List.of("--server", cluster.getServers()),
        List.of("-Xmx512m", "-XX:TieredStopAtLevel=1", "-XX:ActiveProcessorCount=2", "-ea"));
  }

  public void checkConsumer(RandomTable table, Random random) {
    TableModel model = table.model();
    boolean hasEnvelopes = random.nextBoolean();
    String topic = table.name() + (hasEnvelopes ? ".changes" : "");
    List<TopicPartition> partitions =
        model.getEndOffsets().keySet().stream()
            .map(bucket -> new TopicPartition(topic, bucket))
            .toList();
    Map<String, Object> settings =
        Map.of(
            "bootstrap.servers",
            gateway.getAddress().toString(),
            "auto.offset.reset",
            "none",
            "fetch.max.wait.ms",
            20,
            "default.api.timeout.ms",
            (int) ModelCluster.TIMEOUT.toMillis());
    try (var consumer =
        new KafkaConsumer<>(settings, new StringDeserializer(), new StringDeserializer())) {
      consumer.assign(partitions);
      assertThat(mapToBuckets(consumer.beginningOffsets(partitions)))
          .isEqualTo(model.getEarliestOffsets());
      assertThat(mapToBuckets(consumer.endOffsets(partitions))).isEqualTo(model.getEndOffsets());
      Map<Integer, Long> startOffsets =
          random.nextBoolean()
              ? model.getEarliestOffsets()
              : QueryGenerator.drawOffsets(
                  random, model.getEarliestOffsets(), model.getEndOffsets());
      partitions.forEach(
          partition -> consumer.seek(partition, startOffsets.get(partition.partition())));

      List<ModelChange> expected =
          ModelChange.projectAll(
              model.listChanges(startOffsets, model.getEndOffsets()), table.getColumns());
      List<ModelChange> actual = new ArrayList<>();
      long deadlineNanos = System.nanoTime() + ModelCluster.TIMEOUT.toNanos();
      while (actual.size() < expected.size() && System.nanoTime() - deadlineNanos < 0) {
        consumer
            .poll(Duration.ofMillis(100))
            .forEach(record -> actual.add(parseRecord(table, record, hasEnvelopes)));
      }
      List<ModelColumn> key = model.getSchema().primaryKey();
      assertSameChanges(
          topic + " from " + startOffsets,
          hasEnvelopes
              ? expected
              : expected.stream().map(change -> toRowRecord(change, key)).toList(),
          actual);
    }
  }

  @Override
  public void close() {
    gateway.kill();
  }

  private static ModelChange parseRecord(
      RandomTable table, ConsumerRecord<String, String> record, boolean hasEnvelopes) {
    List<ModelColumn> keyColumns = table.model().getSchema().primaryKey();
    Map<String, Object> key = JsonFormat.parseRow(JsonFormat.parseJson(record.key()), keyColumns);
    JsonNode value = record.value() == null ? null : JsonFormat.parseJson(record.value());
    if (!hasEnvelopes) {
      return new ModelChange(
          record.partition(),
          record.offset(),
          Instant.ofEpochMilli(record.timestamp()),
          "",
          key,
          value == null ? null : JsonFormat.parseRow(value, table.getColumns()),
          hasExpiredHeader(record));
    }
    var change =
        new ModelChange(
            record.partition(),
            record.offset(),
            Instant.EPOCH.plus(value.required("ts_us").longValue(), ChronoUnit.MICROS),
            OPERATIONS.get(value.required("op").textValue()),
            JsonFormat.parseRow(value.required("before"), table.getColumns()),
            JsonFormat.parseRow(value.required("after"), table.getColumns()),
            value.path("expired").booleanValue());
    assertThat(hasExpiredHeader(record)).isEqualTo(change.expired());
    assertThat(key).isEqualTo(ModelRows.projectRow(change.getRow(), keyColumns));
    assertThat(record.timestamp()).isEqualTo(change.timestamp().toEpochMilli());
    return change;
  }

  /** A record of the topic NAME has no operation. Its key stands in for the before-image. */
  private static ModelChange toRowRecord(ModelChange change, List<ModelColumn> keyColumns) {
    return new ModelChange(
        change.bucket(),
        change.offset(),
        change.timestamp().truncatedTo(ChronoUnit.MILLIS),
        "",
        ModelRows.projectRow(change.getRow(), keyColumns),
        change.after(),
        change.expired());
  }

  private static boolean hasExpiredHeader(ConsumerRecord<String, String> record) {
    Header header = record.headers().lastHeader("expired");
    return header != null && new String(header.value(), StandardCharsets.UTF_8).equals("true");
  }

  private static Map<Integer, Long> mapToBuckets(Map<TopicPartition, Long> offsets) {
    return offsets.entrySet().stream()
        .collect(Collectors.toMap(entry -> entry.getKey().partition(), Map.Entry::getValue));
  }
}
