package io.lodestar.server.node;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.lodestar.core.admin.ClusterMetadata;
import io.lodestar.core.rpc.Empty;
import io.lodestar.core.rpc.RpcError;
import io.lodestar.core.rpc.RpcException;
import io.lodestar.core.runtime.Address;
import io.lodestar.raft.DiskState;
import io.lodestar.server.concurrent.Futures;
import io.lodestar.server.context.NodeContext;
import io.lodestar.server.controller.ControllerRpcs;
import io.lodestar.server.controller.NodeRpcs;
import io.lodestar.server.history.store.MemberRegistry;
import io.lodestar.server.replication.ReplicaHost;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lets the controller's only replica lead on an unproven disk, once no other node has newer
 * metadata. The disk may be a backup from before those nodes joined, so the blob store names them.
 */
final class SoleControllerVerifier {
  private static final Logger LOG = LoggerFactory.getLogger(SoleControllerVerifier.class);
  private static final long RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
  private static final int ATTEMPTS_PER_LOG_LINE = 20;

  private final NodeContext node;
  private final MetadataCache cache;
  private final MemberRegistry registry;
  private final ReplicaHost host;
  private int attemptCount;
  private boolean stopped;

  SoleControllerVerifier(
      NodeContext node, MetadataCache cache, MemberRegistry registry, ReplicaHost host) {
    this.node = node;
    this.cache = cache;
    this.registry = registry;
    this.host = host;
  }

  /** Repeats until the controller's replica no longer lacks the proof. */
  void verifyMetadata() {
    if (stopped || host.getDiskState(_ -> false) != DiskState.UNPROVEN) {
      return;
    }
    if (!isSoleHost()) {
      node.controlLoop().schedule(RETRY_DELAY_NANOS, this::verifyMetadata);
      return;
    }
    registry
        .checkMounted(cache.getMetadata())
        .thenCompose(_ -> listRegisteredPeers())
        .thenCompose(this::fetchFromPeers)
        .whenComplete(
            (_, failure) -> {
              if (failure == null && isSoleHost()) {
                host.markPlacementsCurrent();
                return;
              }
              if (failure != null && attemptCount++ % ATTEMPTS_PER_LOG_LINE == 0) {
                LOG.warn(
                    "Node {} cannot prove that its disk is current, and waits for the blob store and all other nodes: {}. If the disk is the original and no restored copy, run 'lodestar node confirm-disk {}'",
                    node.self().id(),
                    RpcException.from(failure).getMessage(),
                    node.self().id());
              }
              node.controlLoop().schedule(RETRY_DELAY_NANOS, this::verifyMetadata);
            });
  }

  /** Unregisters the nodes that a forced recovery has forgotten, since they would never answer. */
  void deleteForgottenPeers() {
    if (stopped || !cache.getMetadata().controller().isHostedBy(node.self().id())) {
      return;
    }
    listRegisteredPeers()
        .thenCompose(this::deleteUnknownPeers)
        .whenComplete(
            (_, failure) -> {
              if (failure != null) {
                node.controlLoop().schedule(RETRY_DELAY_NANOS, this::deleteForgottenPeers);
              }
            });
  }

  void stop() {
    stopped = true;
  }

  private boolean isSoleHost() {
    return cache.getMetadata().controller().getHosts().equals(List.of(node.self().id()));
  }

  private CompletableFuture<List<Address>> listRegisteredPeers() {
    return registry.listMembers(cache.getMetadata().clusterId());
  }

  /** A node registers after its join, so metadata from after the listing has every member in it. */
  private CompletableFuture<Empty> deleteUnknownPeers(List<Address> registered) {
    return node.controller()
        .callLeader(
            ControllerRpcs.FETCH_METADATA,
            cache.createRequest(node.self().id()),
            NodeRpcs.TIMEOUT_NANOS)
        .thenCompose(update -> cache.applyDelta(update.delta()))
        .thenCompose(
            _ -> {
              List<Address> unknown = new ArrayList<>(registered);
              cache
                  .getMetadata()
                  .nodes()
                  .values()
                  .forEach(known -> unknown.removeIf(known.info().address()::equals));
              return registry.deleteMembers(cache.getMetadata().clusterId(), unknown);
            });
  }

  private CompletableFuture<List<Empty>> fetchFromPeers(List<Address> registered) {
    Set<Address> peers = new LinkedHashSet<>(registered);
    ClusterMetadata metadata = cache.getMetadata();
    // The registry keeps the nodes that have left, whose addresses members may have taken since.
    metadata.nodes().values().forEach(known -> peers.remove(known.info().address()));
    metadata.getMembers().stream()
        .filter(member -> !cache.getLostNodes().contains(member.info().id()))
        .forEach(member -> peers.add(member.info().address()));
    peers.remove(node.self().address());
    return Futures.collectAll(peers.stream().map(this::fetchFromPeer).toList());
  }

  private CompletableFuture<Empty> fetchFromPeer(Address peer) {
    return NodeRpcs.describeNodeWithDelta(
            node.rpcClient(),
            node.controlLoop().getRandom(),
            peer,
            cache.createRequest(node.self().id()))
        .thenCompose(
            description ->
                cache.getMetadata().clusterId().equals(description.clusterId())
                    ? adoptMetadata(peer, description)
                    : completedFuture(Empty.INSTANCE));
  }

  private CompletableFuture<Empty> adoptMetadata(Address peer, NodeRpcs.Description description) {
    return cache
        .applyDelta(description.delta())
        .thenApply(
            empty -> {
              if (cache.getMetadata().version() < description.metadataVersion()) {
                throw new RpcException(
                    RpcError.UNAVAILABLE,
                    peer + " cannot send its metadata version " + description.metadataVersion());
              }
              return empty;
            });
  }
}
