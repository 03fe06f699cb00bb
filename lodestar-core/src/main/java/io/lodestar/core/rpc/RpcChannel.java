package io.lodestar.core.rpc;

import io.lodestar.core.bytes.ByteReader;
import io.lodestar.core.bytes.ByteWriter;
import io.lodestar.core.bytes.MalformedDataException;
import io.lodestar.core.protocol.FrameType;
import io.lodestar.core.runtime.Address;
import io.lodestar.core.runtime.Connection;
import io.lodestar.core.runtime.ConnectionListener;
import io.lodestar.core.runtime.EventLoop;
import io.lodestar.core.runtime.HandshakeException;
import io.lodestar.core.runtime.Network;
import java.net.ConnectException;
import java.net.UnknownHostException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The calls in progress on one connection. */
final class RpcChannel implements ConnectionListener {
  private static final long IDLE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(60);
  private static final long MAX_SILENCE_NANOS = TimeUnit.SECONDS.toNanos(5);
  private static final long PING_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(20);

  private record Call<R>(
      Class<R> responseType, CompletableFuture<R> result, EventLoop.Timer timer) {
    void complete(ByteReader reader) {
      timer.cancel();
      try {
        if (reader.readBoolean()) {
          result.complete(RpcFrames.decodeResponse(reader, responseType));
        } else {
          result.completeExceptionally(RpcFrames.decodeFailure(reader));
        }
      } catch (MalformedDataException e) {
        result.completeExceptionally(RpcException.from(e));
      }
    }
  }

  private final EventLoop loop;
  private final Address address;
  private final Runnable onDetached;
  private final Connection connection;
  private final Map<Long, Call<?>> calls = new LinkedHashMap<>();
  private EventLoop.Timer idleTimer;
  private long nextCallId;
  private long receivedFrameCount;

  /** The last response, or the later start of a call while none was in progress. */
  private long silenceStartNanos;

  private boolean detached;

  RpcChannel(Network network, EventLoop loop, Address address, int endpoint, Runnable onDetached) {
    this.loop = loop;
    this.address = address;
    this.onDetached = onDetached;
    connection = network.connect(loop, address, endpoint, this);
    idleTimer = loop.schedule(IDLE_TIMEOUT_NANOS, () -> closeIfIdle(0));
  }

  <Q, R> void call(
      RpcMethod<Q, R> method, Q request, long timeoutNanos, CompletableFuture<R> result) {
    long callId = nextCallId++;
    ByteWriter frame;
    try {
      frame = RpcFrames.encodeRequest(callId, method.name(), timeoutNanos, request);
    } catch (RuntimeException e) {
      result.completeExceptionally(RpcException.from(e));
      return;
    }
    if (frame.getLength() > Network.MAX_FRAME_BYTES) {
      result.completeExceptionally(
          new RpcException(
              RpcError.INVALID_ARGUMENT,
              String.format(
                  "the %s request has %d bytes; the limit is %d",
                  method.name(), frame.getLength(), Network.MAX_FRAME_BYTES)));
      return;
    }
    long frameCountAtSend = receivedFrameCount;
    EventLoop.Timer timer =
        loop.schedule(
            timeoutNanos, () -> expireCall(callId, method.name(), timeoutNanos, frameCountAtSend));
    if (calls.isEmpty()) {
      silenceStartNanos = loop.getNanoTime();
    }
    calls.put(callId, new Call<>(method.responseType(), result, timer));
    connection.send(frame);
  }

  /** Keeps a retry off a connection that may be dead, long before the calls on it time out. */
  void retireIfSilent() {
    if (!calls.isEmpty() && loop.getNanoTime() - silenceStartNanos > MAX_SILENCE_NANOS) {
      retire();
    }
  }

  void close() {
    close(new RpcException(RpcError.OUTCOME_UNKNOWN, "the connection to " + address + " closed"));
  }

  @Override
  public void onFrame(Connection unused, byte[] frame) {
    var reader = new ByteReader(frame);
    int frameType = reader.readByte();
    if (frameType != FrameType.RPC_RESPONSE) {
      throw new MalformedDataException("frame type " + frameType + " is not an RPC response");
    }
    receivedFrameCount++;
    silenceStartNanos = loop.getNanoTime();
    Call<?> call = calls.remove(reader.readVarLong());
    if (call != null) {
      call.complete(reader);
    }
    if (detached && calls.isEmpty()) {
      close();
    }
  }

  @Override
  public void onClose(Connection unused, @Nullable Throwable cause) {
    if (cause == null) {
      close();
    } else if (cause instanceof HandshakeException refusal) {
      RpcError error = refusal.isPermanent() ? RpcError.UNAUTHENTICATED : RpcError.UNAVAILABLE;
      close(new RpcException(error, address + ": " + cause.getMessage()));
    } else if (cause instanceof ConnectException || cause instanceof UnknownHostException) {
      var failure = new RpcException(RpcError.UNAVAILABLE, "cannot connect to " + address);
      failure.initCause(cause);
      close(failure);
    } else {
      String message = "the connection to " + address + " failed: " + cause.getMessage();
      close(new RpcException(RpcError.OUTCOME_UNKNOWN, message));
    }
  }

  private void expireCall(long callId, String method, long timeoutNanos, long frameCountAtSend) {
    Call<?> call = calls.remove(callId);
    if (call == null) {
      return;
    }
    // After a partition, TCP retransmission backoff delays an old connection longer than a new one.
    if (receivedFrameCount == frameCountAtSend) {
      retire();
    }
    String message =
        String.format(
            "%s did not answer %s within %d ms",
            address, method, TimeUnit.NANOSECONDS.toMillis(timeoutNanos));
    call.result().completeExceptionally(new RpcException(RpcError.DEADLINE_EXCEEDED, message));
  }

  /** Takes no further calls, and closes once those in progress have ended. */
  private void retire() {
    boolean wasDetached = detached;
    detach();
    if (calls.isEmpty()) {
      close();
    } else if (!wasDetached) {
      schedulePing();
    }
  }

  /** A call can wait for hours, and its caller's pings no longer test this connection. */
  private void schedulePing() {
    idleTimer.cancel();
    idleTimer = loop.schedule(MAX_SILENCE_NANOS, this::sendPing);
  }

  private void sendPing() {
    long frameCountAtSend = receivedFrameCount;
    var reply = new CompletableFuture<Empty>();
    var unused =
        reply.whenComplete(
            (response, failure) -> {
              if (receivedFrameCount == frameCountAtSend) {
                close();
              } else if (!calls.isEmpty()) {
                schedulePing();
              }
            });
    call(RpcServer.PING, Empty.INSTANCE, PING_TIMEOUT_NANOS, reply);
  }

  private void detach() {
    if (!detached) {
      detached = true;
      onDetached.run();
    }
  }

  private void closeIfIdle(long previousCallId) {
    long currentCallId = nextCallId;
    if (calls.isEmpty() && currentCallId == previousCallId) {
      close();
    } else {
      idleTimer = loop.schedule(IDLE_TIMEOUT_NANOS, () -> closeIfIdle(currentCallId));
    }
  }

  private void close(RpcException failure) {
    detach();
    idleTimer.cancel();
    connection.close();
    List<Call<?>> failed = List.copyOf(calls.values());
    calls.clear();
    for (Call<?> call : failed) {
      call.timer().cancel();
      call.result().completeExceptionally(failure);
    }
  }
}
