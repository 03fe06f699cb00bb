package io.lodestar.server.http;

import io.lodestar.core.bytes.MalformedDataException;
import io.lodestar.core.rpc.RpcException;
import java.util.Map;

/** Ends a request with an error status. */
public final class HttpException extends RuntimeException {
  private final int status;

  public HttpException(int status, String message) {
    // An overload ends most requests with one, and nothing reports its stack trace.
    super(message, null, /* enableSuppression= */ true, /* writableStackTrace= */ false);
    this.status = status;
  }

  /** Converts the failure of a handler or of a future. An unexpected one gets status 500. */
  public static HttpException from(Throwable failure) {
    if (failure instanceof HttpException exception) {
      return exception;
    }
    if (failure instanceof MalformedDataException) {
      return new HttpException(400, String.valueOf(failure.getMessage()));
    }
    RpcException exception = RpcException.from(failure);
    int status =
        switch (exception.getError()) {
          case INVALID_ARGUMENT -> 400;
          case UNAUTHENTICATED -> 401;
          case PERMISSION_DENIED -> 403;
          case NOT_FOUND, UNKNOWN_METHOD -> 404;
          case ALREADY_EXISTS, FAILED_PRECONDITION -> 409;
          case NOT_LEADER, UNAVAILABLE -> 503;
          case OUTCOME_UNKNOWN, DEADLINE_EXCEEDED -> 504;
          case INTERNAL -> 500;
        };
    return new HttpException(status, exception.getMessage());
  }

  /** Returns the body of the response. */
  Map<String, String> describe() {
    return Map.of("error", String.valueOf(getMessage()));
  }

  public int getStatus() {
    return status;
  }
}
