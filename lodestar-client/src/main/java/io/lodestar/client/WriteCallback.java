package io.lodestar.client;

import io.lodestar.core.protocol.WriteStatus;

/** Receives the outcome of one write: exactly one call, normally on the client's event loop. */
public interface WriteCallback {
  /**
   * {@code status} is never {@code REJECTED}, and {@code offset} is -1 unless it is {@code
   * APPLIED}.
   */
  void onResult(WriteStatus status, int bucket, long offset);

  /**
   * Receives {@code CONDITION_FAILED} and {@code NOT_FOUND}, and by default passes them to {@link
   * #onResult}.
   *
   * @param operationIndex of the first operation that failed in a batch of several; otherwise -1
   */
  default void onUnmetCondition(WriteStatus status, int bucket, int operationIndex) {
    onResult(status, bucket, -1);
  }

  void onFailure(LodestarException failure);
}
