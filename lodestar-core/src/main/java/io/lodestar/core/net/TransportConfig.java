package io.lodestar.core.net;

import static com.google.common.base.Preconditions.checkArgument;

import io.lodestar.core.security.Credentials;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The settings of a process's connections.
 *
 * @param credentials turns on TLS and authentication; null means plain TCP
 * @param revokedCallers the names of callers whose certificates and tokens are refused
 * @param maxConnections the limit on inbound connections of clients
 */
public record TransportConfig(
    @Nullable Credentials credentials, Set<String> revokedCallers, int maxConnections) {
  public static final TransportConfig DEFAULT = new TransportConfig(null, Set.of(), 20_000);

  public TransportConfig {
    checkArgument(maxConnections > 0, "maxConnections=%s must be positive", maxConnections);
    revokedCallers = Set.copyOf(revokedCallers);
  }

  public TransportConfig withCredentials(@Nullable Credentials newCredentials) {
    return new TransportConfig(newCredentials, revokedCallers, maxConnections);
  }
}
