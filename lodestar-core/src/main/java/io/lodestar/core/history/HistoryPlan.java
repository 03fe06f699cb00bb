package io.lodestar.core.history;

import io.lodestar.core.schema.Schema;
import java.util.List;

/**
 * The Parquet files that hold a part of a table's history. The files are immutable, so a plan is
 * never wrong. After {@code lifetimeMillis} a read may fail, and the reader requests a new plan.
 *
 * @param buckets one element for each of the first n requested buckets, in request order, where n
 *     is at least 1. The caller repeats the request for the remaining ones.
 * @param epochs includes every epoch that has a change in the files
 */
public record HistoryPlan(
    List<PlannedFile> files,
    List<BucketPlan> buckets,
    long lifetimeMillis,
    EpochHistory epochs,
    Schema schema) {
  /** A file of {@code length} bytes. {@code location} is an absolute path or a presigned URL. */
  public record PlannedFile(String location, long length) {}

  /**
   * The rows of one bucket in {@code files[file]} whose offsets are in {@code [startOffset,
   * endOffset)}. The file's footer maps them to row groups.
   */
  public record Slice(int file, long startOffset, long endOffset) {}

  /**
   * One bucket's part of a plan.
   *
   * @param earliestOffset retention has removed the history below this offset
   * @param tieredOffset the exclusive end of cold history. It can lag the value that a replica has
   *     just reported; the caller then repeats the request.
   * @param expired whether the request needs history below {@code earliestOffset}. There are no
   *     slices then.
   * @param base the rows that were live at {@code startOffset}, in version order. Empty unless a
   *     scan was planned and a base exists.
   * @param startOffset where {@code changes} start
   * @param endOffset where {@code changes} end. If it is below both the requested end and {@code
   *     tieredOffset}, a limit was reached, and {@link HistoryRpcs#PLAN_CHANGES} continues there.
   * @param changes contiguous slices of changelog files
   */
  public record BucketPlan(
      int bucket,
      long earliestOffset,
      long tieredOffset,
      boolean expired,
      List<Slice> base,
      long startOffset,
      long endOffset,
      List<Slice> changes) {}
}
