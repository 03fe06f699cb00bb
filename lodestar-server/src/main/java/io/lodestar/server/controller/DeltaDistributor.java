package io.lodestar.server.controller;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.lodestar.core.admin.ClusterMetadata;
import io.lodestar.core.metadata.NodeInfo;
import io.lodestar.core.rpc.Empty;
import io.lodestar.core.runtime.EventLoop;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Decides which version of the metadata each node may have, and holds heartbeats until there is a
 * newer one.
 *
 * <p>A version is <i>released</i> to the partial nodes once a majority of the complete nodes has
 * stored it, or all live ones have. A forced recovery of the controller needs a complete copy that
 * is as new as any version that a running node has acted on.
 */
final class DeltaDistributor {
  /**
   * Each response has a delta of its own, and encoding all at once would delay Raft's heartbeats.
   */
  private static final int RESPONSES_PER_BATCH = 32;

  private static final long BATCH_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

  private record HeldHeartbeat(long knownVersion, CompletableFuture<Empty> completion) {}

  private final EventLoop loop;
  private final NodeTracker tracker;
  private final DeltaCache currentDeltas = new DeltaCache();
  private final DeltaCache releasedDeltas = new DeltaCache();
  private final SortedMap<Integer, HeldHeartbeat> heldHeartbeats = new TreeMap<>();
  private ClusterMetadata current;

  /**
   * The version to release next. Later ones wait for it, so that frequent changes cannot starve the
   * release.
   */
  private ClusterMetadata candidate;

  private List<NodeInfo> completeNodes;
  private @Nullable ClusterMetadata released;

  DeltaDistributor(EventLoop loop, NodeTracker tracker, ClusterMetadata metadata) {
    this.loop = loop;
    this.tracker = tracker;
    current = metadata;
    candidate = metadata;
    completeNodes = metadata.listCompleteNodes();
  }

  /** Takes the next committed version, and the {@code delta} from the one before it. */
  void updateMetadata(ClusterMetadata metadata, byte[] delta) {
    currentDeltas.putDelta(metadata, metadata.version() - 1, delta);
    if (getReleasedVersion() == current.version()) {
      candidate = metadata;
    }
    current = metadata;
    completeNodes = metadata.listCompleteNodes();
    answerOutdatedHeartbeats();
  }

  /** Releases the candidate if the reports so far allow it. */
  void updateRelease() {
    if (getReleasedVersion() == current.version()) {
      return;
    }
    int liveCount = 0;
    int storedCount = 0;
    for (NodeInfo node : completeNodes) {
      ControllerRpcs.NodeReport report = tracker.findLiveReport(node.id());
      liveCount += tracker.mayBeLive(node.id()) ? 1 : 0;
      storedCount += report != null && report.metadataVersion() >= candidate.version() ? 1 : 0;
    }
    if (storedCount > 0 && storedCount >= Math.min(liveCount, completeNodes.size() / 2 + 1)) {
      released = candidate;
      candidate = current;
      answerOutdatedHeartbeats();
    }
  }

  /** Returns the newest version that {@code nodeId} may have, or 0. */
  long getAvailableVersion(int nodeId) {
    return current.isNodePartial(nodeId) ? getReleasedVersion() : current.version();
  }

  /** Returns the changes that {@code nodeId} may have after {@code knownVersion}, if any. */
  byte @Nullable [] getDelta(long knownVersion, int nodeId) {
    if (!current.isNodePartial(nodeId)) {
      return currentDeltas.getDelta(current, knownVersion, nodeId);
    }
    return released == null ? null : releasedDeltas.getDelta(released, knownVersion, nodeId);
  }

  /** Completes once {@link #getDelta} has a result, or after {@code maxWaitNanos}. */
  CompletableFuture<Empty> holdHeartbeat(int nodeId, long knownVersion, long maxWaitNanos) {
    if (knownVersion < getAvailableVersion(nodeId)) {
      return completedFuture(Empty.INSTANCE);
    }
    var completion = new CompletableFuture<Empty>();
    heldHeartbeats.put(nodeId, new HeldHeartbeat(knownVersion, completion));
    loop.schedule(maxWaitNanos, () -> completion.complete(Empty.INSTANCE));
    return completion;
  }

  void answerAllHeartbeats() {
    answerHeartbeats(List.copyOf(heldHeartbeats.keySet()));
  }

  private long getReleasedVersion() {
    return released == null ? 0 : released.version();
  }

  private void answerOutdatedHeartbeats() {
    answerHeartbeats(
        heldHeartbeats.entrySet().stream()
            .filter(held -> held.getValue().knownVersion() < getAvailableVersion(held.getKey()))
            .map(Map.Entry::getKey)
            .toList());
  }

  private void answerHeartbeats(List<Integer> nodeIds) {
    completeInBatches(
        nodeIds.stream().map(nodeId -> requireNonNull(heldHeartbeats.remove(nodeId))).toList());
  }

  private void completeInBatches(List<HeldHeartbeat> heartbeats) {
    int count = Math.min(RESPONSES_PER_BATCH, heartbeats.size());
    heartbeats.subList(0, count).forEach(held -> held.completion().complete(Empty.INSTANCE));
    if (count < heartbeats.size()) {
      loop.schedule(
          BATCH_INTERVAL_NANOS,
          () -> completeInBatches(heartbeats.subList(count, heartbeats.size())));
    }
  }
}
