package io.lodestar.check.endpoint;

import com.fasterxml.jackson.databind.JsonNode;
import io.lodestar.core.schema.Schema;
import io.lodestar.testkit.event.Event.Failure;
import io.lodestar.testkit.event.StreamQuery;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.LogTruncationException;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.jspecify.annotations.Nullable;

/** Kafka's Java consumer on a table's envelopes, from offsets and with all columns. */
public final class KafkaChangeSource implements Endpoint.ChangeSource {
  public static final String CLIENT_NAME = "kafka";

  private static final Duration POLL_TIMEOUT = Duration.ofMillis(200);
  private static final Duration VALIDATION_TIMEOUT = Duration.ofSeconds(30);

  private final KafkaConsumer<String, String> consumer;
  private final TextFormats formats;
  private final boolean follows;

  /** The end offsets of the partitions that a stream that does not follow has yet to reach. */
  private final Map<Integer, Long> remainingEnds = new HashMap<>();

  private final Map<Integer, Integer> lastEpochs = new HashMap<>();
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
      records = callGateway(this::pollRecords).iterator();
    }
    if (!records.hasNext()) {
      return null;
    }
    ConsumerRecord<String, String> record = records.next();
    lastEpochs.put(record.partition(), record.leaderEpoch().orElseThrow());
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

  private ConsumerRecords<String, String> pollRecords() {
    try {
      return consumer.poll(POLL_TIMEOUT);
    } catch (IllegalStateException e) {
      if (isStop(e)) {
        validatePositions();
      }
      throw e;
    }
  }

  /**
   * The gateway's error has no offsets. This makes the consumer compare its positions with the ends
   * of their epochs, which throws a {@link LogTruncationException} if that justifies the stop.
   */
  private void validatePositions() {
    for (TopicPartition partition : consumer.assignment()) {
      Optional<Integer> epoch = Optional.of(lastEpochs.getOrDefault(partition.partition(), 0));
      consumer.seek(partition, new OffsetAndMetadata(consumer.position(partition), epoch, ""));
    }
    long deadlineNanos = System.nanoTime() + VALIDATION_TIMEOUT.toNanos();
    while (System.nanoTime() - deadlineNanos < 0) {
      try {
        var _ = consumer.poll(POLL_TIMEOUT);
      } catch (IllegalStateException e) {
        if (!isStop(e)) {
          throw e;
        }
      }
    }
  }

  private static boolean isStop(IllegalStateException failure) {
    return String.valueOf(failure.getMessage()).startsWith("Unexpected error code 44 ");
  }

  /** Uses the words of a native refusal, so that the checker applies the same bounds to both. */
  private static String describeTruncation(LogTruncationException failure) {
    var divergence =
        failure.divergentOffsets().entrySet().stream().findFirst().orElseThrow(() -> failure);
    return "bucket %d %s: its changes from offset %d on may differ, and the consumer is at offset %d"
        .formatted(
            divergence.getKey().partition(),
            Failure.NEW_EPOCH_MESSAGE,
            divergence.getValue().offset(),
            failure.offsetOutOfRangePartitions().get(divergence.getKey()));
  }

  /** Any other failure would stop an application, and so is a violation. */
  private static <T> T callGateway(Supplier<T> call) {
    try {
      return call.get();
    } catch (LogTruncationException e) {
      throw new UnavailableException(describeTruncation(e));
    } catch (TimeoutException e) {
      throw new UnavailableException(e.toString());
    }
  }
}
