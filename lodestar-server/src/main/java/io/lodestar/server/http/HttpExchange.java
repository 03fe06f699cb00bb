package io.lodestar.server.http;

import io.netty.buffer.Unpooled;
import io.netty.handler.codec.DateFormatter;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.EmptyHttpHeaders;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.util.ReferenceCountUtil;
import java.io.IOException;
import java.io.OutputStream;
import java.net.URI;
import java.net.URISyntaxException;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import java.util.concurrent.Future;
import java.util.function.BooleanSupplier;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The framing of one request and its response. Every response has a length or a final chunk, so a
 * client can tell a partial body from a complete one however the connection ends.
 */
final class HttpExchange implements AutoCloseable {
  /** The send timeout applies to each write, so a slow client may take longer for a large body. */
  static final int MAX_WRITE_BYTES = 64 << 10;

  private static final int MAX_DISCARDED_BYTES = 16 << 20;

  private final HttpConnection connection;
  private final HttpRequest request;
  private final RequestDrainer drainer;
  private final long startNanos = System.nanoTime();
  private final HttpHeaders responseHeaders = new DefaultHttpHeaders();
  private @Nullable URI uri;
  private boolean isMalformed;
  private boolean requestEnded;
  private boolean responseStarted;
  private boolean responseEnded;
  private boolean keepsAlive;
  private long responseBytes;
  private @Nullable Future<?> lostClientChecks;

  private HttpExchange(HttpConnection connection, HttpRequest request, RequestDrainer drainer) {
    this.drainer = drainer;
    this.connection = connection;
    this.request = request;
  }

  /** Waits for the head of the connection's next request. */
  static HttpExchange readRequest(HttpConnection connection, RequestDrainer drainer)
      throws IOException {
    HttpRequest request = connection.readHead();
    // The placeholder for a malformed head has an empty buffer.
    ReferenceCountUtil.release(request);
    return startRequest(connection, request, drainer);
  }

  static HttpExchange startRequest(
      HttpConnection connection, HttpRequest request, RequestDrainer drainer) {
    var exchange = new HttpExchange(connection, request, drainer);
    drainer.addExchange(exchange);
    return exchange;
  }

