package io.lodestar.core.rpc;

import static io.lodestar.core.runtime.FutureFailures.unwrapFailure;

import io.lodestar.core.metadata.NodeInfo;

/** A failed call. A handler throws it to choose the error code that the caller receives. */
public final class RpcException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  private final RpcError error;
  private final int leaderHint;

  public RpcException(RpcError error, String message) {
    this(error, message, NodeInfo.NO_NODE);
  }

  public RpcException(RpcError error, String message, int leaderHint) {
    super(message);
    this.error = error;
    this.leaderHint = leaderHint;
  }

  /**
   * Unwraps the failure of a future. {@link IllegalArgumentException} becomes {@link
   * RpcError#INVALID_ARGUMENT}, and any other foreign exception {@link RpcError#INTERNAL}.
   */
  public static RpcException from(Throwable wrappedFailure) {
    Throwable failure = unwrapFailure(wrappedFailure);
    if (failure instanceof RpcException rpcException) {
      return rpcException;
    }
    RpcException wrapper =
        failure instanceof IllegalArgumentException
            ? new RpcException(RpcError.INVALID_ARGUMENT, String.valueOf(failure.getMessage()))
            : new RpcException(RpcError.INTERNAL, failure.toString());
    wrapper.initCause(failure);
    return wrapper;
  }

  public RpcError getError() {
    return error;
  }

  /** Returns the node id of the presumed leader, or {@link NodeInfo#NO_NODE}. */
  public int getLeaderHint() {
    return leaderHint;
  }

  @Override
  public String getMessage() {
    return String.valueOf(super.getMessage());
  }
}
