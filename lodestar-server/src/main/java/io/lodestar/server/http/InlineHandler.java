package io.lodestar.server.http;

import java.util.concurrent.CompletableFuture;

/**
 * Serves small POST requests without side effects on their connection's event loop, which saves the
 * thread switches of an {@link HttpHandler}. It must not block.
 */
@FunctionalInterface
public interface InlineHandler {
  /** The longest body of a response. */
  int MAX_RESPONSE_BYTES = HttpExchange.MAX_WRITE_BYTES;

  /**
   * Returns the JSON body of a response with status 200, or fails it with an {@link HttpException}.
   * Any other failure, and any exception that this throws, passes the request to the path's {@link
   * HttpHandler}.
   */
  CompletableFuture<byte[]> handle(HttpCall call, byte[] body);
}
