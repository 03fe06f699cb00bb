package io.lodestar.server.http;

import com.google.common.util.concurrent.Uninterruptibles;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/** Lets a handler wait for a result without holding its slot for a client that has left. */
public final class HandlerWaits {
  private static final long CHECK_INTERVAL_MILLIS = 250;

  /** The connection that the current thread serves. */
  static final ScopedValue<HttpConnection> CONNECTION = ScopedValue.newInstance();

  private HandlerWaits() {}

  /**
   * Returns the value of {@code result}, or throws its failure. If the request is {@linkplain
   * HttpConnection#isAbandoned abandoned}, it closes the connection and throws. An interrupt must
   * not turn a write that may apply into a rejection, so none is honored.
   */
  public static <T extends @Nullable Object> T await(CompletableFuture<T> result) {
    while (true) {
      try {
        Uninterruptibles.getUninterruptibly(result, CHECK_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
        return result.join();
      } catch (ExecutionException e) {
        throw e.getCause() instanceof RuntimeException cause
            ? cause
            : new CompletionException(e.getCause());
      } catch (TimeoutException e) {
        if (CONNECTION.isBound() && CONNECTION.get().isAbandoned()) {
          CONNECTION.get().close();
          throw new HttpException(504, "the client has closed the connection");
        }
      }
    }
  }
}
