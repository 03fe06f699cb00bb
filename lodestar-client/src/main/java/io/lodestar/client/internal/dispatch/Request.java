package io.lodestar.client.internal.dispatch;

import io.lodestar.client.LodestarException;
import io.lodestar.client.TraceListener;
import io.lodestar.client.internal.routing.TableContext;
import io.lodestar.core.trace.RequestTrace;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A write or lookup between its submission and its one completion.
 *
 * <p>The end of its timeout is a <em>reserve</em>. In an overload, every request would otherwise
 * start just before its deadline, and none would finish. So a request that is still queued in the
 * client when the reserve begins fails there, and the server refuses one that is still queued after
 * its first quarter. See journal/deadlines.md.
 */
public abstract sealed class Request permits WriteRequest, Lookup {
  private static final Logger LOG = LoggerFactory.getLogger(Request.class);

  /** Stands for a request's objects and its caller's, so that tiny requests are bounded too. */
  private static final int OVERHEAD_BYTES = 160;

  private static final long MAX_RESERVE_NANOS = TimeUnit.SECONDS.toNanos(2);

  final TableContext table;
  final int bucket;

  /** The length of the encoded operation or key. */
  final int length;

  long submissionNanos;
  long deadlineNanos;

  /** Null unless the callback is a {@link TraceListener}. */
  @Nullable ClientTrace trace;

  Request(TableContext table, int bucket, int length) {
    this.table = table;
    this.bucket = bucket;
    this.length = length;
  }

  /** Returns the bytes that this request takes of the client's buffer. */
  public final int getCost() {
    return length + OVERHEAD_BYTES;
  }

  /** Called once, when the client no longer needs the request. */
  void releaseBuffer() {}

  final boolean isExpired(long nowNanos) {
    return nowNanos - deadlineNanos >= 0;
  }

  final long getTimeoutNanos() {
    return deadlineNanos - submissionNanos;
  }

  final long getReserveNanos() {
    return Math.min(getTimeoutNanos() / 2, MAX_RESERVE_NANOS);
  }

  final boolean isInReserve(long nowNanos) {
    return deadlineNanos - nowNanos <= getReserveNanos();
  }

  /** Returns how long the server may queue a transmission that is sent at {@code nowNanos}. */
  final int getServerTimeoutMillis(long nowNanos) {
    long remainingNanos = Math.max(0, deadlineNanos - nowNanos);
    long timeoutNanos = remainingNanos - Math.min(getReserveNanos(), remainingNanos) * 3 / 4;
    return (int) Math.min(timeoutNanos / 1_000_000, Integer.MAX_VALUE);
  }

  /** Returns whether the transmission asks for a trace. */
  final boolean recordTransmission(long nowNanos) {
    if (trace == null) {
      return false;
    }
    trace.recordTransmission(submissionNanos, nowNanos);
    return true;
  }

  final void recordServerTrace(RequestTrace serverTrace, long nowNanos) {
    if (trace != null) {
      trace.recordAnswer(serverTrace, nowNanos);
    }
  }

  final void deliverTrace() {
    if (trace != null) {
      trace.deliverTrace();
    }
  }

  final void fail(LodestarException failure) {
    try {
      deliverFailure(failure);
    } catch (Throwable e) {
      logCallbackFailure(e);
    }
  }

  abstract void deliverFailure(LodestarException failure);

  /** One caller's faulty callback must not disturb the requests of the others. */
  static void logCallbackFailure(Throwable failure) {
    LOG.error("A callback threw an exception", failure);
  }
}
