package io.lodestar.server.node;

import io.lodestar.core.admin.ClusterMetadata;
import io.lodestar.core.metadata.NodeInfo;
import io.lodestar.core.rpc.Empty;
import io.lodestar.core.rpc.RpcException;
import io.lodestar.core.runtime.Address;
import io.lodestar.server.config.Settings;
import io.lodestar.server.context.NodeContext;
import io.lodestar.server.controller.ControllerRpcs;
import io.lodestar.server.controller.ControllerRpcs.FullReport;
import io.lodestar.server.controller.ControllerRpcs.Heartbeat;
import io.lodestar.server.controller.ControllerRpcs.LeaderReport;
import io.lodestar.server.controller.NodeRpcs;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps one heartbeat outstanding at the controller's leader: it carries the changes to the node's
 * leaders there, and new metadata back. Without a leader, the node asks other nodes for metadata.
 */
final class HeartbeatSender {
  private static final Logger LOG = LoggerFactory.getLogger(HeartbeatSender.class);
  private static final long RESPONSE_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(1500);

  /**
   * A new leader receives the complete reports of all nodes at once, and retries would only add to
   * them.
   */
  private static final long COMPLETE_REPORT_TIMEOUT_PER_NODE_NANOS =
      TimeUnit.MILLISECONDS.toNanos(10);

  private static final long RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** For a few intervals after a change, heartbeats are this many times as frequent. */
  private static final int SPEEDUP = 8;

  private static final int FAST_HEARTBEAT_COUNT = 2 * SPEEDUP;

  /** Failed heartbeats contact all of the controller's replicas at most this often. */
  private static final long REPLICA_EXCHANGE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final NodeContext node;
  private final MetadataCache cache;
  private final LocalMetadataSync localSync;
  private final NodeReporter reporter;

  private final Runnable onReady;
  private Map<Long, LeaderReport> reportedLeaders = Map.of();
  private long acceptedReportId;
  private long nextReplicaExchangeNanos;
  private int previousLeaderlessCount;
  private int remainingFastHeartbeats = FAST_HEARTBEAT_COUNT;
  private boolean controllerReachable = true;

  private boolean stopped;

  /** {@code onReady} runs after each accepted heartbeat in which every replica knew a leader. */
  HeartbeatSender(
      NodeContext node,
      MetadataCache cache,
      LocalMetadataSync localSync,
      NodeReporter reporter,
      Runnable onReady) {
    this.node = node;
    this.cache = cache;
    this.localSync = localSync;
    this.reporter = reporter;
    this.onReady = onReady;

    nextReplicaExchangeNanos = node.controlLoop().getNanoTime();
  }

  /** Returns false from a failed heartbeat until the next successful one. */
  boolean isControllerReachable() {
    return controllerReachable;
  }

  void stop() {
    stopped = true;
  }

  /**
   * Fetches all metadata that was committed before this process started, passes it to {@code
   * onCurrent}, and only then sends heartbeats, which make this node eligible for new tables.
   */
  void start(Consumer<ClusterMetadata> onCurrent) {
    if (stopped) {
      return;
    }
    node.controller()
        .callLeader(
            ControllerRpcs.FETCH_METADATA,
            cache.createRequest(node.self().id()),
            RESPONSE_TIMEOUT_NANOS)
        .thenCompose(update -> cache.applyDelta(update.delta()))
        .whenComplete(
            (_, failure) -> {
              if (failure == null) {
                onCurrent.accept(cache.getMetadata());
                sendHeartbeat();
              } else {
                handleFailure(RpcException.from(failure), () -> start(onCurrent));
              }
            });
  }

  private void sendHeartbeat() {
    if (stopped) {
      return;
    }
    long nextNanos =
        node.controlLoop().getNanoTime()
            + ControllerRpcs.getMinHeartbeatInterval(cache.getMetadata(), node.self().id())
                .toNanos();
    reporter
        .collectReport()
        .thenCompose(this::sendReport)
        .whenComplete(
            (_, failure) -> {
              if (failure == null) {
                node.controlLoop()
                    .schedule(
                        Math.max(0, nextNanos - node.controlLoop().getNanoTime()),
                        this::sendHeartbeat);
              } else {
                handleFailure(RpcException.from(failure), this::sendHeartbeat);
              }
            });
  }

