package io.lodestar.kafka.protocol;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.groupingBy;

import io.lodestar.client.LodestarException;
import io.lodestar.core.security.Caller;
import io.lodestar.kafka.log.TimeIndex;
import io.lodestar.kafka.log.TopicDirectory;
import io.lodestar.kafka.log.TopicLog;
import io.lodestar.kafka.log.TopicReader;
import io.lodestar.kafka.table.EpochOffset;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.message.ListOffsetsRequestData;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsPartition;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsTopic;
import org.apache.kafka.common.message.ListOffsetsResponseData;
import org.apache.kafka.common.message.ListOffsetsResponseData.ListOffsetsPartitionResponse;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData.OffsetForLeaderPartition;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData.OffsetForLeaderTopic;
import org.apache.kafka.common.message.OffsetForLeaderEpochResponseData;
import org.apache.kafka.common.message.OffsetForLeaderEpochResponseData.EpochEndOffset;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ListOffsetsRequest;

/** Answers ListOffsets and OffsetForLeaderEpoch, always from the buckets' leaders. */
final class OffsetsHandler {
  private final TopicDirectory topics;

  OffsetsHandler(TopicDirectory topics) {
    this.topics = topics;
  }

  ListOffsetsResponseData handleListOffsets(
      ListOffsetsRequestData request, short version, Caller caller) {
    var response = new ListOffsetsResponseData();
    for (ListOffsetsTopic topic : request.topics()) {
      List<ListOffsetsPartitionResponse> partitions;
      try {
        partitions = listOffsets(topics.openTopic(topic.name(), caller), topic);
      } catch (ApiException | LodestarException e) {
        short errorCode = toErrorCode(e);
        partitions =
            topic.partitions().stream()
                .map(partition -> newOffsetResponse(partition).setErrorCode(errorCode))
                .toList();
      }
      if (version < 4) {
        // Kafka's serializer refuses a value in a field that the version lacks.
        partitions.forEach(partition -> partition.setLeaderEpoch(EpochOffset.UNKNOWN_EPOCH));
      }
      response
          .topics()
          .add(
              new ListOffsetsResponseData.ListOffsetsTopicResponse()
                  .setName(topic.name())
                  .setPartitions(partitions));
    }
    return response;
  }

  OffsetForLeaderEpochResponseData handleOffsetForLeaderEpoch(
      OffsetForLeaderEpochRequestData request, Caller caller) {
    var response = new OffsetForLeaderEpochResponseData();
    for (OffsetForLeaderTopic topic : request.topics()) {
      List<EpochEndOffset> partitions;
      try {
        TopicLog log = topics.openTopic(topic.topic(), caller);
        Map<Integer, EpochOffset> ends =
            findEnds(log, topic.partitions().stream().map(OffsetForLeaderPartition::partition));
        partitions =
            topic.partitions().stream()
                .map(partition -> findEpochEnd(log, partition, ends))
                .toList();
      } catch (ApiException | LodestarException e) {
        short errorCode = toErrorCode(e);
        partitions =
            topic.partitions().stream()
                .map(partition -> newEpochResponse(partition).setErrorCode(errorCode))
                .toList();
      }
      response
          .topics()
          .add(
              new OffsetForLeaderEpochResponseData.OffsetForLeaderTopicResult()
                  .setTopic(topic.topic())
                  .setPartitions(partitions));
    }
    return response;
  }

  private static List<ListOffsetsPartitionResponse> listOffsets(
      TopicLog log, ListOffsetsTopic topic) {
    Map<Integer, EpochOffset> ends =
        findEnds(log, topic.partitions().stream().map(ListOffsetsPartition::partitionIndex));
    return topic.partitions().stream()
        .collect(groupingBy(ListOffsetsPartition::timestamp))
        .entrySet()
        .stream()
        .flatMap(entry -> listOffsetsAt(log, entry.getKey(), entry.getValue(), ends))
        .toList();
  }

