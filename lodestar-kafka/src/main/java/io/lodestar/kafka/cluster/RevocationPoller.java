package io.lodestar.kafka.cluster;

import com.google.common.util.concurrent.Uninterruptibles;
import io.lodestar.client.Lodestar;
import io.lodestar.client.internal.ClientInternals;
import io.lodestar.core.admin.RevocationRpcs;
import io.lodestar.core.rpc.Empty;
import io.lodestar.core.security.Authenticator;
import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Gives a gateway's authenticator the callers that the cluster has revoked. */
public final class RevocationPoller {
  private static final Logger LOG = LoggerFactory.getLogger(RevocationPoller.class);
  private static final Duration INTERVAL = Duration.ofSeconds(1);

  private RevocationPoller() {}

  /** Returns after the first attempt, and polls until the process ends. */
  public static void startPolling(Lodestar client, Authenticator authenticator) {
    fetchRevocations(client, authenticator);
    Thread.ofVirtual()
        .start(
            () -> {
              while (true) {
                Uninterruptibles.sleepUninterruptibly(INTERVAL);
                fetchRevocations(client, authenticator);
              }
            });
  }

  private static void fetchRevocations(Lodestar client, Authenticator authenticator) {
    ClientInternals.getContext(client)
        .call(RevocationRpcs.LIST_REVOKED_CALLERS, Empty.INSTANCE)
        .thenAccept(revoked -> authenticator.setRevokedClients(revoked.names()))
        .exceptionally(
            failure -> {
              LOG.warn("Cannot read the revoked callers: {}", failure.getMessage());
              return null;
            })
        .join();
  }
}