  void sendContinueIfExpected() throws IOException {
    if (HttpUtil.is100ContinueExpected(request)) {
      connection.writeMessage(
          new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.CONTINUE));
    }
  }

  void markEndless(BooleanSupplier isSlotNeeded) {
    drainer.removeExchange(this);
    // A quiet stream never fills its send buffer, so no write would time out for a lost client.
    lostClientChecks = connection.startLostClientChecks(isSlotNeeded);
  }

  @Override
  public void close() {
    connection.releaseResponseBytes(responseBytes);
    drainer.removeExchange(this);
    if (lostClientChecks != null) {
      // The connection of a refused stream can carry further requests.
      lostClientChecks.cancel(false);
    }
  }

  /**
   * Throws status 400 if the request's head is malformed or too long, and 503 if it lacks memory.
   */
  void checkHead() {
    checkSyntax(request);
    connection.checkHeadBytes();
  }

  String getMethod() {
    return request.method().name();
  }

  /** Returns the request's target, which has a path, or throws status 400. */
  URI getUri() {
    if (uri == null) {
      try {
        uri = new URI(request.uri());
      } catch (URISyntaxException e) {
        throw new HttpException(
            400, "the URL needs percent-encoding: " + e.getReason() + " at index " + e.getIndex());
      }
    }
    if (uri.isOpaque()) {
      throw new HttpException(400, "the URL has no path");
    }
    return uri;
  }

  /** Throws status 400 if the header is repeated. */
  @Nullable String getRequestHeader(String name) {
    List<String> values = request.headers().getAll(name);
    if (values.size() > 1) {
      throw new HttpException(400, "header '" + name + "' is repeated");
    }
    return values.isEmpty() ? null : values.getFirst();
  }

  HttpConnection getConnection() {
    return connection;
  }

  /**
   * Copies the rest of the request's body, or returns false if it exceeds {@code maxBytes}. {@code
   * onGrowth} gets each new length before the target has it.
   */
  boolean copyBody(OutputStream target, int maxBytes, IntConsumer onGrowth) throws IOException {
    long byteCount = 0;
    while (!requestEnded) {
      HttpContent part = connection.readContent(startNanos);
      try {
        checkSyntax(part);
        requestEnded = part instanceof LastHttpContent;
        byteCount += part.content().readableBytes();
        if (byteCount > maxBytes) {
          return false;
        }
        onGrowth.accept((int) byteCount);
        part.content().readBytes(target, part.content().readableBytes());
      } finally {
        part.release();
      }
    }
    return true;
  }

  void setResponseHeader(String name, String value) {
    responseHeaders.set(name, value);
  }

  boolean hasResponseStarted() {
    return responseStarted;
  }

  void sendResponse(int status, byte[] body) throws IOException {
    if (body.length > MAX_WRITE_BYTES && !getMethod().equals("HEAD")) {
      openLongResponse(status, body.length).write(body);
    } else {
      connection.writeMessage(createResponse(status, body));
    }
  }

  /** Returns the whole response, which the caller must write. */
  FullHttpResponse createResponse(int status, byte[] body) {
    responseHeaders.setInt("Content-Length", body.length);
    startResponse();
    responseEnded = true;
    return new DefaultFullHttpResponse(
        HttpVersion.HTTP_1_1,
        HttpResponseStatus.valueOf(status),
        Unpooled.wrappedBuffer(body, 0, getMethod().equals("HEAD") ? 0 : body.length),
        responseHeaders,
        EmptyHttpHeaders.INSTANCE);
  }

  /** Returns whether the response has allowed further requests on the connection. */
  boolean keepsAlive() {
    return keepsAlive;
  }

  /** Returns the unbuffered body of a response of {@code length} bytes, or throws status 503. */
  OutputStream openLongResponse(int status, long length) throws IOException {
    // Other methods may have had an effect, so their handlers reserve memory beforehand.
    if (status == 200 && getMethod().equals("GET")) {
      connection.reserveResponseBytes(length);
      responseBytes += length;
    }
    responseHeaders.set("Content-Length", length);
    sendHead(status);
    return newContentStream();
  }

  /** Returns the unbuffered body of a chunked response, which only {@link #finish} completes. */
  OutputStream openChunkedResponse(int status) throws IOException {
    if (request.protocolVersion().compareTo(HttpVersion.HTTP_1_1) < 0) {
      throw new HttpException(
          505,
          "this request needs HTTP/1.1, because in HTTP/1.0 a response that fails midway looks"
              + " complete; behind nginx, set proxy_http_version 1.1");
    }
    responseHeaders.set("Transfer-Encoding", "chunked");
    sendHead(status);
    return newContentStream();
  }

  private OutputStream newContentStream() {
    return new OutputStream() {
      @Override
      public void write(int value) throws IOException {
        sendContent(new byte[] {(byte) value}, 0, 1);
      }

      @Override
      public void write(byte[] array, int offset, int length) throws IOException {
        sendContent(array, offset, length);
      }
    };
  }

  /** Completes the response, and returns whether the connection can serve another request. */
  boolean finish() throws IOException {
    if (responseStarted && !responseEnded) {
      connection.writeMessage(LastHttpContent.EMPTY_LAST_CONTENT);
    }
    // Closing with an unread body would reset the connection before the client reads its refusal.
    return responseStarted
        && !isMalformed
        && copyBody(OutputStream.nullOutputStream(), MAX_DISCARDED_BYTES, _ -> {})
        && keepsAlive;
  }

  private void checkSyntax(HttpObject message) {
    if (message.decoderResult().isFailure()) {
      isMalformed = true;
      throw new HttpException(
          400, "malformed request: " + message.decoderResult().cause().getMessage());
    }
  }

  private void startResponse() {
    responseStarted = true;
    responseHeaders.set("Date", DateFormatter.format(Date.from(Instant.now())));
    keepsAlive = !isMalformed && !drainer.isDraining() && HttpUtil.isKeepAlive(request);
    responseHeaders.set("Connection", keepsAlive ? "keep-alive" : "close");
  }

  private void sendHead(int status) throws IOException {
    startResponse();
    connection.writeMessage(
        new DefaultHttpResponse(
            HttpVersion.HTTP_1_1, HttpResponseStatus.valueOf(status), responseHeaders));
  }

  private void sendContent(byte[] array, int offset, int length) throws IOException {
    for (int sentBytes = 0; sentBytes < length; sentBytes += MAX_WRITE_BYTES) {
      int partBytes = Math.min(MAX_WRITE_BYTES, length - sentBytes);
      connection.writeMessage(
          new DefaultHttpContent(Unpooled.wrappedBuffer(array, offset + sentBytes, partBytes)));
    }
  }
}
