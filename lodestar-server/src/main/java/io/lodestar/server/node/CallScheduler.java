package io.lodestar.server.node;

import io.lodestar.core.rpc.RpcServer;
import io.lodestar.core.runtime.Connection;
import io.lodestar.core.runtime.ConnectionListener;
import io.lodestar.core.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Starts the calls of the control endpoint in time slices. A new controller leader receives the
 * complete reports of all nodes at once. Decoding them in one loop iteration would delay its Raft
 * heartbeats beyond the election timeout, and its successor would receive the same reports.
 *
 * <p>Waiting calls start newest first, and expired ones are dropped. In arrival order, an
 * overloaded endpoint would answer only callers that have already timed out and called again.
 */
final class CallScheduler implements ConnectionListener {
  static final long SLICE_NANOS = TimeUnit.MILLISECONDS.toNanos(25);

  private record Call(Connection connection, byte[] frame, long deadlineNanos) {}

  private final EventLoop loop;
  private final ConnectionListener server;

  private final ArrayDeque<Call> waitingCalls = new ArrayDeque<>();

  private long usedNanos;

  CallScheduler(EventLoop loop, ConnectionListener server) {
    this.loop = loop;
    this.server = server;
  }

  @Override
  public void onFrame(Connection connection, byte[] frame) {
    if (usedNanos < SLICE_NANOS) {
      startCall(connection, frame);
    } else {
      long deadlineNanos = loop.getNanoTime() + RpcServer.readTimeoutNanos(frame);
      waitingCalls.addLast(new Call(connection, frame, deadlineNanos));
      // This bounds the queue at one call per connection, and keeps each connection's calls in
      // order.
      connection.setReading(false);
    }
  }

  @Override
  public void onClose(Connection connection, @Nullable Throwable cause) {
    server.onClose(connection, cause);
  }

  private void startCall(Connection connection, byte[] frame) {
    long startNanos = loop.getNanoTime();
    server.onFrame(connection, frame);
    usedNanos += loop.getNanoTime() - startNanos;
    if (usedNanos >= SLICE_NANOS) {
      loop.execute(this::runSlice);
    }
  }

  private void runSlice() {
    usedNanos = 0;
    while (!waitingCalls.isEmpty() && hasExpired(waitingCalls.getFirst())) {
      waitingCalls.removeFirst().connection().setReading(true);
    }
    while (usedNanos < SLICE_NANOS && !waitingCalls.isEmpty()) {
      Call call = waitingCalls.removeLast();
      if (!hasExpired(call)) {
        startCall(call.connection(), call.frame());
      }
      call.connection().setReading(true);
    }
  }

  private boolean hasExpired(Call call) {
    return loop.getNanoTime() - call.deadlineNanos() > 0;
  }
}
