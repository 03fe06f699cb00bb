package io.lodestar.history.commit;

import static com.google.common.base.Preconditions.checkState;

import io.lodestar.history.metadata.BaseSummary;
import io.lodestar.history.metadata.Head;

/** What every commit preserves. A violation fails the commit before its head is written. */
final class CommitInvariants {
  private CommitInvariants() {}

  static void checkSuccessor(Head parent, Head head, boolean mayDropBases) {
    long addedCount = 0;
    long retainedCount = 0;
    for (int bucket = 0; bucket < head.table().bucketCount(); bucket++) {
      long tieredOffset = head.tiered().offsets()[bucket];
      long earliestOffset = head.earliestOffsets()[bucket];
      BaseSummary base = head.baseSummaries().get(bucket);
      checkOrder(
          head,
          bucket,
          "previous tiered offset",
          parent.tiered().offsets()[bucket],
          "tiered offset",
          tieredOffset);
      checkOrder(
          head,
          bucket,
          "previous earliest offset",
          parent.earliestOffsets()[bucket],
          "earliest offset",
          earliestOffset);
      checkOrder(
          head,
          bucket,
          "previous base offset",
          mayDropBases ? 0 : parent.baseSummaries().get(bucket).endOffset(),
          "base offset",
          base.endOffset());
      checkOrder(head, bucket, "base offset", base.endOffset(), "tiered offset", tieredOffset);
      checkOrder(head, bucket, "base row count", base.rowCount(), "base offset", base.endOffset());
      // A restore sets the earliest offsets before it copies their bases.
      if (earliestOffset != parent.earliestOffsets()[bucket]) {
        checkOrder(
            head, bucket, "earliest offset", earliestOffset, "base offset", base.endOffset());
      }
      addedCount += tieredOffset - parent.tiered().offsets()[bucket];
      retainedCount += tieredOffset - earliestOffset;
    }
    long maxCount = countChanges(parent) + addedCount;
    long minCount = Math.min(maxCount, retainedCount);
    long changeCount = countChanges(head);
    checkState(
        changeCount >= minCount && changeCount <= maxCount,
        "commit %s of table '%s' has %s changes; expected %s..%s",
        head.sequence(),
        head.table().name(),
        changeCount,
        minCount,
        maxCount);
  }

  private static void checkOrder(
      Head head, int bucket, String lowerName, long lower, String upperName, long upper) {
    if (lower > upper) {
      throw new IllegalStateException(
          "commit %d of table '%s', bucket %d: %s %d exceeds %s %d"
              .formatted(
                  head.sequence(),
                  head.table().name(),
                  bucket,
                  lowerName,
                  lower,
                  upperName,
                  upper));
    }
  }

  private static long countChanges(Head head) {
    return head.segments().stream().mapToLong(segment -> segment.manifest().countRows()).sum();
  }
}
