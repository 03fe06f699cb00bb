package io.lodestar.server.history.commit;

import io.lodestar.core.admin.ClusterMetadata;
import io.lodestar.core.admin.TableMetadata;
import io.lodestar.core.metadata.TableInfo;
import io.lodestar.core.rpc.Empty;
import io.lodestar.core.rpc.Json;
import io.lodestar.core.rpc.RpcError;
import io.lodestar.core.rpc.RpcException;
import io.lodestar.core.rpc.RpcMethod;
import io.lodestar.core.runtime.EventLoop;
import io.lodestar.history.HistoryOptions;
import io.lodestar.history.commit.Commit;
import io.lodestar.history.commit.CommitVerifier;
import io.lodestar.history.commit.HistoryUpdate;
import io.lodestar.history.metadata.ExternalPins;
import io.lodestar.history.metadata.Head;
import io.lodestar.history.metadata.TableStore;
import io.lodestar.server.clock.ClusterClock;
import io.lodestar.server.concurrent.Futures;
import io.lodestar.server.context.NodeContext;
import io.lodestar.server.controller.ControllerContext;
import io.lodestar.server.history.state.HistoryCommand;
import io.lodestar.server.history.state.HistoryState;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** What the parts of a {@code HistoryLeader} share during one term. Used on the control loop. */
public final class LeaderContext {
  private static final long RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  /** Part of P4's five minutes. */
  private static final int COMMIT_CYCLE_SECONDS = 60;

  private static final int IDLE_RECOVERY_CYCLE_SECONDS = 600;

  private static final int MAX_COMMIT_COUNT = 128;

  /** Leaves most of a saturated node's time to commits, as when all tables start at once. */
  private static final int MAX_RECOVERY_COUNT = 24;

  private final NodeHistory service;
  private final ControllerContext controller;
  private final HistoryState state;
  private final StoreClaimer claimer;
  private final GenerationAdvancer generations;
  private final CommitScheduler commitScheduler;
  private final CommitScheduler recoveryScheduler;
  private final CommitScheduler idleRecoveryScheduler;
  private final CommitDistributor distributor = new CommitDistributor(this);
  private final LeaderSuccession succession;
  private boolean closed;

  public LeaderContext(NodeHistory service, ControllerContext controller, HistoryState state) {
    this.service = service;
    this.controller = controller;
    this.state = state;
    claimer = new StoreClaimer(this, service.getUncheckedBlobStore());
    generations = new GenerationAdvancer(this, service.getReader().getStore().getBlobStore());
    succession = new LeaderSuccession(this);
    commitScheduler = new CommitScheduler(this, COMMIT_CYCLE_SECONDS, MAX_COMMIT_COUNT);
    recoveryScheduler = new CommitScheduler(this, COMMIT_CYCLE_SECONDS, MAX_RECOVERY_COUNT);
    idleRecoveryScheduler =
        new CommitScheduler(this, IDLE_RECOVERY_CYCLE_SECONDS, MAX_RECOVERY_COUNT);
  }

  CommitScheduler getCommitScheduler() {
    return commitScheduler;
  }

  /** Paces the first reads of tables, for which a node may be waiting. */
  CommitScheduler getRecoveryScheduler(boolean isAwaited) {
    return isAwaited ? recoveryScheduler : idleRecoveryScheduler;
  }

  CommitDistributor getDistributor() {
    return distributor;
  }

  LeaderSuccession getSuccession() {
    return succession;
  }

  public GenerationAdvancer getGenerations() {
    return generations;
  }

  /** See {@link StoreClaimer#claimStore}. */
  public CompletableFuture<Empty> claimStore() {
    return claimer.claimStore();
  }

  public NodeHistory getService() {
    return service;
  }

  public ControllerContext getController() {
    return controller;
  }

  public HistoryState getState() {
    return state;
  }

  public EventLoop getLoop() {
    return controller.getEventLoop();
  }

  /** Returns the cluster time, or a lower bound of it. */
  public long getTimeMicros() {
    return service.getNode().clock().readTime().micros();
  }

  /** Returns the cluster time, or nothing while only a lower bound of it is known. */
  public OptionalLong findVerifiedTimeMicros() {
    ClusterClock.Reading now = service.getNode().clock().readTime();
    return now.verified() ? OptionalLong.of(now.micros()) : OptionalLong.empty();
  }

  public HistoryOptions getOptions() {
    return service.getOptions();
  }

  /** Fails once the term has ended, so that its unfinished work cannot reach into a later one. */
  public CompletableFuture<Empty> propose(HistoryCommand command) {
    if (closed) {
      return CompletableFuture.failedFuture(
          new RpcException(RpcError.NOT_LEADER, "this node no longer leads the controller"));
    }
    return controller.propose(Json.encode(command), Empty.class);
  }

