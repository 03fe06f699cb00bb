package io.lodestar.kafka.protocol;

import io.lodestar.core.security.Authenticator;
import io.lodestar.core.security.Caller;
import io.lodestar.kafka.cluster.GatewayMembership;
import io.lodestar.kafka.cluster.TermExchange;
import io.lodestar.kafka.group.CommitHandler;
import io.lodestar.kafka.group.GroupAdminHandler;
import io.lodestar.kafka.group.GroupDirectory;
import io.lodestar.kafka.group.MembershipHandler;
import io.lodestar.kafka.log.TopicDirectory;
import io.lodestar.kafka.metrics.GatewayMetrics;
import java.nio.ByteBuffer;
import java.util.EnumMap;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.common.errors.InvalidRequestException;
import org.apache.kafka.common.errors.PolicyViolationException;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.network.Send;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.protocol.SendBuilder;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.ApiVersionsRequest;
import org.apache.kafka.common.requests.DeleteGroupsRequest;
import org.apache.kafka.common.requests.DescribeConfigsRequest;
import org.apache.kafka.common.requests.DescribeGroupsRequest;
import org.apache.kafka.common.requests.FetchRequest;
import org.apache.kafka.common.requests.FindCoordinatorRequest;
import org.apache.kafka.common.requests.HeartbeatRequest;
import org.apache.kafka.common.requests.JoinGroupRequest;
import org.apache.kafka.common.requests.LeaveGroupRequest;
import org.apache.kafka.common.requests.ListGroupsRequest;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.requests.OffsetCommitRequest;
import org.apache.kafka.common.requests.OffsetFetchRequest;
import org.apache.kafka.common.requests.OffsetsForLeaderEpochRequest;
import org.apache.kafka.common.requests.ProduceRequest;
import org.apache.kafka.common.requests.RequestContext;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.requests.SaslAuthenticateRequest;
import org.apache.kafka.common.requests.SaslHandshakeRequest;
import org.apache.kafka.common.requests.SyncGroupRequest;
import org.jspecify.annotations.Nullable;

/** Parses requests, and passes each to its handler. Thread-safe. */
public final class RequestRouter {
  /** The newest version of each supported request. The oldest is that of Kafka's library. */
  private static final Map<ApiKeys, Integer> MAX_VERSIONS =
      new EnumMap<>(
          Map.ofEntries(
              Map.entry(ApiKeys.API_VERSIONS, 4),
              Map.entry(ApiKeys.SASL_HANDSHAKE, 1),
              Map.entry(ApiKeys.SASL_AUTHENTICATE, 2),
              Map.entry(ApiKeys.METADATA, 12),
              Map.entry(ApiKeys.DESCRIBE_CONFIGS, 4),
              Map.entry(ApiKeys.FETCH, 12),
              Map.entry(ApiKeys.LIST_OFFSETS, 6),
              Map.entry(ApiKeys.OFFSET_FOR_LEADER_EPOCH, 4),
              Map.entry(ApiKeys.FIND_COORDINATOR, 3),
              Map.entry(ApiKeys.JOIN_GROUP, 9),
              Map.entry(ApiKeys.SYNC_GROUP, 5),
              Map.entry(ApiKeys.HEARTBEAT, 4),
              Map.entry(ApiKeys.LEAVE_GROUP, 5),
              Map.entry(ApiKeys.OFFSET_COMMIT, 8),
              Map.entry(ApiKeys.OFFSET_FETCH, 7),
              Map.entry(ApiKeys.LIST_GROUPS, 4),
              Map.entry(ApiKeys.DESCRIBE_GROUPS, 5),
              Map.entry(ApiKeys.DELETE_GROUPS, 2),
              // librdkafka fetches only from a broker that advertises Produce.
              Map.entry(ApiKeys.PRODUCE, 9)));

  private static final Set<ApiKeys> UNAUTHENTICATED_KEYS =
      Set.of(ApiKeys.API_VERSIONS, ApiKeys.SASL_HANDSHAKE, ApiKeys.SASL_AUTHENTICATE);

  private final GatewayMetrics metrics;
  private final TermExchange termExchange;
  private final SaslHandler sasl;
  private final MetadataHandler metadata;
  private final OffsetsHandler offsets;
  private final FetchHandler fetches;
  private final MembershipHandler members;
  private final CommitHandler commits;
  private final GroupAdminHandler groupAdmin;

  /** {@code responseBytes} limits the records in responses that have not been sent yet. */
  public RequestRouter(
      TopicDirectory topics,
      GroupDirectory groups,
      GatewayMembership membership,
      TermExchange termExchange,
      @Nullable Authenticator authenticator,
      long responseBytes,
      GatewayMetrics metrics) {
    this.metrics = metrics;
    this.termExchange = termExchange;
    sasl = new SaslHandler(authenticator);
    metadata = new MetadataHandler(topics, membership);
    offsets = new OffsetsHandler(topics);
    fetches = new FetchHandler(topics, membership, responseBytes, metrics);
    members = new MembershipHandler(groups, topics, membership);
    commits = new CommitHandler(groups, topics);
    groupAdmin = new GroupAdminHandler(groups, topics);
  }

