package io.lodestar.parquet;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import io.lodestar.core.history.OffsetRange;
import io.lodestar.core.history.VersionRange;
import java.io.IOException;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Tells an {@link AsOfReader} where the history of its buckets is, also after a failure. */
public interface ScanSource {
  /** Returns the histories of the first n of {@code ranges}, where n is at least 1. */
  List<BucketHistory> planHistories(List<VersionRange> ranges);

  /**
   * Opens exactly the changes of {@code ranges}, which are beyond the planned files, with at least
   * {@code columns} (null for all).
   */
  default ChangeSource openHotLog(List<OffsetRange> ranges, @Nullable BitSet columns)
      throws IOException {
    throw new IllegalArgumentException("no file holds " + ranges);
  }

  /**
   * Returns if the reader should continue with a new plan, and otherwise throws.
   *
   * @param histories those that were being read
   * @param hasProgressed whether the reader has finished any work since the previous failure
   */
  default void handleFailure(
      IOException failure, List<BucketHistory> histories, boolean hasProgressed)
      throws IOException {
    throw failure;
  }

  /** Returns a source that always plans {@code histories}. */
  static ScanSource ofHistories(List<BucketHistory> histories) {
    Map<Integer, BucketHistory> byBucket = Maps.uniqueIndex(histories, BucketHistory::bucket);
    return ranges ->
        ranges.stream().map(range -> requireNonNull(byBucket.get(range.bucket()))).toList();
  }
}
