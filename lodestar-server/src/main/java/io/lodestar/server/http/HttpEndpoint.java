package io.lodestar.server.http;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import com.google.common.net.HostAndPort;
import com.google.common.net.InetAddresses;
import io.lodestar.core.net.TlsContexts;
import io.lodestar.core.net.TransportConfig;
import io.lodestar.core.runtime.Address;
import io.lodestar.core.security.AuthenticationException;
import io.lodestar.core.security.Authenticator;
import io.lodestar.core.security.Caller;
import io.lodestar.core.security.Credentials;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's HTTP server. With credentials it serves HTTPS, and authenticates each request by its
 * bearer token or client certificate. Thread-safe.
 */
public final class HttpEndpoint implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(HttpEndpoint.class);
  private static final String BEARER_PREFIX = "Bearer ";

  /** The one path that is served before {@link #markStarted}. */
  public static final String HEALTH_PATH = "/health";

  /** A connection's buffers take up to about 100 KiB. */
  private static final int MAX_CONNECTION_COUNT =
      Math.clamp(Runtime.getRuntime().maxMemory() >> 20, 256, 4096);

  private static final Duration CLIENT_TIMEOUT = Duration.ofSeconds(60);

  private record Route(HttpHandler handler, boolean anonymous) {}

  private record InlineRoute(String prefix, String suffix, InlineHandler handler) {}

  private final class InlineRouter implements InlineRequests.Router {
    @Override
    public boolean isCandidate(String target) {
      return started && inlineRoutes.stream().anyMatch(route -> target.contains(route.suffix()));
    }

    @Override
    public CompletableFuture<byte[]> handleInline(HttpExchange exchange, byte[] body) {
      checkRequest(exchange);
      String path = exchange.getUri().getRawPath();
      checkAdmission(path);
      for (InlineRoute route : inlineRoutes) {
        if (path.startsWith(route.prefix()) && path.endsWith(route.suffix())) {
          String subpath = path.substring(route.prefix().length());
          return route
              .handler()
              .handle(
                  new HttpCall(exchange, subpath, authenticateCaller(exchange), authenticator),
                  body);
        }
      }
      throw new HttpException(404, "no inline handler for the path " + path);
    }
  }

  private final List<InlineRoute> inlineRoutes = new CopyOnWriteArrayList<>();
  private final HttpListener listener;
  private final ConnectionLimiter limiter;
  private final RequestDrainer drainer = new RequestDrainer();
  private final boolean isLoopback;
  private final @Nullable Authenticator authenticator;

  /** Of two prefixes that match a path, the longer comes first. */
  private final Map<String, Route> routes = new ConcurrentSkipListMap<>(Comparator.reverseOrder());

  private final Set<String> monitoringPaths = ConcurrentHashMap.newKeySet();

  private volatile boolean started;

  /** Completes when the requests for {@link #heldPrefixes} stop waiting for the start. */
  private final CompletableFuture<Boolean> holdEnd = new CompletableFuture<>();

  private volatile List<String> heldPrefixes = List.of();

  /** Starts to listen on {@code address}. */
  public HttpEndpoint(Address address, TransportConfig transport) throws IOException {
    this(address, transport, CLIENT_TIMEOUT, MAX_CONNECTION_COUNT);
  }

  HttpEndpoint(
      Address address, TransportConfig transport, Duration clientTimeout, int maxConnectionCount)
      throws IOException {
    Credentials credentials = transport.credentials();
    authenticator =
        credentials == null ? null : new Authenticator(credentials, transport.revokedCallers());
    InetAddress host = InetAddress.getAllByName(address.host())[0];
    isLoopback = host.isLoopbackAddress();
    limiter = new ConnectionLimiter(maxConnectionCount);
    listener =
        new HttpListener(
            new InetSocketAddress(host, address.port()),
            credentials == null ? null : TlsContexts.createServerContext(credentials),
            limiter,
            drainer,
            clientTimeout,
            this::serveExchange,
            new InlineRouter());
  }

  public int getPort() {
    return listener.getPort();
  }

  /** Serves the path {@code prefix}, such as {@code /v1/tables}, and those below it. */
  public void addHandler(String prefix, HttpHandler handler) {
    addRoute(prefix, new Route(handler, false));
  }

  /** Like {@link #addHandler}, without authentication: the caller holds no permission. */
  public void addAnonymousHandler(String prefix, HttpHandler handler) {
    addRoute(prefix, new Route(handler, true));
  }

  /** Gives {@code handler} a first try at the paths below {@code prefix} with {@code suffix}. */
  public void addInlineHandler(String prefix, String suffix, InlineHandler handler) {
    inlineRoutes.add(new InlineRoute(prefix + "/", suffix, handler));
  }

  /** Lets requests for exactly {@code path} use the slots that other requests cannot fill. */
  public void addMonitoringPath(String path) {
    monitoringPaths.add(path);
  }

  /**
   * Declares that every handler has been added. Until then requests get status 503, because a
   * client would take 404 for a missing table.
   */
  public void markStarted() {
    started = true;
    holdEnd.complete(true);
  }

  /**
   * For the next {@code duration}, makes the requests below {@code prefixes} wait for {@link
   * #markStarted} instead of failing. A load balancer may not have noticed a quick restart.
   */
  public void holdRequestsUntilStarted(List<String> prefixes, Duration duration) {
    heldPrefixes = prefixes;
    var unused = holdEnd.completeOnTimeout(true, duration.toNanos(), TimeUnit.NANOSECONDS);
  }

  /**
   * Refuses new connections, which a load balancer can safely retry on another node, and waits up
   * to {@code timeout} for the requests of the open ones.
   */
  public void drainRequests(Duration timeout) {
    listener.stopAccepting();
    holdEnd.complete(true);
    drainer.drainRequests(timeout, limiter::hasChannels);
  }

  @Override
  public void close() {
    listener.close();
  }

  private void addRoute(String prefix, Route route) {
    checkArgument(prefix.startsWith("/"), "prefix '%s' does not start with a slash", prefix);
    checkState(
        routes.putIfAbsent(prefix, route) == null, "prefix '%s' already has a handler", prefix);
  }

  private void serveExchange(HttpExchange exchange) throws IOException {
    try {
      checkRequest(exchange);
      dispatchRequest(exchange);
    } catch (RuntimeException e) {
      if (exchange.hasResponseStarted()) {
        // The server closes the connection without the final chunk.
        throw new IOException("the handler failed after the response had started", e);
      }
      HttpException failure = HttpException.from(e);
      if (failure.getStatus() == 500) {
        LOG.warn("Request for {} failed", exchange.getUri().getRawPath(), e);
      }
      new HttpCall(exchange, "", createAnonymousCaller(), authenticator)
          .sendJson(failure.getStatus(), failure.describe());
    }
  }

  private void checkRequest(HttpExchange exchange) {
    exchange.setResponseHeader("X-Content-Type-Options", "nosniff");
    exchange.checkHead();
    checkOrigin(exchange);
  }

  private void checkAdmission(String path) {
    drainer.checkAdmission();
    limiter.checkRequestCount(monitoringPaths.contains(path));
  }

  private void dispatchRequest(HttpExchange exchange) throws IOException {
    String path = exchange.getUri().getRawPath();
    if (!started && heldPrefixes.stream().anyMatch(path::startsWith)) {
      limiter.checkRequestCount(/* isMonitoring= */ false);
      holdEnd.join();
    }
    if (!started && !path.equals(HEALTH_PATH)) {
      throw new HttpException(503, "the node is starting");
    }
    if (!path.equals(HEALTH_PATH)) {
      checkAdmission(path);
    }
    for (var entry : routes.entrySet()) {
      String prefix = entry.getKey();
      if (path.equals(prefix) || path.startsWith(prefix.endsWith("/") ? prefix : prefix + "/")) {
        Route route = entry.getValue();
        Caller caller = route.anonymous() ? createAnonymousCaller() : authenticateCaller(exchange);
        route
            .handler()
            .handle(new HttpCall(exchange, path.substring(prefix.length()), caller, authenticator));
        return;
      }
    }
    throw new HttpException(started ? 404 : 503, "no such path: " + path);
  }

  /**
   * Keeps the pages of other sites away from a server that trusts whoever can reach it: directly,
   * and through a host name that is rebound to the loopback address.
   */
  private void checkOrigin(HttpExchange exchange) {
    String host = exchange.getRequestHeader("Host");
    String origin = exchange.getRequestHeader("Origin");
    if (origin != null && !origin.endsWith("://" + host)) {
      throw new HttpException(403, "cross-origin requests are refused");
    }
    if (host != null && authenticator == null && isLoopback) {
      String hostName = HostAndPort.fromString(host).getHost();
      if (!hostName.equals("localhost") && !InetAddresses.isInetAddress(hostName)) {
        throw new HttpException(403, "this server answers only to 'localhost' and to IP addresses");
      }
    }
  }

  /** See {@link Authenticator#setRevokedClients}. */
  public void setRevokedClients(List<String> names) {
    if (authenticator != null) {
      authenticator.setRevokedClients(names);
    }
  }

  private Caller authenticateCaller(HttpExchange exchange) {
    if (authenticator == null) {
      return Caller.UNRESTRICTED;
    }
    String header = Objects.requireNonNullElse(exchange.getRequestHeader("Authorization"), "");
    boolean hasToken = header.regionMatches(true, 0, BEARER_PREFIX, 0, BEARER_PREFIX.length());
    String token = hasToken ? header.substring(BEARER_PREFIX.length()).strip() : "";
    try {
      return exchange.getConnection().authenticateCaller(authenticator, token);
    } catch (AuthenticationException e) {
      exchange.setResponseHeader("WWW-Authenticate", "Bearer");
      throw new HttpException(401, String.valueOf(e.getMessage()));
    }
  }

  private static Caller createAnonymousCaller() {
    return new Caller("anonymous", List.of());
  }
}
