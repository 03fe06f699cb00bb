package io.lodestar.kafka.metrics;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsExchange;
import com.sun.net.httpserver.HttpsParameters;
import com.sun.net.httpserver.HttpsServer;
import io.lodestar.core.security.AuthenticationException;
import io.lodestar.core.security.Authenticator;
import io.lodestar.core.security.Caller;
import io.lodestar.core.security.Grant;
import io.lodestar.core.security.Permission;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Instant;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLParameters;

/** Serves {@code GET /metrics} until the process ends. */
public final class MetricsEndpoint {
  private static final String PATH = "/metrics";
  private static final String PLAIN_TEXT = "text/plain; charset=utf-8";

  private MetricsEndpoint() {}

  public static void startPlain(InetSocketAddress address, GatewayMetrics metrics)
      throws IOException {
    startServer(HttpServer.create(address, 0, PATH, exchange -> sendMetrics(exchange, metrics)));
  }

  /** Like a node, this requires {@code monitor:*}, from a client certificate or a bearer token. */
  public static void startSecure(
      InetSocketAddress address,
      GatewayMetrics metrics,
      SSLContext context,
      Authenticator authenticator)
      throws IOException {
    HttpsServer server =
        HttpsServer.create(
            address,
            0,
            PATH,
            exchange -> sendIfPermitted((HttpsExchange) exchange, metrics, authenticator));
    server.setHttpsConfigurator(
        new HttpsConfigurator(context) {
          @Override
          public void configure(HttpsParameters connection) {
            SSLParameters parameters = context.getDefaultSSLParameters();
            parameters.setProtocols(new String[] {"TLSv1.3"});
            parameters.setWantClientAuth(true);
            connection.setSSLParameters(parameters);
          }
        });
    startServer(server);
  }

  private static void startServer(HttpServer server) {
    server.setExecutor(Thread::startVirtualThread);
    server.start();
  }

  private static void sendIfPermitted(
      HttpsExchange exchange, GatewayMetrics metrics, Authenticator authenticator)
      throws IOException {
    String header = requireNonNullElse(exchange.getRequestHeaders().getFirst("Authorization"), "");
    Caller caller;
    try {
      caller =
          authenticator.authenticate(
              exchange.getSSLSession(), header.replaceFirst("(?i)^Bearer +", ""), Instant.now());
    } catch (AuthenticationException e) {
      sendResponse(exchange, 401, PLAIN_TEXT, (e.getMessage() + "\n").getBytes(UTF_8));
      return;
    }
    if (caller.hasPermission(Permission.MONITOR, Grant.ALL_TABLES)) {
      sendMetrics(exchange, metrics);
    } else {
      String denial = caller.formatDenial(Permission.MONITOR, Grant.ALL_TABLES);
      sendResponse(exchange, 403, PLAIN_TEXT, (denial + "\n").getBytes(UTF_8));
    }
  }

  private static void sendMetrics(HttpExchange exchange, GatewayMetrics metrics)
      throws IOException {
    sendResponse(exchange, 200, PrometheusTextFormatWriter.CONTENT_TYPE, metrics.formatText());
  }

  private static void sendResponse(
      HttpExchange exchange, int status, String contentType, byte[] body) throws IOException {
    try (exchange) {
      exchange.getResponseHeaders().set("Content-Type", contentType);
      exchange.sendResponseHeaders(status, body.length);
      exchange.getResponseBody().write(body);
    }
  }
}
