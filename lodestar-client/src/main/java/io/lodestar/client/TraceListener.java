package io.lodestar.client;

import io.lodestar.core.trace.RequestTrace;

/**
 * Implemented by a {@link WriteCallback} or {@link LookupCallback} that asks where its request has
 * spent its time. A trace costs about a microsecond, so a busy program asks for a sample.
 */
public interface TraceListener {
  /** Called at most once, just before the outcome, if a bucket has answered the request. */
  void onTrace(RequestTrace trace);
}
