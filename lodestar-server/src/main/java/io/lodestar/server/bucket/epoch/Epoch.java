package io.lodestar.server.bucket.epoch;

/**
 * A range of a bucket's log that is known to have lost nothing. A new one starts when replicas are
 * declared lost, since the survivor may lack committed changes, and when a table is restored.
 *
 * @param historyEndOffset the end of history when the epoch started
 * @param commonEndOffset offsets from here on may name other changes than they did in the previous
 *     epoch, so a reader that was beyond it must fail. It is the end of the log if that was proven
 *     complete, and otherwise {@code historyEndOffset}; release 0.3.0 could set it lower.
 * @param lastReplacingNumber the last epoch before which readers may have got other changes than
 *     history has, even below its end, or 0. Only the term of their last change tells them apart.
 */
public record Epoch(
    int number, long historyEndOffset, long commonEndOffset, int lastReplacingNumber) {
  public static final Epoch FIRST = new Epoch(0, 0);

  public Epoch(int number, long historyEndOffset) {
    this(number, historyEndOffset, historyEndOffset, 0);
  }
}