  /**
   * Repeats {@code call}, which must be idempotent, while it fails for a reason that need not end
   * the term, such as a full queue or an aborted leadership transfer. Fails once the term has
   * ended.
   */
  public <T> CompletableFuture<T> retryInTerm(Supplier<CompletableFuture<T>> call) {
    checkLeading();
    return CompletableFuture.completedFuture(call)
        .thenCompose(Supplier::get)
        .exceptionallyCompose(
            failure ->
                switch (RpcException.from(failure).getError()) {
                  case UNAVAILABLE, NOT_LEADER, OUTCOME_UNKNOWN ->
                      Futures.sleep(getLoop(), RETRY_DELAY_NANOS)
                          .thenCompose(_ -> retryInTerm(call));
                  default -> CompletableFuture.failedFuture(failure);
                });
  }

  /** Returns the table {@code uuid} if it has replicas, whether or not it was dropped, or null. */
  public @Nullable TableMetadata findTable(UUID uuid) {
    return controller.getMetadata().tables().values().stream()
        .filter(table -> table.info().uuid().equals(uuid))
        .findAny()
        .orElse(null);
  }

  /** Returns whether the table {@code uuid} is not, or no longer, known to this cluster. */
  public boolean isExternal(UUID uuid) {
    return findTable(uuid) == null
        && !state.getRetainedTables().containsKey(uuid)
        && !state.getDroppedTables().containsKey(uuid)
        && !state.getRestores().getPending().containsKey(uuid);
  }

  public ExternalPins getExternalPins(UUID tableUuid) {
    return new ExternalPins(service.getReader().getStore().getTable(tableUuid));
  }

  public @Nullable Integer findTableId(UUID uuid) {
    TableMetadata table = findTable(uuid);
    return table == null ? null : table.info().id();
  }

  /** Calls the other nodes of the controller, and returns the responses by node id. */
  <Q, R> Map<Integer, CompletableFuture<R>> callOtherReplicas(
      RpcMethod<Q, R> method, Q request, long timeoutNanos) {
    ClusterMetadata metadata = controller.getMetadata();
    NodeContext node = service.getNode();
    Map<Integer, CompletableFuture<R>> responses = new LinkedHashMap<>();
    for (int nodeId : metadata.controller().getHosts()) {
      if (nodeId != node.self().id()) {
        responses.put(
            nodeId,
            node.rpcClient()
                .call(metadata.getNode(nodeId).address(), method, request, timeoutNanos));
      }
    }
    return responses;
  }

  /**
   * Writes a commit that may be published: its objects are in the store that has the newest
   * generation, and every earlier copy of that store is outdated.
   */
  public CompletableFuture<Commit> writeCommit(
      TableStore store, TableInfo table, Head parent, HistoryUpdate update) {
    Commit.Context commitContext = createCommitContext(store, table);
    Executor executor =
        CommitDistributor.isSmall(parent, update)
            ? service.getSmallTaskExecutor()
            : service.getCommitExecutor();
    return Futures.callBlocking(
            executor, getLoop(), () -> Commit.write(parent, update, commitContext))
        .thenCompose(commit -> succession.advanceGeneration().thenApply(_ -> commit))
        .thenCompose(
            commit ->
                Futures.callBlocking(
                    executor,
                    getLoop(),
                    () -> {
                      CommitVerifier.verifyFiles(store, update);
                      CommitVerifier.verifyMetadata(store, commit);
                      return commit;
                    }));
  }

  private Commit.Context createCommitContext(TableStore store, TableInfo table) {
    return new Commit.Context(
        store.deferWriteChecks(),
        controller.getMetadata().clusterId(),
        getOptions().baseMinChanges(),
        table,
        getTimeMicros(),
        controller.getAgeMicros(),
        getLoop().getRandom().nextLong());
  }

  /** Runs blocking work of the controller. The result completes on the control loop. */
  public <T> CompletableFuture<T> runBlocking(Callable<T> work) {
    return Futures.callBlocking(service.getCommitExecutor(), getLoop(), work);
  }

  /** Like {@link #runBlocking}, for a few requests that every table may need at the same time. */
  public <T> CompletableFuture<T> runSmallTask(Callable<T> work) {
    return Futures.callBlocking(service.getSmallTaskExecutor(), getLoop(), work);
  }

  /** Throws {@link RpcError#NOT_LEADER} if the term has ended. */
  public void checkLeading() {
    if (closed) {
      throw new RpcException(RpcError.NOT_LEADER, "this node no longer leads the controller");
    }
  }

  public boolean isClosed() {
    return closed;
  }

  public void close() {
    closed = true;
  }
}
