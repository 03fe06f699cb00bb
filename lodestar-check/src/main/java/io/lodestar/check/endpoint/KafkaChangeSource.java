package io.lodestar.check.endpoint;

import com.fasterxml.jackson.databind.JsonNode;
import io.lodestar.core.schema.Schema;
import io.lodestar.testkit.event.StreamQuery;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.jspecify.annotations.Nullable;

/** Kafka's Java consumer on a table's envelopes, from offsets and with all columns. */
public final class KafkaChangeSource implements Endpoint.ChangeSource {
  public static final String CLIENT_NAME = "kafka";

  private final KafkaConsumer<String, String> consumer;
  private final TextFormats formats;
  private final boolean follows;

  /** The end offsets of the partitions that a stream that does not follow has yet to reach. */
  private final Map<Integer, Long> remainingEnds = new HashMap<>();

  private Iterator<ConsumerRecord<String, String>> records = Collections.emptyIterator();

  public KafkaChangeSource(String gateways, String tableName, Schema schema, StreamQuery query) {
    formats = new TextFormats(schema);
    follows = query.follows();
    Map<String, Object> settings =
        Map.of(
            "bootstrap.servers",
            gateways,
            "auto.offset.reset",
            "none",
            "request.timeout.ms",
            5000,
            "default.api.timeout.ms",
            15_000);
    consumer = new KafkaConsumer<>(settings, new StringDeserializer(), new StringDeserializer());
    try {
      List<TopicPartition> partitions =
          query.offsets().keySet().stream()
              .map(bucket -> new TopicPartition(tableName + ".changes", bucket))
              .toList();
      consumer.assign(partitions);
      Map<TopicPartition, Long> ends =
          follows ? Map.of() : callGateway(() -> consumer.endOffsets(partitions));
      for (TopicPartition partition : partitions) {
        long startOffset = query.offsets().getOrDefault(partition.partition(), 0L);
        consumer.seek(partition, startOffset);
        long endOffset = ends.getOrDefault(partition, 0L);
        if (endOffset > startOffset) {
          remainingEnds.put(partition.partition(), endOffset);
        }
      }
    } catch (RuntimeException e) {
      close();
      throw e;
    }
  }

  @Override
  public @Nullable RowChange pollChange() {
    if (!records.hasNext()) {
      records = callGateway(() -> consumer.poll(Duration.ofMillis(200))).iterator();
    }
    if (!records.hasNext()) {
      return null;
    }
    ConsumerRecord<String, String> record = records.next();
    remainingEnds.remove(record.partition(), record.offset() + 1);
    JsonNode envelope = TextFormats.parseJson(record.value());
    return new RowChange(
        record.partition(),
        record.offset(),
        envelope.required("ts_us").asLong(),
        formats.parseImage(envelope.required("before")),
        formats.parseImage(envelope.required("after")));
  }

  @Override
  public boolean isFinished() {
    return !follows && remainingEnds.isEmpty();
  }

  @Override
  public void close() {
    consumer.close();
  }

  /** Any other failure would stop an application, and so is a violation. */
  private static <T> T callGateway(Supplier<T> call) {
    try {
      return call.get();
    } catch (TimeoutException e) {
      throw new UnavailableException(e.toString());
    }
  }
}