  private static Stream<ListOffsetsPartitionResponse> listOffsetsAt(
      TopicLog log,
      long timestamp,
      List<ListOffsetsPartition> partitions,
      Map<Integer, EpochOffset> allEnds) {
    Map<Integer, EpochOffset> ends = new HashMap<>();
    partitions.forEach(partition -> ends.computeIfAbsent(partition.partitionIndex(), allEnds::get));
    Map<Integer, TimeIndex.TimedOffset> results = findOffsets(log, timestamp, ends);
    return partitions.stream()
        .map(
            partition -> {
              int index = partition.partitionIndex();
              ListOffsetsPartitionResponse response = newOffsetResponse(partition);
              TimeIndex.TimedOffset result = results.get(index);
              if (!ends.containsKey(index)) {
                response.setErrorCode(explainMissingEnd(log, index));
              } else if (result != null) {
                response
                    .setOffset(result.offset())
                    .setTimestamp(result.timestampMillis())
                    .setLeaderEpoch(requireNonNull(ends.get(index)).epoch());
              }
              return response;
            });
  }

  private static Map<Integer, TimeIndex.TimedOffset> findOffsets(
      TopicLog log, long timestamp, Map<Integer, EpochOffset> ends) {
    if (timestamp >= 0) {
      return TimeIndex.findRecords(log, ends, timestamp);
    }
    Map<Integer, TimeIndex.TimedOffset> results = new HashMap<>();
    if (timestamp == ListOffsetsRequest.LATEST_TIMESTAMP) {
      ends.forEach((index, end) -> results.put(index, new TimeIndex.TimedOffset(end.offset(), -1)));
    } else if (timestamp == ListOffsetsRequest.EARLIEST_TIMESTAMP) {
      log.getSource()
          .findEarliestOffsets(ends.keySet())
          .forEach((index, offset) -> results.put(index, new TimeIndex.TimedOffset(offset, -1)));
    } else {
      throw Errors.UNSUPPORTED_VERSION.exception();
    }
    return results;
  }

  private static EpochEndOffset findEpochEnd(
      TopicLog log, OffsetForLeaderPartition partition, Map<Integer, EpochOffset> ends) {
    EpochEndOffset response = newEpochResponse(partition);
    EpochOffset end = ends.get(partition.partition());
    int epoch = partition.leaderEpoch();
    if (end == null) {
      return response.setErrorCode(explainMissingEnd(log, partition.partition()));
    }
    if (epoch > end.epoch()) {
      // The epoch is of an earlier table. Kafka's answer, no offset, would reset the consumer.
      return response.setErrorCode(TopicReader.INVALID_POSITION.code());
    }
    if (epoch < 0) {
      return response;
    }
    long endOffset =
        epoch == end.epoch()
            ? end.offset()
            : log.getSource().findCommonEndOffset(partition.partition(), epoch, end.epoch());
    return response.setLeaderEpoch(epoch).setEndOffset(Math.min(endOffset, end.offset()));
  }

  private static Map<Integer, EpochOffset> findEnds(TopicLog log, Stream<Integer> partitions) {
    return log.getSource().findEnds(partitions.filter(log::hasPartition).distinct().toList());
  }

  private static short explainMissingEnd(TopicLog log, int index) {
    return (log.hasPartition(index)
            ? Errors.LEADER_NOT_AVAILABLE
            : Errors.UNKNOWN_TOPIC_OR_PARTITION)
        .code();
  }

  private static short toErrorCode(RuntimeException failure) {
    return Errors.forException(
            failure instanceof ApiException ? failure : TopicDirectory.convertFailure(failure))
        .code();
  }

  private static ListOffsetsPartitionResponse newOffsetResponse(ListOffsetsPartition partition) {
    return new ListOffsetsPartitionResponse().setPartitionIndex(partition.partitionIndex());
  }

  private static EpochEndOffset newEpochResponse(OffsetForLeaderPartition partition) {
    return new EpochEndOffset().setPartition(partition.partition());
  }
}
