package io.lodestar.history.iceberg;

import static java.util.Objects.requireNonNull;

import io.lodestar.core.history.OffsetRange;
import io.lodestar.history.metadata.BaseSummary;
import io.lodestar.history.metadata.FileRange;
import io.lodestar.history.metadata.Frontier;
import io.lodestar.history.metadata.Head;
import io.lodestar.history.plan.RangeIndex;
import io.lodestar.parquet.ChangelogReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/**
 * Decides which changelog suits the SQL of {@link RowsView#ofLatestRows}. Spark expands a view
 * once, and then loads only its tables again for each query of the DataFrame.
 *
 * @param pinned the commit whose bases, base offsets and timestamp bound the SQL has
 * @param latest that commit or a later one
 */
public record ViewRefresh(Head pinned, RangeIndex latest) {
  /** Follows the pinned name of the changelog in the SQL. */
  public static final String SUFFIX = "@latest";

  /** How much older than the newest tiered change an untiered one is expected to be, at most. */
  private static final long EXPECTED_LAG_MICROS = TimeUnit.MINUTES.toMicros(5);

  /**
   * Returns, by bucket, a lower bound of the timestamps of all present and future changes above its
   * base. That of an idle bucket is an estimate, since its old base would prevent all pruning.
   */
  static long[] estimateMinTimestamps(Head head) {
    long idleBound =
        Arrays.stream(head.tiered().timestamps()).max().orElseThrow() - EXPECTED_LAG_MICROS;
    long[] bounds = new long[head.baseSummaries().size()];
    for (int bucket = 0; bucket < bounds.length; bucket++) {
      BaseSummary base = head.baseSummaries().get(bucket);
      boolean isIdle = base.endOffset() == head.tiered().offsets()[bucket];
      bounds[bucket] = isIdle ? Math.max(base.timestamp(), idleBound) : base.timestamp();
    }
    return bounds;
  }

  /** Returns whether the SQL finds every change above its bases in {@code latest}. Blocks. */
  public boolean canReplayLatest() {
    long[] bounds = estimateMinTimestamps(pinned);
    return IntStream.range(0, bounds.length)
        .allMatch(
            bucket -> {
              BaseSummary base = pinned.baseSummaries().get(bucket);
              return latest.getHead().earliestOffsets()[bucket] <= base.endOffset()
                  && (bounds[bucket] == base.timestamp()
                      || !mayHaveChangeBefore(bucket, base.endOffset(), bounds[bucket]));
            });
  }

  /**
   * Returns whether {@code pinned} has each change of {@code latest} before {@code cutoffMicros}.
   * Blocks.
   */
  public boolean isPinnedCompleteBefore(long cutoffMicros) {
    Frontier end = pinned.tiered();
    return IntStream.range(0, end.offsets().length)
        .filter(bucket -> end.timestamps()[bucket] < cutoffMicros)
        .noneMatch(bucket -> mayHaveChangeBefore(bucket, end.offsets()[bucket], cutoffMicros));
  }

  /** Returns whether the change at {@code offset} has expired or precedes {@code timestamp}. */
  private boolean mayHaveChangeBefore(int bucket, long offset, long timestamp) {
    if (offset >= latest.getHead().tiered().offsets()[bucket]) {
      return false;
    }
    if (offset < latest.getHead().earliestOffsets()[bucket]) {
      return true;
    }
    var change = new OffsetRange(bucket, offset, offset + 1);
    FileRange range = latest.findEntries(change, 1).getFirst().range();
    if (range.minTimestamp() >= timestamp || range.startOffset() == offset) {
      return range.minTimestamp() < timestamp;
    }
    try (ChangelogReader reader = latest.openChanges(List.of(change))) {
      return requireNonNull(reader.readBatch()).timestampMicros() < timestamp;
    } catch (IOException e) {
      throw new UncheckedIOException("cannot read " + change, e);
    }
  }
}
