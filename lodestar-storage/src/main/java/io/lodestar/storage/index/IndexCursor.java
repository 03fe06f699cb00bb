package io.lodestar.storage.index;

/**
 * Iterates over rows as they were when the cursor was opened, ordered by sort key and then by key
 * bytes. The order is the same on all replicas. A cursor pins memory and files until it is closed.
 */
public interface IndexCursor extends AutoCloseable {
  /** Receives the result of {@link #readBatch} on the shard's event loop. */
  interface Callback {
    /** Receives the next rows. An empty batch with {@code isLast} set is possible. */
    void onBatch(RowBatch rows, boolean isLast);

    void onFailure(Throwable cause);
  }

  /**
   * Reads the next batch on an I/O thread. The batch ends at the first change of sort key after
   * {@code targetLength} bytes. Only one read may be pending.
   */
  void readBatch(int targetLength, Callback callback);

  /** Releases the snapshot. A pending read does not call back. */
  @Override
  void close();
}
