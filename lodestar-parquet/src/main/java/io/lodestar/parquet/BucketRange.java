package io.lodestar.parquet;

/**
 * The consecutive rows of a file that belong to one bucket. A changelog has one row for each offset
 * in {@code [startOffset, endOffset)}; a base has the live rows whose versions are in that range.
 *
 * @param minTimestampMicros the first row's timestamp; 0 if there is no row
 * @param maxTimestampMicros the last row's timestamp; 0 if there is no row
 * @param firstRow the index of the first row in the file
 * @param byteCount the rows' proportional share of the compressed bytes of their row groups
 */
public record BucketRange(
    int bucket,
    long startOffset,
    long endOffset,
    long minTimestampMicros,
    long maxTimestampMicros,
    long firstRow,
    long rowCount,
    long byteCount) {
  BucketRange withByteCount(long newByteCount) {
    return new BucketRange(
        bucket,
        startOffset,
        endOffset,
        minTimestampMicros,
        maxTimestampMicros,
        firstRow,
        rowCount,
        newByteCount);
  }
}
