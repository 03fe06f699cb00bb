package io.lodestar.kafka.cluster;

import com.google.common.util.concurrent.Uninterruptibles;
import io.lodestar.client.Lodestar;
import io.lodestar.client.internal.ClientInternals;
import io.lodestar.core.admin.AdminRpcs;
import io.lodestar.core.rpc.Empty;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Finds out whether this gateway can reach any node, so that its peers take over if it cannot. */
public final class ClusterProbe {
  private static final Duration INTERVAL = Duration.ofSeconds(1);

  /** Long enough for the client to skip a node that hangs. */
  private static final long TIMEOUT_SECONDS = 10;

  private ClusterProbe() {}

  /** Probes until the process ends. */
  public static void startProbing(Lodestar client, GatewayMembership membership) {
    Thread.ofVirtual()
        .start(
            () -> {
              while (true) {
                CompletableFuture<Boolean> isAnswered =
                    ClientInternals.getContext(client)
                        .call(AdminRpcs.LIST_TABLE_NAMES, Empty.INSTANCE)
                        .handle((_, failure) -> failure == null);
                membership.setConnected(
                    isAnswered
                        .copy()
                        .completeOnTimeout(false, TIMEOUT_SECONDS, TimeUnit.SECONDS)
                        .join());
                membership.setConnected(isAnswered.join());
                Uninterruptibles.sleepUninterruptibly(INTERVAL);
              }
            });
  }
}
