package io.lodestar.server.history;

import io.lodestar.core.rpc.RpcError;
import io.lodestar.core.rpc.RpcException;
import io.lodestar.history.HistoryOptions;
import io.lodestar.history.HistoryReader;
import io.lodestar.history.blob.BlobStore;
import io.lodestar.history.blob.S3Options;
import io.lodestar.history.blob.StoreGeneration;
import io.lodestar.history.metadata.HistoryStore;
import io.lodestar.history.metadata.MarkerTracker;
import io.lodestar.server.concurrent.Futures;
import io.lodestar.server.config.ServerConfig;
import io.lodestar.server.config.Settings;
import io.lodestar.server.context.NodeContext;
import io.lodestar.server.controller.ControllerModule;
import io.lodestar.server.history.commit.CommitWorker;
import io.lodestar.server.history.commit.MaintenanceTotals;
import io.lodestar.server.history.commit.NodeHistory;
import io.lodestar.server.history.commit.OverflowExecutor;
import io.lodestar.server.history.commit.TaskWorker;
import io.lodestar.server.history.cut.CutStatistics;
import io.lodestar.server.history.repair.DamageReporter;
import io.lodestar.server.history.store.GenerationVoter;
import io.lodestar.server.history.store.StoreMonitor;
import io.lodestar.server.history.store.StoreProbe;
import io.lodestar.storage.disk.FileDeleter;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * A node's access to cold history: it answers plan calls, runs maintenance tasks, and provides the
 * controller's history module. Create it on the control loop.
 */
public final class HistoryService implements NodeHistory {
  private static final int READ_THREAD_COUNT = 8;
  private static final int OFFER_THREAD_COUNT = 2;
  private static final int COMMIT_THREAD_COUNT = 4;
  private static final int MAX_ACTIVE_READ_COUNT = 1024;
  private static final long MIN_TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(5);
  private static final long MAX_TICK_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final NodeContext node;
  private final HistoryOptions options;
  private final BlobStore uncheckedBlobs;
  private final HistoryReader reader;
  private final StoreProbe storeProbe;
  private final StoreMonitor storeMonitor;
  private final Executor readExecutor;
  private final Executor commitExecutor;
  private final Executor smallTaskExecutor;
  private final Executor offerExecutor;
  private final HistoryModule module = new HistoryModule(this);
  private final TaskWorker worker;
  private final long tickNanos;
  private int activeReadCount;

  /** Registers the node's history calls. The caller closes {@code blobs} after the node stops. */
  public HistoryService(NodeContext node, BlobStore blobs) {
    this.node = node;
    ServerConfig config = node.config();
    options =
        new HistoryOptions(
            config.get(Settings.HISTORY_PLAN_LIFETIME),
            config.get(Settings.HISTORY_COMPACTION_INTERVAL),
            config.get(Settings.HISTORY_FILE_SIZE),
            config.get(Settings.HISTORY_BASE_INTERVAL),
            config.get(Settings.HISTORY_BASE_MIN_CHANGES));
    tickNanos =
        Math.clamp(
            config.get(Settings.TIERING_INTERVAL).toNanos() / 6, MIN_TICK_NANOS, MAX_TICK_NANOS);
    uncheckedBlobs = blobs;
    BlobStore checkedBlobs = blobs.requireIdentity(node.metadata().get().clusterId());
    var store =
        new HistoryStore(
            checkedBlobs,
            HistoryStore.computeCacheBytes(node.config().getMachine().heapBytes()),
            new DamageReporter(node));
    reader =
        new HistoryReader(
            store,
            new MarkerTracker(store, node.controlLoop()::getNanoTime, options.planLifetime()));
    readExecutor = node.environment().newBlockingExecutor("history-read", READ_THREAD_COUNT);
    commitExecutor =
        node.environment().newBackgroundExecutor("history-commit", COMMIT_THREAD_COUNT);
    smallTaskExecutor =
        new OverflowExecutor(commitExecutor, node.environment(), "history-overflow");
    offerExecutor =
        new OverflowExecutor(
            node.environment().newBlockingExecutor("history-offer", OFFER_THREAD_COUNT),
            node.environment(),
            "history-offer-overflow");
    new PlanHandler(this).registerRpcs(node.rpcServer());
    storeProbe = new StoreProbe(node, blobs, checkedBlobs);
    storeMonitor = new StoreMonitor(node, checkedBlobs);
    var voter = new GenerationVoter(node, checkedBlobs);
    node.rpcServer()
        .register(
            GenerationVoter.REQUEST_VOTE,
            (request, _) -> {
              if (request.location().equals(blobs.getLocation(""))) {
                module.witnessGeneration(request.successor());
              }
              return voter.castVote(request);
            });
    node.rpcServer()
        .register(
            StoreProbe.PROBE_STORE, (request, _) -> storeProbe.checkUsableByController(request));
    var commitWorker = new CommitWorker(this);
    node.rpcServer()
        .register(CommitWorker.WRITE_COMMIT, (request, _) -> commitWorker.writeCommit(request));
    worker = new TaskWorker(node, reader, storeProbe);
    node.rpcServer()
        .register(
            TaskWorker.RUN_TASK,
            (request, _) -> {
              requireGeneration(request.generation());
              return worker.runTask(request.task());
            });
  }

