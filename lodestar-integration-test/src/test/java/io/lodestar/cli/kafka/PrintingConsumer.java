package io.lodestar.cli.kafka;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.apache.kafka.clients.consumer.CommitFailedException;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.errors.RebalanceInProgressException;
import org.apache.kafka.common.serialization.StringDeserializer;

/** Does what {@code examples/kafka/consume.js} does, with the Java client on its class path. */
final class PrintingConsumer {
  private PrintingConsumer() {}

  public static void main(String[] args) {
    Map<String, Object> settings =
        Map.of(
            "bootstrap.servers",
            args[0],
            "group.id",
            args[2],
            "auto.offset.reset",
            "earliest",
            "session.timeout.ms",
            6000,
            "heartbeat.interval.ms",
            500);
    try (var consumer =
        new KafkaConsumer<>(settings, new StringDeserializer(), new StringDeserializer())) {
      consumer.subscribe(List.of(args[1]));
      while (true) {
        for (var record : consumer.poll(Duration.ofSeconds(1))) {
          System.out.printf(
              "%d\t%d\t%d\t%s\t%s%n",
              record.partition(),
              record.offset(),
              record.timestamp(),
              record.key(),
              Objects.requireNonNullElse(record.value(), ""));
        }
        try {
          consumer.commitSync();
        } catch (CommitFailedException | RebalanceInProgressException _) {
          // The next poll joins the group again.
        }
      }
    }
  }
}
