package io.lodestar.cli.kafka;

import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.clients.consumer.CommitFailedException;
import org.apache.kafka.clients.consumer.ConsumerRebalanceListener;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.RebalanceInProgressException;
import org.apache.kafka.common.errors.TimeoutException;

/**
 * A consumer on its own thread that commits after each poll, and reports to its group's history.
 */
final class GroupMember implements AutoCloseable {
  private final GroupHistory history;
  private final Map<Integer, Long> nextOffsets = new HashMap<>();
  private final CompletableFuture<Void> completion;

  /** The group's commits from before this member got its partitions. */
  private Map<Integer, Long> earlierCommits = Map.of();

  private volatile Set<TopicPartition> assignment = Set.of();
  private volatile boolean isClosing;

  GroupMember(GatewayFixture fixture, String groupId, String topic, GroupHistory history) {
    this.history = history;
    var consumer =
        fixture.newConsumer(
            Map.of(
                "group.id", groupId,
                "session.timeout.ms", 6000,
                "heartbeat.interval.ms", 500,
                "request.timeout.ms", 5000));
    completion =
        CompletableFuture.runAsync(
            () -> consumeTopic(consumer, topic), task -> Thread.ofPlatform().daemon().start(task));
  }

  /** Throws the member's failure, if it has one. */
  Set<TopicPartition> getAssignment() {
    completion.getNow(null);
    return assignment;
  }

  @Override
  public void close() {
    isClosing = true;
    completion.join();
  }

  private void consumeTopic(KafkaConsumer<String, String> consumer, String topic) {
    try (consumer) {
      consumer.subscribe(
          List.of(topic),
          new ConsumerRebalanceListener() {
            @Override
            public void onPartitionsRevoked(Collection<TopicPartition> partitions) {
              assignment = Set.of();
            }

            @Override
            public void onPartitionsAssigned(Collection<TopicPartition> partitions) {
              nextOffsets.clear();
              earlierCommits = history.getCommits();
              assignment = Set.copyOf(partitions);
            }
          });
      while (!isClosing) {
        ReceivedRecord.pollOnce(consumer).forEach(this::checkRecord);
        commitOffsets(consumer, topic);
      }
    }
  }

  private void checkRecord(ReceivedRecord record) {
    Long expected = nextOffsets.put(record.partition(), record.offset() + 1);
    if (expected != null
        ? record.offset() != expected
        : record.offset() < earlierCommits.getOrDefault(record.partition(), 0L)) {
      throw new AssertionError(
          "got " + record + "; expected " + expected + " after the commits " + earlierCommits);
    }
    history.addRecord(record);
  }

  private void commitOffsets(KafkaConsumer<String, String> consumer, String topic) {
    if (assignment.isEmpty()) {
      return;
    }
    Map<TopicPartition, OffsetAndMetadata> offsets = new HashMap<>();
    nextOffsets.forEach(
        (index, offset) ->
            offsets.put(new TopicPartition(topic, index), new OffsetAndMetadata(offset)));
    try {
      consumer.commitSync(offsets, Duration.ofSeconds(2));
      history.addCommits(nextOffsets);
    } catch (CommitFailedException | RebalanceInProgressException | TimeoutException _) {
      // The next poll joins the group again.
    }
  }
}
