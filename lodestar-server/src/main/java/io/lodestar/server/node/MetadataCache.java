package io.lodestar.server.node;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.lodestar.core.admin.ClusterMetadata;
import io.lodestar.core.admin.NodeState;
import io.lodestar.core.metadata.NodeInfo;
import io.lodestar.core.rpc.Empty;
import io.lodestar.core.runtime.Address;
import io.lodestar.core.runtime.EventLoop;
import io.lodestar.server.concurrent.Futures;
import io.lodestar.server.controller.ControllerRpcs;
import io.lodestar.server.controller.DeltaCache;
import io.lodestar.server.controller.MetadataCodec;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The node's view of the cluster. It only advances, and is durable before anything sees it, so a
 * restarted node finds every replica that it has stored, and needs no controller to open it.
 */
final class MetadataCache {
  private static final Logger LOG = LoggerFactory.getLogger(MetadataCache.class);

  private final EventLoop loop;
  private final Executor storeExecutor;
  private final NodeStore store;
  private final Runnable onChange;
  private final DeltaCache deltas = new DeltaCache();
  private volatile ClusterMetadata metadata;
  private Set<Integer> declaredLostNodes;

  /** An earlier process may have opened replicas by any version up to this. */
  private long highestEarlierVersion;

  // Used on storeExecutor only.
  private ClusterMetadata storedMetadata;
  private Set<Integer> storedLostNodes;

  /** {@code storeExecutor} has one thread. {@code onChange} runs on {@code loop}. */
  MetadataCache(
      EventLoop loop,
      Executor storeExecutor,
      NodeStore store,
      ClusterMetadata metadata,
      List<Integer> lostNodes,
      Runnable onChange) {
    this.loop = loop;
    this.storeExecutor = storeExecutor;
    this.store = store;
    this.onChange = onChange;
    this.metadata = metadata;
    storedMetadata = metadata;
    highestEarlierVersion = store.getHighestVersion();
    declaredLostNodes = new TreeSet<>(lostNodes);
    storedLostNodes = declaredLostNodes;
  }

  /** May be called on any thread. */
  ClusterMetadata getMetadata() {
    return metadata;
  }

  /**
   * Returns whether this view may be older than one that the node has acted on, as after damage to
   * its file. A replica that the view lacks may then be one that moved here later.
   */
  boolean mayBeRolledBack() {
    return metadata.version() < highestEarlierVersion;
  }

  /** Returns whether the data directory has replaced another, or was ever old or damaged. */
  boolean hasEverLostData() {
    return store.hasEverLostData();
  }

  /** Durably records that the disk has lost data, and so possibly metadata. */
  CompletableFuture<Empty> markRolledBack() {
    highestEarlierVersion = NodeStore.UNKNOWN_VERSION;
    return Futures.callBlocking(
        storeExecutor,
        loop,
        () -> {
          store.recordDataLoss();
          if (store.getHighestVersion() != NodeStore.UNKNOWN_VERSION) {
            store.writeHighestVersion(NodeStore.UNKNOWN_VERSION);
          }
          return Empty.INSTANCE;
        });
  }

  /** Records that the view has everything that was committed before this process started. */
  void markCurrent() {
    if (mayBeRolledBack()) {
      highestEarlierVersion = metadata.version();
      storeExecutor.execute(this::storeHighestVersion);
      onChange.run();
    }
  }

  /** See {@link DeltaCache#getDelta}. */
  byte @Nullable [] getDelta(long knownVersion, int nodeId) {
    return deltas.getDelta(metadata, knownVersion, nodeId);
  }

  /**
   * Returns the nodes to ask instead, if this view is newer than {@code knownVersion} but partial.
   */
  List<Address> listDeltaSources(long knownVersion) {
    return metadata.partial() && knownVersion < metadata.version()
        ? metadata.listCompleteNodes().stream().map(NodeInfo::address).toList()
        : List.of();
  }

  /** Returns the request for the changes that {@code selfId} lacks in this view. */
  ControllerRpcs.FetchMetadata createRequest(int selfId) {
    return new ControllerRpcs.FetchMetadata(metadata.version(), selfId);
  }

  /** Returns the nodes that the metadata marks as lost, and those of {@link #addLostNodes}. */
  Set<Integer> getLostNodes() {
    Set<Integer> lostNodes = new TreeSet<>(declaredLostNodes);
    metadata.nodes().keySet().stream()
        .filter(nodeId -> metadata.isNodeInState(nodeId, NodeState.LOST))
        .forEach(lostNodes::add);
    return lostNodes;
  }

  /** Returns whether {@code nodeId} was removed or declared lost. */
  boolean hasNodeLeft(int nodeId) {
    return metadata.hasNodeLeft(nodeId) || getLostNodes().contains(nodeId);
  }

  /** Returns the lost nodes that the controller has yet to record. */
  List<Integer> listUnrecordedLostNodes() {
    return declaredLostNodes.stream().filter(nodeId -> !metadata.hasNodeLeft(nodeId)).toList();
  }

  /** Completes once the view includes {@code encodedDelta}, which may be null or outdated. */
  CompletableFuture<Empty> applyDelta(byte @Nullable [] encodedDelta) {
    if (encodedDelta == null) {
      return completedFuture(Empty.INSTANCE);
    }
    return Futures.callBlocking(storeExecutor, loop, () -> storeDelta(encodedDelta))
        .thenApply(
            stored -> {
              if (stored.version() > metadata.version()) {
                metadata = stored;
                onChange.run();
              }
              return Empty.INSTANCE;
            });
  }

  /** Records nodes as lost without the controller. */
  CompletableFuture<Empty> addLostNodes(List<Integer> nodeIds) {
    if (declaredLostNodes.containsAll(nodeIds)) {
      return completedFuture(Empty.INSTANCE);
    }
    return Futures.callBlocking(storeExecutor, loop, () -> storeLostNodes(nodeIds))
        .thenApply(
            stored -> {
              declaredLostNodes = stored;
              onChange.run();
              return Empty.INSTANCE;
            });
  }

  /** Returns the free space on the volume of the data directory. */
  CompletableFuture<Long> measureFreeBytes() {
    return Futures.callBlocking(storeExecutor, loop, store::getFreeBytes);
  }

  private ClusterMetadata storeDelta(byte[] encodedDelta) throws IOException {
    ClusterMetadata updated = storedMetadata.applyDelta(MetadataCodec.decode(encodedDelta));
    if (updated.version() > storedMetadata.version()) {
      store.appendMetadata(updated, encodedDelta);
      storedMetadata = updated;
    }
    return updated;
  }

  private void storeHighestVersion() {
    try {
      store.writeHighestVersion(storedMetadata.version());
    } catch (IOException e) {
      LOG.warn("Cannot store metadata version {}", storedMetadata.version(), e);
    }
  }

  private Set<Integer> storeLostNodes(List<Integer> nodeIds) throws IOException {
    Set<Integer> merged = new TreeSet<>(storedLostNodes);
    merged.addAll(nodeIds);
    store.writeLostNodes(merged);
    storedLostNodes = merged;
    return merged;
  }
}
