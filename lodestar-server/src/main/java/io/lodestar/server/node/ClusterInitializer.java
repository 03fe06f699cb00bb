package io.lodestar.server.node;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.lodestar.core.admin.ClusterMetadata;
import io.lodestar.core.metadata.NodeInfo;
import io.lodestar.core.rpc.Empty;
import io.lodestar.core.rpc.RpcClient;
import io.lodestar.core.rpc.RpcError;
import io.lodestar.core.rpc.RpcException;
import io.lodestar.core.rpc.RpcMethod;
import io.lodestar.core.rpc.RpcServer;
import io.lodestar.core.runtime.Address;
import io.lodestar.core.runtime.EventLoop;
import io.lodestar.core.runtime.Network;
import io.lodestar.core.security.Permission;
import io.lodestar.core.version.Release;
import io.lodestar.server.concurrent.Futures;
import io.lodestar.server.controller.ControllerRpcs;
import io.lodestar.server.controller.NodeRpcs;
import io.lodestar.server.controller.NodeRpcs.Description;
import io.lodestar.server.history.store.MemberRegistry;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Serves {@code lodestar cluster init}, the only way to create a cluster. Each node forwards the
 * request to the first seed, which runs one at a time. The cluster exists once that seed has stored
 * its identity, and a repeated request invites the seeds that have not joined it yet.
 */
public final class ClusterInitializer {
  /** The request has the id that the caller drew, and the response that of the cluster. */
  public record ClusterId(UUID value) {}

  /** Idempotent for one id. Served from the moment a node listens. */
  public static final RpcMethod<ClusterId, ClusterId> INITIALIZE =
      RpcMethod.of("cluster.init", ClusterId.class, ClusterId.class, Permission.ADMIN);

  private static final RpcMethod<ClusterId, Empty> INVITE =
      RpcMethod.of("node.invite", ClusterId.class, Empty.class, Permission.NODE);

  private static final Logger LOG = LoggerFactory.getLogger(ClusterInitializer.class);
  private static final long CALL_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(20);

  /** The local node. Its futures complete once it has stored its identity. */
  interface Founder {
    Description describeSelf();

    CompletableFuture<Empty> createCluster(ClusterMetadata metadata);

    CompletableFuture<Empty> joinCluster(UUID clusterId);
  }

  private final Network network;
  private final EventLoop loop;
  private final MemberRegistry registry;
  private final Founder founder;
  private boolean isInitializing;

  ClusterInitializer(Network network, EventLoop loop, MemberRegistry registry, Founder founder) {
    this.network = network;
    this.loop = loop;
    this.registry = registry;
    this.founder = founder;
  }

  void registerRpcs(RpcServer server) {
    server.register(INITIALIZE, (request, _) -> initializeCluster(request));
    server.register(INVITE, (request, _) -> founder.joinCluster(request.value()));
  }

  private CompletableFuture<ClusterId> initializeCluster(ClusterId request) {
    checkArgument(request.value() != null, "the request has no cluster id");
    Description self = founder.describeSelf();
    if (self.metadataVersion() > 1) {
      // No unfinished initialization remains, so the refusal needs no answer from the seeds.
      checkSeed(self, request.value());
      return completedFuture(request);
    }
    if (isInitializing) {
      throw new RpcException(RpcError.UNAVAILABLE, "another initialization is in progress");
    }
    isInitializing = true;
    // These connections open before the transport has the cluster id, so they end with the request.
    var client = new RpcClient(network, loop);
    return Futures.collectAll(
            self.seeds().stream().map(seed -> describeSeed(client, seed)).toList())
        .thenCompose(seeds -> initializeSeeds(client, request, seeds))
        .whenComplete(
            (_, _) -> {
              isInitializing = false;
              client.close();
            });
  }

  private static CompletableFuture<Description> describeSeed(RpcClient client, Address seed) {
    return NodeRpcs.describeNode(client, seed, ControllerRpcs.FetchMetadata.NOTHING)
        .exceptionally(
            failure -> {
              RpcException cause = RpcException.from(failure);
              throw new RpcException(
                  cause.getError().isRetriable() ? RpcError.UNAVAILABLE : cause.getError(),
                  "a new cluster needs all seeds, but the call to %s failed: %s"
                      .formatted(seed, cause.getMessage()));
            });
  }

