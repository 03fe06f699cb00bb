package io.lodestar.server.node;

import io.lodestar.core.admin.ClusterMetadata;
import io.lodestar.core.rpc.Empty;
import io.lodestar.core.runtime.Connection;
import io.lodestar.core.runtime.ConnectionListener;
import io.lodestar.core.runtime.EventLoop;
import io.lodestar.server.concurrent.Futures;
import io.lodestar.server.config.Settings;
import io.lodestar.server.context.NodeContext;
import io.lodestar.server.controller.Controller;
import io.lodestar.server.controller.LeaderClient;
import io.lodestar.server.frontend.NetworkThread;
import io.lodestar.server.history.store.MemberRegistry;
import io.lodestar.server.network.SendWindows;
import io.lodestar.server.shard.Shard;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** The parts of a node that exist once it belongs to a cluster. Used on the control loop. */
final class Member {
  /** Lets clients with requests in flight read the redirects before the connections close. */
  private static final long LINGER_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  private final NodeContext node;
  private final MetadataCache cache;
  private final StorageOpener.ReplicatedLog controllerLog;
  private final Controller controller;
  private final Services services;
  private final List<Shard> shards;
  private final List<NetworkThread> networkThreads;
  private final QuotaReporter quotaReporter;
  private final HeartbeatSender heartbeats;
  private final SoleControllerVerifier soleControllerVerifier;
  private Set<Integer> lostNodes = Set.of();
  private boolean closed;

  private Member(
      NodeContext node,
      MetadataCache cache,
      MemberRegistry registry,
      StorageOpener.ReplicatedLog controllerLog,
      Controller controller,
      Services services,
      List<ShardAgent> agents,
      Runnable onReady) {
    this.node = node;
    this.cache = cache;
    this.controllerLog = controllerLog;
    this.controller = controller;
    this.services = services;
    shards = agents.stream().map(ShardAgent::getShard).toList();
    networkThreads = startNetworkThreads(node, shards);
    quotaReporter = new QuotaReporter(node);
    var diskConfirmer = new DiskConfirmer(node, controllerLog, shards);
    diskConfirmer.registerRpcs();
    var reporter =
        new NodeReporter(
            node,
            cache,
            diskConfirmer,
            services.getHistory().getStoreMonitor(),
            controller,
            controllerLog,
            agents);
    var localSync = new LocalMetadataSync(node.self().id(), controller, cache);
    var completeNodes = new CompleteNodeClient(node);
    completeNodes.registerRpcs();
    soleControllerVerifier =
        new SoleControllerVerifier(node, cache, registry, controllerLog.host());
    heartbeats = new HeartbeatSender(node, cache, localSync, reporter, onReady);
    new AdminService(node, cache, heartbeats, completeNodes).registerRpcs(reporter);
    var lossPlanner = new LossPlanner(node, services.getHistory());
    new NodeRemover(node, cache, localSync, completeNodes, lossPlanner).registerRpcs();
    new ReplicaInspector(node, controllerLog.startId(), shards).registerRpcs();
  }

  /** Opens the storage and creates the services. No replica opens before {@link #start}. */
  static CompletableFuture<Member> open(
      NodeContext node,
      NodeResources resources,
      LeaderClient leaderClient,
      MetadataCache cache,
      MemberRegistry registry,
      Runnable onReady) {
    var sendWindows = new SendWindows();
    var opener = new StorageOpener(node, resources, cache, sendWindows);
    return opener
        .openControllerLog()
        .thenCompose(
            controllerLog -> {
              var controller = new Controller(node, leaderClient, controllerLog.host());
              var services = new Services(node, resources, controller, sendWindows);
              var agents =
                  IntStream.range(0, node.self().shardCount())
                      .mapToObj(shardIndex -> openShard(node, opener, services, shardIndex))
                      .toList();
              return Futures.collectAll(agents)
                  .thenApplyAsync(
                      opened ->
                          new Member(
                              node,
                              cache,
                              registry,
                              controllerLog,
                              controller,
                              services,
                              opened,
                              onReady),
                      node.controlLoop());
            });
  }

  void start() {
    if (cache.hasEverLostData()) {
      shards.forEach(shard -> shard.getLoop().execute(shard::markEarlierDataLoss));
    }
    publishMetadata();
    new SlownessCoordinator(node, controllerLog.host(), shards).start();
    soleControllerVerifier.verifyMetadata();
    heartbeats.start(
        current -> {
          // The process is exiting, and the shards have not received this metadata.
          if (cache.hasNodeLeft(node.self().id())) {
            return;
          }
          cache.markCurrent();
          shards.forEach(shard -> shard.getLoop().execute(() -> shard.onMetadataCurrent(current)));
        });
  }

