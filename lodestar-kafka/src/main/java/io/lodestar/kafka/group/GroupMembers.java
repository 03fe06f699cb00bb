package io.lodestar.kafka.group;

import com.google.common.collect.Sets;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.DescribeGroupsResponseData.DescribedGroup;
import org.apache.kafka.common.message.HeartbeatRequestData;
import org.apache.kafka.common.message.HeartbeatResponseData;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.LeaveGroupRequestData;
import org.apache.kafka.common.message.LeaveGroupResponseData;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.SyncGroupRequestData;
import org.apache.kafka.common.message.SyncGroupResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.requests.RequestContext;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.common.utils.internals.LogContext;
import org.apache.kafka.coordinator.common.runtime.CoordinatorExecutor;
import org.apache.kafka.coordinator.common.runtime.CoordinatorRecord;
import org.apache.kafka.coordinator.common.runtime.CoordinatorResult;
import org.apache.kafka.coordinator.group.GroupConfigManager;
import org.apache.kafka.coordinator.group.GroupCoordinatorConfig;
import org.apache.kafka.coordinator.group.GroupCoordinatorShard;
import org.apache.kafka.coordinator.group.metrics.GroupCoordinatorMetrics;
import org.apache.kafka.coordinator.group.modern.share.ShareGroupConfig;
import org.apache.kafka.timeline.SnapshotRegistry;

/**
 * The members and rebalances of one group, in Kafka's own coordinator. Its log is not stored: after
 * a failover the members join again. Thread-safe. Its methods fail with Kafka's {@code
 * ApiException}.
 */
final class GroupMembers {
  private static final int MAX_MEMBER_COUNT = 5000;
  private static final GroupCoordinatorConfig CONFIG =
      GroupCoordinatorConfig.fromProps(
          Map.of(
              GroupCoordinatorConfig.GROUP_INITIAL_REBALANCE_DELAY_MS_CONFIG,
              1000,
              GroupCoordinatorConfig.GROUP_MAX_SIZE_CONFIG,
              MAX_MEMBER_COUNT));
  private static final GroupConfigManager CONFIG_MANAGER =
      new GroupConfigManager(CONFIG, ShareGroupConfig.fromProps(Map.of()));
  private static final GroupCoordinatorMetrics METRICS = new GroupCoordinatorMetrics();

  /** Only the newer group protocols run background tasks. */
  private static final class UnusedExecutor implements CoordinatorExecutor<CoordinatorRecord> {
    @Override
    public <R> boolean schedule(
        String key, TaskRunnable<R> task, TaskOperation<CoordinatorRecord, R> operation) {
      throw new UnsupportedOperationException("a classic group scheduled the task " + key);
    }

    @Override
    public boolean isScheduled(String key) {
      return false;
    }

    @Override
    public void cancel(String key) {}
  }

  private final GroupTimer timer = new GroupTimer(this, this::applyResult);
  private final GroupCoordinatorShard shard;
  private final Set<CompletableFuture<?>> pendingResponses = Sets.newIdentityHashSet();
  private final String groupId;
  private boolean isClosed;

  GroupMembers(String groupId) {
    this.groupId = groupId;
    var logContext = new LogContext();
    var builder = new GroupCoordinatorShard.Builder(CONFIG, CONFIG_MANAGER);
    builder.withAuthorizerPlugin(Optional.empty());
    shard =
        builder
            .withLogContext(logContext)
            .withSnapshotRegistry(new SnapshotRegistry(logContext))
            .withTime(Time.SYSTEM)
            .withTimer(timer)
            .withExecutor(new UnusedExecutor())
            .withCoordinatorMetrics(METRICS)
            .withTopicPartition(new TopicPartition(groupId, 0))
            .build();
  }

  static void checkSessionTimeout(int timeoutMillis) {
    if (timeoutMillis < CONFIG.classicGroupMinSessionTimeoutMs()
        || timeoutMillis > CONFIG.classicGroupMaxSessionTimeoutMs()) {
      throw Errors.INVALID_SESSION_TIMEOUT.exception();
    }
  }

  CompletableFuture<JoinGroupResponseData> joinGroup(
      RequestContext context, JoinGroupRequestData request) {
    return deferResponse(
        response ->
            applyResult(
                shard.classicGroupJoin(
                    context, request, response, /* topologyCleanupHandled= */ true)));
  }

  CompletableFuture<SyncGroupResponseData> syncGroup(
      RequestContext context, SyncGroupRequestData request) {
    return deferResponse(
        response -> applyResult(shard.classicGroupSync(context, request, response)));
  }

  synchronized HeartbeatResponseData receiveHeartbeat(
      RequestContext context, HeartbeatRequestData request) {
    checkOpen();
    return completeOperation(shard.classicGroupHeartbeat(context, request));
  }

  synchronized LeaveGroupResponseData leaveGroup(
      RequestContext context, LeaveGroupRequestData request) {
    checkOpen();
    return completeOperation(shard.classicGroupLeave(context, request));
  }

  /** Fails unless the sender is a member of the current generation, or the group is empty. */
  synchronized void checkCommitter(RequestContext context, OffsetCommitRequestData request) {
    checkOpen();
    shard.commitOffset(
        context,
        new OffsetCommitRequestData()
            .setGroupId(groupId)
            .setMemberId(request.memberId())
            .setGroupInstanceId(request.groupInstanceId())
            .setGenerationIdOrMemberEpoch(request.generationIdOrMemberEpoch()));
  }

  synchronized DescribedGroup describeGroup(RequestContext context) {
    return shard
        .describeGroups(context, List.of(groupId), SnapshotRegistry.LATEST_EPOCH)
        .getFirst();
  }

  /** Every member, and every id that awaits its member, has a timeout. */
  synchronized boolean isEmpty() {
    return timer.isEmpty() && pendingResponses.isEmpty();
  }

  synchronized boolean isClosed() {
    return isClosed;
  }

  synchronized void close() {
    isClosed = true;
    timer.cancelAll();
    List.copyOf(pendingResponses)
        .forEach(response -> response.completeExceptionally(Errors.NOT_COORDINATOR.exception()));
  }

  private void checkOpen() {
    if (isClosed) {
      throw Errors.NOT_COORDINATOR.exception();
    }
  }

  @SuppressWarnings("UndefinedEquals") // The set compares identities.
  private synchronized <R> CompletableFuture<R> deferResponse(
      Consumer<CompletableFuture<R>> operation) {
    checkOpen();
    var response = new CompletableFuture<R>();
    operation.accept(response);
    pendingResponses.add(response);
    // The shard completes responses under this lock.
    response.whenComplete((_, _) -> pendingResponses.remove(response));
    return response;
  }

  private <R> R completeOperation(CoordinatorResult<R, CoordinatorRecord> result) {
    applyResult(result);
    return result.response();
  }

  /** Does what Kafka's runtime does once the records are in its log. */
  private void applyResult(CoordinatorResult<?, CoordinatorRecord> result) {
    if (result.replayRecords()) {
      for (CoordinatorRecord record : result.records()) {
        shard.replay(0, RecordBatch.NO_PRODUCER_ID, RecordBatch.NO_PRODUCER_EPOCH, record);
      }
    }
    if (result.appendFuture() != null) {
      result.appendFuture().complete(null);
    }
  }
}
