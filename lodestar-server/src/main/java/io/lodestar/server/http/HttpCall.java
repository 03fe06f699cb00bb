package io.lodestar.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import com.sun.net.httpserver.HttpExchange;
import io.lodestar.core.rpc.Json;
import io.lodestar.core.security.Caller;
import io.lodestar.core.security.Permission;
import java.io.IOException;
import java.io.OutputStream;
import java.net.URLDecoder;
import java.util.List;
import java.util.Objects;
import java.util.Optional;

/** One HTTP request and its response. */
public final class HttpCall {
  private final HttpExchange exchange;
  private final SendWatchdog watchdog;
  private final String rawPath;
  private final Caller caller;

  HttpCall(HttpExchange exchange, SendWatchdog watchdog, String rawPath, Caller caller) {
    this.watchdog = watchdog;
    this.exchange = exchange;
    this.rawPath = rawPath;
    this.caller = caller;
  }

  /** Returns the authenticated caller, whose permissions the handler must check. */
  public Caller getCaller() {
    return caller;
  }

  /** Throws status 403 unless the caller holds {@code permission} on {@code tableName}. */
  public void checkPermission(Permission permission, String tableName) {
    if (!caller.hasPermission(permission, tableName)) {
      throw new HttpException(403, caller.formatDenial(permission, tableName));
    }
  }

  public String getMethod() {
    return exchange.getRequestMethod();
  }

  /** Throws status 405 unless the request uses one of {@code methods}. */
  public void checkMethod(String... methods) {
    if (!List.of(methods).contains(getMethod())) {
      setHeader("Allow", String.join(", ", methods));
      throw new HttpException(405, "method " + getMethod() + " is not allowed here");
    }
  }

  /** Returns the decoded, non-empty segments of the path after the handler's prefix. */
  public List<String> getPathSegments() {
    return Splitter.on('/')
        .omitEmptyStrings()
        .splitToStream(rawPath)
        .map(segment -> URLDecoder.decode(segment.replace("+", "%2B"), UTF_8))
        .toList();
  }

  /** Returns the first value of a query parameter. */
  public Optional<String> getQueryParameter(String name) {
    String query = Objects.requireNonNullElse(exchange.getRequestURI().getRawQuery(), "");
    return Splitter.on('&')
        .splitToStream(query)
        .map(pair -> pair.split("=", 2))
        .filter(pair -> pair[0].equals(name))
        .map(pair -> pair.length == 2 ? URLDecoder.decode(pair[1], UTF_8) : "")
        .findFirst();
  }

  /** Throws status 400 for any other query parameter, so that a misspelled one is not ignored. */
  public void checkQueryParameters(String... allowedNames) {
    String query = Objects.requireNonNullElse(exchange.getRequestURI().getRawQuery(), "");
    for (String pair : Splitter.on('&').omitEmptyStrings().split(query)) {
      String name = pair.split("=", 2)[0];
      if (!List.of(allowedNames).contains(name)) {
        throw new HttpException(
            400, "unknown parameter '" + name + "'; expected one of " + List.of(allowedNames));
      }
    }
  }

  public Optional<String> getHeader(String name) {
    return Optional.ofNullable(exchange.getRequestHeaders().getFirst(name));
  }

  /** Reads the body, or throws status 413 if it is longer than {@code maxBytes}. */
  public byte[] readBody(int maxBytes) throws IOException {
    byte[] body = exchange.getRequestBody().readNBytes(maxBytes + 1);
    if (body.length > maxBytes) {
      throw new HttpException(413, "the request body exceeds the limit of " + maxBytes + " bytes");
    }
    return body;
  }

  /** Sets a response header, before the response is sent. */
  public void setHeader(String name, String value) {
    exchange.getResponseHeaders().set(name, value);
  }

  /** Sends {@code value} as {@link Json#encode} writes it. */
  public void sendJson(int status, Object value) throws IOException {
    sendBytes(status, "application/json", Json.encode(value));
  }

  public void sendText(int status, String text) throws IOException {
    sendBytes(status, "text/plain; charset=utf-8", text.getBytes(UTF_8));
  }

  /** Sends the whole response. A HEAD request gets only its headers. */
  public void sendBytes(int status, String contentType, byte[] body) throws IOException {
    setHeader("Content-Type", contentType);
    boolean hasBody = body.length > 0 && !getMethod().equals("HEAD");
    exchange.sendResponseHeaders(status, hasBody ? body.length : -1);
    if (hasBody) {
      watchdog.watchBody(exchange.getResponseBody()).write(body);
    }
  }

  /**
   * Starts a chunked response, which ends when the handler returns. If the handler throws instead,
   * the connection is cut, so that the client cannot take a partial body for a complete one.
   */
  public OutputStream openStream(int status, String contentType) throws IOException {
    setHeader("Content-Type", contentType);
    exchange.sendResponseHeaders(status, 0);
    return watchdog.watchBody(exchange.getResponseBody());
  }
}
