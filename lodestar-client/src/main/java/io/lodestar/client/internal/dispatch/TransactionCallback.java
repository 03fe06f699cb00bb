package io.lodestar.client.internal.dispatch;

import io.lodestar.client.WriteCallback;
import org.jspecify.annotations.Nullable;

/** Receives the outcome of a transaction. All outcomes but a commit are those of a write. */
public interface TransactionCallback extends WriteCallback {
  /** {@code partOffsets} has the offset of the first change in each bucket. */
  void onCommit(long[] partOffsets);

  /** Reports that one of the tables has been altered. The transaction is sent again later. */
  void onOutdatedSchema();

  /** Returns a new encoding if a table has been altered since the last one, and otherwise null. */
  byte @Nullable [] encodeIfAltered();
}
