package io.lodestar.server.http;

import java.io.IOException;

/**
 * Serves the requests under one path prefix. Each runs on its own virtual thread, and may block.
 */
@FunctionalInterface
public interface HttpHandler {
  /**
   * Sends the response. If it throws before that, an {@link HttpException}, an {@link RpcException}
   * or an {@link IllegalArgumentException} becomes the matching status, with the body {@code
   * {"error": message}}.
   */
  void handle(HttpCall call) throws IOException;
}
