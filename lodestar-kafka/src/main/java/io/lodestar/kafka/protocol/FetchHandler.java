package io.lodestar.kafka.protocol;

import io.lodestar.kafka.cluster.GatewayMembership;
import io.lodestar.kafka.cluster.GatewayMembership.Broker;
import io.lodestar.kafka.log.PartitionFetch;
import io.lodestar.kafka.log.ResponseBudget;
import io.lodestar.kafka.log.TopicDirectory;
import io.lodestar.kafka.log.TopicReader;
import io.lodestar.kafka.metrics.GatewayMetrics;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/** Answers Fetch. It opens no fetch session, so each request names all of its partitions. */
final class FetchHandler {
  private static final int MAX_RESPONSE_BYTES = 4 << 20;
  private static final int MAX_WAIT_MILLIS = 30_000;
  private static final long BLOCKED_WAIT_NANOS = Duration.ofMillis(5).toNanos();

  /** {@code reader} is null if all partitions have an error. */
  private record TopicFetch(
      String name, @Nullable TopicReader reader, List<PartitionFetch> partitions) {}

  private final TopicDirectory topics;
  private final GatewayMembership membership;
  private final GatewayMetrics metrics;

  /** What unsent responses may still hold. Once it is used up, each has only one batch. */
  private final AtomicLong freeResponseBytes;

  FetchHandler(
      TopicDirectory topics,
      GatewayMembership membership,
      long responseBytes,
      GatewayMetrics metrics) {
    this.metrics = metrics;
    this.topics = topics;
    this.membership = membership;
    freeResponseBytes = new AtomicLong(responseBytes);
  }

  FetchResponseData handleFetch(FetchRequestData request, ConsumerSession session, String clientId)
      throws InterruptedException {
    if (request.sessionId() != 0) {
      return new FetchResponseData().setErrorCode(Errors.FETCH_SESSION_ID_NOT_FOUND.code());
    }
    // One error makes the consumer reload its metadata. It would otherwise wait for a paused
    // gateway until its request timeout, and not use one that has returned.
    List<Broker> brokers = membership.getLiveBrokers();
    boolean isOutdated = session.fetchBrokers != null && !session.fetchBrokers.equals(brokers);
    session.fetchBrokers = brokers;
    List<TopicFetch> fetches =
        request.topics().stream()
            .map(topic -> resolveTopic(topic, session, clientId, isOutdated))
            .toList();
    readUntilComplete(request, fetches, session);
    fetches.forEach(this::recordMetrics);
    return new FetchResponseData().setResponses(fetches.stream().map(this::toResponse).toList());
  }

  /** Frees the memory of a response that has been sent or dropped. */
  void releaseResponse(ConsumerSession session) {
    freeResponseBytes.addAndGet(session.responseBytes);
    session.responseBytes = 0;
  }

  private TopicFetch resolveTopic(
      FetchRequestData.FetchTopic topic,
      ConsumerSession session,
      String clientId,
      boolean isOutdated) {
    List<PartitionFetch> partitions =
        topic.partitions().stream()
            .map(
                partition ->
                    new PartitionFetch(
                        partition.partition(),
                        partition.fetchOffset(),
                        partition.partitionMaxBytes(),
                        partition.currentLeaderEpoch()))
            .toList();
    try {
      if (isOutdated) {
        throw Errors.NOT_LEADER_OR_FOLLOWER.exception();
      }
      return new TopicFetch(
          topic.topic(),
          session.getReader(topics.getTopic(topic.topic(), session.getCaller()), clientId),
          partitions);
    } catch (ApiException e) {
      Errors error = Errors.forException(e);
      // The Java consumer does not retry a fetch after LEADER_NOT_AVAILABLE.
      partitions.forEach(
          partition ->
              partition.setError(
                  error == Errors.LEADER_NOT_AVAILABLE ? Errors.NOT_LEADER_OR_FOLLOWER : error));
      return new TopicFetch(topic.topic(), null, partitions);
    }
  }

  private void readUntilComplete(
      FetchRequestData request, List<TopicFetch> fetches, ConsumerSession session)
      throws InterruptedException {
    long deadlineNanos =
        System.nanoTime()
            + TimeUnit.MILLISECONDS.toNanos(Math.min(request.maxWaitMs(), MAX_WAIT_MILLIS));
    ResponseBudget budget = null;
    while (true) {
      if (budget == null || budget.getByteCount() == 0) {
        long shareBytes = Math.clamp(freeResponseBytes.get() / 16, 0, MAX_RESPONSE_BYTES);
        budget = new ResponseBudget((int) Math.min(request.maxBytes(), shareBytes));
      }
      session.clearWakeUps();
      boolean hasError = false;
      long timeoutNanos = deadlineNanos - System.nanoTime();
      for (TopicFetch fetch : fetches) {
        if (fetch.reader() != null) {
          fetch.reader().readBatches(fetch.partitions(), budget);
          if (fetch.reader().isBlocked()) {
            timeoutNanos = Math.min(timeoutNanos, BLOCKED_WAIT_NANOS);
          }
        }
        for (PartitionFetch partition : fetch.partitions()) {
          hasError |= partition.getError() != Errors.NONE;
        }
      }
      freeResponseBytes.addAndGet(session.responseBytes - budget.getByteCount());
      session.responseBytes = budget.getByteCount();
      if (hasError
          || budget.isLimited()
          || budget.getByteCount() >= Math.max(1, request.minBytes())
          || !session.waitForWakeUp(timeoutNanos)) {
        return;
      }
    }
  }

  private void recordMetrics(TopicFetch fetch) {
    long byteCount = 0;
    for (PartitionFetch partition : fetch.partitions()) {
      if (partition.getError() == Errors.NONE) {
        byteCount += partition.getByteCount();
      } else {
        metrics.recordFetchError(partition.getError().name());
      }
    }
    if (byteCount > 0) {
      metrics.recordFetchedBytes(fetch.name(), byteCount);
    }
  }

  private FetchResponseData.FetchableTopicResponse toResponse(TopicFetch fetch) {
    return new FetchResponseData.FetchableTopicResponse()
        .setTopic(fetch.name())
        .setPartitions(
            fetch.partitions().stream()
                .map(
                    partition ->
                        new FetchResponseData.PartitionData()
                            .setPartitionIndex(partition.getIndex())
                            .setErrorCode(partition.getError().code())
                            .setHighWatermark(partition.getEndOffset())
                            .setLastStableOffset(partition.getEndOffset())
                            .setAbortedTransactions(null)
                            .setRecords(partition.getRecords()))
                .toList());
  }
}
