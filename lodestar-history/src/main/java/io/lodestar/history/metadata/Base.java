package io.lodestar.history.metadata;

import com.fasterxml.jackson.annotation.JsonFormat;
import java.util.List;

/**
 * The rows of a bucket that are live after its changes below {@code endOffset}, in version order.
 *
 * @param timestamp the timestamp of the last of those changes
 * @param sequence the commit that added the base, or 0 before that
 * @param files none if no row is live
 * @param clusterAgeMicros the cluster's monotonic age at that commit. A base of format version 1
 *     has 0, which is the age at the upgrade.
 * @param dropVersion its files lack the columns that were dropped up to this version of the schema
 */
public record Base(
    int bucket,
    long endOffset,
    long timestamp,
    long sequence,
    List<BaseFile> files,
    long clusterAgeMicros,
    int dropVersion) {
  /** A Parquet file with the rows whose versions are in {@code [startOffset, endOffset)}. */
  @JsonFormat(shape = JsonFormat.Shape.ARRAY)
  public record BaseFile(
      String name, long length, long rowCount, long startOffset, long endOffset) {
    public BaseFile withName(String newName) {
      return new BaseFile(newName, length, rowCount, startOffset, endOffset);
    }
  }

  /** Returns a base that is not committed yet. */
  public static Base of(int bucket, long endOffset, long timestamp, List<BaseFile> files) {
    return new Base(bucket, endOffset, timestamp, 0, files, 0, 0);
  }

  public Base withCommit(long newSequence, long newClusterAgeMicros) {
    return new Base(
        bucket, endOffset, timestamp, newSequence, files, newClusterAgeMicros, dropVersion);
  }

  public Base withFiles(List<BaseFile> newFiles) {
    return new Base(
        bucket, endOffset, timestamp, sequence, newFiles, clusterAgeMicros, dropVersion);
  }

  public Base withDropVersion(int newVersion) {
    return new Base(bucket, endOffset, timestamp, sequence, files, clusterAgeMicros, newVersion);
  }

  /** Returns the length of the files that are in another table's directory. */
  public long countBorrowedBytes() {
    return files.stream()
        .filter(file -> ObjectNames.isBorrowed(file.name()))
        .mapToLong(BaseFile::length)
        .sum();
  }

  public long countRows() {
    return files.stream().mapToLong(BaseFile::rowCount).sum();
  }
}
