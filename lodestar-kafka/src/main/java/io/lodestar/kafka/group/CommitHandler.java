package io.lodestar.kafka.group;

import io.lodestar.core.security.Caller;
import io.lodestar.kafka.group.GroupDirectory.LocalGroup;
import io.lodestar.kafka.log.TopicDirectory;
import io.lodestar.kafka.log.TopicLog;
import io.lodestar.kafka.table.EpochOffset;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import org.apache.kafka.common.errors.PolicyViolationException;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestPartition;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestTopic;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.message.OffsetCommitResponseData.OffsetCommitResponsePartition;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestTopic;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponsePartition;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponseTopic;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.OffsetFetchRequest;
import org.apache.kafka.common.requests.OffsetFetchResponse;
import org.apache.kafka.common.requests.RequestContext;

/**
 * Answers OffsetCommit and OffsetFetch. {@code usedTables} has the table of each topic whose
 * offsets the connection has fetched or committed, so that they cannot reach a later table of that
 * name.
 */
public final class CommitHandler {
  private static final EpochOffset NO_OFFSET =
      new EpochOffset(OffsetFetchResponse.INVALID_OFFSET, EpochOffset.UNKNOWN_EPOCH);

  private final GroupDirectory groups;
  private final TopicDirectory topics;

  public CommitHandler(GroupDirectory groups, TopicDirectory topics) {
    this.groups = groups;
    this.topics = topics;
  }

  /** The partitions of one topic are committed together, or not at all. */
  public OffsetCommitResponseData handleCommit(
      OffsetCommitRequestData request,
      RequestContext context,
      Caller caller,
      Map<String, UUID> usedTables) {
    var response = new OffsetCommitResponseData();
    for (OffsetCommitRequestTopic topic : request.topics()) {
      Errors error = Errors.NONE;
      try {
        groups.checkCoordinator(request.groupId());
        GroupReader reader = openReader(request.groupId(), topic.name(), caller, usedTables);
        commitOffsets(request, context, reader, parseOffsets(reader.log(), topic));
      } catch (RuntimeException e) {
        error = GroupErrors.convertFailure(request.groupId(), e);
      }
      var result = new OffsetCommitResponseData.OffsetCommitResponseTopic().setName(topic.name());
      for (OffsetCommitRequestPartition partition : topic.partitions()) {
        result
            .partitions()
            .add(
                new OffsetCommitResponsePartition()
                    .setPartitionIndex(partition.partitionIndex())
                    .setErrorCode(error.code()));
      }
      response.topics().add(result);
    }
    return response;
  }

  /**
   * Consumers name their partitions, and get only valid offsets. Tools name none, and get all, so
   * that they can describe and reset a stopped group.
   */
  public OffsetFetchResponseData handleOffsetFetch(
      OffsetFetchRequest request, Caller caller, Map<String, UUID> usedTables) {
    String groupId = request.groupId();
    List<OffsetFetchResponseTopic> results = new ArrayList<>();
    try {
      groups.checkCoordinator(groupId);
      if (request.data().topics() == null) {
        for (TopicLog log : topics.listTopics(caller)) {
          var offsets = new GroupReader(groupId, log, caller).findSnapshot().offsets();
          if (!offsets.isEmpty()) {
            results.add(
                describeOffsets(log.getName().toString(), offsets.keySet(), offsets, Errors.NONE));
          }
        }
      } else {
        for (OffsetFetchRequestTopic topic : request.data().topics()) {
          results.add(resumeTopic(groupId, topic, caller, usedTables));
        }
      }
    } catch (RuntimeException e) {
      return request.getErrorResponse(0, GroupErrors.convertFailure(groupId, e).exception()).data();
    }
    return new OffsetFetchResponseData().setTopics(results);
  }

