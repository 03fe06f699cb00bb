package io.lodestar.server.bucket;

import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;

/**
 * Finds the first change that a log may have served to readers, and for which history has another.
 * Like {@link HistoryGuard} it compares timestamps, which are equal up to that change.
 */
final class DivergenceSearch {
  /** The result if history has each compared change. */
  static final long NO_DIVERGENCE = Long.MAX_VALUE;

  private final Changelog changelog;
  private final HistoryFence fence;
  private final HistoryFence.HistoryEnd history;
  private final BooleanSupplier isCancelled;
  private final LongConsumer callback;

  /** The epochs that history has recorded already refuse the positions beyond their starts. */
  private final long endOffset;

  DivergenceSearch(
      Changelog changelog,
      HistoryFence fence,
      HistoryFence.HistoryEnd history,
      BooleanSupplier isCancelled,
      LongConsumer callback) {
    this.changelog = changelog;
    this.fence = fence;
    this.history = history;
    this.isCancelled = isCancelled;
    this.callback = callback;
    long servedEndOffset =
        changelog.getHistoryGuard().getServedEndOffset(history.timestampMicros());
    endOffset = Math.min(servedEndOffset, Math.min(history.offset(), history.commonEndOffset()));
  }

  void start() {
    // Most logs have not diverged, which their last change shows.
    searchRange(changelog.getHotStartOffset(), endOffset, endOffset - 1);
  }

  /** The result is from {@code lowOffset} to {@code highOffset}, inclusive. */
  private void searchRange(long lowOffset, long highOffset, long probeOffset) {
    if (isCancelled.getAsBoolean()) {
      return;
    }
    if (lowOffset >= highOffset) {
      callback.accept(highOffset < endOffset ? highOffset : NO_DIVERGENCE);
      return;
    }
    changelog.readChanges(
        probeOffset,
        1,
        batches -> {
          if (batches.isEmpty()) {
            start();
            return;
          }
          compareChange(
              probeOffset,
              batches.getFirst().timestampMicros(),
              () -> bisectRange(probeOffset + 1, highOffset),
              () -> bisectRange(lowOffset, probeOffset));
        });
  }

  private void bisectRange(long lowOffset, long highOffset) {
    searchRange(lowOffset, highOffset, lowOffset + (highOffset - lowOffset) / 2);
  }

  private void compareChange(
      long offset, long timestampMicros, Runnable onEqual, Runnable onDifferent) {
    if (timestampMicros > history.timestampMicros()) {
      onDifferent.run();
    } else if (offset == history.offset() - 1) {
      (timestampMicros == history.timestampMicros() ? onEqual : onDifferent).run();
    } else {
      // An expired or lost file must not block the epoch, and is no evidence of a difference.
      fence.readTimestamp(
          changelog,
          offset,
          stored ->
              (stored.orElse(timestampMicros) == timestampMicros ? onEqual : onDifferent).run());
    }
  }
}
