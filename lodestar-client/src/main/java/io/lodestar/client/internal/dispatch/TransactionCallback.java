package io.lodestar.client.internal.dispatch;

import io.lodestar.client.WriteCallback;

/** Receives the outcome of a transaction. All outcomes but a commit are those of a write. */
public interface TransactionCallback extends WriteCallback {
  /** {@code partOffsets} has the offset of the first change in each bucket. */
  void onCommit(long[] partOffsets);
}
