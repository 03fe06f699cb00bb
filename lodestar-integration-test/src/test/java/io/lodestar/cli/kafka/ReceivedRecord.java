package io.lodestar.cli.kafka;

import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.lodestar.cli.CliRun;
import io.lodestar.launcher.Polling;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/** A record of an {@link ItemWriter}'s table, as any client got it. */
record ReceivedRecord(int partition, long offset, long timestampMillis, String key, String value) {
  private static final Map<String, String> OPERATIONS =
      Map.of("insert", "c", "update", "u", "delete", "d");

  static ReceivedRecord of(ConsumerRecord<String, String> record) {
    return new ReceivedRecord(
        record.partition(), record.offset(), record.timestamp(), record.key(), record.value());
  }

  static List<ReceivedRecord> pollOnce(Consumer<String, String> consumer) {
    List<ReceivedRecord> records = new ArrayList<>();
    consumer.poll(Duration.ofMillis(100)).forEach(record -> records.add(of(record)));
    return records;
  }

  static List<ReceivedRecord> pollRecords(Consumer<String, String> consumer, int recordCount) {
    List<ReceivedRecord> records = new ArrayList<>();
    Polling.waitUntil(
        recordCount + " records have arrived",
        GatewayFixture.TIMEOUT,
        () -> {
          while (records.addAll(pollOnce(consumer)) && records.size() < recordCount) {}
          return records.size() >= recordCount;
        });
    return records;
  }

  /** Asserts that each partition got, in order, exactly the lines of {@code lodestar changes}. */
  static void assertChanges(String topic, List<ReceivedRecord> records, List<JsonNode> changes) {
    assertThat(changes).isNotEmpty();
    assertThat(records.stream().collect(groupingBy(ReceivedRecord::partition)))
        .isEqualTo(
            changes.stream()
                .map(change -> convertChange(topic, change))
                .collect(groupingBy(ReceivedRecord::partition)));
  }

  static ReceivedRecord convertChange(String topic, JsonNode change) {
    Instant time = Instant.parse(change.get("timestamp").asText());
    JsonNode after = change.get("after");
    JsonNode row = after.isNull() ? change.get("before") : after;
    ObjectNode key = JsonNodeFactory.instance.objectNode();
    List.of("region", "id").forEach(column -> key.set(column, row.get(column)));
    JsonNode value = after.isNull() ? null : after;
    if (topic.endsWith(".changes")) {
      ObjectNode envelope = JsonNodeFactory.instance.objectNode();
      envelope.set("before", change.get("before"));
      envelope.set("after", after);
      envelope
          .putObject("source")
          .put("table", topic.replace(".changes", ""))
          .put("ts_ms", time.toEpochMilli());
      value =
          envelope
              .put("op", OPERATIONS.get(change.get("op").asText()))
              .put("ts_ms", time.toEpochMilli())
              .put("ts_us", ChronoUnit.MICROS.between(Instant.EPOCH, time));
    }
    return new ReceivedRecord(
        change.get("bucket").asInt(),
        change.get("offset").asLong(),
        time.toEpochMilli(),
        key.toString(),
        value == null ? null : value.toString());
  }

  /** The value gets one spelling of its numbers and escapes. */
  ReceivedRecord {
    value = value == null ? null : CliRun.parseJson(value).toString();
  }
}
