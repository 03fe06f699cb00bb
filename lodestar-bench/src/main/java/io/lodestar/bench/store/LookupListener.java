package io.lodestar.bench.store;

/** Receives the outcome of one lookup, exactly once, on any thread. */
public interface LookupListener extends RequestListener {
  /** The row is valid only during the call. A store without versions passes -1 for both numbers. */
  void onFound(int bucket, long version, Row row);

  void onAbsent();

  void onFailed(String reason);
}
