package io.lodestar.bench.store;

import io.lodestar.core.trace.RequestTrace;

/** What the listeners of writes and lookups have in common. A store may ignore it. */
public interface RequestListener {
  /** Returns whether the request belongs to the sample whose stages are reported. */
  default boolean isTraced() {
    return false;
  }

  /** Called at most once, just before the outcome of a request that {@link #isTraced}. */
  default void onTrace(RequestTrace trace) {}
}
