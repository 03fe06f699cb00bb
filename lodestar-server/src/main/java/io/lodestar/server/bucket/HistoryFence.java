package io.lodestar.server.bucket;

import io.lodestar.history.metadata.LogSummary;
import java.util.function.Consumer;

/** Tells a bucket that starts a new {@code Epoch} where its history ends. */
public interface HistoryFence {
  /**
   * The exclusive end of a bucket's history, and the timestamp of its last change (0 if it has
   * none).
   *
   * @param lastEpoch the highest epoch that any replica has fenced history for
   */
  record HistoryEnd(long offset, long timestampMicros, LogSummary log, int lastEpoch) {}

  /**
   * Stops the acceptance of ranges from earlier epochs, waits until the accepted ones are
   * published, and gives their end. It retries until it succeeds. Called, and calls back, on the
   * shard's loop.
   *
   * @param completeEndOffset the end of the log if it has every change of the previous epoch; else
   *     0
   */
  void fenceHistory(
      Changelog changelog, int epoch, long completeEndOffset, Consumer<HistoryEnd> callback);
}
