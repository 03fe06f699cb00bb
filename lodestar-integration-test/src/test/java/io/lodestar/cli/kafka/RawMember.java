package io.lodestar.cli.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.lodestar.core.runtime.Address;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import org.apache.kafka.clients.consumer.ConsumerPartitionAssignor.Subscription;
import org.apache.kafka.clients.consumer.internals.ConsumerProtocol;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.FindCoordinatorResponseData;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.message.SyncGroupRequestData;
import org.apache.kafka.common.message.SyncGroupResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.utils.Utils;

/** A group member at one gateway that sends no heartbeat, and so never learns that it is fenced. */
final class RawMember implements AutoCloseable {
  private final RawConnection connection;
  private final String groupId;
  private final String topic;
  private JoinGroupResponseData membership = new JoinGroupResponseData();

  RawMember(Address gateway, String groupId, String topic) throws IOException {
    connection = new RawConnection(gateway);
    this.groupId = groupId;
    this.topic = topic;
  }

  int findCoordinatorPort() {
    try {
      var request = new FindCoordinatorRequestData().setKey(groupId);
      return connection.call(request, 3, FindCoordinatorResponseData.class).port();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Sends the first request of a join, after which the coordinator has claimed the reader. */
  Errors requestMemberId() throws IOException {
    return Errors.forCode(
        connection.call(createJoinRequest(), 4, JoinGroupResponseData.class).errorCode());
  }

  private JoinGroupRequestData createJoinRequest() {
    var request =
        new JoinGroupRequestData()
            .setGroupId(groupId)
            .setProtocolType(ConsumerProtocol.PROTOCOL_TYPE)
            .setSessionTimeoutMs(600_000)
            .setRebalanceTimeoutMs(1000);
    byte[] subscription =
        Utils.toArray(ConsumerProtocol.serializeSubscription(new Subscription(List.of(topic))));
    request
        .protocols()
        .add(
            new JoinGroupRequestData.JoinGroupRequestProtocol()
                .setName("range")
                .setMetadata(subscription));
    return request;
  }

  /** Joins as the only member. Another that joins later replaces it after a second. */
  void joinGroup() throws IOException {
    // A slow machine can miss the second in which the member must synchronize.
    Errors error;
    do {
      membership = connection.call(createJoinRequest(), 3, JoinGroupResponseData.class);
      assertThat(Errors.forCode(membership.errorCode())).isEqualTo(Errors.NONE);
      var sync =
          new SyncGroupRequestData()
              .setGroupId(groupId)
              .setMemberId(membership.memberId())
              .setGenerationId(membership.generationId());
      error = Errors.forCode(connection.call(sync, 3, SyncGroupResponseData.class).errorCode());
    } while (error == Errors.UNKNOWN_MEMBER_ID);
    assertThat(error).isEqualTo(Errors.NONE);
  }

  /** Commits partition 0, without a leader epoch. */
  Errors commitOffset(long offset) throws IOException {
    var partition =
        new OffsetCommitRequestData.OffsetCommitRequestPartition().setCommittedOffset(offset);
    var request =
        new OffsetCommitRequestData()
            .setGroupId(groupId)
            .setMemberId(membership.memberId())
            .setGenerationIdOrMemberEpoch(membership.generationId())
            .setTopics(
                List.of(
                    new OffsetCommitRequestData.OffsetCommitRequestTopic()
                        .setName(topic)
                        .setPartitions(List.of(partition))));
    var response = connection.call(request, 5, OffsetCommitResponseData.class);
    return Errors.forCode(response.topics().getFirst().partitions().getFirst().errorCode());
  }

  @Override
  public void close() throws IOException {
    connection.close();
  }
}
