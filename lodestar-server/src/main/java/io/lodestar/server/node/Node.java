package io.lodestar.server.node;

import static io.lodestar.core.runtime.FutureFailures.unwrapFailure;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.lodestar.core.admin.ClusterMetadata;
import io.lodestar.core.admin.NodeState;
import io.lodestar.core.memory.MemoryBudget;
import io.lodestar.core.metadata.NodeInfo;
import io.lodestar.core.rpc.Empty;
import io.lodestar.core.rpc.RpcClient;
import io.lodestar.core.rpc.RpcError;
import io.lodestar.core.rpc.RpcException;
import io.lodestar.core.rpc.RpcServer;
import io.lodestar.core.runtime.Address;
import io.lodestar.core.runtime.Environment;
import io.lodestar.core.runtime.EventLoop;
import io.lodestar.server.audit.ContinuousAuditor;
import io.lodestar.server.clock.ClockSynchronizer;
import io.lodestar.server.clock.ClusterClock;
import io.lodestar.server.concurrent.Futures;
import io.lodestar.server.config.ConfigException;
import io.lodestar.server.config.ServerConfig;
import io.lodestar.server.config.Settings;
import io.lodestar.server.context.NodeContext;
import io.lodestar.server.controller.Controller;
import io.lodestar.server.controller.ControllerRpcs;
import io.lodestar.server.controller.LeaderClient;
import io.lodestar.server.controller.NodeRpcs;
import io.lodestar.server.frontend.NetworkThread;
import io.lodestar.server.history.HistoryService;
import io.lodestar.server.history.store.MemberRegistry;
import io.lodestar.server.http.HttpEndpoint;
import io.lodestar.server.quota.NodeQuotas;
import io.lodestar.server.shard.Shard;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One server node. It reads or obtains its identity, opens its replicas from its own copy of the
 * metadata, and serves them whether or not it reaches the controller. Its public methods may be
 * called on any thread.
 */
public final class Node {
  /** The first subdirectory that a node creates in its data directory. */
  static final String CONTROLLER_DIRECTORY = "controller";

  private static final Logger LOG = LoggerFactory.getLogger(Node.class);
  private static final String STARTING_REASON = "the node is starting";

  /** A failed start with less free space than this is reported as a full disk. */
  private static final long MIN_FREE_BYTES = 1 << 20;

  private record StoredState(
      NodeStore.@Nullable Identity identity,
      @Nullable ClusterMetadata metadata,
      List<Integer> lostNodes) {}

  private final ServerConfig config;
  private final NodeResources resources;
  private final NodeListener listener;
  private final EventLoop loop;
  private final Executor storeExecutor;
  private final MemoryBudget memory;
  private final NodeStore store;
  private final VersionGuard versionGuard;
  private final MemberRegistry registry;
  private final RpcServer rpcServer;
  private final RpcClient rpcClient;
  private final NodeAcceptor acceptor;
  private final CompletableFuture<Empty> identityStored = new CompletableFuture<>();
  private NodeInfo self;
  private @Nullable UUID clusterId;
  private @Nullable Closeable socket;
  private @Nullable Joiner joiner;
  private @Nullable MetadataCache cache;
  private volatile @Nullable Member member;
  private @Nullable CompletableFuture<?> stopping;
  private boolean ready;

  public Node(ServerConfig config, NodeResources resources, NodeListener listener) {
    this.config = config;
    this.resources = resources;
    this.listener = listener;
    memory = new MemoryBudget(config.get(Settings.MEMORY_BUDGET));
    Environment environment = resources.environment();
    loop = environment.newEventLoop("control");
    storeExecutor = environment.newBlockingExecutor("metadata", 1);
    store = new NodeStore(resources.diskScheduler().getDisk(), config.get(Settings.DATA_DIRECTORY));
    versionGuard =
        new VersionGuard(
            environment.getNetwork().getNegotiator(),
            store,
            storeExecutor,
            loop,
            listener::onFailure);
    registry =
        new MemberRegistry(resources.blobs(), environment.newBlockingExecutor("registry", 1), loop);
    rpcServer = new RpcServer(loop);
    rpcClient = new RpcClient(environment.getNetwork(), loop);
    acceptor = new NodeAcceptor(loop, rpcServer);
    self = Joiner.describeCandidate(config);
    rpcServer.setStartingReason(STARTING_REASON);
    rpcServer.registerImmediate(NodeRpcs.DESCRIBE, (request, _) -> describeSelf(request));
    new ClusterInitializer(environment.getNetwork(), loop, registry, new LocalFounder())
        .registerRpcs(rpcServer);
  }