  private void commitOffsets(
      OffsetCommitRequestData request,
      RequestContext context,
      GroupReader reader,
      Map<Integer, EpochOffset> offsets) {
    if (request.generationIdOrMemberEpoch() >= 0) {
      LocalGroup group = groups.getGroup(request.groupId(), reader.caller());
      group.offsets.commitForMember(
          reader, offsets, () -> group.members.checkCommitter(context, request));
      return;
    }
    LocalGroup group = groups.getOrCreateGroup(request.groupId(), reader.caller());
    group.offsets.commitWithoutMember(
        reader,
        offsets,
        () -> {
          group.members.checkCommitter(context, request);
          if (reader.isCallerAdmin()) {
            groups.listActiveGroups().stream()
                .filter(other -> other.id.equals(group.id))
                .forEach(other -> other.members.checkCommitter(context, request));
          }
        });
  }

  private static Map<Integer, EpochOffset> parseOffsets(
      TopicLog log, OffsetCommitRequestTopic topic) {
    Map<Integer, EpochOffset> offsets = new HashMap<>();
    for (OffsetCommitRequestPartition partition : topic.partitions()) {
      if (!log.hasPartition(partition.partitionIndex())) {
        throw Errors.UNKNOWN_TOPIC_OR_PARTITION.exception();
      }
      // A named reader has no metadata, and dropping it would go unnoticed.
      if (partition.committedMetadata() != null && !partition.committedMetadata().isEmpty()) {
        throw Errors.OFFSET_METADATA_TOO_LARGE.exception();
      }
      offsets.put(
          partition.partitionIndex(),
          new EpochOffset(
              partition.committedOffset(),
              Math.max(partition.committedLeaderEpoch(), EpochOffset.UNKNOWN_EPOCH)));
    }
    return offsets;
  }

  private OffsetFetchResponseTopic resumeTopic(
      String groupId, OffsetFetchRequestTopic topic, Caller caller, Map<String, UUID> usedTables) {
    Set<Integer> buckets = Set.copyOf(topic.partitionIndexes());
    try {
      GroupReader reader = openReader(groupId, topic.name(), caller, usedTables);
      Map<Integer, EpochOffset> offsets =
          groups.getOrCreateGroup(groupId, caller).offsets.resumeBuckets(reader, buckets);
      return describeOffsets(topic.name(), buckets, offsets, Errors.NONE);
    } catch (RuntimeException e) {
      Errors error = GroupErrors.convertFailure(groupId, e);
      return switch (error) {
        // As in Kafka, a topic that does not exist has no offsets.
        case UNKNOWN_TOPIC_OR_PARTITION ->
            describeOffsets(topic.name(), buckets, Map.of(), Errors.NONE);
        case POLICY_VIOLATION, TOPIC_AUTHORIZATION_FAILED ->
            describeOffsets(topic.name(), buckets, Map.of(), error);
        default -> throw error.exception();
      };
    }
  }

  private GroupReader openReader(
      String groupId, String topic, Caller caller, Map<String, UUID> usedTables) {
    TopicLog log = topics.openTopic(topic, caller);
    UUID tableUuid = log.getSource().getInfo().uuid();
    if (!usedTables.computeIfAbsent(topic, _ -> tableUuid).equals(tableUuid)) {
      throw new PolicyViolationException("the table of topic '" + topic + "' was re-created");
    }
    return new GroupReader(groupId, log, caller);
  }

  private static OffsetFetchResponseTopic describeOffsets(
      String topic, Set<Integer> buckets, Map<Integer, EpochOffset> offsets, Errors error) {
    var result = new OffsetFetchResponseTopic().setName(topic);
    for (int bucket : buckets) {
      EpochOffset offset = offsets.getOrDefault(bucket, NO_OFFSET);
      result
          .partitions()
          .add(
              new OffsetFetchResponsePartition()
                  .setPartitionIndex(bucket)
                  .setCommittedOffset(offset.offset())
                  .setCommittedLeaderEpoch(offset.epoch())
                  .setErrorCode(error.code()));
    }
    return result;
  }
}
