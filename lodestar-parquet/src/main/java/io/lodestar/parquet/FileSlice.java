package io.lodestar.parquet;

import static com.google.common.base.Preconditions.checkArgument;

/** The rows of {@code bucket} in one file whose offsets are in {@code [startOffset, endOffset)}. */
public record FileSlice(
    String location, long fileLength, int bucket, long startOffset, long endOffset) {
  public FileSlice {
    checkArgument(
        startOffset >= 0 && startOffset <= endOffset,
        "startOffset=%s is outside 0..endOffset=%s",
        startOffset,
        endOffset);
  }

  public FileSlice withOffsets(long newStartOffset, long newEndOffset) {
    return new FileSlice(location, fileLength, bucket, newStartOffset, newEndOffset);
  }

  /** Returns the location without the query of a presigned URL, which is a credential. */
  public String getFileName() {
    return removeQuery(location);
  }

  static String removeQuery(String location) {
    // In the path of a directory, a question mark is an ordinary character.
    int queryStart = location.startsWith("/") ? -1 : location.indexOf('?');
    return queryStart < 0 ? location : location.substring(0, queryStart);
  }

  @Override
  public String toString() {
    return "offsets ["
        + startOffset
        + ", "
        + endOffset
        + ") of bucket "
        + bucket
        + " in "
        + getFileName();
  }
}
