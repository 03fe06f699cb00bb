package io.lodestar.server.node;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.lodestar.core.admin.AdminRpcs;
import io.lodestar.core.admin.ClusterMetadata;
import io.lodestar.core.admin.TableMetadata;
import io.lodestar.core.admin.TablePlacement;
import io.lodestar.core.metadata.NodeInfo;
import io.lodestar.core.rpc.RpcError;
import io.lodestar.core.rpc.RpcException;
import io.lodestar.core.runtime.Address;
import io.lodestar.core.runtime.EventLoop;
import io.lodestar.server.context.NodeContext;
import io.lodestar.server.controller.ControllerRpcs;
import io.lodestar.server.controller.MetadataCodec;
import io.lodestar.server.controller.NodeRpcs;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Gets the placement that this node's partial metadata lacks from the complete nodes. Runs on the
 * control loop.
 */
final class CompleteNodeClient {
  private static final long HEDGE_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(300);
  private static final long CALL_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final NodeContext node;

  /**
   * The complete metadata that was fetched last. A status during an outage needs it again and
   * again.
   */
  private @Nullable ClusterMetadata fetchedMetadata;

  private int preferredNodeId = NodeInfo.NO_NODE;

  CompleteNodeClient(NodeContext node) {
    this.node = node;
  }

  void registerRpcs() {
    node.rpcServer()
        .registerImmediate(
            NodeRpcs.GET_PLACEMENT,
            (request, _) -> {
              ClusterMetadata metadata = node.metadata().get();
              TableMetadata table = metadata.tables().get(request.tableId());
              if (table == null || metadata.partial()) {
                throw new RpcException(
                    RpcError.UNAVAILABLE,
                    "node %d lacks the placement of tableId=%d"
                        .formatted(node.self().id(), request.tableId()));
              }
              return TablePlacement.create(metadata, table, request.query());
            });
  }

  /**
   * Answers {@code query}; if no complete node is current, from an older one, or else with this
   * node's own buckets.
   */
  CompletableFuture<TablePlacement> fetchPlacement(
      ClusterMetadata metadata, TableMetadata table, AdminRpcs.PlacementQuery query) {
    TablePlacement local = TablePlacement.create(metadata, table, query);
    if (local.complete()) {
      return completedFuture(local);
    }
    var request = new NodeRpcs.GetPlacement(table.info().id(), query);
    return new Search<>(
            address ->
                node.rpcClient().call(address, NodeRpcs.GET_PLACEMENT, request, CALL_TIMEOUT_NANOS),
            TablePlacement::version,
            table.version())
        .start()
        .thenApply(newest -> newest.orElse(local));
  }

  /**
   * Returns complete metadata from {@code minVersion} on, or else an older one, or else this node's
   * partial metadata.
   */
  CompletableFuture<ClusterMetadata> fetchMetadata(long minVersion) {
    ClusterMetadata local = node.metadata().get();
    ClusterMetadata known = local.partial() ? fetchedMetadata : local;
    if (known != null && known.version() >= minVersion) {
      return completedFuture(known);
    }
    return new Search<>(this::fetchMetadataFrom, ClusterMetadata::version, minVersion)
        .start()
        .thenApply(
            newest -> {
              fetchedMetadata = newest.orElse(known);
              return Objects.requireNonNullElse(fetchedMetadata, local);
            });
  }

  private CompletableFuture<ClusterMetadata> fetchMetadataFrom(Address address) {
    return NodeRpcs.describeNode(node.rpcClient(), address, ControllerRpcs.FetchMetadata.COMPLETE)
        .thenApply(
            description -> {
              byte[] delta = description.delta();
              if (delta == null
                  || !node.metadata().get().clusterId().equals(description.clusterId())) {
                throw new RpcException(
                    RpcError.UNAVAILABLE, address + " has no complete metadata of this cluster");
              }
              return ClusterMetadata.fromDelta(MetadataCodec.decode(delta));
            });
  }

  /**
   * The node that answered last comes first, and the controller's nodes come last, because they are
   * the busiest.
   */
  private List<NodeInfo> listCandidates() {
    ClusterMetadata metadata = node.metadata().get();
    List<NodeInfo> candidates = new ArrayList<>(metadata.listCompleteNodes());
    Collections.rotate(candidates, node.self().id());
    candidates.sort(
        Comparator.<NodeInfo, Boolean>comparing(candidate -> candidate.id() != preferredNodeId)
            .thenComparing(candidate -> metadata.controller().isHostedBy(candidate.id())));
    return candidates;
  }

  /**
   * Calls one complete node after another, without waiting for a slow one, until an answer has
   * {@code minVersion}.
   */
  private final class Search<T> {
    private final Function<Address, CompletableFuture<T>> call;
    private final ToLongFunction<T> getVersion;
    private final long minVersion;
    private final Iterator<NodeInfo> candidates = listCandidates().iterator();
    private final CompletableFuture<Optional<T>> result = new CompletableFuture<>();
    private @Nullable T newest;
    private int activeCallCount;

    Search(
        Function<Address, CompletableFuture<T>> call,
        ToLongFunction<T> getVersion,
        long minVersion) {
      this.call = call;
      this.getVersion = getVersion;
      this.minVersion = minVersion;
    }

    /** Completes with the newest answer. */
    CompletableFuture<Optional<T>> start() {
      callNextNode();
      return result;
    }

    private void callNextNode() {
      if (result.isDone()) {
        return;
      }
      if (!candidates.hasNext()) {
        if (activeCallCount == 0) {
          result.complete(Optional.ofNullable(newest));
        }
        return;
      }
      NodeInfo candidate = candidates.next();
      activeCallCount++;
      EventLoop.Timer hedge = node.controlLoop().schedule(HEDGE_DELAY_NANOS, this::callNextNode);
      call.apply(candidate.address())
          .whenComplete(
              (answer, failure) -> {
                activeCallCount--;
                hedge.cancel();
                if (failure == null) {
                  recordAnswer(candidate, answer);
                }
                callNextNode();
              });
    }

    private void recordAnswer(NodeInfo source, T answer) {
      if (newest == null || getVersion.applyAsLong(answer) > getVersion.applyAsLong(newest)) {
        newest = answer;
      }
      if (getVersion.applyAsLong(answer) >= minVersion && !result.isDone()) {
        preferredNodeId = source.id();
        result.complete(Optional.of(answer));
      }
    }
  }
}
