package io.lodestar.server.node;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.lodestar.core.memory.MemoryPool;
import io.lodestar.core.rpc.Empty;
import io.lodestar.core.rpc.RpcException;
import io.lodestar.core.runtime.Environment;
import io.lodestar.core.runtime.EventLoop;
import io.lodestar.core.runtime.Network;
import io.lodestar.server.concurrent.Futures;
import io.lodestar.server.config.ServerConfig;
import io.lodestar.server.config.Settings;
import io.lodestar.server.context.NodeContext;
import io.lodestar.server.network.SendWindows;
import io.lodestar.server.replication.RaftReplicaHost;
import io.lodestar.server.replication.ReplicaHost;
import io.lodestar.server.replication.ReplicationMemory;
import io.lodestar.server.replication.ReplicationOptions;
import io.lodestar.server.replication.ShardIdentity;
import io.lodestar.server.shard.ShardOptions;
import io.lodestar.storage.index.IndexFactory;
import io.lodestar.storage.index.IndexOptions;
import io.lodestar.storage.index.ShardIndex;
import io.lodestar.storage.index.engine.EngineOptions;
import io.lodestar.storage.wal.SharedWal;
import io.lodestar.storage.wal.UnreadableWalException;
import io.lodestar.storage.wal.Wal;
import io.lodestar.storage.wal.WalConfig;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Opens the WALs, indexes and replica hosts of a node, in parallel. */
final class StorageOpener {
  private static final Logger LOG = LoggerFactory.getLogger(StorageOpener.class);
  private static final int CONTROLLER_SEGMENT_BYTES = 1 << 20;
  private static final long CONTROLLER_WAL_MAX_BYTES = 1L << 40;
  private static final long CONTROLLER_CACHE_BYTES = 8 << 20;

  private static final long CONTROLLER_ENTRY_BYTES = 64 << 20;
  private static final long MIN_SHARD_WAL_BYTES = 64 << 10;
  private static final long MAX_SEGMENT_BYTES = 1 << 30;

  /** A WAL, the replicas in it, and the random id of this process in its segments. */
  record ReplicatedLog(Wal wal, ReplicaHost host, long startId) {}

  /** What a shard is made of. It may be used only on {@code loop}. */
  record ShardStorage(
      EventLoop loop, int shardIndex, ReplicatedLog log, ShardIndex index, ShardOptions options) {}

  private final NodeContext node;
  private final NodeResources resources;
  private final SendWindows sendWindows;
  private final MetadataCache cache;
  private final ServerConfig config;
  private final Executor executor;
  private final IndexFactory indexFactory;

  StorageOpener(
      NodeContext node, NodeResources resources, MetadataCache cache, SendWindows sendWindows) {
    this.sendWindows = sendWindows;
    this.cache = cache;
    this.node = node;
    this.resources = resources;
    config = node.config();
    executor = resources.environment().newBlockingExecutor("startup", node.self().shardCount());
    long indexBytes =
        Math.max(
            IndexOptions.MIN_MEMORY_BYTES,
            config.get(Settings.INDEX_MEMORY) / node.self().shardCount());
    indexFactory =
        new IndexFactory(
            resources.environment(),
            resources.diskScheduler(),
            new IndexOptions(
                node.memory(),
                node.self().shardCount(),
                indexBytes,
                new EngineOptions(
                    computePageCacheBytes(config) / node.self().shardCount(),
                    config.get(Settings.INDEX_COMPRESSION))));
  }

  /** Returns the size up to which the node's index files use the page cache. */
  private static long computePageCacheBytes(ServerConfig config) {
    long nativeBytes = config.getMachine().memoryBytes() - config.getMachine().heapBytes();
    return config
        .get(Settings.INDEX_DIRECT_IO)
        .map(isDirect -> isDirect ? 0 : Long.MAX_VALUE)
        .orElse(Math.min(nativeBytes, config.get(Settings.INDEX_MEMORY)));
  }

  /** Completes on the control loop. */
  CompletableFuture<ReplicatedLog> openControllerLog() {
    Path directory = config.get(Settings.DATA_DIRECTORY).resolve(Node.CONTROLLER_DIRECTORY);
    var walConfig =
        new WalConfig(
            directory, CONTROLLER_SEGMENT_BYTES, CONTROLLER_WAL_MAX_BYTES, CONTROLLER_CACHE_BYTES);
    return openLog(
        node.controlLoop(),
        Network.CONTROL_ENDPOINT,
        walConfig,
        ReplicationMemory.withFixedLimit(CONTROLLER_ENTRY_BYTES));
  }

