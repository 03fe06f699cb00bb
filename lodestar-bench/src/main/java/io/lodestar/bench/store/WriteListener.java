package io.lodestar.bench.store;

/** Receives the outcome of one write, exactly once, on any thread. */
public interface WriteListener extends RequestListener {
  /** The write is durable. A store without versions passes -1 for both arguments. */
  void onApplied(int bucket, long offset);

  void onConditionFailed();

  /** A delete found no row. */
  void onNotFound();

  /** Another write of its transaction failed its condition or found no row. */
  void onAborted();

  /** The write did not and will never take effect. */
  void onRejected(String reason);

  /** The write may take effect, at most once. */
  void onUnknown(String reason);
}
