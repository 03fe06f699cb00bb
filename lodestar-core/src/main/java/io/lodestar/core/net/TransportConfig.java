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
 * @param maxResponseFlushRate the limit on the socket writes per second of one event loop to the
 *     inbound connections of clients, or 0
 * @param maxFlushRate the same for its other connections. Neither limits the control endpoint.
 */
public record TransportConfig(
    @Nullable Credentials credentials,
    Set<String> revokedCallers,
    int maxConnections,
    int maxResponseFlushRate,
    int maxFlushRate) {
  public static final int MAX_FLUSH_RATE = 1_000_000;

  public static final TransportConfig DEFAULT = new TransportConfig(null, Set.of(), 20_000, 0, 0);

  public TransportConfig {
    checkArgument(maxConnections > 0, "maxConnections=%s must be positive", maxConnections);
    checkFlushRate(maxResponseFlushRate);
    checkFlushRate(maxFlushRate);
    revokedCallers = Set.copyOf(revokedCallers);
  }

  public TransportConfig withCredentials(@Nullable Credentials newCredentials) {
    return new TransportConfig(
        newCredentials, revokedCallers, maxConnections, maxResponseFlushRate, maxFlushRate);
  }

  public TransportConfig withMaxFlushRates(int responseRate, int otherRate) {
    return new TransportConfig(
        credentials, revokedCallers, maxConnections, responseRate, otherRate);
  }

  /** Throws {@link IllegalArgumentException} unless {@code rate} is a valid limit on flushes. */
  public static void checkFlushRate(int rate) {
    checkArgument(
        rate >= 0 && rate <= MAX_FLUSH_RATE,
        "flush rate %s is outside 0..%s",
        rate,
        MAX_FLUSH_RATE);
  }
}