  /** Starts the node, and returns at once. The listener learns of its progress. */
  public void start() {
    loop.execute(
        () ->
            Futures.callBlocking(storeExecutor, loop, this::readStoredState)
                .thenCompose(
                    stored ->
                        listenAndJoin(stored)
                            .thenCompose(metadata -> openMember(metadata, stored.lostNodes())))
                .thenAccept(this::startMember)
                .whenCompleteAsync(
                    (_, failure) -> {
                      if (failure != null) {
                        reportStartFailure(unwrapFailure(failure));
                      }
                    },
                    loop));
  }

  /**
   * Hands over leadership, then flushes and closes the storage. The caller closes the environment.
   */
  public CompletableFuture<?> stop() {
    return completedFuture(Empty.INSTANCE).thenComposeAsync(_ -> stopOnce(), loop);
  }

  /** Returns the node's services, once it has started. */
  public Optional<NodeContext> findContext() {
    return Optional.ofNullable(member).map(Member::getContext);
  }

  /** Returns the shards, each of which may be used only on its loop; none before the start. */
  public List<Shard> getShards() {
    return Optional.ofNullable(member).map(Member::getShards).orElse(List.of());
  }

  /** Returns the cost of the writes and lookups that have been received and not answered. */
  public long getRequestBytes() {
    Member started = member;
    return started == null
        ? 0
        : started.getShards().stream().mapToLong(Shard::getRequestBytes).sum()
            + started.getNetworkThreads().stream().mapToLong(NetworkThread::getRequestBytes).sum();
  }

  /** Returns the continuous audit of each shard; none before the start. */
  public List<ContinuousAuditor> getAuditors() {
    return Optional.ofNullable(member)
        .map(started -> started.getServices().getAuditors())
        .orElse(List.of());
  }

  /** Returns the node's part of the controller, which may be used only on the control loop. */
  public Optional<Controller> findController() {
    return Optional.ofNullable(member).map(Member::getController);
  }

  public Optional<HistoryService> findHistory() {
    return Optional.ofNullable(member).map(started -> started.getServices().getHistory());
  }

  MemoryBudget getMemory() {
    return memory;
  }

  /** Adds the HTTP handlers of a node that has started. */
  void addHttpHandlers(HttpEndpoint http) {
    Member started = requireNonNull(member);
    HttpServices.addHandlers(http, started.getContext(), started.getServices());
  }

  /** The operating system's message for a full disk names neither the volume nor a remedy. */
  private void reportStartFailure(Throwable cause) {
    if (!(cause instanceof IOException)) {
      listener.onFailure(cause);
      return;
    }
    Futures.callBlocking(storeExecutor, loop, store::getFreeBytes)
        .whenComplete(
            (freeBytes, failure) ->
                listener.onFailure(
                    failure == null && freeBytes < MIN_FREE_BYTES
                        ? createFullDiskException(cause, freeBytes)
                        : cause));
  }

  private IOException createFullDiskException(Throwable cause, long freeBytes) {
    return new IOException(
        ("cannot start in data-dir %s, whose volume has %d bytes free: %s. Enlarge the volume, or"
                + " delete files outside the data directory, and start the node again")
            .formatted(config.get(Settings.DATA_DIRECTORY), freeBytes, cause.getMessage()),
        cause);
  }

  private StoredState readStoredState() throws IOException {
    store.readClusterVersion().ifPresent(versionGuard::requireVersion);
    NodeStore.Identity identity = store.readIdentity();
    return identity == null
        ? new StoredState(null, null, List.of())
        : new StoredState(identity, store.readMetadata(), store.readLostNodes());
  }

