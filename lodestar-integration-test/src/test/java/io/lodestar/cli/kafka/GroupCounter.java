package io.lodestar.cli.kafka;

import io.lodestar.launcher.Polling;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.KafkaConsumer;

/** A group with Kafka's default settings that counts its changes, and fails at a gap. */
final class GroupCounter implements AutoCloseable {
  private final AtomicLongArray endOffsets;
  private final List<CompletableFuture<Void>> members;
  private volatile boolean isClosing;

  GroupCounter(
      GatewayFixture fixture, String groupId, String topic, int memberCount, int partitionCount) {
    endOffsets = new AtomicLongArray(partitionCount);
    Map<String, Object> settings = Map.of("group.id", groupId, "enable.auto.commit", true);
    members =
        Stream.generate(
                () ->
                    CompletableFuture.runAsync(
                        () -> consumeTopic(fixture.newConsumer(settings), topic),
                        task -> Thread.ofPlatform().daemon().start(task)))
            .limit(memberCount)
            .toList();
  }

  void waitForChanges(long changeCount) {
    Polling.waitUntil(
        "the group has " + changeCount + " changes",
        Duration.ofMinutes(3),
        () -> {
          members.forEach(member -> member.getNow(null));
          return IntStream.range(0, endOffsets.length()).mapToLong(endOffsets::get).sum()
              == changeCount;
        });
  }

  @Override
  public void close() {
    isClosing = true;
    members.forEach(CompletableFuture::join);
  }

  private void consumeTopic(KafkaConsumer<String, String> consumer, String topic) {
    try (consumer) {
      consumer.subscribe(List.of(topic));
      while (!isClosing) {
        for (var record : consumer.poll(Duration.ofSeconds(1))) {
          long offset = record.offset();
          if (endOffsets.getAndAccumulate(record.partition(), offset + 1, Math::max) < offset) {
            throw new AssertionError("a gap precedes " + record);
          }
        }
      }
    }
  }
}
