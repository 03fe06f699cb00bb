package io.lodestar.server.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import com.google.common.base.Utf8;
import io.lodestar.core.rpc.Json;
import io.lodestar.core.security.Authenticator;
import io.lodestar.core.security.Caller;
import io.lodestar.core.security.Permission;
import java.io.BufferedOutputStream;
import java.io.ByteArrayOutputStream;
import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.URLDecoder;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/** One HTTP request and its response. */
public final class HttpCall {
  /** Writes the same bytes each time that it is called. */
  public interface BodyWriter {
    void writeBody(OutputStream output) throws IOException;
  }

  /** Far more than any resource has. A short part takes many times its length in memory. */
  private static final int MAX_URL_PART_COUNT = 100;

  private final HttpExchange exchange;
  private final String rawPath;
  private final Caller caller;
  private final @Nullable Authenticator authenticator;

  HttpCall(
      HttpExchange exchange, String rawPath, Caller caller, @Nullable Authenticator authenticator) {
    this.authenticator = authenticator;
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
    return exchange.getMethod();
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
    return splitUrl(rawPath, '/', "path segments").stream()
        .map(segment -> decodeComponent(segment.replace("+", "%2B")))
        .toList();
  }

  /** Returns the value of a query parameter. Throws status 400 if any parameter is repeated. */
  public Optional<String> getQueryParameter(String name) {
    return Optional.ofNullable(parseQuery().get(name));
  }

  /** Throws status 400 for any other query parameter, so that a misspelled one is not ignored. */
  public void checkQueryParameters(String... allowedNames) {
    for (String name : parseQuery().keySet()) {
      if (!List.of(allowedNames).contains(name)) {
        throw new HttpException(
            400, "unknown parameter '" + name + "'; expected one of " + List.of(allowedNames));
      }
    }
  }

  public Optional<String> getHeader(String name) {
    return Optional.ofNullable(exchange.getRequestHeader(name));
  }

  /** Reads the body, or throws status 413 if it is longer than {@code maxBytes}. */
  public byte[] readBody(int maxBytes) throws IOException {
    return readBody(maxBytes, _ -> {});
  }

  /** Also passes the body's length to {@code onGrowth}, before each part is stored. */
  public byte[] readBody(int maxBytes, IntConsumer onGrowth) throws IOException {
    var body = new ByteArrayOutputStream();
    if (!exchange.copyBody(body, maxBytes, onGrowth)) {
      throw new HttpException(413, "the request body exceeds the limit of " + maxBytes + " bytes");
    }
    checkAccess();
    return body.toByteArray();
  }

  /** Sets a response header, before the response is sent. */
  public void setHeader(String name, String value) {
    exchange.setResponseHeader(name, value);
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
    exchange.sendResponse(status, body);
  }

  /** Sends a body of any length in constant memory. It is produced once more if it is long. */
  public void sendBody(int status, String contentType, BodyWriter body) throws IOException {
    var probe = new BodyProbe();
    body.writeBody(probe);
    if (probe.hasWholeBody()) {
      sendBytes(status, contentType, probe.toByteArray());
      return;
    }
    setHeader("Content-Type", contentType);
    var output =
        new BufferedOutputStream(
            exchange.openLongResponse(status, probe.getLength()), HttpExchange.MAX_WRITE_BYTES);
    body.writeBody(output);
    output.flush();
  }

  /**
   * Declares that the response never ends, so that a stopping node does not wait for it, and a
   * client that acknowledges nothing is disconnected. So is one that accepts no data, while {@code
   * isSlotNeeded}.
   */
  public void markEndless(BooleanSupplier isSlotNeeded) {
    exchange.markEndless(isSlotNeeded);
  }

  /**
   * Starts a chunked response, which ends when the handler returns. If the handler throws instead,
   * the connection is cut, so that the client cannot take a partial body for a complete one.
   * HTTP/1.0 has no chunks, and gets status 505.
   */
  public OutputStream openStream(int status, String contentType) throws IOException {
    setHeader("Content-Type", contentType);
    return new FilterOutputStream(exchange.openChunkedResponse(status)) {
      @Override
      public void write(byte[] array, int offset, int length) throws IOException {
        checkAccess();
        out.write(array, offset, length);
      }
    };
  }

  private void checkAccess() {
    String refusal =
        authenticator == null ? null : authenticator.findRefusal(caller, Instant.now());
    if (refusal != null) {
      throw new HttpException(401, refusal);
    }
  }

  private Map<String, String> parseQuery() {
    String query = Objects.requireNonNullElse(exchange.getUri().getRawQuery(), "");
    Map<String, String> parameters = new LinkedHashMap<>();
    for (String pair : splitUrl(query, '&', "parameters")) {
      String[] parts = pair.split("=", 2);
      String name = decodeComponent(parts[0]);
      if (parameters.put(name, parts.length == 2 ? decodeComponent(parts[1]) : "") != null) {
        throw new HttpException(400, "parameter '" + name + "' is repeated; pass it once");
      }
    }
    return parameters;
  }

  private static List<String> splitUrl(String text, char separator, String description) {
    List<String> parts =
        Splitter.on(separator).omitEmptyStrings().limit(MAX_URL_PART_COUNT + 1).splitToList(text);
    if (parts.size() > MAX_URL_PART_COUNT) {
      throw new HttpException(
          400, "the URL has more than " + MAX_URL_PART_COUNT + " " + description);
    }
    return parts;
  }

  /** Each character of a raw URL is one byte, as is each escape. Together they must be UTF-8. */
  private static String decodeComponent(String raw) {
    byte[] bytes = URLDecoder.decode(raw, ISO_8859_1).getBytes(ISO_8859_1);
    if (!Utf8.isWellFormed(bytes)) {
      throw new HttpException(400, "the URL is not percent-encoded UTF-8");
    }
    return new String(bytes, UTF_8);
  }
}