  private CompletableFuture<ClusterMetadata> listenAndJoin(StoredState stored) {
    NodeStore.Identity identity = stored.identity();
    if (identity != null) {
      adoptIdentity(identity);
    }
    Address address = config.get(Settings.LISTEN_ADDRESS);
    try {
      socket = resources.environment().getNetwork().listen(address, acceptor);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot listen on " + address + ": " + e.getMessage(), e);
    }
    LOG.info("Listening on {} with the settings {}", address, config);
    listener.onPhaseReached(StartupPhase.LISTENING);
    if (stored.metadata() != null) {
      return completedFuture(stored.metadata());
    }
    joiner =
        new Joiner(
            config,
            resources.environment().getNetwork(),
            loop,
            registry,
            identity,
            reason -> rpcServer.setStartingReason("the node has not joined a cluster: " + reason));
    return joiner.joinCluster().thenCompose(this::storeMembership);
  }

  private CompletableFuture<ClusterMetadata> storeMembership(Joiner.Membership membership) {
    rpcServer.setStartingReason(STARTING_REASON);
    ClusterMetadata metadata = membership.metadata();
    versionGuard.checkMetadata(metadata);
    // A node that returns with a new disk keeps its shard count, by which its peers address it.
    NodeInfo joined = requireNonNull(metadata.findMember(self.address()));
    var identity =
        new NodeStore.Identity(
            metadata.clusterId(), joined.id(), joined.address(), joined.shardCount());
    return Futures.callBlocking(
            storeExecutor,
            loop,
            () -> {
              if (membership.mayHaveRejoined()) {
                store.recordDataLoss();
              }
              store.writeMetadata(metadata);
              store.writeIdentity(identity);
              return metadata;
            })
        .thenApply(
            stored -> {
              adoptIdentity(identity);
              return stored;
            });
  }

  private void adoptIdentity(NodeStore.Identity identity) {
    UUID configuredId = config.get(Settings.CLUSTER_ID).orElse(null);
    if (configuredId == null) {
      LOG.info(
          "Add cluster.id={} to the settings, so that this node rejoins after the loss of its disk",
          identity.clusterId());
    } else if (!configuredId.equals(identity.clusterId())) {
      throw new ConfigException(
          "cluster.id=%s, but %s belongs to cluster %s"
              .formatted(configuredId, config.get(Settings.DATA_DIRECTORY), identity.clusterId()));
    }
    if (!identity.address().equals(self.address())
        || (self.id() != NodeInfo.NO_NODE && self.id() != identity.nodeId())) {
      throw new ConfigException(
          "%s belongs to node %d at %s, which the settings 'address' and 'node.id' contradict"
              .formatted(
                  config.get(Settings.DATA_DIRECTORY), identity.nodeId(), identity.address()));
    }
    if (config.isExplicit(Settings.SHARD_COUNT) && self.shardCount() != identity.shardCount()) {
      throw new ConfigException(
          "shards=%d, but node %d joined with %d shards"
              .formatted(self.shardCount(), identity.nodeId(), identity.shardCount()));
    }
    self = new NodeInfo(identity.nodeId(), self.address(), self.rack(), identity.shardCount());
    clusterId = identity.clusterId();
    listener.onClusterJoined(identity.clusterId());
    // Asynchronously, so that the callers find the metadata too.
    loop.execute(() -> identityStored.complete(Empty.INSTANCE));
  }

  private CompletableFuture<Member> openMember(ClusterMetadata metadata, List<Integer> lostNodes) {
    if (metadata.hasNodeLeft(self.id()) || lostNodes.contains(self.id())) {
      throw new NodeRemovedException(self.id());
    }
    versionGuard.adoptMetadata(metadata);
    if (config.get(Settings.WORKER) && !metadata.isNodeInState(self.id(), NodeState.WORKER)) {
      throw new ConfigException(
          "worker=true, but node "
              + self.id()
              + " is a storage node, as every seed of a new cluster is");
    }
    var newCache =
        new MetadataCache(loop, storeExecutor, store, metadata, lostNodes, this::onMetadataChanged);
    cache = newCache;
    listener.onRevocationsUpdated(metadata.revokedCallers());
    new SeedVerifier(
            config,
            metadata.clusterId(),
            loop,
            rpcClient,
            () -> ready || stopping != null,
            listener::onFailure)
        .verifySeeds();
    registry.registerMember(metadata.clusterId(), self.address());
    var leaderClient =
        new LeaderClient(self.id(), loop, rpcServer, rpcClient, newCache::getMetadata);
    var context =
        new NodeContext(
            self,
            config,
            resources.environment(),
            memory,
            resources.diskScheduler(),
            loop,
            new ClusterClock(loop),
            newCache::getMetadata,
            rpcServer,
            rpcClient,
            leaderClient,
            new NodeQuotas());
    new ClockSynchronizer(
            context.self().id(), loop, context.rpcClient(), context.metadata(), context.clock())
        .start(context.rpcServer());

    return Member.open(context, resources, leaderClient, newCache, registry, this::markReady);
  }

