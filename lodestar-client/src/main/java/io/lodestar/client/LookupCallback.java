package io.lodestar.client;

import io.lodestar.core.row.RowReader;

/** Receives the outcome of one lookup: exactly one call, normally on the client's event loop. */
public interface LookupCallback {
  /** {@code row} is a flyweight that is valid only during the call. */
  void onRow(RowReader row, int bucket, long version);

  void onNoRow(int bucket);

  void onFailure(LodestarException failure);
}