  /** Returns the response to one request. After an exception the connection must close. */
  Send handleFrame(ByteBuffer frame, ConsumerSession session) throws InterruptedException {
    RequestHeader header = RequestHeader.parse(frame);
    ApiKeys key = header.apiKey();
    short version = header.apiVersion();
    if (version < key.oldestVersion() || version > MAX_VERSIONS.getOrDefault(key, -1)) {
      if (key != ApiKeys.API_VERSIONS) {
        throw new InvalidRequestException(key.name + " version " + version + " is not supported");
      }
      // The client retries with one of the listed versions.
      return SendBuilder.buildResponseSend(
          header.toResponseHeader(),
          listApiVersions().setErrorCode(Errors.UNSUPPORTED_VERSION.code()),
          (short) 0);
    }
    if (session.caller == null && !UNAUTHENTICATED_KEYS.contains(key)) {
      throw new InvalidRequestException(key.name + " needs a client certificate or a SASL token");
    }
    metrics.recordRequest(key.name);
    AbstractRequest request =
        AbstractRequest.parseRequest(key, version, new ByteBufferAccessor(frame)).request;
    return SendBuilder.buildResponseSend(
        header.toResponseHeader(), handleRequest(header, request, session), version);
  }

  void releaseResponse(ConsumerSession session) {
    fetches.releaseResponse(session);
  }

  private ApiMessage handleRequest(
      RequestHeader header, AbstractRequest anyRequest, ConsumerSession session)
      throws InterruptedException {
    return switch (anyRequest) {
      case FetchRequest request -> fetches.handleFetch(request.data(), session, header.clientId());
      case MetadataRequest request -> handleMetadata(request, session.getCaller());
      case DescribeConfigsRequest request ->
          metadata.handleDescribeConfigs(request.data(), session.getCaller());
      case ListOffsetsRequest request ->
          offsets.handleListOffsets(request.data(), request.version(), session.getCaller());
      case OffsetsForLeaderEpochRequest request ->
          offsets.handleOffsetForLeaderEpoch(request.data(), session.getCaller());
      case SaslHandshakeRequest request ->
          sasl.handleHandshake(request.data(), request.version(), session);
      case SaslAuthenticateRequest request -> sasl.handleAuthenticate(request.data(), session);
      case ProduceRequest request -> refuseProduce(request);
      case ApiVersionsRequest _ -> listApiVersions();
      default -> handleGroupRequest(anyRequest, session.createContext(header), session);
    };
  }

  private MetadataResponseData handleMetadata(MetadataRequest request, Caller caller) {
    MetadataResponseData response = metadata.handleMetadata(request, caller);
    if (caller.isNode()) {
      termExchange.answerRequest(request.data(), response);
    }
    return response;
  }

  private ApiMessage handleGroupRequest(
      AbstractRequest anyRequest, RequestContext context, ConsumerSession session) {
    Caller caller = session.getCaller();
    return switch (anyRequest) {
      case FindCoordinatorRequest request -> members.handleFindCoordinator(request);
      case JoinGroupRequest request -> members.handleJoin(request, context, caller);
      case SyncGroupRequest request -> members.handleSync(request, context, caller);
      case HeartbeatRequest request -> members.handleHeartbeat(request, context, caller);
      case LeaveGroupRequest request -> members.handleLeave(request, context, caller);
      case OffsetCommitRequest request ->
          commits.handleCommit(request.data(), context, caller, session.usedTables);
      case OffsetFetchRequest request ->
          commits.handleOffsetFetch(request, caller, session.usedTables);
      case ListGroupsRequest request -> groupAdmin.handleList(request.data(), context, caller);
      case DescribeGroupsRequest request ->
          groupAdmin.handleDescribe(request.data(), context, caller);
      case DeleteGroupsRequest request -> groupAdmin.handleDelete(request.data(), caller);
      default -> throw new IllegalStateException(anyRequest.apiKey().name + " has no handler");
    };
  }

  private static ApiMessage refuseProduce(ProduceRequest request) {
    var refusal =
        new PolicyViolationException(
            "the Lodestar gateway is read-only; write with 'lodestar write', Java or HTTP");
    if (request.acks() == 0) {
      // The producer expects no response, so only a closed connection tells it.
      throw refusal;
    }
    return request.getErrorResponse(0, refusal).data();
  }

  private static ApiVersionsResponseData listApiVersions() {
    var response = new ApiVersionsResponseData();
    MAX_VERSIONS.forEach(
        (key, maxVersion) ->
            response
                .apiKeys()
                .add(
                    new ApiVersionsResponseData.ApiVersion()
                        .setApiKey(key.id)
                        .setMinVersion(key.oldestVersion())
                        .setMaxVersion(maxVersion.shortValue())));
    return response;
  }
}
