package io.lodestar.server.node;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.lodestar.core.admin.ClusterMetadata;
import io.lodestar.core.admin.NodeState;
import io.lodestar.core.metadata.NodeInfo;
import io.lodestar.core.rpc.RpcClient;
import io.lodestar.core.rpc.RpcError;
import io.lodestar.core.rpc.RpcException;
import io.lodestar.core.rpc.RpcServer;
import io.lodestar.core.runtime.Address;
import io.lodestar.core.runtime.EventLoop;
import io.lodestar.core.runtime.Network;
import io.lodestar.core.version.Release;
import io.lodestar.server.concurrent.Futures;
import io.lodestar.server.config.ConfigException;
import io.lodestar.server.config.ServerConfig;
import io.lodestar.server.config.Settings;
import io.lodestar.server.controller.ControllerRpcs;
import io.lodestar.server.controller.LeaderClient;
import io.lodestar.server.controller.MetadataCodec;
import io.lodestar.server.controller.NodeRpcs;
import io.lodestar.server.controller.NodeRpcs.Description;
import io.lodestar.server.history.store.MemberRegistry;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Obtains the metadata for a node that has none. It joins only the expected cluster, and waits for
 * it without a timeout. Only the {@link ClusterInitializer} creates a cluster.
 */
final class Joiner {
  private static final Logger LOG = LoggerFactory.getLogger(Joiner.class);
  private static final long MIN_RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
  private static final long MAX_RETRY_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long JOIN_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);
  private static final int ATTEMPTS_PER_LOG_LINE = 30;
  private static final int REGISTERED_MEMBERS_PER_ATTEMPT = 8;

  /**
   * @param metadata names this node as a member
   * @param mayHaveRejoined whether the node may have been a member with another disk
   */
  record Membership(ClusterMetadata metadata, boolean mayHaveRejoined) {}

  private final ServerConfig config;
  private final EventLoop loop;
  private final RpcClient client;
  private final MemberRegistry registry;
  private final NodeInfo candidate;
  private final Release release;
  private final List<Address> seeds;
  private final NodeStore.@Nullable Identity identity;
  private final Consumer<String> waitReasonConsumer;
  private final CompletableFuture<Membership> result = new CompletableFuture<>();

  private @Nullable UUID expectedClusterId;
  private int attemptCount;
  private boolean hasRequestedJoin;

  /** Contacts besides the seeds, which may all have empty disks. */
  private List<Address> registeredMembers = List.of();

  private CompletableFuture<?> registryListing = completedFuture(List.of());

  /** {@code identity} is null, unless only the node's copy of the metadata is missing. */
  Joiner(
      ServerConfig config,
      Network network,
      EventLoop loop,
      MemberRegistry registry,
      NodeStore.@Nullable Identity identity,
      Consumer<String> waitReasonConsumer) {
    this.registry = registry;
    this.config = config;
    this.loop = loop;
    this.identity = identity;
    this.waitReasonConsumer = waitReasonConsumer;
    // These connections open before the transport has the cluster id, so they end with the join.
    client = new RpcClient(network, loop);
    candidate = describeCandidate(config);
    release = network.getNegotiator().getRelease();
    seeds = config.get(Settings.SEEDS);
    expectedClusterId =
        identity != null ? identity.clusterId() : config.get(Settings.CLUSTER_ID).orElse(null);
    result.whenComplete((_, _) -> client.close());
  }

  /** Returns the node as its settings describe it. */
  static NodeInfo describeCandidate(ServerConfig config) {
    return new NodeInfo(
        config.get(Settings.NODE_ID),
        config.get(Settings.ADDRESS),
        config.get(Settings.RACK),
        config.get(Settings.SHARD_COUNT));
  }

  /** Retries until it has metadata that names this node, or the settings prove to be wrong. */
  CompletableFuture<Membership> joinCluster() {
    startAttempt();
    return result;
  }

  /** Lets a seed join the cluster that the first seed has just created. */
  void expectCluster(UUID clusterId) {
    // An earlier invitation does not bind the node, since that initialization may have failed.
    boolean isBound =
        identity != null || result.isDone() || config.get(Settings.CLUSTER_ID).isPresent();
    if (isBound && !clusterId.equals(expectedClusterId)) {
      throw new RpcException(
          RpcError.FAILED_PRECONDITION,
          "seed %s waits for cluster %s".formatted(candidate.address(), expectedClusterId));
    }
    expectedClusterId = clusterId;
  }

  /** Ends the join with the first metadata of a cluster that this node creates. */
  void adoptNewCluster(ClusterMetadata metadata) {
    expectCluster(metadata.clusterId());
    result.complete(new Membership(metadata, /* mayHaveRejoined= */ false));
  }

  private void startAttempt() {
    if (result.isDone()) {
      return;
    }
    List<Address> sample = new ArrayList<>(registeredMembers);
    Collections.shuffle(sample, loop.getRandom());
    var calls =
        Stream.concat(seeds.stream(), sample.stream().limit(REGISTERED_MEMBERS_PER_ATTEMPT))
            .distinct()
            .map(
                address ->
                    NodeRpcs.describeNodeWithDelta(
                        client, loop.getRandom(), address, ControllerRpcs.FetchMetadata.COMPLETE))
            .toList();
    Futures.collectSuccessful(calls)
        .thenCompose(descriptions -> joinExpectedCluster(descriptions, calls))
        .whenComplete(
            (membership, failure) -> {
              if (failure == null) {
                result.complete(membership);
              } else if (RpcException.from(failure).getError().isRetriable()) {
                scheduleRetry(RpcException.from(failure).getMessage());
              } else {
                result.completeExceptionally(failure);
              }
            });
  }

  private void scheduleRetry(String reason) {
    if (result.isDone()) {
      return;
    }
    waitReasonConsumer.accept(reason);
    if (attemptCount++ == 0) {
      LOG.info("Waiting to join a cluster: {}", reason);
    } else if (attemptCount % ATTEMPTS_PER_LOG_LINE == 0) {
      LOG.warn("Still waiting to join a cluster: {}", reason);
    }
    loop.schedule(
        Math.min(MAX_RETRY_NANOS, MIN_RETRY_NANOS * (1 + attemptCount / 10)), this::startAttempt);
  }

  /** {@code calls} begins with those to the seeds. */
  private CompletableFuture<Membership> joinExpectedCluster(
      List<Description> descriptions, List<CompletableFuture<Description>> calls) {
    UUID clusterId = expectedClusterId;
    if (clusterId == null) {
      throw new RpcException(RpcError.UNAVAILABLE, describeMissingSetting(descriptions));
    }
    Optional<ClusterMetadata> newest =
        descriptions.stream()
            .filter(description -> clusterId.equals(description.clusterId()))
            .map(Description::delta)
            .filter(Objects::nonNull)
            .map(Joiner::decodeMetadata)
            .max(Comparator.comparingLong(ClusterMetadata::version));
    if (newest.isEmpty()) {
      checkSeedClusters(clusterId, calls.subList(0, seeds.size()));
      listRegisteredMembers(clusterId);
      throw new RpcException(RpcError.UNAVAILABLE, describeMissingCluster(clusterId, calls));
    }
    // The first version cannot change until every founder has stored it, but a node that has not
    // answered may have a later one.
    boolean isFirstVersion = newest.get().version() == 1 && descriptions.size() == calls.size();
    return becomeMember(newest.get())
        .thenApply(
            metadata ->
                new Membership(metadata, identity == null && !hasRequestedJoin && !isFirstVersion));
  }

  private static String describeMissingSetting(List<Description> descriptions) {
    String cause = "the data directory is empty, and 'cluster.id' is not set. ";
    return descriptions.stream()
        .filter(seed -> seed.clusterId() != null)
        .findFirst()
        .map(
            seed ->
                cause
                    + "To join the cluster of seed %s, restart this node with cluster.id=%s"
                        .formatted(seed.node().address(), seed.clusterId()))
        .orElse(
            cause
                + "Set it to join an existing cluster, or run 'lodestar cluster init' to create a new one");
  }

  private String describeMissingCluster(
      UUID clusterId, List<CompletableFuture<Description>> calls) {
    String firstFailure =
        calls.stream()
            .filter(CompletableFuture::isCompletedExceptionally)
            .findFirst()
            .map(call -> " (" + RpcException.from(call.exceptionNow()).getMessage() + ")")
            .orElse("");
    return ("neither the seeds %s nor the members in %s have sent the metadata of cluster %s%s."
            + " Start a member, and add it to 'seeds'. If all members are lost, remove"
            + " 'cluster.id' and run 'lodestar cluster init'")
        .formatted(seeds, registry.getLocation(clusterId), clusterId, firstFailure);
  }

  private void checkSeedClusters(UUID clusterId, List<CompletableFuture<Description>> seedCalls) {
    List<UUID> otherIds =
        seedCalls.stream()
            .filter(call -> !call.isCompletedExceptionally())
            .map(call -> call.resultNow().clusterId())
            .filter(seedClusterId -> seedClusterId != null && !seedClusterId.equals(clusterId))
            .toList();
    if (otherIds.size() > seeds.size() / 2) {
      throw new ConfigException(
          "this node's cluster.id is %s, but most nodes in setting 'seeds' belong to other clusters: %s"
              .formatted(clusterId, otherIds.stream().distinct().toList()));
    }
  }

  /** Runs beside the attempts, so that a blob outage does not delay them. */
  private void listRegisteredMembers(UUID clusterId) {
    if (registryListing.isDone()) {
      registryListing =
          registry.listMembers(clusterId).thenAccept(members -> registeredMembers = members);
    }
  }

  private CompletableFuture<ClusterMetadata> becomeMember(ClusterMetadata metadata) {
    int requestedId = identity != null ? identity.nodeId() : candidate.id();
    if (metadata.hasNodeLeft(requestedId)) {
      throw new NodeRemovedException(requestedId);
    }
    NodeInfo member = metadata.findMember(candidate.address());
    if (member != null) {
      if (requestedId != NodeInfo.NO_NODE && requestedId != member.id()) {
        throw new ConfigException(
            "node.id="
                + requestedId
                + ", but address "
                + member.address()
                + " belongs to node "
                + member.id());
      }
      return completedFuture(metadata);
    }
    if (identity != null) {
      throw new RpcException(
          RpcError.UNAVAILABLE, "the seeds do not know node " + requestedId + " yet");
    }
    hasRequestedJoin = true;
    NodeState state = config.get(Settings.WORKER) ? NodeState.WORKER : NodeState.ACTIVE;
    return new LeaderClient(NodeInfo.NO_NODE, loop, new RpcServer(loop), client, () -> metadata)
        .callLeader(
            ControllerRpcs.JOIN,
            new ControllerRpcs.Join(candidate, state, release),
            JOIN_TIMEOUT_NANOS)
        .thenApply(update -> decodeMetadata(requireNonNull(update.delta())))
        .thenCompose(this::becomeMember);
  }

  private static ClusterMetadata decodeMetadata(byte[] delta) {
    return ClusterMetadata.fromDelta(MetadataCodec.decode(delta));
  }
}
