package io.lodestar.client;

import io.lodestar.core.protocol.WriteStatus;

/** Receives the outcome of one write: exactly one call, normally on the client's event loop. */
public interface WriteCallback {
  /**
   * {@code status} is never {@code REJECTED}, and {@code offset} is -1 unless it is {@code
   * APPLIED}.
   */
  void onResult(WriteStatus status, int bucket, long offset);

  void onFailure(LodestarException failure);
}
