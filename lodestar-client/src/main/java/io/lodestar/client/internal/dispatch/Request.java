package io.lodestar.client.internal.dispatch;

import io.lodestar.client.LodestarException;
import io.lodestar.client.internal.routing.TableContext;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A write or lookup between its submission and its one completion. */
public abstract sealed class Request permits WriteRequest, Lookup {
  private static final Logger LOG = LoggerFactory.getLogger(Request.class);

  /** Stands for a request's objects and its caller's, so that tiny requests are bounded too. */
  private static final int OVERHEAD_BYTES = 160;

  final TableContext table;
  final int bucket;

  /** The length of the encoded operation or key. */
  final int length;

  long deadlineNanos;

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
