package io.lodestar.client.internal.stream;

import io.lodestar.parquet.ScanMemory;

/**
 * How far a stream reads ahead of its consumer.
 *
 * @param queueBytes the capacity of the delivery queue, and the credit of all leaders together
 * @param coldWorkerCount the parallel readers of history, each with its own row groups
 */
public record ReadAhead(int queueBytes, int coldWorkerCount) {
  private static final int MAX_SHARE_COUNT = 4;
  private static final int QUEUE_BYTES_PER_SHARE = 4 << 20;

  /** What one worker and its part of the queue hold, with the largest rows and a remote store. */
  private static final long BYTES_PER_SHARE = 48 << 20;

  static final ReadAhead DEFAULT = ofShares(MAX_SHARE_COUNT);

  /** Returns what fits the memory of a scan, which reads no file of its own meanwhile. */
  public static ReadAhead forScan(ScanMemory memory) {
    return ofShares(
        (int) Math.max(1, Math.min(MAX_SHARE_COUNT, memory.getHotLogBytes() / BYTES_PER_SHARE)));
  }

  private static ReadAhead ofShares(int shareCount) {
    return new ReadAhead(shareCount * QUEUE_BYTES_PER_SHARE, shareCount);
  }
}
