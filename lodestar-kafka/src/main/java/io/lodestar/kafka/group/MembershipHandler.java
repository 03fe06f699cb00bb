package io.lodestar.kafka.group;

import io.lodestar.core.security.Caller;
import io.lodestar.kafka.cluster.GatewayMembership;
import io.lodestar.kafka.cluster.GatewayMembership.Broker;
import io.lodestar.kafka.group.GroupDirectory.LocalGroup;
import io.lodestar.kafka.log.TopicDirectory;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import org.apache.kafka.clients.consumer.internals.ConsumerProtocol;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.errors.TopicAuthorizationException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.apache.kafka.common.message.FindCoordinatorResponseData;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.FindCoordinatorRequest;
import org.apache.kafka.common.requests.FindCoordinatorResponse;
import org.apache.kafka.common.requests.HeartbeatRequest;
import org.apache.kafka.common.requests.JoinGroupRequest;
import org.apache.kafka.common.requests.JoinGroupResponse;
import org.apache.kafka.common.requests.LeaveGroupRequest;
import org.apache.kafka.common.requests.LeaveGroupResponse;
import org.apache.kafka.common.requests.RequestContext;
import org.apache.kafka.common.requests.SyncGroupRequest;

/** Answers FindCoordinator, JoinGroup, SyncGroup, Heartbeat and LeaveGroup. */
public final class MembershipHandler {
  private final GroupDirectory groups;
  private final TopicDirectory topics;
  private final GatewayMembership gateways;

  public MembershipHandler(
      GroupDirectory groups, TopicDirectory topics, GatewayMembership gateways) {
    this.groups = groups;
    this.topics = topics;
    this.gateways = gateways;
  }

  public FindCoordinatorResponseData handleFindCoordinator(FindCoordinatorRequest request) {
    String groupId = request.data().key();
    try {
      if (request.data().keyType() != FindCoordinatorRequest.CoordinatorType.GROUP.id()) {
        throw Errors.POLICY_VIOLATION.exception("the Lodestar gateway has no transactions");
      }
      GroupReader.checkGroupId(groupId);
    } catch (ApiException e) {
      return FindCoordinatorResponse.prepareOldResponse(Errors.forException(e), Node.noNode())
          .data()
          .setErrorMessage(e.getMessage());
    }
    Broker broker = gateways.getCoordinator(groupId);
    var node = new Node(broker.id(), broker.address().host(), broker.address().port());
    return FindCoordinatorResponse.prepareOldResponse(Errors.NONE, node).data();
  }

  /** Blocks until the rebalance has all members. */
  public ApiMessage handleJoin(JoinGroupRequest request, RequestContext context, Caller caller) {
    return handleFailures(
        request,
        request.data().groupId(),
        () ->
            new JoinGroupResponse(joinGroup(request.data(), context, caller), request.version())
                .data());
  }

  /** Blocks until the group's leader has sent the assignments. */
  public ApiMessage handleSync(SyncGroupRequest request, RequestContext context, Caller caller) {
    String groupId = request.data().groupId();
    return handleFailures(
        request,
        groupId,
        () -> groups.getGroup(groupId, caller).members.syncGroup(context, request.data()).join());
  }

  public ApiMessage handleHeartbeat(
      HeartbeatRequest request, RequestContext context, Caller caller) {
    String groupId = request.data().groupId();
    return handleFailures(
        request,
        groupId,
        () -> groups.getGroup(groupId, caller).members.receiveHeartbeat(context, request.data()));
  }

  public ApiMessage handleLeave(LeaveGroupRequest request, RequestContext context, Caller caller) {
    String groupId = request.data().groupId();
    return handleFailures(
        request,
        groupId,
        () -> {
          GroupMembers members = groups.getGroup(groupId, caller).members;
          return new LeaveGroupResponse(
                  members.leaveGroup(context, request.normalizedData()), request.version())
              .data();
        });
  }

  private JoinGroupResponseData joinGroup(
      JoinGroupRequestData request, RequestContext context, Caller caller) {
    GroupMembers.checkSessionTimeout(request.sessionTimeoutMs());
    if (!request.protocolType().equals(ConsumerProtocol.PROTOCOL_TYPE)) {
      throw Errors.INCONSISTENT_GROUP_PROTOCOL.exception();
    }
    LocalGroup group = groups.getOrCreateGroup(request.groupId(), caller);
    group.offsets.claimReaders(listSubscribedReaders(request, caller));
    return group.members.joinGroup(context, request).join();
  }

  private List<GroupReader> listSubscribedReaders(JoinGroupRequestData request, Caller caller) {
    Set<String> names = new LinkedHashSet<>();
    for (JoinGroupRequestData.JoinGroupRequestProtocol protocol : request.protocols()) {
      // Clients fill the later versions differently. All begin with the topics.
      ByteBuffer subscription = ByteBuffer.wrap(protocol.metadata());
      ConsumerProtocol.deserializeVersion(subscription);
      names.addAll(ConsumerProtocol.deserializeSubscription(subscription, (short) 0).topics());
    }
    List<GroupReader> readers = new ArrayList<>();
    for (String name : names) {
      try {
        readers.add(new GroupReader(request.groupId(), topics.getTopic(name, caller), caller));
      } catch (UnknownTopicOrPartitionException | TopicAuthorizationException _) {
        // The member learns that from its metadata, and may read its other topics.
      }
    }
    return readers;
  }

  private static ApiMessage handleFailures(
      AbstractRequest request, String groupId, Supplier<ApiMessage> handler) {
    try {
      return handler.get();
    } catch (RuntimeException e) {
      Errors error = GroupErrors.convertFailure(groupId, e);
      // A table was dropped during the request. The next one does not find it.
      if (error == Errors.UNKNOWN_TOPIC_OR_PARTITION) {
        error = Errors.COORDINATOR_LOAD_IN_PROGRESS;
      }
      return request.getErrorResponse(0, error.exception()).data();
    }
  }
}
