package io.lodestar.parquet;

import io.lodestar.core.history.HistoryPlan;
import java.util.List;

/** Converts the parts of a {@link HistoryPlan} to the input of the readers. */
public final class PlanSlices {
  private PlanSlices() {}

  public static List<FileSlice> getChanges(HistoryPlan plan, HistoryPlan.BucketPlan bucket) {
    return convertSlices(plan, bucket.bucket(), bucket.changes());
  }

  /** Returns the history of a bucket whose scan was planned up to {@code endOffset}. */
  public static BucketHistory getHistory(
      HistoryPlan plan, HistoryPlan.BucketPlan bucket, long endOffset) {
    return new BucketHistory(
        bucket.bucket(),
        convertSlices(plan, bucket.bucket(), bucket.base()),
        bucket.startOffset(),
        getChanges(plan, bucket),
        endOffset);
  }

  private static List<FileSlice> convertSlices(
      HistoryPlan plan, int bucket, List<HistoryPlan.Slice> slices) {
    return slices.stream()
        .map(
            slice -> {
              HistoryPlan.PlannedFile file = plan.files().get(slice.file());
              return new FileSlice(
                  file.location(), file.length(), bucket, slice.startOffset(), slice.endOffset());
            })
        .toList();
  }
}