  /** Starts the loop of a shard, and completes on it. */
  CompletableFuture<ShardStorage> openShard(int shardIndex) {
    int shardCount = node.self().shardCount();
    EventLoop loop =
        resources.environment().newEventLoop(CoreAssignment.SHARD_LOOP_PREFIX + shardIndex);
    Path directory = config.get(Settings.DATA_DIRECTORY).resolve("shard-" + shardIndex);
    var options =
        new ShardOptions(
            config.get(Settings.WAL_RETAINED_SIZE) / shardCount,
            Math.max(MIN_SHARD_WAL_BYTES, config.get(Settings.WAL_MAX_SIZE) / shardCount),
            node.memory(),
            config.get(Settings.SESSION_TIMEOUT),
            config.get(Settings.SLOW_REQUEST_LATENCY));
    var walConfig =
        new WalConfig(
            directory.resolve("wal"),
            (int) Math.min(MAX_SEGMENT_BYTES, config.get(Settings.WAL_SEGMENT_SIZE)),
            options.maxWalBytes(),
            node.memory().openAccount(MemoryPool.WAL_CACHE, shardCount),
            config.get(Settings.WAL_COMPRESSION));

    return Futures.callBlocking(
            executor, loop, () -> indexFactory.open(loop, directory.resolve("index")))
        .thenComposeAsync(
            index ->
                openLog(
                        loop,
                        shardIndex,
                        walConfig,
                        ReplicationMemory.ofShard(node.memory(), shardCount))
                    .thenApply(log -> new ShardStorage(loop, shardIndex, log, index, options)),
            loop);
  }

  /** Precedes the replica host, whose new witness would hide the loss from the next start. */
  private CompletableFuture<Wal> recordDataLoss(Wal wal, EventLoop loop) {
    return completedFuture(wal)
        .thenComposeAsync(_ -> cache.markRolledBack(), node.controlLoop())
        .thenApplyAsync(_ -> wal, loop);
  }

  /** The read error may be temporary, so the WAL is kept unless no group needs it. */
  private CompletableFuture<Empty> discardWal(
      int endpoint, WalConfig walConfig, UnreadableWalException cause) {
    return completedFuture(Empty.INSTANCE)
        .thenComposeAsync(
            _ -> new PeerQuorumChecker(node, cache, endpoint).checkGroups(), node.controlLoop())
        .exceptionallyCompose(
            failure ->
                CompletableFuture.failedFuture(
                    new IOException(
                        "%s. The WAL is kept, because other nodes cannot replace it (%s). Start the nodes that are down, or repair the disk, and then start this node again. If the error is permanent and a bucket has no other replica, move %s away to give up its replicas"
                            .formatted(
                                cause.getMessage(),
                                RpcException.from(failure).getMessage(),
                                walConfig.directory()))))
        .thenCompose(_ -> cache.markRolledBack())
        .thenCompose(
            _ ->
                Futures.callBlocking(
                    executor,
                    node.controlLoop(),
                    () -> {
                      LOG.error("Rebuilding a WAL from other nodes: {}", cause.getMessage());
                      SharedWal.deleteSegments(walConfig, resources.diskScheduler());
                      return Empty.INSTANCE;
                    }));
  }

  /** Called on {@code loop}. */
  private CompletableFuture<ReplicatedLog> openLog(
      EventLoop loop, int endpoint, WalConfig walConfig, ReplicationMemory memory) {
    Environment environment = resources.environment();
    long startId = loop.getRandom().nextLong();
    var identity = new ShardIdentity(node.metadata().get().clusterId(), node.self(), endpoint);
    Callable<Wal> walOpener =
        () ->
            SharedWal.open(
                walConfig,
                resources.diskScheduler(),
                resources
                    .witnesses()
                    .apply(walConfig.directory())
                    .withOwner(identity.clusterId(), node.self().id(), endpoint),
                environment,
                loop,
                startId);
    return Futures.callBlocking(executor, loop, walOpener)
        .exceptionallyCompose(
            failure ->
                failure instanceof UnreadableWalException cause
                    ? discardWal(endpoint, walConfig, cause)
                        .thenComposeAsync(
                            _ -> Futures.callBlocking(executor, loop, walOpener), loop)
                    : CompletableFuture.failedFuture(failure))
        .thenCompose(
            wal ->
                wal.hasLostData() || !wal.getOutdatedGroupIds().isEmpty()
                    ? recordDataLoss(wal, loop)
                    : completedFuture(wal))
        .thenApply(
            wal ->
                new ReplicatedLog(
                    wal,
                    new RaftReplicaHost(
                        environment,
                        loop,
                        wal,
                        identity,
                        nodeId -> node.metadata().get().findNode(nodeId),
                        ReplicationOptions.DEFAULT,
                        memory,
                        sendWindows),
                    startId));
  }
}
