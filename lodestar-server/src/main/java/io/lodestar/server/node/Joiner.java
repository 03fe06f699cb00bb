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
import io.lodestar.server.concurrent.Futures;
import io.lodestar.server.config.ConfigException;
import io.lodestar.server.config.ServerConfig;
import io.lodestar.server.config.Settings;
import io.lodestar.server.controller.ControllerRpcs;
import io.lodestar.server.controller.LeaderClient;
import io.lodestar.server.controller.MetadataCodec;
import io.lodestar.server.controller.NodeRpcs;
import io.lodestar.server.controller.NodeRpcs.Description;
import io.lodestar.server.history.MemberRegistry;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Obtains the metadata for a node that has none. It joins the cluster that a seed belongs to. The
 * first seed creates a cluster only after every seed has said that it belongs to none, so a seed
 * with a new disk never starts a second cluster next to its old one. Since all seeds may have new
 * disks, it also asks their former peers, which it finds in the {@link MemberRegistry}.
 */
final class Joiner {
  private static final Logger LOG = LoggerFactory.getLogger(Joiner.class);
  private static final long MIN_RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
  private static final long MAX_RETRY_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long JOIN_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);
  private static final long LISTING_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** How long several seeds wait for former peers, which stay off during a restore. */
  private static final long FORMER_PEER_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

  private static final int ATTEMPTS_PER_LOG_LINE = 30;

  private final ServerConfig config;
  private final EventLoop loop;
  private final RpcClient client;
  private final MemberRegistry registry;
  private final NodeInfo candidate;
  private final List<Address> seeds;
  private final NodeStore.@Nullable Identity identity;
  private final CompletableFuture<ClusterMetadata> result = new CompletableFuture<>();
  private final long startNanos;
  private int attemptCount;
  private boolean isSoleSeed;
  private boolean hasRequestedJoin;
  private boolean hasRecordedCreation;
  private boolean hasFoundFormerCluster;
  private @Nullable Long formerPeerDeadlineNanos;

  /** Whether a node that the last attempt asked did not answer. */
  private boolean hasMissingAnswer;

  /** {@code identity} is null, unless only the node's copy of the metadata is missing. */
  Joiner(
      ServerConfig config,
      Network network,
      EventLoop loop,
      MemberRegistry registry,
      NodeStore.@Nullable Identity identity) {
    this.registry = registry;
    this.config = config;
    this.loop = loop;
    this.identity = identity;
    startNanos = loop.getNanoTime();
    // These connections open before the cluster id is known, so they are not used afterwards.
    client = new RpcClient(network, loop);
    candidate = describeCandidate(config);
    seeds = config.get(Settings.SEEDS);
    isSoleSeed = seeds.equals(List.of(candidate.address()));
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
  CompletableFuture<ClusterMetadata> joinCluster() {
    startAttempt();
    return result;
  }

  /**
   * Returns whether the node may have been a member with another disk before it obtained {@code
   * metadata}. The first version cannot change until every founder has stored it, but a seed that
   * has not answered may have a later one.
   */
  boolean mayHaveRejoined(ClusterMetadata metadata) {
    return identity == null && !hasRequestedJoin && (metadata.version() > 1 || hasMissingAnswer);
  }

  /** Returns whether this node, as a sole seed, has created the cluster and recorded that. */
  boolean hasRecordedCreation() {
    return hasRecordedCreation;
  }

  private void startAttempt() {
    (isSoleSeed ? queryFormerPeers() : querySeeds())
        .whenComplete(
            (metadata, failure) -> {
              if (failure == null) {
                result.complete(metadata);
              } else if (RpcException.from(failure).getError().isRetriable()) {
                scheduleRetry(RpcException.from(failure).getMessage());
              } else {
                result.completeExceptionally(failure);
              }
            });
  }

  private CompletableFuture<ClusterMetadata> querySeeds() {
    var calls = describeNodes(seeds);
    return Futures.collectSuccessful(calls)
        .thenCompose(descriptions -> chooseCluster(descriptions, calls));
  }

  private List<CompletableFuture<Description>> describeNodes(List<Address> addresses) {
    return addresses.stream()
        .map(
            address ->
                NodeRpcs.describeNodeWithDelta(
                    client, loop.getRandom(), address, ControllerRpcs.FetchMetadata.COMPLETE))
        .toList();
  }

  private List<CompletableFuture<Description>> describeFormerPeers(
      Map<UUID, List<Address>> clusters) {
    return describeNodes(clusters.values().stream().flatMap(List::stream).distinct().toList());
  }

  private CompletableFuture<ClusterMetadata> queryFormerPeers() {
    return registry
        .findFormerPeers(candidate.address())
        .exceptionally(
            failure -> {
              throw new RpcException(
                  RpcError.UNAVAILABLE,
                  "a sole seed must look for its former cluster in 'blob.location': " + failure);
            })
        .thenCompose(
            clusters -> {
              var calls = describeFormerPeers(clusters);
              return Futures.collectSuccessful(calls)
                  .thenCompose(
                      descriptions -> chooseFormerCluster(clusters.keySet(), descriptions, calls));
            });
  }

  /** Joins a former cluster that still exists; creates one only if all former peers have left. */
  private CompletableFuture<ClusterMetadata> chooseFormerCluster(
      Set<UUID> clusterIds,
      List<Description> descriptions,
      List<CompletableFuture<Description>> calls) {
    List<Description> members = filterMembers(descriptions, clusterIds).toList();
    if (!members.isEmpty()) {
      return chooseCluster(members, calls);
    }
    for (CompletableFuture<Description> call : calls) {
      if (call.isCompletedExceptionally()) {
        throw new RpcException(
            RpcError.UNAVAILABLE,
            "this node has no metadata, and a member of its former cluster does not answer (%s). If that cluster is lost permanently, delete %s"
                .formatted(
                    RpcException.from(call.exceptionNow()).getMessage(),
                    clusterIds.stream()
                        .map(registry::getLocation)
                        .collect(Collectors.joining(" and "))));
      }
    }
    checkListeningEnded();
    if (!clusterIds.isEmpty() && identity == null) {
      LOG.warn(
          "No node of the former clusters {} at this address has its data directory. Their history stays in 'blob.location'; 'lodestar table restore' recovers their tables",
          clusterIds);
    }
    return querySeeds();
  }

  /** Runs on the first of several seeds, once all have said that they belong to no cluster. */
  private CompletableFuture<ClusterMetadata> queryNonSeedMembers(List<Description> founders) {
    checkListeningEnded();
    return registry
        .findNonSeedMembers(listAddresses(founders), LISTING_TIMEOUT_NANOS)
        .thenCompose(
            clusters -> {
              var calls = describeFormerPeers(clusters);
              return Futures.collectSuccessful(calls)
                  .thenCompose(
                      descriptions -> {
                        List<Description> members =
                            filterMembers(descriptions, clusters.keySet()).toList();
                        return joinOrCreateCluster(members, calls, founders);
                      });
            });
  }

  private CompletableFuture<ClusterMetadata> joinOrCreateCluster(
      List<Description> members,
      List<CompletableFuture<Description>> calls,
      List<Description> founders) {
    List<Description> seedUsers =
        members.stream().filter(peer -> usesSeeds(peer, founders)).toList();
    if (!seedUsers.isEmpty()) {
      hasFoundFormerCluster = true;
      return chooseCluster(seedUsers, calls);
    }
    if (hasFoundFormerCluster) {
      throw new RpcException(
          RpcError.UNAVAILABLE, "the former cluster of the seeds " + seeds + " no longer answers");
    }
    if (calls.stream().anyMatch(CompletableFuture::isCompletedExceptionally)) {
      if (formerPeerDeadlineNanos == null) {
        formerPeerDeadlineNanos = loop.getNanoTime() + FORMER_PEER_TIMEOUT_NANOS;
      }
      String problem = "a former peer of the seeds " + seeds + " does not answer";
      if (loop.getNanoTime() - formerPeerDeadlineNanos < 0) {
        throw new RpcException(RpcError.UNAVAILABLE, problem);
      }
      LOG.warn("Assuming that the former cluster is lost, although {}", problem);
    }
    ClusterMetadata created = createCluster(founders);
    // Several seeds can create a cluster during a blob outage, so they do not wait for this.
    var _ = registry.recordCreation(created.clusterId());
    return completedFuture(created);
  }

  /** One address in common proves nothing: a new cluster may reuse that of a former node. */
  private boolean usesSeeds(Description peer, List<Description> founders) {
    byte[] delta = peer.delta();
    if (peer.seeds().containsAll(seeds)) {
      return true;
    }
    return delta != null
        && listAddresses(founders).stream()
                .map(decodeMetadata(delta)::findMember)
                .filter(Objects::nonNull)
                .count()
            > founders.size() / 2;
  }

  /** The setting 'seeds' may spell these addresses differently. */
  private static List<Address> listAddresses(List<Description> founders) {
    return founders.stream().map(founder -> founder.node().address()).toList();
  }

  private void checkListeningEnded() {
    if (loop.getNanoTime() - startNanos < SeedAnnouncer.LISTENING_NANOS) {
      throw new RpcException(RpcError.UNAVAILABLE, "the first seed listens for its former peers");
    }
  }

  private static Stream<Description> filterMembers(List<Description> peers, Set<UUID> clusterIds) {
    return peers.stream()
        .filter(peer -> peer.clusterId() != null && clusterIds.contains(peer.clusterId()));
  }

  private static ClusterMetadata decodeMetadata(byte[] delta) {
    return ClusterMetadata.fromDelta(MetadataCodec.decode(delta));
  }

  private void scheduleRetry(String cause) {
    if (++attemptCount % ATTEMPTS_PER_LOG_LINE == 0) {
      LOG.warn("Still waiting to join a cluster: {}", cause);
    }
    loop.schedule(
        Math.min(MAX_RETRY_NANOS, MIN_RETRY_NANOS * (1 + attemptCount / 10)), this::startAttempt);
  }

  private CompletableFuture<ClusterMetadata> chooseCluster(
      List<Description> descriptions, List<CompletableFuture<Description>> calls) {
    hasMissingAnswer = calls.stream().anyMatch(CompletableFuture::isCompletedExceptionally);
    Set<UUID> clusterIds =
        Stream.concat(
                descriptions.stream().map(Description::clusterId),
                Stream.ofNullable(identity).map(NodeStore.Identity::clusterId))
            .filter(Objects::nonNull)
            .collect(Collectors.toCollection(TreeSet::new));
    if (clusterIds.size() > 1) {
      throw new ConfigException(
          "the nodes in setting 'seeds' and this node belong to different clusters: " + clusterIds);
    }
    Optional<ClusterMetadata> newest =
        descriptions.stream()
            .map(Description::delta)
            .filter(Objects::nonNull)
            .map(Joiner::decodeMetadata)
            .max(Comparator.comparingLong(ClusterMetadata::version));
    if (newest.isPresent()) {
      return joinExistingCluster(newest.get());
    }
    for (CompletableFuture<Description> call : calls) {
      if (call.isCompletedExceptionally()) {
        throw new RpcException(RpcError.UNAVAILABLE, call.exceptionNow().toString());
      }
    }
    if (!isSoleSeed
        && seeds.size() == 1
        && listAddresses(descriptions).equals(List.of(candidate.address()))) {
      // The setting 'seeds' spells this node's address differently.
      isSoleSeed = true;
      return queryFormerPeers();
    }
    if (!clusterIds.isEmpty()
        || !descriptions.getFirst().node().address().equals(candidate.address())) {
      throw new RpcException(
          RpcError.UNAVAILABLE, "none of the seeds " + seeds + " has the cluster's metadata yet");
    }
    if (seeds.size() > 1) {
      return queryNonSeedMembers(descriptions);
    }
    ClusterMetadata created = createCluster(descriptions);
    CompletableFuture<?> recorded = registry.recordCreation(created.clusterId());
    return recorded.handle(
        (_, failure) -> {
          if (failure != null) {
            throw new RpcException(
                RpcError.UNAVAILABLE,
                "a sole seed must record its new cluster in 'blob.location': " + failure);
          }
          hasRecordedCreation = true;
          return created;
        });
  }

  private CompletableFuture<ClusterMetadata> joinExistingCluster(ClusterMetadata metadata) {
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
            ControllerRpcs.JOIN, new ControllerRpcs.Join(candidate, state), JOIN_TIMEOUT_NANOS)
        .thenApply(update -> decodeMetadata(requireNonNull(update.delta())))
        .thenCompose(this::joinExistingCluster);
  }

  private ClusterMetadata createCluster(List<Description> descriptions) {
    List<NodeInfo> founders = new ArrayList<>();
    for (Description description : descriptions) {
      NodeInfo node = description.node();
      if (!description.seeds().equals(seeds)) {
        throw new ConfigException(
            "setting 'seeds' is "
                + seeds
                + " here, but "
                + description.seeds()
                + " at "
                + node.address());
      }
      int nodeId = node.id() != NodeInfo.NO_NODE ? node.id() : founders.size() + 1;
      if (founders.stream()
          .anyMatch(other -> other.id() == nodeId || other.address().equals(node.address()))) {
        throw new ConfigException(
            "two seeds have node.id=" + nodeId + " or address=" + node.address());
      }
      founders.add(new NodeInfo(nodeId, node.address(), node.rack(), node.shardCount()));
    }
    var clusterId = new UUID(loop.getRandom().nextLong(), loop.getRandom().nextLong());
    LOG.info("Creating cluster {} with the seeds {}", clusterId, seeds);
    return ClusterMetadata.createInitial(clusterId, founders);
  }
}