  private CompletableFuture<ClusterId> initializeSeeds(
      RpcClient client, ClusterId request, List<Description> seeds) {
    Description self = founder.describeSelf();
    Description first = seeds.getFirst();
    UUID unfinishedId =
        first.metadataVersion() == 1 && seeds.stream().anyMatch(seed -> seed.clusterId() == null)
            ? first.clusterId()
            : null;
    var clusterId = unfinishedId != null ? new ClusterId(unfinishedId) : request;
    checkSeed(self, clusterId.value());
    for (Description seed : seeds) {
      checkSeed(seed, clusterId.value());
      if (!seed.seeds().equals(self.seeds())) {
        throw new RpcException(
            RpcError.FAILED_PRECONDITION,
            "setting 'seeds' is %s at %s, but %s at %s"
                .formatted(
                    self.seeds(), self.node().address(), seed.seeds(), seed.node().address()));
      }
    }
    // The setting 'seeds' may spell this node's address differently.
    if (!first.node().address().equals(self.node().address())) {
      return client.call(self.seeds().getFirst(), INITIALIZE, request, CALL_TIMEOUT_NANOS);
    }
    CompletableFuture<Empty> creation =
        self.clusterId() != null
            ? completedFuture(Empty.INSTANCE)
            : createCluster(clusterId.value(), seeds);
    return creation
        .thenCompose(
            _ ->
                Futures.collectAll(
                    self.seeds().stream()
                        .map(seed -> client.call(seed, INVITE, clusterId, CALL_TIMEOUT_NANOS))
                        .toList()))
        .thenApply(_ -> clusterId);
  }

  /** Refuses a node that has data of another cluster than {@code clusterId}, or waits for one. */
  private static void checkSeed(Description seed, UUID clusterId) {
    Address address = seed.node().address();
    if (seed.clusterId() != null && !seed.clusterId().equals(clusterId)) {
      throw new RpcException(
          RpcError.ALREADY_EXISTS,
          "%s already belongs to a cluster. Nodes with empty data directories join it with cluster.id=%s"
              .formatted(address, seed.clusterId()));
    }
    if (seed.configuredClusterId() != null && !seed.configuredClusterId().equals(clusterId)) {
      throw new RpcException(
          RpcError.FAILED_PRECONDITION,
          "%s has cluster.id=%s, and waits for that cluster. To create a new one, restart all seeds without that setting"
              .formatted(address, seed.configuredClusterId()));
    }
  }

  private CompletableFuture<Empty> createCluster(UUID clusterId, List<Description> seeds) {
    ClusterMetadata metadata = ClusterMetadata.createInitial(clusterId, listFounders(seeds));
    // A sole controller recognizes its store by this record after a reboot. Several seeds do not
    // depend on it, and can create a cluster during a blob outage.
    CompletableFuture<Empty> recorded =
        registry
            .recordCreation(clusterId)
            .exceptionally(
                failure -> {
                  throw new RpcException(
                      RpcError.UNAVAILABLE,
                      "a sole seed must record its new cluster in 'blob.location': " + failure);
                });
    return (seeds.size() == 1 ? recorded : completedFuture(Empty.INSTANCE))
        .thenCompose(
            _ -> {
              LOG.info(
                  "Creating cluster {} with the seeds {}", clusterId, seeds.getFirst().seeds());
              return founder.createCluster(metadata);
            });
  }

  private static Map<NodeInfo, Release> listFounders(List<Description> seeds) {
    Map<NodeInfo, Release> founders = new LinkedHashMap<>();
    for (Description seed : seeds) {
      NodeInfo node = seed.node();
      int nodeId = node.id() != NodeInfo.NO_NODE ? node.id() : founders.size() + 1;
      if (founders.keySet().stream()
          .anyMatch(other -> other.id() == nodeId || other.address().equals(node.address()))) {
        throw new RpcException(
            RpcError.FAILED_PRECONDITION,
            "two seeds have node.id=" + nodeId + " or address=" + node.address());
      }
      founders.put(
          new NodeInfo(nodeId, node.address(), node.rack(), node.shardCount()), seed.release());
    }
    return founders;
  }
}
