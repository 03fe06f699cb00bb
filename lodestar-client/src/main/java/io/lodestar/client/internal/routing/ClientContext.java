package io.lodestar.client.internal.routing;

import static com.google.common.base.Preconditions.checkState;
import static io.lodestar.core.runtime.FutureFailures.unwrapFailure;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Suppliers;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.lodestar.client.ClientConfig;
import io.lodestar.client.ErrorCode;
import io.lodestar.client.LodestarException;
import io.lodestar.client.OutcomeUnknownException;
import io.lodestar.client.UnconfirmedExpiryException;
import io.lodestar.client.internal.stream.StreamConnections;
import io.lodestar.core.admin.AdminRpcs;
import io.lodestar.core.admin.TableRouting;
import io.lodestar.core.metadata.TableInfo;
import io.lodestar.core.rpc.RpcClient;
import io.lodestar.core.rpc.RpcException;
import io.lodestar.core.rpc.RpcMethod;
import io.lodestar.core.runtime.Environment;
import io.lodestar.core.runtime.EventLoop;
import io.lodestar.parquet.FileOpener;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * What the parts of one client share. Its methods may be called from any thread unless they say
 * otherwise. Its futures complete on the event loop, and fail with {@link LodestarException}.
 */
public final class ClientContext {
  private record ConnectionFailure(String message, long nanos) {}

  private final ClientConfig config;
  private final Environment environment;
  private final EventLoop loop;
  private final RpcClient rpc;
  private final StreamConnections streamConnections;
  private final NodeSelector nodes;
  private final Supplier<Executor> blockingExecutor;
  private final Map<UUID, TableContext> tables = new ConcurrentHashMap<>();
  private final Map<UUID, TableContext> nameBoundTables = new ConcurrentHashMap<>();
  private final Set<Runnable> closeListeners = Collections.synchronizedSet(new LinkedHashSet<>());
  private volatile FileOpener fileOpener = FileOpener.newDefault();
  private volatile boolean closed;
  private volatile @Nullable ConnectionFailure lastConnectionFailure;

  public ClientContext(ClientConfig config, Environment environment, EventLoop loop) {
    this.config = config;
    this.environment = environment;
    this.loop = loop;
    rpc = new RpcClient(environment.getNetwork(), loop);
    streamConnections = new StreamConnections(environment.getNetwork(), loop);
    nodes = new NodeSelector(config.servers());
    blockingExecutor =
        Suppliers.memoize(
            () ->
                environment.newBlockingExecutor(
                    "lodestar-io", Math.max(4, Runtime.getRuntime().availableProcessors())));
  }

  public static LodestarException newClosedException() {
    return new LodestarException(ErrorCode.FAILED_PRECONDITION, "the client is closed");
  }

  public static LodestarException newClosedDuringMutationException() {
    return new OutcomeUnknownException("the client was closed during the call");
  }

  /** Converts the failure of a future, or of a call that must not be retried. */
  public static LodestarException convertFailure(Throwable failure) {
    Throwable cause = unwrapFailure(failure);
    if (cause instanceof LodestarException known) {
      return known;
    }
    RpcException rpcFailure = RpcException.from(cause);
    return new LodestarException(
        ControlCall.toErrorCode(rpcFailure.getError()), rpcFailure.getMessage(), cause);
  }

  public ClientConfig getConfig() {
    return config;
  }

  public Environment getEnvironment() {
    return environment;
  }

  public EventLoop getLoop() {
    return loop;
  }

  /**
   * Returns the client for single attempts at one endpoint, which fail with {@link RpcException}.
   */
  public RpcClient getRpc() {
    return rpc;
  }

  public StreamConnections getStreamConnections() {
    return streamConnections;
  }

  /** Returns the executor for reading and decoding files. */
  public Executor getBlockingExecutor() {
    return blockingExecutor.get();
  }

  public FileOpener getFileOpener() {
    return fileOpener;
  }

  /** Replaces the way in which history files are read, for a simulated blob store. */
  public void setFileOpener(FileOpener opener) {
    fileOpener = opener;
  }

