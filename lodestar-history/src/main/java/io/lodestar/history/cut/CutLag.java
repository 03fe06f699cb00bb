package io.lodestar.history.cut;

import static java.util.Objects.requireNonNull;

import io.lodestar.core.history.OffsetRange;
import io.lodestar.history.metadata.FileRange;
import io.lodestar.history.plan.RangeIndex;
import io.lodestar.parquet.ChangelogReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.stream.IntStream;

/** Finds out whether a cut is much older than the history that has it. */
public final class CutLag {
  private CutLag() {}

  /**
   * Returns whether {@code index} has a change before {@code timestamp} at or above {@code
   * endOffsets}, or has expired one. Blocks.
   */
  public static boolean omitsChangeBefore(RangeIndex index, long[] endOffsets, long timestamp) {
    return IntStream.range(0, endOffsets.length)
        .anyMatch(bucket -> isChangeBefore(index, bucket, endOffsets[bucket], timestamp));
  }

  private static boolean isChangeBefore(RangeIndex index, int bucket, long offset, long timestamp) {
    if (offset >= index.getHead().tiered().offsets()[bucket]) {
      return false;
    }
    if (offset < index.getHead().earliestOffsets()[bucket]) {
      return true;
    }
    var change = new OffsetRange(bucket, offset, offset + 1);
    FileRange range = index.findEntries(change, 1).getFirst().range();
    if (range.minTimestamp() >= timestamp || range.startOffset() == offset) {
      return range.minTimestamp() < timestamp;
    }
    try (ChangelogReader reader = index.openChanges(List.of(change))) {
      return requireNonNull(reader.readBatch()).timestampMicros() < timestamp;
    } catch (IOException e) {
      throw new UncheckedIOException("cannot read " + change, e);
    }
  }
}