  /** Opens the blob store that {@code config} names. Blocks. */
  public static BlobStore openBlobStore(
      ServerConfig config, boolean createsDirectory, FileDeleter deleter) {
    return BlobStore.open(
        config.get(Settings.BLOB_LOCATION),
        new S3Options(
            config.get(Settings.S3_ENDPOINT),
            config.get(Settings.S3_REGION),
            config.get(Settings.S3_ACCESS_KEY),
            config.get(Settings.S3_SECRET_KEY)),
        createsDirectory,
        deleter);
  }

  public ControllerModule getControllerModule() {
    return module;
  }

  @Override
  public HistoryReader getReader() {
    return reader;
  }

  /** Empty unless this node leads the controller. Call it on the control loop. */
  public CutStatistics getCutStatistics() {
    return module.getCutStatistics();
  }

  /** May be called on any thread. */
  public MaintenanceTotals getMaintenanceTotals() {
    return worker.getTotals();
  }

  @Override
  public void requireGeneration(@Nullable StoreGeneration generation) {
    reader.getStore().getBlobStore().getGenerations().requireGeneration(generation);
  }

  @Override
  public StoreProbe getStoreProbe() {
    return storeProbe;
  }

  public StoreMonitor getStoreMonitor() {
    return storeMonitor;
  }

  @Override
  public HistoryOptions getOptions() {
    return options;
  }

  @Override
  public long getTickNanos() {
    return tickNanos;
  }

  @Override
  public <R> CompletableFuture<R> readBlobStore(Callable<R> read) {
    if (activeReadCount >= MAX_ACTIVE_READ_COUNT) {
      return CompletableFuture.failedFuture(
          new RpcException(
              RpcError.UNAVAILABLE,
              "the node is at its limit of " + MAX_ACTIVE_READ_COUNT + " history reads"));
    }
    activeReadCount++;
    return Futures.callBlocking(readExecutor, node.controlLoop(), read)
        .handle(
            (result, failure) -> {
              activeReadCount--;
              if (failure != null) {
                throw convertReadFailure(failure);
              }
              return result;
            });
  }

  /** Stops the controller's history work. Call it on the control loop. */
  public void close() {
    module.onLeadershipLost();
  }

  @Override
  public BlobStore getUncheckedBlobStore() {
    return uncheckedBlobs;
  }

  @Override
  public NodeContext getNode() {
    return node;
  }

  @Override
  public Executor getOfferExecutor() {
    return offerExecutor;
  }

  @Override
  public Executor getSmallTaskExecutor() {
    return smallTaskExecutor;
  }

  @Override
  public Executor getCommitExecutor() {
    return commitExecutor;
  }

  private static RpcException convertReadFailure(Throwable failure) {
    RpcException exception = RpcException.from(failure);
    return exception.getError() == RpcError.INTERNAL
        ? new RpcException(RpcError.UNAVAILABLE, "cannot read the blob store: " + failure)
        : exception;
  }
}
