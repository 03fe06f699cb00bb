package io.lodestar.client.internal.dispatch;

import io.lodestar.client.TraceListener;
import io.lodestar.core.trace.RequestStage;
import io.lodestar.core.trace.RequestTrace;
import org.jspecify.annotations.Nullable;

/** Adds the client's stages to those that the server reports, over all transmissions. */
final class ClientTrace {
  private final TraceListener listener;
  private @Nullable RequestTrace trace;
  private boolean isAnswered;

  private ClientTrace(TraceListener listener) {
    this.listener = listener;
  }

  static @Nullable ClientTrace createIfRequested(Object callback) {
    return callback instanceof TraceListener listener ? new ClientTrace(listener) : null;
  }

  void recordTransmission(long submissionNanos, long nowNanos) {
    if (trace == null) {
      trace = new RequestTrace(submissionNanos);
    }
    trace.endStage(RequestStage.CLIENT, nowNanos);
    isAnswered = false;
  }

  void recordAnswer(RequestTrace serverTrace, long nowNanos) {
    if (trace != null && !isAnswered) {
      trace.endRoundTrip(serverTrace, nowNanos);
      isAnswered = true;
    }
  }

  void deliverTrace() {
    if (trace != null && isAnswered) {
      try {
        listener.onTrace(trace);
      } catch (Throwable e) {
        Request.logCallbackFailure(e);
      }
    }
  }
}
