package io.lodestar.parquet;

import com.google.common.base.Suppliers;
import java.io.EOFException;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpTimeoutException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;

/**
 * Reads presigned URLs with range requests. A request that fails or stalls is retried. An expired
 * URL or a deleted file fails at once with {@link FileNotFoundException}, because only a new plan
 * can help.
 */
public final class HttpFileOpener implements FileOpener {
  public static final Duration DEFAULT_REQUEST_TIMEOUT = Duration.ofSeconds(10);

  private static final int MAX_ATTEMPT_COUNT = 3;
  private static final long RETRY_DELAY_MILLIS = 100;

  /** Further requests wait in a queue, where no timeout runs. */
  private static final int MAX_CONCURRENT_REQUEST_COUNT = 256;

  private final Executor executor = RangeSource.newReadExecutor(MAX_CONCURRENT_REQUEST_COUNT);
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
      for (int attempt = 1; ; attempt++) {
        try {
          fetchRange(uri, fileName, position, new BodyReceiver(array, offset, length));
          return;
        } catch (FileNotFoundException e) {
          throw e;
        } catch (IOException e) {
          if (attempt == MAX_ATTEMPT_COUNT) {
            throw new IOException(
                "cannot read " + fileName + " in " + attempt + " attempts: " + e.getMessage(), e);
          }
          Thread.sleep(RETRY_DELAY_MILLIS * attempt);
        }
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while reading " + fileName);
    }
  }

  private void fetchRange(URI uri, String fileName, long position, BodyReceiver body)
      throws IOException, InterruptedException {
    int length = body.getExpectedLength();
    HttpRequest request =
        HttpRequest.newBuilder(uri)
            .header("Range", "bytes=" + position + "-" + (position + length - 1))
            .build();
    CompletableFuture<HttpResponse<Void>> response =
        client.get().sendAsync(request, HttpResponse.BodyHandlers.fromSubscriber(body));
    int status;
    try {
      status = awaitResponse(response, body).statusCode();
    } finally {
      body.close();
      response.cancel(true);
    }
    if (status == 400 || status == 403 || status == 404) {
      throw new FileNotFoundException(
          fileName + " is deleted or its URL has expired: HTTP status " + status);
    }
    if (status / 100 != 2 || body.getReceivedLength() != length) {
      String problem =
          "HTTP status "
              + status
              + " with "
              + body.getReceivedLength()
              + " bytes; expected "
              + length;
      boolean isTruncated = status == 416 || (status == 206 && body.getReceivedLength() < length);
      throw isTruncated ? new EOFException(problem) : new IOException(problem);
    }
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
