package io.lodestar.launcher;

import com.google.common.util.concurrent.Uninterruptibles;
import io.lodestar.core.net.NettyEnvironment;
import io.lodestar.core.net.TransportConfig;
import io.lodestar.core.rpc.RpcClient;
import io.lodestar.core.rpc.RpcException;
import io.lodestar.core.runtime.Address;
import io.lodestar.server.node.ClusterInitializer;
import io.lodestar.server.node.ClusterInitializer.ClusterId;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletionException;

/** Asks running seeds with empty data directories to create a cluster. */
public final class ClusterInitClient {
  private static final Duration RETRY_DELAY = Duration.ofMillis(100);
  private static final Duration MIN_CALL_TIMEOUT = Duration.ofSeconds(5);

  private ClusterInitClient() {}

  /**
   * Tries {@code servers} in turn until all seeds have joined, and returns the cluster's id. That
   * is {@code newClusterId}, unless the call completes an interrupted initialization.
   *
   * @throws RpcException if a seed refuses, or after {@code timeout}
   */
  public static UUID initializeCluster(
      TransportConfig transport, List<Address> servers, UUID newClusterId, Duration timeout) {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    try (var environment = NettyEnvironment.forClient(transport);
        var client = new RpcClient(environment.getNetwork(), environment.newEventLoop("init"))) {
      for (int attempt = 0; ; attempt++) {
        try {
          return client
              .call(
                  servers.get(attempt % servers.size()),
                  ClusterInitializer.INITIALIZE,
                  new ClusterId(newClusterId),
                  Math.max(MIN_CALL_TIMEOUT.toNanos(), deadlineNanos - System.nanoTime()))
              .join()
              .value();
        } catch (CompletionException e) {
          RpcException failure = RpcException.from(e);
          if (!failure.getError().isRetriable() || System.nanoTime() - deadlineNanos >= 0) {
            throw failure;
          }
        }
        Uninterruptibles.sleepUninterruptibly(RETRY_DELAY);
      }
    }
  }
}
