package io.lodestar.server.clock;

import io.lodestar.core.admin.ClockRpcs;
import io.lodestar.core.admin.ClusterMetadata;
import io.lodestar.core.admin.NodeMetadata;
import io.lodestar.core.admin.NodeState;
import io.lodestar.core.metadata.NodeInfo;
import io.lodestar.core.rpc.RpcClient;
import io.lodestar.core.rpc.RpcError;
import io.lodestar.core.rpc.RpcException;
import io.lodestar.core.rpc.RpcServer;
import io.lodestar.core.runtime.EventLoop;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sets a node's {@link ClusterClock} from the reference nodes' wall clocks, on the control loop.
 */
public final class ClockSynchronizer {
  private static final Logger LOG = LoggerFactory.getLogger(ClockSynchronizer.class);
  private static final long MIN_INTERVAL_MICROS = TimeUnit.SECONDS.toMicros(1);

  /** Limits a reference node to 200 calls per second. */
  private static final long INTERVAL_PER_NODE_MICROS = TimeUnit.MILLISECONDS.toMicros(5);

  private static final int UNVERIFIED_SPEEDUP = 5;
  private static final int SAMPLE_LIFETIME_INTERVALS = 2;
  private static final long MAX_ROUND_TRIP_MICROS = TimeUnit.MILLISECONDS.toMicros(400);
  private static final long CALL_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** A peer's and this node's wall clock, as offsets from this node's monotonic clock. */
  private record Sample(long monotonicMicros, long offsetMicros, long ownOffsetMicros) {}

  private final int nodeId;
  private final EventLoop loop;
  private final RpcClient rpcClient;
  private final Supplier<ClusterMetadata> metadataSupplier;
  private final ClusterClock clock;
  private final Map<Integer, Sample> samples = new HashMap<>();
  private final Set<Integer> calledNodeIds = new HashSet<>();
  private ClockQuorum quorum = new ClockQuorum(List.of());
  private long metadataVersion = -1;
  private long intervalMicros = MIN_INTERVAL_MICROS;
  private boolean wallClockWrong;

  public ClockSynchronizer(
      int nodeId,
      EventLoop loop,
      RpcClient rpcClient,
      Supplier<ClusterMetadata> metadataSupplier,
      ClusterClock clock) {
    this.nodeId = nodeId;
    this.loop = loop;
    this.rpcClient = rpcClient;
    this.metadataSupplier = metadataSupplier;
    this.clock = clock;
  }

  public void start(RpcServer rpcServer) {
    rpcServer.registerImmediate(ClockRpcs.READ_WALL_CLOCK, (request, _) -> readWallClock(request));
    rpcServer.registerImmediate(ClockRpcs.GET_CLUSTER_TIME, (_, _) -> getClusterTime());
    runRound();
  }

  private ClockRpcs.Time readWallClock(ClockRpcs.ClockRequest request) {
    // A caller that has just started may complete a bucket's majority before the next round.
    Sample sample = samples.get(request.nodeId());
    if (!clock.readTime().verified() && (sample == null || !isCurrent(sample))) {
      quorum.nodes().stream().filter(peer -> peer.id() == request.nodeId()).forEach(this::callPeer);
    }
    return new ClockRpcs.Time(loop.getCurrentTimeMicros());
  }

  private ClockRpcs.Time getClusterTime() {
    ClusterClock.Reading now = clock.readTime();
    if (!now.verified()) {
      throw new RpcException(
          RpcError.UNAVAILABLE, "node " + nodeId + " has found no majority of clocks that agree");
    }
    return new ClockRpcs.Time(now.micros());
  }

  private void runRound() {
    ClusterMetadata metadata = metadataSupplier.get();
    if (metadata.version() != metadataVersion) {
      metadataVersion = metadata.version();
      List<NodeMetadata> members = metadata.getMembers();
      intervalMicros = Math.max(MIN_INTERVAL_MICROS, members.size() * INTERVAL_PER_NODE_MICROS);
      quorum =
          ClockQuorum.selectNodes(
              members.stream()
                  .filter(member -> member.state() != NodeState.WORKER)
                  .map(NodeMetadata::info)
                  .toList());
    }
    quorum.nodes().forEach(this::callPeer);
    updateClock();
    long delayMicros = intervalMicros / (clock.readTime().verified() ? 1 : UNVERIFIED_SPEEDUP);
    loop.schedule(TimeUnit.MICROSECONDS.toNanos(delayMicros), this::runRound);
  }

  private void callPeer(NodeInfo peer) {
    if (peer.id() == nodeId || !calledNodeIds.add(peer.id())) {
      return;
    }
    Sample start = sampleOwnClock();
    rpcClient
        .call(
            peer.address(),
            ClockRpcs.READ_WALL_CLOCK,
            new ClockRpcs.ClockRequest(nodeId),
            CALL_TIMEOUT_NANOS)
        .whenComplete(
            (time, failure) -> {
              calledNodeIds.remove(peer.id());
              long roundTripMicros = clock.getMonotonicMicros() - start.monotonicMicros();
              if (failure == null && roundTripMicros <= MAX_ROUND_TRIP_MICROS) {
                long middleMicros = start.monotonicMicros() + roundTripMicros / 2;
                samples.put(
                    peer.id(),
                    new Sample(middleMicros, time.micros() - middleMicros, start.offsetMicros()));
                updateClock();
              }
            });
  }

  private void updateClock() {
    samples.put(nodeId, sampleOwnClock());
    samples.values().removeIf(sample -> !isCurrent(sample));
    long[] offsetsMicros =
        quorum.nodes().stream()
            .map(peer -> samples.get(peer.id()))
            .filter(Objects::nonNull)
            .mapToLong(Sample::offsetMicros)
            .sorted()
            .toArray();
    quorum
        .findAgreedOffset(offsetsMicros)
        .ifPresentOrElse(
            this::setAgreedOffset,
            () -> quorum.findMinOffset(offsetsMicros).ifPresent(clock::offerMinOffset));
  }

  private void setAgreedOffset(long offsetMicros) {
    clock.setAgreedOffset(offsetMicros);
    long errorMicros = clock.findWallClockErrorMicros().orElseThrow();
    boolean isWrong = Math.abs(errorMicros) > ClockRpcs.MAX_SKEW_MICROS;
    if (isWrong && !wallClockWrong) {
      LOG.warn(
          "The wall clock differs from the cluster time by {}, and is ignored",
          Duration.ofMillis(errorMicros / 1000));
    }
    wallClockWrong = isWrong;
  }

  private Sample sampleOwnClock() {
    long offsetMicros = clock.getWallOffsetMicros();
    return new Sample(clock.getMonotonicMicros(), offsetMicros, offsetMicros);
  }

  /** A jump of the own wall clock may be a suspend, which invalidates the offsets. */
  private boolean isCurrent(Sample sample) {
    return clock.getMonotonicMicros() - sample.monotonicMicros()
            <= SAMPLE_LIFETIME_INTERVALS * intervalMicros
        && clock.getWallOffsetMicros() - sample.ownOffsetMicros() <= ClockQuorum.MAX_SPREAD_MICROS;
  }
}