  private void startMember(Member opened) {
    if (stopping != null) {
      return;
    }
    opened.start();
    member = opened;
    acceptor.setMember(opened);
    rpcServer.setStartingReason(null);
    LOG.info(
        "Started node {} of cluster {} with {} shards and {}",
        self.id(),
        clusterId,
        self.shardCount(),
        versionGuard.getRelease());
    listener.onStarted();
  }

  private void onMetadataChanged() {
    MetadataCache current = requireNonNull(cache);
    Member started = member;
    try {
      versionGuard.adoptMetadata(current.getMetadata());
    } catch (UnsupportedVersionException e) {
      listener.onFailure(e);
      return;
    }
    listener.onRevocationsUpdated(current.getMetadata().revokedCallers());
    if (current.hasNodeLeft(self.id())) {
      listener.onFailure(new NodeRemovedException(self.id()));
    } else if (started != null) {
      try {
        started.publishMetadata();
      } catch (RuntimeException e) {
        // The future in which this runs would hide the failure.
        resources
            .environment()
            .halt("cannot apply metadata version " + current.getMetadata().version(), e);
      }
    }
  }

  private void markReady() {
    if (!ready) {
      ready = true;
      LOG.info("Node {} is ready", self.id());
      listener.onPhaseReached(StartupPhase.READY);
    }
  }

  private NodeRpcs.Description describeSelf(ControllerRpcs.FetchMetadata request) {
    return new NodeRpcs.Description(
        self,
        config.get(Settings.SEEDS),
        clusterId,
        config.get(Settings.CLUSTER_ID).orElse(null),
        cache == null ? null : cache.getDelta(request.knownVersion(), request.nodeId()),
        cache == null ? List.of() : cache.listUnrecordedLostNodes(),
        cache == null ? 0 : cache.getMetadata().version(),
        cache == null ? List.of() : cache.listDeltaSources(request.knownVersion()),
        versionGuard.getRelease());
  }

  private CompletableFuture<?> stopOnce() {
    if (stopping == null) {
      LOG.info("Stopping node {}", self.id());
      Member started = member;
      stopping =
          started == null
              ? completedFuture(Empty.INSTANCE).thenRun(this::closeSocket)
              : started
                  .handOverLeadership()
                  .thenRun(this::closeSocket)
                  .thenCompose(_ -> started.close());
    }
    return stopping;
  }

  private void closeSocket() {
    rpcClient.close();
    try {
      if (socket != null) {
        socket.close();
      }
    } catch (IOException e) {
      LOG.warn("Cannot close the listening socket", e);
    }
  }

  private final class LocalFounder implements ClusterInitializer.Founder {
    @Override
    public NodeRpcs.Description describeSelf() {
      return Node.this.describeSelf(ControllerRpcs.FetchMetadata.NOTHING);
    }

    @Override
    public CompletableFuture<Empty> createCluster(ClusterMetadata metadata) {
      requireNonNull(joiner).adoptNewCluster(metadata);
      return identityStored.copy();
    }

    @Override
    public CompletableFuture<Empty> joinCluster(UUID newClusterId) {
      if (joiner != null) {
        joiner.expectCluster(newClusterId);
      } else if (!newClusterId.equals(clusterId)) {
        throw new RpcException(
            RpcError.ALREADY_EXISTS, self.address() + " belongs to cluster " + clusterId);
      }
      return identityStored.copy();
    }
  }
}
