package io.lodestar.history.metadata;

import com.fasterxml.jackson.annotation.JsonFormat;
import java.util.List;

/**
 * The rows of a bucket that are live after its changes below {@code endOffset}, in version order.
 *
 * @param timestamp the timestamp of the last of those changes
 * @param sequence the commit that added the base, or 0 before that
 * @param files none if no row is live
 */
public record Base(
    int bucket, long endOffset, long timestamp, long sequence, List<BaseFile> files) {
  /** A Parquet file with the rows whose versions are in {@code [startOffset, endOffset)}. */
  @JsonFormat(shape = JsonFormat.Shape.ARRAY)
  public record BaseFile(
      String name, long length, long rowCount, long startOffset, long endOffset) {}

  public Base withSequence(long newSequence) {
    return new Base(bucket, endOffset, timestamp, newSequence, files);
  }

  public Base withFiles(List<BaseFile> newFiles) {
    return new Base(bucket, endOffset, timestamp, sequence, newFiles);
  }

  public long countRows() {
    return files.stream().mapToLong(BaseFile::rowCount).sum();
  }
}
