package io.lodestar.core.rpc;

import io.lodestar.core.runtime.Address;
import io.lodestar.core.runtime.EventLoop;
import io.lodestar.core.runtime.Network;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Makes calls to any endpoint of any node, over connections that it opens on demand and closes when
 * they are idle. It never retries. Its methods may be called from any thread; futures complete on
 * its event loop, and fail only with {@link RpcException}.
 */
public final class RpcClient implements AutoCloseable {
  private record Target(Address address, int endpoint) {}

  private final Network network;
  private final EventLoop loop;
  private final Map<Target, RpcChannel> channels = new LinkedHashMap<>();
  private boolean closed;

  public RpcClient(Network network, EventLoop loop) {
    this.network = network;
    this.loop = loop;
  }

  /** Calls a node's control endpoint. */
  public <Q, R> CompletableFuture<R> call(
      Address address, RpcMethod<Q, R> method, Q request, long timeoutNanos) {
    return call(address, Network.CONTROL_ENDPOINT, method, request, timeoutNanos);
  }

  /** Calls {@code endpoint}: a shard index, or {@link Network#CONTROL_ENDPOINT}. */
  public <Q, R> CompletableFuture<R> call(
      Address address, int endpoint, RpcMethod<Q, R> method, Q request, long timeoutNanos) {
    var result = new CompletableFuture<R>();
    loop.execute(
        () -> {
          if (closed) {
            result.completeExceptionally(
                new RpcException(RpcError.UNAVAILABLE, "the RPC client is closed"));
          } else {
            getChannel(new Target(address, endpoint)).call(method, request, timeoutNanos, result);
          }
        });
    return result;
  }

  /** Closes the connections and fails the calls in progress. */
  @Override
  public void close() {
    loop.execute(
        () -> {
          closed = true;
          List.copyOf(channels.values()).forEach(RpcChannel::close);
        });
  }

  private RpcChannel getChannel(Target target) {
    RpcChannel current = channels.get(target);
    if (current != null) {
      current.retireIfSilent();
    }
    return channels.computeIfAbsent(
        target,
        unused ->
            new RpcChannel(
                network, loop, target.address(), target.endpoint(), () -> channels.remove(target)));
  }
}