  private CompletableFuture<Empty> sendReport(FullReport full) {
    Map<Long, LeaderReport> leaders = new LinkedHashMap<>();
    full.leaders().forEach(leader -> leaders.put(leader.groupId(), leader));
    List<LeaderReport> changed =
        full.leaders().stream()
            .filter(leader -> !leader.equals(reportedLeaders.get(leader.groupId())))
            .limit(ControllerRpcs.MAX_CHANGED_LEADER_COUNT)
            .toList();
    List<Long> former =
        reportedLeaders.keySet().stream().filter(groupId -> !leaders.containsKey(groupId)).toList();
    Map<Long, LeaderReport> sentLeaders = new LinkedHashMap<>(reportedLeaders);
    former.forEach(sentLeaders::remove);
    changed.forEach(leader -> sentLeaders.put(leader.groupId(), leader));
    int leaderlessCount = full.report().leaderlessCount();
    // A new load alone is not urgent.
    if (changed.stream()
            .anyMatch(leader -> !leader.hasSameState(reportedLeaders.get(leader.groupId())))
        || !former.isEmpty()
        || leaderlessCount != previousLeaderlessCount) {
      previousLeaderlessCount = leaderlessCount;
      remainingFastHeartbeats = FAST_HEARTBEAT_COUNT;
    }
    long waitMillis = ControllerRpcs.getHeartbeatInterval(cache.getMetadata()).toMillis();
    if (remainingFastHeartbeats > 0) {
      remainingFastHeartbeats--;
      waitMillis /= SPEEDUP;
    }
    long reportId = node.controlLoop().getRandom().nextLong(1, Long.MAX_VALUE);
    var heartbeat =
        new Heartbeat(
            cache.getMetadata().clusterId(),
            full.report(),
            acceptedReportId,
            reportId,
            changed,
            former,
            waitMillis);
    long waitNanos =
        acceptedReportId == 0
            ? cache.getMetadata().nodes().size() * COMPLETE_REPORT_TIMEOUT_PER_NODE_NANOS
            : TimeUnit.MILLISECONDS.toNanos(waitMillis);
    // Until this report is known to be accepted, the next one is complete.
    acceptedReportId = 0;
    reportedLeaders = Map.of();
    return node.controller()
        .callLeader(ControllerRpcs.HEARTBEAT, heartbeat, waitNanos + RESPONSE_TIMEOUT_NANOS)
        .thenCompose(
            response -> {
              setControllerReachable();
              if (response.accepted()) {
                acceptedReportId = reportId;
                reportedLeaders = sentLeaders;
              }

              if (response.accepted() && leaderlessCount == 0) {
                onReady.run();
              }
              return cache.applyDelta(response.delta());
            });
  }

  private void setControllerReachable() {
    if (!controllerReachable) {
      LOG.info("Reached the controller");
      controllerReachable = true;
    }
  }

  private void handleFailure(RpcException failure, Runnable retry) {
    if (controllerReachable && !stopped) {
      LOG.warn(
          "Heartbeat failed; continuing with metadata version {}: {}",
          cache.getMetadata().version(),
          failure.getMessage());
    }
    controllerReachable = false;
    if (!stopped) {
      localSync.updateCache();
    }
    exchangeWithRandomPeer();
    exchangeWithControllerReplicas();
    node.controlLoop().schedule(RETRY_DELAY_NANOS, retry);
  }

  /** The controller may have moved to nodes that this node's metadata does not name. */
  private void exchangeWithRandomPeer() {
    ClusterMetadata metadata = cache.getMetadata();
    List<Address> addresses =
        Stream.concat(
                node.config().get(Settings.SEEDS).stream(),
                metadata.getMembers().stream().map(member -> member.info().address()))
            .toList();
    exchangeMetadata(addresses.get(node.controlLoop().getRandom().nextInt(addresses.size())));
  }

  /** Random choices may miss a sole survivor until the other replicas have been declared lost. */
  private void exchangeWithControllerReplicas() {
    long nowNanos = node.controlLoop().getNanoTime();
    if (nowNanos - nextReplicaExchangeNanos < 0 || cache.getMetadata().partial()) {
      return;
    }
    nextReplicaExchangeNanos = nowNanos + REPLICA_EXCHANGE_INTERVAL_NANOS;
    ClusterMetadata metadata = cache.getMetadata();
    for (int nodeId : metadata.controller().replicas()) {
      NodeInfo replica = metadata.findNode(nodeId);
      if (replica != null && nodeId != node.self().id()) {
        exchangeMetadata(replica.address());
      }
    }
  }

  private void exchangeMetadata(Address peer) {
    ClusterMetadata metadata = cache.getMetadata();
    NodeRpcs.describeNodeWithDelta(
            node.rpcClient(),
            node.controlLoop().getRandom(),
            peer,
            cache.createRequest(node.self().id()))
        .thenAccept(
            description -> {
              if (metadata.clusterId().equals(description.clusterId())) {
                cache.applyDelta(description.delta()).thenRun(() -> adoptLostNodes(description));
                pushToPeer(peer, description);
              }
            });
  }

  /**
   * A loss starts a forced recovery, which must not begin from older metadata than the peer's, nor
   * from a later partial version, which the controller's recovery discards.
   */
  private void adoptLostNodes(NodeRpcs.Description peer) {
    ClusterMetadata metadata = cache.getMetadata();
    if (metadata.version() == peer.metadataVersion()
        || (metadata.version() > peer.metadataVersion() && !metadata.partial())) {
      cache.addLostNodes(peer.lostNodeIds());
    }
  }

  /**
   * A controller replica that was cut off may not know this node, and so never asks it. If that
   * replica became the sole survivor, it would undo the moves that this node took part in.
   */
  private void pushToPeer(Address peer, NodeRpcs.Description description) {
    long peerVersion = description.metadataVersion();
    byte[] delta = peerVersion == 0 ? null : cache.getDelta(peerVersion, description.node().id());
    if (delta != null) {
      NodeRpcs.pushMetadata(node.rpcClient(), peer, delta);
    }
  }
}
