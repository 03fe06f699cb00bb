package io.lodestar.core.rpc;

import static com.google.common.base.Preconditions.checkState;

import io.lodestar.core.bytes.ByteReader;
import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.bytes.MalformedDataException;
import io.lodestar.core.runtime.Connection;
import io.lodestar.core.runtime.ConnectionListener;
import io.lodestar.core.runtime.EventLoop;
import io.lodestar.core.runtime.Network;
import io.lodestar.core.security.Permission;
import io.lodestar.core.version.Agreement;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Dispatches calls to handlers on one event loop. It keeps no state per connection, so it can be
 * the listener of any number of them, or be handed the {@code RPC_REQUEST} frames of a connection
 * that also carries other frames.
 */
public final class RpcServer implements ConnectionListener {
  /** Served by every endpoint. It shows that the endpoint's event loop is running. */
  public static final RpcMethod<Empty, Empty> PING =
      RpcMethod.of("ping", Empty.class, Empty.class, Permission.AUTHENTICATED);

  private static final Logger LOG = LoggerFactory.getLogger(RpcServer.class);
  private static final int MAX_ACTIVE_CALLS = 16_384;

  private record Registration<Q, R>(RpcMethod<Q, R> method, RpcHandler<Q, R> handler) {
    CompletableFuture<R> invoke(Object request, RpcContext context) {
      Q typedRequest = method.requestType().cast(request);
      String tableName = method.tableName().apply(typedRequest);
      if (tableName == null) {
        throw new RpcException(RpcError.INVALID_ARGUMENT, method.name() + " names no table");
      }
      context.checkPermission(method.permission(), tableName);
      return handler.handle(typedRequest, context);
    }
  }

  private final EventLoop loop;
  private final Map<String, Registration<?, ?>> registrations = new HashMap<>();
  private int activeCallCount;
  private @Nullable String startingReason;

  public RpcServer(EventLoop loop) {
    this.loop = loop;
    registerImmediate(PING, (request, context) -> Empty.INSTANCE);
  }

  /** Unless {@code reason} is null, a method that has no handler yet is refused as retriable. */
  public void setStartingReason(@Nullable String reason) {
    startingReason = reason;
  }

  /** Registers a handler. Call it on the loop, or before the first connection is accepted. */
  public <Q, R> void register(RpcMethod<Q, R> method, RpcHandler<Q, R> handler) {
    checkState(
        registrations.put(method.name(), new Registration<>(method, handler)) == null,
        "method '%s' is already registered",
        method.name());
  }

  /** Registers a handler that answers without waiting. */
  public <Q, R> void registerImmediate(
      RpcMethod<Q, R> method, BiFunction<Q, RpcContext, R> handler) {
    register(
        method,
        (request, context) -> CompletableFuture.completedFuture(handler.apply(request, context)));
  }

  /** Calls a handler of this server without the network, with the same permission check. */
  public <Q, R> CompletableFuture<R> invoke(RpcMethod<Q, R> method, Q request, RpcContext context) {
    try {
      return getRegistration(method.name())
          .invoke(request, context)
          .thenApply(method.responseType()::cast);
    } catch (RuntimeException e) {
      return CompletableFuture.failedFuture(RpcException.from(e));
    }
  }

  /**
   * Returns the timeout of a request, without decoding its body. Throws {@link
   * MalformedDataException}.
   */
  public static long readTimeoutNanos(byte[] frame) {
    return RpcFrames.decodeHeader(new ByteReader(frame)).timeoutNanos();
  }

  @Override
  public void onFrame(Connection connection, byte[] frame) {
    var reader = new ByteReader(frame);
    RpcFrames.RequestHeader header = RpcFrames.decodeHeader(reader);
    Agreement agreement = connection.findAgreement();
    CompletableFuture<?> result =
        startCall(
            header.method(),
            reader,
            new RpcContext(
                connection.getCaller(),
                header.timeoutNanos(),
                agreement == null ? null : agreement.peerRelease()));
    activeCallCount++;
    result.whenCompleteAsync(
        (response, failure) -> {
          activeCallCount--;
          connection.send(encodeResult(header.callId(), header.method(), response, failure));
        },
        loop);
  }

  @Override
  public void onClose(Connection connection, @Nullable Throwable cause) {}

  private CompletableFuture<?> startCall(String methodName, ByteReader body, RpcContext context) {
    try {
      if (activeCallCount >= MAX_ACTIVE_CALLS) {
        throw new RpcException(
            RpcError.UNAVAILABLE, "the endpoint is at its limit of " + MAX_ACTIVE_CALLS + " calls");
      }
      Registration<?, ?> registration = getRegistration(methodName);
      return registration.invoke(
          RpcFrames.decodeRequest(body, registration.method().requestType()), context);
    } catch (MalformedDataException e) {
      return CompletableFuture.failedFuture(new IllegalArgumentException(e.getMessage(), e));
    } catch (RuntimeException e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  private Registration<?, ?> getRegistration(String methodName) {
    Registration<?, ?> registration = registrations.get(methodName);
    if (registration == null) {
      throw startingReason != null
          ? new RpcException(RpcError.UNAVAILABLE, startingReason)
          : new RpcException(RpcError.UNKNOWN_METHOD, "unknown method '" + methodName + "'");
    }
    return registration;
  }

  private static ByteWriter encodeResult(
      long callId, String methodName, Object response, @Nullable Throwable failure) {
    if (failure != null) {
      return encodeFailure(callId, methodName, failure);
    }
    try {
      ByteWriter frame = RpcFrames.encodeResponse(callId, response);
      checkState(
          frame.getLength() <= Network.MAX_FRAME_BYTES,
          "the response has %s bytes; the limit is %s",
          frame.getLength(),
          Network.MAX_FRAME_BYTES);
      return frame;
    } catch (RuntimeException e) {
      return encodeFailure(callId, methodName, e);
    }
  }

  private static ByteWriter encodeFailure(long callId, String methodName, Throwable failure) {
    RpcException exception = RpcException.from(failure);
    if (exception.getError() == RpcError.INTERNAL) {
      LOG.warn("Call to {} failed", methodName, failure);
    }
    return RpcFrames.encodeFailure(callId, exception);
  }
}
