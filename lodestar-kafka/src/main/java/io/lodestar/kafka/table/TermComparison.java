package io.lodestar.kafka.table;

import io.lodestar.core.history.TermLog;
import java.util.List;
import java.util.function.LongToIntFunction;

/** Compares the observed terms of an earlier epoch with a bucket's current log. */
final class TermComparison {
  private TermComparison() {}

  /**
   * Returns an offset below which the current log has the observed changes. Two logs with the same
   * term at an offset are equal up to there.
   *
   * @param ranges ordered by their first offset
   * @param findTerm returns the current log's term before an offset, up to {@code endOffset}
   */
  static long findCommonEndOffset(
      List<ObservedTerms.Range> ranges, long endOffset, LongToIntFunction findTerm) {
    long commonEndOffset = 0;
    for (ObservedTerms.Range range : ranges) {
      int lastTerm = findTerm.applyAsInt(range.lastOffset());
      if (lastTerm == range.term()) {
        commonEndOffset = Math.max(commonEndOffset, range.lastOffset());
      } else if (TermLog.isKnown(lastTerm) || range.lastOffset() > endOffset) {
        // Otherwise the leader has forgotten the term, and a later one decides.
        return findTerm.applyAsInt(range.firstOffset()) == range.term()
            ? findTermEnd(range, findTerm)
            : Math.min(commonEndOffset, range.firstOffset() - 1);
      }
    }
    return commonEndOffset;
  }

  /** Bisects a range of which the current log has the first offset, and not the last. */
  private static long findTermEnd(ObservedTerms.Range range, LongToIntFunction findTerm) {
    long keptOffset = range.firstOffset();
    long lostOffset = range.lastOffset();
    while (lostOffset - keptOffset > 1) {
      long middleOffset = (keptOffset + lostOffset) >>> 1;
      if (findTerm.applyAsInt(middleOffset) == range.term()) {
        keptOffset = middleOffset;
      } else {
        lostOffset = middleOffset;
      }
    }
    return keptOffset;
  }
}
