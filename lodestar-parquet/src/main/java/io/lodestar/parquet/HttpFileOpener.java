package io.lodestar.parquet;

import com.google.common.base.Suppliers;
import com.google.common.base.Throwables;
import io.lodestar.parquet.remote.RequestPacer;
import io.lodestar.parquet.remote.RequestRefusedException;
import io.lodestar.parquet.remote.ThrottledException;
import java.io.EOFException;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpTimeoutException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Reads presigned URLs with range requests, which a {@link RequestPacer} paces and repeats. A
 * deleted file fails at once with {@link FileNotFoundException}, and an expired or forbidden URL
 * with {@link RequestRefusedException}, because only a new plan can help.
 */
public final class HttpFileOpener implements FileOpener {
  public static final Duration DEFAULT_REQUEST_TIMEOUT = Duration.ofSeconds(10);

  /** Less than that of a node, whose commits must continue beside any number of readers. */
  private static final int PACER_WEIGHT = 1;

  private static final int MAX_ERROR_BODY_BYTES = 512;
  private static final Pattern ERROR_CODE = Pattern.compile("<Code>(\\w+)</Code>");

  /** Further requests wait in a queue, where no timeout runs. */
  private static final int MAX_CONCURRENT_REQUEST_COUNT = 256;

  private final Executor executor = RangeSource.newReadExecutor(MAX_CONCURRENT_REQUEST_COUNT);
  private final RequestPacer pacer =
      new RequestPacer(PACER_WEIGHT, RequestPacer.DEFAULT_THROTTLING_TIMEOUT);
  private final Duration requestTimeout;

  /** Created on first use, because it starts a thread. */
  private final Supplier<HttpClient> client =
      Suppliers.memoize(
          () ->
              HttpClient.newBuilder()
                  .version(HttpClient.Version.HTTP_1_1)
                  .followRedirects(HttpClient.Redirect.NORMAL)
                  .build());

  /** {@code requestTimeout} is how long one attempt may receive nothing. */
  public HttpFileOpener(Duration requestTimeout) {
    this.requestTimeout = requestTimeout;
  }

  @Override
  public RangeSource open(String location, long fileLength) {
    URI uri = URI.create(location);
    return RangeSource.withExecutor(
        (position, array, offset, length) -> fetchWithRetries(uri, position, array, offset, length),
        executor);
  }

  private void fetchWithRetries(URI uri, long position, byte[] array, int offset, int length)
      throws IOException {
    String fileName = FileSlice.removeQuery(uri.toString());
    try {
      pacer.sendRequest(
          () -> {
            fetchRange(uri, position, new BodyReceiver(array, offset, length));
            return array;
          });
    } catch (FileNotFoundException e) {
      throw new FileNotFoundException(fileName + " does not exist: " + e.getMessage());
    } catch (IOException e) {
      Throwables.throwIfInstanceOf(e, InterruptedIOException.class);
      // The reader tells a truncated file by its cause.
      throw new IOException(
          "cannot read " + fileName + ": " + e.getMessage(),
          e.getCause() instanceof EOFException ? e.getCause() : e);
    }
  }

  private void fetchRange(URI uri, long position, BodyReceiver body) throws IOException {
    int length = body.getExpectedLength();
    HttpRequest request =
        HttpRequest.newBuilder(uri)
            .header("Range", "bytes=" + position + "-" + (position + length - 1))
            .build();
    byte[] errorBytes = new byte[MAX_ERROR_BODY_BYTES];
    var errorBody = new BodyReceiver(errorBytes, 0, errorBytes.length);
    CompletableFuture<HttpResponse<Void>> response =
        client
            .get()
            .sendAsync(
                request,
                head ->
                    HttpResponse.BodySubscribers.fromSubscriber(
                        head.statusCode() / 100 == 2 ? body : errorBody));
    int status;
    try {
      status = awaitResponse(response, body).statusCode();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while reading a history file");
    } finally {
      body.close();
      response.cancel(true);
    }
    if (status / 100 != 2) {
      throw convertStatus(status, new String(errorBytes, StandardCharsets.UTF_8));
    }
    if (body.getReceivedLength() != length) {
      String problem =
          "HTTP status "
              + status
              + " with "
              + body.getReceivedLength()
              + " bytes; expected "
              + length;
      boolean isTruncated = status == 206 && body.getReceivedLength() < length;
      throw isTruncated ? new EOFException(problem) : new IOException(problem);
    }
  }

  /** Quotes only the code of {@code errorBody}, whose other fields can repeat the signature. */
  private static IOException convertStatus(int status, String errorBody) {
    Matcher code = ERROR_CODE.matcher(errorBody);
    String problem = "HTTP status " + status + (code.find() ? " (" + code.group(1) + ")" : "");
    if (ThrottledException.isThrottlingStatus(status)) {
      return new ThrottledException(problem);
    }
    return switch (status) {
      case 400, 401, 403 ->
          new RequestRefusedException(
              "the blob store denied access with "
                  + problem
                  + "; the URL has expired, or the store's policy forbids reads by the nodes'"
                  + " credentials or from this client");
      case 404 -> new FileNotFoundException(problem);
      case 416 -> new EOFException(problem);
      default -> new IOException(problem);
    };
  }

  /**
   * The client's own timeout ends at the response headers, and would miss a body that stalls. A
   * limit on the total time would fail concurrent requests that share a slow link.
   */
  private HttpResponse<Void> awaitResponse(
      CompletableFuture<HttpResponse<Void>> response, BodyReceiver body)
      throws IOException, InterruptedException {
    while (true) {
      try {
        return response.get(requestTimeout.toNanos() - body.getIdleNanos(), TimeUnit.NANOSECONDS);
      } catch (ExecutionException e) {
        throw new IOException(String.valueOf(e.getCause()), e);
      } catch (TimeoutException e) {
        if (body.getIdleNanos() >= requestTimeout.toNanos()) {
          throw new HttpTimeoutException("no data for " + requestTimeout.toMillis() + " ms");
        }
      }
    }
  }
}