  NodeContext getContext() {
    return node;
  }

  Services getServices() {
    return services;
  }

  Controller getController() {
    return controller;
  }

  /** May be called on any thread. */
  List<Shard> getShards() {
    return shards;
  }

  /** May be called on any thread. */
  List<NetworkThread> getNetworkThreads() {
    return networkThreads;
  }

  ConnectionListener acceptControllerPeer(Connection connection) {
    return controllerLog.host().acceptPeer(connection);
  }

  /** Gives the cache's current view to the controller's replica and to the shards. */
  void publishMetadata() {
    if (closed) {
      return;
    }
    ClusterMetadata metadata = cache.getMetadata();
    quotaReporter.updateMetadata(metadata);
    Set<Integer> currentLostNodes = cache.getLostNodes();
    if (!currentLostNodes.equals(lostNodes)) {
      lostNodes = currentLostNodes;
      soleControllerVerifier.deleteForgottenPeers();
      controllerLog.host().setLostNodes(currentLostNodes);
      shards.forEach(
          shard ->
              shard.getLoop().execute(() -> shard.getReplicaHost().setLostNodes(currentLostNodes)));
    }
    boolean mayBeRolledBack = cache.mayBeRolledBack();
    if (!mayBeRolledBack || metadata.controller().isHostedBy(node.self().id())) {
      controller.updateMetadata(metadata);
    }
    // Older metadata will do: an empty controller replica always counts as a lost disk.
    List<Integer> survivors = metadata.controller().listSurvivors(currentLostNodes::contains);
    controller.findReplica().ifPresent(replica -> replica.setSurvivors(survivors));
    shards.forEach(
        shard -> shard.getLoop().execute(() -> shard.updateMetadata(metadata, mayBeRolledBack)));
  }

  /** Completes once other nodes lead this node's groups, or after {@code shutdown.timeout}. */
  CompletableFuture<?> handOverLeadership() {
    List<CompletableFuture<Empty>> handovers = new ArrayList<>();
    handovers.add(runWithCallback(node.controlLoop(), controllerLog.host()::handOverLeadership));
    shards.forEach(
        shard ->
            handovers.add(
                runWithCallback(shard.getLoop(), shard.getReplicaHost()::handOverLeadership)));
    var done = new CompletableFuture<Empty>();
    Futures.withTimeout(
            node.controlLoop(),
            node.config().get(Settings.SHUTDOWN_TIMEOUT).toNanos(),
            Futures.collectAll(handovers))
        .whenCompleteAsync(
            (_, _) ->
                node.controlLoop().schedule(LINGER_NANOS, () -> done.complete(Empty.INSTANCE)),
            node.controlLoop());
    return done;
  }

  /** Flushes and closes the storage. */
  CompletableFuture<?> close() {
    closed = true;
    heartbeats.stop();
    soleControllerVerifier.stop();
    services.close();
    controller.close();
    controllerLog.host().close();
    List<CompletableFuture<Empty>> closings = new ArrayList<>();
    closings.add(runWithCallback(node.controlLoop(), controllerLog.wal()::close));
    shards.forEach(shard -> closings.add(runWithCallback(shard.getLoop(), shard::close)));
    return Futures.collectAll(closings);
  }

  private static List<NetworkThread> startNetworkThreads(NodeContext node, List<Shard> shards) {
    int threadCount = node.config().get(Settings.NETWORK_THREAD_COUNT);
    List<EventLoop> loops =
        threadCount == 0
            ? shards.stream().map(Shard::getLoop).toList()
            : IntStream.range(0, threadCount)
                .mapToObj(
                    index ->
                        node.environment().newEventLoop(CoreAssignment.NETWORK_LOOP_PREFIX + index))
                .toList();
    for (Shard shard : shards) {
      List<EventLoop> others =
          loops.stream().filter(loop -> !loop.equals(shard.getLoop())).toList();
      shard.getLoop().execute(() -> shard.getReplicaHost().monitorLoops(others));
    }
    return NetworkThread.createThreads(node, loops, shards);
  }

  private static CompletableFuture<ShardAgent> openShard(
      NodeContext node, StorageOpener opener, Services services, int shardIndex) {
    return opener
        .openShard(shardIndex)
        .thenCompose(
            storage ->
                CompletableFuture.supplyAsync(
                    () -> new ShardAgent(node, services.createShard(storage)), storage.loop()));
  }

  private static CompletableFuture<Empty> runWithCallback(
      EventLoop loop, Consumer<Runnable> operation) {
    var done = new CompletableFuture<Empty>();
    loop.execute(() -> operation.accept(() -> done.complete(Empty.INSTANCE)));
    return done;
  }
}
