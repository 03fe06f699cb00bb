package io.lodestar.client.internal.routing;

import io.lodestar.client.ErrorCode;
import io.lodestar.client.LodestarException;
import io.lodestar.client.OutcomeUnknownException;
import io.lodestar.core.rpc.RpcError;
import io.lodestar.core.rpc.RpcException;
import io.lodestar.core.rpc.RpcMethod;
import io.lodestar.core.runtime.EventLoop;
import java.net.ConnectException;
import java.net.UnknownHostException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * One idempotent call to any node. An attempt that gets no answer is not abandoned, since the call
 * may just be slow: another starts on the next node, and the first answer wins. The exception is a
 * refused mutation, which another attempt may still apply once the cluster's state has changed.
 */
final class ControlCall<Q, R> {
  private static final long FIRST_HEDGE_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long REFUSAL_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** A client whose connections have all been refused probably has wrong addresses. */
  private static final long FIRST_CONTACT_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final ClientContext client;
  private final EventLoop loop;
  private final NodeSelector nodes;
  private final RpcMethod<Q, R> method;
  private final Q request;
  private final boolean mutation;
  private final Runnable onUnansweredAttempt;
  private final CompletableFuture<R> result;
  private final long startNanos;
  private final int firstIndex;
  private EventLoop.Timer nextAttempt = () -> {};
  private int attemptCount;
  private int activeAttemptCount;
  private boolean mayHaveEffect;
  private boolean everConnected;
  private @Nullable RpcException lastFailure;
  private @Nullable RpcException refusal;

  ControlCall(
      ClientContext client,
      RpcMethod<Q, R> method,
      Q request,
      boolean mutation,
      Runnable onUnansweredAttempt,
      CompletableFuture<R> result) {
    this.client = client;
    this.method = method;
    this.request = request;
    this.mutation = mutation;
    this.onUnansweredAttempt = onUnansweredAttempt;
    this.result = result;
    loop = client.getLoop();
    nodes = client.getNodes();
    startNanos = loop.getNanoTime();
    firstIndex = nodes.getPreferredIndex();
  }

  void startAttempt() {
    long remainingNanos = getRemainingNanos();
    if (result.isDone() || remainingNanos <= 0) {
      failIfExhausted();
      return;
    }
    int index = firstIndex + attemptCount++;
    // A short timeout must leave time for other nodes, or every call would fail on a silent one.
    long hedgeDelayNanos =
        Math.min(
            FIRST_HEDGE_DELAY_NANOS << Math.min(activeAttemptCount++, 8),
            client.getConfig().requestTimeout().toNanos() / 4);
    nextAttempt = loop.schedule(hedgeDelayNanos, this::startAttempt);
    client
        .getRpc()
        .call(nodes.getAddress(index), method, request, remainingNanos)
        .whenComplete(
            (response, failure) -> {
              activeAttemptCount--;
              nextAttempt.cancel();
              if (result.isDone()) {
                return;
              }
              if (failure == null) {
                nodes.recordAnswer(index);
                if (hasUnansweredAttempt()) {
                  onUnansweredAttempt.run();
                }
                result.complete(response);
              } else {
                handleFailure(RpcException.from(failure));
              }
            });
  }

  private void handleFailure(RpcException failure) {
    if (mutation && failure.getError() == RpcError.INTERNAL) {
      result.completeExceptionally(new OutcomeUnknownException(failure.getMessage(), failure));
      return;
    }
    mayHaveEffect |= failure.getError().isOutcomeUnknown();
    if (mutation && !failure.getError().isRetriable()) {
      refusal = failure;
    }
    if (refusal != null) {
      RpcException cause = refusal;
      if (activeAttemptCount == 0) {
        failAsRefused(cause);
      } else {
        loop.schedule(REFUSAL_DELAY_NANOS, () -> failAsRefused(cause));
      }
      return;
    }
    if (!failure.getError().isRetriable()) {
      result.completeExceptionally(toException(failure));
      return;
    }

    if (lastFailure == null || rankFailure(failure) >= rankFailure(lastFailure)) {
      lastFailure = failure;
    }
    everConnected |= !isConnectFailure(failure);
    boolean triedAllNodes = attemptCount >= nodes.getNodeCount();
    boolean neverReachable =
        triedAllNodes
            && !everConnected
            && !nodes.hasEverAnswered()
            && loop.getNanoTime() - startNanos > FIRST_CONTACT_TIMEOUT_NANOS;
    if ((neverReachable && activeAttemptCount == 0) || getRemainingNanos() <= 0) {
      failIfExhausted();
    } else {
      nextAttempt = loop.schedule(triedAllNodes ? RETRY_DELAY_NANOS : 0, this::startAttempt);
    }
  }

  /** A node's error, especially about a change that it began, explains more than a timeout. */
  private static int rankFailure(RpcException failure) {
    if (isConnectFailure(failure)) {
      return 0;
    }
    if (failure.getError() == RpcError.DEADLINE_EXCEEDED || failure.getCause() != null) {
      return 1;
    }
    return failure.getError() == RpcError.OUTCOME_UNKNOWN ? 3 : 2;
  }

  private static boolean isConnectFailure(RpcException failure) {
    return failure.getCause() instanceof ConnectException
        || failure.getCause() instanceof UnknownHostException;
  }

  private boolean hasUnansweredAttempt() {
    return activeAttemptCount > 0 || mayHaveEffect;
  }

  private void failAsRefused(RpcException cause) {
    result.completeExceptionally(
        hasUnansweredAttempt()
            ? new OutcomeUnknownException(
                "%s; another attempt of %s got no answer, and may still take effect"
                    .formatted(cause.getMessage(), method.name()),
                cause)
            : toException(cause));
  }

  private void failIfExhausted() {
    if (activeAttemptCount > 0 || result.isDone()) {
      return;
    }
    String message =
        everConnected || lastFailure == null
            ? String.format(
                "%s timed out after %d ms%s",
                method.name(),
                client.getConfig().requestTimeout().toMillis(),
                lastFailure == null ? "" : ": " + lastFailure.getMessage())
            : "cannot connect to any of "
                + client.getConfig().servers()
                + "; is the cluster running?";
    result.completeExceptionally(
        mutation && mayHaveEffect
            ? new OutcomeUnknownException(message, lastFailure)
            : new LodestarException(ErrorCode.UNAVAILABLE, message, lastFailure));
  }

  private long getRemainingNanos() {
    return client.getConfig().requestTimeout().toNanos() - (loop.getNanoTime() - startNanos);
  }

  private static LodestarException toException(RpcException failure) {
    return new LodestarException(toErrorCode(failure.getError()), failure.getMessage(), failure);
  }

  static ErrorCode toErrorCode(RpcError error) {
    return switch (error) {
      case INVALID_ARGUMENT -> ErrorCode.INVALID_ARGUMENT;
      case NOT_FOUND -> ErrorCode.NOT_FOUND;
      case ALREADY_EXISTS -> ErrorCode.ALREADY_EXISTS;
      case FAILED_PRECONDITION -> ErrorCode.FAILED_PRECONDITION;
      case UNAUTHENTICATED, PERMISSION_DENIED -> ErrorCode.PERMISSION_DENIED;
      default -> ErrorCode.INTERNAL;
    };
  }
}
