package io.lodestar.kafka.log;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import com.google.common.util.concurrent.Uninterruptibles;
import io.lodestar.client.ErrorCode;
import io.lodestar.client.LodestarException;
import io.lodestar.client.stream.ChangeStream;
import io.lodestar.kafka.table.EpochOffset;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Follows the partitions of one topic that have consumers, with one stream, and encodes each new
 * change once. It never waits for a consumer.
 */
final class LiveTail {
  private static final Logger LOG = LoggerFactory.getLogger(LiveTail.class);

  /** Each publication costs every consumer a fetch. A change after a pause is published at once. */
  private static final long PUBLICATION_INTERVAL_NANOS = Duration.ofMillis(20).toNanos();

  /** Lets the consumers that start together share one reopening of the stream. */
  private static final long MIN_STREAM_LIFETIME_NANOS = Duration.ofMillis(200).toNanos();

  private static final long IDLE_PARTITION_TIMEOUT_NANOS = Duration.ofMinutes(1).toNanos();
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(50);
  private static final Duration RETRY_DELAY = Duration.ofSeconds(1);

  private final TopicLog log;
  private boolean isRunning;
  private volatile boolean hasNewPartitions;

  LiveTail(TopicLog log) {
    this.log = log;
  }

  /** Makes the stream include the log's current partitions. Needs the log's lock. */
  void requestReopening() {
    hasNewPartitions = true;
    if (!isRunning) {
      isRunning = true;
      Thread.ofPlatform().daemon().name("kafka-tail-" + log.getName()).start(this::followTopic);
    }
  }

  private void followTopic() {
    while (true) {
      Map<Integer, PartitionLog> partitions;
      Map<Integer, EpochOffset> starts;
      synchronized (log) {
        closeIdlePartitions();
        hasNewPartitions = false;
        partitions = Map.copyOf(log.partitions);
        if (partitions.isEmpty()) {
          isRunning = false;
          return;
        }
        starts =
            Map.copyOf(
                Maps.transformValues(
                    partitions,
                    partition -> new EpochOffset(partition.tailOffset, partition.epoch)));
      }
      try (ChangeStream stream = log.getSource().followFrom(starts)) {
        followStream(stream, partitions);
      } catch (RuntimeException e) {
        LOG.warn("Cannot follow topic '{}': {}", log.getName(), e.toString());
        if (e instanceof LodestarException failure && failure.getCode() != ErrorCode.UNAVAILABLE) {
          // The cached changes may have been lost. Each consumer is verified again.
          synchronized (log) {
            partitions.values().forEach(log::closePartition);
          }
        }
        Uninterruptibles.sleepUninterruptibly(RETRY_DELAY);
      }
    }
  }

  private void followStream(ChangeStream stream, Map<Integer, PartitionLog> partitions) {
    var encoder = new StreamEncoder(stream, log, /* isLive= */ true);
    long openNanos = System.nanoTime();
    long idleCheckNanos = openNanos;
    while (!hasNewPartitions || System.nanoTime() - openNanos < MIN_STREAM_LIFETIME_NANOS) {
      long readNanos = System.nanoTime();
      List<EncodedBatch> batches = encoder.readBatches(POLL_TIMEOUT);
      synchronized (log) {
        publishBatches(batches, partitions);
        if (readNanos - idleCheckNanos > IDLE_PARTITION_TIMEOUT_NANOS) {
          idleCheckNanos = readNanos;
          if (closeIdlePartitions()) {
            return;
          }
        }
      }
      if (!encoder.hasBacklog()) {
        Uninterruptibles.sleepUninterruptibly(
            Duration.ofNanos(readNanos + PUBLICATION_INTERVAL_NANOS - System.nanoTime()));
      }
    }
  }

  private void publishBatches(List<EncodedBatch> batches, Map<Integer, PartitionLog> partitions) {
    long nowMillis = System.currentTimeMillis();
    for (EncodedBatch batch : batches) {
      log.resources.metrics.recordLiveDelay(nowMillis - batch.getFirstTimestampMillis());
      PartitionLog partition = requireNonNull(partitions.get(batch.partition()));
      if (!partition.isClosed) {
        partition.appendLiveBatch(batch);
        log.resources.cache.addBatch(partition, batch);
        partition.wakeWaiters();
      }
    }
  }

  private boolean closeIdlePartitions() {
    long nowNanos = System.nanoTime();
    List<PartitionLog> idlePartitions =
        log.partitions.values().stream()
            .filter(partition -> nowNanos - partition.lastFetchNanos > IDLE_PARTITION_TIMEOUT_NANOS)
            .toList();
    idlePartitions.forEach(log::closePartition);
    return !idlePartitions.isEmpty();
  }
}
