package io.lodestar.kafka.protocol;

import io.lodestar.client.LodestarException;
import io.lodestar.core.history.RetentionOption;
import io.lodestar.core.metadata.TableInfo;
import io.lodestar.core.security.Caller;
import io.lodestar.kafka.cluster.GatewayMembership;
import io.lodestar.kafka.cluster.GatewayMembership.Broker;
import io.lodestar.kafka.log.TopicDirectory;
import io.lodestar.kafka.log.TopicLog;
import io.lodestar.kafka.table.EpochOffset;
import io.lodestar.kafka.table.TableSource;
import io.lodestar.kafka.table.TopicName;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.message.DescribeConfigsRequestData;
import org.apache.kafka.common.message.DescribeConfigsResponseData;
import org.apache.kafka.common.message.DescribeConfigsResponseData.DescribeConfigsResourceResult;
import org.apache.kafka.common.message.MetadataRequestData.MetadataRequestTopic;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponsePartition;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseTopic;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.DescribeConfigsResponse.ConfigSource;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.requests.MetadataResponse;

/** Answers Metadata and DescribeConfigs. */
final class MetadataHandler {
  private static final String CLUSTER_ID = "lodestar";

  private final TopicDirectory topics;
  private final GatewayMembership membership;

  MetadataHandler(TopicDirectory topics, GatewayMembership membership) {
    this.topics = topics;
    this.membership = membership;
  }

  MetadataResponseData handleMetadata(MetadataRequest request, Caller caller) {
    List<Broker> brokers = membership.getLiveBrokers();
    var response =
        new MetadataResponseData()
            .setClusterId(CLUSTER_ID)
            .setControllerId(
                membership.isConnected()
                    ? membership.getSelf().id()
                    : MetadataResponse.NO_CONTROLLER_ID);
    for (Broker broker : brokers) {
      response
          .brokers()
          .add(
              new MetadataResponseData.MetadataResponseBroker()
                  .setNodeId(broker.id())
                  .setHost(broker.address().host())
                  .setPort(broker.address().port()));
    }
    if (request.isAllTopics()) {
      for (TableInfo table : topics.listTables(caller)) {
        for (TopicName name : TopicName.listTopics(table.name())) {
          response.topics().add(describeTopic(name, table, brokers, topics.getKnownEpochs(table)));
        }
      }
    } else {
      for (MetadataRequestTopic topic : new LinkedHashSet<>(request.data().topics())) {
        response.topics().add(describeRequestedTopic(topic, brokers, caller));
      }
    }
    return response;
  }

  DescribeConfigsResponseData handleDescribeConfigs(
      DescribeConfigsRequestData request, Caller caller) {
    var response = new DescribeConfigsResponseData();
    for (DescribeConfigsRequestData.DescribeConfigsResource resource : request.resources()) {
      var result =
          new DescribeConfigsResponseData.DescribeConfigsResult()
              .setResourceType(resource.resourceType())
              .setResourceName(resource.resourceName());
      if (resource.resourceType() == ConfigResource.Type.TOPIC.id()) {
        try {
          TableInfo table = topics.openTopic(resource.resourceName(), caller).getSource().getInfo();
          long retentionMicros = RetentionOption.getMicros(table);
          long retentionMillis =
              retentionMicros == RetentionOption.FOREVER_MICROS ? -1 : retentionMicros / 1000;
          result.setConfigs(
              List.of(
                  toConfig(TopicConfig.CLEANUP_POLICY_CONFIG, TopicConfig.CLEANUP_POLICY_DELETE),
                  toConfig(TopicConfig.RETENTION_MS_CONFIG, String.valueOf(retentionMillis))));
        } catch (ApiException e) {
          result.setErrorCode(Errors.forException(e).code()).setErrorMessage(e.getMessage());
        }
      }
      response.results().add(result);
    }
    return response;
  }

  private static DescribeConfigsResourceResult toConfig(String name, String value) {
    return new DescribeConfigsResourceResult()
        .setName(name)
        .setValue(value)
        .setReadOnly(true)
        .setConfigSource(ConfigSource.TOPIC_CONFIG.id());
  }

  private MetadataResponseTopic describeRequestedTopic(
      MetadataRequestTopic topic, List<Broker> brokers, Caller caller) {
    try {
      // Clients that name a topic by its id leave the name null or empty.
      boolean hasName = topic.name() != null && !topic.name().isEmpty();
      TopicLog log = topics.openTopic(hasName ? topic.name() : findName(topic, caller), caller);
      TableSource source = log.getSource();
      loadEpochs(source);
      return describeTopic(log.getName(), source.getInfo(), brokers, source::getKnownEpoch);
    } catch (ApiException e) {
      return new MetadataResponseTopic()
          .setName(topic.name())
          .setTopicId(topic.topicId())
          .setErrorCode(Errors.forException(e).code());
    }
  }

  private String findName(MetadataRequestTopic topic, Caller caller) {
    for (TableInfo table : topics.listTables(caller)) {
      for (TopicName name : TopicName.listTopics(table.name())) {
        if (name.getTopicId(table.uuid()).equals(topic.topicId())) {
          return name.toString();
        }
      }
    }
    throw Errors.UNKNOWN_TOPIC_ID.exception();
  }

  /**
   * Waits only for the unknown epochs. A consumer that knows a newer one than it gets asks again,
   * and cannot fetch until then, so each request also refreshes the others.
   */
  private static void loadEpochs(TableSource source) {
    List<Integer> buckets =
        IntStream.range(0, source.getInfo().bucketCount())
            .filter(bucket -> source.getKnownEpoch(bucket) == EpochOffset.UNKNOWN_EPOCH)
            .boxed()
            .toList();
    try {
      if (!buckets.isEmpty()) {
        source.findEnds(buckets);
      }
      source.refreshEpochs();
    } catch (LodestarException e) {
      throw TopicDirectory.convertFailure(e);
    }
  }

  private static MetadataResponseTopic describeTopic(
      TopicName name, TableInfo table, List<Broker> brokers, IntUnaryOperator getEpoch) {
    List<MetadataResponsePartition> partitions = new ArrayList<>();
    long tableHash = GatewayMembership.hashName(table.name());
    for (int bucket = 0; bucket < table.bucketCount(); bucket++) {
      int leaderId = GatewayMembership.chooseBroker(brokers, tableHash + bucket).id();
      partitions.add(
          new MetadataResponsePartition()
              .setPartitionIndex(bucket)
              .setLeaderId(leaderId)
              .setLeaderEpoch(getEpoch.applyAsInt(bucket))
              .setReplicaNodes(List.of(leaderId))
              .setIsrNodes(List.of(leaderId)));
    }
    return new MetadataResponseTopic()
        .setName(name.toString())
        .setTopicId(name.getTopicId(table.uuid()))
        .setPartitions(partitions);
  }
}