  /**
   * Keeps the reason of a failed attempt that will be retried, such as a node's connection limit.
   */
  public void recordConnectionFailure(Throwable failure) {
    lastConnectionFailure =
        new ConnectionFailure(String.valueOf(failure.getMessage()), loop.getNanoTime());
  }

  /**
   * Returns the suffix of a timeout's message, which is empty unless an attempt failed within it.
   */
  public String describeConnectionFailure(long timeoutMillis) {
    ConnectionFailure failure = lastConnectionFailure;
    return failure == null
            || TimeUnit.NANOSECONDS.toMillis(loop.getNanoTime() - failure.nanos()) > timeoutMillis
        ? ""
        : "; the client's last failed attempt: " + failure.message();
  }

  public boolean isClosed() {
    return closed;
  }

  /** Calls a read-only method on the control endpoint of any node, until the request timeout. */
  public <Q, R> CompletableFuture<R> call(RpcMethod<Q, R> method, Q request) {
    return startCall(method, () -> request, false, () -> {});
  }

  /**
   * Like {@link #call}, for an idempotent change. {@code newRequest} receives a random request id.
   */
  public <Q, R> CompletableFuture<R> callMutation(
      RpcMethod<Q, R> method, Function<UUID, Q> newRequest) {
    return callMutation(method, newRequest, () -> {});
  }

  /**
   * For one call of a multi-call mutation. Runs {@code onUnansweredAttempt} before a successful
   * completion if another attempt got no response, and so may still reach a server.
   */
  public <Q, R> CompletableFuture<R> callMutation(
      RpcMethod<Q, R> method, Function<UUID, Q> newRequest, Runnable onUnansweredAttempt) {
    return startCall(method, () -> newRequest.apply(newRandomUuid()), true, onUnansweredAttempt);
  }

  /** Fetches a table's current routing. Opening a table again returns the same context. */
  public CompletableFuture<TableContext> openTable(String name) {
    return openTable(name, null);
  }

  /** Prefers the table with {@code uuid}, which may have another name by now. */
  public CompletableFuture<TableContext> openTable(String name, @Nullable UUID uuid) {
    return failOnClose(
        new TableOpener(this, name, uuid, /* isBoundToName= */ false).openTable(),
        ClientContext::newClosedException);
  }

  /**
   * Opens a view that a caller may cache by name. After a renaming, it fails with {@code NOT_FOUND}
   * as after a drop, and none of its later requests reaches the table.
   */
  public CompletableFuture<TableContext> openNameBoundTable(String name) {
    return failOnClose(
        new TableOpener(this, name, null, /* isBoundToName= */ true).openTable(),
        ClientContext::newClosedException);
  }

  /**
   * Tells an open table about a definition that an administration call returned. On the loop only.
   */
  public TableInfo updateTableInfo(TableInfo info) {
    TableContext table = tables.get(info.uuid());
    if (table != null) {
      table.getDefinition().updateInfo(info);
    }
    return info;
  }

  /** Returns the schema ids of the tables that are open now, by UUID. On any thread. */
  public Map<UUID, Integer> getOpenSchemaIds() {
    Map<UUID, Integer> schemaIds = new HashMap<>();
    tables.forEach((uuid, table) -> schemaIds.put(uuid, table.getInfo().schema().getId()));
    return schemaIds;
  }

  /** Returns the UUIDs of the tables that are open now. It may be called on any thread. */
  public Set<UUID> getOpenTableUuids() {
    return Set.copyOf(tables.keySet());
  }

  /**
   * Starts a call and waits for it.
   *
   * @throws IllegalStateException on an event loop, before the call is started
   */
  @CanIgnoreReturnValue
  public <T> T await(Supplier<CompletableFuture<T>> call) {
    return await(call, ClientContext::newClosedException);
  }

  private <T> T await(
      Supplier<CompletableFuture<T>> call, Supplier<LodestarException> closeFailure) {
    checkState(
        environment.isBlockingAllowed(),
        "a blocking method was called on an event loop; use its asynchronous form");
    try {
      return failOnClose(call.get().copy(), closeFailure).get();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new LodestarException(ErrorCode.UNAVAILABLE, "interrupted while waiting", e);
    } catch (ExecutionException e) {
      throw copyFailure(requireNonNull(e.getCause()));
    }
  }

