package io.lodestar.parquet;

import com.google.common.base.Suppliers;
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
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;

/**
 * Reads presigned URLs with range requests. A request that fails or exceeds its timeout is retried.
 * An expired URL or a deleted file fails at once with {@link FileNotFoundException}, because only a
 * new plan can help.
 */
public final class HttpFileOpener implements FileOpener {
  public static final Duration DEFAULT_REQUEST_TIMEOUT = Duration.ofSeconds(10);

  private static final int MAX_ATTEMPT_COUNT = 3;
  private static final long RETRY_DELAY_MILLIS = 100;

  /** Larger reads are split, so that the timeout demands no more than a modest bandwidth. */
  private static final int MAX_REQUEST_BYTES = 4 << 20;

  private final Duration requestTimeout;

  /** Created on first use, because it starts a thread. */
  private final Supplier<HttpClient> client =
      Suppliers.memoize(() -> HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build());

  /** {@code requestTimeout} covers one attempt, from connecting to the last byte of the body. */
  public HttpFileOpener(Duration requestTimeout) {
    this.requestTimeout = requestTimeout;
  }

  @Override
  public RangeSource open(String location, long fileLength) {
    URI uri = URI.create(location);
    return (position, array, offset, length) -> {
      for (int readCount = 0; readCount < length; readCount += MAX_REQUEST_BYTES) {
        byte[] body =
            fetchWithRetries(
                uri, position + readCount, Math.min(MAX_REQUEST_BYTES, length - readCount));
        System.arraycopy(body, 0, array, offset + readCount, body.length);
      }
    };
  }

  private byte[] fetchWithRetries(URI uri, long position, int length) throws IOException {
    String fileName = FileSlice.removeQuery(uri.toString());
    try {
      for (int attempt = 1; ; attempt++) {
        try {
          return fetchRange(uri, fileName, position, length);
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

  private byte[] fetchRange(URI uri, String fileName, long position, int length)
      throws IOException, InterruptedException {
    HttpRequest request =
        HttpRequest.newBuilder(uri)
            .header("Range", "bytes=" + position + "-" + (position + length - 1))
            .build();
    // The client's own timeout ends at the response headers, and would miss a body that stalls.
    CompletableFuture<HttpResponse<byte[]>> future =
        client.get().sendAsync(request, HttpResponse.BodyHandlers.ofByteArray());
    HttpResponse<byte[]> response;
    try {
      response = future.get(requestTimeout.toNanos(), TimeUnit.NANOSECONDS);
    } catch (ExecutionException e) {
      throw new IOException(String.valueOf(e.getCause()), e);
    } catch (TimeoutException e) {
      throw new HttpTimeoutException(
          "no complete response within " + requestTimeout.toMillis() + " ms");
    } finally {
      future.cancel(true);
    }
    int status = response.statusCode();
    if (status == 400 || status == 403 || status == 404) {
      throw new FileNotFoundException(
          fileName + " is deleted or its URL has expired: HTTP status " + status);
    }
    if (status / 100 != 2 || response.body().length != length) {
      throw new IOException(
          "HTTP status "
              + status
              + " with "
              + response.body().length
              + " bytes; expected "
              + length);
    }
    return response.body();
  }
}