  /** Like {@link #await}, but an interrupt leaves the outcome of {@code call} unknown. */
  @CanIgnoreReturnValue
  public <T> T awaitMutation(Supplier<CompletableFuture<T>> call) {
    try {
      return await(call, ClientContext::newClosedDuringMutationException);
    } catch (LodestarException e) {
      if (e.getCause() instanceof InterruptedException) {
        throw new OutcomeUnknownException(
            "interrupted while waiting; the call may still take effect", e.getCause());
      }
      throw e;
    }
  }

  /**
   * Fails {@code result} when the client closes, since its stopped loop would never complete it.
   */
  @CanIgnoreReturnValue
  public <T> CompletableFuture<T> failOnClose(
      CompletableFuture<T> result, Supplier<LodestarException> failure) {
    Runnable abort = () -> result.completeExceptionally(failure.get());
    addCloseListener(abort);
    result.whenComplete((response, cause) -> removeCloseListener(abort));
    if (closed) {
      abort.run();
    }
    return result;
  }

  /** Runs {@code listener} on the event loop when the client closes. */
  public void addCloseListener(Runnable listener) {
    closeListeners.add(listener);
  }

  public void removeCloseListener(Runnable listener) {
    closeListeners.remove(listener);
  }

  public void close() {
    closed = true;
    loop.execute(() -> List.copyOf(closeListeners).forEach(Runnable::run));
    rpc.close();
  }

  CompletableFuture<TableRouting> fetchRouting(String name, @Nullable UUID uuid) {
    return call(AdminRpcs.GET_ROUTING, AdminRpcs.GetRouting.forOpening(name, uuid));
  }

  TableContext adoptRouting(TableRouting routing, boolean isBoundToName) {
    TableContext table =
        (isBoundToName ? nameBoundTables : tables)
            .computeIfAbsent(
                routing.table().uuid(), unused -> new TableContext(this, routing, isBoundToName));
    table.updateRouting(AdminRpcs.GetRouting.forOpening(routing.table().name()), routing);
    table.getDefinition().setUnconfirmed(routing.unconfirmed());
    // A view that the routing invalidates removes itself from the map.
    return table.getFailure() == null ? table : adoptRouting(routing, isBoundToName);
  }

  NodeSelector getNodes() {
    return nodes;
  }

  void removeTable(TableContext table) {
    tables.remove(table.getInfo().uuid(), table);
    nameBoundTables.remove(table.getInfo().uuid(), table);
  }

  private <Q, R> CompletableFuture<R> startCall(
      RpcMethod<Q, R> method, Supplier<Q> request, boolean mutation, Runnable onUnansweredAttempt) {
    var result = new CompletableFuture<R>();
    if (closed) {
      result.completeExceptionally(newClosedException());
    } else {
      failOnClose(
          result,
          () ->
              mutation
                  ? new OutcomeUnknownException("the client was closed during " + method.name())
                  : newClosedException());
      loop.execute(
          () ->
              new ControlCall<>(this, method, request.get(), mutation, onUnansweredAttempt, result)
                  .startAttempt());
    }
    return result;
  }

  /** Returns a version 4 UUID from the event loop's generator. */
  private UUID newRandomUuid() {
    RandomGenerator random = loop.getRandom();
    return new UUID(
        (random.nextLong() & ~0xf000L) | 0x4000L, (random.nextLong() >>> 2) | Long.MIN_VALUE);
  }

  /** Gives the failure the stack trace of the waiting thread, instead of the event loop's. */
  private static RuntimeException copyFailure(Throwable failure) {
    if (failure instanceof UnconfirmedExpiryException unconfirmed) {
      return new UnconfirmedExpiryException(unconfirmed.getEffect());
    }
    if (failure instanceof OutcomeUnknownException unknown) {
      return new OutcomeUnknownException(unknown.getMessage(), failure);
    }
    if (failure instanceof LodestarException known) {
      return new LodestarException(known.getCode(), known.getMessage(), failure);
    }
    return failure instanceof RuntimeException unchecked
        ? unchecked
        : new LodestarException(ErrorCode.INTERNAL, failure.toString(), failure);
  }
}
